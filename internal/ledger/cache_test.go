package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestEntriesLargerThanTheCacheAreDecodedOnce(t *testing.T) {
	l := openLedger(t, writeTestLog(t))
	l.entryCache.maxBytes = 1
	var decoded []*record.LedgerEntry
	for index := range 2 * record.VoteQuorum {
		entry, err := l.ReadEntry(uint64(1 + index%record.VoteQuorum))
		require.NoError(t, err)
		decoded = append(decoded, entry)
	}
	for index := range record.VoteQuorum {
		require.Same(t, decoded[index], decoded[index+record.VoteQuorum])
	}
	for height := range l.GetLastHeight() {
		_, err := l.ReadEntry(height + 1)
		require.NoError(t, err)
	}
	require.Len(t, l.entryCache.items, minCachedEntries)
}

func TestCertificateDoesNotRetainTheEntriesOfItsVotes(t *testing.T) {
	l, voteCount := openLedger(t, writeTestLog(t)), 0
	for entry, err := range l.ReadRange(Range{1, l.GetLastHeight()}) {
		require.NoError(t, err)
		for index, item := range entry.Records {
			if outcome, ok := item.(*record.Outcome); ok && len(outcome.Output) > 0 {
				built, err := l.BuildCertificate(entry, index, nil)
				require.NoError(t, err)
				for _, vote := range built.Votes {
					require.Same(t, &outcome.Output[0], &vote.Vote.Output[0])
					voteCount++
				}
			}
		}
	}
	require.Positive(t, voteCount)
}
