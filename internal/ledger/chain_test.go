package ledger

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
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

func TestRestoredForgeryBelowAbsentHeightsIsNotServed(t *testing.T) {
	m, genuine, forged := forgeHistory()
	var violation error
	if _, err := restoreSegments(t, m, genuine[9:], forged[:4]).ReadEntry(1); err == nil {
		violation = errors.New("the ledger serves the forged entry at height 1")
	}
	knownbug.ExpectFailure(t, "N12-2", violation)
}
