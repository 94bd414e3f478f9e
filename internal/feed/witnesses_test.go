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

// newFullPage returns the entry after previous, with feed.MaxPageResults results, whose IDs it appends to ids.
func (f *fixture) newFullPage(previous *record.LedgerEntry, ids []record.JobID) (*record.LedgerEntry, []record.JobID) {
	var records []record.Record
	for range feed.MaxPageResults {
		assignment, outcome := newFailedJob(uint64(len(ids)+1), f.Manifest.ID())
		records, ids = append(records, assignment, outcome), append(ids, outcome.JobID)
	}
	return f.NewEntry(previous, records...), ids
}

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
			lastEntry, expected = f.newFullPage(lastEntry, expected)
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

// Seats 0 to 2 have pruned the backlog, and seat 6 lacks its end. That seat is too distant to be the source, so it stays a witness.
func TestSlowConsumerGetsNoDenialWhileThreeSeatsHoldTheRange(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const pageCount, laggingSeat = 20, 6
		var lastEntry *record.LedgerEntry
		var expected, received []record.JobID
		for index := range pageCount {
			lastEntry, expected = f.newFullPage(lastEntry, expected)
			for owner, seat := range f.seats {
				if owner != laggingSeat || index < pageCount-2 {
					require.NoError(t, seat.ledger.Append(lastEntry))
				}
			}
		}
		f.pruneLedgers(nil, 0, 1, 2)
		f.setLinks(testnetwork.Link{Delay: 100 * time.Millisecond}, laggingSeat)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		for batch, err := range f.client.WatchResults(ctx, reader, client.WatchOptions{Cursor: feed.FormatCursor(f.Manifest.ID(), feed.Position{Height: 1})}) {
			require.NoError(t, err)
			if received = append(received, listIDs(batch.Results)...); len(received) >= len(expected) {
				break
			}
			time.Sleep(5 * time.Second)
		}
		require.Equal(t, expected, received)
	})
}
