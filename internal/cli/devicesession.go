package cli

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	deviceFlagUsage = "the device's `DIR`"
	// outboxStallTimeout replaces an unset --timeout. It applies to each job, since a backlog may take hours.
	outboxStallTimeout = time.Minute
)

// deviceFlags are those of the commands that open a device's outbox.
type deviceFlags struct {
	credentialFlags
	// timeout is 0 unless --timeout is set.
	timeout time.Duration
	asJSON  bool
}

func (f *deviceFlags) registerWaitFlags(command *cobra.Command) {
	command.Flags().Var((*positiveDuration)(&f.timeout), "timeout", "give up after this `DURATION` (default: once the outbox has not advanced for 1m)")
	addJSONFlag(command, &f.asJSON)
}

// deviceSession is a session with its device open.
type deviceSession struct {
	*session
	*deviceFlags
	out      *console
	device   *client.Device
	observer func(client.Event)
	// collectedNames holds the jobs that have had their report.
	collectedNames map[string]bool
}

// newAction returns an action that calls run with a new deviceSession.
func (f *deviceFlags) newAction(run func(ctx context.Context, s *deviceSession, arguments []string) error) action {
	return func(ctx context.Context, out *console, arguments []string) error {
		return f.runDeviceSession(ctx, out, func(context.Context, *session) error { return nil }, func(ctx context.Context, s *deviceSession) error { return run(ctx, s, arguments) })
	}
}

// runDeviceSession calls prepare, opens the device, which may use the network, and calls run.
func (f *deviceFlags) runDeviceSession(ctx context.Context, out *console, prepare func(context.Context, *session) error, run func(context.Context, *deviceSession) error) error {
	return f.runSession(ctx, cmp.Or(f.timeout, math.MaxInt64), func(ctx context.Context, s *session) error {
		if err := s.requireRole(record.RoleDevice); err != nil {
			return err
		}
		if err := prepare(ctx, s); err != nil {
			return err
		}
		device, err := s.OpenDevice(ctx, f.directory)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if f.timeout == 0 {
			go func() {
				waitForOutboxStall(ctx, out, device, s.manifest)
				cancel()
			}()
		}
		return run(ctx, &deviceSession{s, f, out, device, newProgressObserver(out, s.manifest), map[string]bool{}})
	})
}

// waitForOutboxStall returns once no job has left the outbox, m has had no new epoch and out no activity, for
// outboxStallTimeout, or ctx ends. A job may enter and leave the outbox between two polls, but its result is then printed.
func waitForOutboxStall(ctx context.Context, out *console, device *client.Device, m *manifest.Manifest) {
	var previous []client.StoredJob
	for advancedAt := time.Now(); time.Since(advancedAt) < outboxStallTimeout && precisetimer.SleepUnlessCanceled(ctx, time.Second); {
		open, err := device.ListOpenJobs()
		if err != nil {
			continue // An error is no advance.
		}
		isPrefix := slices.EqualFunc(previous, open[:min(len(open), len(previous))], func(first, second client.StoredJob) bool { return first.Name == second.Name })
		if out.pollOutputActivity() || !isPrefix || m != m.GetLatest() || len(previous) == 0 && len(open) > 0 {
			advancedAt = time.Now().Add(-time.Second)
		}
		previous, m = open, m.GetLatest()
	}
}

// collectJob waits for the outcome, and says where the input is if the job has failed.
func (s *deviceSession) collectJob(ctx context.Context, handle *client.Handle) (*jobReport, error) {
	s.collectedNames[handle.GetName()] = true
	report, err := collectJob(ctx, s.manifest, handle)
	if report != nil && report.Status != statusFailed {
		return report, err
	}
	if kept, lookupError := s.device.GetFailedJob(handle.GetName()); lookupError == nil {
		s.reportKeptInput(kept, report)
	} else if !errors.Is(lookupError, client.ErrNotFound) {
		s.out.logf("%v", lookupError)
	}
	return report, err
}

// reportKeptInput accepts a nil report.
func (s *deviceSession) reportKeptInput(kept client.StoredJob, report *jobReport) {
	s.out.logf("the input of job %s is kept as %s, until \"tallyport outbox retry %s\" or \"tallyport outbox discard %[3]s\"",
		newStoredJobReport(s.manifest, kept).JobID, kept.InputPath, kept.Name)
	if report != nil {
		report.InputPath = kept.InputPath
	}
}

func (s *deviceSession) printOutcome(report *jobReport, err error) error {
	if report == nil {
		return err
	}
	return errors.Join(err, report.publishReport(context.Background(), s.out, s.manifest, "", s.asJSON))
}

// finishOutbox collects handles, and then the jobs of processes that have ended meanwhile. It joins the
// results of handleOutcome.
func (s *deviceSession) finishOutbox(ctx context.Context, handles []*client.Handle, handleOutcome func(*jobReport, error) error) (joined error) {
	for {
		for _, handle := range handles {
			joined = errors.Join(joined, setDefaultExitCode(handleOutcome(s.collectJob(ctx, handle)), exitError))
		}
		open, err := s.device.ListOpenJobs()
		if !slices.ContainsFunc(open, func(job client.StoredJob) bool { return !s.collectedNames[job.Name] }) || ctx.Err() != nil {
			return errors.Join(joined, err)
		}
		resumed, err := s.device.Resume(ctx, s.observer)
		if handles = slices.DeleteFunc(resumed, func(handle *client.Handle) bool { return s.collectedNames[handle.GetName()] }); len(handles) == 0 {
			return errors.Join(joined, err)
		}
	}
}
