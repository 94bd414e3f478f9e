package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newSlowLogScenario is a seventh of the port, in which ordering takes logDelayMs + slowLogMs.
func newSlowLogScenario(slowLogMs int) scenario {
	s := newPeakScenario(35, 15_000, 1.2)
	s.slowLogMs = slowLogMs
	return s
}

// A job that does not start early takes a further pass through the log.
func TestOwnerWithALargeShareStartsEarlyOnASlowLog(t *testing.T) {
	t.Parallel()
	const slowLogMs = 50
	r := runModel(t, newSlowLogScenario(slowLogMs))
	requireAllCertified(t, r)
	require.Less(t, r.getPercentileMs(99, 0), r.getPercentileMs(50, 0)+slowLogMs*2/3)
}

func TestStaleViewsOverfillNoOwner(t *testing.T) {
	t.Parallel()
	r := runModel(t, newSlowLogScenario(130))
	requireAllCertified(t, r)
	require.Less(t, r.stats.Repairs, r.stats.Assignments/40)
}
