package localcluster

import "syscall"

// newProcessAttributes makes a child die with its parent. Its own process group keeps a terminal's
// SIGINT from it, so that the parent can stop workers before seats.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
