package labcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/host"
	"github.com/kaldmark-port/tallyport/internal/lab/node"
	"github.com/kaldmark-port/tallyport/internal/lab/transfer"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
)

// floorRun is the state of the transfer commands.
type floorRun struct {
	experiment
	deviceFlags
	options transfer.Options
}

func (f *floorRun) addSenderFlags(command *cobra.Command) {
	f.deviceFlags.addFlags(command)
	command.Flags().BoolVar(&f.options.AvoidsSlowWorkers, "avoid-slow-workers", false, "probe the workers, and prefer the fast ones")
	command.Flags().Uint8Var(&f.options.OwnerCount, "worker-owners", 0, "use the workers of only this many honest owners (default: all)")
}

func newTransferCommand() *cobra.Command {
	f := floorRun{options: transfer.Options{ShardCount: 1}}
	var spec host.Spec
	command := &cobra.Command{
		Use:   "transfer --trace FILE --output-directory D",
		Short: "Measure the floor: replay a trace's inputs over bare TLS, without seats",
		Long: "Transfer sends each input through a chain of the three least loaded workers of three owners, which hash\n" +
			"it, and writes the latencies to D/report.json. It starts the workers as local processes; its subcommands\n" +
			"do the same on separate machines. The faults limit_link, limit_cpu and delay apply, and Byzantine owners'\n" +
			"workers get no input. --clients, --compute and --slots are accepted as by `run`, and change nothing.",
		Example: "  tallyport-lab transfer --trace port/trace.csv --workers 35 --output-directory floor",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			shard, err := f.replayLocally(command.Context(), spec)
			if err != nil {
				return err
			}
			return writeFloorReport(command.OutOrStdout(), f.outputDirectory, f.options.Trace, f.options.Faults, []*transfer.Shard{shard})
		},
	}
	f.experiment.addFlags(command, "directory for the results")
	f.addSenderFlags(command)
	addFleetFlags(command, &spec)
	command.AddCommand(newCoordinateCommand(true), newTransferHostCommand(), newTransferLoadCommand(), newTransferReportCommand())
	return command
}

func newTransferHostCommand() *cobra.Command {
	command := newHostCommand(true)
	command.Short, command.Long = "Run one machine's workers as bare receivers", ""
	return command
}

func newTransferLoadCommand() *cobra.Command {
	var f floorRun
	shard := shardFlags{runFlags: runFlags{isFloor: true}}
	command := &cobra.Command{
		Use: "load --cluster-directory C --trace FILE --output-directory D", Short: "Send one shard's inputs to running receivers", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return f.replayShard(command.Context(), &shard, newLogger(command))
		},
	}
	f.experiment.addFlags(command, "directory for this shard's record")
	f.addSenderFlags(command)
	shard.addFlags(command)
	return command
}

func newTransferReportCommand() *cobra.Command {
	var f floorRun
	command := &cobra.Command{
		Use: "report --trace FILE --output-directory D DIRECTORY...", Short: "Merge the shards under the directories, and write the report", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) (err error) {
			if f.options.Trace, f.options.Faults, err = f.loadFiles(workload.ComputeTimed); err != nil {
				return err
			}
			return reportFloorRecords(command.OutOrStdout(), f.outputDirectory, f.options.Trace, f.options.Faults, directories)
		},
	}
	f.experiment.addFlags(command, "directory for report.json")
	return command
}

