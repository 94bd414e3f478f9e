package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

// checkStandingAfterSlowdown slows the workers of owner 0 by slowdown from 5 to 10 s of a load just above the capacity.
// It returns an error if an honest owner is penalized.
func checkStandingAfterSlowdown(t *testing.T, slowdown time.Duration) (violation error) {
	const startTime, slowDuration = 5 * time.Second, 5 * time.Second
	r, result := loadRun{slotCount: 8, shares: portShares, duration: 25 * time.Second, getLoad: scaleTraffic(1.1), addFaults: func(s *simulation) {
		s.schedule(startTime, func() {
			for _, w := range s.workload.workers {
				if w.owner == 0 {
					w.slowdown, w.slowUntil = slowdown, s.now+slowDuration
				}
			}
		})
	}}.simulate()
	for _, found := range result.Violations {
		require.Equal(t, ConcernStanding, found.Concern)
		violation = fmt.Errorf("%v; %d rows have held owner 0 suspect", found, r.suspectRows[0])
	}
	return violation
}

// The slow runs count as missed although their votes follow. The owner then loses share, and its backlog counts as a flood.
func TestSlowWorkersCauseNoPenalty(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkStandingAfterSlowdown(t, 1))
	knownbug.ExpectFailure(t, "LI4", checkStandingAfterSlowdown(t, 6))
}
