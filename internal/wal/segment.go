package wal

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// segment is an open file of batches, with the index of its blocks.
type segment struct {
	segmentHeader
	path string
	// sizeBytes is the size that was written in advance. The file may have grown since.
	sizeBytes int64

	// fileMutex lets readers finish before the file is closed and recycled. The writer needs no
	// lock, since the active segment is never pruned.
	fileMutex sync.RWMutex
	file      vfs.File // Nil once closed.

	rounds       map[uint64][]entry // Guarded by WAL.mutex, like highestRound.
	highestRound uint64
}

func newSegment(header segmentHeader, path string, file vfs.File, sizeBytes int64) *segment {
	return &segment{segmentHeader: header, path: path, file: file, sizeBytes: sizeBytes, rounds: make(map[uint64][]entry)}
}

func (s *segment) readEntry(found entry) ([]byte, error) {
	s.fileMutex.RLock()
	defer s.fileMutex.RUnlock()
	if s.file == nil {
		return nil, ErrNotFound
	}
	data := make([]byte, found.dataBytes)
	if count, err := s.file.ReadAt(data, found.offset); count < len(data) {
		return nil, fmt.Errorf("reading %s at offset %d: %w", s.path, found.offset, err)
	}
	if computeChecksum(data) != found.checksum {
		return nil, fmt.Errorf("%w: wrong checksum in %s at offset %d", ErrCorrupt, s.path, found.offset)
	}
	return data, nil
}

func (s *segment) closeFile() error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	file := s.file
	if s.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

func sumSegmentBytes(segments []*segment) (total int64) {
	for _, stored := range segments {
		total += stored.sizeBytes
	}
	return total
}

func writeAndSync(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}
