package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRelaysAreBypassedOnlyWhenReoffersRescueMostJobs(t *testing.T) {
	var health seatHealth
	for range 100 {
		for _, delay := range []time.Duration{-time.Millisecond, rescueWindow, time.Second} {
			health.recordReoffer(2, delay, 0)
		}
	}
	require.False(t, health.isRelayBypassed(2, 0))

	for range maxRelayStrikes {
		health.recordReoffer(2, rescueWindow, 0)
	}
	require.True(t, health.isRelayBypassed(2, 0))
	require.False(t, health.isRelayBypassed(3, 0))
	require.False(t, health.isRelayBypassed(2, relayBypassDuration))
}
