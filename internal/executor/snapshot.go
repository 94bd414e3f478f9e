package executor

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// maxEncoderCount goroutines encode about as fast as one hashes.
const maxEncoderCount = 4

var partBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// emptySnapshot is a layout that encodes as the prefix of a snapshot's digest.
type emptySnapshot struct{}

func (emptySnapshot) Tag() record.Tag   { return record.TagSnapshot }
func (emptySnapshot) Code(*codec.Codec) {}

// encodeSnapshot returns the parts and the digest of a snapshot's body. Every later checkpoint waits for
// that digest, so other goroutines encode ahead while this one hashes (journal/snapshot-stall.md). It
// encodes a part itself if no other has started on it.
func (e *Executor) encodeSnapshot(position []byte) (parts [][]byte, digest record.Digest) {
	encoders := []func() []byte{func() []byte {
		header := append(binary.BigEndian.AppendUint32(nil, uint32(len(position))), position...)
		return codec.Append(header, &bodyHeader{bodyVersion, e.rules, e.amendments})
	}}
	for _, part := range e.scheduler.ListSnapshotParts() {
		encoders = append(encoders, sync.OnceValue(func() []byte { return encodePart(part) }))
	}
	var lastStarted atomic.Int64
	for range min(runtime.GOMAXPROCS(0)-1, maxEncoderCount) {
		go func() {
			for index := lastStarted.Add(1); index < int64(len(encoders)); index = lastStarted.Add(1) {
				encoders[index]()
			}
		}()
	}
	hash := sha256.New()
	hash.Write(e.manifest.ID().AppendLayout(nil, emptySnapshot{}))
	for _, encode := range encoders {
		part := encode()
		hash.Write(part)
		parts = append(parts, part)
	}
	return parts, record.Digest(hash.Sum(nil))
}

func encodePart(part codec.Func) []byte {
	buffer := partBufferPool.Get().(*[]byte)
	defer partBufferPool.Put(buffer)
	*buffer = codec.Append((*buffer)[:0], part)
	return bytes.Clone(*buffer)
}
