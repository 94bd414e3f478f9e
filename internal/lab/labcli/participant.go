package labcli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/coordinator"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/host"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

// runFlags names a run on separate machines, and its coordinator.
type runFlags struct {
	clusterDirectory, coordinatorAddress, runName string
	// isFloor is set for the subcommands of transfer.
	isFloor bool
}

func (f *runFlags) addFlags(command *cobra.Command) {
	addRequiredFlag(command, &f.clusterDirectory, "cluster-directory", "the cluster's directory, or a copy")
	command.Flags().StringVar(&f.coordinatorAddress, "coordinator", "", "HOST:PORT of the run's coordinator")
	command.Flags().StringVar(&f.runName, "run", "", "a new name for this run, the same in all its commands")
}

func (f *runFlags) isCoordinated() bool { return f.coordinatorAddress != "" }

// validate takes the value of --start-time.
func (f *runFlags) validate(start time.Time) error {
	if f.isCoordinated() != (f.runName != "") || f.isCoordinated() && !start.IsZero() {
		return usageError{errors.New("--coordinator and --run need each other, and exclude --start-time")}
	}
	if _, _, err := net.SplitHostPort(f.coordinatorAddress); f.isCoordinated() && err != nil {
		return usageError{fmt.Errorf("--coordinator: %w", err)}
	}
	return nil
}

// describeRun returns what a host must have in common with the coordinator.
func (f *runFlags) describeRun(layout *localcluster.Layout, list []faults.Fault) (coordinator.Identity, error) {
	secret, secretErr := host.ReadSecret(layout)
	encodedFaults, faultsErr := json.Marshal(append([]faults.Fault{}, list...))
	return coordinator.Identity{Run: f.runName, Secret: secret, Settings: map[string]string{
		"being a subcommand of transfer": fmt.Sprint(f.isFloor), "the checksum of --faults": fmt.Sprint(crc32.ChecksumIEEE(encodedFaults)),
	}}, errors.Join(secretErr, faultsErr)
}

// addShardSettings adds what only the shards have in common with the coordinator.
func addShardSettings(identity coordinator.Identity, trace *workload.Trace, shardCount int) {
	identity.Settings["the checksum of --trace"], identity.Settings["--shards"] = fmt.Sprint(trace.Checksum), fmt.Sprint(shardCount)
}

func formatShardName(index int) string { return fmt.Sprint("shard-", index) }

func formatHostName(address netip.Addr) string { return "host-" + address.String() }

// participant is a process that has joined a run.
type participant struct {
	*coordinator.Session
	// outputDirectory is this process's own, under that of its command.
	outputDirectory string
}

// participate joins the run under name, calls work, and delivers its files and its error to the coordinator.
func (f *runFlags) participate(ctx context.Context, identity coordinator.Identity, name, outputDirectory string, logger *slog.Logger,
	work func(context.Context, participant) error,
) error {
	ctx, session, err := coordinator.Join(ctx, f.coordinatorAddress, identity, name, logger)
	if err != nil {
		return err
	}
	p := participant{session, filepath.Join(outputDirectory, name)}
	if err = p.claimOutputDirectory(); err == nil {
		if err = work(ctx, p); ctx.Err() != nil {
			err = context.Cause(ctx)
		}
	}
	return errors.Join(err, session.Finish(ctx, err, p.outputDirectory, host.WorkingDirectories...))
}

// claimOutputDirectory removes the files of an earlier run, and keeps those from before a restart within this one.
func (p participant) claimOutputDirectory() error {
	markerPath := filepath.Join(p.outputDirectory, "run-id")
	if instanceID, err := os.ReadFile(markerPath); err == nil && string(instanceID) != p.InstanceID {
		if err := os.RemoveAll(p.outputDirectory); err != nil {
			return err
		}
	}
	return errors.Join(os.MkdirAll(p.outputDirectory, 0o755), os.WriteFile(markerPath, []byte(p.InstanceID), 0o644))
}

// awaitStart returns the instant of the trace's offset 0.
func (p participant) awaitStart(ctx context.Context) (time.Time, error) {
	err := p.Await(ctx, coordinator.PhaseReplay)
	return p.GetStart(), err
}

// awaitWarmUp refuses a shard that comes late or restarts, whose jobs would all be due at once.
func (p participant) awaitWarmUp(ctx context.Context) error {
	if err := p.Await(ctx, coordinator.PhaseWarmUp); err != nil || p.GetStart().IsZero() {
		return err
	}
	return errors.New("the trace has started without this process")
}
