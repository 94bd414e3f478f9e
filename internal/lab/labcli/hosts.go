package labcli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/host"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

// resolveHosts takes IP addresses or host names, and prefers IPv4.
func resolveHosts(ctx context.Context, names string) (addresses []netip.Addr, err error) {
	for name := range strings.SplitSeq(names, ",") {
		address, err := netip.ParseAddr(name)
		if err != nil {
			resolved, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
			if err != nil {
				return nil, err
			}
			address = resolved[0]
		}
		addresses = append(addresses, address.Unmap())
	}
	return addresses, nil
}

func newPrepareCommand() *cobra.Command {
	var spec host.Spec
	var directory, seatNames, workerNames string
	var basePort uint16
	command := &cobra.Command{
		Use:   "prepare --seat-hosts LIST --worker-hosts LIST --output-directory C",
		Short: "Lay out a cluster for separate machines",
		Long: "Prepare writes a cluster directory, with every private key, to copy to all machines. Seat i runs on\n" +
			"seat host i and worker j on worker host j, both modulo the list's length. Worker j has owner j mod 7.",
		Example: "  tallyport-lab prepare --seat-hosts 192.0.2.1,192.0.2.2 --worker-hosts 192.0.2.3 --workers 70 --output-directory cluster",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			seatHosts, seatErr := resolveHosts(command.Context(), seatNames)
			workerHosts, workerErr := resolveHosts(command.Context(), workerNames)
			rangeErr := (&localcluster.Spec{WorkerCount: spec.WorkerCount, BasePort: int(basePort)}).Validate()
			if err := errors.Join(seatErr, workerErr, rangeErr); err != nil {
				return usageError{err}
			}
			spec.Addresses = host.AssignAddresses(seatHosts, workerHosts, spec.WorkerCount, basePort)
			_, err := host.Create(directory, spec)
			return err
		},
	}
	addSpecFlags(command, &spec)
	addRequiredFlag(command, &seatNames, "seat-hosts", "comma-separated IP addresses or names of the seats' machines")
	addRequiredFlag(command, &workerNames, "worker-hosts", "the same for the workers' machines")
	addRequiredFlag(command, &directory, "output-directory", "the new cluster directory")
	command.Flags().Uint16Var(&basePort, "base-port", 7100, "first port on each machine")
	command.Flags().Uint32Var(&spec.MaxCostMs, "max-cost-ms", 0, "greatest cost_ms of a timed job, if above 2000")
	return command
}

// machine is the state of the host command.
type machine struct {
	host.Options
	clusterDirectory, dataDirectory, name, faultsPath string
	start                                             startTime
}

func newHostCommand(options host.Options) *cobra.Command {
	m := machine{Options: options}
	command := &cobra.Command{
		Use:   "host --cluster-directory C --host ADDRESS --data-directory DATA --start-time T --duration 120s --output-directory D",
		Short: "Run one machine's seats and workers under the fault schedule",
		Long: "Host runs this machine's nodes until SIGINT or SIGTERM, and prints `ready` once they are up. The first\n" +
			"call copies C into DATA. After a power loss, the same command restarts the nodes from DATA.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return m.runNodes(command) },
	}
	flags := command.Flags()
	addRequiredFlag(command, &m.clusterDirectory, "cluster-directory", "the directory that prepare wrote")
	addRequiredFlag(command, &m.name, "host", "this machine, as given to prepare")
	addRequiredFlag(command, &m.dataDirectory, "data-directory", "directory for the seats' data")
	addRequiredFlag(command, &m.OutputDirectory, "output-directory", "directory for the logs and measurements")
	flags.StringVar(&m.faultsPath, "faults", "", "faults.json (default: no faults)")
	flags.Var(&m.start, "start-time", "time of offset 0, in Unix seconds or RFC 3339")
	flags.DurationVar(&m.TraceDuration, "duration", 0, "length of the trace, which ends the faults that have no duration_ms")
	flags.BoolVar(&m.Profile, "cpu-profile", false, "write CPU and heap profiles to D/profiles")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("start-time"), command.MarkFlagRequired("duration")))
	return command
}

// openLayout returns the copy of the cluster in the data directory, which it makes if there is none.
func (m *machine) openLayout() (*localcluster.Layout, error) {
	original, err := localcluster.Open(m.clusterDirectory)
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(m.dataDirectory, clusterDirectoryName)
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		if err := host.CopyDirectory(directory, original.Directory); err != nil {
			return nil, err
		}
	}
	layout, err := localcluster.Open(directory)
	if err == nil && layout.Manifest.ID() != original.Manifest.ID() {
		return nil, fmt.Errorf("%s holds another cluster; delete it or choose another data directory", directory)
	}
	return layout, err
}

func (m *machine) runNodes(command *cobra.Command) (err error) {
	addresses, err := resolveHosts(command.Context(), m.name)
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
	layout, err := m.openLayout()
	if err != nil {
		return err
	}
	running, err := host.Start(command.Context(), layout, m.Options)
	if err != nil {
		return err
	}
	defer running.Stop()
	if err := running.CopyStaleDisks(); err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), "ready")
	return running.Supervise(command.Context())
}

func newExportCommand() *cobra.Command {
	var directory string
	var allJobs bool
	command := &cobra.Command{
		Use:   "export --output-directory D",
		Short: "Write one machine's measurements and ledger digests for `check`",
		Long: "Export adds host.json, and a digest of each honest seat's audited ledger, to the output directory of\n" +
			"`host`. Call it after the loads have ended; the nodes may be running. One seat's digest lists its\n" +
			"jobs, and the others only their checkpoints, which commit to the same records.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			measured, err := host.ReadMeasurements(directory)
			if err == nil {
				_, err = exportHost(command.Context(), directory, measured, !allJobs)
			}
			return err
		},
	}
	addRequiredFlag(command, &directory, "output-directory", "the output directory of the host command")
	command.Flags().BoolVar(&allJobs, "all-jobs", false, "list the jobs in every digest, at 4 bytes per job")
	return command
}

// exportHost writes measured and the ledger digests into the output directory of a host.
func exportHost(ctx context.Context, directory string, measured *history.Host, jobsOnce bool) ([]*history.Ledger, error) {
	digests, err := host.DigestLedgers(ctx, directory, jobsOnce)
	if err != nil {
		return nil, err
	}
	for _, digest := range digests {
		err = errors.Join(err, digest.Write(directory))
	}
	return digests, errors.Join(err, measured.Write(directory))
}
