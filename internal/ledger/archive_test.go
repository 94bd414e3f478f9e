package ledger

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func countIndexKeys(t *testing.T, l *Ledger) (count int) {
	iterator, err := l.index.store.db.NewIter(nil)
	require.NoError(t, err)
	for valid := iterator.First(); valid; valid = iterator.Next() {
		count++
	}
	require.NoError(t, iterator.Close())
	return count
}

func TestPruneIsRememberedAndReversible(t *testing.T) {
	fs, entries := writeTestLog(t), getTestLog()
	all := []Range{{1, uint64(len(entries))}}
	l := openLedger(t, fs)
	archived, err := l.Archive(t.Context(), fs, archivePath)
	require.NoError(t, err)
	require.Equal(t, all, archived.Heights)
	require.Equal(t, l.GetStats().SegmentBytes, archived.Bytes)

	keyCount := countIndexKeys(t, l)
	pruned, err := l.Prune(t.Context(), fs, archivePath, 70)
	require.NoError(t, err)
	lastPruned := pruned.Heights[0].Last
	require.LessOrEqual(t, lastPruned, uint64(70))
	require.Less(t, countIndexKeys(t, l), keyCount)
	require.Len(t, listFiles(t, fs, ledgerPath, segmentSuffix), archived.SegmentCount-pruned.SegmentCount)
	_, err = l.ReadEntry(lastPruned)
	require.ErrorIs(t, err, ErrPruned)
	_, err = l.FindJob(getFirstJobID(entries[0]))
	require.ErrorIs(t, err, ErrNotFound)
	requireJobs(t, l, entries[lastPruned:])

	_, err = l.Prune(t.Context(), fs, archivePath, 0)
	require.NoError(t, err)
	require.Equal(t, 1, countIndexKeys(t, l), "only the state remains")
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	l = openLedger(t, fs)
	require.NoError(t, l.Backfill(entries))
	require.Equal(t, all, l.ListPruned())
	require.Empty(t, l.ListGaps())
	require.EqualValues(t, len(entries), l.GetLastHeight())
	require.Zero(t, l.GetStats().SegmentCount)

	require.NoError(t, l.Close())
	_, err = vfs.Clone(fs, fs, archivePath, ledgerPath)
	require.NoError(t, err)
	l = openLedger(t, fs)
	require.Empty(t, l.ListPruned())
	requireTestLog(t, l)
}

func TestPruneNeedsValidCopies(t *testing.T) {
	fs := writeTestLog(t)
	l := openLedger(t, fs)
	requireRefusal := func(path, message string) {
		t.Helper()
		_, err := l.Prune(t.Context(), fs, path, AllHeights.Last)
		require.ErrorContains(t, err, message)
		require.Empty(t, l.ListPruned())
	}
	requireRefusal(archivePath, "archive directory")
	requireRefusal(ledgerPath, "is a ledger directory")
	_, err := l.Archive(t.Context(), fs, archivePath)
	require.NoError(t, err)
	copies := listFiles(t, fs, archivePath, segmentSuffix)
	invertByte(t, fs, copies[1], 500)
	requireRefusal(archivePath, "checksum mismatch")
	require.NoError(t, fs.Remove(copies[1]))
	requireRefusal(archivePath, "no valid copy")

	invertByte(t, fs, copies[2], 500)
	archived, err := l.Archive(t.Context(), fs, archivePath)
	require.NoError(t, err)
	pruned, err := l.Prune(t.Context(), fs, archivePath, AllHeights.Last)
	require.NoError(t, err)
	require.Equal(t, archived, pruned)
}

func TestArchiveRefusesACorruptSegment(t *testing.T) {
	fs := writeTestLog(t)
	l := openLedger(t, fs)
	invertByte(t, fs, listFiles(t, fs, ledgerPath, segmentSuffix)[1], 500)
	_, err := l.Archive(t.Context(), fs, archivePath)
	require.ErrorContains(t, err, "archive again")
	require.NoError(t, errors.Join(l.Backfill(getTestLog()), l.Seal()))
	archived, err := l.Archive(t.Context(), fs, archivePath)
	require.NoError(t, err)
	require.Equal(t, []Range{{1, l.GetLastHeight()}}, archived.Heights)
}

