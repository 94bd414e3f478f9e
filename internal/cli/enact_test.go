package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestFailedProposalWaitsForAConcurrentEnactment(t *testing.T) {
	for name, test := range map[string]struct {
		// answerCount seats answer until enactmentDelay.
		answerCount                               int
		enactmentDelay, timeout, expectedDuration time.Duration
		expectsEnactment                          bool
	}{
		"already enacted":     {record.OwnerCount, 0, time.Minute, 0, true},
		"seats switch epochs": {record.OwnerCount, time.Second, time.Minute, time.Second, true},
		"seats restart":       {record.Quorum - 1, 10 * time.Second, time.Minute, 10 * time.Second, true},
		"refusal":             {record.Quorum, time.Hour, time.Minute, epochSwitchDelay, false},
		"seats are down":      {0, time.Hour, time.Minute, seatRestartTimeout, false},
		"command times out":   {0, time.Hour, 1100 * time.Millisecond, 1100 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
				defer cancel()
				startTime := time.Now()
				isEnacted := waitForConcurrentEnactment(ctx, func() (int, bool) { return test.answerCount, time.Since(startTime) >= test.enactmentDelay })
				require.Equal(t, test.expectsEnactment, isEnacted)
				require.Equal(t, test.expectedDuration, time.Since(startTime))
			})
		})
	}
}
