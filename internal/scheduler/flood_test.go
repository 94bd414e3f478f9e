package scheduler_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// Slow seats keep many runs in transit.
func TestOwnerWithASlowSeatIsNotRefused(t *testing.T) {
	t.Parallel()
	for _, delayMs := range []int{200, 900} {
		s := newMatrixScenario(30_000, fault{behavior: delayBlocks, owners: []record.Owner{0, 3}, fromMs: 10_000, amount: delayMs})
		s.getCostMs, s.getRate = func(*rand.Rand) int { return 1000 }, func(int) float64 { return 250 }
		r := runModel(t, s)
		requireAllCertified(t, r)
		require.Zero(t, r.refusalCount+r.byzantineRefusalCount)
	}
}

func TestTailStaysFlatAfterTheBusiestOwnerRestarts(t *testing.T) {
	t.Parallel()
	const workerCount, durationMs, restartMs = 70, 30_000, 13_000
	faultFreeMs := runModel(t, newPeakScenario(workerCount, durationMs, 1.2)).getPercentileMs(99, restartMs)
	r := runModel(t, newPeakScenario(workerCount, durationMs, 1.2,
		fault{behavior: slowOwner, owners: []record.Owner{0}, fromMs: 9500, untilMs: 10_000, amount: 10},
		fault{behavior: killOwner, owners: []record.Owner{0}, fromMs: 10_000, untilMs: restartMs}))
	requireAllCertified(t, r)
	require.Zero(t, r.refusalCount)
	require.LessOrEqual(t, r.getPercentileMs(99, restartMs), faultFreeMs*3/2)
}
