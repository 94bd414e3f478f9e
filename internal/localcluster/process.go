package localcluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

const logTailBytes = 2000

// process is one run of a node.
type process struct {
	command *exec.Cmd
	logPath string
	// exited is closed after command.ProcessState is set.
	exited chan struct{}
}

// startProcess starts command with its output appended to logPath.
func startProcess(command *exec.Cmd, logPath string) (*process, error) {
	if err := os.MkdirAll(filepath.Dir(logPath), 0o755); err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes()
	p := &process{command: command, logPath: logPath, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the forking thread ends, so keep that thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // ProcessState holds the result.
			close(p.exited)
		}
	}()
	return p, <-started
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// kill sends SIGKILL and waits for the exit.
func (p *process) kill() {
	_ = p.command.Process.Kill() // It fails only if the process has exited.
	<-p.exited
}

// terminate sends SIGTERM, and SIGKILL after timeout. It returns an error unless the exit code is 0.
func (p *process) terminate(timeout time.Duration) error {
	for _, signal := range []os.Signal{syscall.SIGTERM, syscall.SIGCONT} {
		_ = p.command.Process.Signal(signal) // It fails only if the process has exited.
	}
	select {
	case <-p.exited:
	case <-time.After(timeout):
		p.kill()
	}
	if p.command.ProcessState.Success() {
		return nil
	}
	return p.describeExit()
}

// describeExit returns the exit status and the end of the log. The process must have exited.
func (p *process) describeExit() error {
	return fmt.Errorf("process ended (%s); the end of %s is:\n%s", p.command.ProcessState, p.logPath, readLogTail(p.logPath))
}

func readLogTail(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return []byte(err.Error())
	}
	defer file.Close()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // A shorter file stays at offset 0.
	tail, _ := io.ReadAll(io.LimitReader(file, logTailBytes))
	return bytes.TrimSpace(tail)
}
