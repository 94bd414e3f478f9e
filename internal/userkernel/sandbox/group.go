package sandbox

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sync/semaphore"
)

// A large pipe takes most inputs in one write, so the program wakes once. Only maxLargePipes groups at a time get one,
// since Linux gives an unprivileged user 64 MiB for all pipes; see journal/user-kernels.md.
const (
	pipeBytes      = 256 << 10
	largePipeBytes = 1 << 20
	maxLargePipes  = 16
)

var largePipes = semaphore.NewWeighted(maxLargePipes)

// environment is the same on every worker. A run has one slot, so numerical libraries get one thread.
var environment = []string{"PATH=/usr/local/bin:/usr/bin:/bin", "LC_ALL=C.UTF-8", "TZ=UTC", "OMP_NUM_THREADS=1", "OMP_THREAD_LIMIT=1"}

// Group is a confined program with its descendants. Only Close reaps the program, so no signal can reach a
// process that reuses its ID.
type Group struct {
	Stdin        io.Writer
	Stdout       io.Reader
	command      *exec.Cmd
	hasLargePipe bool
	stderr       *stderrCopier
	// killPipe is never written. Linux kills the group when it closes, as it does when this process ends.
	killPipe *os.File
	sampler  usageSampler
}

// Start executes spec. If the confinement fails, the process writes the cause to stderr and exits.
func Start(spec Spec, stderr io.Writer) (*Group, error) {
	encodedSpec, err := json.Marshal(spec)
	if err != nil {
		return nil, err
	}
	command, err := newLauncherCommand(string(encodedSpec))
	if err != nil {
		return nil, err
	}
	copier, stderrWriter, err := startStderrCopier(stderr)
	if err != nil {
		return nil, err
	}
	command.Dir, command.Env, command.Stderr = spec.Directory, environment, stderrWriter
	g := &Group{command: command, stderr: copier}
	err = g.startCommand()
	if _ = stderrWriter.Close(); err != nil {
		g.closePipes()
		return nil, err
	}
	g.enlargeStdin()
	return g, nil
}

func (g *Group) startCommand() error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	g.command.ExtraFiles, g.killPipe = []*os.File{reader}, writer
	if g.Stdin, err = g.command.StdinPipe(); err != nil {
		return err
	}
	if g.Stdout, err = g.command.StdoutPipe(); err != nil {
		return err
	}
	return g.command.Start()
}

func (g *Group) closePipes() {
	_ = g.killPipe.Close()
	g.stderr.close()
}

// FlushStderr returns once the stderr of Start has received everything that the group has written.
func (g *Group) FlushStderr() { g.stderr.flush() }

func (g *Group) enlargeStdin() {
	pipe := g.Stdin.(syscall.Conn)
	resizePipe(pipe, pipeBytes)
	if g.hasLargePipe = largePipes.TryAcquire(1); g.hasLargePipe {
		resizePipe(pipe, largePipeBytes)
	}
}

// SendSignal signals every process that is left in the group.
func (g *Group) SendSignal(signal syscall.Signal) { _ = syscall.Kill(-g.command.Process.Pid, signal) }

// Close kills the group, closes its pipes and returns the program's exit status. No method may be called afterwards.
func (g *Group) Close() *os.ProcessState {
	g.SendSignal(syscall.SIGKILL)
	_ = g.command.Wait() // The error repeats ProcessState.
	g.closePipes()
	if g.hasLargePipe {
		largePipes.Release(1)
	}
	return g.command.ProcessState
}
