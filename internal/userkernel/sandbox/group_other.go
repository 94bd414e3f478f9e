//go:build !linux

package sandbox

import (
	"errors"
	"os/exec"
	"syscall"
)

func newLauncherCommand(string) (*exec.Cmd, error) {
	return nil, errors.New("users' kernels need Linux")
}

func resizePipe(syscall.Conn, int) {}

func shareAddressSpace(int, int) bool { return false }

// HasExited reports true, since no program starts on this system.
func (*Group) HasExited() bool { return true }
