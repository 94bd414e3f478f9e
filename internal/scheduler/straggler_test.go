package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/record"
)

func TestTailStaysFlatWithOneSlowWorker(t *testing.T) {
	forEachShares(t, func(t *testing.T, shares [record.OwnerCount]uint32) {
		const fromMs = 10_000
		faultFreeMs := runWithShares(t, shares, newFullSizeScenario()).getPercentileMs(99, fromMs)
		slow := fault{behavior: slowWorker, owners: []record.Owner{1}, fromMs: fromMs, amount: 4}

		r := runWithShares(t, shares, newFullSizeScenario(slow))
		requireAllCertified(t, r)
		require.LessOrEqual(t, r.getPercentileMs(99, fromMs), faultFreeMs*21/20)

		r = runWithShares(t, shares, newFullSizeScenario(slow,
			fault{behavior: withholdRelay, owners: attackers, fromMs: fromMs, amount: 1500}, fault{behavior: reportIdle, owners: attackers, fromMs: fromMs}))
		requireAllCertified(t, r)
		knownbug.ExpectFailure(t, "SP1", checkLimit("p99 in ms", r.getPercentileMs(99, fromMs), faultFreeMs*3/2))
	})
}
