package labcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/internal/lab/coordinator"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/host"
	"github.com/kaldmark-port/tallyport/internal/lab/load"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

const (
	recordsFileName = "records.zip"
	// earlierRunTimeout is how long a coordinator waits for its predecessor to free the port.
	earlierRunTimeout = 20 * time.Minute
	// abortTimeout is how long the participants of an aborted run have to deliver their results.
	abortTimeout    = time.Minute
	shutdownTimeout = time.Second
	// maxPrintedLosses bounds the reasons in one error.
	maxPrintedLosses = 3
)

// coordinatedRun is the state of the coordinate command.
type coordinatedRun struct {
	experiment
	runFlags
	absenceTimeout time.Duration
	options        load.Options

	server *coordinator.Server
	// seatHostNames must all take part. Of shardNames, one must.
	seatHostNames, shardNames []string
}

func newCoordinateCommand(isFloor bool) *cobra.Command {
	c := coordinatedRun{runFlags: runFlags{isFloor: isFloor}, options: load.Options{DevicePrefix: load.DefaultDevicePrefix}}
	command := &cobra.Command{
		Use:   "coordinate --cluster-directory C --coordinator HOST:PORT --run NAME --trace FILE --shards N --output-directory D",
		Short: "Start the hosts and shards of one run together, gather their results, and write the report",
		Long: "Coordinate listens on HOST:PORT for the `host` and `load` commands with the same --run, which may start\n" +
			"before or after it. It starts the trace once all are ready, and ends the run once every shard has. It writes\n" +
			"D/report.json, and D/records.zip with every machine's records.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			c.options.Logger = newLogger(command)
			return c.coordinateRun(command.Context(), command.OutOrStdout())
		},
	}
	c.experiment.addFlags(command, "directory for report.json and records.zip")
	c.runFlags.addFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("coordinator"))
	command.Flags().IntVar(&c.options.ShardCount, "shards", 1, "number of shards")
	command.Flags().DurationVar(&c.absenceTimeout, "absence-timeout", 2*time.Minute, "silence after which the run continues without a process")
	return command
}

func (c *coordinatedRun) coordinateRun(ctx context.Context, output io.Writer) (err error) {
	if count := c.options.ShardCount; count < 1 || count > workload.MaxShardCount || c.absenceTimeout < time.Second {
		return usageError{fmt.Errorf("--shards is %d and --absence-timeout is %v, expected 1 to %d and at least 1s", count, c.absenceTimeout, workload.MaxShardCount)}
	}
	if err := c.validate(time.Time{}); err != nil {
		return err
	}
	recordsDirectory, err := os.MkdirTemp("", "tallyport-lab-records")
	if err != nil {
		return err
	}
	defer os.RemoveAll(recordsDirectory)
	if err := c.createServer(recordsDirectory); err != nil {
		return err
	}
	stopServing, err := c.startServing(ctx)
	if err != nil {
		return err
	}
	released, runErr := c.releasePhases(ctx)
	if runErr != nil {
		c.server.Abort(runErr)
		abortContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		_ = c.server.Gather(abortContext, coordinator.PhaseEnd) // The report names those that did not deliver.
	}
	// The next run may take the port only after the check, which would otherwise take CPU time from it.
	defer stopServing()
	if released < coordinator.PhaseReplay {
		return runErr
	}
	return errors.Join(runErr, c.reportRecords(output, recordsDirectory, runErr))
}

func (c *coordinatedRun) createServer(recordsDirectory string) (err error) {
	o := &c.options
	if o.Layout, o.Trace, o.Faults, err = c.loadWithCluster(c.clusterDirectory); err != nil {
		return err
	}
	identity, err := c.describeRun(o.Layout, o.Faults)
	if err := errors.Join(err, host.ValidateTargets(o.Layout, o.Faults)); err != nil {
		return err
	}
	addShardSettings(identity, o.Trace, o.ShardCount)
	o.KeySecret = identity.Secret
	var hostNames []string
	for _, member := range o.Layout.Nodes {
		address, err := netip.ParseAddrPort(member.Address)
		if err != nil {
			return fmt.Errorf("address of %s: %w", member.GetName(), err)
		}
		name, isSeat := formatHostName(address.Addr()), member.Role == localcluster.RoleSeat
		if isSeat && c.isFloor || slices.Contains(hostNames, name) {
			continue
		}
		if hostNames = append(hostNames, name); isSeat {
			c.seatHostNames = append(c.seatHostNames, name)
		}
	}
	for index := range o.ShardCount {
		c.shardNames = append(c.shardNames, formatShardName(index))
	}
	c.server = coordinator.NewServer(coordinator.Options{
		Identity: identity, Names: append(hostNames, c.shardNames...), TraceDuration: o.Trace.GetDuration(), JobCount: len(o.Trace.Rows),
		AbsenceTimeout: c.absenceTimeout, ResultsDirectory: recordsDirectory, Logger: o.Logger,
	})
	return nil
}

