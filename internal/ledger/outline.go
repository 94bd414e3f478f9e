package ledger

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldmark-port/tallyport/record"
)

// The index also holds the outline of each large entry, for record.LedgerEntry.DecodeSparse. A scan decodes an entry
// without one in full. Any segment may come from another owner, so an outline applies only to the bytes whose GMAC it
// holds, under a key of its own that never leaves the index.
//
//	key:   'o' | height (8)
//	value: GMAC key (16) | GMAC (16) | outline
const (
	outlinePrefix      = 'o'
	outlineKeyBytes    = 1 + 8
	macKeyBytes        = 16
	outlineHeaderBytes = macKeyBytes + 16
)

// storedOutline is the value for the entry at height.
type storedOutline struct {
	height uint64
	value  []byte
}

func encodeOutlineKey(height uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{outlinePrefix}, height)
}

var zeroNonce [12]byte

func newMAC(key []byte) cipher.AEAD {
	// Both fail only for another size of key or block.
	block, _ := aes.NewCipher(key)
	mac, _ := cipher.NewGCM(block)
	return mac
}

// entryEncoder reuses its buffers. It is not safe for concurrent use.
type entryEncoder struct{ encoded, outline []byte }

// encodeEntry returns the bytes of entry, which are valid until the next call, and the value of its outline, or nil if
// that would save nothing.
func (e *entryEncoder) encodeEntry(id record.ConsortiumID, entry *record.LedgerEntry) (encoded, value []byte) {
	encoded, e.outline = entry.AppendWithOutline(id, e.encoded[:0], e.outline[:0])
	if cap(encoded) <= maxBlockBytes {
		e.encoded = encoded
	}
	if len(entry.Records) <= record.SubtreeRecords {
		return encoded, nil
	}
	value = make([]byte, macKeyBytes, outlineHeaderBytes+len(e.outline))
	rand.Read(value)
	return encoded, append(newMAC(value).Seal(value, zeroNonce[:], nil, encoded), e.outline...)
}

// openOutline returns the outline in value, or nil if that is not for encoded.
func openOutline(value, encoded []byte) []byte {
	if len(value) < outlineHeaderBytes {
		return nil
	} else if _, err := newMAC(value[:macKeyBytes]).Open(nil, zeroNonce[:], value[macKeyBytes:outlineHeaderBytes], encoded); err != nil {
		return nil
	}
	return value[outlineHeaderBytes:]
}

// findOutlines returns a value for each of heights, which is nil if the index lacks it or cannot be read.
func (x *index) findOutlines(heights Range) [][]byte {
	values := make([][]byte, heights.Last-heights.First+1)
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.store != nil {
		_ = x.store.readOutlines(heights, values) // The store reports its corruption itself.
	}
	for _, table := range []*postingTable{x.frozen, x.active} {
		if !table.heights.overlaps(heights) {
			continue
		}
		for _, outline := range table.outlines {
			if heights.Contains(outline.height) {
				values[outline.height-heights.First] = outline.value
			}
		}
	}
	return values
}

func (s *store) readOutlines(heights Range, values [][]byte) error {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: encodeOutlineKey(heights.First), UpperBound: encodeOutlineKey(heights.Last + 1)})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && len(iterator.Key()) == outlineKeyBytes; valid = iterator.Next() {
		values[binary.BigEndian.Uint64(iterator.Key()[1:])-heights.First] = slices.Clone(iterator.Value())
	}
	return iterator.Close()
}

// deleteOutlines deletes those of heights.
func (s *store) deleteOutlines(heights RangeSet) (err error) {
	batch := s.db.NewBatch()
	defer batch.Close()
	for _, next := range heights {
		err = errors.Join(err, batch.DeleteRange(encodeOutlineKey(next.First), encodeOutlineKey(next.Last+1), nil))
	}
	if err != nil || batch.Empty() {
		return err
	}
	return s.commitBatch(batch)
}
