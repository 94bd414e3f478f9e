package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/audit"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/record"
)

// auditGCPercent trades about 120 MiB for less garbage collection; see journal/command-timing.md.
const auditGCPercent = 400

func newAuditCommand() *cobra.Command {
	return newGroup("audit", "Check a ledger or an archive offline",
		newAuditReportCommand("verify", "Check signatures, the chain, device order and one outcome per job", verifyLedger),
		newAuditEvidenceCommand(),
		newAuditCertificatesCommand(),
		newAuditReportCommand("usage", "Compare the work that each owner delivered with its contract", printUsage))
}

// newAuditSubcommand returns a command that calls run with the entries that its arguments select.
func newAuditSubcommand(name, short string, run func(context.Context, *console, audit.Source) error) *cobra.Command {
	var manifestPath string
	var source audit.Source
	command := newCommand(name+" --manifest FILE DIR", short, cobra.ExactArgs(1), func(ctx context.Context, out *console, arguments []string) (err error) {
		if source.Heights.Last != 0 && source.Heights.Last < source.Heights.First {
			return newUsageError("--last-height %d is below --first-height %d", source.Heights.Last, source.Heights.First)
		}
		if source.Manifest, err = config.LoadManifest(manifestPath); err != nil {
			return err
		}
		source.Directory = seat.GetLedgerDirectory(arguments[0])
		if _, err := os.Stat(source.Directory); err != nil {
			source.Directory = arguments[0]
		}
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(auditGCPercent)
		}
		source.ReportProgress = newHeightReporter(out)
		return run(ctx, out, source)
	})
	command.Long = short + ".\n\nDIR is an archive, a ledger, or a seat's data directory; that seat may be running."
	addManifestFlag(command, &manifestPath)
	command.Flags().Uint64Var(&source.Heights.First, "first-height", 0, "start at this `HEIGHT`")
	command.Flags().Uint64Var(&source.Heights.Last, "last-height", 0, "end at this `HEIGHT`")
	return command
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

func printUsage(ctx context.Context, out *console, source audit.Source, asJSON bool) error {
	usage, err := audit.ComputeUsage(ctx, source)
	if err != nil {
		return err
	}
	if asJSON {
		return out.printJSON(usage)
	}
	formatSeconds := func(durationMs uint64) string { return fmt.Sprintf("%.1f", float64(durationMs)/1000) }
	rows := table{{"OWNER", "JOBS", "CERTIFIED", "FAILED", "COUNTED RUNS", "DELIVERED SLOT-S", "CONTRACTED SLOT-S", "UTILIZATION"}}
	for _, owner := range usage.Owners {
		rows.addRow(owner.Name, owner.JobsSubmitted, owner.JobsCertified, owner.JobsFailed, owner.CountedRuns,
			formatSeconds(owner.CountedCostMs), formatSeconds(owner.ContractedCostMs), fmt.Sprintf("%.1f%%", 100*owner.Utilization))
	}
	out.printf("heights %s, %s of log time", usage.Heights, time.Duration(usage.ElapsedMs)*time.Millisecond)
	out.printTable(rows)
	printNotes(out, usage.Coverage)
	return nil
}

func newAuditEvidenceCommand() *cobra.Command {
	var outputDirectory string
	command := newAuditSubcommand("evidence", "Export the proofs of cheating, as files that \"tallyport verify\" checks",
		func(ctx context.Context, out *console, source audit.Source) error {
			return exportEvidence(ctx, out, source, outputDirectory)
		})
	addRequiredFlag(command, &outputDirectory, "output-directory", "the `DIR` for the evidence files")
	return command
}

func exportEvidence(ctx context.Context, out *console, source audit.Source, outputDirectory string) error {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	var fileCount, indexAtHeight, previousHeight uint64
	err := audit.ExportEvidence(ctx, source, func(height uint64, evidence *record.Evidence) error {
		content, err := certificate.MarshalEvidence(source.Manifest, evidence)
		if err != nil {
			return err
		}
		if indexAtHeight++; height != previousHeight {
			indexAtHeight, previousHeight = 0, height
		}
		name := fmt.Sprintf("%012d-%d-%s-%s.json", height, indexAtHeight, source.Manifest.Owners[evidence.Accused].Name, evidence.Kind)
		path := filepath.Join(outputDirectory, name)
		if err := writeOutputFile(path, content); err != nil {
			return err
		}
		fileCount++
		out.printf("%s", path)
		return nil
	})
	out.logf("exported %d evidence files", fileCount)
	return err
}

func newAuditCertificatesCommand() *cobra.Command {
	var outputDirectory, jobID string
	var filter audit.JobFilter
	command := newAuditSubcommand("certificates", "Export the certificates of jobs, also of those that the seats have pruned",
		func(ctx context.Context, out *console, source audit.Source) (err error) {
			if jobID == "" && filter.Reference == "" {
				return newUsageError("--job-id or --reference is required")
			}
			if jobID != "" {
				if filter.JobID, err = source.Manifest.ParseJobID(jobID); err != nil {
					return wrapFlagError("job-id", err)
				}
			}
			return exportCertificates(ctx, out, source, filter, outputDirectory)
		})
	command.Flags().StringVar(&jobID, "job-id", "", "export the job with this `ID`")
	command.Flags().StringVar(&filter.Reference, "reference", "", "export every owner's jobs with exactly this reference `TEXT`")
	addRequiredFlag(command, &outputDirectory, "output-directory", "the `DIR` for the certificate files")
	return command
}

func exportCertificates(ctx context.Context, out *console, source audit.Source, filter audit.JobFilter, outputDirectory string) error {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	fileCount := 0
	err := audit.ExportCertificates(ctx, source, filter, func(proof *record.Certificate) error {
		// No name has a plus sign, so different IDs give different files.
		path := filepath.Join(outputDirectory, strings.ReplaceAll(source.Manifest.FormatJobID(proof.Request.JobID), "/", "+")+".json")
		if err := writeCertificate(path, source.Manifest, proof); err != nil {
			return err
		}
		fileCount++
		out.printf("%s", path)
		return nil
	})
	if err == nil && fileCount == 0 {
		return fmt.Errorf("%s holds no assignment of such a job; \"tallyport audit verify\" lists the heights that it lacks", source.Directory)
	}
	return err
}
