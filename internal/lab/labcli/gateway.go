package labcli

import (
	"errors"
	"os/exec"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/gatewayload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

func newGatewayCommand() *cobra.Command {
	var options gatewayload.Options
	command := &cobra.Command{
		Use:   "gateway --executable FILE",
		Short: "Compare a gateway's rate and latency with the SDK's, and measure its memory",
		Long: "Gateway starts a local cluster with timed compute and a gateway, and runs the same jobs alternately through\n" +
			"the SDK and over HTTPS, with a connection for each device. It prints lines of JSON, and needs Linux.",
		Example: "  tallyport-lab gateway --executable bin/tallyport --devices 10000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			counts := append([]int{options.DeviceCount, options.RoundCount, options.Concurrency, options.LatencyJobCount}, options.InputBytes...)
			if slices.Min(counts) < 1 || len(options.InputBytes) == 0 {
				return usageError{errors.New("--devices, --rounds, --concurrency, --latency-jobs and --input-bytes must be positive")}
			}
			if options.Executable, err = exec.LookPath(options.Executable); err != nil {
				return usageError{err}
			}
			return gatewayload.Measure(command.Context(), options, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	addRequiredFlag(command, &options.Executable, "executable", "the tallyport program")
	flags.IntVar(&options.WorkerCount, "workers", localcluster.DefaultWorkerCount, "workers of all owners")
	flags.IntVar(&options.DeviceCount, "devices", 10_000, "devices on each path")
	flags.IntSliceVar(&options.InputBytes, "input-bytes", []int{1000, 200_000, 1_000_000, 5_000_000}, "sizes of the inputs")
	flags.DurationVar(&options.Cost, "cost", 50*time.Millisecond, "compute time of each job")
	flags.IntVar(&options.RoundCount, "rounds", 3, "measurements of each rate")
	flags.DurationVar(&options.Duration, "duration", 5*time.Second, "length of each such measurement")
	flags.IntVar(&options.Concurrency, "concurrency", 2000, "open jobs during it")
	flags.IntVar(&options.MaxOpenBytes, "max-open-bytes", 150_000_000, "limit of their inputs")
	flags.IntVar(&options.LatencyJobCount, "latency-jobs", 200, "jobs that run one at a time on each path")
	flags.BoolVar(&options.HTTP2, "http2", false, "use HTTP/2 instead of HTTP/1.1")
	return command
}
