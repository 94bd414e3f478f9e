package wal

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
)

// pacer spreads the prewriting of the next segment over the time in which the active one fills.
// Unpaced, it slows the syncs of many consecutive rounds (journal/wal.md). The zero value never waits.
type pacer struct {
	// freeBytes is the prewritten space left in the active segment. It is negative if that has grown.
	freeBytes atomic.Int64
	// dueFreeBytes is the freeBytes at or below which the next chunk is due.
	dueFreeBytes atomic.Int64
	due          chan struct{}
}

// setFreeBytes never blocks.
func (p *pacer) setFreeBytes(freeBytes int64) {
	if p.freeBytes.Store(freeBytes); freeBytes <= p.dueFreeBytes.Load() {
		select {
		case p.due <- struct{}{}:
		default:
		}
	}
}

// waitForChunk returns when ctx ends, or when a segment of sizeBytes must continue with its
// remainingBytes to be ready an eighth of its size early. The random term keeps seats that share a
// disk, whose WALs fill alike, from prewriting at the same moment.
func (p *pacer) waitForChunk(ctx context.Context, remainingBytes, sizeBytes int64) {
	dueFreeBytes := remainingBytes*3/4 + sizeBytes/8 + rand.Int64N(prewriteSyncBytes)
	p.dueFreeBytes.Store(dueFreeBytes)
	for p.freeBytes.Load() > dueFreeBytes {
		select {
		case <-p.due:
		case <-ctx.Done():
			return
		}
	}
}
