package standing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/record"
)

func addMisses(row *standing.Row, owner record.Owner, missCount int) bool {
	for range missCount {
		row.ObserveMiss(owner)
	}
	return row.Update()
}

func newWarmRow(elapsedMs int64) *standing.Row {
	row := new(standing.Row)
	for !row.IsWarm() {
		row.ObserveRunTime(200, elapsedMs)
	}
	return row
}

func TestThirdOwnerNeedsTwiceTheScore(t *testing.T) {
	var row standing.Row
	require.False(t, addMisses(&row, 1, 39))
	require.True(t, addMisses(&row, 1, 11))
	require.True(t, addMisses(&row, 2, 70))
	require.False(t, addMisses(&row, 3, 99))
	require.True(t, addMisses(&row, 3, 1))
	require.Equal(t, []bool{false, true, true}, []bool{row.IsSuspect(1), row.IsSuspect(2), row.IsSuspect(3)})
}

func TestThresholdFollowsTheJobRate(t *testing.T) {
	var row standing.Row
	for range 7000 {
		row.CountJob()
	}
	require.False(t, addMisses(&row, 1, 1499))
	require.True(t, addMisses(&row, 1, 1))
}

func TestOnlyTimeReleasesASuspect(t *testing.T) {
	var row standing.Row
	addMisses(&row, 1, 80)
	require.Equal(t, int64(standing.LastResortPenaltyMs), row.GetPenaltyMs(1, 100))
	for range 10_000 {
		row.ObserveTimelyVote(1, false)
	}
	require.Less(t, row.GetPenaltyMs(1, 100), int64(100), "a suspect that behaves is better than a long queue")
	secondCount := 0
	for ; row.IsSuspect(1); secondCount++ {
		row.AdvanceSecond()
		row.Update()
	}
	require.InDelta(t, 120, secondCount, 2)
}

func TestTwoOwnersCannotLoosenTheTimers(t *testing.T) {
	row := newWarmRow(225)
	expected := row.GetTiming(200)
	for owner := range record.Owner(record.OwnerCount/2 + 1) {
		require.Equal(t, expected, row.GetTiming(200))
		for range 100 {
			row.ObserveLateness(owner, 200, 300)
		}
		row.Update()
	}
	require.Greater(t, row.GetTiming(200).SlackMs, int64(300))
}

func TestSlowdownScalesTheTimers(t *testing.T) {
	row := newWarmRow(625)
	require.InDelta(t, 300, row.GetSlowdownPercent(), 1)
	require.InDelta(t, 3025, row.GetTiming(1000).RunMs, 10)
}
