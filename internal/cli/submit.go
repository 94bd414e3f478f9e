package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const submitHelp = `Submit INPUT ("-" for standard input), wait for the outcome, verify it and print it.

A signed request stays in the device's outbox until its outcome is known. Every submit also finishes
the jobs that an interrupted one left there; --resume does only that.

With --job-id, the same kernel, parameters, reference and input return that job's outcome, and other
content is a conflict.

Exit codes: 0 certified, 1 error, 2 usage, 3 the job failed, 4 conflict, 5 the kernel rejected the
input, 75 refused until --timeout.`

type submitOptions struct {
	credentialFlags
	job        client.Job
	jobID      string
	outputPath string
	timeout    time.Duration
	asJSON     bool
	resumeOnly bool
}

func newSubmitCommand() *cobra.Command {
	var o submitOptions
	command := newCommand("submit --manifest FILE --device DIR --kernel KERNEL INPUT", "Run a job and verify its certificate", o.validateArguments,
		func(ctx context.Context, out *console, arguments []string) error {
			return o.runSession(ctx, o.timeout, func(ctx context.Context, s *session) error { return o.run(ctx, out, s, arguments) })
		})
	command.Long = submitHelp
	o.registerFlags(command, "the device's `DIR`")
	flags := command.Flags()
	flags.StringVar(&o.job.Kernel, "kernel", "", "the `KERNEL`: damage-check or plate-read for PNG or JPEG, cold-chain for CSV (required)")
	flags.Var((*positiveDuration)(&o.job.Cost), "cost", "the compute budget, a `DURATION` such as 200ms (default: estimated from the input)")
	flags.StringVar(&o.job.Parameters, "parameters", "", "kernel parameters as a URL `QUERY`, such as min_c=2&max_c=8")
	flags.StringVar(&o.job.Reference, "reference", "", "free `TEXT` to find the job by, such as a container number")
	flags.StringVar(&o.jobID, "job-id", "", "submit under this `ID` (owner/device/sequence) instead of the next one")
	flags.StringVar(&o.outputPath, "output", "", "write the certificate to `FILE`")
	flags.BoolVar(&o.resumeOnly, "resume", false, "only finish the jobs in the outbox; takes no INPUT")
	addTimeoutFlag(command, &o.timeout, time.Minute)
	addJSONFlag(command, &o.asJSON)
	command.MarkFlagsMutuallyExclusive("resume", "kernel")
	command.MarkFlagsMutuallyExclusive("resume", "job-id")
	command.MarkFlagsMutuallyExclusive("resume", "output")
	return command
}

func (o *submitOptions) validateArguments(_ *cobra.Command, arguments []string) error {
	switch {
	case o.resumeOnly && len(arguments) > 0:
		return errors.New("--resume takes no INPUT")
	case !o.resumeOnly && len(arguments) != 1:
		return fmt.Errorf("expected one INPUT file, got %d arguments", len(arguments))
	case !o.resumeOnly && o.job.Kernel == "":
		return errors.New("--kernel is required")
	}
	return nil
}

func (o *submitOptions) run(ctx context.Context, out *console, s *session, arguments []string) (err error) {
	if err := s.requireRole(record.RoleDevice); err != nil {
		return err
	}
	if !o.resumeOnly {
		if err := o.checkOutputPath(o.outputPath, arguments[0]); err != nil {
			return err
		}
		if o.job.Input, err = out.readInputFile(arguments[0], getMaxInputBytes(s.manifest)); err != nil {
			return fmt.Errorf("read the input: %w", err)
		}
	}
	device, err := s.OpenDevice(ctx, o.directory)
	if err != nil {
		return err
	}
	observer := newProgressObserver(out, s.manifest)
	resumed, err := device.Resume(ctx, observer)
	if err != nil {
		return err
	}
	if o.resumeOnly {
		return o.collectResumed(ctx, out, s.manifest, resumed)
	}
	o.job.Observer = observer
	err = o.submitJob(ctx, out, s.manifest, device)
	for _, handle := range resumed {
		if report, _ := collectJob(ctx, s.manifest, handle); report != nil {
			out.logf("resumed job %s from the outbox: %s", report.JobID, report.Status)
		}
	}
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

func (o *submitOptions) submitJob(ctx context.Context, out *console, m *manifest.Manifest, device *client.Device) error {
	var report *jobReport
	handle, err := o.startJob(ctx, m, device)
	if err != nil {
		report, err = describeSubmitError(m, err)
	} else {
		report, err = collectJob(ctx, m, handle)
	}
	if report == nil {
		return err
	}
	report.JobID = cmp.Or(report.JobID, o.jobID)
	return errors.Join(err, report.publishReport(out, m, o.outputPath, o.asJSON))
}

func (o *submitOptions) collectResumed(ctx context.Context, out *console, m *manifest.Manifest, handles []*client.Handle) error {
	out.logf("the outbox holds %d unfinished jobs", len(handles))
	var failures []error
	for _, handle := range handles {
		report, err := collectJob(ctx, m, handle)
		if report != nil {
			err = errors.Join(err, report.publishReport(out, m, "", o.asJSON))
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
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
	if errors.Is(err, client.ErrInvalidJob) {
		return nil, codedError{exitUsage, err}
	}
	return nil, err
}
