package ledger

import (
	"runtime"
	"testing"
	"weak"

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
	l := openLedger(t, writeTestLog(t))
	var certificates []*record.Certificate
	var outputs []weak.Pointer[byte]
	for entry, err := range l.ReadRange(Range{1, l.GetLastHeight()}) {
		require.NoError(t, err)
		for index, item := range entry.Records {
			if _, ok := item.(*record.Outcome); ok {
				built, err := l.ProveOutcome(entry, index)
				require.NoError(t, err)
				certificates = append(certificates, built)
			}
		}
	}
	for _, item := range l.entryCache.items {
		for _, stored := range item.value.entry.Records {
			switch stored := stored.(type) {
			case *record.VoteBatch:
				outputs = append(outputs, weak.Make(&stored.Votes[0].Output[0]))
			case *record.CountedVote:
				outputs = append(outputs, weak.Make(&stored.Output[0]), weak.Make(&stored.Key[0]))
			}
		}
	}
	require.NotEmpty(t, outputs)
	l.entryCache.items = nil
	runtime.GC()
	for _, output := range outputs {
		require.Nil(t, output.Value())
	}
	runtime.KeepAlive(certificates)
}
