package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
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
	for _, syncDuration := range []time.Duration{700 * time.Millisecond, 1300 * time.Millisecond} {
		t.Run(syncDuration.String(), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 8*time.Millisecond)
			n.slowDownDisk(syncDuration)
			n.runFor(20 * syncDuration) // The log clock first falls behind by the growth of the commit time.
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

// checkOutcomeTime slows a disk down at jobAge after the ack of a job that runs into its deadline.
// The outcome needs one more sync after its commit, for the fifth signature.
func checkOutcomeTime(t *testing.T, jobAge, syncDuration time.Duration) error {
	const deadlineMs, bound = 25_000, 30 * time.Second
	n := newTestNetwork(t, 8*time.Millisecond)
	ackTime, position := n.now, &n.seats[0].position
	ackClockMs := position.ClockMs
	n.runFor(jobAge)
	n.slowDownDisk(syncDuration)
	for position.ClockMs < ackClockMs+deadlineMs {
		previous := *position
		n.runFor(networkStep)
		require.LessOrEqual(t, position.ClockMs-previous.ClockMs, (position.Index-previous.Index)*uint64(bound.Milliseconds()-deadlineMs))
	}
	require.Greater(t, n.now-ackTime, deadlineMs*time.Millisecond, "time to the deadline with syncs of %v", syncDuration)
	if outcomeTime := n.now - ackTime + syncDuration; outcomeTime >= bound {
		return fmt.Errorf("the outcome takes %v with syncs of %v from %v after the ack", outcomeTime, syncDuration, jobAge)
	}
	return nil
}

func TestDeadlineIsCommittedInTimeAfterRoundsSlowDown(t *testing.T) {
	t.Parallel()
	for _, syncMs := range []time.Duration{550, 700, 1000} {
		require.NoError(t, checkOutcomeTime(t, 0, syncMs*time.Millisecond))
	}
	for _, syncMs := range []time.Duration{1300, 2000, 3000} {
		knownbug.ExpectFailure(t, "H1", checkOutcomeTime(t, 0, syncMs*time.Millisecond))
	}
	knownbug.ExpectFailure(t, "N7-2", checkOutcomeTime(t, 24*time.Second, 1300*time.Millisecond))
}

func TestSlowRoundsLeaveNoAdvanceOnTheLogClock(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 25*time.Millisecond)
	for _, syncMs := range []time.Duration{700, 1000, 1000, 1300, 1900} {
		startTime, startMs := n.now, n.seats[0].position.ClockMs
		n.slowDownDisk(syncMs * time.Millisecond)
		n.runFor(8 * time.Second)
		n.filterEnvelope = nil
		n.runFor(8 * time.Second)
		const toleranceMs = 100
		require.LessOrEqual(t, int64(n.seats[0].position.ClockMs-startMs), (n.now-startTime).Milliseconds()+toleranceMs, "log time with syncs of %d ms", syncMs)
	}
}

func TestOutageAfterSlowRoundsAddsAtMostTheClockLead(t *testing.T) {
	const slowSeat = 4
	for _, outage := range []time.Duration{3 * time.Second, 30 * time.Second} {
		for _, syncMs := range []time.Duration{600, 1000, 1900} {
			n := newTestNetwork(t, 25*time.Millisecond)
			n.slowDownDisk(syncMs * time.Millisecond)
			n.runFor(8 * time.Second)
			n.stopSeats(n.stopped | newSeatSet(slowSeat))
			n.runFor(outage)
			n.filterEnvelope = nil
			n.stopped.remove(slowSeat)
			n.setConnected(slowSeat, true)
			n.requireProgress(5 * time.Second)
			require.LessOrEqual(t, int64(n.seats[0].position.ClockMs), (n.now-outage).Milliseconds()+maxClockLeadMs, "log clock after syncs of %d ms and an outage of %v", syncMs, outage)
		}
	}
}

// No seat sees a disconnection, since all are suspended at once.
func TestSuspensionOfAllSeatsAddsAtMostTheClockLead(t *testing.T) {
	const suspension = 4 * time.Second
	n := newTestNetwork(t, 25*time.Millisecond)
	n.now += suspension
	n.requireProgress(5 * time.Second)
	require.LessOrEqual(t, int64(n.seats[0].position.ClockMs), (n.now-suspension).Milliseconds()+maxClockLeadMs)
}

// stallDisk holds back the messages of seat 4 for one sync of syncDuration, which starts now.
func (n *testNetwork) stallDisk(syncDuration time.Duration) {
	const slowSeat = 4
	syncEndTime := n.now + syncDuration
	n.filterEnvelope = func(source record.Owner, envelope Envelope) bool {
		if source != slowSeat || n.now >= syncEndTime {
			return true
		}
		n.queueEnvelope(source, envelope, syncEndTime-n.now)
		return false
	}
}

func TestLogClockFollowsRealTimeAcrossSingleSlowSyncs(t *testing.T) {
	n := newTestNetwork(t, 25*time.Millisecond)
	n.stopSeats(0b1100000)
	for range 8 {
		n.stallDisk(3 * time.Second)
		n.runFor(3500 * time.Millisecond)
	}
	require.InDelta(t, n.now.Milliseconds(), n.seats[0].position.ClockMs, 500)
}

// checkDeadlineBesideStalls returns an error if the commit of a job's deadline takes 30 s. Two seats are down, and
// a third has one sync of 3 s after each healthyDuration.
func checkDeadlineBesideStalls(t *testing.T, healthyDuration time.Duration) error {
	const deadlineMs, bound, syncDuration = 25_000, 30 * time.Second, 3 * time.Second
	n := newTestNetwork(t, 25*time.Millisecond)
	n.stopSeats(0b1100000)
	n.runFor(time.Second)
	ackTime, position := n.now, &n.seats[0].position
	for ackClockMs := position.ClockMs; position.ClockMs < ackClockMs+deadlineMs; n.runFor(networkStep) {
		require.Less(t, n.now-ackTime, 2*bound, "time to the deadline")
		if (n.now-ackTime)%(syncDuration+healthyDuration) == 0 {
			n.stallDisk(syncDuration)
		}
	}
	if commitTime := n.now - ackTime; commitTime >= bound {
		return fmt.Errorf("the deadline's commit takes %v with %v between syncs of %v", commitTime, healthyDuration, syncDuration)
	}
	return nil
}

func TestDeadlineIsCommittedInTimeBesideAStallingDisk(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkDeadlineBesideStalls(t, 500*time.Millisecond))
	// With less than one round between them, two stalls fall within one commit, and exceed the clock's lead.
	knownbug.ExpectFailure(t, "N7-4", checkDeadlineBesideStalls(t, 20*time.Millisecond))
}

func TestTwoLyingLeadersNeitherHastenNorStopTheLogClock(t *testing.T) {
	for _, liarClockMs := range []uint64{0, 1 << 40} {
		n := newTestNetwork(t, 25*time.Millisecond)
		for _, liar := range n.seats[5:] {
			liar.editHeader = func(header *record.BlockHeader) { header.ClockMs = liarClockMs }
		}
		n.runFor(time.Second)
		require.LessOrEqual(t, int64(n.seats[0].position.ClockMs), n.now.Milliseconds())
		require.Greater(t, int64(n.seats[0].position.ClockMs), n.now.Milliseconds()-200)
	}
}
