package statesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var errOutdatedSnapshot = errors.New("the snapshot is below the required height")

// download is one request for a peer's snapshot.
type download struct {
	peer record.Owner
	// minHeight ends the download of a lower snapshot after its checkpoint, with errOutdatedSnapshot.
	minHeight uint64
	cancel    context.CancelFunc
	// receivedBytes counts since the last reset.
	receivedBytes atomic.Int64

	// The rest is the result. height is that of the verified checkpoint with which the peer's file starts, or 0.
	height   uint64
	snapshot *Snapshot
	err      error
}

func (c *Client) downloadSnapshot(ctx context.Context, d *download) (*Snapshot, error) {
	limitBytes := c.snapshotLimit.getBytes()
	file := partialFile{id: c.Manifest.ID(), maxBufferBytes: c.snapshotLimit.getBufferBytes()}
	handleProgress := func(prefix []byte, addedBytes int) (err error) {
		if d.receivedBytes.Add(int64(addedBytes)); d.height == 0 {
			var checkpoint record.Checkpoint
			checkpoint, err = verifySnapshotCheckpoint(c.Manifest, prefix)
			d.height = checkpoint.Height
		}
		if err == nil && d.height < d.minHeight {
			return errOutdatedSnapshot
		}
		return err
	}
	request := codec.Append(nil, new(rulesVersion(cmp.Or(c.RulesVersion, manifest.RulesVersion))))
	err := c.sendRequest(ctx, d.peer, kindSnapshotRequest, request, chunkBytes, handleProgress, func(chunk []byte) error {
		err := file.addChunk(chunk)
		if file.getMinSize() > limitBytes {
			c.snapshotLimit.markExceeded(d.peer, limitBytes)
			return fmt.Errorf("snapshot is above the current limit of %d bytes", limitBytes)
		}
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case file.bodyHash == nil:
		return c.decodeDownload(ctx, file.data)
	case file.bodyHash.Finish() != file.stateDigest:
		return nil, fmt.Errorf("%w: its body does not match the state digest at height %d", ErrInvalidSnapshot, d.height)
	}
	c.snapshotLimit.addProvenSize(file.receivedBytes - file.bodyOffset + maxUnprovenBytes) // The entry is not verified.
	return nil, fmt.Errorf("the snapshot's size of %d bytes is proven, and the next download buffers it", file.receivedBytes)
}

// decodeDownload accepts only the last snapshot of an epoch with a retired key. It updates the epochs first, since
// decodeSnapshot would adopt a forged epoch proof from the snapshot's entry.
func (c *Client) decodeDownload(ctx context.Context, data []byte) (*Snapshot, error) {
	if err := c.waitForEpochs(ctx); err != nil {
		return nil, err
	}
	checkpoint, err := verifySnapshotCheckpoint(c.Manifest, data)
	if err != nil {
		return nil, err
	}
	if epochs.HasRetiredKey(c.Manifest, checkpoint.Epoch) && !epochs.IsLastCheckpoint(c.Manifest, &checkpoint) {
		return nil, fmt.Errorf("%w: a key of epoch %d is retired, and no epoch proof has the checkpoint at height %d", ErrInvalidSnapshot, checkpoint.Epoch, checkpoint.Height)
	}
	return decodeSnapshot(c.Manifest, data)
}

// partialFile collects a snapshot file. Above maxBufferBytes it only hashes the body, which can prove its size.
type partialFile struct {
	id             record.ConsortiumID
	maxBufferBytes int
	receivedBytes  int
	// data is nil once there is a bodyHash.
	data     []byte
	bodyHash *executor.SnapshotHash
	// The fields from the start of the file are zero until it has been decoded.
	bodyOffset, bodyBytes int
	stateDigest           record.Digest
}

func (f *partialFile) getMinSize() int { return max(f.receivedBytes, f.bodyOffset+f.bodyBytes) }

func (f *partialFile) addChunk(chunk []byte) error {
	if f.receivedBytes += len(chunk); f.bodyHash != nil {
		f.bodyHash.Add(chunk)
		return nil
	}
	if f.data = append(f.data, chunk...); len(f.data) == len(chunk) {
		_ = f.decodeStart() // A large entry continues in later chunks.
	}
	if f.getMinSize() <= f.maxBufferBytes {
		return nil
	}
	if err := f.decodeStart(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
	}
	f.bodyHash = executor.NewSnapshotHash(f.id)
	f.bodyHash.Add(f.data[f.bodyOffset:])
	f.data = nil
	return nil
}

func (f *partialFile) decodeStart() error {
	var entry record.LedgerEntry
	var bodyBytes uint32
	body, err := codec.DecodePrefix(f.data, codec.Func(func(c *codec.Codec) {
		codeSnapshotHeader(c)
		entry.Code(c)
		c.Uint32(&bodyBytes)
	}))
	if err == nil {
		f.bodyOffset, f.bodyBytes, f.stateDigest = len(f.data)-len(body), int(bodyBytes), entry.Checkpoint.StateDigest
	}
	return err
}
