package admission_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	capacity = admission.Capacity{OwnerSlots: 100, Slots: 700, SlowdownPercent: 100, CostPerSecondMs: 700_000 / record.VoteQuorum}
	job      = admission.Work{JobCount: 1, CostMs: 250, InputBytes: 1000}
)

// fixture has equal shares, and counts each admitted job as the scheduler does.
type fixture struct {
	admission.Accounts
	loads fleet.Loads
}

func newFixture() *fixture {
	f := new(fixture)
	for index := range f.Owners {
		f.Owners[index].Share = 1
	}
	f.updateRates()
	return f
}

func (f *fixture) updateRates() { f.Update(capacity, new([record.OwnerCount]bool)) }

// fillQuota admits jobs of owner until one is refused or 100,000 are open, and returns their sum.
func (f *fixture) fillQuota(owner record.Owner, work admission.Work, usesOneDevice bool) (sum admission.Work) {
	account := &f.Owners[owner]
	for range 100_000 {
		f.updateRates()
		query := admission.Query{Owner: owner, Loads: f.loads}
		if usesOneDevice {
			query.Device = sum
		}
		if _, admitted := f.Check(&query); !admitted {
			break
		}
		f.loads[account.GetClass()].Add(fleet.Load{RunCount: record.VoteQuorum, CostMs: record.VoteQuorum * work.CostMs})
		account.ChargeJob(work.CostMs)
		account.Open, sum = account.Open.Add(work), sum.Add(work)
	}
	return sum
}

func TestOpenWorkIsBoundedAndEveryOwnerKeepsItsReserve(t *testing.T) {
	f := newFixture()
	var totalCostMs int64
	for owner := range record.Owner(record.OwnerCount) {
		costMs := f.fillQuota(owner, job, false).CostMs
		require.GreaterOrEqual(t, costMs, 3*capacity.CostPerSecondMs/record.OwnerCount, "3 s of owner %d's share", owner)
		totalCostMs += costMs
	}
	require.Less(t, totalCostMs/capacity.OwnerSlots, int64(10_500), "time that three owners need for all open work")
	var violation error
	if drainMs := totalCostMs / capacity.OwnerSlots; drainMs >= 8500 {
		violation = fmt.Errorf("three owners need %d ms for all open work, expected less than 8500", drainMs)
	}
	knownbug.ExpectFailure(t, "T4", violation)
	retryAfterMs, _ := f.Check(&admission.Query{Loads: f.loads})
	smallerRetryAfterMs, _ := f.Check(&admission.Query{Owner: 6, Loads: f.loads})
	require.Greater(t, retryAfterMs, smallerRetryAfterMs)
}

func TestEachDimensionIsBounded(t *testing.T) {
	require.Less(t, newFixture().fillQuota(0, admission.Work{JobCount: 1}, false).JobCount, int64(5000))
	require.LessOrEqual(t, newFixture().fillQuota(0, admission.Work{JobCount: 1, InputBytes: 16 << 20}, false).InputBytes, capacity.Slots*(4<<20))
}

func TestOneDeviceLeavesRoomForTheOthers(t *testing.T) {
	f := newFixture()
	flooded := f.fillQuota(0, job, true)
	require.Greater(t, f.fillQuota(0, job, false).JobCount, flooded.JobCount/5)
}

func TestStalledWorkCountsAgainstItsOwnerAlone(t *testing.T) {
	f := newFixture()
	expected := f.fillQuota(0, job, false)
	f.Owners[0].Stalled, f.loads = expected, fleet.Loads{}
	require.InDelta(t, max(3*capacity.CostPerSecondMs/record.OwnerCount-expected.CostMs/3, 0), new(*f).fillQuota(0, job, false).CostMs, float64(job.CostMs),
		"an owner that lacks inputs gets only the rest of its reserve")
	require.Equal(t, expected, f.fillQuota(1, job, false))
}

func TestFullPoolLeavesAnOwnerItsFairPart(t *testing.T) {
	f := newFixture()
	f.fillQuota(0, job, false)
	require.InDelta(t, 1500*capacity.Slots/2/record.VoteQuorum, f.fillQuota(1, job, false).CostMs, float64(job.CostMs), "1.5 s for half of the slots")
}

func TestBorrowedJobsAreBoundedByTheSlots(t *testing.T) {
	for _, costMs := range []int64{50, 100} {
		f := newFixture()
		f.fillQuota(0, admission.Work{JobCount: 1, CostMs: costMs}, false)
		require.LessOrEqual(t, f.loads[priority.Borrowed].RunCount, record.VoteQuorum*capacity.Slots)
	}
}

func TestPenaltyExpires(t *testing.T) {
	f := newFixture()
	expected := new(*f).fillQuota(0, job, false)
	f.Owners[0].Penalize()
	f.updateRates()
	require.Equal(t, priority.Penalized, f.Owners[0].GetClass())
	require.LessOrEqual(t, record.VoteQuorum*new(*f).fillQuota(0, job, false).CostMs, 1500*capacity.Slots/5, "a fifth of the pool")
	f.AdvanceClock(60_000, 60)
	f.updateRates()
	require.Equal(t, expected, f.fillQuota(0, job, false))
}

func TestEntrySeatRefusesBeforeTheLog(t *testing.T) {
	for _, costMs := range []int64{0, 50, 250, 2000} {
		work := admission.Work{JobCount: 1, CostMs: costMs, InputBytes: 1000}
		full := newFixture().fillQuota(0, work, false)
		_, admitted := newFixture().Check(&admission.Query{Pending: &[record.OwnerCount]admission.Work{full.Subtract(work)}})
		require.False(t, admitted, "%d jobs of %d ms", full.JobCount, costMs)
	}
}
