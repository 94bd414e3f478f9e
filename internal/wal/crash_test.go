package wal

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const (
	smallDataBytes  = 40
	smallBatchBytes = batchHeaderBytes + entryHeaderBytes + smallDataBytes
	// firstBatchOffset follows the empty batch that Create writes.
	firstBatchOffset = segmentHeaderBytes + batchHeaderBytes
)

func formatSegmentPath(number uint64) string {
	return (&directory{fs: vfs.Default, path: testPath}).formatPath(number, segmentSuffix)
}

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

func writeFile(t testing.TB, fs vfs.FS, path string, content []byte) {
	require.NoError(t, fs.MkdirAll(fs.PathDir(path), 0o700))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(content))
	require.NoError(t, errors.Join(err, file.Close()))
}

// buildSegment returns the used part of a first segment with one batch per round, and its end marker.
func buildSegment(t testing.TB, roundCount int) []byte {
	fs := vfs.NewMem()
	w := createWAL(t, fs, testPath)
	writeRounds(t, w, 1, uint64(roundCount), smallDataBytes)
	require.NoError(t, w.Close())
	return readFile(t, fs, formatSegmentPath(1))[:w.offset+batchHeaderBytes]
}

func openContent(t testing.TB, content []byte) (*WAL, error) {
	fs := vfs.NewMem()
	writeFile(t, fs, formatSegmentPath(1), content)
	return Open(fs, testPath, testIdentity)
}

// requireUsable requires exactly roundCount rounds, and that a further one survives a restart.
func requireUsable(t *testing.T, content []byte, roundCount uint64, dataBytes int) {
	w, err := openContent(t, content)
	require.NoError(t, err)
	require.Len(t, w.ListRounds(), int(roundCount))
	w.Append(makeBlock(roundCount+1, 0, 7))
	require.NoError(t, errors.Join(w.Sync(), w.Close()))
	w, err = Open(w.directory.fs, testPath, testIdentity)
	require.NoError(t, err)
	requireRounds(t, w, 1, roundCount, dataBytes)
	requireRounds(t, w, roundCount+1, roundCount+1, 7)
	require.NoError(t, w.Close())
}

func TestTailCutAtEveryByte(t *testing.T) {
	content := buildSegment(t, 2)
	for length := firstBatchOffset; length <= len(content); length++ {
		roundCount := uint64((length - firstBatchOffset) / smallBatchBytes)
		requireUsable(t, content[:length], roundCount, smallDataBytes)
		requireUsable(t, append(content[:length:length], make([]byte, 500)...), roundCount+countRestoredBatches(content, length), smallDataBytes)
	}
}

// countRestoredBatches returns 1 if the batch that length cuts has only zeros behind the cut.
func countRestoredBatches(content []byte, length int) uint64 {
	end := length + smallBatchBytes - (length-firstBatchOffset)%smallBatchBytes
	if end <= len(content) && slices.Max(content[length:end]) == 0 {
		return 1
	}
	return 0
}

func TestSectorsOfLastBatchLostInAnyOrder(t *testing.T) {
	const sectorBytes, dataBytes = 512, 2200
	fs := vfs.NewMem()
	w := createWAL(t, fs, testPath)
	writeRounds(t, w, 1, 2, dataBytes)
	before, start := readFile(t, fs, formatSegmentPath(1)), int(w.offset)
	writeRounds(t, w, 3, 3, dataBytes)
	after, end := readFile(t, fs, formatSegmentPath(1)), int(w.offset)
	require.NoError(t, w.Close())
	firstSector, sectorCount := start/sectorBytes, (end-1)/sectorBytes-start/sectorBytes+1
	for writtenMask := range 1<<sectorCount - 1 {
		content := slices.Clone(before[:2*end])
		for index := range sectorCount {
			if offset := (firstSector + index) * sectorBytes; writtenMask>>index&1 == 1 {
				copy(content[offset:], after[offset:min(offset+sectorBytes, end)])
			}
		}
		requireUsable(t, content, 2, dataBytes)
	}
}

