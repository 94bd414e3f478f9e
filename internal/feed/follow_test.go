package feed_test

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/feed"
	"github.com/kaldmark-port/tallyport/internal/feed/feedtest"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	allOwners = []record.Owner{0, 1, 2, 3, 4, 5, 6}
	filters   = []client.WatchOptions{
		{}, {Kernel: "plate-read"}, {DeviceName: "camera-8"}, {Reference: ledgertest.FormatReference(2)},
		{Kernel: "cold-chain", DeviceName: "camera-8", Reference: ledgertest.FormatReference(3)},
	}
)

func TestFeedMatchesTheLogUnderEachFilterAndCursor(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.appendEntries(getTestLog()...)
		for _, options := range filters {
			expected := listExpected(getTestLog(), options)
			require.Greater(t, len(expected), 10)
			results := f.requireFeed(options, expected, time.Second)
			for _, index := range []int{0, len(results) / 2, len(results) - 1} {
				options.Cursor = results[index].Cursor
				f.requireFeed(options, slices.Concat(expected[index+1:]), time.Second)
			}
		}
		f.requireFeed(client.WatchOptions{DeviceName: "camera-0"}, nil, time.Second) // It is another owner's.
		require.Empty(t, f.log.String())
	})
}

func TestDeviceSeesOnlyItsOwnResults(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.appendEntries(getTestLog()...)
		device := client.Identity{Principal: record.Principal{Owner: 1, Role: record.RoleDevice, Name: "camera-8"}, Key: principalKey}
		results, _ := f.watchResults(device, client.WatchOptions{}, math.MaxInt, time.Second)
		require.Equal(t, listExpected(getTestLog(), client.WatchOptions{DeviceName: "camera-8"}), listIDs(results))
	})
}

func TestFeedFollowsTheLogWhileSeatsFailInTurn(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		go func() {
			for index, entry := range getTestLog() {
				if owner := record.Owner(index / 8 % record.OwnerCount); index%8 == 0 {
					f.setLinks(testnetwork.Link{}, allOwners...)
					f.setLinks(testnetwork.Link{Down: true}, owner, (owner+1)%record.OwnerCount)
					f.setLinks(testnetwork.Link{Paused: true}, (owner+2)%record.OwnerCount, (owner+3)%record.OwnerCount)
				}
				f.appendEntries(entry)
				time.Sleep(100 * time.Millisecond)
			}
		}()
		f.requireFeed(client.WatchOptions{}, listExpected(getTestLog(), client.WatchOptions{}), 30*time.Second)
		require.NotContains(t, f.log.String(), "false feed")
	})
}

func TestCursorAdvancesWithoutMatches(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.appendEntries(getTestLog()...)
		end := feed.FormatCursor(f.Manifest.ID(), feed.Position{Height: uint64(len(getTestLog())) + 1})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for batch, err := range f.client.WatchResults(ctx, reader, client.WatchOptions{Reference: "unused"}) {
			require.NoError(t, err)
			require.Empty(t, batch.Results)
			if batch.Cursor == end {
				break
			}
		}
	})
}

func TestLatestCursorSkipsEndedJobs(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		const startCount = 50
		f.appendEntries(getTestLog()[:startCount]...)
		time.AfterFunc(time.Second, func() { f.appendEntries(getTestLog()[startCount:]...) })
		endedCount := len(listExpected(getTestLog()[:startCount], client.WatchOptions{}))
		f.requireFeed(client.WatchOptions{Cursor: client.LatestCursor}, listExpected(getTestLog(), client.WatchOptions{})[endedCount:], 2*time.Second)
	})
}

// lieInProofs states the true positions, and so stays a candidate for the source.
func lieInProofs(lie feedtest.Lie) feedtest.Lie {
	return func(ctx context.Context, view devicev1.ResultView, truth feedtest.Page, send func(feedtest.Page) error) error {
		if view == devicev1.ResultView_RESULT_VIEW_POSITIONS {
			return send(truth)
		}
		return lie(ctx, view, truth, send)
	}
}

func editPages(edit func(*feedtest.Page)) feedtest.Lie {
	return func(_ context.Context, _ devicev1.ResultView, truth feedtest.Page, send func(feedtest.Page) error) error {
		if len(truth.Certificates) > 1 {
			edit(&truth)
		}
		return send(truth)
	}
}

