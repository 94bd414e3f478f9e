package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

func newLauncherCommand(encodedSpec string) (*exec.Cmd, error) {
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		return nil, fmt.Errorf("users' kernels need Linux with CONFIG_PROC_CHILDREN: %w", err)
	}
	return &exec.Cmd{
		Path: ownExecutablePath, Args: []string{launcherName, encodedSpec},
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}, nil
}

// resizePipe keeps the previous size if the system refuses.
func resizePipe(pipe syscall.Conn, sizeBytes int) {
	if descriptor, err := pipe.SyscallConn(); err == nil {
		_ = descriptor.Control(func(number uintptr) { _, _ = unix.FcntlInt(number, unix.F_SETPIPE_SZ, sizeBytes) })
	}
}

// HasExited reports whether the program has exited, although descendants may still hold its pipes.
func (g *Group) HasExited() bool {
	var info unix.Siginfo
	return unix.Waitid(unix.P_PID, g.command.Process.Pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && info.Signo != 0
}

// shareAddressSpace reports false if the system refuses the comparison.
func shareAddressSpace(processID, otherID int) bool {
	const kcmpVM = 1
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(processID), uintptr(otherID), kcmpVM, 0, 0, 0)
	return errno == 0 && order == 0
}
