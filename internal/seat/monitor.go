package seat

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
)

const (
	// A seat that is not ready looks more often, so that it accepts jobs as soon as it can.
	idleMonitorInterval    = 250 * time.Millisecond
	readyMonitorInterval   = 50 * time.Millisecond
	unreadyMonitorInterval = 10 * time.Millisecond
	// minIdleTime without a request precedes the idle interval. It exceeds the time for which a request
	// waits for its answer, so that the idle interval delays no refusal.
	minIdleTime = 2 * time.Second
	// maxCheckpointWait and maxCommitInterval define a stalled log. Idle heartbeats commit more often.
	maxCheckpointWait = time.Second
	maxCommitInterval = 1500 * time.Millisecond
)

// outageReasons explains to a device why a phase refuses its request.
var outageReasons = map[operator.Phase]string{
	operator.PhaseStarting:   "the seat is starting",
	operator.PhaseRecovering: "the seat is recovering from its peers",
	operator.PhaseCatchingUp: "the seat is catching up with the log",
	operator.PhaseStalled:    "the log is not advancing in time: fewer than 5 seats are connected and answer quickly",
}

// monitor holds the seat's phase. The zero value is operator.PhaseStarting.
type monitor struct {
	phase atomic.Pointer[operator.Phase]
	// firstReadyTime is nil until this process is ready.
	firstReadyTime atomic.Pointer[time.Time]
	// hasDistrustedDisk is true once this process has had the recovering mark.
	hasDistrustedDisk atomic.Bool
	keys              keyGate
	// resumeRound is the quorum round at which the seat resumed, and at least 1; until then it is 0.
	// Only the goroutine of runMonitor uses it, and the fields below.
	resumeRound uint64
	// replayedHeight is the height that the seat had applied when it first passed resumeRound.
	replayedHeight *uint64
	// intakeStats last changed at requestTime.
	intakeStats intake.Stats
	requestTime time.Time
	// switchDeadline is when a seat that was ready ceases to be, unless the new epoch has a commit. It is zero after either.
	switchDeadline time.Time
	pacer          roundPacer
}

func (m *monitor) getPhase() operator.Phase {
	if phase := m.phase.Load(); phase != nil {
		return *phase
	}
	return operator.PhaseStarting
}

// recordRecovery reports whether this process has had the recovering mark, in this epoch or an earlier one.
func (m *monitor) recordRecovery(status *engine.Status) bool {
	if status.Recovering {
		m.hasDistrustedDisk.Store(true)
	}
	return m.hasDistrustedDisk.Load()
}

// runMonitor drives the seat's timers and follows its phase, until ctx ends.
func (s *seat) runMonitor(ctx context.Context, run *epochRun) {
	timer, dueTime := time.NewTimer(0), time.Now()
	defer timer.Stop()
	s.monitor.resumeRound, s.monitor.replayedHeight, s.monitor.switchDeadline = 0, nil, time.Time{}
	if run.isSeamless {
		s.monitor.switchDeadline = time.Now().Add(maxCheckpointWait)
	}
	for workersAdmitted := run.isSeamless; ; {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		phase, checkpointWait := s.checkPhase(run)
		s.reportProgress(run, time.Since(dueTime))
		if phase == operator.PhaseReady && !workersAdmitted {
			s.dispatcher.Resync()
			workersAdmitted = true
		}
		if !s.monitor.keys.hasCaughtUp {
			s.monitor.keys.applyProgress(s.getStartProgress(run, phase), time.Now())
		}
		if phase != s.monitor.getPhase() {
			s.intake.SetOutage(outageReasons[phase])
			if phase == operator.PhaseReady {
				s.monitor.firstReadyTime.CompareAndSwap(nil, new(time.Now()))
			}
			s.monitor.phase.Store(&phase)
			s.options.Logger.Info("seat phase changed", "phase", phase, "height", s.ledger.GetLastHeight())
		}
		s.intake.RefuseExpired(s.ledger.GetLastHeight())
		var assignmentCount uint64
		var openJobCount int
		var jobDelay time.Duration
		s.state.ReadScheduler(func(state *scheduler.Scheduler) {
			assignmentCount, openJobCount = state.GetStats().Assignments, state.GetOpenJobCount()
			jobDelay = time.Duration(state.EstimateJobDelayMs()) * time.Millisecond
			s.deviceAPI.SetPenalizedOwners(state.GetPenalizedOwners())
		})
		run.engine.SetMinRoundDuration(s.monitor.pacer.computeMinRound(s.config.MinRoundTime, time.Now(), assignmentCount, jobDelay))
		hasWork := openJobCount > 0 || checkpointWait > 0
		delay := s.monitor.computeDelay(time.Now(), s.intake.GetStats(), hasWork)
		dueTime = time.Now().Add(delay)
		timer.Reset(delay)
	}
}