func failWith(code connect.Code, resume feed.Position) feedtest.Lie {
	return func(context.Context, devicev1.ResultView, feedtest.Page, func(feedtest.Page) error) error {
		err := connect.NewError(code, errors.New("a lie"))
		err.Meta().Set(feed.ResumeCursorHeader, feed.FormatCursor(testconsortium.New().Manifest.ID(), resume))
		return err
	}
}

func staySilent(ctx context.Context, _ devicev1.ResultView, _ feedtest.Page, _ func(feedtest.Page) error) error {
	<-ctx.Done()
	return ctx.Err()
}

// trickleResults sends each result just within the source's shortest timeout.
func trickleResults(ctx context.Context, _ devicev1.ResultView, truth feedtest.Page, send func(feedtest.Page) error) (err error) {
	for index := 0; err == nil && index < len(truth.Certificates) && precisetimer.SleepUnlessCanceled(ctx, 450*time.Millisecond); index++ {
		err = send(feedtest.Page{Certificates: truth.Certificates[index:][:1], Next: feed.GetPosition(truth.Certificates[index]).GetSuccessor()})
	}
	return err
}

// Two seats lie alike, two are down, and the three honest ones are the slowest.
func TestTwoLiarsNeitherAlterNorStallTheFeed(t *testing.T) {
	farPosition := feed.Position{Height: codec.MaxSafeInteger}
	for name, test := range map[string]struct {
		lie        feedtest.Lie
		isReported bool
	}{
		"drop results":     {feedtest.DropResults(3), true},
		"drop proofs":      {lieInProofs(feedtest.DropResults(3)), true},
		"skip to the end":  {editPages(func(page *feedtest.Page) { *page = feedtest.Page{Next: farPosition} }), true},
		"repeat a proof":   {lieInProofs(editPages(func(page *feedtest.Page) { page.Certificates[1] = page.Certificates[0] })), true},
		"reverse the page": {editPages(func(page *feedtest.Page) { slices.Reverse(page.Certificates) }), true},
		"forge an output":  {editPages(func(page *feedtest.Page) { page.Certificates[0].Outcome.Record.Output = []byte("{}") }), true},
		"forge a request":  {editPages(func(page *feedtest.Page) { page.Certificates[0].Request.Reference = "other" }), true},
		"invent a result":  {editPages(func(page *feedtest.Page) { page.Certificates[0].Outcome.Index-- }), true},
		"claim pruning":    {failWith(connect.CodeOutOfRange, farPosition), false},
		"claim revocation": {failWith(connect.CodeUnauthenticated, farPosition), false},
		"stay silent":      {staySilent, false},
		"withhold proofs":  {lieInProofs(staySilent), false},
		"trickle proofs":   {lieInProofs(trickleResults), false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.appendEntries(getTestLog()...)
				f.setLiars(test.lie, 1, 2)
				f.setLinks(testnetwork.Link{Down: true}, 3, 4)
				f.setLinks(testnetwork.Link{Delay: 20 * time.Millisecond}, 0, 5, 6)
				options := client.WatchOptions{Kernel: "plate-read"}
				// The first source is one of three seats at random, so a liar may need several runs to get that role.
				for runCount := 0; runCount < 3 || test.isReported && f.log.String() == "" && runCount < 40; runCount++ {
					f.requireFeed(options, listExpected(getTestLog(), options), 5*time.Second)
				}
				if test.isReported {
					require.Regexp(t, "false feed.*seat=owner[12]", f.log.String())
				}
				require.NotRegexp(t, "seat=owner[^12]", f.log.String())
			})
		})
	}
}

func TestTwoSeatsConfirmNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.appendEntries(getTestLog()...)
		f.setLinks(testnetwork.Link{Down: true}, 2, 3, 4, 5, 6)
		f.requireFeed(client.WatchOptions{}, nil, 20*time.Second)
		require.Contains(t, f.log.String(), "the feed waits for seats")
	})
}

func TestFeedWorksAtALongRoundTrip(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.appendEntries(getTestLog()...)
		f.setLinks(testnetwork.Link{Delay: time.Second}, allOwners...)
		f.requireFeed(client.WatchOptions{}, listExpected(getTestLog(), client.WatchOptions{}), time.Minute)
	})
}

func TestConsumerThatPausesMissesNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		go func() {
			for _, entry := range getTestLog() {
				f.appendEntries(entry)
				time.Sleep(time.Second)
			}
		}()
		expected := listExpected(getTestLog(), client.WatchOptions{})
		var results []client.WatchedResult
		for batch, err := range f.client.WatchResults(t.Context(), reader, client.WatchOptions{}) {
			require.NoError(t, err)
			if len(results) == 0 && len(batch.Results) > 0 {
				time.Sleep(5 * time.Minute)
				require.EqualValues(t, len(getTestLog()), f.seats[0].ledger.GetLastHeight())
			}
			if results = append(results, batch.Results...); len(results) >= len(expected) {
				break
			}
		}
		require.Equal(t, expected, listIDs(results))
	})
}

func TestRevocationEndsTheFeedBeforeLaterResults(t *testing.T) {
	for name, downOwners := range map[string][]record.Owner{"five seats": {5, 6}, "three seats": {3, 4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				const allowedCount = 50
				f.appendEntries(getTestLog()[:allowedCount]...)
				f.setLinks(testnetwork.Link{Down: true}, downOwners...)
				time.AfterFunc(2500*time.Millisecond, func() {
					for _, seat := range f.seats {
						seat.isRevoked.Store(true)
					}
					f.appendEntries(getTestLog()[allowedCount:]...)
				})
				results, err := f.watchResults(reader, client.WatchOptions{}, math.MaxInt, time.Minute)
				require.ErrorIs(t, err, client.ErrUnauthorized)
				require.Equal(t, len(downOwners) > record.MaxFaultyOwners, errors.Is(err, client.ErrInconclusive))
				require.Equal(t, listExpected(getTestLog()[:allowedCount], client.WatchOptions{}), listIDs(results))
			})
		})
	}
}

// prunedCount is a height at which many jobs are open.
const prunedCount = 20

// listAfterPruning returns the results after the last one whose assignment is pruned.
func listAfterPruning() []record.JobID {
	all, complete := listExpected(getTestLog(), client.WatchOptions{}), listExpected(getTestLog()[prunedCount:], client.WatchOptions{})
	start := len(all)
	for slices.Contains(complete, all[start-1]) {
		start--
	}
	return all[start:]
}

func TestPrunedCursorSaysSo(t *testing.T) {
	for name, test := range map[string]struct {
		prunedOwners []record.Owner
		lie          feedtest.Lie
		isDefinite   bool
	}{
		"all seats":               {allOwners, nil, true},
		"liars overstate it":      {allOwners, failWith(connect.CodeOutOfRange, feed.Position{Height: 1 << 40}), true},
		"liars hide it":           {allOwners, feedtest.DropResults(1), true},
		"one holder, liars stall": {allOwners[3:], staySilent, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.appendEntries(getTestLog()[:prunedCount]...)
				f.pruneLedgers(getTestLog()[prunedCount:], test.prunedOwners...)
				if test.lie != nil {
					f.setLiars(test.lie, 1, 2)
				}
				prunedResultCount := len(listExpected(getTestLog()[:prunedCount], client.WatchOptions{}))
				// The first two cursors are pruned. The outcomes after the third are stored, but not all their assignments.
				for _, height := range []uint64{1, prunedCount, prunedCount + 1} {
					cursor := feed.FormatCursor(f.Manifest.ID(), feed.Position{Height: height})
					results, err := f.watchResults(reader, client.WatchOptions{Cursor: cursor}, math.MaxInt, time.Minute)
					pruned, isPruned := errors.AsType[*client.PrunedError](err)
					require.True(t, isPruned, "%v", err)
					require.ErrorIs(t, err, client.ErrArchived)
					require.Equal(t, test.isDefinite, !errors.Is(err, client.ErrInconclusive))
					require.Equal(t, slices.Concat(listExpected(getTestLog(), client.WatchOptions{})[prunedResultCount:][:len(results)]), listIDs(results))
					f.requireFeed(client.WatchOptions{Cursor: pruned.ResumeCursor}, listAfterPruning(), 5*time.Second)
				}
				f.requireFeed(client.WatchOptions{}, listAfterPruning(), 20*time.Second)
			})
		})
	}
}

func TestThreeSeatsThatHavePrunedNothingServeTheWholeLog(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.appendEntries(getTestLog()[:prunedCount]...)
		f.pruneLedgers(getTestLog()[prunedCount:], 0, 1, 2, 3)
		f.setLinks(testnetwork.Link{Delay: 100 * time.Millisecond}, 4, 5, 6)
		f.requireFeed(client.WatchOptions{}, listExpected(getTestLog(), client.WatchOptions{}), 20*time.Second)
	})
}

func TestSeatsWithAGapConfirmNothingInIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, entry := range getTestLog() {
			for owner, seat := range f.seats {
				if height := entry.Checkpoint.Height; owner > 3 || height < 30 || height > 40 {
					require.NoError(t, seat.ledger.Append(entry))
				}
			}
		}
		f.setLinks(testnetwork.Link{Delay: 100 * time.Millisecond}, 4, 5, 6)
		f.requireFeed(client.WatchOptions{}, listExpected(getTestLog(), client.WatchOptions{}), 20*time.Second)
		require.Empty(t, f.log.String())
	})
}

func TestSeatsWithoutAFeedAreReported(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, seat := range f.seats {
			seat.handler.Store(new(http.NotFoundHandler()))
		}
		_, err := f.watchResults(reader, client.WatchOptions{}, 1, time.Second)
		require.ErrorIs(t, err, errors.ErrUnsupported)
	})
}

func newFailedJob(sequence uint64, id record.ConsortiumID) (*record.Assignment, *record.Outcome) {
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Owner: 1, Name: "crane"}, Sequence: sequence}, Kernel: "cold-chain"}
	return &record.Assignment{Request: request}, &record.Outcome{JobID: request.JobID, RequestDigest: id.Hash(&request), Status: record.StatusDeadlineExceeded}
}

// The amendment retires all signing keys, with which the liars then sign another outcome for a true position.
func TestFeedCrossesAnEpochAndRejectsForgeriesOfRetiredKeys(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		firstAssignment, firstOutcome := newFailedJob(1, f.Manifest.ID())
		secondAssignment, secondOutcome := newFailedJob(2, f.Manifest.ID())
		first := f.NewEntry(nil, firstAssignment, secondAssignment, firstOutcome)
		f.appendEntries(first)
		time.AfterFunc(time.Second, func() {
			next, last := f.Enact(first, func(definition *manifest.Definition) {
				for owner := range definition.Owners {
					definition.Owners[owner].SeatSigningKey = record.GetPublicKey(testconsortium.DeriveKey(definition.Owners[owner].Name + " rotated"))
				}
			})
			f.appendEntries(last, next.NewEntry(last, secondOutcome))
		})
		expected := []record.JobID{firstOutcome.JobID, secondOutcome.JobID}
		f.requireFeed(client.WatchOptions{}, expected, 3*time.Second)

		forgedOutcome := *firstOutcome
		forgedOutcome.Status = record.StatusNoAgreement
		forged := f.NewEntry(nil, firstAssignment, secondAssignment, &forgedOutcome)
		f.setLiars(lieInProofs(editPages(func(page *feedtest.Page) {
			page.Certificates[0].Outcome = record.Proven[*record.Outcome]{Record: &forgedOutcome, Inclusion: forged.ProveRecord(f.Manifest.ID(), 2)}
		})), 1, 2)
		f.setLinks(testnetwork.Link{Delay: 20 * time.Millisecond}, 0, 3, 4, 5, 6)
		for runCount := 0; runCount < 40 && f.log.String() == ""; runCount++ {
			require.Equal(t, firstOutcome.Status, f.requireFeed(client.WatchOptions{}, expected, 3*time.Second)[0].Status)
		}
		require.Contains(t, f.log.String(), "another result than that at height 1")
	})
}

func TestInvalidOptionsAreRejected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		valid := feed.FormatCursor(f.Manifest.ID(), feed.Position{Height: 1234, Index: 5})
		for _, options := range []client.WatchOptions{
			{Cursor: "7"}, {Cursor: valid[:len(valid)-1]}, {Cursor: "v1-1235" + valid[7:]}, {Cursor: feed.FormatCursor(record.ConsortiumID{1}, feed.Origin)},
			{Kernel: "no kernel"}, {DeviceName: "owner1/crane"}, {Reference: "\xff"},
		} {
			_, err := f.watchResults(reader, options, 1, time.Second)
			require.ErrorIs(t, err, client.ErrInvalidWatch, "%+v", options)
		}
		time.AfterFunc(time.Second, f.client.Close)
		_, err := f.watchResults(reader, client.WatchOptions{Cursor: valid}, 1, time.Minute)
		require.ErrorIs(t, err, client.ErrClosed)
	})
}
