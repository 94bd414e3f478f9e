package slots_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/worker/slots"
	"github.com/kaldmark-port/tallyport/record"
)

func TestSlowRunsOfTwoOwnersAreCappedByTheOthers(t *testing.T) {
	for slowOwnerCount, isCapped := range map[record.Owner]bool{1: true, 2: true, 3: false} {
		f := newFixture(4)
		for owner := range slowOwnerCount {
			f.pushRuns(1, owner, priority.Guaranteed)
		}
		f.now += 20 * time.Second
		f.completeRunAfter(f.pushRuns(1, 6, priority.Guaranteed), time.Second)
		require.Equal(t, isCapped, f.GetSlowdownPercent() <= 400, "slowdown of %d%% with %d slow owners", f.GetSlowdownPercent(), slowOwnerCount)
	}
}

// newSlowFixture has just completed a run in nine times its cost.
func newSlowFixture(t *testing.T) *fixture {
	f := newFixture(1)
	require.True(t, f.completeRunAfter(f.pushRuns(1, 0, priority.Guaranteed), 9*time.Second))
	return f
}

// pushEstimatedRun adds a run of a user's kernel with a cost of 1 s.
func (f *fixture) pushEstimatedRun() run {
	f.lastID++
	added := run{id: f.lastID}
	f.Push(slots.Entry[run]{Run: added, Cost: time.Second, IsCostEstimated: true, AssignedAt: f.now})
	f.scheduleRuns()
	return added
}

func TestTimelyEstimatedRunDiscardsOnlyOldSamples(t *testing.T) {
	f := newSlowFixture(t)
	require.False(t, f.completeRunAfter(f.pushEstimatedRun(), time.Second), "the samples are recent")
	require.False(t, f.completeRunAfter(f.pushEstimatedRun(), 8*time.Second), "the run confirms the samples")
	require.True(t, f.completeRunAfter(f.pushEstimatedRun(), 1100*time.Millisecond))
	require.Zero(t, f.GetSlowdownPercent())
	require.False(t, f.completeRunAfter(f.pushEstimatedRun(), 8*time.Second), "an estimated run is no sample")
}

func TestSamplesExpireWhileOnlyEstimatedRunsHoldSlots(t *testing.T) {
	f := newSlowFixture(t)
	f.now += 115 * time.Second
	require.False(t, f.UpdateSlowdown(f.now))
	f.now += 5 * time.Second
	f.pushEstimatedRun()
	f.now += time.Second
	require.True(t, f.UpdateSlowdown(f.now))
	require.Zero(t, f.GetSlowdownPercent())
}

func TestSamplesDoNotExpireDuringAMeasuredRun(t *testing.T) {
	f := newSlowFixture(t)
	f.now += 119 * time.Second
	f.pushRuns(1, 0, priority.Guaranteed)
	f.now += 2 * time.Second
	require.False(t, f.UpdateSlowdown(f.now))
}
