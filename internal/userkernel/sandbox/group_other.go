//go:build !linux

package sandbox

import (
	"errors"
	"os"
	"os/exec"
)

func newLauncherCommand(string) (*exec.Cmd, error) {
	return nil, errors.New("users' kernels need Linux")
}

func enlargePipe(*os.File) {}

// HasExited reports true, since no program starts on this system.
func (*Group) HasExited() bool { return true }
