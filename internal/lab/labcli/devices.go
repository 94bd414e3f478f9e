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
			if min(options.JobCount, options.DeviceCount, options.OtherDeviceCount, options.InputBytes, options.Concurrency-1) < 0 {
				return usageError{errors.New("--jobs, --devices, --other-devices and --input-bytes must not be negative, and --concurrency must be positive")}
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
	flags.IntVar(&options.DeviceCount, "devices", 2000, "devices of one owner that stay connected; each connection takes an open file")
	flags.IntVar(&options.Concurrency, "concurrency", 64, "how many of those devices start at once")
	flags.BoolVar(&options.ReadsJobs, "read", false, "make each of them also fetch its job from its seat")
	flags.IntVar(&options.OtherDeviceCount, "other-devices", 0, "devices that the other owners enroll")
	addUplinkFlag(command, &options.UplinkMbitPerSecond)
	return command
}
