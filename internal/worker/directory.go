package worker

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// reviewDirectoryLocked asks the rival seats for their directories while the own seat's is stale. It follows each event that can change that.
func (w *worker) reviewDirectoryLocked() {
	needsRivals := w.relay.NeedsRivals(w.getRelayTime())
	if needsRivals && w.relay.Directory.GetSelf() != nil {
		w.connectRivalSeats()
	}
	for seat := range record.Owner(record.OwnerCount) {
		if link := &w.carriers[seat]; seat != w.config.Owner && link.conn != nil && link.followsDirectory != needsRivals {
			if link.followsDirectory = needsRivals; relayprotocol.SendDelivery(link.conn, &relayprotocol.Delivery{FollowsDirectory: &needsRivals}) != nil {
				_ = link.conn.Close()
			}
		}
	}
}

// armDirectoryTimerLocked follows each update of the own seat, so the timer expires only once that has stopped.
func (w *worker) armDirectoryTimerLocked() {
	delay := w.relay.Directory.GetOwnSeatDeadline() - w.getRelayTime()
	if w.directoryTimer != nil {
		w.directoryTimer.Reset(delay)
		return
	}
	w.directoryTimer = time.AfterFunc(delay, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.reviewDirectoryLocked()
	})
}
