package admission_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	capacity = admission.Capacity{Fleet: admission.Fleet{OwnerSlots: 100}, CostPercent: 100}
	job      = admission.Work{JobCount: 1, CostMs: 250, InputBytes: 1000}
)

// fillAllowance admits jobs of owner until one is refused, and returns their sum. With oneDevice they
// all come from one device.
func fillAllowance(accounts *admission.Accounts, owner record.Owner, work admission.Work, oneDevice bool) (sum admission.Work) {
	for {
		query := admission.Query{Owner: owner}
		if oneDevice {
			query.Device = sum
		}
		if _, admitted := accounts.Check(capacity, query); !admitted {
			return sum
		}
		accounts[owner].Open, sum = accounts[owner].Open.Add(work), sum.Add(work)
	}
}

func TestOpenWorkIsBoundedAndEveryOwnerKeepsItsReserve(t *testing.T) {
	var accounts admission.Accounts
	var totalCostMs int64
	for owner := range record.Owner(record.OwnerCount) {
		costMs := fillAllowance(&accounts, owner, job, false).CostMs
		require.GreaterOrEqual(t, costMs, 375*capacity.OwnerSlots)
		if owner == record.MaxFaultyOwners {
			require.Greater(t, costMs, 1100*capacity.OwnerSlots, "two floods must leave room for the busiest owner")
		}
		totalCostMs += costMs
	}
	require.Less(t, totalCostMs/capacity.OwnerSlots, int64(8500), "time that three owners need for all open work")
	retryAfterMs, _ := accounts.Check(capacity, admission.Query{})
	smallerRetryAfterMs, _ := accounts.Check(capacity, admission.Query{Owner: 6})
	require.Greater(t, retryAfterMs, smallerRetryAfterMs)
}

func TestEachDimensionIsBounded(t *testing.T) {
	require.Less(t, fillAllowance(new(admission.Accounts), 0, admission.Work{JobCount: 1}, false).JobCount, int64(5000))
	require.Less(t, fillAllowance(new(admission.Accounts), 0, admission.Work{JobCount: 1, InputBytes: 16 << 20}, false).InputBytes, int64(2<<30))
}

func TestOneDeviceLeavesRoomForTheOthers(t *testing.T) {
	var accounts admission.Accounts
	flooded := fillAllowance(&accounts, 0, job, true)
	require.Greater(t, fillAllowance(&accounts, 0, job, false).JobCount, flooded.JobCount/5)
}

func TestStalledWorkCountsAgainstItsOwnerAlone(t *testing.T) {
	var accounts admission.Accounts
	expected := fillAllowance(&accounts, 0, job, false)
	accounts[0].Stalled = expected
	require.Equal(t, expected, fillAllowance(&accounts, 1, job, false))
	require.InDelta(t, 375*capacity.OwnerSlots, fillAllowance(&accounts, 0, job, false).CostMs, float64(job.CostMs))
}

func TestFailedWorkDecays(t *testing.T) {
	expected := fillAllowance(new(admission.Accounts), 0, job, false)
	accounts := admission.Accounts{{Failed: expected}}
	require.Less(t, fillAllowance(&accounts, 0, job, false).JobCount, expected.JobCount/5)
	for range 600 {
		accounts.AdvanceSecond(capacity.Fleet)
	}
	accounts[0].Open = admission.Work{}
	require.Equal(t, expected, fillAllowance(&accounts, 0, job, false))
}

func TestEntrySeatRefusesBeforeTheLog(t *testing.T) {
	full := fillAllowance(new(admission.Accounts), 0, job, false)
	_, admitted := new(admission.Accounts).Check(capacity, admission.Query{Pending: &[record.OwnerCount]admission.Work{full.Subtract(job)}})
	require.False(t, admitted)
}
