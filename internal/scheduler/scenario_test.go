package scheduler_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// All times in these tests are simulated, so the results are the same on every machine.

func requireAllCertified(t *testing.T, r *report) {
	t.Helper()
	t.Logf("%s: p50 %d ms, p99 %d ms, %.3f runs and %.3f transfers for each job, %d refusals, extensions %v",
		t.Name(), r.getPercentileMs(50, 0), r.getPercentileMs(99, 0), r.getRunsPerJob(), r.getTransfersPerJob(), r.refusalCount, r.stats.Extensions)
	require.Zero(t, r.failureCount)
	require.Len(t, r.addedMs, r.offeredCount)
}

// checkLimit returns an error if value exceeds limit.
func checkLimit[T int | float64](name string, value, limit T) error {
	if value > limit {
		return fmt.Errorf("%s is %v, expected at most %v", name, value, limit)
	}
	return nil
}

func newSteadyScenario(workerCount, slots, durationMs int, rate float64) scenario {
	return scenario{
		workerCount: workerCount, slots: slots, deviceCount: 700, durationMs: durationMs, shares: portShares, inputBytes: 8000,
		getCostMs: drawPeakCostMs, getRate: func(int) float64 { return rate },
	}
}

func TestFaultFreePeak(t *testing.T) {
	t.Parallel()
	for _, policy := range []string{placement.NameLoadAware, placement.NameRandom} {
		s := newPeakScenario(35, 10_000, 1.2)
		s.policy = policy
		r := runModel(t, s)
		requireAllCertified(t, r)
		require.Zero(t, r.refusalCount)
		require.LessOrEqual(t, r.getPercentileMs(99, 0), 70)
		require.LessOrEqual(t, r.getRunsPerJob(), 3.05)
		if policy == placement.NameLoadAware {
			require.LessOrEqual(t, r.getTransfersPerJob(), 3.1)
		}
	}
}

// tailLimitsMs bounds the cases of bug SP1, by subtest. Only relays counter these attacks in time, since the log counts no delay below its timers.
var tailLimitsMs = map[string]int{
	"port_shares/delay_blocks": 150, "equal_shares/delay_blocks": 150, "port_shares/delay_to_slack": 250, "equal_shares/delay_to_slack": 250,
	"port_shares/withhold_pulses": 600, "equal_shares/bunched_inputs": 450,
}

func TestTailStaysFlatUnderAttack(t *testing.T) {
	forEachShares(t, func(t *testing.T, shares [record.OwnerCount]uint32) {
		// The runs are too short to dilute an attack's onset, so the tail is measured from 1 s after it.
		const workerCount, durationMs, fromMs, measuredMs = 21, 7000, 1500, 4000
		faultFreeMs := runWithShares(t, shares, newPeakScenario(workerCount, durationMs, 1.2)).getPercentileMs(99, measuredMs)
		for _, attack := range listAttacks(fromMs, 1) {
			t.Run(attack.name, func(t *testing.T) {
				t.Parallel()
				s := newPeakScenario(workerCount, durationMs, 1.2, attack.faults...)
				if attack.name == "slow_worker_and_withhold" {
					// In the small fleet, losing one more worker would exceed the capacity that is left.
					s = newPeakScenario(4*workerCount, durationMs, 1.2, attack.faults...)
				}
				r := runWithShares(t, shares, s)
				requireAllCertified(t, r)
				require.Zero(t, r.refusalCount)
				tailMs, limitMs := r.getPercentileMs(99, measuredMs), faultFreeMs*3/2
				if _, subtest, _ := strings.Cut(t.Name(), "/"); tailLimitsMs[subtest] != 0 {
					knownbug.ExpectFailure(t, "SP1", checkLimit("p99 in ms", tailMs, limitMs))
					limitMs = tailLimitsMs[subtest]
				}
				require.LessOrEqual(t, tailMs, limitMs)
			})
		}
	})
}

func TestThreeTimesCapacity(t *testing.T) {
	forEachShares(t, func(t *testing.T, shares [record.OwnerCount]uint32) {
		const workerCount, slots, overloadMs = 28, 16, 30_000
		const capacity = workerCount * slots / (record.VoteQuorum * 0.254)
		s := newSteadyScenario(workerCount, slots, 110_000, 0)
		s.getRate = func(nowMs int) float64 {
			if nowMs < overloadMs {
				return 3 * capacity
			}
			return capacity / 10
		}
		maxOpenCount := 0
		s.onCommit = func(m *model, _ scheduler.Commit, _ *scheduler.Result) {
			maxOpenCount = max(maxOpenCount, m.scheduler.GetOpenJobCount())
		}
		r := runWithShares(t, shares, s)
		requireAllCertified(t, r)
		require.Positive(t, r.refusalCount)
		require.Less(t, r.stats.Skips[scheduler.SkipRefused], uint64(r.refusalCount/20), "entry seats must keep refusals out of the log")
		require.Less(t, float64(maxOpenCount), 4*capacity)
		certifiedCostMs := 0
		for _, costMs := range r.certifiedCostMs[2 : overloadMs/1000] {
			certifiedCostMs += costMs
		}
		require.GreaterOrEqual(t, float64(certifiedCostMs*record.VoteQuorum)/(workerCount*slots*(overloadMs-2000)), 0.95)
		require.LessOrEqual(t, r.getPercentileMs(99, 105_000), 70)
		knownbug.ExpectFailure(t, "SP1", checkLimit("transfers for each job", r.getTransfersPerJob(), 3.2))
		require.LessOrEqual(t, r.getTransfersPerJob(), 3.5)
		require.LessOrEqual(t, r.getRunsPerJob(), 3.05)
	})
}

