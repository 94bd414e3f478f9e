package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// computeCapacity returns the jobs per second of drawPeakCostMs that fill every slot.
func computeCapacity(workerCount, slots int) float64 {
	return float64(workerCount*slots) / (record.VoteQuorum * 0.254)
}

// getUtilization returns the share of slotCount slots that did certified work between two seconds.
func (r *report) getUtilization(slotCount, fromSecond, toSecond int) float64 {
	certifiedCostMs := 0
	for _, costMs := range r.certifiedCostMs[fromSecond:toSecond] {
		certifiedCostMs += costMs
	}
	return float64(certifiedCostMs*record.VoteQuorum) / float64(slotCount*1000*(toSecond-fromSecond))
}

func TestWithheldInputsKeepJobsFlowing(t *testing.T) {
	t.Parallel()
	for _, fleet := range [][2]int{{119, 2}, {35, 16}} {
		for _, delayMs := range []int{1200, 3000, 6000} {
			t.Run(fmt.Sprintf("%d_slots_%d_ms", fleet[1], delayMs), func(t *testing.T) {
				t.Parallel()
				const warmUpMs = 8000
				s := newSteadyScenario(fleet[0], fleet[1], 40_000, 0)
				s.warmUpMs, s.transferPercent = warmUpMs, 70
				s.getRate = func(nowMs int) float64 {
					if nowMs < warmUpMs {
						return 0.35 * computeCapacity(fleet[0], fleet[1])
					}
					return 0.6 * computeCapacity(fleet[0], fleet[1])
				}
				faultFreeMs := runModel(t, s).getPercentileMs(99, 0)
				s.faults = []fault{{behavior: withholdInput, owners: attackers, fromMs: warmUpMs, amount: delayMs}}
				r := runModel(t, s)
				requireAllCertified(t, r)
				require.Zero(t, r.refusalCount)
				require.Less(t, r.byzantineRefusalCount, r.offeredCount/20)
				require.LessOrEqual(t, r.getPercentileMs(99, 0), faultFreeMs*3/2)
			})
		}
	}
}

func TestBacklogOfOneOwnerUsesTheFleet(t *testing.T) {
	t.Parallel()
	const workerCount, slots = 35, 8
	for _, slowLogMs := range []int{0, 30} {
		t.Run(fmt.Sprintf("log_delay_%d_ms", slowLogMs), func(t *testing.T) {
			t.Parallel()
			s := newSteadyScenario(workerCount, slots, 230_000, 0)
			s.slowLogMs = slowLogMs
			s.getRate = func(nowMs int) float64 {
				if nowMs >= 10_000 && nowMs < 40_000 {
					return 3 * computeCapacity(workerCount, slots)
				}
				return 0.6 * computeCapacity(workerCount, slots)
			}
			r := runModel(t, s)
			requireAllCertified(t, r)
			require.GreaterOrEqual(t, r.getUtilization(workerCount*slots, 130, 160), 0.9)
			require.LessOrEqual(t, r.getPercentileMs(99, 220_000), 100+2*slowLogMs)
		})
	}
}

func TestWithheldVotesOnSharedCoresFailNoJob(t *testing.T) {
	t.Parallel()
	// Seed 0 and the seeds from 47 on have a long job that needs a further replica close to its deadline.
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 47, 52, 60, 95, 102, 105, 112, 115, 117, 127, 142, 168, 170} {
		s := newSteadyScenario(14, 4, 30_000, 8)
		s.coreCount, s.seed = 2, seed
		s.faults = []fault{{behavior: withhold, owners: attackers, fromMs: 5000}}
		requireAllCertified(t, runModel(t, s))
	}
}

func TestWithheldVotesOnFourCoresFailNoJob(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 15, 22, 33} {
		s := newSteadyScenario(14, 4, 30_000, 16)
		s.coreCount, s.seed = 4, seed
		s.faults = []fault{{behavior: withhold, owners: attackers, fromMs: 5000}}
		requireAllCertified(t, runModel(t, s))
	}
}

func TestOwnerReturnsWhileTwoOthersAreSilent(t *testing.T) {
	t.Parallel()
	const workerCount, slots = 70, 16
	s := newSteadyScenario(workerCount, slots, 55_000, 0.6*computeCapacity(workerCount, slots))
	s.faults = []fault{
		{behavior: killOwner, owners: attackers, fromMs: 2000},
		{behavior: withhold, owners: []record.Owner{3}, fromMs: 10_000, untilMs: 12_000},
	}
	r := runModel(t, s)
	requireAllCertified(t, r)
	require.LessOrEqual(t, r.getPercentileMs(99, 45_000), 300)
	knownbug.ExpectFailure(t, "SP1", checkLimit("p99 in ms from 13 s after the return", r.getPercentileMs(99, 25_000), 300))
}

