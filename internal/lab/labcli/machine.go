package labcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/lab/coordinator"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/host"
	"github.com/kaldmark-port/tallyport/internal/lab/node"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

const (
	// portTimeout lets the host of an earlier run notice the new coordinator, and stop its nodes.
	portTimeout        = 40 * time.Second
	runDirectoryPrefix = "tallyport-lab-run-"
)

// machine is the state of the host command.
type machine struct {
	host.Options
	runFlags
	dataDirectory, name, faultsPath string
	start                           startTime

	// original is the cluster directory, of which the nodes run a copy.
	original *localcluster.Layout
	output   io.Writer
	logger   *slog.Logger
}

func newHostCommand(isFloor bool) *cobra.Command {
	m := machine{Options: host.Options{TransferOnly: isFloor}, runFlags: runFlags{isFloor: isFloor}}
	command := &cobra.Command{
		Use:   "host --cluster-directory C --coordinator HOST:PORT --run NAME --host ADDRESS --data-directory DATA --output-directory D",
		Short: "Run one machine's seats and workers under the fault schedule",
		Long: "Host runs this machine's nodes from a copy of C in DATA, and prints `ready` once they are up. After a power\n" +
			"loss, the same command restarts them. It ends with its run, and delivers its records to the coordinator.\n" +
			"With --start-time and --duration in place of a coordinator, it runs until SIGINT or SIGTERM.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			m.output, m.logger = command.OutOrStdout(), newLogger(command)
			return m.runNodes(command.Context())
		},
	}
	flags := command.Flags()
	m.addFlags(command)
	addRequiredFlag(command, &m.name, "host", "this machine, as given to prepare")
	addRequiredFlag(command, &m.dataDirectory, "data-directory", "directory for the seats' data")
	addRequiredFlag(command, &m.OutputDirectory, "output-directory", "directory for the logs and measurements")
	flags.StringVar(&m.faultsPath, "faults", "", "faults.json (default: no faults)")
	flags.Var(&m.start, "start-time", "without a coordinator: time of offset 0, in Unix seconds or RFC 3339")
	flags.DurationVar(&m.TraceDuration, "duration", 0, "without a coordinator: length of the trace, which ends the faults that have no duration_ms")
	m.Phases.AddFlags(flags)
	flags.BoolVar(&m.Profile, "cpu-profile", false, "write CPU and heap profiles to D/profiles")
	return command
}

func (m *machine) runNodes(ctx context.Context) error {
	if err := m.validate(m.start.value); err != nil {
		return err
	} else if !m.isCoordinated() && (m.start.value.IsZero() || m.TraceDuration <= 0) {
		return usageError{errors.New("expected --coordinator and --run, or --start-time and --duration")}
	}
	addresses, err := resolveHosts(ctx, m.name)
	if err != nil {
		return usageError{err}
	}
	m.StartTime, m.Select = m.start.value, func(candidate localcluster.Node) bool {
		address, err := netip.ParseAddrPort(candidate.Address)
		return err == nil && address.Addr() == addresses[0]
	}
	if m.Faults, err = faults.Load(m.faultsPath); err != nil {
		return err
	}
	if m.original, err = localcluster.Open(m.clusterDirectory); err != nil {
		return err
	}
	if !m.isCoordinated() {
		return m.runUntilSignal(ctx)
	}
	identity, err := m.describeRun(m.original, m.Faults)
	if err != nil {
		return err
	}
	return m.participate(ctx, identity, formatHostName(addresses[0]), m.OutputDirectory, m.logger, m.runUntilEnd)
}

