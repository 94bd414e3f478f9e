package labcli

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/load"
)

// loadFlags holds the options of the load generator.
type loadFlags struct {
	deviceFlags
	maxWarmUp                      time.Duration
	directUpload, profile, compact bool
}

func (f *loadFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.DurationVar(&f.maxWarmUp, "warm-up", time.Minute, "longest warm-up; it ends earlier once the workers and devices are connected")
	flags.BoolVar(&f.directUpload, "direct-upload", false, "send each input to all replicas instead of to the relay")
	f.deviceFlags.addFlags(command)
	flags.BoolVar(&f.profile, "cpu-profile", false, "write CPU and heap profiles to D/profiles")
	flags.BoolVar(&f.compact, "compact", false, "write history.compact, 10 to 12 bytes per job, instead of history.jsonl")
}

// prepareGenerator enrolls the devices and warms up, and is done before start unless that is zero.
func (f *loadFlags) prepareGenerator(ctx context.Context, options load.Options, outputDirectory string, start time.Time) (*load.Generator, error) {
	options.DirectUpload, options.UplinkMbitPerSecond = f.directUpload, f.uplinkMbitPerSecond
	options.ClientMode, options.DeviceRoundTrip = f.clientMode, faults.ConvertMs(f.roundTripMs)
	if f.profile {
		options.ProfileDirectory = filepath.Join(outputDirectory, "profiles")
	}
	generator, err := load.New(options)
	if err != nil {
		return nil, err
	}
	deadline := start
	if start.IsZero() {
		deadline = time.Now().Add(setupTimeout + f.maxWarmUp)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	options.Logger.Info("enrolling the devices")
	jobCount := 0
	if err = generator.Enroll(ctx); err == nil {
		options.Logger.Info("warming up")
		jobCount, err = generator.WarmUp(ctx, f.maxWarmUp)
	}
	if err != nil {
		generator.Close()
		return nil, fmt.Errorf("before the start of the trace: %w", err)
	}
	options.Logger.Info("warmed up", "jobs", jobCount)
	return generator, nil
}

// shardLoad is the state of the load command.
type shardLoad struct {
	experiment
	loadFlags
	shard   shardFlags
	options load.Options
}

func newLoadCommand() *cobra.Command {
	var s shardLoad
	command := &cobra.Command{
		Use:   "load --cluster-directory C --trace FILE --output-directory D",
		Short: "Replay one shard of a trace against a running cluster",
		Long: "Load enrolls its shard's devices, warms up, replays the shard from the start time, probes the seats,\n" +
			"compares the outputs and writes the history. C is from `prepare` or `tallyport dev`. Load injects no\n" +
			"fault; --faults tells it how long to wait and which seats must answer.",
		Example: "  tallyport-lab load --cluster-directory cluster --trace trace.csv --shard 0 --shards 4 --start-time 1800000000 --compact --output-directory out",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			s.options.Logger = newLogger(command)
			return s.replayShard(command.Context())
		},
	}
	s.experiment.addFlags(command, "directory for this shard's history")
	s.loadFlags.addFlags(command)
	s.shard.addFlags(command)
	command.Flags().StringVar(&s.options.DevicePrefix, "device-prefix", load.DefaultDevicePrefix, "start of the devices' names; change it for each replay on one cluster")
	return command
}

func (s *shardLoad) replayShard(ctx context.Context) (err error) {
	if err := s.shard.validate(); err != nil {
		return err
	}
	s.options.Shard, s.options.ShardCount = s.shard.index, s.shard.count
	if s.options.Layout, s.options.Trace, s.options.Faults, err = s.loadWithCluster(s.shard.clusterDirectory); err != nil {
		return err
	}
	generator, err := s.prepareGenerator(ctx, s.options, s.outputDirectory, s.shard.start.value)
	if err != nil {
		return err
	}
	defer generator.Close()
	runtime.GC()
	if err := generator.Replay(ctx, s.shard.getStart()); err != nil {
		return err
	}
	recorded, err := generator.Finish(ctx)
	if err != nil {
		return err
	}
	s.options.Logger.Info("writing the history", "jobs", len(recorded.Jobs))
	return recorded.Write(s.outputDirectory, s.options.Layout.Manifest, s.options.Trace, s.compact)
}
