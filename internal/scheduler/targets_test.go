package scheduler_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/record"
)

// forEachShares runs test with shares that match the traffic, and with equal ones, which put owner 0 beyond its share.
func forEachShares(t *testing.T, test func(t *testing.T, shares [record.OwnerCount]uint32)) {
	t.Parallel()
	for name, shares := range map[string][record.OwnerCount]uint32{"port_shares": portShares, "equal_shares": equalShares} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, shares)
		})
	}
}

func runWithShares(t *testing.T, shares [record.OwnerCount]uint32, s scenario) *report {
	s.shares = shares
	return runModel(t, s)
}

// One owner offers 1,000 jobs/s (68% of capacity). The others' load rises from 6% to 60% between 60 and 120 s.
// The honest tail from 140 s on must not suffer from that owner's earlier start.
func TestFloodThatPrecedesTheHonestLoad(t *testing.T) {
	forEachShares(t, func(t *testing.T, shares [record.OwnerCount]uint32) {
		s := newSteadyScenario(70, 16, 180_000, 0)
		s.deviceCount = 7000
		s.getRate = func(nowMs int) float64 {
			return min(max(float64(nowMs-60_000)/60_000, 0.1), 1) * 0.6 * computeCapacity(70, 16)
		}
		s.faults = []fault{{behavior: floodJobs, owners: attackers[:1], fromMs: 20_000, amount: 1, costMs: 250}}
		r := runWithShares(t, shares, s)
		requireAllCertified(t, r)
		require.Zero(t, r.refusalCount)
		require.LessOrEqual(t, r.getPercentileMs(99, 140_000), 150)
	})
}

// The honest owners offer 80% of a scenario's rate.
func TestHonestLoadFillsFiveOwnersWhileTwoWithholdAndFlood(t *testing.T) {
	forEachShares(t, func(t *testing.T, shares [record.OwnerCount]uint32) {
		s := newSteadyScenario(14, 64, 120_000, 0.9*computeCapacity(10, 64)/0.8)
		s.shares, s.faults = shares, []fault{{behavior: withhold, owners: attackers}, {behavior: floodJobs, owners: attackers, amount: 2}}
		r := runModel(t, s)
		requireAllCertified(t, r)
		require.InEpsilon(t, r.stats.Assignments, r.stats.Outcomes[record.StatusCertified], 0.001, "with the penalized jobs")
		require.LessOrEqual(t, r.getPercentileMs(99, 80_000), 500)
		require.LessOrEqual(t, r.getRunsPerJob(), 3.1)
		knownbug.ExpectFailure(t, "SP1", errors.Join(
			checkLimit("uncertified job count", int(r.stats.Assignments-r.stats.Outcomes[record.StatusCertified]), 0),
			checkLimit("p99 in ms of the whole run", r.getPercentileMs(99, 0), 500), checkLimit("runs for each job", r.getRunsPerJob(), 3.05)))
	})
}

func TestOwnersOfDifferentSpeeds(t *testing.T) {
	forEachShares(t, func(t *testing.T, shares [record.OwnerCount]uint32) {
		for _, byzantineOwners := range [][]record.Owner{nil, attackers} {
			slowdowns, rate := [record.OwnerCount]float64{1, 1, 1.15, 1.3, 1.5, 2, 2}, 0.0
			for owner, slowdown := range slowdowns {
				if !slices.Contains(byzantineOwners, record.Owner(owner)) {
					rate += 0.85 * computeCapacity(2, 64) / slowdown
				}
			}
			s := newSteadyScenario(14, 64, 40_000, rate)
			s.shares, s.slowdowns, s.runNoise, s.faults = shares, slowdowns, 0.15, []fault{{behavior: withhold, owners: byzantineOwners}}
			r := runModel(t, s)
			requireAllCertified(t, r)
			lateCount := 0
			for index, addedMs := range r.addedMs {
				if addedMs > r.costsMs[index]*3/2+500 {
					lateCount++
				}
			}
			require.Less(t, lateCount, len(r.addedMs)/100)
			require.Zero(t, r.refusalCount)
			for owner, rowCount := range r.suspectRows {
				require.Equal(t, slices.Contains(byzantineOwners, record.Owner(owner)), rowCount > 0, "owner %d", owner)
			}
		}
	})
}

