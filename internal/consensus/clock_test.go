package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// slowDownDisk stops two seats, so that every round waits for a third, whose messages a slow disk delays.
func (n *testNetwork) slowDownDisk(syncDuration time.Duration) {
	const slowSeat = 4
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
}

func TestLogClockFollowsRealTimeInSlowRounds(t *testing.T) {
	const duration = 25 * time.Second
	for _, syncDuration := range []time.Duration{700 * time.Millisecond, 1300 * time.Millisecond, 3 * time.Second} {
		t.Run(syncDuration.String(), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 8*time.Millisecond)
			n.slowDownDisk(syncDuration)
			n.runFor(20 * syncDuration) // The clock first advances by the growth of the commit time.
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

// The disk becomes slow just after a job's ack. The outcome needs one more sync after its commit, for the fifth signature.
func TestDeadlineIsCommittedInTimeAfterRoundsSlowDown(t *testing.T) {
	const deadlineMs, bound = 25_000, 30 * time.Second
	for _, syncMs := range []time.Duration{550, 700, 1000, 1300, 2000} {
		n := newTestNetwork(t, 8*time.Millisecond)
		ackTime, position := n.now, &n.seats[0].position
		ackClockMs := position.ClockMs
		n.slowDownDisk(syncMs * time.Millisecond)
		for position.ClockMs < ackClockMs+deadlineMs {
			previous := *position
			n.runFor(networkStep)
			require.LessOrEqual(t, position.ClockMs-previous.ClockMs, (position.Index-previous.Index)*uint64(bound.Milliseconds()-deadlineMs))
		}
		require.Less(t, n.now-ackTime+syncMs*time.Millisecond, bound, "time to the outcome with syncs of %d ms", syncMs)
		require.Greater(t, n.now-ackTime, 20*time.Second, "time to the deadline with syncs of %d ms", syncMs)
	}
}

func TestRepeatedSlowRoundsAdvanceTheClockAtABoundedRate(t *testing.T) {
	var clock blockClock
	var now time.Duration
	var clockMs uint64
	for round := uint64(1); now < time.Hour; round++ {
		if now += time.Millisecond; round%(2*roundSampleCount) < slowRoundCount {
			now += 2 * time.Second
		}
		clockMs = clock.readClockMs(now, round, clockMs)
	}
	require.LessOrEqual(t, int64(clockMs), (now + now/advanceRateDivisor + maxClockAdvance).Milliseconds())
}