func (f *floorRun) replayLocally(ctx context.Context, spec host.Spec) (_ *transfer.Shard, err error) {
	if f.options.Trace, f.options.Faults, err = f.loadFiles(workload.ComputeTimed); err != nil {
		return nil, err
	}
	directory := filepath.Join(f.outputDirectory, clusterDirectoryName)
	if err := f.removeEarlierRun(directory); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if f.options.Layout, err = host.Create(directory, spec); err != nil {
		return nil, err
	}
	machine, err := host.Start(ctx, f.options.Layout, host.Options{
		OutputDirectory: f.outputDirectory, Faults: f.options.Faults, TraceDuration: f.options.Trace.GetDuration(), TransferOnly: true,
	})
	if err != nil {
		return nil, err
	}
	defer machine.Stop()
	group, ctx := errgroup.WithContext(ctx)
	superviseContext, stopSupervising := context.WithCancel(ctx)
	shard, err := f.replayInputs(ctx, time.Now().Add(setupTimeout), func() (time.Time, error) {
		start := time.Now().Add(node.StartNotice)
		err := machine.SetStart(start)
		group.Go(func() error { return machine.Supervise(superviseContext) })
		return start, err
	})
	stopSupervising()
	return shard, errors.Join(err, group.Wait())
}

func (f *floorRun) replayShard(ctx context.Context, shard *shardFlags, logger *slog.Logger) (err error) {
	if err := shard.validate(); err != nil {
		return err
	}
	o := &f.options
	o.Shard, o.ShardCount = shard.index, shard.count
	if o.Layout, o.Trace, o.Faults, err = f.loadWithCluster(shard.clusterDirectory); err != nil {
		return err
	}
	recordShard := func(ctx context.Context, directory string, selectStart func() (time.Time, error)) error {
		recorded, err := f.replayInputs(ctx, cmp.Or(shard.start.value, time.Now().Add(setupTimeout)), selectStart)
		if err != nil {
			return err
		}
		return errors.Join(recorded.Write(directory), ctx.Err())
	}
	if !shard.isCoordinated() {
		return recordShard(ctx, f.outputDirectory, func() (time.Time, error) { return shard.getStart(), nil })
	}
	identity, err := shard.describeShard(o.Layout, o.Trace, o.Faults)
	if err != nil {
		return err
	}
	return shard.participate(ctx, identity, formatShardName(shard.index), f.outputDirectory, logger, func(ctx context.Context, p participant) error {
		if err := p.awaitWarmUp(ctx); err != nil {
			return err
		}
		return recordShard(ctx, p.outputDirectory, func() (time.Time, error) { return p.awaitStart(ctx) })
	})
}

func (f *floorRun) replayInputs(ctx context.Context, warmUpDeadline time.Time, selectStart func() (time.Time, error)) (*transfer.Shard, error) {
	f.options.UplinkMbitPerSecond, f.options.DeviceRoundTrip = f.uplinkMbitPerSecond, faults.ConvertMs(f.roundTripMs)
	f.options.WarmUpDeadline, f.options.SelectStart = warmUpDeadline, selectStart
	return transfer.Replay(ctx, f.options)
}

// reportFloorRecords is writeFloorReport for the records under directories, and the known losses.
func reportFloorRecords(output io.Writer, outputDirectory string, trace *workload.Trace, list []faults.Fault, directories []string, losses ...string) error {
	shards, shardLosses, shardErr := transfer.ReadShards(directories...)
	records, err := history.ReadRecords(trace, directories...)
	if err := errors.Join(shardErr, err); err != nil {
		return err
	}
	for _, measured := range records.Hosts {
		losses = append(losses, measured.Crashes...)
	}
	return writeFloorReport(output, outputDirectory, trace, list, shards, slices.Concat(losses, shardLosses)...)
}

// writeFloorReport returns an error if a transfer did not complete.
func writeFloorReport(output io.Writer, outputDirectory string, trace *workload.Trace, list []faults.Fault, shards []*transfer.Shard, losses ...string) error {
	report, err := transfer.ComputeReport(trace, list, shards, losses...)
	if err != nil {
		return err
	}
	path := filepath.Join(outputDirectory, reportFileName)
	_, printErr := fmt.Fprint(output, report)
	if err := errors.Join(history.WriteJSON(path, report), printErr); err != nil || report.Completed == report.Offered {
		return err
	}
	return fmt.Errorf("%d of %d transfers did not complete; see %s", report.Offered-report.Completed, report.Offered, path)
}
