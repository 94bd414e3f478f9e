package scheduler

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

// The division into parts affects a snapshot's digest, so a change needs a new rules version. One request
// changes one part of principals, which takes about 5 µs to encode again.
const (
	partPrincipalCount = 32
	partJobCount       = 128
)

// SnapshotPart is a range of the snapshot. A part of principals keeps its encoding until one of them changes.
type SnapshotPart struct {
	code codec.Func
	// Bytes is nil until Encode, and then the range after its u32 length. Its array is never modified.
	Bytes []byte
	// Digest is the SHA-256 of Bytes.
	Digest record.Digest
}

// NewSnapshotPart returns a part with the fields that code lists.
func NewSnapshotPart(code codec.Func) *SnapshotPart { return &SnapshotPart{code: code} }

var partBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Encode sets Bytes and Digest, unless they are current. Different parts may be encoded concurrently until the next Apply.
func (p *SnapshotPart) Encode() {
	const lengthBytes = 4
	if p.Bytes != nil {
		return
	}
	buffer := partBufferPool.Get().(*[]byte)
	defer partBufferPool.Put(buffer)
	*buffer = codec.Append(append((*buffer)[:0], make([]byte, lengthBytes)...), p.code)
	binary.BigEndian.PutUint32(*buffer, uint32(len(*buffer)-lengthBytes))
	p.Bytes, p.Digest = bytes.Clone(*buffer), sha256.Sum256(*buffer)
}

// ListSnapshotParts returns the ranges of the result of AppendSnapshot, in order.
func (s *Scheduler) ListSnapshotParts() []*SnapshotPart {
	var parts []*SnapshotPart
	addPart := func(code codec.Func) { parts = append(parts, NewSnapshotPart(code)) }
	addPart(encodeVersion)
	addPart(func(c *codec.Codec) { s.codeHeader(c, snapshotVersion) })
	for owner := range record.Owner(record.OwnerCount) {
		addPart(func(c *codec.Codec) {
			s.codeOwner(c, owner, snapshotVersion)
			c.Length("principals", len(s.directories[owner].principals), math.MaxInt32)
		})
		parts = append(parts, s.directories[owner].parts...)
		addPart(func(c *codec.Codec) {
			codeWorkers(c, &s.fleet.Groups[owner].Workers, (*fleet.Worker).Code)
			s.codeFormerWorkerKeys(c, owner, snapshotVersion)
		})
	}
	jobs := make([]*job, 0, s.jobs.table.getCount())
	for j := s.jobs.table.oldest; j != nil; j = j.next {
		jobs = append(jobs, j)
	}
	addPart(func(c *codec.Codec) { c.Length("jobs", len(jobs), math.MaxInt32) })
	for chunk := range slices.Chunk(jobs, partJobCount) {
		addPart(func(c *codec.Codec) {
			for _, j := range chunk {
				j.code(c)
			}
		})
	}
	return parts
}

// EncodePrincipalParts encodes the first share, from 0 to 1, of each owner's parts of principals.
// It affects no result. Queries may run meanwhile.
func (s *Scheduler) EncodePrincipalParts(share float64) {
	for owner := range s.directories {
		parts := s.directories[owner].parts
		for _, part := range parts[:int(share*float64(len(parts)))] {
			part.Encode()
		}
	}
}

// assignPart puts the last of the principals into a part.
func (d *directory) assignPart() {
	index := len(d.principals) - 1
	if index%partPrincipalCount == 0 {
		d.parts = append(d.parts, NewSnapshotPart(func(c *codec.Codec) {
			for _, listed := range d.principals[index:min(index+partPrincipalCount, len(d.principals))] {
				listed.code(c, snapshotVersion)
			}
		}))
	}
	d.principals[index].part = d.parts[len(d.parts)-1]
	d.principals[index].markChanged()
}

// markChanged must accompany each change to a field that principal.code lists.
func (p *principal) markChanged() { p.part.Bytes = nil }
