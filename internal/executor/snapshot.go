package executor

import (
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// Every later checkpoint waits for a snapshot's digest, so this file does most of the work before that commit
// (journal/snapshot-stall.md).

const (
	// maxEncoderCount leaves a seat's other cores to consensus.
	maxEncoderCount = 4
	// preparationDivisor makes the preparation take the last twentieth of a snapshot interval. A longer one
	// would encode more parts repeatedly, and a shorter one would delay each of its commits more.
	preparationDivisor = 20
)

// prepareSnapshot keeps a share of the principals encoded, which grows to all of them at the next snapshot.
func (e *Executor) prepareSnapshot(clockMs uint64) {
	intervalMs := uint64(e.manifest.SnapshotIntervalMs)
	e.scheduler.EncodePrincipalParts(max(0, 1-float64(intervalMs-clockMs%intervalMs)*preparationDivisor/float64(intervalMs)))
}

// encodeSnapshot returns the pieces and the digest of a snapshot's body.
func (e *Executor) encodeSnapshot(position []byte) (pieces [][]byte, digest record.Digest) {
	header := scheduler.NewSnapshotPart((&bodyHeader{partsBodyVersion, e.rules, e.amendments}).Code)
	parts := slices.Insert(e.scheduler.ListSnapshotParts(), 0, header)
	encodeParts(parts)
	start := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(position))), position, []byte{partsBodyVersion})
	pieces = append(make([][]byte, 0, 1+len(parts)), start)
	outline := newOutlineHash(e.manifest.ID())
	outline.Write(start)
	for _, part := range parts {
		pieces = append(pieces, part.Bytes)
		outline.Write(part.Digest[:])
	}
	return pieces, record.Digest(outline.Sum(nil))
}

func encodeParts(parts []*scheduler.SnapshotPart) {
	var startedCount atomic.Int64
	encodeRest := func() {
		for count := startedCount.Add(1); count <= int64(len(parts)); count = startedCount.Add(1) {
			parts[count-1].Encode()
		}
	}
	var group sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), maxEncoderCount) - 1 {
		group.Go(encodeRest)
	}
	encodeRest()
	group.Wait()
}

// joinParts returns the content of parts, without their lengths.
func joinParts(parts []byte) ([]byte, error) {
	content := make([]byte, 0, len(parts))
	err := codec.Decode(parts, codec.Func(func(c *codec.Codec) {
		for c.HasInput() {
			var part []byte
			c.Bytes("snapshot part", &part, math.MaxInt32)
			content = append(content, part...)
		}
	}))
	return content, err
}
