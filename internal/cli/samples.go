package cli

import (
	"context"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
)

func newSamplesCommand() *cobra.Command {
	var directory string
	command := newCommand("samples --directory DIR", "Write sample inputs for the three kernels", cobra.NoArgs,
		func(_ context.Context, out *console, _ []string) error {
			if err := os.MkdirAll(directory, 0o755); err != nil {
				return err
			}
			rows := table{{"FILE", "KERNEL"}}
			for _, file := range sample.GenerateFiles() {
				path := filepath.Join(directory, file.Name)
				if err := writeOutputFile(path, file.Data); err != nil {
					return err
				}
				rows.addRow(path, file.Kernel)
			}
			out.printTable(rows)
			return nil
		})
	addRequiredFlag(command, &directory, "directory", "the output `DIR`")
	return command
}
