package labcli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/phases"
)

const reportFileName = check.ReportFileName

func newCheckCommand() *cobra.Command {
	var files experiment
	var clusterDirectory string
	command := &cobra.Command{
		Use:   "check --cluster-directory C --trace FILE --output-directory D DIRECTORY...",
		Short: "Check merged histories against P1-P7, and write the report",
		Long: "Check reads every history, host measurement and ledger digest under the directories, and writes\n" +
			"D/report.json. The report's notes say what was missing. The jobs of a missing shard count as unresolved.\n" +
			"The exit code is 0 if no promise was broken, and no shard is missing or cut off.",
		Example: "  tallyport-lab check --cluster-directory cluster --trace trace.csv --faults faults.json --output-directory results fetched",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			layout, trace, list, err := files.loadWithCluster(clusterDirectory)
			if err != nil {
				return err
			}
			return reportRunRecords(command.OutOrStdout(), files.outputDirectory, check.Input{Layout: layout, Trace: trace, Faults: list}, directories)
		},
	}
	files.addFlags(command, "directory for report.json")
	addRequiredFlag(command, &clusterDirectory, "cluster-directory", "the cluster's directory, or a copy")
	return command
}

// reportRunRecords is writeReport for the records under directories, and the known losses.
func reportRunRecords(output io.Writer, outputDirectory string, input check.Input, directories []string, losses ...string) error {
	records, err := history.ReadRecords(input.Trace, directories...)
	if err != nil {
		return err
	}
	input.Records = *records
	input.Losses = append(input.Losses, losses...)
	return writeReport(output, outputDirectory, input, directories...)
}

// writeReport returns an error if a promise was broken, or the records are incomplete.
func writeReport(output io.Writer, directory string, input check.Input, recordedDirectories ...string) error {
	report, err := check.Judge(input)
	if err != nil {
		return err
	}
	report.Phases = phases.Analyze(phases.Input{
		Directories: recordedDirectories, ConsortiumID: input.Layout.Manifest.ID().String(), Faults: input.Faults, TraceDuration: input.Trace.GetDuration(),
	})
	path := filepath.Join(directory, reportFileName)
	_, printErr := fmt.Fprintf(output, "%s%s", report, report.Phases)
	switch err := errors.Join(history.WriteJSON(path, report), printErr); {
	case err != nil:
		return err
	case len(report.Violations) > 0:
		return fmt.Errorf("promises were broken; see %s", path)
	case report.Incomplete:
		return fmt.Errorf("the records are incomplete; see the notes in %s", path)
	}
	return nil
}
