package wal

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/kaldmark-port/tallyport/record"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testPath = "/data/wal"

var testIdentity = Identity{Consortium: record.ConsortiumID{1}, Owner: 3}

// makeBlock returns the reference and data of the test block of a round and author.
func makeBlock(round uint64, author record.Owner, dataBytes int) (record.BlockReference, []byte) {
	digest := sha256.Sum256(fmt.Append(nil, round, author))
	data := make([]byte, dataBytes)
	_, _ = rand.NewChaCha8(digest).Read(data)
	return record.BlockReference{Round: round, Author: author, Digest: digest}, data
}

func createWAL(t testing.TB, fs vfs.FS, path string) *WAL {
	require.NoError(t, Create(fs, path, testIdentity))
	w, err := Open(fs, path, testIdentity)
	require.NoError(t, err)
	return w
}

// writeRounds syncs one block of author 0 in each round from first to last. It waits for the next
// segment if a block needs it, so that the file layout is reproducible.
func writeRounds(t testing.TB, w *WAL, first, last uint64, dataBytes int) {
	for round := first; round <= last; round++ {
		segments := w.getSegments()
		if w.offset+int64(2*batchHeaderBytes+entryHeaderBytes+dataBytes) > segments[len(segments)-1].sizeBytes {
			w.allocator.pacer.setFreeBytes(0)
			w.allocator.ready <- <-w.allocator.ready
		}
		w.Append(makeBlock(round, 0, dataBytes))
		require.NoError(t, w.Sync())
	}
}

func requireRounds(t testing.TB, w *WAL, first, last uint64, dataBytes int) {
	for round := first; round <= last; round++ {
		reference, expected := makeBlock(round, 0, dataBytes)
		data, err := w.ReadBlock(reference)
		require.NoError(t, err, "round %d", round)
		require.True(t, bytes.Equal(expected, data), "round %d", round)
	}
}

func TestBlocksSurviveReopen(t *testing.T) {
	path := t.TempDir()
	w := createWAL(t, vfs.Default, path)
	writeRounds(t, w, 1, 40, 20_000)
	writeRounds(t, w, 41, 41, 3*minSegmentBytes)
	unsynced, data := makeBlock(42, 0, 10)
	w.Append(unsynced, data)
	_, err := w.ReadBlock(unsynced)
	require.ErrorIs(t, err, ErrNotFound)
	require.Greater(t, w.GetStats().SegmentCount, 3)
	require.NoError(t, w.Close())

	w, err = Open(vfs.Default, path, testIdentity)
	require.NoError(t, err)
	defer w.Close()
	requireRounds(t, w, 1, 40, 20_000)
	requireRounds(t, w, 41, 41, 3*minSegmentBytes)
	require.Len(t, w.ListRounds(), 41)
	require.Len(t, w.ListBlocks(7), 1)
	require.False(t, w.IsRecovering())
}

func TestOpenRefusesWrongDirectory(t *testing.T) {
	path := t.TempDir()
	_, err := Open(vfs.Default, path, testIdentity)
	require.ErrorIs(t, err, ErrMissing)
	w := createWAL(t, vfs.Default, path)
	_, err = Open(vfs.Default, path, testIdentity)
	require.ErrorContains(t, err, "another process")
	require.ErrorContains(t, Reset(vfs.Default, path, testIdentity), "another process")
	require.NoError(t, w.Close())
	require.ErrorIs(t, Create(vfs.Default, path, testIdentity), ErrExists)
	_, err = Open(vfs.Default, path, Identity{Consortium: testIdentity.Consortium, Owner: 4})
	require.ErrorContains(t, err, "belongs to seat 3")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestRecoveringMarkIsDurable(t *testing.T) {
	fs := vfs.NewCrashableMem()
	w := createWAL(t, fs, testPath)
	writeRounds(t, w, 1, 3, 100)
	require.NoError(t, w.Close())
	require.NoError(t, Reset(fs, testPath, testIdentity))
	for _, expected := range []bool{true, false, true} {
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		w, err := Open(fs, testPath, testIdentity)
		require.NoError(t, err)
		require.Equal(t, expected, w.IsRecovering())
		require.Empty(t, w.ListRounds())
		w.SetRecovering(!expected)
		require.NoError(t, w.Sync())
		require.NoError(t, w.Close())
	}
}

func TestPruneBoundsFilesAndKeepsNewestBlocks(t *testing.T) {
	const dataBytes = 30_000
	fs := vfs.NewMem()
	w := createWAL(t, fs, testPath)
	silentReference, silentData := makeBlock(1, 5, 100)
	w.Append(silentReference, silentData)
	for last := uint64(50); last <= 500; last += 50 {
		writeRounds(t, w, last-49, last, dataBytes)
		require.NoError(t, w.Prune(last-20))
		requireRounds(t, w, last-20, last, dataBytes)
	}
	names, err := fs.List(testPath)
	require.NoError(t, err)
	require.Less(t, len(names), 8+maxUnusedFiles)
	require.NoError(t, w.Close())

	w, err = Open(fs, testPath, testIdentity)
	require.NoError(t, err)
	defer w.Close()
	requireRounds(t, w, 480, 500, dataBytes)
	require.Less(t, len(w.ListRounds()), 40, "the old content of recycled files must stay invisible")
	data, err := w.ReadBlock(silentReference)
	require.NoError(t, err)
	require.Equal(t, silentData, data)
}

func TestConcurrentWritersReadersAndPruning(t *testing.T) {
	w := createWAL(t, vfs.NewMem(), testPath)
	defer w.Close()
	var group sync.WaitGroup
	for author := range record.Owner(4) {
		group.Go(func() {
			for round := uint64(1); round <= 200; round++ {
				reference, expected := makeBlock(round, author, 5000)
				w.Append(reference, expected)
				err := w.Sync()
				if err == nil && author == 0 {
					err = w.Prune(round / 2)
				}
				data, readErr := w.ReadBlock(reference)
				if err != nil || !bytes.Equal(data, expected) && (round > 100 || readErr != ErrNotFound) { //nolint:errorlint // ErrNotFound is not wrapped.
					t.Errorf("round %d of author %d: write error %v, read error %v", round, author, err, readErr)
				}
			}
		})
	}
	group.Wait()
}

// BenchmarkSync reports the latency of one batch on the real disk, across segment switches.
func BenchmarkSync(b *testing.B) {
	for _, dataBytes := range []int{4 << 10, 64 << 10} {
		b.Run(fmt.Sprint(dataBytes), func(b *testing.B) {
			w := createWAL(b, vfs.Default, b.TempDir())
			defer w.Close()
			reference, data := makeBlock(0, 0, dataBytes)
			var slowest time.Duration
			for b.Loop() {
				reference.Round++
				w.Append(reference, data)
				start := time.Now()
				require.NoError(b, w.Sync())
				slowest = max(slowest, time.Since(start))
				if reference.Round%2000 == 0 {
					require.NoError(b, w.Prune(reference.Round-2000))
				}
			}
			b.ReportMetric(float64(slowest.Microseconds()), "max-µs")
		})
	}
}
