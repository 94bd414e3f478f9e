package relay

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// All messages wait for one processor, which also pauses at random. The surge is three times what it can take.
func TestWorkForEachJobDoesNotGrowInOverload(t *testing.T) {
	const messageCost, messagesPerJob, count = 200 * time.Microsecond, 5, 9000
	const capacityDuration = count * messagesPerJob * messageCost
	for seed := range uint64(2) {
		p := newPort(t, seed)
		p.messageCost = messageCost
		for index := range count {
			p.schedule(time.Duration(index)*capacityDuration/count/3, func() { p.submit(strconv.Itoa(p.random.IntN(200)), 0) })
		}
		var pausedDuration time.Duration
		for at := time.Duration(0); at < capacityDuration; at += 300 * time.Millisecond {
			pause := time.Duration(p.random.IntN(60)) * time.Millisecond
			pausedDuration += pause
			p.schedule(at, func() { p.busyUntil = max(p.busyUntil, p.now) + pause })
		}
		p.schedule(capacityDuration/3, func() { require.True(t, p.relay.IsBacklogFull() && p.relay.IsBacklogMoving(p.now)) })
		startAt := p.now
		require.Equal(t, count, len(p.runUntilIdle()))
		require.Less(t, p.messageCount, count*messagesPerJob*21/20)
		for _, j := range p.submitted {
			require.Less(t, j.answeredAt-startAt, (capacityDuration+pausedDuration)*21/20)
		}
	}
}

func TestWaitingJobsAreRefusedOnceTheLogHasStopped(t *testing.T) {
	p := newPort(t, 1)
	for index := range p.seats {
		p.seats[index].isSilent = true
	}
	for index := range jobCount {
		p.schedule(time.Duration(index)*10*time.Millisecond, func() {
			p.submit(strconv.Itoa(index), 0)
			require.False(t, p.relay.IsBacklogMoving(p.now))
		})
	}
	require.Empty(t, p.runUntilIdle())
	require.Less(t, p.offerCount, jobCount)
	for _, j := range p.submitted {
		require.Equal(t, refusedOnly, j.answers)
		require.Less(t, j.answeredAt-j.submittedAt, 2*batchLifetime+maxTimelyLatency)
	}
}

// The log takes nothing, and a job comes every 51 ms. Five enter the window before the first one is late.
func TestRelaysOfALargeFleetDivideTheWindow(t *testing.T) {
	for expectedCount, upCounts := range map[int][record.OwnerCount]int{
		30: {5, 5, 5, 5, 5, 1000, 1000},
		8:  {35, 35, 34, 34, 34, 34, 34},
		5:  {143, 143, 143, 143, 143, 0, 0},
	} {
		p := newPort(t, 1)
		p.relay.Directory.upCounts = upCounts
		for index := range p.seats {
			p.seats[index].isSilent = true
		}
		for index := range 30 {
			p.schedule(time.Duration(index)*51*time.Millisecond, func() { p.submit(strconv.Itoa(index), 0) })
		}
		windowCount := 0
		p.schedule(1600*time.Millisecond, func() { windowCount = p.relay.backlog.windowCount })
		p.runUntilIdle()
		require.Equal(t, expectedCount, windowCount)
	}
}
