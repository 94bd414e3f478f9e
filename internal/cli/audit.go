package cli

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/audit"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat"
)

// auditGCPercent trades about 120 MiB for less garbage collection; see journal/command-timing.md.
const auditGCPercent = 400

func newAuditCommand() *cobra.Command {
	return newGroup("audit", "Check a ledger or an archive offline",
		newAuditReportCommand("verify", "Check signatures, the chain, device order and one outcome per job", verifyLedger),
		newAuditEvidenceCommand(),
		newAuditCertificatesCommand(),
		newAuditUsageCommand())
}

// newAuditSubcommand returns a command that calls run with the entries that its arguments select.
func newAuditSubcommand(name, short string, run func(context.Context, *console, audit.Source) error) *cobra.Command {
	var manifestPath string
	var source audit.Source
	start, end := timeFlag{}, timeFlag{includesDay: true}
	command := newCommand(name+" --manifest FILE DIR", short, cobra.ExactArgs(1), func(ctx context.Context, out *console, arguments []string) (err error) {
		if source.Heights.Last != 0 && source.Heights.Last < source.Heights.First {
			return newUsageError("--last-height %d is below --first-height %d", source.Heights.Last, source.Heights.First)
		}
		if !end.value.IsZero() && !start.value.Before(end.value) {
			return newUsageError("--to %s is not after --from %s", end.text, start.text)
		}
		if source.Manifest, err = config.LoadManifest(manifestPath); err != nil {
			return err
		}
		source.Directory = selectAuditDirectory(out, arguments[0])
		if err := source.LoadEpochs(); err != nil {
			return err
		}
		source.ReportProgress = newHeightReporter(out)
		if !start.value.IsZero() || !end.value.IsZero() {
			if source.Heights, err = audit.FindHeights(ctx, source, start.value, end.value); err != nil {
				return err
			}
			out.logf("the period covers heights %s", source.Heights)
		}
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(auditGCPercent)
		}
		return run(ctx, out, source)
	})
	command.Long = short + ".\n\nDIR is an archive, a ledger, or a seat's data directory; that seat may be running."
	addManifestFlag(command, &manifestPath)
	command.Flags().Uint64Var(&source.Heights.First, "first-height", 0, "start at this `HEIGHT`")
	command.Flags().Uint64Var(&source.Heights.Last, "last-height", 0, "end at this `HEIGHT`")
	command.Flags().Var(&start, "from", "start at this `TIME`: a UTC date such as 2027-03-01, or 2027-03-01T06:00:00+01:00")
	command.Flags().Var(&end, "to", "end before this `TIME`, or with this UTC date")
	return command
}

// selectAuditDirectory returns the ledger in path if path is a seat's data directory, and otherwise path.
// Any owner that writes to a shared archive can create a subdirectory there, so the segments of path take precedence.
func selectAuditDirectory(out *console, path string) string {
	ledgerDirectory := seat.GetLedgerDirectory(path)
	if _, err := os.Stat(ledgerDirectory); err != nil {
		return path
	}
	// A data directory may allow access without a listing. The audit reports any other error.
	if entries, _ := os.ReadDir(path); !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return ledger.IsSegmentName(entry.Name()) }) {
		return ledgerDirectory
	}
	out.logf("reading the segments in %s, and not %s", path, ledgerDirectory)
	return path
}

func newAuditReportCommand(name, short string, run func(ctx context.Context, out *console, source audit.Source, asJSON bool) error) *cobra.Command {
	var asJSON bool
	command := newAuditSubcommand(name, short, func(ctx context.Context, out *console, source audit.Source) error {
		return run(ctx, out, source, asJSON)
	})
	addJSONFlag(command, &asJSON)
	return command
}

func verifyLedger(ctx context.Context, out *console, source audit.Source, asJSON bool) error {
	report, err := audit.Verify(ctx, source)
	if err != nil {
		return err
	}
	if asJSON {
		err = out.printJSON(report)
	} else {
		out.printTable(table{
			{"heights", report.Heights},
			{"jobs", fmt.Sprintf("%d (%d certified, %d failed, %d open)", report.JobCount, report.CertifiedCount, report.FailedCount, report.OpenJobCount)},
			{"evidence", report.EvidenceCount},
			{"violations", report.ViolationCount},
		})
		printNotes(out, report.Coverage)
		for _, violation := range report.Violations {
			out.printf("violation: %s", violation)
		}
	}
	if report.ViolationCount > 0 {
		return fmt.Errorf("%s is invalid; the violation count is %d", source.Directory, report.ViolationCount)
	}
	return err
}

func printNotes(out *console, coverage audit.Coverage) {
	for _, note := range coverage.Notes {
		out.printf("note: %s", note)
	}
}
