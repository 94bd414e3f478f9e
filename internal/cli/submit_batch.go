package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kaldmark-port/tallyport/client"
)

// maxOpenBatchJobs bounds the inputs of one command that are in memory.
const maxOpenBatchJobs = 32

// getCertificatePath returns where the certificate for inputPath goes, or "".
func (o *submitOptions) getCertificatePath(inputPath string) string {
	if o.outputDirectory == "" {
		return o.outputPath
	}
	return filepath.Join(o.outputDirectory, filepath.Base(inputPath)+".json")
}

// checkBatch rejects a mistyped or oversized file before any job starts.
func (o *submitOptions) checkBatch(ctx context.Context, out *console, s *session, inputPaths []string) error {
	if o.outputDirectory != "" {
		if err := os.MkdirAll(o.outputDirectory, 0o755); err != nil {
			return fmt.Errorf("--output-directory: %w", err)
		}
	}
	sources := map[string]string{}
	for _, path := range inputPaths {
		if ctx.Err() != nil {
			return fmt.Errorf("read the inputs: %w; no job was submitted", ctx.Err())
		}
		if info, err := os.Stat(path); path == "-" || err == nil && !info.Mode().IsRegular() {
			return newUsageError("%s is not a regular file, as each INPUT must be if there are several or with --output-directory", path)
		}
		if _, err := o.readJobInput(ctx, out, s, path); err != nil {
			return fmt.Errorf("read the input: %w; no job was submitted", err)
		}
		certificatePath := o.getCertificatePath(path)
		if earlier, isUsed := sources[certificatePath]; isUsed && certificatePath != "" {
			return newUsageError("the certificates of %s and %s would both be %s", earlier, path, certificatePath)
		}
		sources[certificatePath] = path
		if err := o.checkOutputPath(certificatePath, inputPaths...); err != nil {
			return err
		}
	}
	return nil
}

// submitBatch runs one job for each path, and prints the outcomes in that order.
func (o *submitOptions) submitBatch(ctx context.Context, s *deviceSession, inputPaths []string) (joined error) {
	var open []*client.Handle
	var startError error
	for index, path := range inputPaths {
		if errors.As(startError, new(*client.RefusedError)) {
			startError = nil // Each outcome makes room in a full outbox.
		}
		for startError == nil && len(open) < min(maxOpenBatchJobs, len(inputPaths)-index) {
			var handle *client.Handle
			if handle, startError = o.startFileJob(ctx, s, inputPaths[index+len(open)]); handle != nil {
				open, startError = append(open, handle), nil
			}
		}
		if len(open) == 0 {
			_, startError = describeSubmitError(s.manifest, startError)
			return errors.Join(joined, fmt.Errorf("%s and the %d inputs after it were not submitted: %w", path, len(inputPaths)-index-1, startError))
		}
		report, err := s.collectJob(ctx, open[0])
		if open = open[1:]; report != nil {
			if report.InputFile = path; index > 0 && !o.asJSON {
				s.out.printf("")
			}
			err = errors.Join(err, report.publishReport(ctx, s.out, s.manifest, o.getCertificatePath(path), o.asJSON))
		}
		if err != nil {
			joined = errors.Join(joined, fmt.Errorf("%s: %w", path, setDefaultExitCode(err, exitError)))
		}
	}
	return joined
}

func (o *submitOptions) startFileJob(ctx context.Context, s *deviceSession, path string) (_ *client.Handle, err error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	job := o.job
	if job.Input, err = s.out.readInputFile(path, getMaxInputBytes(s.GetManifest())); err != nil {
		return nil, err
	}
	return s.device.Start(job)
}
