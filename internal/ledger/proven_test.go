package ledger

import (
	"encoding/binary"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// openCheckedLedger returns a ledger that has finished its chain check.
func openCheckedLedger(t *testing.T, target directory, m *manifest.Manifest) *Ledger {
	t.Helper()
	l := openIndexedLedger(t, target, m)
	require.Eventually(t, func() bool { return !l.hasUncheckedSegment() }, time.Minute, time.Millisecond)
	return l
}

// forgeJob is forgeHistory with one job at height 1, whose reference is "genuine" or "forged". m knows only epoch 0,
// and learns of the rotation by verifying the last genuine entry.
func forgeJob() (m *manifest.Manifest, id record.JobID, genuine, forged []*record.LedgerEntry) {
	founding := testconsortium.New()
	id = record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: 1}
	newHistory := func(reference string) []*record.LedgerEntry {
		first := founding.NewEntry(nil, &record.Assignment{Request: record.Request{JobID: id, Kernel: "cold-chain", KernelVersion: 1, Reference: reference}})
		return extendForgery([]*record.LedgerEntry{first}, 9)
	}
	genuine, m = newHistory("genuine"), founding.CopyFoundingManifest()
	amended, last := founding.Enact(genuine[8],
		testconsortium.RotateSeatKeys(0, "first"), testconsortium.RotateSeatKeys(1, "second"), testconsortium.RotateSeatKeys(2, "third"))
	return m, id, append(genuine, last, amended.NewEntry(last)), newHistory("forged")
}

func learnRotation(t *testing.T, l *Ledger, genuine []*record.LedgerEntry) {
	t.Helper()
	require.NoError(t, l.verifier.VerifyEntry(genuine[9]))
	require.Equal(t, uint64(10), l.getLastForgeableHeight())
}

func TestLookupWaitsForTheChainCheckAfterARotation(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		m, id, genuine, forged := forgeJob()
		l := restoreSegments(t, m, genuine[6:9], forged[:6])
		learnRotation(t, l, genuine)
		if isRestarted {
			require.NoError(t, l.Close())
			l = openIndexedLedger(t, l.directory, m)
		}
		_, err := l.FindJob(id)
		require.ErrorIs(t, err, ErrMissing)
	}
}

func TestForgeryWithTheNameSizeAndTimeOfAnOwnSegmentIsNotServed(t *testing.T) {
	m, id, genuine, forged := forgeJob()
	target := directory{vfs.Default, t.TempDir(), m.ID()}
	path := writeSegment(t, target, genuine[:9])
	writeSegment(t, target, genuine[9:10])
	l := openCheckedLedger(t, target, m)
	learnRotation(t, l, genuine)
	_, err := l.FindJob(id)
	require.NoError(t, err)
	require.NoError(t, l.Close())
	original, err := os.Stat(path)
	require.NoError(t, err)

	// A segment may have zeros before its footer.
	data := readFile(t, target.fs, writeSegment(t, directory{vfs.Default, t.TempDir(), m.ID()}, forged[:1]))
	footerOffset := len(data) - footerLengthBytes - int(binary.BigEndian.Uint32(data[len(data)-footerLengthBytes:]))
	data = slices.Insert(data, footerOffset, make([]byte, int(original.Size())-len(data))...)
	require.Eventually(t, func() bool { // The status change time has the resolution of a timer tick.
		err = os.WriteFile(path, data, 0o600)
		replaced, statErr := os.Stat(path)
		return err == nil && statErr == nil && replaced.ModTime().After(original.ModTime())
	}, time.Minute, time.Millisecond)
	require.NoError(t, os.Chtimes(path, original.ModTime(), original.ModTime()))
	writeSegment(t, target, genuine[1:9])
	_, err = openIndexedLedger(t, target, m).FindJob(id)
	require.ErrorIs(t, err, ErrMissing)
}

func TestStartChecksNoUnchangedProvenSegment(t *testing.T) {
	m, genuine, _ := forgeHistory()
	l := restoreSegments(t, m, genuine[6:], genuine[:6])
	require.NoError(t, l.Close())
	started := &Ledger{directory: l.directory, manifest: m}
	var err error
	started.segments, err = l.directory.loadSegments()
	require.NoError(t, err)
	require.True(t, started.hasUncheckedSegment())
	require.NoError(t, started.loadProvenFile(started.segments))
	require.False(t, started.hasUncheckedSegment())

	invertByte(t, l.directory.fs, l.directory.joinPath(provenFileName), 8)
	requireEntries(t, openCheckedLedger(t, l.directory, m), genuine)
}

