package ledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// waitForIndex returns once l has indexed every stored height, since a lookup of an absent job waits for that.
func waitForIndex(t *testing.T, l *Ledger) {
	t.Helper()
	_, err := l.FindJob(record.JobID{Sequence: 1 << 40})
	require.ErrorIs(t, err, ErrNotFound)
}

func openIndexedLedger(t *testing.T, target directory, m *manifest.Manifest) *Ledger {
	t.Helper()
	l, err := openWithLimits(target.fs, target.path, m, Options{}, smallLimits)
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	waitForIndex(t, l)
	return l
}

// restoreSegments opens a ledger that held own when it stopped, and then got a segment for each of restored.
func restoreSegments(t *testing.T, m *manifest.Manifest, own []*record.LedgerEntry, restored ...[]*record.LedgerEntry) *Ledger {
	target := directory{vfs.NewMem(), ledgerPath, m.ID()}
	l := openIndexedLedger(t, target, m)
	appendEntries(t, l, own)
	require.NoError(t, l.Close())
	for _, entries := range restored {
		writeSegment(t, target, entries)
	}
	return openIndexedLedger(t, target, m)
}

func TestRestoredForgeryThatOverlapsNothingBecomesAGap(t *testing.T) {
	m, genuine, forged := forgeHistory()
	for name, test := range map[string]struct {
		own      []*record.LedgerEntry
		restored [][]*record.LedgerEntry
		gap      Range
	}{
		"below an own entry":      {genuine[6:], [][]*record.LedgerEntry{forged[:3], forged[3:6]}, Range{1, 6}},
		"below the epoch's end":   {genuine[11:], [][]*record.LedgerEntry{forged}, Range{1, 11}},
		"below a genuine segment": {genuine[9:], [][]*record.LedgerEntry{forged[:4], genuine[4:9]}, Range{1, 4}},
		"inside the only segment": {nil, [][]*record.LedgerEntry{slices.Concat(forged[:4], genuine[4:])}, Range{1, 12}},
	} {
		t.Run(name, func(t *testing.T) {
			l := restoreSegments(t, m, test.own, test.restored...)
			require.Equal(t, []Range{test.gap}, l.ListGaps())
			require.NoError(t, errors.Join(l.Backfill(genuine), l.Close()))
			requireEntries(t, openIndexedLedger(t, l.directory, m), genuine)
		})
	}
}

func TestForgeryIsFoundAtHeightsThatWereOnceIndexed(t *testing.T) {
	m, genuine, forged := forgeHistory()
	l := restoreSegments(t, m, genuine[9:], genuine[:9])
	require.NoError(t, l.Close())
	require.NoError(t, l.directory.fs.Remove(listFiles(t, l.directory.fs, ledgerPath, segmentSuffix)[0]))
	require.NoError(t, openIndexedLedger(t, l.directory, m).Close())
	writeSegment(t, l.directory, forged)
	require.Equal(t, []Range{{1, 9}}, openIndexedLedger(t, l.directory, m).ListGaps())
}

func TestGenuineEntriesUnderRetiredKeysAreRestored(t *testing.T) {
	m, genuine, _ := forgeHistory()
	requireEntries(t, restoreSegments(t, m, genuine[6:], genuine[:3], genuine[3:6]), genuine)
	requireEntries(t, restoreSegments(t, m, nil, genuine), genuine)
	requireEntries(t, restoreSegments(t, m, genuine[9:], genuine[:4]), genuine[:4])
}

// The ledger never had heights 1 to 9, so it has no digests of them.
func TestRestoredForgeryBelowAbsentHeightsIsNotServed(t *testing.T) {
	m, genuine, forged := forgeHistory()
	var violation error
	if _, err := restoreSegments(t, m, genuine[9:], forged[:4]).ReadEntry(1); err == nil {
		violation = errors.New("the ledger serves the forged entry at height 1")
	}
	knownbug.ExpectFailure(t, "N12-2", violation)
}

// extendForgery appends entries of epoch 0 to forged, up to lastHeight.
func extendForgery(forged []*record.LedgerEntry, lastHeight int) []*record.LedgerEntry {
	for founding := testconsortium.New(); len(forged) < lastHeight; {
		forged = append(forged, founding.NewEntry(forged[len(forged)-1]))
	}
	return forged
}

// openPrunedLedger returns a ledger that has indexed entries in its store, and then pruned them all.
func openPrunedLedger(t *testing.T, disk vfs.FS, m *manifest.Manifest, entries []*record.LedgerEntry) *Ledger {
	target := directory{disk, ledgerPath, m.ID()}
	require.NoError(t, target.ensureExists())
	writeSegment(t, target, entries)
	l := openIndexedLedger(t, target, m)
	require.NoError(t, archiveAndPrune(t, l, disk, archivePath))
	require.Equal(t, []Range{{1, uint64(len(entries))}}, l.ListPruned())
	return l
}

