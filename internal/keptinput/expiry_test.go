package keptinput

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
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

func TestClockThatStaysAheadFromTheStartExpiresNoInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, digest := vfs.NewMem(), record.Digest{1}
		d := &directory{fs: fileSystem, path: "inputs", retention: retention, maxBytes: 1 << 30, readWallClock: time.Now}
		require.NoError(t, d.writeInput(digest, []byte("photo")))
		d.close()
		d = &directory{fs: fileSystem, path: "inputs", retention: retention, maxBytes: 1 << 30, readWallClock: func() time.Time { return time.Now().Add(2 * retention) }}
		defer d.close()
		require.NoError(t, d.writeInput(record.Digest{2}, []byte("photo")))
		time.Sleep(maxClockSettlingTime)
		require.NoError(t, d.makeRoom(0))
		var violation error
		if !slices.ContainsFunc(d.buckets, func(b *bucket) bool { _, err := d.readFile(b, digest.String()); return err == nil }) {
			violation = errors.New("the input was deleted before its retention time")
		}
		knownbug.ExpectFailure(t, "N3-5", violation)
	})
}
