package cli

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

const clusterStartTimeout = 2 * time.Minute

func newDevCommand() *cobra.Command {
	var directory string
	var kernelDirectories []string
	spec := localcluster.Spec{EditWorker: localcluster.EnableKeptInputs}
	command := newCommand("dev --directory DIR", "Run 7 seats and their workers on this machine", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error { return runDev(ctx, out, directory, spec) })
	command.Long = `Run 7 seats and their workers as separate processes on loopback, until SIGINT or SIGTERM.

DIR is created or reopened, and upgraded if an earlier release wrote it.
It holds the manifest (consortium.toml), an enrolled device (device/)
and reader (reader/), the child processes (processes.json) and their output (logs/).
Workers keep their owner's inputs for a week, for "tallyport job input".
A child that dies is not restarted. DIR holds every owner's keys, so use it for development only.`
	addRequiredFlag(command, &directory, "directory", "the cluster's `DIR`")
	command.Flags().IntVar(&spec.WorkerCount, "workers", 0, "number of workers of all owners (default 14)")
	command.Flags().IntVar(&spec.Slots, "slots", 0, "slots of each worker (default: cores divided by workers, at least 2)")
	command.Flags().IntVar(&spec.BasePort, "base-port", 0, "first of 14 + workers consecutive ports (default: free ports)")
	addKernelFlag(command, &kernelDirectories)
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		for name, value := range map[string]int{"workers": spec.WorkerCount, "slots": spec.Slots, "base-port": spec.BasePort} {
			if value <= 0 && command.Flags().Changed(name) {
				return newUsageError("--%s must be positive, got %d", name, value)
			}
		}
		spec.Kernels, err = loadBundles(kernelDirectories)
		return cmp.Or(err, spec.Validate())
	}
	return command
}

func runDev(ctx context.Context, out *console, directory string, spec localcluster.Spec) error {
	layout, err := localcluster.Open(directory)
	if errors.Is(err, fs.ErrNotExist) {
		layout, err = localcluster.Create(directory, spec)
	} else if err == nil {
		if err = requireSameSpec(layout, spec); err == nil {
			err = layout.PrepareUpgrade(ctx)
		}
	}
	if err != nil {
		return err
	}
	cluster, err := startCluster(ctx, layout)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer cluster.Stop()
	out.printf("ready: %d seats, %d workers of %d slots", record.OwnerCount, len(layout.ListWorkers()), layout.Slots)
	out.printTable(table{
		{"manifest", layout.GetManifestPath()},
		{"device", layout.GetCredentialDirectory(record.RoleDevice)},
		{"reader", layout.GetCredentialDirectory(record.RoleReader)},
		{"operator", "http://" + layout.OperatorAddresses[0] + "/"},
	})
	<-ctx.Done()
	return nil
}

func startCluster(ctx context.Context, layout *localcluster.Layout) (*localcluster.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, clusterStartTimeout)
	defer cancel()
	return layout.Start(ctx, localcluster.Options{})
}

// requireSameSpec rejects flags that a reopened directory cannot honor, since its manifest is fixed.
func requireSameSpec(layout *localcluster.Layout, spec localcluster.Spec) error {
	firstAddress, _ := netip.ParseAddrPort(layout.Nodes[0].Address) // An error gives port 0.
	for _, flag := range []struct {
		name             string
		requested, fixed int
	}{
		{"workers", spec.WorkerCount, len(layout.ListWorkers())},
		{"slots", spec.Slots, layout.Slots},
		{"base-port", spec.BasePort, int(firstAddress.Port())},
	} {
		if flag.requested != 0 && flag.requested != flag.fixed {
			return newUsageError("%s was created with --%s %d; omit the flag, or choose a new directory", layout.Directory, flag.name, flag.fixed)
		}
	}
	for _, bundle := range spec.Kernels {
		if err := bundle.CheckPin(layout.Manifest.FindKernel(bundle.Name, bundle.Version)); err != nil {
			return newUsageError("--kernel %s: %v; omit the flag, or choose a new --directory", bundle.Directory, err)
		}
	}
	return nil
}
