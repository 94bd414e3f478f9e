package ledger

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// tinySegment is a sealed segment with one short entry in each of its chunks.
type tinySegment struct {
	path    string
	data    []byte
	entries []*record.LedgerEntry
	chunks  []chunkLocation
}

func newTinySegment(t testing.TB) (tiny tinySegment) {
	fs := vfs.NewMem()
	writer := segmentWriter{directory: directory{fs, ledgerPath, consortium.Manifest.ID()}, limits: smallLimits, publish: func(segment) {}}
	require.NoError(t, writer.directory.ensureExists())
	var entry *record.LedgerEntry
	for range 3 {
		entry = consortium.NewEntry(entry, &record.Enrollment{Principal: record.Principal{Role: record.RoleDevice, Name: "crane"}})
		tiny.entries = append(tiny.entries, entry)
		require.NoError(t, errors.Join(writer.addEntry(entry), writer.flushChunk()))
	}
	tiny.path, tiny.chunks = fs.PathJoin(ledgerPath, writer.current.name), writer.current.chunks
	require.NoError(t, writer.sealFile())
	tiny.data = readFile(t, fs, tiny.path)
	return tiny
}

func TestTailIsCutAtEveryByte(t *testing.T) {
	t.Parallel()
	tiny := newTinySegment(t)
	for length := range len(tiny.data) {
		// A crash leaves a short file, or one of full size whose last bytes are zero.
		for _, padding := range []int{0, len(tiny.data) - length} {
			fs := vfs.NewMem()
			torn := append(slices.Clone(tiny.data[:length]), make([]byte, padding)...)
			writeFile(t, fs, tiny.path, torn)
			wholeCount := 0
			for _, chunk := range tiny.chunks {
				if end := int(chunk.getEnd()); end <= len(torn) && slices.Equal(torn[:end], tiny.data[:end]) {
					wholeCount++
				}
			}
			l := openLedger(t, fs)
			require.EqualValues(t, wholeCount, l.GetLastHeight(), "length %d", length)
			appendEntries(t, l, tiny.entries[wholeCount:])
			require.NoError(t, l.Seal())
			for _, stored := range l.segments {
				require.NoError(t, l.directory.verifySegment(stored, acceptChunk))
			}
			requireEntries(t, l, tiny.entries)
			require.NoError(t, l.Close())
		}
	}
}

func TestCorruptionAtEveryByteLosesOnlyItsChunk(t *testing.T) {
	t.Parallel()
	tiny := newTinySegment(t)
	for _, length := range []int{len(tiny.data), int(tiny.chunks[2].getEnd())} {
		for offset := range length {
			fs := vfs.NewMem()
			writeFile(t, fs, tiny.path, tiny.data[:length])
			invertByte(t, fs, tiny.path, offset)
			l := openLedger(t, fs)
			for index, chunk := range tiny.chunks {
				entry, err := l.ReadEntry(chunk.heights.First)
				if chunk.offset <= int64(offset) && int64(offset) < chunk.getEnd() {
					require.ErrorIs(t, err, ErrNotFound, "offset %d", offset)
					require.True(t, l.GetLastHeight() < chunk.heights.First || slices.Contains(l.ListGaps(), chunk.heights))
					require.NoError(t, l.Append(tiny.entries[index]))
				} else {
					require.NoError(t, err, "offset %d", offset)
					requireEntry(t, tiny.entries[index], entry)
				}
			}
			require.Empty(t, l.ListGaps())
			require.NoError(t, l.Close())
		}
	}
}

func TestCorruptionFoundByReadsIsBackfilled(t *testing.T) {
	fs := writeTestLog(t)
	l := openLedger(t, fs)
	paths := listFiles(t, fs, ledgerPath, segmentSuffix)
	invertByte(t, fs, paths[0], 500)
	require.NoError(t, fs.Remove(paths[2]))
	for _, expected := range getTestLog() {
		if entry, err := l.ReadEntry(expected.Checkpoint.Height); !errors.Is(err, ErrMissing) {
			require.NoError(t, err)
			requireEntry(t, expected, entry)
		}
	}
	gaps := l.ListGaps()
	require.Len(t, gaps, 2)
	require.Len(t, listFiles(t, fs, ledgerPath, quarantineSuffix), 1)
	require.Equal(t, gaps, openLedger(t, fs.CrashClone(vfs.CrashCloneCfg{})).ListGaps())
	require.NoError(t, l.Backfill(getTestLog()))
	requireTestLog(t, l)
}