// computeDelay returns the time until the monitor's next run.
func (m *monitor) computeDelay(now time.Time, intakeStats intake.Stats, hasWork bool) time.Duration {
	if intakeStats != m.intakeStats {
		m.intakeStats, m.requestTime = intakeStats, now
	}
	switch {
	case m.getPhase() != operator.PhaseReady || !m.switchDeadline.IsZero():
		return unreadyMonitorInterval
	case hasWork || now.Sub(m.requestTime) < minIdleTime:
		return readyMonitorInterval
	default:
		return precisetimer.ComputeAlignedDelay(idleMonitorInterval)
	}
}

func (s *seat) checkPhase(run *epochRun) (phase operator.Phase, checkpointWait time.Duration) {
	status := run.engine.GetStatus()
	s.monitor.recordRecovery(&status)
	if status.Resumed {
		run.application.Finalizer.EnableSigning()
	}
	checkpointWait = run.application.Finalizer.Tick()
	run.engine.SetPaused(run.application.Finalizer.IsHalfFull())
	isStalled := checkpointWait > maxCheckpointWait || time.Since(run.application.GetLastCommitTime()) > maxCommitInterval
	phase = s.monitor.computePhase(&status, run.application.GetLastCommitRound(), isStalled)
	if phase == operator.PhaseReady && !s.monitor.isLedgerCurrent(s.ledger.GetLastHeight(), s.state.GetHeight()) {
		phase = operator.PhaseCatchingUp
	}
	if phase == operator.PhaseReady && s.directory.signedEpoch.Load() == nil {
		phase = operator.PhaseCatchingUp // A seat that stopped now would have to recover again in the next epoch.
	}
	if phase != operator.PhaseReady && time.Now().Before(s.monitor.switchDeadline) {
		return operator.PhaseReady, checkpointWait
	}
	s.monitor.switchDeadline = time.Time{}
	return phase, checkpointWait
}

// isLedgerCurrent reports whether the heights that a restarted seat replayed have their signatures again.
func (m *monitor) isLedgerCurrent(finalHeight, appliedHeight uint64) bool {
	if m.replayedHeight == nil {
		m.replayedHeight = new(appliedHeight)
	}
	return finalHeight >= *m.replayedHeight
}

// computePhase keeps a restarted seat catching up until it has applied a commit of the round at which it
// resumed. Before that, its state may lack jobs that it acked before the restart, and it must not deny them.
func (m *monitor) computePhase(status *engine.Status, commitRound uint64, isStalled bool) operator.Phase {
	if status.Resumed && m.resumeRound == 0 {
		m.resumeRound = max(status.QuorumRound, 1)
	}
	switch {
	case !status.Resumed && status.Recovering:
		return operator.PhaseRecovering
	case !status.Resumed:
		return operator.PhaseStarting
	case !status.CaughtUp || status.FetchingSnapshot || commitRound < m.resumeRound:
		return operator.PhaseCatchingUp
	case isStalled:
		return operator.PhaseStalled
	default:
		return operator.PhaseReady
	}
}
