package sandbox

import "syscall"

func getStackPointer(registers *syscall.PtraceRegs) uint64 { return registers.Sp }

// prepareExecve sets the arguments of execve, and returns the instructions svc and udf.
func prepareExecve(registers *syscall.PtraceRegs, path, argv, environment uint64) []byte {
	registers.Regs[8], registers.Regs[0], registers.Regs[1], registers.Regs[2] = syscall.SYS_EXECVE, path, argv, environment
	return []byte{0x01, 0x00, 0x00, 0xd4, 0, 0, 0, 0}
}