func TestUnprovenForgeryIsRemovedOnceItsSuccessorsAreRestored(t *testing.T) {
	m, genuine, forged := forgeHistory()
	l := restoreSegments(t, m, genuine[9:], forged[:4])
	require.NoError(t, l.Close())
	writeSegment(t, l.directory, genuine[4:9])
	require.Equal(t, []Range{{1, 4}}, openCheckedLedger(t, l.directory, m).ListGaps())
}

func TestForgeryRefutesNoGenuineSegmentBelowIt(t *testing.T) {
	m, genuine, forged := forgeHistory()
	requireEntries(t, restoreSegments(t, m, genuine[9:], genuine[:4], forged[4:]), genuine[:4])
	l := restoreSegments(t, m, genuine[9:], forged[4:7])
	require.NoError(t, l.Close())
	writeSegment(t, l.directory, genuine[:4])
	requireEntries(t, openCheckedLedger(t, l.directory, m), genuine[:4])
}

func TestOwnSegmentBelowAGapWinsAConflict(t *testing.T) {
	m, genuine, forged := forgeHistory()
	requireEntries(t, restoreSegments(t, m, slices.Concat(genuine[1:4], genuine[9:]), forged[:4]), genuine[1:4])
}

func TestGenuineSegmentThatReplacesAnUnprovenForgeryIsIndexed(t *testing.T) {
	m, _, genuine, forged := forgeJob()
	l := restoreSegments(t, m, genuine[9:10], forged[:4])
	learnRotation(t, l, genuine)
	require.NoError(t, l.Close())
	writeSegment(t, l.directory, genuine[:4])
	acks, _, err := openIndexedLedger(t, l.directory, m).FindByReference(0, "genuine", 1, nil)
	require.NoError(t, err)
	require.Len(t, acks, 1)
}

func TestPrunedDigestsDecideBelowAbsentHeights(t *testing.T) {
	m, genuine, forged := forgeHistory()
	for name, pruner := range map[string]*manifest.Manifest{"after the rotation": m, "before the rotation": testconsortium.New().CopyFoundingManifest()} {
		t.Run("pruned "+name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := openPrunedLedger(t, vfs.NewMem(), pruner, genuine[:9])
				appendEntries(t, l, genuine[9:])
				require.NoError(t, l.Close())
				writeSegment(t, l.directory, forged[1:4])
				writeSegment(t, l.directory, genuine[5:7])
				l = openCheckedLedger(t, l.directory, m)
				require.Equal(t, []Range{{1, 5}, {8, 9}}, l.ListPruned())
				require.NoError(t, l.Close())
				writeSegment(t, l.directory, genuine[:4])
				requireEntries(t, openCheckedLedger(t, l.directory, m), genuine[:4])
			})
		})
	}
}

func TestPruningAnUnprovenForgeryRefutesNoGenuineArchive(t *testing.T) {
	m, genuine, forged := forgeHistory()
	l := restoreSegments(t, m, genuine[9:], forged[:4])
	require.NoError(t, archiveAndPrune(t, l, l.directory.fs, archivePath))
	require.Contains(t, l.ListPruned(), Range{1, 4})
	require.NoError(t, l.Close())
	writeSegment(t, l.directory, genuine[:4])
	requireEntries(t, openCheckedLedger(t, l.directory, m), genuine[:4])
}

func TestShorterForgeryThatReplacesAnIndexedSegmentIsNotServed(t *testing.T) {
	m, genuine, forged := forgeHistory()
	for name, l := range map[string]*Ledger{
		"appended": restoreSegments(t, m, genuine),
		"restored": restoreSegments(t, m, genuine[9:], genuine[:9]),
	} {
		require.NoError(t, l.Close())
		require.NoError(t, l.directory.fs.Remove(listFiles(t, l.directory.fs, ledgerPath, segmentSuffix)[0]))
		writeSegment(t, l.directory, forged[:4])
		writeSegment(t, l.directory, genuine[10:])
		require.NoError(t, findServedForgery(openCheckedLedger(t, l.directory, m), forged[0]), name)
	}
}

