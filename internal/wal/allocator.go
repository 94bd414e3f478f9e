package wal

import (
	"context"
	"fmt"
	"sync"
)

// A new segment has an eighth of the WAL's size, within these bounds. So an idle seat writes little,
// and a busy one has few files.
const (
	minSegmentBytes    = 256 << 10
	maxSegmentBytes    = 32 << 20
	segmentSizeDivisor = 8
	maxUnusedFiles     = 8
)

// allocator prepares the next segment in the background, from a pruned file if there is one.
type allocator struct {
	directory *directory
	ctx       context.Context
	cancel    context.CancelFunc
	pacer     pacer
	// ready holds the result of the one preparation that is outstanding at any time.
	ready chan preparedSegment

	mutex       sync.Mutex
	unusedPaths []string // Guarded by mutex.
}

type preparedSegment struct {
	segment *segment
	err     error
}

// startAllocator starts preparing segment number for a WAL of walBytes, whose active segment has freeBytes left.
func startAllocator(d *directory, number uint64, walBytes, freeBytes int64) *allocator {
	a := &allocator{directory: d, ready: make(chan preparedSegment, 1), pacer: pacer{due: make(chan struct{}, 1)}}
	a.pacer.setFreeBytes(freeBytes)
	a.ctx, a.cancel = context.WithCancel(context.Background())
	go a.prepareSegment(number, walBytes)
	return a
}

func (a *allocator) prepareSegment(number uint64, walBytes int64) {
	path := a.directory.formatPath(number, unusedSuffix)
	a.mutex.Lock()
	if last := len(a.unusedPaths) - 1; last >= 0 {
		path, a.unusedPaths = a.unusedPaths[last], a.unusedPaths[:last]
	}
	a.mutex.Unlock()
	sizeBytes := min(max(walBytes/segmentSizeDivisor, minSegmentBytes), maxSegmentBytes)
	prepared, err := a.directory.prepareSegment(a.ctx, &a.pacer, path, number, sizeBytes, nil)
	a.ready <- preparedSegment{prepared, err}
}

// takeSegment returns the next segment, or nil if it is not ready, and starts on the one after it.
func (a *allocator) takeSegment(walBytes int64) (*segment, error) {
	select {
	case prepared := <-a.ready:
		if prepared.err != nil {
			a.ready <- prepared
			return nil, fmt.Errorf("preparing a segment: %w", prepared.err)
		}
		a.pacer.setFreeBytes(prepared.segment.sizeBytes)
		go a.prepareSegment(prepared.segment.number+1, walBytes)
		return prepared.segment, nil
	default:
		return nil, nil
	}
}

// recycleSegment keeps the file of a pruned and closed segment for reuse, or removes it.
func (a *allocator) recycleSegment(pruned *segment) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.unusedPaths) >= maxUnusedFiles {
		return a.directory.removeFile(pruned.path)
	}
	path := a.directory.formatPath(pruned.number, unusedSuffix)
	err := a.directory.renameFile(pruned.path, path)
	if err == nil {
		a.unusedPaths = append(a.unusedPaths, path)
	}
	return err
}

func (a *allocator) stop() {
	a.cancel()
	if prepared := <-a.ready; prepared.segment != nil {
		_ = prepared.segment.closeFile() // It holds no batch.
	}
}
