package admission_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	idleFleet      = admission.Fleet{OwnerSlots: 100, FreeSlots: 500, CostPerSecondMs: 233_000}
	congestedFleet = admission.Fleet{OwnerSlots: 100, FreeSlots: -700, CostPerSecondMs: 233_000}
)

// simulateSeconds admits and certifies costsMs of each owner in each second, in 10 steps.
func simulateSeconds(accounts *admission.Accounts, fleet admission.Fleet, secondCount int, costsMs ...int64) {
	for step := range 10 * secondCount {
		for owner, costMs := range costsMs {
			accounts[owner].CountAdmitted(costMs / 10)
			accounts[owner].CountCertified(costMs / 10)
		}
		accounts.AdvanceThrottles(fleet, 100)
		if step%10 == 9 {
			accounts.AdvanceSecond(fleet)
		}
	}
}

func isAdmitted(accounts *admission.Accounts, fleet admission.Fleet, owner record.Owner) bool {
	_, admitted := accounts.Check(admission.Capacity{Fleet: fleet, CostPercent: 100}, admission.Query{Owner: owner})
	return admitted
}

func TestThrottleFollowsTheFlood(t *testing.T) {
	var accounts admission.Accounts
	simulateSeconds(&accounts, idleFleet, 5, 90_000, 9000, 9000, 9000, 9000)
	simulateSeconds(&accounts, idleFleet, 1, 90_000, 90_000, 9000, 9000, 9000)
	require.False(t, accounts[1].IsThrottled(), "a surge into free slots")

	simulateSeconds(&accounts, congestedFleet, 40, 135_000, 90_000, 9000, 9000, 9000)
	require.False(t, accounts[0].IsThrottled(), "1.5 times the steady rate")
	require.True(t, accounts[1].IsThrottled())
	require.True(t, isAdmitted(&accounts, congestedFleet, 0))
	require.False(t, isAdmitted(&accounts, congestedFleet, 1))
	require.True(t, isAdmitted(&accounts, idleFleet, 1))

	simulateSeconds(&accounts, idleFleet, 30, 90_000, 9000, 9000, 9000, 9000)
	require.False(t, accounts[1].IsThrottled())
}

func TestTwoOwnersCannotEnforceAThrottle(t *testing.T) {
	var accounts admission.Accounts
	simulateSeconds(&accounts, congestedFleet, 2, 200_000, 9000, 9000)
	require.True(t, accounts[0].IsThrottled())
	require.True(t, isAdmitted(&accounts, congestedFleet, 0))
	accounts[3].CountCertified(250)
	require.False(t, isAdmitted(&accounts, congestedFleet, 0))
}

func TestWindowFollowsTheCertifiedCost(t *testing.T) {
	slowCapacity := admission.Capacity{Fleet: idleFleet, CostPercent: 100, SlowCostMs: 2000}
	fillWindow := func(accounts *admission.Accounts, owner record.Owner) int64 {
		for range 1000 {
			if _, admitted := accounts.Check(slowCapacity, admission.Query{Owner: owner}); admitted {
				accounts[owner].Open = accounts[owner].Open.Add(job)
			}
		}
		return accounts[owner].Open.JobCount
	}
	var accounts admission.Accounts
	// Transit included, owner 0 has the speed of about two jobs at a time, which 12 jobs of 2 s would share for 12 s.
	simulateSeconds(&accounts, idleFleet, 60, 2250)
	var jobCounts []int64
	for owner := range record.Owner(record.OwnerCount) {
		jobCounts = append(jobCounts, fillWindow(&accounts, owner))
	}
	require.InDelta(t, 12, jobCounts[0], 1)
	require.Equal(t, []int64{1, 1, 1, 1, 0, 0}, jobCounts[1:])
}