func TestCorruptionOfTheSegmentBeingWritten(t *testing.T) {
	fs := vfs.NewMem()
	l := openLedger(t, fs)
	require.NoError(t, l.Backfill(getTestLog()[:3]))
	file, err := fs.OpenReadWrite(listFiles(t, fs, ledgerPath, segmentSuffix)[0], vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("corruption"), 200)
	require.NoError(t, errors.Join(err, file.Close()))
	_, err = l.ReadEntry(1)
	require.ErrorIs(t, err, ErrMissing)
	require.NoError(t, l.Backfill(getTestLog()))
	requireTestLog(t, l)
}

func TestIndexIsRebuilt(t *testing.T) {
	t.Parallel()
	indexPath := ledgerPath + "/" + indexDirectoryName
	invertFiles := func(part string, getOffset func(size int) int) func(*testing.T, vfs.FS) {
		return func(t *testing.T, fs vfs.FS) {
			for _, path := range listFiles(t, fs, indexPath, "") {
				if size := len(readFile(t, fs, path)); strings.Contains(path, part) && size > 0 {
					invertByte(t, fs, path, getOffset(size))
				}
			}
		}
	}
	for name, corrupt := range map[string]func(*testing.T, vfs.FS){
		"lost":           func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.RemoveAll(indexPath)) },
		"lost table":     func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.Remove(listFiles(t, fs, indexPath, ".sst")[0])) },
		"table data":     invertFiles(".sst", func(int) int { return 10 }),
		"table footer":   invertFiles(".sst", func(size int) int { return size - 1 }),
		"manifest start": invertFiles("MANIFEST", func(int) int { return 10 }),
		"manifest end":   invertFiles("MANIFEST", func(size int) int { return size - 10 }),
		"oldest table":   func(t *testing.T, fs vfs.FS) { invertByte(t, fs, listFiles(t, fs, indexPath, ".sst")[0], 10) },
		"stale": func(t *testing.T, fs vfs.FS) {
			older := vfs.NewMem()
			l := openLedger(t, older)
			appendEntries(t, l, getTestLog()[:40])
			require.NoError(t, errors.Join(l.Close(), fs.RemoveAll(indexPath)))
			_, err := vfs.Clone(older, fs, indexPath, indexPath)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := writeTestLog(t)
			corrupt(t, fs)
			l := openLedger(t, fs)
			requireTestLog(t, l)
			require.NoError(t, l.Close())
		})
	}
}

func TestLookupNeverReportsAnUnindexedJobAsAbsent(t *testing.T) {
	fs := writeTestLog(t)
	require.NoError(t, fs.RemoveAll(ledgerPath+"/"+indexDirectoryName))
	released := make(chan struct{})
	blocking := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			<-released
		}
		return nil
	}))
	zeroTimeoutLimits := smallLimits
	zeroTimeoutLimits.lookupTimeout = 0
	l, err := openWithLimits(blocking, ledgerPath, consortium.Manifest, Options{}, zeroTimeoutLimits)
	require.NoError(t, err)
	_, jobErr := l.FindJob(getFirstJobID(getTestLog()[0]))
	_, evidenceErr := l.ListEvidence(1)
	close(released)
	require.NoError(t, l.Close())
	require.ErrorIs(t, jobErr, ErrIndexing)
	require.ErrorIs(t, evidenceErr, ErrIndexing)
}

