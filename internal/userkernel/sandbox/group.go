package sandbox

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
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
	command.Dir, command.Env, command.Stderr = spec.Directory, environment, stderr
	g := &Group{command: command}
	if g.Stdin, err = command.StdinPipe(); err != nil {
		return nil, err
	}
	if g.Stdout, err = command.StdoutPipe(); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	g.enlargeStdin()
	return g, nil
}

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
	if g.hasLargePipe {
		largePipes.Release(1)
	}
	return g.command.ProcessState
}

// MeasureUsage reads the group's current usage from /proc. It omits a process that exits meanwhile.
func (g *Group) MeasureUsage() (usage Usage) {
	for pending := []string{strconv.Itoa(g.command.Process.Pid)}; len(pending) > 0; pending = pending[1:] {
		directory := "/proc/" + pending[0]
		var virtualPages, residentPages int64
		pageCounts, _ := os.ReadFile(directory + "/statm")
		_, _ = fmt.Sscan(string(pageCounts), &virtualPages, &residentPages)
		usage.ResidentBytes += residentPages * int64(os.Getpagesize())
		threads, _ := os.ReadDir(directory + "/task")
		usage.ThreadCount += len(threads)
		for _, thread := range threads {
			children, _ := os.ReadFile(directory + "/task/" + thread.Name() + "/children")
			pending = append(pending, strings.Fields(string(children))...)
		}
	}
	return usage
}
