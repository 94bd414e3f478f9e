package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// term is the first 64 bits of the SHA-256 of what a lookup names. Nobody can aim a collision at
// another owner's term, and a collision costs only time, since lookups compare the records.
type term uint64

// The index maps a term to its postings. A posting is height<<slotBits | slot. The jobs of one
// device share a term in groups of 1<<slotBits sequences, and the slot tells them apart; this makes
// several records cost one Pebble key. Other terms use slot 0.
const (
	slotBits = 6
	slotMask = 1<<slotBits - 1
)

var evidenceTerm = hashTerm('e', 0, 0, "")

func hashTerm(kind byte, owner record.Owner, number uint64, text string) term {
	input := append(make([]byte, 0, 160), kind, byte(owner))
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(input, number), text...))
	return term(binary.BigEndian.Uint64(digest[:]))
}

func hashJobTerm(id record.JobID) term {
	return hashTerm('j', id.Device.Owner, id.Sequence>>slotBits, id.Device.Name)
}

func hashReferenceTerm(deviceOwner record.Owner, text string) term {
	return hashTerm('r', deviceOwner, 0, text)
}

// getJobID returns the job of an assignment, extension or outcome.
func getJobID(item record.Record) (record.JobID, bool) {
	switch item := item.(type) {
	case *record.Assignment:
		return item.Request.JobID, true
	case *record.Extension:
		return item.JobID, true
	case *record.Outcome:
		return item.JobID, true
	}
	return record.JobID{}, false
}

// visitPostings calls visit with each term and posting of entry.
func visitPostings(entry *record.LedgerEntry, visit func(term, uint64)) {
	base := entry.Checkpoint.Height << slotBits
	for _, item := range entry.Records {
		if id, found := getJobID(item); found {
			visit(hashJobTerm(id), base|id.Sequence&slotMask)
		}
		switch item := item.(type) {
		case *record.Assignment:
			if request := &item.Request; request.Reference != "" {
				visit(hashReferenceTerm(request.JobID.Device.Owner, request.Reference), base)
			}
		case *record.Evidence:
			visit(evidenceTerm, base)
		}
	}
}

// A term's bucket is its highest bits, so the buckets are in the order of their terms. This many
// fit in a core's cache and keep the chains short.
const tableBucketBits = 14

func (t term) getBucket() uint64 { return uint64(t) >> (64 - tableBucketBits) }

// postingTable is a hash table of postings. Those hold no pointers for the garbage collector to scan.
type postingTable struct {
	heights RangeSet
	// buckets and postingNode.previous hold an index into nodes plus 1, or 0 for none.
	buckets  [1 << tableBucketBits]uint32
	nodes    []postingNode
	outlines []storedOutline
}

type postingNode struct {
	term     term
	posting  uint64
	previous uint32
}

func (t *postingTable) isFull(maxPostings int) bool { return len(t.nodes) >= maxPostings }

func (t *postingTable) addEntry(entry *record.LedgerEntry, outline []byte) {
	if outline != nil {
		t.outlines = append(t.outlines, storedOutline{entry.Checkpoint.Height, outline})
	}
	t.heights = t.heights.Add(Range{entry.Checkpoint.Height, entry.Checkpoint.Height})
	visitPostings(entry, t.addPosting)
}

func (t *postingTable) addPosting(added term, posting uint64) {
	bucket := &t.buckets[added.getBucket()]
	t.nodes = append(t.nodes, postingNode{added, posting, *bucket})
	*bucket = uint32(len(t.nodes))
}

// estimateBytes estimates the size of the table's Pebble batch.
func (t *postingTable) estimateBytes() int {
	bytes := len(t.nodes) * keyBytes
	for _, outline := range t.outlines {
		bytes += 2*outlineKeyBytes + len(outline.value)
	}
	return bytes
}

// clearTable empties the table and keeps its memory.
func (t *postingTable) clearTable() { *t = postingTable{nodes: t.nodes[:0]} }

func (t *postingTable) appendPostings(postings []uint64, searched term) []uint64 {
	for next := t.buckets[searched.getBucket()]; next > 0; next = t.nodes[next-1].previous {
		if node := &t.nodes[next-1]; node.term == searched {
			postings = append(postings, node.posting)
		}
	}
	return postings
}

// A Pebble key holds a list of postings of one term from one table:
//
//	key:   'p' | term (8) | highest posting (8) | table number (4)
//	value: the distances to the lower postings, as unsigned varints
const (
	postingPrefix  = 'p'
	keyPrefixBytes = 1 + 8
	keyBytes       = keyPrefixBytes + 8 + 4
)

func (t term) appendKeyPrefix(key []byte) []byte {
	return binary.BigEndian.AppendUint64(append(key, postingPrefix), uint64(t))
}

// encodeKeys calls set with each Pebble key and value. Those of postings are in ascending order.
func (t *postingTable) encodeKeys(tableNumber uint32, set func(key, value []byte) error) error {
	for _, outline := range t.outlines {
		if err := set(encodeOutlineKey(outline.height), outline.value); err != nil {
			return err
		}
	}
	var nodes []postingNode
	var key, value []byte
	for _, next := range &t.buckets {
		for nodes = nodes[:0]; next > 0; next = t.nodes[next-1].previous {
			nodes = append(nodes, t.nodes[next-1])
		}
		slices.SortFunc(nodes, func(a, b postingNode) int {
			return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(b.posting, a.posting))
		})
		for index := 0; index < len(nodes); {
			first := nodes[index]
			key = binary.BigEndian.AppendUint64(first.term.appendKeyPrefix(key[:0]), first.posting)
			key, value = binary.BigEndian.AppendUint32(key, tableNumber), value[:0]
			for index++; index < len(nodes) && nodes[index].term == first.term; index++ {
				if distance := nodes[index-1].posting - nodes[index].posting; distance > 0 {
					value = binary.AppendUvarint(value, distance)
				}
			}
			if err := set(key, value); err != nil {
				return err
			}
		}
	}
	return nil
}

// decodePostings appends the postings of one Pebble key, in descending order.
func decodePostings(postings []uint64, key, value []byte) ([]uint64, error) {
	if len(key) != keyBytes {
		return nil, fmt.Errorf("%w: index key has %d bytes, expected %d", errCorrupt, len(key), keyBytes)
	}
	posting := binary.BigEndian.Uint64(key[keyPrefixBytes:])
	postings = append(postings, posting)
	for len(value) > 0 {
		distance, length := binary.Uvarint(value)
		if length <= 0 || distance > posting {
			return nil, fmt.Errorf("%w: index value has an invalid posting", errCorrupt)
		}
		posting, value = posting-distance, value[length:]
		postings = append(postings, posting)
	}
	return postings, nil
}
