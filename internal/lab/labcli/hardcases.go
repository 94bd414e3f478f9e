package labcli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/scenario"
)

func writeHardCase(command *cobra.Command, selected *scenario.HardCase, directory string) error {
	commands, err := selected.WriteFiles(directory)
	for index := 0; index < len(commands) && err == nil; index++ {
		_, err = fmt.Fprintln(command.OutOrStdout(), "tallyport-lab", strings.Join(commands[index], " "))
	}
	return err
}

// runHardCase judges no report of an earlier run, since each replay begins by removing its own.
func runHardCase(command *cobra.Command, selected *scenario.HardCase, directory string) error {
	commands, err := selected.WriteFiles(directory)
	if err != nil {
		return err
	}
	for _, arguments := range commands {
		err = errors.Join(err, executeReplay(command, arguments...))
	}
	return errors.Join(err, judgeHardCase(command, selected, directory))
}

func judgeHardCase(command *cobra.Command, selected *scenario.HardCase, directory string) error {
	results, err := selected.ReadResults(directory)
	if err != nil {
		return err
	}
	var lines strings.Builder
	var misses []error
	for _, figure := range selected.Judge(results) {
		verdict := "met"
		if !figure.IsMet() {
			verdict, misses = "missed", append(misses, errors.New(figure.String()))
		}
		fmt.Fprintf(&lines, "     %-6s %s\n", verdict, figure)
	}
	verdictErr := printVerdict(command.OutOrStdout(), selected.Name, results.Trial, len(misses) == 0)
	_, printErr := fmt.Fprint(command.OutOrStdout(), lines.String())
	return errors.Join(append(misses, verdictErr, printErr)...)
}
