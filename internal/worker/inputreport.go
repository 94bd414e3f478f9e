package worker

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file holds all that the log hears about inputs. A job whose input moves promptly causes no report.

const (
	// pendingReportAge is the age of a task at which its relay reports that it lacks the input, for at most maxPendingMs.
	pendingReportAge = 120 * time.Millisecond
	maxPendingMs     = 20_000
	// A job that is causeReportAge old will probably fail. Its workers then tell the log whether they have its
	// input, so that the failure gets the right label.
	causeReportAge = 20 * time.Second
)

// reportInputLocked sends the report that is due by the age of t, if any.
func (w *worker) reportInputLocked(t *task) {
	switch age := w.getUptime() - t.assignedAt; {
	case !t.isListed:
	case age >= causeReportAge:
		w.reportCauseLocked(t)
	case age >= pendingReportAge && t.input == nil && t.keptUntil == 0 && !t.isReportedPending && !t.inherited && t.isRelay(w.publicKey):
		t.isReportedPending = true
		w.sendReportLocked(seatlink.Report{Kind: seatlink.ReportInput, RequestDigest: t.RequestDigest, PendingMs: maxPendingMs})
	}
}

func (w *worker) reportCauseLocked(t *task) {
	if hadInput := t.input != nil || t.state == runFailed; t.causeReported || !hadInput || t.state == runSucceeded {
		return
	}
	report := seatlink.Report{Kind: seatlink.ReportInput, RequestDigest: t.RequestDigest, InputState: payload.InputPresent}
	if t.lacksKernel {
		report.InputState = payload.InputPresentWithoutKernel
	}
	t.causeReported = true
	w.sendReportLocked(report)
}

// reportArrivalLocked reports that the relay has verified t's input.
func (w *worker) reportArrivalLocked(t *task) {
	// The previous process may have reported an inherited task as pending.
	if t.isReportedPending || t.inherited {
		t.isReportedPending = false
		w.sendReportLocked(seatlink.Report{Kind: seatlink.ReportInput, RequestDigest: t.RequestDigest})
	}
	w.queueArrivalLocked(t)
}

// reportLateReplicaLocked restarts the timer of the run of owner, which the relay only now begins to feed.
func (w *worker) reportLateReplicaLocked(t *task, owner record.Owner) {
	if t.input != nil {
		w.sendReportLocked(seatlink.Report{Kind: seatlink.ReportInput, RequestDigest: t.RequestDigest, InputState: payload.InputLateAtReplica, Replica: owner})
	}
}