// startServing also removes the results of an earlier run, once that has ended.
func (c *coordinatedRun) startServing(ctx context.Context) (stop func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, earlierRunTimeout)
	defer cancel()
	if err := host.WaitForFreePort(ctx, c.coordinatorAddress, c.options.Logger); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", c.coordinatorAddress)
	if err != nil {
		return nil, err
	}
	err = errors.Join(os.MkdirAll(c.outputDirectory, 0o755),
		os.RemoveAll(filepath.Join(c.outputDirectory, reportFileName)), os.RemoveAll(filepath.Join(c.outputDirectory, recordsFileName)))
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	server := &http.Server{Handler: c.server, ReadHeaderTimeout: time.Minute, ErrorLog: slog.NewLogLogger(c.options.Logger.Handler(), slog.LevelWarn)}
	go func() { _ = server.Serve(listener) }() // It returns at the shutdown.
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		_, _ = server.Shutdown(ctx), server.Close() // Either fails only for a connection that is still busy.
	}, nil
}

// releasePhases returns the last phase that it released.
func (c *coordinatedRun) releasePhases(ctx context.Context) (coordinator.Phase, error) {
	for phase := coordinator.PhaseLaunch; phase <= coordinator.PhaseEnd; phase++ {
		err := c.server.Gather(ctx, phase)
		if err == nil && phase <= coordinator.PhaseReplay {
			err = c.requireParticipants(phase)
		}
		if err == nil && phase == coordinator.PhaseWarmUp && !c.isFloor {
			err = c.enrollDevices(ctx)
		}
		if err != nil {
			return phase - 1, err
		}
		c.server.Release(phase)
	}
	return coordinator.PhaseEnd, nil
}

func (c *coordinatedRun) listLosses(names []string, phase coordinator.Phase) (losses []string) {
	for _, name := range names {
		if loss := c.server.DescribeLoss(name, phase); loss != "" {
			losses = append(losses, loss)
		}
	}
	return losses
}

func (c *coordinatedRun) requireParticipants(phase coordinator.Phase) error {
	losses := c.listLosses(c.seatHostNames, phase)
	if shardLosses := c.listLosses(c.shardNames, phase); len(shardLosses) == len(c.shardNames) {
		losses = append(losses, shardLosses...)
	}
	if len(losses) == 0 {
		return nil
	}
	return fmt.Errorf("the run needs every seat and a shard, but %s", strings.Join(losses[:min(len(losses), maxPrintedLosses)], "; "))
}

func (c *coordinatedRun) enrollDevices(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	c.options.Logger.Info("enrolling the devices", "devices", len(c.options.Trace.Devices))
	return c.options.EnrollAllShards(ctx)
}

func (c *coordinatedRun) reportRecords(output io.Writer, directory string, abortReason error) error {
	o, losses := &c.options, c.listLosses(c.server.Names, coordinator.PhaseEnd)
	if abortReason != nil {
		losses = append(losses, fmt.Sprintf("the rest of the run, which was aborted (%v)", abortReason))
	}
	archiveErr := history.WriteFile(filepath.Join(c.outputDirectory, recordsFileName), func(file io.Writer) error {
		return coordinator.WriteArchive(file, directory)
	})
	if c.isFloor {
		return errors.Join(archiveErr, reportFloorRecords(output, c.outputDirectory, o.Trace, o.Faults, []string{directory}, losses...))
	}
	input := check.Input{Layout: o.Layout, Trace: o.Trace, Faults: o.Faults}
	return errors.Join(archiveErr, reportRunRecords(output, c.outputDirectory, input, []string{directory}, losses...))
}
