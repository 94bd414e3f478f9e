package ledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// writeSegment writes entries unverified, each in its own chunk, and returns the file's path.
func writeSegment(t *testing.T, target directory, entries []*record.LedgerEntry) string {
	t.Helper()
	header := segmentHeader{version: formatVersion, consortium: target.consortium}
	data := encodeChecksummed(&header)
	var locations []chunkLocation
	for _, entry := range entries {
		var builder chunkBuilder
		builder.addEntry(entry)
		chunk, err := builder.takeChunk()
		require.NoError(t, err)
		locations = append(locations, chunkLocation{chunk.header.getHeights(), int64(len(data)), chunkHeaderBytes + chunk.header.bodyBytes})
		data = slices.Concat(data, encodeChecksummed(&chunk.header), chunk.body)
	}
	path := target.joinPath(formatSegmentName(entries[0].Checkpoint.Height, header.marker))
	writeFile(t, target.fs, path, append(data, encodeFooter(header.marker, locations)...))
	return path
}

func newDirectory(fs vfs.FS, path string) directory {
	return directory{fs, path, consortium.Manifest.ID()}
}

var alterations = map[string]func(*record.LedgerEntry){
	"record":     func(entry *record.LedgerEntry) { entry.Records = entry.Records[1:] },
	"checkpoint": func(entry *record.LedgerEntry) { entry.Checkpoint.WallTimeMs++ },
	"height":     func(entry *record.LedgerEntry) { entry.Checkpoint.Height += 1_000_000 },
	"epoch":      func(entry *record.LedgerEntry) { entry.Checkpoint.Epoch++ },
}

// alterTestLog returns the test log with one of alterations at height.
func alterTestLog(name string, height int) []*record.LedgerEntry {
	entries := slices.Clone(getTestLog())
	entries[height-1] = &record.LedgerEntry{SignedCheckpoint: entries[height-1].SignedCheckpoint, Records: entries[height-1].Records}
	alterations[name](entries[height-1])
	return entries
}

func runWithAlteredLogs(t *testing.T, run func(t *testing.T, disk vfs.FS, altered []*record.LedgerEntry)) {
	for _, name := range []string{"record", "checkpoint", "epoch"} {
		t.Run(name, func(t *testing.T) { run(t, vfs.NewMem(), alterTestLog(name, 20)) })
	}
}

func TestRestoreKeepsOwnEntriesThatTheArchiveHasAltered(t *testing.T) {
	runWithAlteredLogs(t, func(t *testing.T, disk vfs.FS, altered []*record.LedgerEntry) {
		writeSegment(t, newDirectory(disk, ledgerPath), getTestLog()[10:])
		writeSegment(t, newDirectory(disk, ledgerPath), altered)
		for range 2 {
			l := openLedger(t, disk)
			requireTestLog(t, l)
			require.NoError(t, l.Close())
		}
	})
}

func TestAlteredEntryBecomesAGap(t *testing.T) {
	runWithAlteredLogs(t, func(t *testing.T, disk vfs.FS, altered []*record.LedgerEntry) {
		writeSegment(t, newDirectory(disk, ledgerPath), altered[:30])
		l := openLedger(t, disk)
		appendEntries(t, l, getTestLog()[30:])
		_, err := l.ReadEntry(20)
		require.ErrorIs(t, err, ErrMissing)
		require.Equal(t, []Range{{20, 20}}, l.ListGaps())
		require.NoError(t, l.Backfill(getTestLog()[19:20]))
		requireTestLog(t, l)
		require.NoError(t, l.Close())
		requireTestLog(t, openLedger(t, disk))
	})
}

func TestRestoredChunkCannotRaiseTheLastHeight(t *testing.T) {
	disk := writeTestLog(t)
	writeSegment(t, newDirectory(disk, ledgerPath), alterTestLog("height", 1)[:1])
	l := openLedger(t, disk)
	require.Equal(t, uint64(len(getTestLog())), l.GetLastHeight())
	requireTestLog(t, l)
}

func TestRestoredFooterCannotRaiseTheLastHeight(t *testing.T) {
	disk := writeTestLog(t)
	target := newDirectory(disk, ledgerPath)
	header := segmentHeader{version: formatVersion, consortium: target.consortium}
	location := chunkLocation{Range{1_000_000, 1_000_000}, segmentHeaderBytes, 200}
	writeFile(t, disk, target.joinPath(formatSegmentName(location.heights.First, header.marker)),
		slices.Concat(encodeChecksummed(&header), make([]byte, 200), encodeFooter(header.marker, []chunkLocation{location})))
	l := openLedger(t, disk)
	require.Equal(t, uint64(len(getTestLog())), l.GetLastHeight())
	requireTestLog(t, l)
}

