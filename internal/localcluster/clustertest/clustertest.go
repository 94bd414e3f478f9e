// Package clustertest makes the test packages that start clusters run one at a time.
//
// Each such package sizes its parallelism for all cores, and its faults follow the real clock. If
// `go test ./...` ran several at once, a fault could end before the starved cluster has met it.
package clustertest

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// RunExclusively calls m.Run once no other package of the same go command is in this function, and
// returns the exit code.
func RunExclusively(m interface{ Run() int }) int {
	directory, err := lockWorkDirectory()
	if err != nil {
		fmt.Fprintln(os.Stderr, "locking the go command's work directory:", err)
		return 1
	}
	defer directory.Close()
	return m.Run()
}

// lockWorkDirectory locks the directory in which the go command builds each test binary as
// bNNN/NAME.test. The lock lasts until the file is closed.
func lockWorkDirectory() (*os.File, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	directory, err := os.Open(filepath.Dir(filepath.Dir(executable)))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		directory.Close()
		return nil, err
	}
	return directory, nil
}
