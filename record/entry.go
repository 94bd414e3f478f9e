package record

import (
	"sync"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/merkle"
)

// Record is one item of the log: *Assignment, *Extension, *Outcome, *CountedVote, *Enrollment, *Evidence,
// *SignedAmendment or, under earlier rules, *VoteBatch.
type Record interface {
	Layout
	isRecord()
}

func (*Assignment) isRecord()      {}
func (*Extension) isRecord()       {}
func (*Outcome) isRecord()         {}
func (*VoteBatch) isRecord()       {}
func (*CountedVote) isRecord()     {}
func (*Enrollment) isRecord()      {}
func (*Evidence) isRecord()        {}
func (*SignedAmendment) isRecord() {}

// CodeRecord codes a record's tag and then its fields.
func CodeRecord(item *Record, c *codec.Codec) {
	var tag Tag
	if !c.Decoding() {
		tag = (*item).Tag()
	}
	c.Uint8((*uint8)(&tag))
	if c.Decoding() {
		switch tag {
		case TagAssignment:
			*item = new(Assignment)
		case TagExtension:
			*item = new(Extension)
		case TagOutcome:
			*item = new(Outcome)
		case TagVoteBatch:
			*item = new(VoteBatch)
		case TagCountedVote:
			*item = new(CountedVote)
		case TagEnrollment:
			*item = new(Enrollment)
		case TagEvidence:
			*item = new(Evidence)
		case TagSignedAmendment:
			*item = new(SignedAmendment)
		default:
			c.Failf("tag %d is not a record type", tag)
			return
		}
	}
	(*item).Code(c)
}

// HashRecord returns the leaf hash of item in a checkpoint's tree.
func (id ConsortiumID) HashRecord(item Record) Digest {
	if batch, ok := item.(*VoteBatch); ok {
		return id.HashLeaf(&batch.Header)
	}
	return id.HashLeaf(item)
}

// MaxEntryRecords limits the records at one height.
const MaxEntryRecords = 1 << 24

// recordsPerGoroutine divides the hashing of a large entry, which each ack of that height waits for.
const recordsPerGoroutine = 384

// LedgerEntry holds the records at one height, with their checkpoint.
type LedgerEntry struct {
	SignedCheckpoint
	Records []Record

	// sparse is nil unless DecodeSparse has filled the entry. The leaves of tree are then its subtrees.
	sparse *sparseRecords

	treeOnce sync.Once
	tree     merkle.Tree[Digest]
}

// Code lists the stored fields.
func (e *LedgerEntry) Code(c *codec.Codec) { e.codeWithRecords(c, CodeRecord) }

func (e *LedgerEntry) codeWithRecords(c *codec.Codec, codeRecord func(*Record, *codec.Codec)) {
	e.SignedCheckpoint.Code(c)
	codec.List(c, "records", &e.Records, MaxEntryRecords, codeRecord)
}

func (e *LedgerEntry) getTree(id ConsortiumID) merkle.Tree[Digest] {
	e.treeOnce.Do(func() {
		if e.sparse != nil {
			e.tree = merkle.NewTree(e.sparse.subtreeRoots)
			return
		}
		leafHashes := make([]Digest, len(e.Records))
		hashRecords := func(start int) {
			for index := start; index < min(start+recordsPerGoroutine, len(e.Records)); index++ {
				leafHashes[index] = id.HashRecord(e.Records[index])
			}
		}
		var group sync.WaitGroup
		for start := recordsPerGoroutine; start < len(e.Records); start += recordsPerGoroutine {
			group.Go(func() { hashRecords(start) })
		}
		hashRecords(0)
		group.Wait()
		e.tree = merkle.NewTree(leafHashes)
	})
	return e.tree
}

// ComputeRoot returns the Merkle root of the records.
func (e *LedgerEntry) ComputeRoot(id ConsortiumID) Digest { return e.getTree(id).Root() }

// ProveRecord returns the inclusion proof of the record at index.
func (e *LedgerEntry) ProveRecord(id ConsortiumID, index int) Inclusion {
	if e.sparse != nil {
		return Inclusion{Checkpoint: &e.SignedCheckpoint, Index: uint32(index), Path: e.findSparsePath(id, index)}
	}
	return Inclusion{Checkpoint: &e.SignedCheckpoint, Index: uint32(index), Path: e.getTree(id).Path(index)}
}
