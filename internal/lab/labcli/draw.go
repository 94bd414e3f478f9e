package labcli

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/randomscenario"
	"github.com/kaldmark-port/tallyport/record"
)

const maxDrawnDuration = time.Hour

func newDrawCommand() *cobra.Command {
	var spec randomscenario.Spec
	var directory string
	var duration time.Duration
	command := &cobra.Command{
		Use:     "draw --property isolation|conservation --seed S --output-directory D",
		Short:   "Write a random scheduling scenario, as a trial and a reference run",
		Example: "  tallyport-lab draw --property isolation --seed 7 --output-directory drawn",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			switch {
			case spec.Property != randomscenario.Isolation && spec.Property != randomscenario.Conservation:
				return usageError{fmt.Errorf("--property is %.40q, expected isolation or conservation", spec.Property)}
			case duration < time.Second || duration > maxDrawnDuration:
				return usageError{fmt.Errorf("--duration is %v, expected 1s to %v", duration, maxDrawnDuration)}
			case (spec.WorkerCount != 0 || spec.Slots != 0) && (spec.WorkerCount < record.OwnerCount || spec.Slots < 1):
				return usageError{fmt.Errorf("--workers is %d and --slots %d, expected at least 7 and 1, or neither", spec.WorkerCount, spec.Slots)}
			}
			spec.DurationMs = float64(duration.Milliseconds())
			return writeDrawnScenario(command.OutOrStdout(), directory, randomscenario.Draw(spec))
		},
	}
	flags := command.Flags()
	addRequiredFlag(command, (*string)(&spec.Property), "property", "the guarantee whose premise the subject meets")
	addRequiredFlag(command, &directory, "output-directory", "directory for trial/ and reference/")
	flags.Uint64Var(&spec.Seed, "seed", 1, "seed of the scenario")
	flags.DurationVar(&duration, "duration", 30*time.Second, "length of the traces")
	flags.IntVar(&spec.WorkerCount, "workers", 0, "workers of all owners (default: drawn)")
	flags.IntVar(&spec.Slots, "slots", 0, "slots of each worker (default: drawn)")
	return command
}

func writeDrawnScenario(output io.Writer, directory string, drawn *randomscenario.Scenario) error {
	for name, run := range map[string]randomscenario.Run{"trial": drawn.Trial, "reference": drawn.Reference} {
		err := cmp.Or(
			history.WriteFile(filepath.Join(directory, name, "trace.csv"), func(file io.Writer) error { return drawn.WriteTrace(file, run) }),
			history.WriteJSON(filepath.Join(directory, name, "faults.json"), drawn.ListLabFaults(run)))
		if err != nil {
			return err
		}
	}
	_, err := fmt.Fprintf(output, "the subject is owner %d; run both with --workers %d --slots %d --shares %s\n",
		drawn.Subject, drawn.WorkerCount, drawn.Slots, (*shareList)(&drawn.Shares))
	return err
}
