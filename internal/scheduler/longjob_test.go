package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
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

// A run that placement queues behind two others ends after the deadline.
func TestBurstsOfTheLongestJobsFailNoJob(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "N15-4", checkLimit("failure count", runLongJobBursts(t, 10, 10_000, 0).failureCount, 0))
}

func TestTwoOwnersThatNeverVoteFailNoLongJob(t *testing.T) {
	t.Parallel()
	const slots, costMs = 10, 8000
	var failureCount, offeredCount int
	for seed := range uint64(8) {
		s := newLongJobScenario(slots, costMs, 80_000)
		s.seed, s.faults = seed, []fault{{behavior: withhold, owners: attackers}}
		s.getCostMs = func(*rand.Rand) int { return costMs }
		s.getRate = func(int) float64 { return 0.6 * record.OwnerCount * slots * 1000 / (record.VoteQuorum * costMs) }
		r := runModel(t, s)
		failureCount, offeredCount = failureCount+r.failureCount, offeredCount+r.offeredCount
	}
	require.Less(t, failureCount, offeredCount/50)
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
