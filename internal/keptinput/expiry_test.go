package keptinput

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestWrongWallClockExpiresNoInput(t *testing.T) {
	const step = 100 * retention
	for name, offsets := range map[string]struct{ atOpen, later time.Duration }{
		"steps forward": {0, step}, "steps back": {0, -step}, "ahead at the start": {step, 0}, "behind at the start": {-step, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem, offset := vfs.NewMem(), time.Duration(0)
			openAndWrite := func(digest record.Digest) *directory {
				d := &directory{fs: fileSystem, path: "inputs", retention: retention, maxBytes: 1 << 30, readWallClock: func() time.Time { return time.Now().Add(offset) }}
				d.logTimeSample.Store(&logTimeSample{d.readWallClock().UTC(), time.Now()}) // All seats share the worker's host.
				require.NoError(t, d.writeInput(digest, []byte("photo")))
				return d
			}
			openAndWrite(record.Digest{1}).close()
			time.Sleep(retention / 2)
			offset = offsets.atOpen
			d := openAndWrite(record.Digest{2})
			defer d.close()
			offset = offsets.later
			time.Sleep(retention / 4)
			require.NoError(t, d.makeRoom(0))
			for _, digest := range []record.Digest{{1}, {2}} {
				isKept := slices.ContainsFunc(d.buckets, func(b *bucket) bool { _, err := d.readFile(b, digest.String()); return err == nil })
				require.True(t, isKept, "input %d, case %q", digest[0], name)
			}
			time.Sleep(retention)
			require.NoError(t, d.makeRoom(0))
			require.Empty(t, d.buckets, name)
		})
	}
}

// clockOffsets holds the errors of both wall clocks during one run of the worker.
type clockOffsets struct {
	worker, log  time.Duration
	lacksLogTime bool
}

func openDirectory(t *testing.T, fileSystem vfs.FS, offsets clockOffsets) *directory {
	d := &directory{fs: fileSystem, path: "inputs", retention: retention, maxBytes: 1 << 30, readWallClock: func() time.Time { return time.Now().Add(offsets.worker) }}
	if !offsets.lacksLogTime {
		d.logTimeSample.Store(&logTimeSample{time.Now().UTC().Add(offsets.log), time.Now()})
	}
	require.NoError(t, d.open())
	return d
}

func TestOneWrongClockNeitherShortensNorExtendsRetention(t *testing.T) {
	const offset = 100 * retention
	for name, offsets := range map[string]struct{ atWrite, atRestart clockOffsets }{
		"worker ahead at the restart":   {atRestart: clockOffsets{worker: offset}},
		"worker ahead and without seat": {atRestart: clockOffsets{worker: offset, lacksLogTime: true}},
		"worker behind at the restart":  {atRestart: clockOffsets{worker: -offset}},
		"log ahead at the restart":      {atRestart: clockOffsets{log: offset}},
		"worker ahead at the write":     {atWrite: clockOffsets{worker: offset}},
		"worker behind at the write":    {atWrite: clockOffsets{worker: -offset}},
		"log stale at the write":        {atWrite: clockOffsets{log: -offset}},
		"written by an earlier release": {clockOffsets{lacksLogTime: true}, clockOffsets{worker: offset}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := vfs.NewMem()
				countBucketsAfterRestart := func(downtime time.Duration, offsets clockOffsets) int {
					time.Sleep(downtime)
					d := openDirectory(t, fileSystem, offsets)
					defer d.close()
					time.Sleep(maxClockSettlingTime)
					require.NoError(t, d.makeRoom(0))
					buckets, err := d.listBuckets()
					require.NoError(t, err)
					return len(buckets)
				}
				d := openDirectory(t, fileSystem, offsets.atWrite)
				require.NoError(t, d.writeInput(record.Digest{1}, []byte("photo")))
				d.close()
				require.Equal(t, 1, countBucketsAfterRestart(0, offsets.atRestart))
				require.Equal(t, 1, countBucketsAfterRestart(retention-time.Hour, clockOffsets{}))
				require.Zero(t, countBucketsAfterRestart(2*time.Hour, clockOffsets{}))
			})
		})
	}
}

func TestRetentionAndSizeLimitApplyWithoutLogTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		s := newStoreWithoutLogTime(fileSystem)
		for seed := range 300 {
			keepInput(s, seed)
		}
		s.Close()
		s = newStoreWithoutLogTime(fileSystem)
		defer s.Close()
		requireKept(t, s, 0, false)
		requireKept(t, s, 299, true)
		time.Sleep(retention + expiryInterval)
		requireKept(t, s, 299, false)
	})
}

func TestLaterLogTimeCorrectsAStaleOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, writeTime := newStoreWithoutLogTime(vfs.NewMem()), time.Now()
		defer s.Close()
		s.SetLogTime(writeTime.Add(-retention))
		keepInput(s, 1)
		time.Sleep(time.Hour)
		s.SetLogTime(time.Now())
		synctest.Wait()
		require.WithinDuration(t, writeTime, s.directory.readLogTime(s.directory.buckets[0]), time.Second)
	})
}