func TestPruneOfALiveLedgerKeepsOpenJobs(t *testing.T) {
	fs := vfs.NewMem()
	l := openLedger(t, fs)
	for _, entry := range getTestLog() {
		require.NoError(t, l.Append(entry))
		for _, item := range entry.Records {
			if id, _ := getJobID(item); item.Tag() == record.TagOutcome {
				job, err := l.FindJob(id)
				require.NoError(t, err, "job %v", id)
				require.NotNil(t, job.Certificate, "job %v", id)
			}
		}
		require.NoError(t, l.Seal())
		_, err := l.Archive(t.Context(), fs, archivePath)
		require.NoError(t, err)
		_, err = l.Prune(t.Context(), fs, archivePath, 0)
		require.NoError(t, err)
	}
	require.Equal(t, []Range{{1, l.GetLastHeight()}}, l.ListPruned())
}

// openShortenedLedger archives the test log, and reopens the ledger with its first segment cut inside
// the last chunk, as in a copy that was taken while that segment was being written.
func openShortenedLedger(t *testing.T) (fs vfs.FS, l *Ledger, copyPath string) {
	fs = writeTestLog(t)
	l = openLedger(t, fs)
	_, err := l.Archive(t.Context(), fs, archivePath)
	require.NoError(t, errors.Join(err, l.Close()))
	path := listFiles(t, fs, ledgerPath, segmentSuffix)[0]
	data := readFile(t, fs, path)
	writeFile(t, fs, path, data[:len(data)-200])
	l = openLedger(t, fs)
	require.Len(t, l.ListGaps(), 1)
	require.Greater(t, l.ListGaps()[0].First, uint64(1))
	return fs, l, fs.PathJoin(archivePath, fs.PathBase(path))
}

func TestArchiveKeepsALongerCopy(t *testing.T) {
	fs, l, copyPath := openShortenedLedger(t)
	expected := readFile(t, fs, copyPath)
	_, err := l.Archive(t.Context(), fs, archivePath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, readFile(t, fs, copyPath)), "the copy was replaced")

	invertByte(t, fs, copyPath, 500)
	_, err = l.Archive(t.Context(), fs, archivePath)
	require.ErrorContains(t, err, "would lose heights")
	require.Len(t, readFile(t, fs, copyPath), len(expected))
}

func TestPruneClosesTheGapsThatTheArchiveHolds(t *testing.T) {
	fs, entries := writeTestLog(t), getTestLog()
	_, err := openLedger(t, fs).Archive(t.Context(), fs, archivePath)
	require.NoError(t, err)
	copies := listFiles(t, fs, archivePath, segmentSuffix)

	// The ledger of a seat that lost its disk after all its peers had pruned heights 1 to 100.
	emptyFS := vfs.NewCrashableMem()
	l := openLedger(t, emptyFS)
	appendEntries(t, l, entries[100:])
	invertByte(t, fs, copies[1], 500)
	_, err = l.Prune(t.Context(), fs, archivePath, 0)
	require.ErrorContains(t, err, "checksum mismatch")
	require.Equal(t, []Range{{1, 100}}, l.ListGaps())

	invertByte(t, fs, copies[1], 500)
	pruned, err := l.Prune(t.Context(), fs, archivePath, 40)
	require.NoError(t, err)
	require.Equal(t, Summary{Heights: []Range{{1, 40}}}, pruned)
	require.Equal(t, []Range{{41, 100}}, l.ListGaps())

	require.NoError(t, l.Seal())
	_, err = l.Prune(t.Context(), fs, archivePath, 0)
	require.NoError(t, err)
	l = openLedger(t, emptyFS.CrashClone(vfs.CrashCloneCfg{}))
	require.Empty(t, l.ListGaps())
	require.Equal(t, []Range{{1, 100}}, l.ListPruned())
	requireEntries(t, l, entries[100:])
}
