package sandbox

import "syscall"

func getStackPointer(registers *syscall.PtraceRegs) uint64 { return registers.Rsp }

// prepareExecve sets the arguments of execve, and returns the instructions syscall and ud2.
func prepareExecve(registers *syscall.PtraceRegs, path, argv, environment uint64) []byte {
	registers.Rax, registers.Rdi, registers.Rsi, registers.Rdx = syscall.SYS_EXECVE, path, argv, environment
	return []byte{0x0f, 0x05, 0x0f, 0x0b}
}
