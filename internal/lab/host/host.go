// Package host lays out a lab cluster, runs one machine's share of it, applies the kill and pause
// faults, and collects what the nodes measured.
package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/audit"
	"github.com/kaldmark-port/tallyport/internal/lab/counters"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/node"
	"github.com/kaldmark-port/tallyport/internal/lab/phases"
	"github.com/kaldmark-port/tallyport/internal/lab/transfer"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// supervisorName names the counters of the kill and pause faults.
	supervisorName  = "supervisor"
	crashesFileName = "crashes"

	stateDirectoryName, logDirectoryName = "nodes", "logs"
	// seatStopTimeout lets a seat write out its ledger.
	seatStopTimeout    = 20 * time.Second
	ledgerPollInterval = 100 * time.Millisecond
)

// WorkingDirectories are those under an output directory that no report needs.
var WorkingDirectories = []string{stateDirectoryName, logDirectoryName}

// Options configures one machine.
type Options struct {
	// OutputDirectory receives logs/, nodes/ and profiles/.
	OutputDirectory string
	// Select chooses this machine's nodes. Nil selects all.
	Select        func(localcluster.Node) bool
	Faults        []faults.Fault
	TraceDuration time.Duration
	Profile       bool
	Phases        phases.Options
	// JobCount is that of the trace. It defaults to the port's 50 jobs a second for each worker.
	JobCount int
	// TransferOnly runs no seat, and a bare receiver of package transfer in place of each worker.
	TransferOnly bool
	// StartTime is the instant of offset 0, or zero if SetStart will give it. If it has passed, the
	// machine is rejoining a run, and Start does not wait for the cluster.
	StartTime time.Time
}

// Host is the running share of a cluster.
type Host struct {
	Options
	cluster   *localcluster.Cluster
	state     node.State
	nodes     []*supervisedNode
	counters  *counters.File
	rejoined  bool
	recording *phases.Recording
	// pendingOffset is the time.Duration of the first transition that Supervise has not applied.
	pendingOffset atomic.Int64
}

// GetState returns the nodes' state directory under outputDirectory.
func GetState(outputDirectory string) node.State {
	return node.State(filepath.Join(outputDirectory, stateDirectoryName))
}

// Start starts the nodes as `EXECUTABLE node STATE NAME`. The caller must call Stop.
func Start(ctx context.Context, layout *localcluster.Layout, options Options) (_ *Host, err error) {
	if options.OutputDirectory, err = filepath.Abs(options.OutputDirectory); err != nil {
		return nil, err
	}
	h := &Host{Options: options, state: GetState(options.OutputDirectory)}
	if h.TransferOnly {
		h.Faults = transfer.SelectFaults(h.Faults)
	}
	h.rejoined = !options.StartTime.IsZero() && time.Since(options.StartTime) > 0
	if err := h.writePlan(layout); err != nil {
		return nil, err
	}
	if h.counters, err = h.state.OpenCounters(supervisorName); err != nil {
		return nil, err
	}
	if err := h.startRecording(layout); err != nil {
		return nil, err
	}
	h.cluster, err = layout.Start(ctx, localcluster.Options{
		Select: h.isSelected, NoWait: h.rejoined || h.TransferOnly, NoWorkerWait: h.Select != nil, EditCommand: h.editCommand,
	})
	if err != nil {
		h.recording.Stop()
		return nil, err
	}
	if h.TransferOnly {
		if err := h.waitForReceivers(ctx); err != nil {
			h.Stop()
			return nil, err
		}
	}
	return h, nil
}

func (o *Options) isSelected(candidate localcluster.Node) bool {
	return (o.Select == nil || o.Select(candidate)) && (!o.TransferOnly || candidate.Role == localcluster.RoleWorker)
}

// editCommand leaves the runtime's defaults to a node that has its machine to itself, as in production.
// Nodes that share a machine divide its threads as those of `tallyport dev` do.
func (h *Host) editCommand(started localcluster.Node, command *exec.Cmd) {
	command.Args = []string{command.Args[0], "node", string(h.state), started.GetName()}
	if len(h.nodes) == 1 {
		command.Env = os.Environ()
	}
}

