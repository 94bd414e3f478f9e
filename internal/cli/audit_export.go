package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/audit"
	"github.com/kaldmark-port/tallyport/record"
)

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
	err := audit.ExportProofs(ctx, source, func(height uint64, evidence *record.Evidence) error {
		content, err := certificate.MarshalEvidence(source.Manifest, evidence)
		if err != nil {
			return err
		}
		if indexAtHeight++; height != previousHeight {
			indexAtHeight, previousHeight = 0, height
		}
		name := fmt.Sprintf("%012d-%d-%s-%s.json", height, indexAtHeight, source.Manifest.FindEpoch(evidence.GetEpoch()).Owners[evidence.Accused].Name, evidence.Kind)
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
				if filter.JobID, err = source.Manifest.ParseJobIDInAnyEpoch(jobID); err != nil {
					return wrapFlagError("job-id", err)
				}
				filter.OwnerName, _, _ = strings.Cut(jobID, "/")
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
		path := filepath.Join(outputDirectory, strings.ReplaceAll(source.Manifest.FindEpoch(proof.GetEpoch()).FormatJobID(proof.Request.JobID), "/", "+")+".json")
		if err := writeCertificate(ctx, path, source.Manifest, proof); err != nil {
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
