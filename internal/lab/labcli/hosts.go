package labcli

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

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

func newExportCommand() *cobra.Command {
	var directory string
	var allJobs bool
	command := &cobra.Command{
		Use:   "export --output-directory D",
		Short: "Write one machine's measurements and ledger digests for `check`",
		Long: "Export adds host.json, and a digest of each honest seat's audited ledger, to the output directory of\n" +
			"a `host` without a coordinator. Call it after the loads have ended; the nodes may be running. One seat's\n" +
			"digest lists its jobs, and the others only their checkpoints, which commit to the same records.",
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