func (h *Host) writePlan(layout *localcluster.Layout) error {
	plan := node.Plan{ClusterDirectory: layout.Directory, Faults: h.Faults, TraceDuration: h.TraceDuration, TransferOnly: h.TransferOnly}
	if h.Profile {
		plan.ProfileDirectory = filepath.Join(h.OutputDirectory, "profiles")
	}
	for _, candidate := range layout.Nodes {
		if h.isSelected(candidate) {
			h.nodes, plan.Names = append(h.nodes, &supervisedNode{Node: candidate}), append(plan.Names, candidate.GetName())
		}
	}
	if len(h.nodes) == 0 {
		return fmt.Errorf("no node of %s has this host's address", layout.Directory)
	}
	// The logs must outlive the cluster's directory.
	logs, link := filepath.Join(h.OutputDirectory, logDirectoryName), filepath.Dir(layout.GetLogPath(layout.Nodes[0]))
	err := errors.Join(ValidateTargets(layout, h.Faults), os.MkdirAll(logs, 0o755), os.RemoveAll(link), os.Symlink(logs, link), h.state.WritePlan(plan))
	if err != nil || h.StartTime.IsZero() {
		return err
	}
	return h.state.WriteStart(h.StartTime)
}

// SetStart publishes the instant of offset 0, which should be node.StartNotice from now or later.
func (h *Host) SetStart(start time.Time) error {
	h.StartTime = start
	return h.state.WriteStart(start)
}

// Stop ends the nodes. Supervise must have returned.
func (h *Host) Stop() {
	// A node that a fault killed gives an error, and Supervise has recorded any other exit.
	_ = h.cluster.Kill(h.cluster.ListNames(localcluster.RoleWorker)...)
	_ = h.cluster.Terminate(seatStopTimeout, h.cluster.ListNames(localcluster.RoleSeat)...)
	h.cluster.Stop()
	h.recording.Stop()
}

// ReadMeasurements returns what the nodes under outputDirectory have measured so far.
func ReadMeasurements(outputDirectory string) (*history.Host, error) {
	state := GetState(outputDirectory)
	plan, err := state.ReadPlan()
	if err != nil {
		return nil, err
	}
	measured := &history.Host{FormatVersion: history.FormatVersion}
	for _, name := range append(plan.Names, supervisorName) {
		values, err := state.ReadNode(name)
		if err != nil {
			return nil, err
		}
		measured.Nodes = append(measured.Nodes, values)
	}
	measured.Crashes, err = ReadCrashes(outputDirectory)
	return measured, err
}

// ReadCrashes describes the exits that no fault caused.
func ReadCrashes(outputDirectory string) ([]string, error) {
	return node.ReadLines[string](GetState(outputDirectory), crashesFileName)
}

// DigestLedgers digests the ledgers of the honest seats that ran with outputDirectory. With jobsOnce,
// only the lowest honest seat that is running at the end of the trace lists its jobs, which saves space.
func DigestLedgers(ctx context.Context, outputDirectory string, jobsOnce bool) ([]*history.Ledger, error) {
	plan, err := GetState(outputDirectory).ReadPlan()
	if err != nil {
		return nil, err
	}
	layout, err := localcluster.Open(plan.ClusterDirectory)
	if err != nil {
		return nil, err
	}
	seats := slices.DeleteFunc(slices.Clone(layout.Nodes), func(candidate localcluster.Node) bool {
		name := candidate.GetName()
		return candidate.Role != localcluster.RoleSeat || !slices.Contains(plan.Names, name) || !faults.IsHonest(plan.Faults, candidate.Owner)
	})
	recovered := faults.ListRecoveredSeats(plan.Faults, plan.TraceDuration, plan.TraceDuration)
	digests := make([]*history.Ledger, len(seats))
	group, ctx := errgroup.WithContext(ctx)
	for index, digested := range seats {
		group.Go(func() (err error) {
			withJobs := !jobsOnce || len(recovered) == 0 || recovered[0] == digested.Owner
			directory := seat.GetLedgerDirectory(layout.GetDataDirectory(digested.Owner))
			waitForLedgerWrites(ctx, layout, digested.Owner, directory)
			digests[index], err = history.DigestLedger(ctx, layout.Manifest, digested.Owner, directory, withJobs)
			return err
		})
	}
	return digests, group.Wait()
}

// waitForLedgerWrites waits until a running seat's background writer has stored the seat's current
// height. After a timeout, the checker reports what is missing.
func waitForLedgerWrites(ctx context.Context, layout *localcluster.Layout, owner record.Owner, directory string) {
	ctx, cancel := context.WithTimeout(ctx, seatStopTimeout)
	defer cancel()
	client, err := layout.NewOperatorClient(owner)
	if err != nil || !localcluster.IsRunning(layout.Directory) {
		return
	}
	status, err := client.GetStatus(ctx)
	source := audit.Source{Directory: directory, Manifest: layout.Manifest, Heights: ledger.Range{First: status.Height}}
	for running := err == nil; running; running = node.SleepUntil(ctx, time.Now().Add(ledgerPollInterval)) {
		for _, err := range audit.ReadEntries(ctx, source) {
			if err == nil {
				return
			}
		}
	}
}
