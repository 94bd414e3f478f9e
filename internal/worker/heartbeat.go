package worker

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
)

// heartbeat is guarded by worker.mutex.
type heartbeat struct {
	next        seatlink.Heartbeat
	isScheduled bool
}

// scheduleHeartbeatLocked keeps one timer running while the worker has tasks, active runs or unsent arrivals.
func (w *worker) scheduleHeartbeatLocked() {
	if w.heartbeat.isScheduled || len(w.tasks)+len(w.heartbeat.next.Arrivals) == 0 && w.Counters.activeRuns.Load() == 0 {
		return
	}
	w.heartbeat.isScheduled = true
	dueAt := time.Now().Add(seatlink.HeartbeatInterval)
	time.AfterFunc(seatlink.HeartbeatInterval, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.heartbeat.isScheduled = false
		w.advanceRunClockLocked()
		w.replica.RecordTimerDelay(time.Since(dueAt))
		for _, t := range w.tasks {
			w.reportInputLocked(t)
			w.reportRetriedFaultLocked(t)
			if t.keptUntil != 0 {
				w.reviewUnlistedTaskLocked(t)
			}
		}
		w.replica.HandleTick(w.getRelayTime())
		w.performRelayEffectsLocked()
		w.reviewSlotsLocked()
		w.sendHeartbeatLocked()
		w.scheduleHeartbeatLocked()
	})
}

// queueArrivalLocked tells only the seat that the relay has verified t's input. The log implies that for a job that came through the relay.
func (w *worker) queueArrivalLocked(t *task) {
	if t.input.IsInline() || !t.isListed {
		return
	}
	next := &w.heartbeat.next
	if next.Arrivals = append(next.Arrivals, t.RequestDigest); len(next.Arrivals) == seatlink.MaxArrivals {
		w.sendHeartbeatLocked()
	}
	w.scheduleHeartbeatLocked()
}

func (w *worker) sendHeartbeatLocked() {
	next := &w.heartbeat.next
	if w.seat != nil {
		seatlink.Send(w.seat, next, 64)
	}
	next.Arrivals = next.Arrivals[:0]
}
