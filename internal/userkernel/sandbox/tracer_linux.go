package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// qemu-user emulates one program. One that it executes would run on the real CPU, and a comparison of CPU classes would
// then compare nothing. So a tracer makes each process execute the emulator, directly after any other executable.

const (
	traceOptions = unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_TRACEEXEC |
		unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_EXITKILL
	// systemCallStop is the signal of a stop at a system call under PTRACE_O_TRACESYSGOOD.
	systemCallStop = unix.SIGTRAP | 0x80
	// signalExitBase is what a shell adds to the number of a fatal signal.
	signalExitBase = 128
	wordBytes      = 8
)

// traceProgram exits with the program's status, and returns only if the tracing fails.
func traceProgram(spec Spec) error {
	path, err := exec.LookPath(spec.Command[0])
	if err != nil {
		return err
	}
	arguments := spec.Command
	if spec.IsForeign {
		path, arguments = spec.Emulator[0], slices.Concat(spec.Emulator, []string{path}, spec.Command[1:])
	}
	programID, err := syscall.ForkExec(path, arguments, &syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}, Sys: &syscall.SysProcAttr{Ptrace: true}})
	if err != nil {
		return fmt.Errorf("execute %s under ptrace: %w", path, err)
	}
	for isFirstStop := true; ; isFirstStop = false {
		var status unix.WaitStatus
		processID, err := unix.Wait4(-1, &status, unix.WALL, nil)
		switch {
		case err != nil:
			return err
		case processID == programID && status.Exited():
			os.Exit(status.ExitStatus())
		case processID == programID && status.Signaled():
			os.Exit(signalExitBase + int(status.Signal()))
		case isFirstStop:
			err = errors.Join(unix.PtraceSetOptions(processID, traceOptions), startEmulator(processID, spec.Emulator))
		case status.Stopped():
			err = resumeProcess(processID, status, spec.Emulator)
		}
		// A process can be killed during its stop.
		if err != nil && !errors.Is(err, unix.ESRCH) && !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("emulate process %d: %w", processID, err)
		}
	}
}

func resumeProcess(processID int, status unix.WaitStatus, emulator []string) error {
	switch signal := status.StopSignal(); {
	case status.TrapCause() == unix.PTRACE_EVENT_EXEC:
		// Registers can be set only once execve has stored its result.
		return unix.PtraceSyscall(processID, 0)
	case signal == systemCallStop:
		return startEmulator(processID, emulator)
	case status.TrapCause() > 0 || signal == unix.SIGSTOP:
		return unix.PtraceCont(processID, 0)
	default:
		return unix.PtraceCont(processID, int(signal))
	}
}

// startEmulator resumes a process that is stopped before the first instruction of an executable.
func startEmulator(processID int, emulator []string) error {
	executable, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", processID))
	if err == nil && executable != emulator[0] {
		err = injectExecve(processID, append(slices.Clip(emulator), "-0", executable))
	}
	if err != nil {
		return err
	}
	return unix.PtraceCont(processID, 0)
}

// injectExecve makes the next instruction of a new program execute command, with the program's argv[0] before the last
// element of command, and its other arguments after it. The stack has argc, argv and the environment, from its pointer upward.
func injectExecve(processID int, command []string) error {
	var registers syscall.PtraceRegs
	if err := syscall.PtraceGetRegs(processID, &registers); err != nil {
		return err
	}
	stack := getStackPointer(&registers)
	var top [2 * wordBytes]byte
	if _, err := unix.PtracePeekData(processID, uintptr(stack), top[:]); err != nil {
		return err
	}
	argumentCount, firstArgument := binary.NativeEndian.Uint64(top[:]), binary.NativeEndian.Uint64(top[wordBytes:])
	// The new pointers end where argv[1] begins, and their strings precede them.
	argv := stack + uint64(len(top)) - uint64(len(command)+1)*wordBytes
	var text []byte
	var pointers []uint64
	for _, argument := range command {
		text = slices.Concat([]byte(argument), []byte{0}, text)
		pointers = append(pointers, argv-uint64(len(text)))
	}
	data, _ := binary.Append(text, binary.NativeEndian, slices.Insert(pointers, len(pointers)-1, firstArgument)) // Integers always encode.
	_, dataError := unix.PtracePokeData(processID, uintptr(argv)-uintptr(len(text)), data)
	instruction := prepareExecve(&registers, pointers[0], argv, stack+(argumentCount+2)*wordBytes)
	_, codeError := unix.PtracePokeText(processID, uintptr(registers.PC()), instruction)
	return errors.Join(dataError, codeError, syscall.PtraceSetRegs(processID, &registers))
}
