package cli

import (
	"context"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
)

func newLedgerCommand() *cobra.Command {
	return newGroup("ledger", "Archive and prune a running seat's ledger", newLedgerArchiveCommand(), newLedgerPruneCommand())
}

// newArchiveCommand returns a command that calls run with the absolute path of an archive.
func newArchiveCommand(name, short, verb string, run func(context.Context, *operator.Client, string) (ledger.Summary, error)) *cobra.Command {
	var flags configFlags
	var directory string
	var asJSON bool
	command := newCommand(name+" --config FILE --directory DIR", short, cobra.NoArgs, func(ctx context.Context, out *console, _ []string) error {
		seatConfig, err := flags.loadSeat(ctx)
		if err != nil {
			return err
		}
		if directory, err = filepath.Abs(directory); err != nil {
			return err
		}
		summary, err := run(ctx, newOperatorClient(seatConfig), directory)
		if err != nil {
			return err
		}
		if asJSON {
			return out.printJSON(summary)
		}
		out.printf("%s %d segments, %d bytes, heights %v", verb, summary.SegmentCount, summary.Bytes, summary.Heights)
		return nil
	})
	flags.registerOperatorFlags(command)
	addRequiredFlag(command, &directory, "directory", "the archive `DIR`, which the seat's process accesses")
	addJSONFlag(command, &asJSON)
	return command
}

func newLedgerArchiveCommand() *cobra.Command {
	var seal bool
	command := newArchiveCommand("archive", "Copy the ledger's segments into an archive and check the copies", "archived",
		func(ctx context.Context, client *operator.Client, directory string) (ledger.Summary, error) {
			return client.ArchiveLedger(ctx, operator.ArchiveRequest{Directory: directory, Seal: seal})
		})
	command.Flags().BoolVar(&seal, "seal", true, "first seal the open segment, so that the archive reaches the newest height")
	return command
}

func newLedgerPruneCommand() *cobra.Command {
	var throughHeight uint64
	command := newArchiveCommand("prune", "Delete the segments that have a valid copy in an archive", "pruned",
		func(ctx context.Context, client *operator.Client, directory string) (ledger.Summary, error) {
			return client.PruneLedger(ctx, operator.PruneRequest{Directory: directory, ThroughHeight: throughHeight})
		})
	command.Flags().Uint64Var(&throughHeight, "through-height", 0, "keep every `HEIGHT` above this (default: prune all that the archive holds)")
	return command
}
