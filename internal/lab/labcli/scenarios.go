package labcli

import (
	"errors"
	"fmt"
	"io"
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
		Short: "List, write, run and judge the full-size fault scenarios and the hard cases",
		Long: "A fault scenario has 70 workers under uneven load at 60% of their slots for at least 60 s, needs about\n" +
			"8 cores, and has expectations of its own besides the promises. A hard case, of which `list` prints the\n" +
			"ten last, needs 32 idle cores, and prints its figures beside their targets. The files are in D/NAME.",
		Example: "  tallyport-lab scenarios run $(tallyport-lab scenarios list | grep three-seats) --output-directory results",
	}
	command.AddCommand(
		&cobra.Command{Use: "list", Short: "Print the names", Args: cobra.NoArgs, Run: func(command *cobra.Command, _ []string) {
			for _, listed := range scenario.List() {
				fmt.Fprintln(command.OutOrStdout(), listed.Name)
			}
			for _, listed := range scenario.ListHardCases(1) {
				fmt.Fprintln(command.OutOrStdout(), listed.Name)
			}
		}},
		scenarioAction{writeScenario, writeHardCase}.newCommand("write", "Write each scenario's trace.csv and faults.json"),
		scenarioAction{runScenario, runHardCase}.newCommand("run", "Run the scenarios one after another, and judge each"),
		scenarioAction{judgeScenario, judgeHardCase}.newCommand("judge", "Judge the report.json of each scenario's earlier run"))
	return command
}

// scenarioAction is what one verb does with each kind of scenario.
type scenarioAction struct {
	applyToScenario func(command *cobra.Command, selected *scenario.Scenario, directory string) error
	applyToHardCase func(command *cobra.Command, selected *scenario.HardCase, directory string) error
}

// newCommand returns a command that applies the action to each named scenario, also after an error.
func (a scenarioAction) newCommand(verb, summary string) *cobra.Command {
	var directory string
	var seed uint64
	command := &cobra.Command{
		Use: verb + " --output-directory D NAME...", Short: summary, Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) (err error) {
			steps := a.bindScenarios(command, seed)
			if index := slices.IndexFunc(names, func(name string) bool { return steps[name] == nil }); index >= 0 {
				return usageError{fmt.Errorf("scenario is %.60q, expected a name from `scenarios list`", names[index])}
			}
			for index := 0; index < len(names) && command.Context().Err() == nil; index++ {
				if actionErr := steps[names[index]](filepath.Join(directory, names[index])); actionErr != nil {
					err = errors.Join(err, fmt.Errorf("%s: %w", names[index], actionErr))
				}
			}
			return errors.Join(err, command.Context().Err())
		},
	}
	addRequiredFlag(command, &directory, "output-directory", "directory that holds one directory for each scenario")
	command.Flags().Uint64Var(&seed, "seed", 1, "seed of a hard case's trace and Byzantine owners")
	return command
}

// bindScenarios returns, by name, a function that applies the action in a directory.
func (a scenarioAction) bindScenarios(command *cobra.Command, seed uint64) map[string]func(directory string) error {
	steps := map[string]func(string) error{}
	for _, listed := range scenario.List() {
		steps[listed.Name] = func(directory string) error { return a.applyToScenario(command, &listed, directory) }
	}
	for _, listed := range scenario.ListHardCases(seed) {
		steps[listed.Name] = func(directory string) error { return a.applyToHardCase(command, &listed, directory) }
	}
	return steps
}

// executeReplay executes run or transfer with arguments, and prints everything to the standard error of command.
func executeReplay(command *cobra.Command, arguments ...string) error {
	root := &cobra.Command{SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(newRunCommand(), newTransferCommand())
	root.SetOut(command.ErrOrStderr())
	root.SetErr(command.ErrOrStderr())
	root.SetArgs(arguments)
	return root.ExecuteContext(command.Context())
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
	runErr := executeReplay(command, "run", "--trace", tracePath, "--faults", faultsPath, "--workers", strconv.Itoa(scenario.WorkerCount),
		"--slots", strconv.Itoa(selected.Slots), "--compact", "--output-directory", directory)
	return errors.Join(runErr, judgeScenario(command, selected, directory))
}

func judgeScenario(command *cobra.Command, selected *scenario.Scenario, directory string) error {
	report, err := check.ReadReport(directory)
	if err != nil {
		return err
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
