package worker

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/slots"
)

// watchInputLocked demotes t unless its input comes in time. The run then gives way to others, so
// the log need not count it as this worker's load. A hold of the device's own owner would restart the
// job's timers instead.
func (w *worker) watchInputLocked(t *task) {
	if t.lateTimer != nil {
		if t.Assigned && t.background {
			t.lateTimer.Reset(slots.LateInputDelay)
		}
		return
	}
	t.lateTimer = time.AfterFunc(slots.LateInputDelay, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		switch {
		case t.lateTimer == nil:
		case len(t.receptions) > 0:
			t.lateTimer.Reset(slots.LateInputDelay)
		default:
			w.demoteRunLocked(t)
			w.Counters.lateInputs.Add(1)
			if t.getDeviceOwner() != w.config.Owner && !t.Background {
				w.sendReportLocked(seatlink.Report{Kind: seatlink.ReportHold, RequestDigest: t.RequestDigest})
			}
		}
	})
}

func (t *task) stopLateTimer() {
	if t.lateTimer != nil {
		t.lateTimer.Stop()
		t.lateTimer = nil
	}
}
