package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/record"
)

// The index maps a term to its postings. A posting is height<<slotBits | slot. The jobs of one
// device share a term in groups of 1<<slotBits sequences, and the slot tells them apart; this makes
// several records cost one Pebble key. Other terms use slot 0. No term is a prefix of another.
const (
	slotBits = 6
	slotMask = 1<<slotBits - 1

	termJob       = 'j'
	termReference = 'r'
	termEvidence  = 'e'
)

func appendTextTerm(buffer []byte, kind byte, owner record.Owner, text string) []byte {
	return append(append(buffer, kind, byte(owner), byte(len(text))), text...)
}

func appendJobTerm(buffer []byte, id record.JobID) []byte {
	buffer = appendTextTerm(buffer, termJob, id.Device.Owner, id.Device.Name)
	return binary.AppendUvarint(buffer, id.Sequence>>slotBits)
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

// visitPostings calls visit with each term and posting of entry. The term is valid during the call.
func visitPostings(entry *record.LedgerEntry, visit func(term []byte, posting uint64)) {
	term := make([]byte, 0, 160)
	base := entry.Checkpoint.Height << slotBits
	for _, item := range entry.Records {
		if id, found := getJobID(item); found {
			visit(appendJobTerm(term, id), base|id.Sequence&slotMask)
		}
		switch item := item.(type) {
		case *record.Assignment:
			if request := &item.Request; request.Reference != "" {
				visit(appendTextTerm(term, termReference, request.JobID.Device.Owner, request.Reference), base)
			}
		case *record.Evidence:
			visit(append(term, termEvidence), base)
		}
	}
}

// postingTable holds postings in memory, as one linked list per term.
type postingTable struct {
	heights RangeSet
	// termIndexes maps a term to its index in terms.
	termIndexes map[string]int32
	terms       []tableTerm
	nodes       []postingNode
	termBytes   int
}

type tableTerm struct {
	text string
	// head is the index of the term's newest node.
	head int32
}

type postingNode struct {
	posting uint64
	// next is the index of the term's previous node, or -1.
	next int32
}

// termBytesPerPosting limits the mean length of the terms in a full table.
const termBytesPerPosting = 16

func (t *postingTable) isFull(maxPostings int) bool {
	return len(t.nodes) >= maxPostings || t.termBytes >= termBytesPerPosting*maxPostings
}

func (t *postingTable) addEntry(entry *record.LedgerEntry) {
	if t.termIndexes == nil {
		t.termIndexes = map[string]int32{}
	}
	t.heights = t.heights.Add(Range{entry.Checkpoint.Height, entry.Checkpoint.Height})
	visitPostings(entry, func(term []byte, posting uint64) {
		index, found := t.termIndexes[string(term)]
		if !found {
			index = int32(len(t.terms))
			t.terms = append(t.terms, tableTerm{string(term), -1})
			t.termIndexes[t.terms[index].text] = index
			t.termBytes += len(term)
		}
		t.nodes = append(t.nodes, postingNode{posting, t.terms[index].head})
		t.terms[index].head = int32(len(t.nodes) - 1)
	})
}

// clearTable empties the table and keeps its memory.
func (t *postingTable) clearTable() {
	clear(t.termIndexes)
	clear(t.terms)
	*t = postingTable{termIndexes: t.termIndexes, terms: t.terms[:0], nodes: t.nodes[:0]}
}

func (t *postingTable) appendList(postings []uint64, head int32) []uint64 {
	for ; head >= 0; head = t.nodes[head].next {
		postings = append(postings, t.nodes[head].posting)
	}
	return postings
}

func (t *postingTable) appendPostings(postings []uint64, term []byte) []uint64 {
	if index, found := t.termIndexes[string(term)]; found {
		return t.appendList(postings, t.terms[index].head)
	}
	return postings
}

// A Pebble key is a term, the highest posting of its list and the number of the table that held it.
// The value holds the distances to the lower postings, as unsigned varints.
const keySuffixBytes = 8 + 4

// encodeKeys calls set with each Pebble key and value, in ascending order of key.
func (t *postingTable) encodeKeys(tableNumber uint32, set func(key, value []byte) error) error {
	terms := slices.Clone(t.terms)
	slices.SortFunc(terms, func(a, b tableTerm) int { return strings.Compare(a.text, b.text) })
	var postings []uint64
	var key, value []byte
	for _, term := range terms {
		postings = t.appendList(postings[:0], term.head)
		slices.Sort(postings)
		postings = slices.Compact(postings)
		key = binary.BigEndian.AppendUint64(append(key[:0], term.text...), postings[len(postings)-1])
		key = binary.BigEndian.AppendUint32(key, tableNumber)
		value = value[:0]
		for index := len(postings) - 1; index > 0; index-- {
			value = binary.AppendUvarint(value, postings[index]-postings[index-1])
		}
		if err := set(key, value); err != nil {
			return err
		}
	}
	return nil
}

// decodePostings appends the postings of one Pebble key, in descending order.
func decodePostings(postings []uint64, key, value []byte) ([]uint64, error) {
	if len(key) <= keySuffixBytes {
		return nil, fmt.Errorf("%w: index key has only %d bytes", errCorrupt, len(key))
	}
	posting := binary.BigEndian.Uint64(key[len(key)-keySuffixBytes:])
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
