package feed_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/feed"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
)

func TestIdleFeedReportsBatchesOnlyWhileThreeSeatsAnswer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const outageStart, outageEnd = 20 * time.Second, 40 * time.Second
		f.appendEntries(getTestLog()[0])
		time.AfterFunc(outageStart, func() { f.setLinks(testnetwork.Link{Paused: true}, allOwners[2:]...) })
		time.AfterFunc(outageEnd, func() { f.setLinks(testnetwork.Link{}, allOwners[2]) })
		ctx, cancel := context.WithTimeout(t.Context(), 2*outageEnd)
		defer cancel()
		var batchCounts [3]int
		startTime := time.Now()
		for _, err := range f.client.WatchResults(ctx, reader, client.WatchOptions{ReportsIdle: true}) {
			switch elapsed := time.Since(startTime); {
			case err != nil:
				require.ErrorIs(t, err, context.DeadlineExceeded)
			case elapsed <= outageStart+2*feed.HeartbeatInterval:
				batchCounts[0]++
			case elapsed < outageEnd:
				batchCounts[1]++
			default:
				batchCounts[2]++
			}
		}
		require.InDelta(t, 17, batchCounts[0], 6)
		require.Zero(t, batchCounts[1])
		require.Positive(t, batchCounts[2])
	})
}
