package labcli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
)

func newGenerateCommand() *cobra.Command {
	var spec workload.Spec
	var directory string
	var behaviorNames []string
	command := &cobra.Command{
		Use:     "generate --profile P --output-directory D",
		Short:   "Write a trace.csv, and a faults.json in which two owners misbehave",
		Example: "  tallyport-lab generate --profile port --rate 1750 --duration 60s --seed 1 --output-directory port",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return generateFiles(command.OutOrStdout(), directory, spec, behaviorNames)
		},
	}
	for _, behavior := range workload.DefaultBehaviors {
		behaviorNames = append(behaviorNames, string(behavior))
	}
	flags := command.Flags()
	addRequiredFlag(command, &spec.Profile, "profile", "port, peak, ceiling or full-size")
	addRequiredFlag(command, &directory, "output-directory", "directory for trace.csv and faults.json")
	flags.Float64Var(&spec.RatePerSecond, "rate", 0, "mean jobs per second (default 12000 for port and peak, 50000 for ceiling, 20 for full-size)")
	flags.DurationVar(&spec.Duration, "duration", 120*time.Second, "length of the trace")
	flags.Uint64Var(&spec.Seed, "seed", 1, "seed of the trace and of the choice of Byzantine owners")
	flags.IntVar(&spec.DeviceCount, "devices", 0, "number of devices (default 2.5 times the rate for port, otherwise 30000)")
	flags.Float64Var(&spec.BusiestShare, "busiest-share", workload.DefaultBusiestShare, "owner 0's fraction of the jobs")
	flags.Float64Var(&spec.BurstFactor, "burst-factor", workload.DefaultBurstFactor, "multiple of the mean rate in one second of every ten")
	flags.StringSliceVar(&behaviorNames, "behaviors", behaviorNames, "behaviors of the two Byzantine owners")
	return command
}

func generateFiles(output io.Writer, directory string, spec workload.Spec, behaviorNames []string) error {
	var behaviors []faults.Behavior
	for _, name := range behaviorNames {
		if behaviors = append(behaviors, faults.Behavior(name)); !slices.Contains(faults.Behaviors, faults.Behavior(name)) {
			return usageError{fmt.Errorf("behavior is %.40q, expected one of %q", name, faults.Behaviors)}
		}
	}
	if err := cmp.Or(workload.ValidateBusiestShare(spec.BusiestShare), workload.ValidateBurstFactor(spec.BurstFactor), spec.Validate()); err != nil {
		return usageError{err}
	}
	tracePath, faultsPath, rowCount := filepath.Join(directory, "trace.csv"), filepath.Join(directory, "faults.json"), 0
	err := history.WriteFile(tracePath, func(file io.Writer) (err error) {
		rowCount, err = workload.WriteTrace(file, spec)
		return err
	})
	if err != nil {
		_ = os.Remove(tracePath) // A truncated trace would pass for a shorter one.
		return err
	}
	if err := history.WriteJSON(faultsPath, workload.GenerateFaults(spec.Seed, behaviors)); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "wrote %d jobs to %s, and %s\n", rowCount, tracePath, faultsPath)
	return err
}
