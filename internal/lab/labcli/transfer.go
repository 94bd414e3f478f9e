package labcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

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

func newTransferCommand() *cobra.Command {
	f := floorRun{options: transfer.Options{ShardCount: 1}}
	var spec host.Spec
	command := &cobra.Command{
		Use:   "transfer --trace FILE --output-directory D",
		Short: "Measure the floor: replay a trace's inputs over bare TLS, without seats",
		Long: "Transfer sends each input through a chain of the three least loaded workers of three owners, which hash\n" +
			"it, and writes the latencies to D/report.json. It starts the workers as local processes; its subcommands\n" +
			"do the same on separate machines. The faults limit_link and delay apply, and Byzantine owners' workers\n" +
			"get no input. --clients, --compute and --slots are accepted as by `run`, and change nothing.",
		Example: "  tallyport-lab transfer --trace port/trace.csv --workers 35 --output-directory floor",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			shard, err := f.replayLocally(command.Context(), spec)
			if err != nil {
				return err
			}
			return f.writeReport(command.OutOrStdout(), []*transfer.Shard{shard})
		},
	}
	f.experiment.addFlags(command, "directory for the results")
	f.deviceFlags.addFlags(command)
	addFleetFlags(command, &spec)
	command.AddCommand(newTransferHostCommand(), newTransferLoadCommand(), newTransferReportCommand())
	return command
}

func newTransferHostCommand() *cobra.Command {
	command := newHostCommand(host.Options{TransferOnly: true})
	command.Short, command.Long = "Run one machine's workers as bare receivers, until SIGINT or SIGTERM", ""
	return command
}

func newTransferLoadCommand() *cobra.Command {
	var f floorRun
	var shard shardFlags
	command := &cobra.Command{
		Use: "load --cluster-directory C --trace FILE --output-directory D", Short: "Send one shard's inputs to running receivers", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.replayShard(command.Context(), &shard) },
	}
	f.experiment.addFlags(command, "directory for this shard's transfers.json")
	f.deviceFlags.addFlags(command)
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
			shards, err := transfer.ReadShards(directories...)
			if err != nil {
				return err
			}
			return f.writeReport(command.OutOrStdout(), shards)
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
	return f.replayInputs(ctx, time.Now().Add(setupTimeout), func() (time.Time, error) {
		start := time.Now().Add(node.StartNotice)
		return start, machine.SetStart(start)
	})
}

func (f *floorRun) replayShard(ctx context.Context, shard *shardFlags) (err error) {
	if err := shard.validate(); err != nil {
		return err
	}
	f.options.Shard, f.options.ShardCount = shard.index, shard.count
	if f.options.Layout, f.options.Trace, f.options.Faults, err = f.loadWithCluster(shard.clusterDirectory); err != nil {
		return err
	}
	recorded, err := f.replayInputs(ctx, cmp.Or(shard.start.value, time.Now().Add(setupTimeout)), func() (time.Time, error) { return shard.getStart(), nil })
	if err != nil {
		return err
	}
	return recorded.Write(f.outputDirectory)
}

func (f *floorRun) replayInputs(ctx context.Context, warmUpDeadline time.Time, selectStart func() (time.Time, error)) (*transfer.Shard, error) {
	f.options.UplinkMbitPerSecond, f.options.DeviceRoundTrip = f.uplinkMbitPerSecond, faults.ConvertMs(f.roundTripMs)
	f.options.WarmUpDeadline, f.options.SelectStart = warmUpDeadline, selectStart
	return transfer.Replay(ctx, f.options)
}

// writeReport returns an error if a transfer failed.
func (f *floorRun) writeReport(output io.Writer, shards []*transfer.Shard) error {
	report, err := transfer.ComputeReport(f.options.Trace, f.options.Faults, shards)
	if err != nil {
		return err
	}
	path := filepath.Join(f.outputDirectory, reportFileName)
	_, printErr := fmt.Fprint(output, report)
	if err := errors.Join(history.WriteJSON(path, report), printErr); err != nil || report.Completed == report.Offered {
		return err
	}
	return fmt.Errorf("%d of %d transfers did not complete; see %s", report.Offered-report.Completed, report.Offered, path)
}
