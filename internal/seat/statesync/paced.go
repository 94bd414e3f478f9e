package statesync

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// pacedWriteBytes bounds how much of a snapshot a sync of the WAL can queue behind.
	pacedWriteBytes = 256 << 10
	// maxWritePause separates the writes of seats that share a disk, which all save at the same moment.
	maxWritePause = 20 * time.Millisecond
)

// pacedFS creates files that sync a large write in pieces (journal/snapshot-stall.md).
type pacedFS struct{ vfs.FS }

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return pacedFile{file}, nil
}

type pacedFile struct{ vfs.File }

func (f pacedFile) Write(data []byte) (writtenBytes int, err error) {
	for piece := range slices.Chunk(data, pacedWriteBytes) {
		count, err := f.File.Write(piece)
		if writtenBytes += count; err == nil && writtenBytes < len(data) {
			err = f.SyncData()
			time.Sleep(rand.N(maxWritePause))
		}
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
