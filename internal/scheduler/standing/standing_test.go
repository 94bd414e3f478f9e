package standing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/record"
)

var noSilentOwners = new([record.OwnerCount]bool)

func addMisses(row *standing.Row, owner record.Owner, missCount int) {
	for range missCount {
		row.ObserveMiss(owner)
	}
	row.Update(noSilentOwners)
}

func TestOnlyTheWorstTwoOwnersAreSuspect(t *testing.T) {
	var row standing.Row
	addMisses(&row, 1, 10)
	addMisses(&row, 2, 20)
	addMisses(&row, 3, 9)
	require.Equal(t, []bool{true, true, false}, []bool{row.IsSuspect(1), row.IsSuspect(2), row.IsSuspect(3)})
	addMisses(&row, 3, 11)
	require.Equal(t, []bool{false, true, true}, []bool{row.IsSuspect(1), row.IsSuspect(2), row.IsSuspect(3)})
}

func TestThresholdFollowsTheJobRate(t *testing.T) {
	for jobCount, isSuspect := range map[int]bool{700: true, 7000: false} {
		var row standing.Row
		for range jobCount {
			row.CountJob()
		}
		addMisses(&row, 1, 200)
		require.Equal(t, isSuspect, row.IsSuspect(1), "%d jobs a second", jobCount)
	}
}

func TestTimeReleasesASuspect(t *testing.T) {
	var row standing.Row
	addMisses(&row, 1, 80)
	secondCount := 0
	for ; row.IsSuspect(1) && secondCount < 1000; secondCount++ {
		row.AdvanceSecond()
		row.Update(noSilentOwners)
	}
	require.InDelta(t, 170, secondCount, 2)
}

func TestTwoOwnersCannotLoosenTheTimers(t *testing.T) {
	var row standing.Row
	expectedMs := row.GetSlackMs(200)
	for owner := range record.Owner(record.OwnerCount/2 + 1) {
		require.Equal(t, expectedMs, row.GetOwnerSlackMs(6, 200))
		require.LessOrEqual(t, row.GetOwnerSlackMs(0, 200), 2*expectedMs)
		for range 100 {
			row.ObserveVote(owner, 200, 300)
		}
		row.Update(noSilentOwners)
		require.False(t, row.IsSuspect(owner), "late votes alone make no owner suspect")
	}
	require.Greater(t, row.GetSlackMs(200), int64(300))
}
