package scheduler_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/randomscenario"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// checkAdmissionAfterSlowBurst runs 14 short jobs with slowdown. From 15 s after them, all owners offer jobs of 2 s at
// half of the fleet's capacity, which run at full speed. It returns an error if any is refused.
func checkAdmissionAfterSlowBurst(t *testing.T, slowdown float64) error {
	const burstEndMs, loadStartMs, durationMs, intervalMs = 5000, 20_000, 35_000, 107
	s := newSteadyScenario(14, 8, durationMs, 0)
	for index := range 14 {
		owner := record.Owner(index % record.OwnerCount)
		s.slowdowns[owner] = slowdown
		s.arrivals = append(s.arrivals, randomscenario.Arrival{Owner: owner, CostMs: 200})
	}
	for offsetMs := loadStartMs; offsetMs < durationMs; offsetMs += intervalMs {
		s.arrivals = append(s.arrivals, randomscenario.Arrival{OffsetMs: float64(offsetMs), Owner: record.Owner(len(s.arrivals) % record.OwnerCount), CostMs: 2000})
	}
	s.onCommit = func(m *model, _ scheduler.Commit, _ *scheduler.Result) {
		if m.nowMs >= burstEndMs {
			clear(m.slowdowns[:])
		}
		if m.nowMs < loadStartMs {
			require.Zero(t, m.report.refusalCount)
		}
	}
	r := runModel(t, s)
	require.Zero(t, r.failureCount)
	if r.refusalCount > 0 {
		return fmt.Errorf("%d refusals at half of the fleet's capacity", r.refusalCount)
	}
	return nil
}

func TestPastSlowdownCausesNoRefusal(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkAdmissionAfterSlowBurst(t, 1))
	require.NoError(t, checkAdmissionAfterSlowBurst(t, 24))
}
