package labcli

import (
	"encoding/json"
	"errors"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/devices"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

func newDevicesCommand() *cobra.Command {
	var options devices.Options
	command := &cobra.Command{
		Use:   "devices --executable FILE",
		Short: "Measure cold connections, open connections and an idle cluster",
		Long: "Devices starts a local cluster, measures its idle CPU, runs jobs one at a time over warm and cold\n" +
			"connections, and then keeps many devices connected. It prints JSON, and needs Linux.",
		Example: "  tallyport-lab devices --executable bin/tallyport --devices 9000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if min(options.JobCount, options.DeviceCount, options.InputBytes) < 0 {
				return usageError{errors.New("--jobs, --devices and --input-bytes must not be negative")}
			}
			path, err := exec.LookPath(options.Executable)
			if err != nil {
				return usageError{err}
			}
			if options.Executable, err = filepath.Abs(path); err != nil {
				return err
			}
			report, err := devices.Measure(command.Context(), options)
			if err != nil {
				return err
			}
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(report)
		},
	}
	flags := command.Flags()
	addRequiredFlag(command, &options.Executable, "executable", "the tallyport program")
	flags.IntVar(&options.WorkerCount, "workers", localcluster.DefaultWorkerCount, "workers of all owners")
	flags.IntVar(&options.JobCount, "jobs", 100, "jobs in each mode")
	flags.IntVar(&options.InputBytes, "input-bytes", 4000, "size of each input")
	flags.IntVar(&options.DeviceCount, "devices", 2000, "devices that stay connected; each takes two open files")
	addUplinkFlag(command, &options.UplinkMbitPerSecond)
	return command
}
