package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// stopTimeout is how long Stop waits for the workers, and then for the seats, before SIGKILL.
	stopTimeout = 2 * time.Second
	// maxSeatThreads is the core count of a seat's own machine.
	maxSeatThreads = 8
)

// Options controls how nodes are started. The zero value runs every node with this executable.
type Options struct {
	// Executable is a program with the commands "seat run" and "worker run".
	Executable string
	// Select chooses the nodes that run on this machine.
	Select func(Node) bool
	// EditCommand changes a node's command before each start. Args is the executable, the role, "run",
	// "--config" and a path; Env is complete. Args must work from any working directory.
	EditCommand func(Node, *exec.Cmd)
	// NoWait makes Start only start the processes, as suits a machine that rejoins a running cluster.
	NoWait bool
	// NoWorkerWait makes Start return without WaitUntilReady, as suits a cluster with workers on other machines.
	NoWorkerWait bool
}

// Cluster is the running part of a Layout. It never restarts a node by itself. Its methods are safe
// for concurrent use, and take a name that Node.GetName returns.
type Cluster struct {
	*Layout
	options  Options
	selected []Node
	lockFile *os.File

	mutex sync.Mutex
	// processes holds the latest run of each node by name. It is guarded by mutex.
	processes map[string]*process
	// stopped is guarded by mutex.
	stopped bool
}

// ProcessInfo is one element of processes.json.
type ProcessInfo struct {
	Name          string   `json:"name"`
	PID           int      `json:"pid"`
	Argv          []string `json:"argv"`
	DataDirectory string   `json:"data_directory,omitempty"`
}

// Start runs the selected seats, enrolls their owners' workers, runs the selected workers, and calls
// WaitUntilReady. ctx bounds only this call; the caller must call Stop.
func (l *Layout) Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	c := &Cluster{Layout: l, options: options, processes: map[string]*process{}}
	if c.options.Executable, err = resolveExecutable(options.Executable); err != nil {
		return nil, err
	}
	c.selected = slices.DeleteFunc(slices.Clone(l.Nodes), func(node Node) bool { return options.Select != nil && !options.Select(node) })
	if c.lockFile, err = lockDirectory(l.Directory); err != nil {
		return nil, err
	}
	l.reservePorts()
	if err := c.startSelected(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func resolveExecutable(executable string) (string, error) {
	if executable == "" {
		return os.Executable()
	}
	path, err := exec.LookPath(executable)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

func lockDirectory(directory string) (*os.File, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("another process is running the cluster in %s; stop it first: %w", directory, err)
	}
	return file, nil
}

// IsRunning reports whether a process has started the cluster in directory and not stopped it.
func IsRunning(directory string) bool {
	file, err := lockDirectory(directory)
	if err == nil {
		file.Close()
	}
	return errors.Is(err, syscall.EWOULDBLOCK)
}

func (c *Cluster) startSelected(ctx context.Context) error {
	if c.options.NoWait {
		return c.startNodes(c.selected)
	}
	if err := c.startNodes(c.listSelected(RoleSeat)); err != nil {
		return err
	}
	if err := c.enrollOwnPrincipals(ctx); err != nil {
		return err
	}
	if err := c.startNodes(c.listSelected(RoleWorker)); err != nil || c.options.NoWorkerWait {
		return err
	}
	return c.WaitUntilReady(ctx)
}

func (c *Cluster) listSelected(role Role) []Node {
	return slices.DeleteFunc(slices.Clone(c.selected), func(node Node) bool { return node.Role != role })
}

// startNodes starts those of nodes that are not running, and rewrites processes.json.
func (c *Cluster) startNodes(nodes []Node) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped {
		return errors.New("cluster is stopped")
	}
	for _, node := range nodes {
		if previous := c.processes[node.GetName()]; previous != nil && previous.isRunning() {
			continue
		}
		started, err := startProcess(c.buildCommand(node), c.GetLogPath(node))
		if err != nil {
			return fmt.Errorf("start %s: %w", node.GetName(), err)
		}
		c.processes[node.GetName()] = started
	}
	return writeJSONFile(filepath.Join(c.Directory, "processes.json"), c.listProcessesLocked())
}

func (c *Cluster) buildCommand(node Node) *exec.Cmd {
	command := exec.Command(c.options.Executable, string(node.Role), "run", "--config", c.GetConfigPath(node))
	command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", c.computeThreadCount(node)))
	for _, setting := range slices.Concat(config.SeatSettings, config.WorkerSettings) {
		if setting != config.TracingEndpoint {
			command.Env = append(command.Env, setting.GetVariable()+"=") // One name or address cannot suit all nodes.
		}
	}
	if c.options.EditCommand != nil {
		c.options.EditCommand(node, command)
	}
	return command
}