func TestFloodRefusesOnlyItsOwner(t *testing.T) {
	forEachShares(t, func(t *testing.T, shares [record.OwnerCount]uint32) {
		r := runWithShares(t, shares, newPeakScenario(21, 10_000, 1.2, fault{behavior: floodJobs, owners: attackers[:1], fromMs: 1000, amount: 3, costMs: 250}))
		requireAllCertified(t, r)
		require.Zero(t, r.refusalCount)
		require.LessOrEqual(t, r.getPercentileMs(50, 0), 100)
	})
}

func TestSteadyHighLoadIsNotRefused(t *testing.T) {
	t.Parallel()
	r := runModel(t, newSteadyScenario(70, 4, 30_000, 0.9*70*4/(record.VoteQuorum*0.254)))
	requireAllCertified(t, r)
	require.Zero(t, r.refusalCount)
}

func TestSharedCoresFailNoJob(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newSteadyScenario(14, 4, 20_000, 8)
		s.coreCount, s.seed = 2, seed
		r := runModel(t, s)
		requireAllCertified(t, r)
		require.Positive(t, r.refusalCount)
		require.LessOrEqual(t, r.getRunsPerJob(), 3.1)
	}
}

func TestSlowLogIsNotTakenForSlowWorkers(t *testing.T) {
	t.Parallel()
	const rate, durationMs = 100, 60_000
	for _, slowLogMs := range []int{1000, 3000} {
		s := newSteadyScenario(70, 16, durationMs, rate)
		s.onCommit = func(m *model, _ scheduler.Commit, _ *scheduler.Result) {
			m.slowLogMs = slowLogMs * min(m.nowMs/5000, 1)
		}
		r := runModel(t, s)
		requireAllCertified(t, r)
		require.LessOrEqual(t, r.getPercentileMs(99, durationMs-10_000), 3*slowLogMs)
	}
}

func TestBusiestOwnerIsNotRefusedWithLongJobs(t *testing.T) {
	t.Parallel()
	s := newSteadyScenario(21, 64, 15_000, 0.6*21*64/(record.VoteQuorum*2))
	s.getCostMs, s.faults = func(*rand.Rand) int { return 2000 }, []fault{{behavior: killOwner, owners: attackers, fromMs: 5000}}
	r := runModel(t, s)
	requireAllCertified(t, r)
	require.Zero(t, r.refusalCount)
}

func TestSmallOrSlowFleets(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*scenario){
		"one_slot":  func(s *scenario) { *s = newSteadyScenario(14, 1, 60_000, 9) },
		"two_slots": func(s *scenario) { *s = newSteadyScenario(14, 2, 60_000, 22) },
		"noisy_cpu": func(s *scenario) { s.runNoise = 0.15 },
		"slow_links": func(s *scenario) {
			s.inputBytes, s.slowUploadMs, s.runNoise, s.getRate = 5<<20, 4000, 0.05, func(int) float64 { return 4 }
		},
		"two_cores_overloaded": func(s *scenario) {
			s.coreCount, s.getRate = 2, func(int) float64 { return 4 }
		},
		"two_cores_burst": func(s *scenario) {
			*s = newSteadyScenario(14, 2, 100, 1000)
			s.coreCount, s.getCostMs = 2, func(*rand.Rand) int { return 200 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSteadyScenario(14, 4, 60_000, 40)
			edit(&s)
			r := runModel(t, s)
			requireAllCertified(t, r)
			require.LessOrEqual(t, float64(r.stats.Extensions[record.ReasonOverdue]), 0.06*float64(r.offeredCount))
			require.LessOrEqual(t, r.getRunsPerJob(), 3.1)
		})
	}
}

func TestZeroCostJobs(t *testing.T) {
	t.Parallel()
	s := newSteadyScenario(70, 64, 400, 120_000)
	s.getCostMs = func(*rand.Rand) int { return 0 }
	r := runModel(t, s)
	requireAllCertified(t, r)
	require.Zero(t, r.refusalCount)
	require.Equal(t, [record.OwnerCount]uint64{}, r.stats.Deferrals)
	require.LessOrEqual(t, r.getRunsPerJob(), 3.05)
}

// newFullSizeScenario has workers of 2 slots at half load, and uploads that take up to 190 ms.
func newFullSizeScenario(faults ...fault) scenario {
	s := newSteadyScenario(120, 2, 50_000, 160)
	s.warmUpMs, s.slowLogMs, s.runNoise, s.inputBytes, s.faults = 10_000, 15, 0.05, 800_000, faults
	s.getUploadMs = func(random *rand.Rand) int { return min(20+drawPeakCostMs(random)/8, 190) }
	return s
}

// Runs in transit make five owners look full, while 30% of their slots are free.
func TestTailStaysFlatWithFewSlots(t *testing.T) {
	t.Parallel()
	const fromMs = 10_000
	faultFreeMs := runModel(t, newFullSizeScenario()).getPercentileMs(99, fromMs)
	for name, behavior := range map[string]behavior{"kill": killOwner, "withhold": withhold, "withhold_relay": withholdRelay, "report_idle": reportIdle} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := runModel(t, newFullSizeScenario(fault{behavior: behavior, owners: attackers, fromMs: fromMs, amount: 1500}))
			requireAllCertified(t, r)
			require.Zero(t, r.refusalCount)
			require.LessOrEqual(t, r.getPercentileMs(99, fromMs), faultFreeMs*2)
			require.LessOrEqual(t, r.getRunsPerJob(), 3.35)
			knownbug.ExpectFailure(t, "SP1", errors.Join(
				checkLimit("p99 in ms", r.getPercentileMs(99, fromMs), faultFreeMs*3/2), checkLimit("runs for each job", r.getRunsPerJob(), 3.2)))
		})
	}
}