// runWorkload appends with a gap, backfills, archives and prunes until an error. It returns the
// heights that Sync confirmed.
func runWorkload(fs, archiveFS vfs.FS) (synced RangeSet, err error) {
	l, err := openWithLimits(fs, ledgerPath, consortium.Manifest, Options{}, smallLimits)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	for _, heights := range []Range{{1, 20}, {31, 45}, {21, 30}, {46, 60}} {
		for _, entry := range getTestLog()[heights.First-1 : heights.Last] {
			if err := l.Append(entry); err != nil {
				return synced, err
			}
		}
		if err := l.Sync(); err != nil {
			<-l.Failed()
			return synced, err
		}
		synced = synced.Add(heights)
	}
	if _, err = l.Archive(context.Background(), archiveFS, archivePath); err == nil {
		_, err = l.Prune(context.Background(), archiveFS, archivePath, 20)
	}
	return synced, err
}

// TestFailureAtEveryWrite fills the disk at each write operation in turn, and then cuts the power.
func TestFailureAtEveryWrite(t *testing.T) {
	t.Parallel()
	for failingWrite := int64(1); ; failingWrite++ {
		fs, archiveFS := vfs.NewCrashableMem(), vfs.NewMem()
		var writeCount atomic.Int64
		synced, err := runWorkload(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && writeCount.Add(1) >= failingWrite {
				return syscall.ENOSPC
			}
			return nil
		})), archiveFS)
		if writeCount.Load() < failingWrite {
			require.NoError(t, err)
			require.Greater(t, failingWrite, int64(100))
			return
		}
		if synced.CountHeights() < 60 {
			require.ErrorContains(t, err, syscall.ENOSPC.Error())
		}
		random := rand.New(rand.NewPCG(uint64(failingWrite), 0))
		l := openLedger(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(failingWrite%3) * 50, RNG: random}))
		pruned := RangeSet(l.ListPruned())
		require.LessOrEqual(t, pruned.getLast(), uint64(20))
		for _, heights := range synced.Subtract(pruned...) {
			requireEntries(t, l, getTestLog()[heights.First-1:heights.Last])
		}
		appendEntries(t, l, getTestLog()[:60])
		require.Empty(t, l.ListGaps())
		requireJobs(t, l, getTestLog()[20:60])
		require.NoError(t, l.Close())
	}
}

func TestCrashDuringSalvageLosesNoValidChunk(t *testing.T) {
	tiny := newTinySegment(t)
	fs := vfs.NewCrashableMem()
	writeFile(t, fs, tiny.path, tiny.data)
	invertByte(t, fs, tiny.path, int(tiny.chunks[1].offset))
	var mutex sync.Mutex // The index rebuild reads the segment concurrently.
	var crashes []*vfs.MemFS
	l := openLedger(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !strings.Contains(op.Path, indexDirectoryName) {
			mutex.Lock()
			defer mutex.Unlock()
			crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(len(crashes)), 0))}))
		}
		return nil
	})))
	_, err := l.ReadEntry(2)
	require.ErrorIs(t, err, ErrMissing)
	require.NoError(t, l.Close())
	require.Greater(t, len(crashes), 20)
	for _, crashed := range crashes {
		l := openLedger(t, crashed)
		requireEntries(t, l, tiny.entries[:1])
		requireEntries(t, l, tiny.entries[2:])
		_, err := l.ReadEntry(2)
		require.ErrorIs(t, err, ErrMissing)
	}
}

// TestFooterNeverOutlastsItsChunks cuts the power at each sync of a segment that is being sealed.
func TestFooterNeverOutlastsItsChunks(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	var clones []*vfs.MemFS
	injector := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			for seed := range uint64(20) {
				clones = append(clones, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: rand.New(rand.NewPCG(seed, 0))}))
			}
		}
		return nil
	})
	segments := directory{fs, ledgerPath, consortium.Manifest.ID()}
	require.NoError(t, segments.ensureExists())
	segments.fs = errorfs.Wrap(fs, injector)
	writer := segmentWriter{directory: segments, limits: smallLimits, publish: func(segment) {}}
	for _, entry := range getTestLog() {
		require.NoError(t, writer.addEntry(entry))
	}
	require.NoError(t, writer.sealEntries())

	require.NotEmpty(t, clones)
	for _, clone := range clones {
		segments.fs = clone
		loaded, err := segments.loadSegments()
		require.NoError(t, err)
		for _, candidate := range loaded {
			if candidate.sealed {
				require.NoError(t, segments.verifySegment(candidate, acceptChunk))
			}
		}
	}
}
