package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/manifest"
)

const submitHelp = `Submit INPUT ("-" for standard input), wait for the outcome, verify it and print it.
Several files become one job each, in that order, and the first that is not certified sets the exit code.
With --named, up to 16 files are the named inputs of one job, such as the sides of a container.

A signed request stays in the device's outbox until its outcome is known. Every submit also finishes
the jobs that an interrupted one left there; --resume does only that. The input of a job that fails is
kept for "tallyport outbox".

With --job-id, the same kernel, parameters, reference and input return that job's outcome, and other
content is a conflict.

Exit codes: 0 certified, 1 error, 2 usage, 3 the job failed, 4 conflict, 5 the kernel rejected the
input, 75 refused until --timeout.`

type submitOptions struct {
	deviceFlags
	job        client.Job
	jobID      string
	outputPath string
	resumeOnly bool
	isNamed    bool

	outputDirectory string
	// batchPaths is nil for a single INPUT without outputDirectory.
	batchPaths []string
	// minUncheckedBytes is the input size from which readJobInput calls FetchAmendments again.
	minUncheckedBytes int
}

func newSubmitCommand() *cobra.Command {
	var o submitOptions
	command := newCommand("submit --manifest FILE --device DIR --kernel KERNEL INPUT...", "Run a job and verify its certificate", o.validateArguments, o.run)
	command.Long = submitHelp
	o.registerFlags(command, deviceFlagUsage)
	flags := command.Flags()
	flags.StringVar(&o.job.Kernel, "kernel", "", "the `KERNEL`: damage-check or plate-read for PNG or JPEG, cold-chain for CSV, or another in the manifest (required)")
	flags.Uint16Var(&o.job.KernelVersion, "kernel-version", 0, "pin the kernel's `VERSION` (default: the newest that five owners offer)")
	flags.BoolVar(&o.isNamed, "named", false, "make one job of all inputs, each given as NAME=FILE, or as FILE to name it after the file")
	flags.Var((*positiveDuration)(&o.job.Cost), "cost", "the compute budget, a `DURATION` such as 200ms (default: estimated from the input)")
	flags.StringVar(&o.job.Parameters, "parameters", "", "kernel parameters as a URL `QUERY`, such as min_c=2&max_c=8")
	flags.StringVar(&o.job.Reference, "reference", "", "free `TEXT` to find the job by, such as a container number")
	flags.StringVar(&o.jobID, "job-id", "", "submit under this `ID` (owner/device/sequence) instead of the next one")
	flags.StringVar(&o.outputPath, "output", "", "write the certificate to `FILE`")
	flags.StringVar(&o.outputDirectory, "output-directory", "", "write each certificate to `DIR`/NAME.json, where NAME is the input's file name")
	flags.BoolVar(&o.resumeOnly, "resume", false, "only finish the jobs in the outbox; takes no INPUT")
	o.registerWaitFlags(command)
	command.MarkFlagsMutuallyExclusive("resume", "kernel")
	command.MarkFlagsMutuallyExclusive("resume", "job-id")
	command.MarkFlagsMutuallyExclusive("resume", "named", "output-directory")
	command.MarkFlagsMutuallyExclusive("resume", "output", "output-directory")
	command.MarkFlagsMutuallyExclusive("job-id", "output-directory")
	return command
}

func (o *submitOptions) validateArguments(_ *cobra.Command, arguments []string) error {
	switch {
	case o.resumeOnly && len(arguments) > 0:
		return errors.New("--resume takes no INPUT")
	case !o.resumeOnly && len(arguments) == 0:
		return errors.New("expected one INPUT file or more")
	case len(arguments) > 1 && !o.isNamed && (o.outputPath != "" || o.jobID != ""):
		return fmt.Errorf("--output and --job-id take one INPUT, got %d; --output-directory writes several certificates", len(arguments))
	case !o.resumeOnly && o.job.Kernel == "":
		return errors.New("--kernel is required")
	}
	return nil
}

func (o *submitOptions) run(ctx context.Context, out *console, arguments []string) error {
	readInput := func(ctx context.Context, s *session) (err error) {
		if o.resumeOnly {
			return nil
		} else if o.isNamed {
			return o.readNamedInputs(ctx, out, s, arguments)
		}
		if len(arguments) > 1 || o.outputDirectory != "" {
			o.batchPaths = arguments
			return o.checkBatch(ctx, out, s, arguments)
		}
		if err := o.checkOutputPath(o.outputPath, arguments[0]); err != nil {
			return err
		}
		if o.job.Input, err = o.readJobInput(ctx, out, s, arguments[0]); err != nil {
			return fmt.Errorf("read the input: %w", err)
		}
		return nil
	}
	return o.runDeviceSession(ctx, out, readInput, o.runJobs)
}

// readJobInput also fetches the amendments on which the job depends.
func (o *submitOptions) readJobInput(ctx context.Context, out *console, s *session, path string) (_ []byte, err error) {
	job := o.job
	if job.Input, err = out.readInputFileContext(ctx, path, max(kernel.MaxInputBytes, getMaxInputBytes(s.GetManifest()))); err != nil {
		return nil, err
	}
	if len(job.Input) >= o.minUncheckedBytes {
		if err := s.FetchAmendments(ctx, job); err != nil && o.jobID == "" {
			return nil, err
		}
		o.minUncheckedBytes = len(job.Input) + 1
		if selected := s.GetManifest().SelectKernel(job.Kernel, job.KernelVersion); selected != nil {
			o.minUncheckedBytes = max(o.minUncheckedBytes, int(selected.MaxInputBytes)+1)
		}
	}
	// With --job-id, an earlier epoch's limit may apply.
	if maxBytes := getMaxInputBytes(s.GetManifest()); int64(len(job.Input)) > maxBytes && o.jobID == "" {
		return nil, newSizeLimitError(path, maxBytes)
	}
	return job.Input, nil
}

