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
		accounts.AdvanceThrottles(fleet, 100, 0)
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

func TestOwnerMakesUpOnlyWhatItHasMissed(t *testing.T) {
	isThrottledAfter := func(heldUpSeconds int) bool {
		var accounts admission.Accounts
		simulateSeconds(&accounts, idleFleet, 5, 60_000, 18_000, 18_000, 18_000, 18_000)
		simulateSeconds(&accounts, idleFleet, heldUpSeconds, 0, 18_000, 18_000, 18_000, 18_000)
		accounts[0].CountAdmitted(120_000)
		accounts.AdvanceThrottles(congestedFleet, 10, 10)
		return accounts[0].IsThrottled()
	}
	require.False(t, isThrottledAfter(2))
	require.True(t, isThrottledAfter(0))
}

func TestProvenFaultLimitsABacklogToTheHeadroom(t *testing.T) {
	// Owner 0 asks for more than the others leave of 80% of the fleet, and less than they leave of 95%.
	isBacklogAdmitted := func(isFaulty bool) bool {
		var accounts admission.Accounts
		simulateSeconds(&accounts, idleFleet, 5, 30_000, 18_000, 18_000, 18_000, 18_000)
		simulateSeconds(&accounts, congestedFleet, 1, 400_000, 18_000, 18_000, 18_000, 18_000)
		if isFaulty {
			accounts[0].CountProvenFault()
		}
		simulateSeconds(&accounts, congestedFleet, 15, 105_000, 18_000, 18_000, 18_000, 18_000)
		require.True(t, accounts[0].IsThrottled())
		return isAdmitted(&accounts, congestedFleet, 0)
	}
	require.True(t, isBacklogAdmitted(false))
	require.False(t, isBacklogAdmitted(true))
}

func TestLoadThatStartsWithAFloodIsNotThrottled(t *testing.T) {
	var accounts admission.Accounts
	// The steady rates are learned only at the end of the second.
	for range 95 {
		for owner, costMs := range []int64{900, 200, 10_000, 200, 200, 10_000, 200} {
			accounts[owner].CountAdmitted(costMs)
		}
		accounts.AdvanceThrottles(congestedFleet, 10, 0)
	}
	require.False(t, accounts[0].IsThrottled())
	require.True(t, accounts[2].IsThrottled())
}

func TestJobsWithoutInputClaimNoUnusedCapacity(t *testing.T) {
	isBacklogAdmitted := func(stalled admission.Work) bool {
		var accounts admission.Accounts
		simulateSeconds(&accounts, congestedFleet, 1, 400_000, 400_000, 400_000)
		for _, owner := range []record.Owner{1, 2} {
			accounts[owner].Open, accounts[owner].Stalled = stalled, stalled
		}
		simulateSeconds(&accounts, congestedFleet, 10, 90_000, 50_000, 50_000, 10_000, 10_000, 10_000)
		require.True(t, accounts[0].IsThrottled())
		return isAdmitted(&accounts, congestedFleet, 0)
	}
	require.False(t, isBacklogAdmitted(admission.Work{}))
	require.True(t, isBacklogAdmitted(job))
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

func TestStalledCostEstablishesNoRate(t *testing.T) {
	isSteadyRateAdmitted := func(stalledCostMs int64) bool {
		var accounts admission.Accounts
		simulateSeconds(&accounts, idleFleet, 60, 20_000, 30_000, 30_000, 30_000, 30_000)
		for second := range 40 {
			accounts[0].CountAdmitted(30_000)
			if second == 30 {
				accounts[0].Open.CostMs, accounts[0].Stalled.CostMs = stalledCostMs, stalledCostMs
			}
			simulateSeconds(&accounts, idleFleet, 1, 20_000, 30_000, 30_000, 30_000, 30_000)
		}
		accounts[0].CountAdmitted(30_000)
		return isAdmitted(&accounts, congestedFleet, 0)
	}
	require.True(t, isSteadyRateAdmitted(60_000), "a few offline devices")
	require.False(t, isSteadyRateAdmitted(200_000))
}