func TestDamageAtEverySyncedByteIsCorruption(t *testing.T) {
	content := buildSegment(t, 3)
	for offset := range len(content) - batchHeaderBytes {
		damaged := slices.Clone(content)
		damaged[offset] ^= 0x10
		_, err := openContent(t, damaged)
		require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
	}
}

func TestLostOrShortenedSegmentIsCorruption(t *testing.T) {
	for number := uint64(1); number <= 3; number++ {
		for _, keptBytes := range []int{-1, 0, segmentHeaderBytes, 100_000} {
			fs := vfs.NewMem()
			w := createWAL(t, fs, testPath)
			writeRounds(t, w, 1, 30, 30_000)
			require.Equal(t, 4, w.GetStats().SegmentCount)
			require.NoError(t, w.Close())
			if path := formatSegmentPath(number); keptBytes < 0 {
				require.NoError(t, fs.Remove(path))
			} else {
				writeFile(t, fs, path, readFile(t, fs, path)[:keptBytes])
			}
			_, err := Open(fs, testPath, testIdentity)
			require.ErrorIs(t, err, ErrCorrupt, "segment %d with %d bytes", number, keptBytes)
		}
	}
}

func TestReadDetectsDamageAfterOpen(t *testing.T) {
	w := createWAL(t, vfs.NewMem(), testPath)
	defer w.Close()
	writeRounds(t, w, 1, 1, smallDataBytes)
	_, err := w.segments[0].file.WriteAt([]byte("damage"), w.offset-10)
	require.NoError(t, err)
	_, err = w.ReadBlock(w.ListBlocks(1)[0])
	require.ErrorIs(t, err, ErrCorrupt)
}

// TestDiskFailureThenPowerLoss fails every operation from a random one on, and then keeps a random
// part of what was not synced.
func TestDiskFailureThenPowerLoss(t *testing.T) {
	const dataBytes = 50_000
	random := rand.New(rand.NewPCG(1, 2))
	memory := vfs.NewCrashableMem()
	require.NoError(t, Create(memory, testPath, testIdentity))
	firstRound, syncedRound := uint64(1), uint64(0)
	for range 100 {
		var remainingCount atomic.Int64
		remainingCount.Store(random.Int64N(250))
		fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && remainingCount.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		}))
		w, err := Open(fs, testPath, testIdentity)
		if err == nil {
			requireRounds(t, w, firstRound, syncedRound, dataBytes)
			for err == nil {
				w.Append(makeBlock(syncedRound+1, 0, dataBytes))
				if err = w.Sync(); err != nil {
					remainingCount.Store(0)
					require.Error(t, w.Sync(), "a failure is permanent")
				} else if syncedRound++; syncedRound%10 == 0 {
					firstRound = syncedRound - 5
					err = w.Prune(firstRound)
				}
			}
			_ = w.Close()
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		memory = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
	}
	require.Greater(t, syncedRound, uint64(200))
}

func FuzzOpen(f *testing.F) {
	content := buildSegment(f, 3)
	f.Add(content)
	f.Add(content[:len(content)-100])
	f.Fuzz(func(t *testing.T, content []byte) {
		w, err := openContent(t, content)
		if err != nil {
			return
		}
		defer w.Close()
		for _, round := range w.ListRounds() {
			for _, reference := range w.ListBlocks(round) {
				_, err := w.ReadBlock(reference)
				require.NoError(t, err)
			}
		}
	})
}

func FuzzDecodeEntries(f *testing.F) {
	f.Add(buildSegment(f, 1)[firstBatchOffset+batchHeaderBytes:][:entryHeaderBytes+smallDataBytes])
	f.Fuzz(func(t *testing.T, body []byte) {
		entries, _ := decodeEntries(body, 0)
		for _, decoded := range entries {
			require.Equal(t, decoded.checksum, computeChecksum(body[decoded.offset:][:decoded.dataBytes]))
		}
	})
}
