package finalizer

import (
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	cacheFileName = "recent-checkpoints"
	// The file has cacheSlotCount slots, indexed by height. Each holds a checkpoint with five signatures.
	cacheSlotBytes, cacheSlotCount = 512, 4096
)

// checkpointCache keeps the signatures of published entries through a crash of the process. The ledger writes them
// up to a second later, and without them a restarted seat needs four peers to prove those entries again.
//
// The file is never synced, and its content is verified like a peer's. So a failure only loses the cache.
type checkpointCache struct {
	fs   vfs.FS
	path string
	// file is nil until the first write.
	file vfs.File
}

func (c *checkpointCache) readCheckpoints() (checkpoints []record.SignedCheckpoint) {
	file, err := c.fs.Open(c.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(io.LimitReader(file, cacheSlotBytes*cacheSlotCount))
	for slot := range slices.Chunk(data, cacheSlotBytes) {
		var signed record.SignedCheckpoint
		if _, err := codec.DecodePrefix(slot, &signed); err == nil {
			checkpoints = append(checkpoints, signed)
		}
	}
	return checkpoints
}

func (c *checkpointCache) writeCheckpoint(signed *record.SignedCheckpoint) {
	if c.file == nil {
		file, err := c.fs.OpenReadWrite(c.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return
		}
		c.file = file
	}
	_, _ = c.file.WriteAt(codec.Append(make([]byte, 0, cacheSlotBytes), signed), int64(signed.Checkpoint.Height%cacheSlotCount)*cacheSlotBytes)
}

func (c *checkpointCache) closeFile() {
	if c.file != nil {
		_ = c.file.Close()
	}
}
