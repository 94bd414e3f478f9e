package labcli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/coordinator"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/host"
	"github.com/kaldmark-port/tallyport/internal/lab/load"
	"github.com/kaldmark-port/tallyport/internal/lab/phases"
)

// loadFlags holds the options of the load generator.
type loadFlags struct {
	deviceFlags
	phaseOptions                   phases.Options
	maxWarmUp                      time.Duration
	directUpload, profile, compact bool
}

func (f *loadFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.DurationVar(&f.maxWarmUp, "warm-up", time.Minute, "longest warm-up; it ends earlier once the workers and devices are connected")
	flags.BoolVar(&f.directUpload, "direct-upload", false, "submit at the seats instead of a relay, and send each input to all replicas")
	f.deviceFlags.addFlags(command)
	f.phaseOptions.AddFlags(flags)
	flags.BoolVar(&f.profile, "cpu-profile", false, "write CPU and heap profiles to D/profiles")
	flags.BoolVar(&f.compact, "compact", false, "write history.compact, 10 to 12 bytes per job, instead of history.jsonl")
}

func (f *loadFlags) createGenerator(options load.Options, outputDirectory string) (_ *load.Generator, err error) {
	options.DirectUpload, options.UplinkMbitPerSecond = f.directUpload, f.uplinkMbitPerSecond
	options.ClientMode, options.DeviceRoundTrip = f.clientMode, faults.ConvertMs(f.roundTripMs)
	if f.profile {
		options.ProfileDirectory = filepath.Join(outputDirectory, "profiles")
	}
	if options.KeySecret, err = host.ReadSecret(options.Layout); err != nil {
		return nil, err
	}
	config := phases.Config{Options: f.phaseOptions, OutputDirectory: outputDirectory, Layout: options.Layout, JobCount: len(options.Trace.Rows), TraceDuration: options.Trace.GetDuration()}
	if options.Recording, err = phases.StartLoad(config, options.Shard); err != nil {
		return nil, err
	}
	generator, err := load.New(options)
	if err != nil {
		options.Recording.Stop()
	}
	return generator, err
}

// prepareGenerator enrolls the devices and warms up, and is done before start unless that is zero.
func (f *loadFlags) prepareGenerator(ctx context.Context, options load.Options, outputDirectory string, start time.Time) (*load.Generator, error) {
	generator, err := f.createGenerator(options, outputDirectory)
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
		Long: "Load warms up, replays its shard, probes the seats, compares the outputs and writes the history, also after\n" +
			"SIGINT or SIGTERM. C is from `prepare` or `tallyport dev`. Without a coordinator, load also enrolls its\n" +
			"devices. It injects no fault; --faults tells it how long to wait and which seats must answer.",
		Example: "  tallyport-lab load --cluster-directory cluster --coordinator s0:7000 --run first --trace trace.csv --shard 0 --shards 4 --compact --output-directory out",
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
	if s.shard.isCoordinated() && s.options.DevicePrefix != load.DefaultDevicePrefix {
		return usageError{errors.New("--coordinator excludes --device-prefix, since each of its runs has a new ledger")}
	}
	s.options.Shard, s.options.ShardCount = s.shard.index, s.shard.count
	if s.options.Layout, s.options.Trace, s.options.Faults, err = s.loadWithCluster(s.shard.clusterDirectory); err != nil {
		return err
	}
	if s.shard.isCoordinated() {
		identity, err := s.shard.describeShard(s.options.Layout, s.options.Trace, s.options.Faults)
		if err != nil {
			return err
		}
		return s.shard.participate(ctx, identity, formatShardName(s.shard.index), s.outputDirectory, s.options.Logger, s.replayTogether)
	}
	generator, err := s.prepareGenerator(ctx, s.options, s.outputDirectory, s.shard.start.value)
	if err != nil {
		return err
	}
	defer generator.Close()
	runtime.GC()
	return errors.Join(generator.Replay(ctx, s.shard.getStart()), s.writeHistory(ctx, generator, s.outputDirectory))
}

// replayTogether replays also after a failed warm-up, since the run is void without this shard's load.
func (s *shardLoad) replayTogether(ctx context.Context, p participant) error {
	s.options.ShareProgress, s.options.MayLackWorkers = p.ShareProgress, true
	generator, err := s.createGenerator(s.options, p.outputDirectory)
	if err != nil {
		return err
	}
	defer generator.Close()
	if err := p.awaitWarmUp(ctx); err != nil {
		return err
	}
	warmUpContext, cancel := context.WithTimeout(ctx, setupTimeout+s.maxWarmUp)
	defer cancel()
	jobCount, err := generator.WarmUp(warmUpContext, s.maxWarmUp)
	s.options.Logger.Info("the warm-up has ended", "jobs", jobCount, "error", err)
	runtime.GC()
	start, err := p.awaitStart(ctx)
	if err != nil {
		return err
	}
	err = generator.Replay(ctx, start)
	// The probes and the comparison of the outputs would take CPU time from the other shards' last jobs.
	waitContext, cancel := context.WithTimeout(ctx, load.DrainTimeout)
	defer cancel()
	_ = p.Await(waitContext, coordinator.PhaseProbe) // The history does not depend on the coordinator.
	return errors.Join(err, s.writeHistory(ctx, generator, p.outputDirectory))
}

func (s *shardLoad) writeHistory(ctx context.Context, generator *load.Generator, directory string) error {
	recorded, err := generator.Finish(ctx)
	if err != nil {
		return err
	}
	s.options.Logger.Info("writing the history", "jobs", len(recorded.Jobs))
	return errors.Join(recorded.Write(directory, s.options.Layout.Manifest, s.options.Trace, s.compact), ctx.Err())
}
