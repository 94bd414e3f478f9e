// Package order implements `tallyport-lab order`, which measures consensus alone.
//
// The driver starts seven seat processes that run the product's engine, WAL and mesh. It sends each
// signed request over TLS to one seat, at its scheduled time, whatever happened to earlier ones. Every
// seat verifies every request, and reports each commit with the host's clock on a pipe. A request's
// latency runs from its scheduled time to the third seat's commit, so it includes any failover.
package order

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/record"
)

// Options holds the parameters of a measurement.
type Options struct {
	RatePerSecond float64
	Duration      time.Duration
	Faults        []faults.Fault
	Seed          uint64
	// OutputDirectory receives report.json and the seats' logs, and holds their WALs during the run.
	OutputDirectory  string
	MinRoundDuration time.Duration
	// LeadersPerRound overrides the manifest's default unless it is 0.
	LeadersPerRound uint8
	// Profile makes each seat write a CPU profile.
	Profile bool
}

// NewCommand returns the order command. It must be a child of the root command, because the driver
// starts its seats as `EXECUTABLE order seat`.
func NewCommand() *cobra.Command {
	var options Options
	var faultsPath string
	command := &cobra.Command{
		Use:   "order --rate R --output-directory D",
		Short: "Measure consensus alone, on seven processes with TLS and real syncs",
		Long: "Order sends unique signed 250-byte requests to seven seat processes, open loop with Poisson arrivals.\n" +
			"Every seat verifies every request. Each is timed from its scheduled send to the third seat's commit.\n" +
			"The result is D/report.json. The exit code is 1 if two seats disagree or a seat fails.",
		Example: "  tallyport-lab order --rate 12000 --duration 15s --output-directory results",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Faults, err = faults.Load(faultsPath); err != nil {
				return err
			}
			report, err := Run(command.Context(), options)
			if report != nil {
				fmt.Fprintln(command.OutOrStdout(), report)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.Float64Var(&options.RatePerSecond, "rate", 12_000, "requests per second")
	flags.DurationVar(&options.Duration, "duration", 15*time.Second, "length of the measured load")
	flags.StringVar(&faultsPath, "faults", "", "faults.json with kill, pause, isolate, delay, limit_cpu or slow on seats")
	flags.StringVar(&options.OutputDirectory, "output-directory", "", "directory for report.json and the logs; the WALs use its disk")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the requests and their arrival times")
	flags.DurationVar(&options.MinRoundDuration, "min-round-duration", consensus.DefaultMinRoundDuration, "least time between a seat's blocks")
	flags.Uint8Var(&options.LeadersPerRound, "leaders-per-round", 0, "leaders in each round (default: that of a new manifest)")
	flags.BoolVar(&options.Profile, "profile", false, "write each seat's CPU profile to the output directory")
	cobra.CheckErr(command.MarkFlagRequired("output-directory"))
	command.AddCommand(&cobra.Command{
		Use:    "seat",
		Short:  "Run one seat of a measurement, configured on standard input",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runSeat(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	})
	return command
}

func (o *Options) validate() error {
	if count := o.RatePerSecond * o.Duration.Seconds(); !(o.RatePerSecond > 0 && count >= 1 && count <= maxRequestCount) {
		return fmt.Errorf("--rate %v for --duration %v gives %.0f requests, expected 1 to %d", o.RatePerSecond, o.Duration, count, maxRequestCount)
	}
	if o.MinRoundDuration < 0 || o.MinRoundDuration > maxMinRoundDuration {
		return fmt.Errorf("--min-round-duration is %v, expected 0 to %v", o.MinRoundDuration, maxMinRoundDuration)
	}
	if o.LeadersPerRound > record.OwnerCount {
		return fmt.Errorf("--leaders-per-round is %d, expected at most %d", o.LeadersPerRound, record.OwnerCount)
	}
	for index, fault := range o.Faults {
		if fault.Action == faults.Byzantine || fault.Action == faults.Partition || fault.Target.Kind == faults.TargetWorker || fault.Target.Kind == faults.TargetWorkers {
			return fmt.Errorf("fault %d is %s on %s, but order has neither workers, partitions nor Byzantine seats; use `tallyport-lab run`", index+1, fault.Action, fault.Target)
		}
	}
	return nil
}