func TestForgeryPastTheEpochEndIsRemovedFromAFullyPrunedLedger(t *testing.T) {
	m, genuine, forged := forgeHistory()
	for _, lastHeight := range []int{11, 20} {
		l := openPrunedLedger(t, vfs.NewMem(), m, genuine)
		require.NoError(t, l.Close())
		extended := extendForgery(forged, lastHeight)
		writeSegment(t, l.directory, extended[:3])
		// The salvage keeps the first chunk, and drops the one that spans the epoch's end.
		writer := segmentWriter{directory: l.directory, limits: defaultLimits, publish: func(segment) {}}
		for _, chunkEntries := range [][]*record.LedgerEntry{extended[3:6], extended[6:]} {
			for _, entry := range chunkEntries {
				require.NoError(t, writer.addEntry(entry))
			}
			require.NoError(t, writer.flushChunk())
		}
		require.NoError(t, writer.sealFile())
		for range 2 {
			l = openIndexedLedger(t, l.directory, m)
			require.Equal(t, []Range{{1, 12}}, l.ListPruned())
			require.Equal(t, uint64(12), l.GetLastHeight())
			require.Empty(t, listFiles(t, l.directory.fs, ledgerPath, quarantineSuffix))
			require.NoError(t, l.Close())
		}
		writeSegment(t, l.directory, genuine[:6])
		requireEntries(t, openIndexedLedger(t, l.directory, m), genuine[:6])
	}
}

func TestQuarantinedForgeryRefutesOnlyItsPredecessors(t *testing.T) {
	m, genuine, forged := forgeHistory()
	// forged[4:] conflicts with the own segment, so the start quarantines it.
	require.Equal(t, []Range{{1, 7}}, restoreSegments(t, m, genuine[7:], forged[:4], forged[4:]).ListGaps())
	requireEntries(t, restoreSegments(t, m, genuine[7:], genuine[:4], forged[4:]), genuine[:4])
}

func TestQuarantinedGenuineSegmentRefutesNothing(t *testing.T) {
	m, genuine, _ := forgeHistory()
	l := openPrunedLedger(t, vfs.NewMem(), m, genuine)
	require.NoError(t, l.Close())
	path := writeSegment(t, l.directory, genuine[4:])
	require.NoError(t, l.directory.fs.Rename(path, path+quarantineSuffix))
	writeSegment(t, l.directory, genuine[:4])
	requireEntries(t, openIndexedLedger(t, l.directory, m), genuine[:4])
	require.Empty(t, listFiles(t, l.directory.fs, ledgerPath, forgedSuffix))
}

func TestForgeryIsFoundAfterACrashThatFollowsAPrune(t *testing.T) {
	m, genuine, forged := forgeHistory()
	disk := vfs.NewCrashableMem()
	openPrunedLedger(t, disk, m, genuine)
	crashed := directory{disk.CrashClone(vfs.CrashCloneCfg{}), ledgerPath, m.ID()}
	writeSegment(t, crashed, forged)
	require.Equal(t, []Range{{1, 12}}, openIndexedLedger(t, crashed, m).ListPruned())
}

func TestForgeryThatReplacesAnIndexedSegmentIsNotServed(t *testing.T) {
	m, genuine, forged := forgeHistory()
	l := restoreSegments(t, m, genuine[9:], genuine[:9])
	require.NoError(t, l.Close())
	require.NoError(t, l.directory.fs.Remove(listFiles(t, l.directory.fs, ledgerPath, segmentSuffix)[0]))
	writeSegment(t, l.directory, forged)
	require.NoError(t, findServedForgery(openCheckedLedger(t, l.directory, m), forged[0]))
}

func TestRestoredSegmentsAreCheckedAgainAtARotation(t *testing.T) {
	_, genuine, forged := forgeHistory()
	for name, test := range map[string]struct {
		restored []*record.LedgerEntry
		gaps     []Range
	}{"genuine": {genuine[:6], nil}, "forged": {forged[:6], []Range{{1, 6}}}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := restoreSegments(t, testconsortium.New().CopyFoundingManifest(), genuine[6:9], test.restored)
				require.NoError(t, l.Backfill(genuine[9:10])) // Its verification proves the next epoch.
				synctest.Wait()
				require.Equal(t, test.gaps, l.ListGaps())
				// After a crash, covered heights would hide the backfilled jobs from lookups.
				require.Empty(t, l.index.store.state.covered.Intersect(test.gaps...))
				require.NoError(t, l.Backfill(genuine))
				requireEntries(t, l, genuine)
			})
		})
	}
}

func TestForgeryIsNotServedIfTheRotationIsLearnedWhileTheLedgerIsClosed(t *testing.T) {
	m, genuine, forged := forgeHistory()
	l := restoreSegments(t, testconsortium.New().CopyFoundingManifest(), genuine[6:9], forged[:6])
	require.NoError(t, l.Close())
	require.NoError(t, findServedForgery(openCheckedLedger(t, l.directory, m), forged[0]))
}

func findServedForgery(l *Ledger, forged *record.LedgerEntry) error {
	if entry, err := l.ReadEntry(forged.Checkpoint.Height); err == nil && entry.Checkpoint == forged.Checkpoint {
		return fmt.Errorf("the ledger serves the forged entry at height %d", forged.Checkpoint.Height)
	}
	return nil
}
