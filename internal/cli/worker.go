package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/worker"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	workerFileName    = "worker.toml"
	workerKeyFileName = "worker.key"
)

func newWorkerCommand() *cobra.Command {
	return newGroup("worker", "Create, enroll, run, list and revoke workers",
		newWorkerInitCommand(), newEnrollCommand(record.RoleWorker), newWorkerRunCommand(), newListCommand(record.RoleWorker), newRevokeCommand(record.RoleWorker))
}

func newWorkerRunCommand() *cobra.Command {
	var flags configFlags
	command := newCommand("run --config FILE", "Run a worker; SIGTERM drains it", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error {
			workerConfig, err := loadConfig(ctx, &flags, config.Loader.LoadWorker)
			if err != nil {
				return err
			}
			worker.AddNetworkThread(workerConfig.Slots)
			worker.LimitHeap(workerConfig.InputMemoryBytes)
			return runWithLogger(out, workerConfig.Log, func(logger *slog.Logger) error {
				return runTracedWorker(ctx, workerConfig, worker.Options{Logger: logger})
			})
		})
	command.Long = `Run a worker.

SIGTERM or SIGINT drains it: it gets no new jobs, finishes those that it has, and exits with code 0.
A second signal ends it at once, and its jobs move to other workers.`
	flags.registerFlags(command, "worker", config.WorkerSettings...)
	return command
}

func newWorkerInitCommand() *cobra.Command {
	var o initOptions
	var file config.WorkerFile
	command := newCommand("init --directory DIR --manifest FILE --owner OWNER --name NAME [--address IP:PORT]",
		"Create a worker's key and configuration, and print the public key", cobra.NoArgs,
		func(ctx context.Context, out *console, _ []string) error { return initWorker(ctx, out, &o, file) })
	o.registerFlags(command, record.RoleWorker)
	command.Flags().StringVar(&file.AdvertisedAddress, "address", "", "the `IP:PORT` at which devices and other workers reach the worker (default: --advertised-address of each run)")
	command.Flags().Uint32Var(&file.Slots, "slots", 0, "jobs that run at once (default: the number of cores)")
	return command
}

// copyManifest writes m to path, so that the worker's directory can be moved. It keeps an existing
// manifest of the same consortium.
func copyManifest(path string, m *manifest.Manifest) error {
	if existing, err := config.LoadManifest(path); err == nil && existing.ID() == m.ID() {
		return nil
	}
	if err := requireAbsent(path); err != nil {
		return err
	}
	return config.WriteManifest(path, m)
}

func initWorker(ctx context.Context, out *console, o *initOptions, file config.WorkerFile) error {
	m, principal, err := o.load(ctx, record.RoleWorker)
	if err != nil {
		return err
	}
	var addressError error
	if file.AdvertisedAddress != "" {
		if m.Owners[principal.Owner].ValidateWorkerAddress(file.AdvertisedAddress) != nil {
			epochs.PollSeats(ctx, m) // An amendment may have added the network.
		}
		addressError = m.GetLatest().Owners[principal.Owner].ValidateWorkerAddress(file.AdvertisedAddress)
	}
	owner, configPath := &m.GetLatest().Owners[principal.Owner], filepath.Join(o.directory, workerFileName)
	if err := errors.Join(wrapFlagError("address", addressError), requireAbsent(configPath)); err != nil {
		return err
	}
	if err := os.MkdirAll(o.directory, 0o700); err != nil {
		return err
	}
	if err := copyManifest(filepath.Join(o.directory, manifestFileName), m); err != nil {
		return err
	}
	if err := config.WriteEpochFile(o.directory, m); err != nil {
		return err
	}
	key, err := config.CreateKey(filepath.Join(o.directory, workerKeyFileName))
	if err != nil {
		return err
	}
	file.Owner, file.Name, file.KeyFile = owner.Name, principal.Name, workerKeyFileName
	file.Manifest = manifestFileName
	if err := file.Write(configPath); err != nil {
		return err
	}
	printNewKey(out, principal, record.GetPublicKey(key))
	return nil
}
