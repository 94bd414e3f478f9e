package admission_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	capacity = admission.Capacity{OwnerSlots: 100, Slots: 700, SlowdownPercent: 100, CostPerSecondMs: 700_000 / record.VoteQuorum}
	job      = admission.NewWork(250, 1000)
)

// fixture has equal shares, and counts each admitted job as the scheduler does.
type fixture struct {
	admission.Accounts
	jobCounts [priority.ClassCount]int64
}

func newFixture() *fixture {
	f := new(fixture)
	for index := range f.Owners {
		f.Owners[index].Weight = 100
	}
	return f
}

// fillWindow admits jobs of owner until one is refused or 100,000 are open, and returns their sum.
func (f *fixture) fillWindow(owner record.Owner, work admission.Work, usesOneDevice bool) (sum admission.Work) {
	account := &f.Owners[owner]
	for range 100_000 {
		f.Update(capacity)
		query := admission.Query{Owner: owner, Job: work}
		if usesOneDevice {
			query.Device = sum
		}
		if !f.Fits(&query) {
			break
		}
		f.jobCounts[account.GetClass()]++
		account.ChargeJob(work.CostMs)
		account.Open, sum = account.Open.Add(work), sum.Add(work)
	}
	return sum
}

func TestOpenWorkIsBoundedAndEveryOwnerKeepsItsReserve(t *testing.T) {
	f := newFixture()
	var totalCostMs int64
	for owner := range record.Owner(record.OwnerCount) {
		costMs := f.fillWindow(owner, job, false).CostMs
		require.GreaterOrEqual(t, costMs, 6*capacity.CostPerSecondMs/record.OwnerCount, "6 s of owner %d's share", owner)
		totalCostMs += costMs
	}
	require.Less(t, totalCostMs/capacity.CostPerSecondMs, int64(13), "seconds that the fleet needs for all open work")
	require.Greater(t, f.GetRetryAfterMs(0), f.GetRetryAfterMs(6))
}

func TestEachDimensionIsBounded(t *testing.T) {
	require.Less(t, newFixture().fillWindow(0, admission.NewWork(0, 0), false).JobCount, int64(34_000))
	require.LessOrEqual(t, newFixture().fillWindow(0, admission.NewWork(0, 16<<20), false).InputBytes, capacity.Slots*(4<<20))
}

func TestFloodOfLargeInputsLeavesEveryOwnerItsShare(t *testing.T) {
	f := newFixture()
	for owner := range record.Owner(record.OwnerCount) {
		require.GreaterOrEqual(t, f.fillWindow(owner, admission.NewWork(50, 16<<20), false).InputBytes, capacity.Slots*(4<<20)/record.OwnerCount)
	}
}

func TestOneDeviceLeavesRoomForTheOthers(t *testing.T) {
	f := newFixture()
	flooded := f.fillWindow(0, job, true)
	require.Greater(t, f.fillWindow(0, job, false).JobCount, flooded.JobCount/5)
}

func TestBorrowedJobsAreBoundedByTheSlots(t *testing.T) {
	for _, costMs := range []int64{50, 100} {
		f := newFixture()
		f.fillWindow(0, admission.NewWork(costMs, 0), false)
		require.LessOrEqual(t, f.jobCounts[priority.Borrowed], capacity.Slots)
	}
}

func TestPenaltyExpires(t *testing.T) {
	f := newFixture()
	expected := new(*f).fillWindow(0, job, false)
	f.Owners[0].Penalize()
	f.Update(capacity)
	require.Equal(t, priority.Penalized, f.Owners[0].GetClass())
	require.LessOrEqual(t, record.VoteQuorum*new(*f).fillWindow(0, job, false).CostMs, 1500*capacity.Slots/5)
	f.AdvanceClock(60_000)
	require.Equal(t, expected, f.fillWindow(0, job, false))
}

func TestEntrySeatRefusesBeforeTheLog(t *testing.T) {
	for _, costMs := range []int64{0, 50, 250, 2000} {
		work, f := admission.NewWork(costMs, 1000), newFixture()
		full := newFixture().fillWindow(0, work, false)
		f.Update(capacity)
		require.False(t, f.Fits(&admission.Query{Job: work, Pending: &[record.OwnerCount]admission.Work{full.Subtract(work)}}), "%d jobs of %d ms", full.JobCount, costMs)
	}
}