// findOpenJobName returns the name of the job in the outbox that has the command's job ID and content, or "".
func (o *submitOptions) findOpenJobName(s *deviceSession) string {
	open, _ := s.device.ListOpenJobs() // Resume reports the error.
	for _, job := range open {
		if r := job.Request; s.manifest.FormatJobID(r.JobID) == o.jobID && r.Kernel == o.job.Kernel && r.Parameters == o.job.Parameters &&
			r.Reference == o.job.Reference && o.hasInputOf(r) {
			return job.Name
		}
	}
	return ""
}

func (o *submitOptions) runJobs(ctx context.Context, s *deviceSession) error {
	openName := o.findOpenJobName(s)
	resumed, err := s.device.Resume(ctx, s.observer)
	if err != nil && o.resumeOnly {
		return err
	} else if err != nil {
		s.out.logf("cannot resume the outbox: %v", err) // Start fails too, unless that concerns only earlier jobs.
	}
	if o.resumeOnly || len(resumed) > 0 {
		s.out.logf("the outbox holds %d unfinished jobs", len(resumed))
	}
	if o.resumeOnly {
		return s.finishOutbox(ctx, resumed, s.printOutcome)
	}
	o.job.Observer = s.observer
	if o.batchPaths != nil {
		err = o.submitBatch(ctx, s, o.batchPaths)
	} else {
		var open *client.Handle
		if index := slices.IndexFunc(resumed, func(handle *client.Handle) bool { return handle.GetName() == openName }); index >= 0 {
			open = resumed[index]
		}
		err = o.submitJob(ctx, s, open)
	}
	// The exit code is that of the command's own job. The others stay in the directory unless they are certified.
	_ = s.finishOutbox(ctx, resumed, func(report *jobReport, _ error) error {
		if report != nil {
			s.out.logf("resumed job %s from the outbox: %s", report.JobID, report.Status)
		}
		return nil
	})
	return err
}

func (o *submitOptions) startJob(ctx context.Context, m *manifest.Manifest, device *client.Device) (*client.Handle, error) {
	if o.jobID == "" {
		return device.Start(o.job)
	}
	id, err := m.ParseJobID(o.jobID)
	if err != nil {
		return nil, wrapFlagError("job-id", err)
	}
	return device.Resubmit(ctx, id, o.job)
}

// submitJob follows open, the resumed job that had the command's ID and content, or nil, if a conflict renumbers that.
func (o *submitOptions) submitJob(ctx context.Context, s *deviceSession, open *client.Handle) error {
	var report *jobReport
	m := s.manifest
	handle, err := o.startJob(ctx, m, s.device)
	if errors.As(err, new(*client.ConflictError)) {
		handle = open
	}
	if handle == nil {
		report, err = describeSubmitError(m, err)
		failed, _ := s.device.ListFailedJobs() // A conflict may have ended a request that was already stored.
		for _, kept := range failed {
			if kept.Request != nil && m.FormatJobID(kept.Request.JobID) == o.jobID {
				s.reportKeptInput(kept, nil)
			}
		}
	} else {
		report, err = s.collectJob(ctx, handle)
	}
	if report == nil {
		return err
	}
	report.JobID = cmp.Or(report.JobID, o.jobID)
	return errors.Join(err, report.publishReport(ctx, s.out, m, o.outputPath, o.asJSON))
}

// collectJob waits for the outcome. A refusal, a conflict or a timeout after the ack gives both a
// report and an error.
func collectJob(ctx context.Context, m *manifest.Manifest, handle *client.Handle) (*jobReport, error) {
	ack, err := handle.WaitAck(ctx)
	if err != nil {
		return describeSubmitError(m, err)
	}
	report := newAckReport(m, ack)
	result, err := handle.Collect(ctx)
	if errors.Is(err, client.ErrArchived) {
		return nil, err
	} else if err != nil {
		return report, fmt.Errorf("%w; \"tallyport submit --job-id %s\" with the same job waits for it again", err, report.JobID)
	}
	report.setOutcome(m, result.Certificate)
	return report, nil
}

func describeSubmitError(m *manifest.Manifest, err error) (*jobReport, error) {
	if refusal, ok := errors.AsType[*client.RefusedError](err); ok {
		report := &jobReport{Status: statusRefused, Owners: []string{}, Reason: refusal.Reason, RetryAfterMs: refusal.RetryAfter.Milliseconds()}
		subject, hint := "the job", "nothing was signed, so repeat the command"
		if refusal.JobID.Sequence > 0 {
			report.JobID = m.FormatJobID(refusal.JobID)
			subject, hint = "job "+report.JobID, `its request stays in the outbox, and "tallyport submit --resume" sends it again`
		}
		return report, codedError{exitRefused, fmt.Errorf("%s was refused (%s), retry-after %s; %s", subject, refusal.Reason, refusal.RetryAfter, hint)}
	}
	if conflict, ok := errors.AsType[*client.ConflictError](err); ok {
		report := newAckReport(m, conflict.Original)
		report.Status = statusConflict
		return report, codedError{exitConflict, fmt.Errorf("conflict: job ID %s is already used for other content; omit --job-id to take the next ID", report.JobID)}
	}
	if errors.Is(err, client.ErrInconclusive) {
		return nil, codedError{exitRefused, err}
	}
	if errors.Is(err, client.ErrInvalidJob) {
		return nil, codedError{exitUsage, err}
	}
	return nil, err
}
