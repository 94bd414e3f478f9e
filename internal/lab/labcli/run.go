package labcli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/host"
	"github.com/kaldmark-port/tallyport/internal/lab/load"
	"github.com/kaldmark-port/tallyport/internal/lab/node"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	clusterDirectoryName = "cluster"
	// setupTimeout bounds each of the start of the cluster, the enrollment and the warm-up.
	setupTimeout = 3 * time.Minute
)

// localRun is the state of the run command.
type localRun struct {
	experiment
	loadFlags
	spec     host.Spec
	keepData bool
	logger   *slog.Logger
	input    check.Input
}

func newRunCommand() *cobra.Command {
	var r localRun
	command := &cobra.Command{
		Use:   "run --trace FILE --output-directory D",
		Short: "Replay a trace under faults on a local cluster, and check the promises",
		Long: "Run starts 7 seats and the workers as separate processes, enrolls the devices, warms up, replays the\n" +
			"trace under the faults, and checks the history and the ledgers. It writes D/history.jsonl,\n" +
			"D/report.json and D/logs. The exit code is 0 if no promise was broken.",
		Example: "  tallyport-lab run --trace peak/trace.csv --faults peak/faults.json --workers 240 --slots 64 --compute timed --output-directory results",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			r.logger = newLogger(command)
			if err := r.recordRun(command.Context()); err != nil {
				return err
			}
			return writeReport(command.OutOrStdout(), r.outputDirectory, r.input, r.outputDirectory)
		},
	}
	r.experiment.addFlags(command, "directory for the results; the seats' data uses its disk")
	r.loadFlags.addFlags(command)
	addSpecFlags(command, &r.spec)
	command.Flags().BoolVar(&r.keepData, "keep-data", false, "keep D/cluster, with the keys and the ledgers")
	return command
}

// recordRun fills r.input, and writes the history.
func (r *localRun) recordRun(ctx context.Context) (err error) {
	if r.input.Trace, r.input.Faults, err = r.loadFiles(r.spec.Compute); err != nil {
		return err
	}
	for _, row := range r.input.Trace.Rows {
		r.spec.MaxCostMs = max(r.spec.MaxCostMs, row.GetCostMs())
	}
	directory := filepath.Join(r.outputDirectory, clusterDirectoryName)
	if err := r.removeEarlierRun(directory); err != nil {
		return err
	}
	if !r.keepData {
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	}
	if r.input.Layout, err = host.Create(directory, r.spec); err != nil {
		return err
	}
	if err := r.runCluster(ctx); err != nil {
		return err
	}
	r.logger.Info("checking")
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return r.input.Loads[0].Write(r.outputDirectory, r.input.Layout.Manifest, r.input.Trace, r.compact)
	})
	group.Go(func() (err error) {
		r.input.Ledgers, err = exportHost(ctx, r.outputDirectory, r.input.Hosts[0], false)
		return err
	})
	return group.Wait()
}

// removeEarlierRun deletes only what a run wrote, which the plan marks.
func (e *experiment) removeEarlierRun(clusterDirectory string) error {
	state := host.GetState(e.outputDirectory)
	if _, err := state.ReadPlan(); err != nil {
		if _, err := os.Lstat(clusterDirectory); err == nil {
			return fmt.Errorf("%s exists and is not from a run; delete it or choose another output directory", clusterDirectory)
		}
		return nil
	}
	if localcluster.IsRunning(clusterDirectory) {
		return fmt.Errorf("another run is using %s", e.outputDirectory)
	}
	paths, err := filepath.Glob(filepath.Join(e.outputDirectory, "seat-?"+history.LedgerExtension))
	paths = append(paths, clusterDirectory, string(state), filepath.Join(e.outputDirectory, "logs"), filepath.Join(e.outputDirectory, reportFileName))
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

func (r *localRun) runCluster(ctx context.Context) error {
	r.logger.Info("starting the cluster", "workers", r.spec.WorkerCount, "jobs", len(r.input.Trace.Rows), "devices", len(r.input.Trace.Devices))
	startContext, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	machine, err := host.Start(startContext, r.input.Layout, host.Options{
		OutputDirectory: r.outputDirectory, Faults: r.input.Faults, TraceDuration: r.input.Trace.GetDuration(), Profile: r.profile,
		Phases: r.phaseOptions, JobCount: len(r.input.Trace.Rows),
	})
	if err != nil {
		return err
	}
	defer machine.Stop()
	r.logStatusPage()
	options := load.Options{Layout: r.input.Layout, Trace: r.input.Trace, Faults: r.input.Faults, ShardCount: 1, DevicePrefix: load.DefaultDevicePrefix, Logger: r.logger}
	generator, err := r.prepareGenerator(ctx, options, r.outputDirectory, time.Time{})
	if err != nil {
		return err
	}
	defer generator.Close()
	if err := machine.CopyStaleDisks(); err != nil {
		return err
	}
	runtime.GC()
	if err := machine.SetStart(time.Now().Add(node.StartNotice)); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	superviseContext, stopSupervising := context.WithCancel(ctx)
	group.Go(func() error { return machine.Supervise(superviseContext) })
	group.Go(func() error {
		defer stopSupervising()
		return r.replayTrace(ctx, generator, machine)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	r.input.Hosts[0].Crashes, err = host.ReadCrashes(r.outputDirectory)
	return err
}

// logStatusPage names the status page of the first honest seat.
func (r *localRun) logStatusPage() {
	for owner := range record.Owner(record.OwnerCount) {
		if faults.IsHonest(r.input.Faults, owner) {
			r.logger.Info("status page", "url", "http://"+r.input.Layout.OperatorAddresses[owner]+"/", "owner", owner)
			return
		}
	}
}

// replayTrace reads the nodes' measurements before the probes add to them.
func (r *localRun) replayTrace(ctx context.Context, generator *load.Generator, machine *host.Host) error {
	if err := generator.Replay(ctx, machine.StartTime); err != nil {
		return err
	}
	machine.WaitForDueFaults(ctx)
	time.Sleep(2 * node.FlushInterval)
	measured, err := host.ReadMeasurements(r.outputDirectory)
	if err != nil {
		return err
	}
	r.logger.Info("probing the seats and comparing the outputs")
	recorded, err := generator.Finish(ctx)
	r.input.Hosts, r.input.Loads = []*history.Host{measured}, []*history.Load{recorded}
	return errors.Join(err, ctx.Err())
}
