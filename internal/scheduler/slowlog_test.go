package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

// newSlowLogScenario is a seventh of the port, in which ordering takes logDelayMs + slowLogMs.
func newSlowLogScenario(slowLogMs int) scenario {
	s := newPeakScenario(35, 15_000, 1.2)
	s.slowLogMs = slowLogMs
	return s
}

func TestStaleViewsOverfillNoOwner(t *testing.T) {
	t.Parallel()
	for _, slowLogMs := range []int{50, 130} {
		r := runModel(t, newSlowLogScenario(slowLogMs))
		requireAllCertified(t, r)
		require.Less(t, r.getPercentileMs(99, 0), r.getPercentileMs(50, 0)+slowLogMs*2/3)
		if slowLogMs == 130 {
			knownbug.ExpectFailure(t, "SP1", checkLimit("repair count", int(r.stats.Repairs), int(r.stats.Assignments/40)))
		}
	}
}
