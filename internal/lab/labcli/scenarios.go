package labcli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/internal/lab/scenario"
)

func newScenariosCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scenarios",
		Short: "List, write, run and judge the full-size fault scenarios",
		Long: "Each scenario has 70 workers under uneven load at 60% of their slots for at least 60 s, needs about\n" +
			"8 cores, and has expectations of its own besides the promises. Its files are in D/NAME.",
		Example: "  tallyport-lab scenarios run $(tallyport-lab scenarios list | grep three-seats) --output-directory results",
	}
	command.AddCommand(
		&cobra.Command{Use: "list", Short: "Print the names", Args: cobra.NoArgs, Run: func(command *cobra.Command, _ []string) {
			for _, listed := range scenario.List() {
				fmt.Fprintln(command.OutOrStdout(), listed.Name)
			}
		}},
		newScenarioAction("write", "Write each scenario's trace.csv and faults.json", writeScenario),
		newScenarioAction("run", "Run the scenarios one after another, and judge each", runScenario),
		newScenarioAction("judge", "Judge the report.json of each scenario's earlier run", judgeScenario))
	return command
}

// newScenarioAction returns a command that calls action for each named scenario, also after an error.
func newScenarioAction(verb, summary string, action func(command *cobra.Command, selected *scenario.Scenario, directory string) error) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use: verb + " --output-directory D NAME...", Short: summary, Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) (err error) {
			selection, err := findScenarios(names)
			for index := 0; index < len(selection) && command.Context().Err() == nil; index++ {
				if actionErr := action(command, &selection[index], filepath.Join(directory, names[index])); actionErr != nil {
					err = errors.Join(err, fmt.Errorf("%s: %w", names[index], actionErr))
				}
			}
			return errors.Join(err, command.Context().Err())
		},
	}
	addRequiredFlag(command, &directory, "output-directory", "directory that holds one directory for each scenario")
	return command
}

func findScenarios(names []string) (selection []scenario.Scenario, err error) {
	all := scenario.List()
	for _, name := range names {
		index := slices.IndexFunc(all, func(candidate scenario.Scenario) bool { return candidate.Name == name })
		if index < 0 {
			return nil, usageError{fmt.Errorf("scenario is %.60q, expected a name from `scenarios list`", name)}
		}
		selection = append(selection, all[index])
	}
	return selection, nil
}

func writeScenario(command *cobra.Command, selected *scenario.Scenario, directory string) error {
	tracePath, faultsPath, err := selected.WriteFiles(directory)
	if err == nil {
		_, err = fmt.Fprintf(command.OutOrStdout(), "wrote %s and %s, for --workers %d --slots %d\n", tracePath, faultsPath, scenario.WorkerCount, selected.Slots)
	}
	return err
}

func runScenario(command *cobra.Command, selected *scenario.Scenario, directory string) error {
	tracePath, faultsPath, err := selected.WriteFiles(directory)
	if err != nil {
		return err
	}
	run := newRunCommand()
	run.SilenceErrors, run.SilenceUsage = true, true
	run.SetOut(command.ErrOrStderr())
	run.SetErr(command.ErrOrStderr())
	run.SetArgs([]string{
		"--trace", tracePath, "--faults", faultsPath, "--workers", strconv.Itoa(scenario.WorkerCount), "--slots", strconv.Itoa(selected.Slots),
		"--compact", "--output-directory", directory,
	})
	runErr := run.ExecuteContext(command.Context())
	return errors.Join(runErr, judgeScenario(command, selected, directory))
}

func judgeScenario(command *cobra.Command, selected *scenario.Scenario, directory string) error {
	path, report := filepath.Join(directory, reportFileName), new(check.Report)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, report); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	misses := selected.Judge(report)
	return errors.Join(append(misses, printVerdict(command.OutOrStdout(), selected.Name, report, len(misses) == 0))...)
}

func printVerdict(output io.Writer, name string, report *check.Report, passed bool) error {
	verdict := "FAIL"
	if passed {
		verdict = "PASS"
	}
	_, err := fmt.Fprintf(output, "%s %-30s %d of %d certified, %d refusals, longest ack gap %.0f ms, honest added %s\n",
		verdict, name, report.Certified, report.Offered, report.Refusals, report.MaxAckGapMs, report.HonestAddedMs)
	return err
}
