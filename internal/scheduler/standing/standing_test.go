package standing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/record"
)

// addMisses counts missCount misses of owner in row 0.
func addMisses(m *standing.Matrix, owner record.Owner, missCount int) {
	for range missCount {
		m.CountMiss(0, owner, 250)
	}
	m.Update()
}

func TestOnlyTheWorstTwoOwnersAreSuspect(t *testing.T) {
	var m standing.Matrix
	addMisses(&m, 1, 10)
	addMisses(&m, 2, 20)
	addMisses(&m, 3, 9)
	require.Equal(t, []bool{true, true, false}, []bool{m.IsSuspect(0, 1), m.IsSuspect(0, 2), m.IsSuspect(0, 3)})
	addMisses(&m, 3, 11)
	require.Equal(t, []bool{false, true, true}, []bool{m.IsSuspect(0, 1), m.IsSuspect(0, 2), m.IsSuspect(0, 3)})
	require.False(t, m.IsWidelySuspect(2))
}

func TestThresholdFollowsTheJobRate(t *testing.T) {
	for voteCount, isSuspect := range map[int]bool{700: true, 7000: false} {
		var m standing.Matrix
		for range voteCount {
			m.CountVote(0, 1, 250, false)
		}
		addMisses(&m, 1, 200)
		require.Equal(t, isSuspect, m.IsSuspect(0, 1), "%d votes a second", voteCount)
	}
}

func TestTimeReleasesASuspect(t *testing.T) {
	var m standing.Matrix
	addMisses(&m, 1, 80)
	secondCount := 0
	for ; m.IsSuspect(0, 1) && secondCount < 1000; secondCount++ {
		m.AdvanceSecond()
		m.Update()
	}
	require.InDelta(t, 122, secondCount, 2)
}

func TestLateVotesMakeNoSuspect(t *testing.T) {
	var m standing.Matrix
	for range 1000 {
		m.CountLate(0, 1, 250)
	}
	m.Update()
	require.Positive(t, m.ExcessesMs[0][1])
	require.False(t, m.IsSuspect(0, 1))
}

// computeKeptPercent gives owner 0 100 runs a second from each device owner. It misses missCount of those of the first rowCount.
func computeKeptPercent(secondCount, missCount int, rowCount record.Owner) int64 {
	return runDeliveries(new(standing.Matrix), secondCount, missCount, rowCount)
}

// runDeliveries is computeKeptPercent with the earlier counts of m.
func runDeliveries(m *standing.Matrix, secondCount, missCount int, rowCount record.Owner) int64 {
	for range secondCount {
		for deviceOwner := range record.Owner(record.OwnerCount) {
			for index := range 100 {
				if index < missCount && deviceOwner < rowCount {
					m.CountMiss(deviceOwner, 0, 250)
				} else {
					m.CountVote(deviceOwner, 0, 250, false)
				}
			}
		}
		m.AdvanceSecond()
	}
	return m.GetKeptPercent(0)
}

func TestMissedWorkLowersTheWeightOverMinutes(t *testing.T) {
	for missCount, expected := range map[int][2]float64{0: {100, 100}, 1: {99, 76}, 3: {97, 51}, 100: {92, 1}} {
		require.InDelta(t, expected[0], computeKeptPercent(10, missCount, record.OwnerCount), 1, "%d%% of misses for 10 s", missCount)
		m := new(standing.Matrix)
		require.InDelta(t, expected[1], runDeliveries(m, 1200, missCount, record.OwnerCount), 1, "%d%% of misses for 20 minutes", missCount)
		require.GreaterOrEqual(t, runDeliveries(m, 1200, 0, 0), int64(99), "20 minutes after %d%% of misses", missCount)
	}
}

func TestTwoDeviceOwnersCannotLowerAWeight(t *testing.T) {
	require.EqualValues(t, 100, computeKeptPercent(600, 100, record.MaxFaultyOwners))
	require.Less(t, computeKeptPercent(600, 100, record.MaxFaultyOwners+1), int64(5))
}

// The costliest twentieth of the runs has over a quarter of the cost.
func TestWithholdingOnlyCostlyRunsMakesASuspect(t *testing.T) {
	var m standing.Matrix
	for range 50 {
		m.CountMiss(0, 1, 1500)
		for range 19 {
			m.CountVote(0, 1, 180, false)
		}
	}
	m.Update()
	require.True(t, m.IsSuspect(0, 1))
}
