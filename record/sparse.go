package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/merkle"
)

// An outline lets a reader decode and prove one owner's records of an entry, without a pass over the others. It has
// the roots of the tree's subtrees, and then each record's class and size:
//
//	+-----------+-----+-----------+-----------+----------------+-----+
//	| root (32) | ... | root (32) | class (1) | size (uvarint) | ... |
//	+-----------+-----+-----------+-----------+----------------+-----+
const (
	subtreeLevel = 3
	// SubtreeRecords is the number of records that one proof of a sparse entry hashes.
	SubtreeRecords = 1 << subtreeLevel

	// The class of an assignment or an outcome is the owner of its device.
	classCountedVote = 0xfe
	classOther       = 0xff
)

var errInvalidOutline = errors.New("the outline is not that of the entry")

// sparseRecords is what an entry from DecodeSparse has instead of its other records.
type sparseRecords struct {
	encoded []byte
	// offsets holds that of each record in encoded, and the end.
	offsets []uint32
	// subtrees holds those that were needed, and subtreeRoots the roots of all.
	subtrees     []*merkle.Tree[Digest]
	subtreeRoots []Digest
}

func classifyRecord(item Record) byte {
	switch item := item.(type) {
	case *Assignment:
		return byte(item.Request.JobID.Device.Owner)
	case *Outcome:
		return byte(item.JobID.Device.Owner)
	case *CountedVote:
		return classCountedVote
	}
	return classOther
}

// AppendWithOutline appends the entry's encoding to buffer, and its outline to outline.
func (e *LedgerEntry) AppendWithOutline(id ConsortiumID, buffer, outline []byte) (_, _ []byte) {
	for _, root := range e.getTree(id).GetLevel(subtreeLevel) {
		outline = append(outline, root[:]...)
	}
	buffer = codec.Append(buffer, codec.Func(func(c *codec.Codec) {
		e.codeWithRecords(c, func(item *Record, c *codec.Codec) {
			start := c.GetOutputLength()
			CodeRecord(item, c)
			outline = binary.AppendUvarint(append(outline, classifyRecord(*item)), uint64(c.GetOutputLength()-start))
		})
	}))
	return buffer, outline
}

// DecodeSparse fills the zero entry from the two results of AppendWithOutline. It leaves nil in Records for each
// CountedVote, and for the assignments and outcomes of other owners' devices. The entry retains encoded, but its records
// do not. It cannot be encoded, and is not safe for concurrent use.
func (e *LedgerEntry) DecodeSparse(encoded, outline []byte, owner Owner) error {
	var recordCount int
	rest, err := codec.DecodePrefix(encoded, codec.Func(func(c *codec.Codec) {
		e.SignedCheckpoint.Code(c)
		recordCount = c.Length("records", 0, MaxEntryRecords)
	}))
	subtreeCount := (recordCount + SubtreeRecords - 1) / SubtreeRecords
	if err != nil || len(outline) < subtreeCount*len(Digest{}) {
		return errors.Join(errInvalidOutline, err)
	}
	sparse := &sparseRecords{rest, make([]uint32, recordCount+1), make([]*merkle.Tree[Digest], subtreeCount), make([]Digest, subtreeCount)}
	for index := range sparse.subtreeRoots {
		sparse.subtreeRoots[index], outline = Digest(outline), outline[len(Digest{}):]
	}
	e.Records, e.sparse = make([]Record, recordCount), sparse
	for index := range e.Records {
		size, length := binary.Uvarint(outline[min(1, len(outline)):])
		if length <= 0 || size == 0 || size > uint64(len(rest)) {
			return errInvalidOutline
		}
		sparse.offsets[index+1] = sparse.offsets[index] + uint32(size)
		if class := outline[0]; class == byte(owner) || class == classOther {
			if e.Records[index], err = sparse.decodeRecord(index); err != nil {
				return err
			}
		}
		outline, rest = outline[1+length:], rest[size:]
	}
	if len(outline) > 0 || len(rest) > 0 {
		return errInvalidOutline
	}
	return nil
}

func (s *sparseRecords) getEncoding(index int) []byte {
	return s.encoded[s.offsets[index]:s.offsets[index+1]]
}

func (s *sparseRecords) decodeRecord(index int) (item Record, _ error) {
	err := codec.Decode(bytes.Clone(s.getEncoding(index)), codec.Func(func(c *codec.Codec) { CodeRecord(&item, c) }))
	return item, err
}

// GetRecord returns the record at index, also if DecodeSparse has left it out.
func (e *LedgerEntry) GetRecord(index int) Record {
	item := e.Records[index]
	if item == nil {
		item, _ = e.sparse.decodeRecord(index) // AppendWithOutline has encoded it.
	}
	return item
}

// FindVoteSubject returns the request digest and the worker's owner if the record at index is a CountedVote, and
// otherwise nil. It decodes nothing.
func (e *LedgerEntry) FindVoteSubject(index int) (*Digest, Owner) {
	if vote, isVote := e.Records[index].(*CountedVote); isVote {
		return &vote.RequestDigest, vote.Worker.Owner
	} else if e.sparse == nil {
		return nil, 0
	}
	if encoding := e.sparse.getEncoding(index); Tag(encoding[0]) == TagCountedVote && len(encoding) > 1+len(Digest{}) {
		return (*Digest)(encoding[1:]), Owner(encoding[1+len(Digest{})])
	}
	return nil, 0
}

// HashSubtree does the hashing that ProveRecord needs for the record at index of a sparse entry.
func (e *LedgerEntry) HashSubtree(id ConsortiumID, index int) {
	if e.sparse == nil || e.sparse.subtrees[index/SubtreeRecords] != nil {
		return
	}
	start := index - index%SubtreeRecords
	leafHashes := make([]Digest, min(SubtreeRecords, len(e.Records)-start))
	for offset := range leafHashes {
		if encoding := e.sparse.getEncoding(start + offset); Tag(encoding[0]) == TagVoteBatch {
			leafHashes[offset] = id.HashRecord(e.GetRecord(start + offset))
		} else {
			leafHashes[offset] = id.hashEncodedLeaf(Tag(encoding[0]), encoding[1:])
		}
	}
	e.sparse.subtrees[index/SubtreeRecords] = new(merkle.NewTree(leafHashes))
}

func (e *LedgerEntry) findSparsePath(id ConsortiumID, index int) Path {
	e.HashSubtree(id, index)
	return slices.Concat(e.sparse.subtrees[index/SubtreeRecords].Path(index%SubtreeRecords), e.getTree(id).Path(index/SubtreeRecords))
}
