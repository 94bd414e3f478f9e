package feed_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/feed/feedtest"
	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/record"
)

var grantedScope = client.WatchOptions{Kernel: "plate-read", Reference: ledgertest.FormatReference(2)}

// enrollScopedReader enrolls a grant of grantedScope at all seats.
func (f *fixture) enrollScopedReader(lifetime time.Duration) client.Identity {
	scoped := reader
	scoped.Grant = &record.Grant{
		ReaderKey: reader.GetPublicKey(), Kernels: []string{grantedScope.Kernel}, References: []string{grantedScope.Reference}, ExpiryMs: uint64(time.Now().Add(lifetime).UnixMilli()),
	}
	// The largest grant must fit into the headers of a request.
	for index := 0; len(codec.Append(nil, scoped.Grant)) < record.MaxGrantBytes-12; index++ {
		scoped.Grant.References = append(scoped.Grant.References, fmt.Sprintf("NONE%07d", index))
	}
	for _, seat := range f.seats {
		seat.commitment.Store(new(scoped.Grant.ComputeCommitment(f.Manifest.ID())))
	}
	return scoped
}

func TestScopedReaderNoticesDroppedResults(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.appendEntries(getTestLog()...)
		scoped, expected := f.enrollScopedReader(time.Hour), listExpected(getTestLog(), grantedScope)
		require.Greater(t, len(expected), 10)
		f.setLiars(feedtest.DropResults(3), 1, 2)
		f.setLinks(testnetwork.Link{Down: true}, 3, 4)
		f.setLinks(testnetwork.Link{Delay: 20 * time.Millisecond}, 0, 5, 6)
		// The first source is one of three seats at random, so a liar may need several runs to get that role.
		for runCount := 0; f.log.String() == "" && runCount < 40; runCount++ {
			results, err := f.watchResults(scoped, client.WatchOptions{}, math.MaxInt, 5*time.Second)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, expected, listIDs(results))
		}
		require.Regexp(t, "false feed.*seat=owner[12]", f.log.String())
	})
}

func TestExpiryOfGrantEndsAnOpenFeed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const earlyCount = 40
		f.appendEntries(getTestLog()[:earlyCount]...)
		scoped := f.enrollScopedReader(5500 * time.Millisecond)
		time.AfterFunc(5501*time.Millisecond, func() { f.appendEntries(getTestLog()[earlyCount:]...) })
		results, err := f.watchResults(scoped, client.WatchOptions{}, math.MaxInt, time.Minute)
		require.ErrorIs(t, err, client.ErrUnauthorized)
		require.Equal(t, listExpected(getTestLog()[:earlyCount], grantedScope), listIDs(results))
		require.Less(t, len(results), len(listExpected(getTestLog(), grantedScope)))
	})
}