// prepareLayout waits for the ports, and returns the copy of the cluster in dataDirectory, which it makes if there is none.
func (m *machine) prepareLayout(ctx context.Context, dataDirectory string) (*localcluster.Layout, error) {
	ctx, cancel := context.WithTimeout(ctx, portTimeout)
	defer cancel()
	if err := host.WaitForFreePorts(ctx, m.original, m.Options, m.logger); err != nil {
		return nil, err
	}
	directory := filepath.Join(dataDirectory, clusterDirectoryName)
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		if err := host.CopyDirectory(directory, m.original.Directory); err != nil {
			return nil, err
		}
	}
	layout, err := localcluster.Open(directory)
	if err == nil && layout.Manifest.ID() != m.original.Manifest.ID() {
		return nil, fmt.Errorf("%s holds another cluster; delete it or choose another data directory", directory)
	}
	return layout, err
}

// startNodes returns a host that the caller must stop.
func (m *machine) startNodes(ctx context.Context, layout *localcluster.Layout) (*host.Host, error) {
	running, err := host.Start(ctx, layout, m.Options)
	if err != nil {
		return nil, err
	}
	if err := running.CopyStaleDisks(); err != nil {
		running.Stop()
		return nil, err
	}
	fmt.Fprintln(m.output, "ready")
	return running, nil
}

func (m *machine) runUntilSignal(ctx context.Context) error {
	layout, err := m.prepareLayout(ctx, m.dataDirectory)
	if err != nil {
		return err
	}
	running, err := m.startNodes(ctx, layout)
	if err != nil {
		return err
	}
	defer running.Stop()
	return running.Supervise(ctx)
}

// removeEarlierData deletes the data of the coordinated runs other than the one in currentDirectory.
func (m *machine) removeEarlierData(currentDirectory string) error {
	entries, err := os.ReadDir(m.dataDirectory)
	for _, entry := range entries {
		path := filepath.Join(m.dataDirectory, entry.Name())
		if strings.HasPrefix(entry.Name(), runDirectoryPrefix) && path != currentDirectory && !localcluster.IsRunning(filepath.Join(path, clusterDirectoryName)) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// runUntilEnd gives each run new data, which a restart within the run keeps.
func (m *machine) runUntilEnd(ctx context.Context, p participant) error {
	dataDirectory := filepath.Join(m.dataDirectory, runDirectoryPrefix+p.InstanceID)
	layout, err := m.prepareLayout(ctx, dataDirectory)
	if err != nil {
		return err
	}
	if err := m.removeEarlierData(dataDirectory); err != nil {
		m.logger.Warn("cannot delete an earlier run's data", "error", err)
	}
	if err := p.Await(ctx, coordinator.PhaseLaunch); err != nil {
		return err
	}
	m.OutputDirectory, m.TraceDuration, m.JobCount, m.StartTime = p.outputDirectory, p.TraceDuration, p.JobCount, p.GetStart()
	startContext, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	running, err := m.startNodes(startContext, layout)
	if err != nil {
		return err
	}
	measured, err := superviseRun(ctx, running, p)
	running.Stop()
	if measured != nil {
		_, exportErr := exportHost(context.WithoutCancel(ctx), m.OutputDirectory, measured, true)
		err = errors.Join(err, exportErr)
	}
	return err
}

// superviseRun returns what the nodes measured before the probes, also after an error, unless the trace never started.
func superviseRun(ctx context.Context, running *host.Host, p participant) (measured *history.Host, err error) {
	start, err := p.awaitStart(ctx)
	if err != nil {
		return nil, err
	}
	if err := running.SetStart(start); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	superviseContext, stopSupervising := context.WithCancel(ctx)
	group.Go(func() error { return running.Supervise(superviseContext) })
	group.Go(func() (err error) {
		defer stopSupervising()
		awaitErr := p.Await(ctx, coordinator.PhaseProbe)
		running.WaitForDueFaults(ctx)
		time.Sleep(2 * node.FlushInterval)
		measured, err = host.ReadMeasurements(running.OutputDirectory)
		return errors.Join(err, cmp.Or(awaitErr, p.Await(ctx, coordinator.PhaseExport)))
	})
	if err = group.Wait(); measured != nil {
		var crashErr error
		measured.Crashes, crashErr = host.ReadCrashes(running.OutputDirectory)
		err = errors.Join(err, crashErr)
	}
	return measured, err
}