// coreCount is read once, because the lab lowers its own limit during a run.
var coreCount = runtime.GOMAXPROCS(0)

// computeThreadCount keeps hundreds of processes from each sizing itself for the whole machine. A
// worker gets a thread beyond its slots, so that kernels do not delay its network I/O.
func (c *Cluster) computeThreadCount(node Node) int {
	if node.Role == RoleSeat {
		share := min(max(coreCount/len(c.listSelected(RoleSeat)), maxSeatThreads/2), maxSeatThreads)
		return max(2, min(coreCount, share))
	}
	workerCount := len(c.listSelected(RoleWorker))
	return max(2, min(c.Slots, 2*coreCount/workerCount, coreCount)+1)
}

// ListProcesses returns the latest run of each selected node, also if it has exited.
func (c *Cluster) ListProcesses() []ProcessInfo {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listProcessesLocked()
}

func (c *Cluster) listProcessesLocked() []ProcessInfo {
	infos := []ProcessInfo{}
	for _, node := range c.selected {
		if p := c.processes[node.GetName()]; p != nil {
			info := ProcessInfo{Name: node.GetName(), PID: p.command.Process.Pid, Argv: p.command.Args}
			if node.Role == RoleSeat {
				info.DataDirectory = c.GetDataDirectory(node.Owner)
			}
			infos = append(infos, info)
		}
	}
	return infos
}

func (c *Cluster) getProcess(name string) (*process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if p := c.processes[name]; p != nil {
		return p, nil
	}
	return nil, fmt.Errorf("%q is not a process of this cluster", name)
}

// forEachProcess calls action on the named processes in parallel.
func (c *Cluster) forEachProcess(names []string, action func(*process) error) error {
	var group errgroup.Group
	for _, name := range names {
		group.Go(func() error {
			p, err := c.getProcess(name)
			if err != nil {
				return err
			}
			if err := action(p); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Kill sends SIGKILL to the named processes and waits until they have exited.
func (c *Cluster) Kill(names ...string) error {
	return c.forEachProcess(names, func(p *process) error { p.kill(); return nil })
}

// Terminate sends SIGTERM, and SIGKILL after timeout. It returns an error unless all exit with code 0.
func (c *Cluster) Terminate(timeout time.Duration, names ...string) error {
	return c.forEachProcess(names, func(p *process) error { return p.terminate(timeout) })
}

// Pause sends SIGSTOP.
func (c *Cluster) Pause(names ...string) error { return c.sendSignal(syscall.SIGSTOP, names) }

// Resume sends SIGCONT.
func (c *Cluster) Resume(names ...string) error { return c.sendSignal(syscall.SIGCONT, names) }

func (c *Cluster) sendSignal(signal os.Signal, names []string) error {
	return c.forEachProcess(names, func(p *process) error { return p.command.Process.Signal(signal) })
}

// Restart starts the named nodes again, except those that are running. It does not wait for them.
func (c *Cluster) Restart(names ...string) error {
	nodes := make([]Node, len(names))
	for nameIndex, name := range names {
		index := slices.IndexFunc(c.selected, func(node Node) bool { return node.GetName() == name })
		if index < 0 {
			return fmt.Errorf("%q is not a node of this cluster", name)
		}
		nodes[nameIndex] = c.selected[index]
	}
	return c.startNodes(nodes)
}

// GetExitState returns how the latest run of a node ended, with its resource usage, or nil if the
// node is running or unknown.
func (c *Cluster) GetExitState(name string) *os.ProcessState {
	if p, err := c.getProcess(name); err == nil && !p.isRunning() {
		return p.command.ProcessState
	}
	return nil
}

// ListNames returns the names of the selected nodes with role, of owners or else of all owners.
func (c *Cluster) ListNames(role Role, owners ...record.Owner) []string {
	var names []string
	for _, node := range c.listSelected(role) {
		if len(owners) == 0 || slices.Contains(owners, node.Owner) {
			names = append(names, node.GetName())
		}
	}
	return names
}

// Stop terminates the workers and then the seats, and releases the ports and the directory.
func (c *Cluster) Stop() {
	c.mutex.Lock()
	alreadyStopped := c.stopped
	c.stopped = true
	c.mutex.Unlock()
	if alreadyStopped {
		return
	}
	// Nodes that never started or were killed give errors, and need no stopping.
	_ = c.Terminate(stopTimeout, c.ListNames(RoleWorker)...)
	_ = c.Terminate(stopTimeout, c.ListNames(RoleSeat)...)
	c.releasePorts()
	c.lockFile.Close()
}
