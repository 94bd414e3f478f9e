package scheduler_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/lab/randomscenario"
	"github.com/kaldmark-port/tallyport/record"
)

// addPeriodicJobs has each of owners offer jobCount jobs of costMs every periodMs, from fromMs on.
func (s *scenario) addPeriodicJobs(owners []record.Owner, fromMs, periodMs, jobCount, costMs int) {
	for offsetMs := fromMs; offsetMs < s.durationMs; offsetMs += periodMs {
		for _, owner := range slices.Repeat(owners, jobCount) {
			s.arrivals = append(s.arrivals, randomscenario.Arrival{OffsetMs: float64(offsetMs), Owner: owner, CostMs: costMs})
		}
	}
	slices.SortStableFunc(s.arrivals, func(a, b randomscenario.Arrival) int { return cmp.Compare(a.OffsetMs, b.OffsetMs) })
}

// newUnderchargeScenario has each attacker keep two jobs open, whose runs take factor times their cost.
func newUnderchargeScenario(workerCount, slots, factor, honestPeriodMs int) scenario {
	s := newSteadyScenario(workerCount, slots, 20_000, 0)
	s.shares, s.deviceCount, s.faults = equalShares, 70, []fault{{behavior: underchargeJobs, owners: attackers, amount: factor}}
	s.addPeriodicJobs(attackers, 0, 50*factor, 2, 50)
	s.addPeriodicJobs([]record.Owner{0, 1, 3, 4, 6}, 5000, honestPeriodMs, 2, 50)
	return s
}

func TestSlowLogConfirmsNoSlowdownOfUnderchargedJobs(t *testing.T) {
	t.Parallel()
	for _, slowLogMs := range []int{300, 800} {
		for _, honestPeriodMs := range []int{1000, 7000} {
			s := newUnderchargeScenario(7, 64, 40, honestPeriodMs)
			s.slowLogMs = slowLogMs
			require.Zero(t, runModel(t, s).refusalCount, "log delay of %d ms, period of %d ms", slowLogMs, honestPeriodMs)
		}
	}
}

func TestManyUnderchargedJobsOnASlowLogRefuseNoOtherOwner(t *testing.T) {
	t.Parallel()
	s := newUnderchargeScenario(7, 64, 40, 1000)
	s.addPeriodicJobs(attackers, 0, 2000, 16, 50)
	for _, s.slowLogMs = range []int{0, 300, 800} {
		require.Zero(t, runModel(t, s).refusalCount, "log delay of %d ms", s.slowLogMs)
	}
	s.slowLogMs = 1500
	knownbug.ExpectFailure(t, "Y6", checkLimit("refusal count", runModel(t, s).refusalCount, 0))
}

func TestUnderchargedJobsRefuseNoOtherOwner(t *testing.T) {
	t.Parallel()
	for _, fleet := range [][2]int{{7, 64}, {7, 8}, {14, 4}, {21, 16}} {
		for _, factor := range []int{40, 200} {
			for _, honestPeriodMs := range []int{200, 7000} {
				t.Run(fmt.Sprintf("%d_workers_%d_slots_factor_%d_period_%d_ms", fleet[0], fleet[1], factor, honestPeriodMs), func(t *testing.T) {
					t.Parallel()
					r := runModel(t, newUnderchargeScenario(fleet[0], fleet[1], factor, honestPeriodMs))
					requireAllCertified(t, r)
					require.Zero(t, r.refusalCount)
				})
			}
		}
	}
}