func TestPruneRefusesAnAlteredCopyAndArchiveReplacesIt(t *testing.T) {
	runWithAlteredLogs(t, func(t *testing.T, disk vfs.FS, altered []*record.LedgerEntry) {
		expected := readFile(t, disk, writeSegment(t, newDirectory(disk, ledgerPath), getTestLog()))
		copyPath := writeSegment(t, newDirectory(disk, archivePath), altered)
		l, wiped := openLedger(t, disk), openLedger(t, vfs.NewMem())
		require.NoError(t, wiped.Append(consortium.NewEntry(altered[len(altered)-1])))
		for _, pruning := range []*Ledger{l, wiped} {
			_, err := pruning.Prune(t.Context(), disk, archivePath, 0)
			require.ErrorIs(t, err, errCorrupt)
			require.Empty(t, pruning.ListPruned())
		}
		require.NoError(t, archiveAndPrune(t, l, disk, archivePath))
		require.Equal(t, expected, readFile(t, disk, copyPath))
	})
}

func TestArchiveKeepsAValidCopyOfAnAlteredSource(t *testing.T) {
	disk := vfs.NewMem()
	copyPath := writeSegment(t, newDirectory(disk, archivePath), getTestLog())
	expected := readFile(t, disk, writeSegment(t, newDirectory(disk, ledgerPath), getTestLog()))
	l := openLedger(t, disk)
	requireTestLog(t, l)
	writeSegment(t, newDirectory(disk, ledgerPath), alterTestLog("record", 20))
	_, err := l.Archive(t.Context(), disk, archivePath)
	require.ErrorIs(t, err, errCorrupt)
	require.Equal(t, expected, readFile(t, disk, copyPath))
}

// forgeHistory returns a log of 12 entries whose epoch 0 has three retired keys, and 9 other entries of that epoch.
func forgeHistory() (m *manifest.Manifest, genuine, forged []*record.LedgerEntry) {
	founding := testconsortium.New()
	genuine = []*record.LedgerEntry{founding.NewEntry(nil)}
	forged = []*record.LedgerEntry{founding.NewEntry(nil, &record.Enrollment{Principal: record.Principal{Role: record.RoleDevice, Name: "forged"}})}
	for index := range 8 {
		genuine, forged = append(genuine, founding.NewEntry(genuine[index])), append(forged, founding.NewEntry(forged[index]))
	}
	var rotations []func(*manifest.Definition)
	for seat := range record.Owner(3) {
		rotations = append(rotations, testconsortium.RotateSeatKeys(seat, fmt.Sprint("rotated ", seat)))
	}
	amended, last := founding.Enact(genuine[8], rotations...)
	first := amended.NewEntry(last)
	return founding.Manifest, append(genuine, last, first, amended.NewEntry(first)), forged
}

func TestChainOfDigestsDecidesBetweenSignedCopies(t *testing.T) {
	m, genuine, forged := forgeHistory()
	for _, restored := range [][]*record.LedgerEntry{forged, forged[3:]} {
		target := directory{vfs.NewMem(), ledgerPath, m.ID()}
		writeSegment(t, target, genuine[2:6])
		writeSegment(t, target, genuine[6:])
		forgedPath := writeSegment(t, target, restored)
		for range 2 {
			l, err := Open(target.fs, ledgerPath, m, Options{})
			require.NoError(t, err)
			t.Cleanup(func() { _ = l.Close() })
			requireEntries(t, l, genuine[2:])
			require.Equal(t, []Range{{1, 2}}, l.ListGaps())
			require.Equal(t, []string{forgedPath + quarantineSuffix}, listFiles(t, target.fs, ledgerPath, quarantineSuffix))
			require.NoError(t, l.Close())
		}
	}
}

func TestPruneClosesNoGapWithAForgedChain(t *testing.T) {
	m, genuine, forged := forgeHistory()
	archive := directory{vfs.NewMem(), archivePath, m.ID()}
	l, err := Open(archive.fs, ledgerPath, m, Options{})
	require.NoError(t, errors.Join(err, l.Append(genuine[9])))
	defer l.Close()
	writeSegment(t, archive, forged)
	_, err = l.Prune(t.Context(), archive.fs, archivePath, 0)
	require.ErrorContains(t, err, "not the predecessor")
	writeSegment(t, archive, genuine[:9])
	_, err = l.Prune(t.Context(), archive.fs, archivePath, 0)
	require.NoError(t, err)
	require.Empty(t, l.ListGaps())
}
