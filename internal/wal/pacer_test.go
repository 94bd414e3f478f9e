package wal

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestNextSegmentIsPrewrittenGraduallyAndInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dataBytes = 32 << 10
		w := createWAL(t, vfs.NewMem(), testPath)
		defer w.Close()
		synctest.Wait()
		unreadyCount := 0
		for round := uint64(1); w.GetStats().SegmentBytes < 40<<20; round++ {
			w.Append(makeBlock(round, 0, dataBytes))
			require.NoError(t, w.Sync())
			segments := w.getSegments()
			require.LessOrEqual(t, w.offset, segments[len(segments)-1].sizeBytes, "round %d extended the file", round)
			if synctest.Wait(); len(w.allocator.ready) == 0 {
				unreadyCount++
			}
		}
		require.Greater(t, unreadyCount, 300, "batches, of about 1,200, during which prewriting was under way")
	})
}

func TestCloseEndsPausedPrewriting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		w := createWAL(t, fs, testPath)
		round := uint64(0)
		for synctest.Wait(); len(w.allocator.ready) > 0; synctest.Wait() {
			round++
			require.Less(t, round, uint64(200), "prewriting never paused")
			writeRounds(t, w, round, round, 100_000)
		}
		require.NoError(t, w.Close())
		w, err := Open(fs, testPath, testIdentity)
		require.NoError(t, err)
		requireRounds(t, w, 1, round, 100_000)
		require.NoError(t, w.Close())
	})
}
