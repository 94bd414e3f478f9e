package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/record"
)

const firstPulseMs = 4000

func listPulseFaults() map[string][]fault {
	const fromMs = 2000
	pulses := fault{behavior: floodJobs, owners: attackers, fromMs: firstPulseMs, amount: 6, costMs: 250, periodMs: 4000, onMs: 100}
	return map[string][]fault{
		"alone":    {pulses},
		"withhold": {pulses, {behavior: withhold, owners: attackers, fromMs: fromMs}},
		"silence":  {pulses, {behavior: killOwner, owners: attackers, fromMs: fromMs}},
	}
}

func TestTailStaysFlatUnderPulses(t *testing.T) {
	t.Parallel()
	for name, faults := range listPulseFaults() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := runModel(t, newPeakScenario(70, 16_000, 1.2, faults...))
			requireAllCertified(t, r)
			require.Zero(t, r.refusalCount)
			require.LessOrEqual(t, r.getPercentileMs(99, firstPulseMs), 150)
			for owner := range record.Owner(record.OwnerCount) {
				require.Equal(t, owner == attackers[0] || owner == attackers[1], r.stats.BestEffortJobs[owner] > 0, "owner %d", owner)
			}
		})
	}
}

// With equal shares, owner 0 is beyond its share, and a pulse exceeds the free slots. So neither guarantee covers its
// latency: it waits for the pulse's guaranteed and borrowed runs, but not for the rest.
func TestPulsesDelayOnlyTheOwnerBeyondItsShare(t *testing.T) {
	t.Parallel()
	for name, faults := range listPulseFaults() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := runWithShares(t, equalShares, newPeakScenario(70, 16_000, 1.2, faults...))
			requireAllCertified(t, r)
			require.Zero(t, r.refusalCount)
			for owner := range record.Owner(record.OwnerCount) {
				tailMs, limitMs := r.selectPercentileMs(99, func(other record.Owner, offerMs int) bool { return other == owner && offerMs >= firstPulseMs }), 150
				if owner == 0 {
					knownbug.ExpectFailure(t, "T3", checkLimit("p99 of owner 0 in ms", tailMs, limitMs))
					limitMs = 750
				}
				require.LessOrEqual(t, tailMs, limitMs, "owner %d", owner)
			}
		})
	}
}

func TestTailStaysFlatUnderFloodsThatUpload(t *testing.T) {
	forEachShares(t, func(t *testing.T, shares [record.OwnerCount]uint32) {
		const workerCount, durationMs, fromMs, measuredMs = 21, 14_000, 2500, 7000
		faultFreeMs := runWithShares(t, shares, newPeakScenario(workerCount, durationMs, 1.2)).getPercentileMs(99, measuredMs)
		for _, costMs := range []int{50, 250, 2000} {
			t.Run(fmt.Sprintf("%d_ms", costMs), func(t *testing.T) {
				t.Parallel()
				r := runWithShares(t, shares, newPeakScenario(workerCount, durationMs, 1.2, fault{behavior: floodJobs, owners: attackers, fromMs: fromMs, amount: 8, costMs: costMs}))
				requireAllCertified(t, r)
				require.Zero(t, r.refusalCount)
				tailMs := r.getPercentileMs(99, measuredMs)
				if shares == equalShares && costMs == 2000 { // Owner 0 is beyond its share.
					knownbug.ExpectFailure(t, "T3", checkLimit("p99 in ms", tailMs, faultFreeMs*3/2))
					tailMs = r.selectPercentileMs(99, func(owner record.Owner, offerMs int) bool { return owner != 0 && offerMs >= measuredMs })
				}
				require.LessOrEqual(t, tailMs, faultFreeMs*3/2)
				// Jobs of 2 s finish in waves, so one second says little.
				seconds, certifiedMs := r.certifiedCostMs[measuredMs/1000:13], 0
				for _, secondMs := range seconds {
					certifiedMs += secondMs
				}
				require.Greater(t, certifiedMs*record.VoteQuorum, len(seconds)*workerCount*64*750, "the flood may use free slots")
			})
		}
	})
}

// The burst exceeds five owners' slots, unless the jobs of the other two give way.
func TestJobsOfDistrustedOwnersGiveWayInABurst(t *testing.T) {
	t.Parallel()
	const workerCount, durationMs, measuredMs = 70, 10_000, 4000
	faultFreeMs := runModel(t, newPeakScenario(workerCount, durationMs, 1.4)).getPercentileMs(99, measuredMs)
	r := runModel(t, newPeakScenario(workerCount, durationMs, 1.4, fault{behavior: withhold, owners: attackers, fromMs: 2000}))
	requireAllCertified(t, r)
	require.Zero(t, r.stats.Outcomes[record.StatusDeadlineExceeded], "their own jobs are certified too")
	knownbug.ExpectFailure(t, "SP1", checkLimit("p99 in ms", r.getPercentileMs(99, measuredMs), faultFreeMs*3/2))
}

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
