package worker

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
)

// A job that is causeReportAge old will probably fail. Its workers then tell the log whether they have its
// input, so that the failure gets the right label.
const causeReportAge = 20 * time.Second

// reportInputLocked sends that report if it is due for t.
func (w *worker) reportInputLocked(t *task) {
	hadInput := t.input != nil || t.state == runFailed
	if !t.isListed || w.getUptime()-t.assignedAt < causeReportAge || t.causeReported || !hadInput || t.state == runSucceeded {
		return
	}
	report := seatlink.Report{Kind: seatlink.ReportInput, RequestDigest: t.RequestDigest, InputState: payload.InputPresent}
	if t.lacksKernel {
		report.InputState = payload.InputPresentWithoutKernel
	}
	t.causeReported = true
	w.sendReportLocked(report)
}
