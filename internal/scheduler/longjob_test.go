package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// newLongJobScenario has seven workers, and kernels whose highest cost is costMs.
func newLongJobScenario(slots, costMs, durationMs int) scenario {
	s := newSteadyScenario(record.OwnerCount, slots, durationMs, 0)
	s.shares, s.deviceCount, s.runNoise = equalShares, 70, 0.01
	s.maxCostMs = uint32(costMs)
	return s
}

// runLongJobBursts has each owner offer ten jobs at once, spacingMs after the previous owner.
func runLongJobBursts(t *testing.T, slots, costMs, spacingMs int) *report {
	s := newLongJobScenario(slots, costMs, 10_000)
	s.drainMs = 400_000
	for owner := range record.Owner(record.OwnerCount) {
		s.addPeriodicJobs([]record.Owner{owner}, 100+int(owner)*spacingMs, s.durationMs, 10, costMs)
	}
	return runModel(t, s)
}

func TestBurstsOfLongJobsFailNoJob(t *testing.T) {
	t.Parallel()
	for _, slots := range []int{2, 10} {
		for _, costMs := range []int{6000, 9000} {
			t.Run(fmt.Sprintf("%d_slots_%d_ms", slots, costMs), func(t *testing.T) {
				t.Parallel()
				for _, spacingMs := range []int{0, 200} {
					requireAllCertified(t, runLongJobBursts(t, slots, costMs, spacingMs))
				}
			})
		}
	}
}

func TestBurstsOfTheLongestJobsFailNoJob(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkLimit("failure count", runLongJobBursts(t, 10, 10_000, 0).failureCount, 0))
}

func TestTwoOwnersThatNeverVoteFailNoLongJob(t *testing.T) {
	t.Parallel()
	const slots, costMs = 10, 8000
	var failureCount, offeredCount int
	for seed := range uint64(24) {
		s := newLongJobScenario(slots, costMs, 80_000)
		s.seed, s.faults = seed, []fault{{behavior: withhold, owners: attackers}}
		s.getCostMs = func(*rand.Rand) int { return costMs }
		s.getRate = func(int) float64 { return 0.6 * record.OwnerCount * slots * 1000 / (record.VoteQuorum * costMs) }
		r := runModel(t, s)
		failureCount, offeredCount = failureCount+r.failureCount, offeredCount+r.offeredCount
	}
	require.Less(t, failureCount, offeredCount/200)
	knownbug.ExpectFailure(t, "N15-5", checkLimit("failure count", failureCount, 0))
}

// runLongJobs has one owner offer more jobs of 2 s than an idle, new fleet has slots for.
func runLongJobs(t *testing.T, observe observer) {
	const workerCount, slots = 14, 8
	c := newCluster(t, workerCount, slots, observe)
	for range workerCount * slots {
		request := c.newRequest(0)
		request.CostMs = 2000
		if len(c.submit(c.signRequest(0, request)).Skips) > 0 {
			break
		}
	}
	require.InDelta(t, workerCount*slots/record.VoteQuorum, c.scheduler.GetOpenJobCount(), 1)
}

// runLongestJobs offers five jobs of 8 s to seven slots. Their inputs come so late that they are extended.
func runLongestJobs(t *testing.T, observe observer) {
	s := newLongJobScenario(1, 8000, 14_000)
	s.drainMs, s.slowUploadMs = 1, 5000
	s.addPeriodicJobs([]record.Owner{0, 1, 3, 4, 6}, 0, s.durationMs, 1, 8000)
	r := runObserved(t, s, observe)
	require.Positive(t, r.refusalCount)
	require.Positive(t, r.stats.Extensions[record.ReasonAllOwners])
}

// countRollingRestartFailures restarts each seat twice, for downtimeMs, under jobs of 9 s at 84% of the slots.
func countRollingRestartFailures(t *testing.T, downtimeMs int, seeds ...uint64) (failureCount int) {
	const costMs = 9000
	stepMs := downtimeMs + 500
	for _, seed := range seeds {
		s := newSteadyScenario(14, 8, 80_000, 3.5)
		s.shares, s.deviceCount, s.runNoise, s.maxCostMs, s.seed = equalShares, 70, 0.01, costMs, seed
		s.getCostMs = func(*rand.Rand) int { return costMs }
		for owner := range record.Owner(record.OwnerCount) {
			s.faults = append(s.faults, fault{
				behavior: pauseSeat, owners: []record.Owner{owner},
				fromMs: 12_000 + stepMs*int(owner), untilMs: 10_000 + 20*stepMs, periodMs: 10 * stepMs, onMs: downtimeMs,
			})
		}
		failureCount += runModel(t, s).failureCount
	}
	return failureCount
}

// The seeds are those of 0 to 47 that fail a job if each restart replaces the seat's runs.
func TestRollingSeatRestartFailsNoLongJob(t *testing.T) {
	t.Parallel()
	require.Zero(t, countRollingRestartFailures(t, 2000, 20, 24, 28, 30, 32, 34, 47))
}

// runLongJobWithSilentSeat has a job of 9 s wait for a seat that restarts, and replace the run of one that stays down.
func runLongJobWithSilentSeat(t *testing.T, observe observer) {
	c := newEditedCluster(t, 14, 8, record.OwnerCount, func(definition *manifest.Definition) {
		for index := range definition.Kernels {
			definition.Kernels[index].MaxCostMs = 9000
		}
	}, observe)
	request := c.newRequest(0)
	request.CostMs = 9000
	c.submit(c.signRequest(0, request, listFirstWorkers(0, 1, 2)...))
	c.silent[1] = true
	require.Empty(t, c.advanceClock(2500))
	c.silent[1], c.silent[2] = false, true
	require.Empty(t, c.advanceClock(2500))
	extension := filterRecords[*record.Extension](c.advanceClock(2000))[0]
	require.Equal(t, record.ReasonSeatSilent, extension.Reason)
}
