package admission_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// runDeliveries has owner 0's workers miss missPercent of the work of rowCount device owners. It returns the percentage
// of its weight that owner 0 keeps.
func (f *fixture) runDeliveries(secondCount, rowCount int, missPercent int64) float64 {
	const costPerSecondMs = 100_000
	for range secondCount {
		for deviceOwner := range record.Owner(record.OwnerCount) {
			var missedMs int64
			if int(deviceOwner) < rowCount {
				missedMs = costPerSecondMs * missPercent / 100
			}
			f.Owners[0].Delivery.CountMiss(deviceOwner, missedMs)
			f.Owners[0].Delivery.CountVote(deviceOwner, costPerSecondMs-missedMs)
		}
		f.AdvanceClock(1000, 1)
	}
	return 100 * float64(f.GetWorkerWeight(0, 2)) / float64(f.GetWorkerWeight(1, 2))
}

func TestMissedWorkLowersTheWeightOverMinutes(t *testing.T) {
	for missPercent, expectedPercent := range map[int64]float64{0: 100, 1: 76, 3: 51, 100: 1} {
		f := newFixture()
		require.GreaterOrEqual(t, f.runDeliveries(10, record.OwnerCount, missPercent), 92.0)
		require.InDelta(t, expectedPercent, f.runDeliveries(900, record.OwnerCount, missPercent), 1)
		require.GreaterOrEqual(t, f.runDeliveries(1200, 0, 0), 99.0)
	}
}

func TestTwoDeviceOwnersCannotLowerAWeight(t *testing.T) {
	require.InDelta(t, 100, newFixture().runDeliveries(900, record.MaxFaultyOwners, 100), 0)
	require.Less(t, newFixture().runDeliveries(900, record.MaxFaultyOwners+1, 100), 5.0)
}
