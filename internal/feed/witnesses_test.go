package feed_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/feed"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/record"
)

func TestBacklogUsesFourSeatsUntilSomeOfThemStall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const backlogPageCount = 12
		var streamCounts [record.OwnerCount]atomic.Int32
		for owner, seat := range f.seats {
			seat.handler.Store(new(http.Handler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.HasSuffix(request.URL.Path, "/WatchResults") {
					streamCounts[owner].Add(1)
					defer streamCounts[owner].Add(-1)
				}
				seat.api.ServeHTTP(writer, request)
			}))))
		}
		var lastEntry *record.LedgerEntry
		var expected, received []record.JobID
		appendPage := func() {
			var records []record.Record
			for range feed.MaxPageResults {
				assignment, outcome := newFailedJob(uint64(len(expected)+1), f.Manifest.ID())
				records, expected = append(records, assignment, outcome), append(expected, outcome.JobID)
			}
			lastEntry = f.NewEntry(lastEntry, records...)
			f.appendEntries(lastEntry)
		}
		for range backlogPageCount {
			appendPage()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		for batch, err := range f.client.WatchResults(ctx, reader, client.WatchOptions{}) {
			require.NoError(t, err)
			received = append(received, listIDs(batch.Results)...)
			time.Sleep(10 * time.Millisecond)
			if len(received) > backlogPageCount*feed.MaxPageResults {
				break
			} else if len(received) == len(expected) {
				var usedSeats []record.Owner
				for owner := range record.Owner(record.OwnerCount) {
					if streamCounts[owner].Load() > 0 {
						usedSeats = append(usedSeats, owner)
					}
				}
				require.Len(t, usedSeats, feed.ConfirmationCount+1)
				f.setLinks(testnetwork.Link{Paused: true}, usedSeats[:record.MaxFaultyOwners]...)
				appendPage()
			}
		}
		require.Equal(t, expected, received)
		require.Empty(t, f.log.String())
	})
}