func TestForgeryThatReplacesTheLastSegmentIsNotServed(t *testing.T) {
	m, genuine, forged := forgeHistory()
	l := restoreSegments(t, m, genuine[:4])
	require.NoError(t, l.Close())
	require.NoError(t, l.directory.fs.Remove(listFiles(t, l.directory.fs, ledgerPath, segmentSuffix)[0]))
	writeSegment(t, l.directory, forged[:4])
	require.Equal(t, []Range{{1, 4}}, openCheckedLedger(t, l.directory, m).ListGaps())
}

func TestForgeryPastTheEpochEndIsRemovedFromAnEmptyLedger(t *testing.T) {
	m, genuine, forged := forgeHistory()
	target := directory{vfs.NewMem(), ledgerPath, m.ID()}
	require.NoError(t, target.ensureExists())
	extended := extendForgery(forged, 20)
	// The salvage keeps the first chunk, and drops the one that spans the epoch's end.
	writer := segmentWriter{directory: target, limits: defaultLimits, publish: func(segment) {}}
	for _, chunkEntries := range [][]*record.LedgerEntry{extended[:6], extended[6:]} {
		for _, entry := range chunkEntries {
			require.NoError(t, writer.addEntry(entry))
		}
		require.NoError(t, writer.flushChunk())
	}
	require.NoError(t, writer.sealFile())
	for range 2 {
		l := openCheckedLedger(t, target, m)
		require.Empty(t, l.getStored())
		require.NoError(t, l.Close())
	}
	writeSegment(t, target, genuine)
	requireEntries(t, openCheckedLedger(t, target, m), genuine)
}

func TestLastEntryThatContradictsTheEpochProofStopsTheLedger(t *testing.T) {
	m, id, genuine, forged := forgeJob()
	l := restoreSegments(t, m, nil, forged)
	learnRotation(t, l, genuine)
	_, err := l.FindJob(id)
	require.ErrorIs(t, err, epochs.ErrForgedHistory)
	require.Len(t, listFiles(t, l.directory.fs, ledgerPath, segmentSuffix), 1)
}

func TestAlteredEpochNumberReplacesNoSavedDigest(t *testing.T) {
	m, genuine, _ := forgeHistory()
	for name, epoch := range map[string]uint32{"current epoch": 1, "unknown epoch": 2} {
		t.Run(name, func(t *testing.T) {
			l := openPrunedLedger(t, vfs.NewMem(), testconsortium.New().CopyFoundingManifest(), genuine[:4])
			appendEntries(t, l, genuine[9:])
			require.NoError(t, l.Close())
			digestPath := l.directory.joinPath(formatDigestFileName(Range{1, 4}))
			expected := readFile(t, l.directory.fs, digestPath)
			altered := &record.LedgerEntry{SignedCheckpoint: genuine[3].SignedCheckpoint}
			altered.Checkpoint.Epoch = epoch
			writeSegment(t, l.directory, append(slices.Clone(genuine[:3]), altered))
			require.NoError(t, openCheckedLedger(t, l.directory, m).Close())
			require.Equal(t, expected, readFile(t, l.directory.fs, digestPath))
			writeSegment(t, l.directory, genuine[:4])
			requireEntries(t, openCheckedLedger(t, l.directory, m), genuine[:4])
		})
	}
}

func TestMalformedEntryHidesNoForgeryFromTheChainCheck(t *testing.T) {
	m, genuine, forged := forgeHistory()
	l := restoreSegments(t, m, genuine[:4])
	appendEntries(t, l, genuine[9:])
	require.NoError(t, l.Close())
	// The forgery has the heights of the seat's first segment, so the index covers them.
	require.NoError(t, l.directory.fs.Remove(listFiles(t, l.directory.fs, ledgerPath, segmentSuffix)[0]))
	var builder chunkBuilder
	builder.addEncodedEntry(1, append(codec.Append(nil, forged[0]), 0))
	for _, entry := range forged[1:4] {
		builder.addEntry(entry)
	}
	chunk, err := builder.takeChunk()
	require.NoError(t, err)
	writer := segmentWriter{directory: l.directory, limits: defaultLimits, publish: func(segment) {}}
	require.NoError(t, writer.writeChunk(chunk))
	require.NoError(t, writer.sealFile())
	for range 2 {
		l = openCheckedLedger(t, l.directory, m)
		require.NoError(t, findServedForgery(l, forged[3]))
		require.Equal(t, []Range{{1, 9}}, l.ListGaps())
		require.NoError(t, l.Close())
	}
}