func TestFastOwnersArePreferredWhileTheyHaveRoom(t *testing.T) {
	t.Parallel()
	s := newSteadyScenario(14, 64, 20_000, 0.6*computeCapacity(10, 64))
	equalSpeedsMs := runModel(t, s).getPercentileMs(99, 3000)
	s.slowdowns = [record.OwnerCount]float64{0: 1.5, 4: 2}
	r := runModel(t, s)
	requireAllCertified(t, r)
	require.LessOrEqual(t, r.getPercentileMs(99, 3000), equalSpeedsMs*5/4)
}

func TestDelayedSeatDoesNotDisplaceASuspect(t *testing.T) {
	forEachShares(t, func(t *testing.T, shares [record.OwnerCount]uint32) {
		getTailMs := func(attack fault) int {
			attack.owners = attackers
			s := newPeakScenario(14, 60_000, 1.2, fault{behavior: slowSeat, owners: []record.Owner{3}, amount: 40}, attack)
			s.shares = shares
			r := runModel(t, s)
			requireAllCertified(t, r)
			return r.getPercentileMs(99, 0)
		}
		killedMs := getTailMs(fault{behavior: killOwner})
		require.LessOrEqual(t, getTailMs(fault{behavior: withhold, periodMs: 10_000, onMs: 3000}), killedMs*5/4)
	})
}

func TestVotingWithoutComputingAttractsNoWork(t *testing.T) {
	t.Parallel()
	s := newPeakScenario(21, 10_000, 1.2, fault{behavior: voteInstantly, owners: attackers})
	r := runModel(t, s)
	requireAllCertified(t, r)
	// Only the honest owners start runs. With equal shares of the runs, they would start 2.14 for each job.
	require.Greater(t, r.getRunsPerJob(), 1.9)
}

// Each job of the attackers has its own owner's vote, and all its other runs are overdue.
func TestWithheldRelaysWasteFewRuns(t *testing.T) {
	t.Parallel()
	r := runModel(t, newPeakScenario(14, 60_000, 1.2, fault{behavior: withholdRelay, owners: attackers, amount: 1500}))
	requireAllCertified(t, r)
	require.Less(t, r.getRunsPerJob(), 3.1)
}

// Without the hedge budget, each of the attackers' jobs is asked of every owner, which takes 3.8 runs for each job.
func TestWithheldInputsWasteFewRuns(t *testing.T) {
	t.Parallel()
	r := runModel(t, newMatrixScenario(40_000, fault{behavior: withholdInput, owners: attackers, amount: 7000}))
	requireAllCertified(t, r)
	require.Less(t, r.getRunsPerJob(), 3.2)
}

// The runs of such a flood count as load for seconds, since each seems to wait for the others.
func TestShortJobsWithoutInputDelayNoBorrower(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newPeakScenario(21, 7000, 1.2, fault{behavior: floodPhantoms, owners: attackers, fromMs: 1500, amount: 5, costMs: 50})
		s.seed = seed
		require.LessOrEqual(t, runWithShares(t, equalShares, s).getPercentileMs(99, 4000), 75, "seed %d", seed)
	}
}

// The operating system divides shared cores unevenly. A hedge takes a whole slow run there, and slows the others.
func TestNoisySharedCoresAreRarelyHedged(t *testing.T) {
	t.Parallel()
	s := newSteadyScenario(14, 2, 60_000, 1.5*computeCapacity(7, 1))
	s.coreCount, s.runNoise = 7, 0.25
	r := runModel(t, s)
	requireAllCertified(t, r)
	require.LessOrEqual(t, r.getRunsPerJob(), 3.05)
}

func TestFourSlotsForEachCore(t *testing.T) {
	t.Parallel()
	for _, slots := range []int{2, 8} {
		for _, getCostMs := range []func(*rand.Rand) int{drawPeakCostMs, func(*rand.Rand) int { return 2000 }} {
			s := newSteadyScenario(14, slots, 60_000, 3*computeCapacity(14, slots)/4)
			s.shares, s.coreCount, s.getCostMs, s.drainMs = equalShares, 14*slots/4, getCostMs, 30_000
			r := runModel(t, s)
			require.Zero(t, r.failureCount)
			require.GreaterOrEqual(t, r.getUtilization(s.coreCount, 10, 85), 0.9)
		}
	}
}

// Such a fleet becomes faster as its open work drains, which must not admit another burst.
func TestFourteenSlotsForEachCore(t *testing.T) {
	t.Parallel()
	s := newSteadyScenario(14, 10, 30_000, 64)
	s.coreCount, s.runNoise, s.drainMs = 10, 0.25, 180_000
	requireAllCertified(t, runModel(t, s))
}
