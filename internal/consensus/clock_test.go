package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// Two seats are down, so every round waits for the seat whose messages a slow disk delays.
func TestLogClockFollowsRealTimeInSlowRounds(t *testing.T) {
	const slowSeat, duration = 4, 25 * time.Second
	for _, syncDuration := range []time.Duration{700 * time.Millisecond, 1300 * time.Millisecond, 3 * time.Second} {
		t.Run(syncDuration.String(), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 8*time.Millisecond)
			n.stopSeats(0b1100000)
			var syncEndTime time.Duration
			n.filterEnvelope = func(source record.Owner, envelope Envelope) bool {
				if source != slowSeat {
					return true
				}
				if syncEndTime-syncDuration < n.now { // The newest sync has started without this message.
					syncEndTime = max(syncEndTime, n.now) + syncDuration
				}
				n.queueEnvelope(source, envelope, syncEndTime-n.now)
				return false
			}
			n.runFor(10 * syncDuration)
			startMs := n.seats[0].position.ClockMs
			n.runFor(duration)
			require.InDelta(t, duration.Milliseconds(), n.seats[0].position.ClockMs-startMs, float64(syncDuration.Milliseconds()), "log time in %v", duration)
		})
	}
}

func TestEachOutageAddsAtMostTheClockLead(t *testing.T) {
	const absent seatSet = 0b1110000
	const uptime = 200 * time.Millisecond
	n := newTestNetwork(t, 25*time.Millisecond)
	for _, outageSeconds := range []time.Duration{4, 4, 4, 4, 20, 20, 20} {
		startMs := n.seats[0].position.ClockMs
		n.stopSeats(absent)
		n.runFor(outageSeconds * time.Second)
		n.stopped = 0
		for owner := range absent.all() {
			n.setConnected(owner, true)
		}
		n.runFor(uptime)
		require.Greater(t, n.seats[0].position.ClockMs, startMs)
		require.LessOrEqual(t, int64(n.seats[0].position.ClockMs-startMs), maxClockLeadMs+uptime.Milliseconds())
	}
}
