package feed_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/feed"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/record"
)

func TestFeedWithoutACursorReportsPruningAfterItsStart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.appendEntries(getTestLog()[0])
		require.Empty(t, listExpected(getTestLog()[:1], client.WatchOptions{}))
		feedError := make(chan error)
		go func() {
			_, err := f.watchResults(reader, client.WatchOptions{}, math.MaxInt, time.Minute)
			feedError <- err
		}()
		time.Sleep(3 * time.Second)
		f.setLinks(testnetwork.Link{Down: true}, allOwners...)
		f.appendEntries(getTestLog()[1:prunedCount]...)
		f.pruneLedgers(getTestLog()[prunedCount:], allOwners...)
		f.setLinks(testnetwork.Link{}, allOwners...)
		require.ErrorAs(t, <-feedError, new(*client.PrunedError))
	})
}

// The seats confirm no range here, as at the end of an idle log.
func TestFeedWithoutACursorSkipsOnlyWhatWasPrunedAtItsStart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.appendEntries(getTestLog()...)
		f.setLiars(failWith(connect.CodeOutOfRange, feed.Position{Height: prunedCount}), allOwners...)
		time.AfterFunc(3*time.Second, func() {
			f.setLiars(failWith(connect.CodeOutOfRange, feed.Position{Height: 2 * prunedCount}), allOwners...)
		})
		_, err := f.watchResults(reader, client.WatchOptions{}, math.MaxInt, time.Minute)
		require.ErrorAs(t, err, new(*client.PrunedError))
	})
}

func TestFeedWithoutACursorGivesOneBeforeItsFirstResult(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		assignment, outcome := newFailedJob(1, f.Manifest.ID())
		f.appendEntries(f.NewEntry(nil, assignment, outcome))
		for batch, err := range f.client.WatchResults(t.Context(), reader, client.WatchOptions{}) {
			require.NoError(t, err)
			require.Empty(t, batch.Results)
			f.requireFeed(client.WatchOptions{Cursor: batch.Cursor}, []record.JobID{outcome.JobID}, time.Second)
			break
		}
	})
}

func TestLatestCursorOmitsNothingWhileSeatsAreUnreachable(t *testing.T) {
	for reachableCount := 1; reachableCount < record.Quorum; reachableCount++ {
		for name, link := range map[string]testnetwork.Link{"down": {Down: true}, "paused": {Paused: true}} {
			t.Run(fmt.Sprint(reachableCount, " seats, others ", name), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					const startCount = 50
					f.appendEntries(getTestLog()[:startCount]...)
					f.setLinks(link, allOwners[reachableCount:]...)
					time.AfterFunc(500*time.Millisecond, func() { f.appendEntries(getTestLog()[startCount:]...) })
					time.AfterFunc(15*time.Second, func() { f.setLinks(testnetwork.Link{}, allOwners...) })
					endedCount := len(listExpected(getTestLog()[:startCount], client.WatchOptions{}))
					f.requireFeed(client.WatchOptions{Cursor: client.LatestCursor}, listExpected(getTestLog(), client.WatchOptions{})[endedCount:], time.Minute)
					require.Equal(t, reachableCount < feed.ConfirmationCount, strings.Contains(f.log.String(), "the feed waits for seats"))
				})
			})
		}
	}
}

func TestLatestCursorIgnoresAStaleSeatThatAnswersFirst(t *testing.T) {
	for _, nearCount := range []int{1, 3} {
		for _, roundTrip := range []time.Duration{600 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprint(nearCount, " near seats, others at ", roundTrip), func(t *testing.T) {
				runWithFixture(t, func(_ *testing.T, f *fixture) {
					const startCount = 50
					for _, entry := range getTestLog()[:startCount] {
						for _, seat := range f.seats[1:] {
							require.NoError(f.t, seat.ledger.Append(entry))
							seat.api.Publish(entry)
						}
					}
					f.seats[0].isStalled.Store(true)
					f.setLinks(testnetwork.Link{Delay: roundTrip / 2}, allOwners[nearCount:]...)
					f.requireFeed(client.WatchOptions{Cursor: client.LatestCursor}, nil, time.Minute)
				})
			})
		}
	}
}

func TestLatestCursorOmitsNothingOfAShortOutage(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		const startCount = 50
		f.appendEntries(getTestLog()[:startCount]...)
		f.setLinks(testnetwork.Link{Down: true}, allOwners[1:]...)
		time.AfterFunc(500*time.Millisecond, func() { f.appendEntries(getTestLog()[startCount:]...) })
		time.AfterFunc(5*time.Second, func() { f.setLinks(testnetwork.Link{}, allOwners...) })
		endedCount := len(listExpected(getTestLog()[:startCount], client.WatchOptions{}))
		f.requireFeed(client.WatchOptions{Cursor: client.LatestCursor}, listExpected(getTestLog(), client.WatchOptions{})[endedCount:], time.Minute)
	})
}

func TestLatestCursorOmitsNothingOfAShortSilence(t *testing.T) {
	for reachableCount := 1; reachableCount < record.Quorum; reachableCount++ {
		t.Run(fmt.Sprint(reachableCount, " seats"), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				const startCount = 50
				f.appendEntries(getTestLog()[:startCount]...)
				f.setLinks(testnetwork.Link{Paused: true}, allOwners[reachableCount:]...)
				time.AfterFunc(500*time.Millisecond, func() { f.appendEntries(getTestLog()[startCount:]...) })
				time.AfterFunc(3*time.Second, func() { f.setLinks(testnetwork.Link{}, allOwners...) })
				endedCount := len(listExpected(getTestLog()[:startCount], client.WatchOptions{}))
				f.requireFeed(client.WatchOptions{Cursor: client.LatestCursor}, listExpected(getTestLog(), client.WatchOptions{})[endedCount:], time.Minute)
			})
		})
	}
}

// The answers equal those of a current seat beside six that are silent while the log grows.
func TestLatestCursorIgnoresAStaleSeatThatClaimsToBeReady(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, entry := range getTestLog()[:50] {
			for _, seat := range f.seats[1:] {
				require.NoError(t, seat.ledger.Append(entry))
				seat.api.Publish(entry)
			}
		}
		f.setLinks(testnetwork.Link{Delay: time.Second}, allOwners[1:]...)
		results, _ := f.watchResults(reader, client.WatchOptions{Cursor: client.LatestCursor}, 1, time.Minute)
		var violation error
		if len(results) > 0 {
			violation = fmt.Errorf("the feed has %d results that ended before its start", len(results))
		}
		knownbug.ExpectFailure(t, "TF2", violation)
	})
}
