package worker

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
)

const (
	// firstHoldDelay is the upload time that the scheduler's hedge timer already allows.
	firstHoldDelay = 30 * time.Millisecond
	holdDuration   = time.Second
	holdInterval   = holdDuration / 2
	// lateInlineDelay is the age of a task from which an inline input restarts the job's timers.
	lateInlineDelay = 200 * time.Millisecond
	// maxAnonymousHolds bounds how long an unsigned upload, which anyone may send, can delay a hedge.
	maxAnonymousHolds = 20
	// forwardBytesPerSecond estimates the pushes that outlast an upload. They get one hold, not a
	// repeated one, since a replica could read slowly on purpose.
	forwardBytesPerSecond = 50 << 20
)

type holdPhase uint8

const (
	holdNone holdPhase = iota
	holdReceiving
	holdForwarding
)

// holdState delays a job's hedge timer while its device uploads to a worker of its own owner.
type holdState struct {
	// timer is nil unless a check is due.
	timer *time.Timer
	// phase is what the last hold covered.
	phase holdPhase
	count int
}

func (h *holdState) stop() {
	if h.timer != nil {
		h.timer.Stop()
		h.timer = nil
	}
}

func (w *worker) startHoldsLocked(t *task) {
	if t.getDeviceOwner() != w.config.Owner || t.hold.timer != nil {
		return
	}
	t.hold.timer = time.AfterFunc(firstHoldDelay, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if t.hold.timer == nil {
			return
		}
		if t.isUploading() {
			t.hold.timer.Reset(holdInterval)
			w.sendHoldLocked(t, holdReceiving, holdDuration)
		} else {
			t.hold.timer = nil
			w.endHoldsLocked(t)
		}
	})
}

// holdLateInlineLocked precedes the storing of an inline input. Its upload was invisible until the
// last byte, and the scheduler would count that time as the workers' run time.
func (w *worker) holdLateInlineLocked(t *task) {
	if t.isRelay(w.publicKey) && time.Since(t.createdAt) >= lateInlineDelay {
		w.sendHoldLocked(t, holdNone, 0)
	}
}

func (t *task) isUploading() bool {
	return slices.ContainsFunc(t.receptions, func(r *reception) bool {
		return r.sender.kind == senderDevice || r.sender.kind == senderAnonymous && t.hold.count < maxAnonymousHolds
	})
}

// updateHoldLocked shortens the hold after the upload or a push has ended.
func (w *worker) updateHoldLocked(t *task) {
	if t.hold.phase != holdNone && !t.isUploading() {
		t.hold.stop()
		w.endHoldsLocked(t)
	}
}

func (w *worker) endHoldsLocked(t *task) {
	switch pushing := t.isPushing(); {
	case pushing && t.hold.phase != holdForwarding:
		w.sendHoldLocked(t, holdForwarding, min(time.Duration(t.getInputBytes())*time.Second/forwardBytesPerSecond, holdDuration))
	case !pushing && t.hold.phase != holdNone:
		w.sendHoldLocked(t, holdNone, 0)
	}
}

func (w *worker) sendHoldLocked(t *task, phase holdPhase, duration time.Duration) {
	t.hold.phase = phase
	t.hold.count++
	w.sendReportLocked(seatlink.Report{Kind: seatlink.ReportHold, RequestDigest: t.RequestDigest, HoldMs: uint16(duration.Milliseconds())})
}
