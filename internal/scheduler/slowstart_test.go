package scheduler_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// Each of six owners offers the whole capacity. From 8 s on, owner 0 offers half of its share.
func TestSixFloodsOnSharedCoresRefuseNoOwnerWithinItsShare(t *testing.T) {
	t.Parallel()
	require.Zero(t, runSixFloods(t, 14).ownerRefusalCounts[0])
}

func runSixFloods(t *testing.T, coreCount int) *report {
	const costMs = 250
	s := newSteadyScenario(14, 4, 30_000, 0)
	s.shares, s.coreCount, s.drainMs = equalShares, coreCount, 1
	periodMs := record.VoteQuorum * costMs / coreCount
	s.addPeriodicJobs([]record.Owner{1, 2, 3, 4, 5, 6}, 0, periodMs, 1, costMs)
	s.addPeriodicJobs([]record.Owner{0}, 8000, 2*record.OwnerCount*periodMs, 1, costMs)
	r := runModel(t, s)
	require.Zero(t, r.failureCount)
	return r
}

func TestSixFloodsOnFourCoresRefuseNoOwnerWithinItsShare(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkLimit("refusal count of owner 0", runSixFloods(t, 4).ownerRefusalCounts[0], 0))
}

// newOverloadedCoresScenario has four slots for each core, runs that take 1.35 times their cost in CPU time, and four times the capacity.
func newOverloadedCoresScenario(seed uint64) scenario {
	s := newSteadyScenario(14, 8, 30_000, 3*computeCapacity(14, 8)/4)
	s.seed, s.coreCount, s.drainMs, s.runNoise = seed, 14*8/4, 60_000, 0.25
	for owner := range s.slowdowns {
		s.slowdowns[owner] = 1.35
	}
	return s
}

func TestSmallSharesFailNoJobOnOverloadedCores(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		require.Zero(t, runModel(t, newOverloadedCoresScenario(seed)).failureCount, "seed %d", seed)
	}
}

// The first burst is admitted before any run has shown that the slots share cores.
func TestFirstBurstOfLongJobsFailsNoJobOnOverloadedCores(t *testing.T) {
	t.Parallel()
	s := newOverloadedCoresScenario(0)
	s.drainMs, s.getCostMs = 1, func(*rand.Rand) int { return 2000 }
	failureCount := 0
	for s.seed = 0; s.seed < 4; s.seed++ {
		failureCount += runWithShares(t, equalShares, s).failureCount
	}
	knownbug.ExpectFailure(t, "K7", checkLimit("failure count", failureCount, 0))
}

// countRefusalsWithinShares offers 75% of the nominal capacity to a new fleet in which three owners are slower. Only owner 0 exceeds its share.
// It counts from fromMs on.
func countRefusalsWithinShares(t *testing.T, workerCount, slots, fromMs int) (refusalCount int) {
	for seed := range uint64(4) {
		s := newSteadyScenario(workerCount, slots, 30_000, 0.75*computeCapacity(workerCount, slots))
		s.seed, s.runNoise, s.slowdowns = seed, 0.1, [record.OwnerCount]float64{1: 1.2, 3: 1.4, 5: 1.6}
		s.onCommit = func(m *model, _ scheduler.Commit, _ *scheduler.Result) {
			if m.nowMs < fromMs {
				m.report.refusalCount, m.report.ownerRefusalCounts = 0, [record.OwnerCount]int{}
			}
		}
		r := runWithShares(t, equalShares, s)
		requireAllCertified(t, r)
		refusalCount += r.refusalCount - r.ownerRefusalCounts[0]
	}
	return refusalCount
}

func TestSlowerOwnersRefuseNoOwnerWithinItsShare(t *testing.T) {
	t.Parallel()
	for _, fleet := range [][2]int{{7, 4}, {14, 2}, {14, 8}} {
		require.Zero(t, countRefusalsWithinShares(t, fleet[0], fleet[1], 0), "%d workers of %d slots", fleet[0], fleet[1])
	}
}

// The load exceeds the first window of a small fleet before enough jobs are certified.
func TestSlowStartRefusesNoOwnerWithinItsShare(t *testing.T) {
	t.Parallel()
	require.Zero(t, countRefusalsWithinShares(t, 14, 4, 2000))
	knownbug.ExpectFailure(t, "SP3", checkLimit("refusal count", countRefusalsWithinShares(t, 14, 4, 0), 0))
}
