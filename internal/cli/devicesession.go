package cli

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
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
}

// newAction returns an action that calls run with a new deviceSession.
func (f *deviceFlags) newAction(run func(ctx context.Context, s *deviceSession, arguments []string) error) action {
	return func(ctx context.Context, out *console, arguments []string) error {
		return f.runDeviceSession(ctx, out, func(*session) error { return nil }, func(ctx context.Context, s *deviceSession) error { return run(ctx, s, arguments) })
	}
}

// runDeviceSession calls prepare, opens the device, which may use the network, and calls run.
func (f *deviceFlags) runDeviceSession(ctx context.Context, out *console, prepare func(*session) error, run func(context.Context, *deviceSession) error) error {
	return f.runSession(ctx, cmp.Or(f.timeout, math.MaxInt64), func(ctx context.Context, s *session) error {
		if err := s.requireRole(record.RoleDevice); err != nil {
			return err
		}
		if err := prepare(s); err != nil {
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
				waitForOutboxStall(ctx, device)
				cancel()
			}()
		}
		return run(ctx, &deviceSession{s, f, out, device, newProgressObserver(out, s.manifest)})
	})
}

// waitForOutboxStall returns once the same job has been the oldest open one for outboxStallTimeout, or ctx ends.
func waitForOutboxStall(ctx context.Context, device *client.Device) {
	oldestName, advancedAt := "", time.Now()
	for time.Since(advancedAt) < outboxStallTimeout && precisetimer.SleepUnlessCanceled(ctx, time.Second) {
		if open, _ := device.ListOpenJobs(); len(open) > 0 && open[0].Name != oldestName { // An error is no advance.
			oldestName, advancedAt = open[0].Name, time.Now().Add(-time.Second)
		}
	}
}

// collectJob waits for the outcome, and says where the input is if the job has failed.
func (s *deviceSession) collectJob(ctx context.Context, handle *client.Handle) (*jobReport, error) {
	report, err := collectJob(ctx, s.manifest, handle)
	if report != nil && report.Status != statusFailed {
		return report, err
	}
	if kept, lookupError := s.device.GetFailedJob(handle.GetName()); lookupError == nil {
		s.reportKeptInput(kept, report)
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
	return errors.Join(err, report.publishReport(s.out, s.manifest, "", s.asJSON))
}

// finishOutbox collects handles, and then the jobs of processes that have ended meanwhile. It joins the
// results of handleOutcome.
func (s *deviceSession) finishOutbox(ctx context.Context, handles []*client.Handle, handleOutcome func(*jobReport, error) error) (joined error) {
	for {
		for _, handle := range handles {
			joined = errors.Join(joined, handleOutcome(s.collectJob(ctx, handle)))
		}
		if open, err := s.device.ListOpenJobs(); len(open) == 0 || ctx.Err() != nil {
			return errors.Join(joined, err)
		}
		var err error
		if handles, err = s.device.Resume(ctx, s.observer); len(handles) == 0 {
			return errors.Join(joined, err)
		}
	}
}