func TestColdSharedCoresFailNoLongJob(t *testing.T) {
	t.Parallel()
	for coreCount, rate := range map[int]float64{2: 0.8, 4: 10} {
		for seed := range uint64(4) {
			s := newSteadyScenario(14, 4, 60_000, rate)
			s.coreCount, s.seed, s.getCostMs = coreCount, seed, func(*rand.Rand) int { return 2000 }
			r := runModel(t, s)
			require.Zero(t, r.failureCount)
			require.GreaterOrEqual(t, r.certifiedCount, min(r.offeredCount, 41))
		}
	}
}

// Short jobs at a low rate measure no slowdown, so the first long jobs are too many, and none of them votes.
func TestFleetWithoutVotesRecovers(t *testing.T) {
	t.Parallel()
	const switchMs = 60_000
	s := newSteadyScenario(14, 4, switchMs+90_000, 4)
	s.coreCount = 2
	costMs := 50
	s.getCostMs = func(*rand.Rand) int { return costMs }
	s.onCommit = func(m *model, _ scheduler.Commit, _ *scheduler.Result) {
		if m.nowMs >= switchMs {
			costMs = 2000
		}
	}
	r := runModel(t, s)
	require.Less(t, r.failureCount, 14*4/2, "only the jobs that first filled the slots may fail")
	require.GreaterOrEqual(t, r.getUtilization(s.coreCount, 110, 150), 0.5)
}

// newMatrixScenario has the fleet and the load of the lab's scenarios.
func newMatrixScenario(durationMs int, faults ...fault) scenario {
	const workerCount, slots = 70, 16
	s := newSteadyScenario(workerCount, slots, durationMs, 0.6*computeCapacity(workerCount, slots))
	s.deviceCount, s.warmUpMs, s.faults = 7000, 3000, faults
	return s
}

func TestCommitGapThrottlesNoOwner(t *testing.T) {
	t.Parallel()
	for _, gapMs := range []int{1000, 2000} {
		const fromMs = 25_300
		s := newMatrixScenario(35_000,
			fault{behavior: forge, owners: attackers, fromMs: 3000},
			fault{behavior: stallLog, owners: []record.Owner{0}, fromMs: fromMs, untilMs: fromMs + gapMs})
		r := runModel(t, s)
		requireAllCertified(t, r)
		require.Zero(t, r.refusalCount)
		require.False(t, r.status.Owners[0].Throttled)
	}
}

// With equal shares, owner 0 is beyond its share. The gap's backlog fills every slot.
func TestCommitGapRefusesNoOwnerWithEqualShares(t *testing.T) {
	t.Parallel()
	for _, gapMs := range []int{1000, 2000} {
		const fromMs = 25_300
		s := newMatrixScenario(45_000,
			fault{behavior: forge, owners: attackers, fromMs: 3000},
			fault{behavior: stallLog, owners: []record.Owner{0}, fromMs: fromMs, untilMs: fromMs + gapMs})
		r := runWithShares(t, equalShares, s)
		requireAllCertified(t, r)
		require.Zero(t, r.refusalCount)
		require.False(t, r.status.Owners[0].Throttled)
	}
}

// The flooding owners' other devices upload, so placement must count those runs.
func TestJobsWithoutInputHideNoOtherJob(t *testing.T) {
	forEachShares(t, func(t *testing.T, shares [record.OwnerCount]uint32) {
		const durationMs, fromMs = 30_000, 3000
		for seed := range uint64(4) {
			s := newMatrixScenario(durationMs)
			s.seed = seed
			faultFreeMs := runWithShares(t, shares, s).getPercentileMs(99, fromMs)
			s.faults = []fault{{behavior: floodPhantoms, owners: attackers, fromMs: fromMs, amount: 2}}
			r := runWithShares(t, shares, s)
			requireAllCertified(t, r)
			require.Zero(t, r.refusalCount)
			require.Zero(t, r.suspectRows)
			require.LessOrEqual(t, r.getPercentileMs(99, fromMs), faultFreeMs*11/10)
			for owner, isPenalized := range r.penalizedOwners {
				require.Equal(t, slices.Contains(attackers, record.Owner(owner)), isPenalized, "owner %d", owner)
			}
		}
	})
}
