package worker

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
)

// A job that is causeReportAge old will probably fail. Its workers then tell the log whether they have its
// input, so that the failure gets the right label. One timer serves all tasks.
const (
	causeReportAge     = 20 * time.Second
	causeCheckInterval = 500 * time.Millisecond
)

// scheduleCauseCheckLocked keeps the timer running while the worker has tasks.
func (w *worker) scheduleCauseCheckLocked() {
	if w.isCauseCheckScheduled || len(w.tasks) == 0 {
		return
	}
	w.isCauseCheckScheduled = true
	time.AfterFunc(causeCheckInterval, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isCauseCheckScheduled = false
		w.reportCausesLocked()
		w.reviewSlotsLocked()
		w.scheduleCauseCheckLocked()
	})
}

func (w *worker) reportCausesLocked() {
	now := w.getUptime()
	for _, t := range w.tasks {
		hadInput := t.input != nil || t.state == runFailed
		if now-t.assignedAt < causeReportAge || t.causeReported || !hadInput || t.state == runSucceeded {
			continue
		}
		report := seatlink.Report{Kind: seatlink.ReportHold, RequestDigest: t.RequestDigest, HoldCause: payload.HoldHasInput}
		if t.lacksKernel {
			report.HoldCause = payload.HoldLacksKernel
		}
		t.causeReported = true
		w.sendReportLocked(report)
	}
}
