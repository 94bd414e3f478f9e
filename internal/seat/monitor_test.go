package seat

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
)

func TestRestartedSeatCatchesUpUntilItsResumeRound(t *testing.T) {
	var m monitor
	status := &engine.Status{Status: consensus.Status{QuorumRound: 90}}
	require.Equal(t, operator.PhaseStarting, m.computePhase(status, 60, false))

	status.Resumed, status.CaughtUp, status.QuorumRound = true, true, 100
	for _, isStalled := range []bool{false, true} {
		require.Equal(t, operator.PhaseCatchingUp, m.computePhase(status, 99, isStalled))
	}

	status.QuorumRound = 103
	require.Equal(t, operator.PhaseReady, m.computePhase(status, 100, false))
	require.Equal(t, operator.PhaseStalled, m.computePhase(status, 100, true))
}

// A seat also stalls if one of only five connected seats is slow or distant.
func TestRefusalOfAStalledSeatNamesMissingAndSlowSeats(t *testing.T) {
	var m monitor
	status := &engine.Status{Status: consensus.Status{Resumed: true, CaughtUp: true, QuorumRound: 100}}
	require.Empty(t, outageReasons[m.computePhase(status, 100, false)])
	reason := outageReasons[m.computePhase(status, 100, true)]
	require.Contains(t, reason, "fewer than 5 seats are connected")
	require.Contains(t, reason, "answer quickly")
}

func TestLedgerIsCurrentAtTheReplayedHeight(t *testing.T) {
	var m monitor
	require.False(t, m.isLedgerCurrent(53, 102))
	require.False(t, m.isLedgerCurrent(101, 104))
	require.True(t, m.isLedgerCurrent(102, 106))
}

func TestMonitorSlowsDownOnlyWithoutRequestsOrWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m monitor
		var stats intake.Stats
		require.Equal(t, unreadyMonitorInterval, m.computeDelay(time.Now(), stats, false))

		m.phase.Store(new(operator.PhaseReady))
		require.Equal(t, idleMonitorInterval, m.computeDelay(time.Now(), stats, false))
		require.Equal(t, readyMonitorInterval, m.computeDelay(time.Now(), stats, true))

		stats.Verdicts[intake.Pending]++
		for range minIdleTime / readyMonitorInterval {
			require.Equal(t, readyMonitorInterval, m.computeDelay(time.Now(), stats, false))
			time.Sleep(readyMonitorInterval)
		}
		require.Equal(t, idleMonitorInterval, m.computeDelay(time.Now(), stats, false))
	})
}
