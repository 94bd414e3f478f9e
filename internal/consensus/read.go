package consensus

import (
	"fmt"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// BlockStore reads stored blocks.
type BlockStore interface {
	// ListBlocks returns the blocks of round. Twins are in the order of Output.Append.
	ListBlocks(round uint64) []record.BlockReference
	// ReadBlock returns the Encoding of a block, or nil if the store lacks it.
	ReadBlock(reference record.BlockReference) ([]byte, error)
}

// Read is a response whose blocks are still to be read. No request is refused for its size, and no block
// depends on the size of others: the response has at least the first block or round, and the peer asks
// again for the rest.
type Read struct {
	Peer record.Owner

	// Own blocks above syncedRound may be in the WAL without being synced, so they are left out.
	owner       record.Owner
	syncedRound uint64
	maxBytes    int
	// response has the requested references, or else the requested first round.
	response  Message
	lastRound uint64
	byteCount int
}

// Serve builds the response, and may be called once. It does not use the core, so it may run on any goroutine.
func (r *Read) Serve(store BlockStore) (Envelope, error) {
	if err := r.readBlocks(store); err != nil {
		return Envelope{}, fmt.Errorf("reading blocks for seat %d: %w", r.Peer, err)
	}
	return Envelope{To: r.Peer, Kind: r.response.Kind, Body: r.response.encode()}, nil
}

func (r *Read) readBlocks(store BlockStore) error {
	if r.response.Kind == KindRangeResponse {
		return r.readRange(store)
	}
	response := &r.response
	for ; len(response.references) > 0 && r.byteCount < r.maxBytes; response.references = response.references[1:] {
		reference, index := response.references[0], len(response.encodings)
		if err := r.appendBlock(store, reference); err != nil {
			return err
		}
		if len(response.encodings) > index && !slices.Contains(listFirstBlocks(store, reference.Round), reference) {
			response.twinMask |= 1 << index
		}
	}
	return nil
}

// readRange leaves out twins. The peer fetches those that other blocks link.
func (r *Read) readRange(store BlockStore) error {
	for round := r.response.firstRound; round <= r.lastRound && r.byteCount < r.maxBytes; round++ {
		for _, reference := range listFirstBlocks(store, round) {
			if err := r.appendBlock(store, reference); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Read) appendBlock(store BlockStore, reference record.BlockReference) error {
	if reference.Author == r.owner && reference.Round > r.syncedRound {
		return nil
	}
	encoding, err := store.ReadBlock(reference)
	if encoding != nil {
		r.response.encodings = append(r.response.encodings, encoding)
		r.byteCount += len(encoding)
	}
	return err
}

// listFirstBlocks returns the first stored block of each author in round.
func listFirstBlocks(store BlockStore, round uint64) (references []record.BlockReference) {
	var authors seatSet
	for _, reference := range store.ListBlocks(round) {
		if !authors.contains(reference.Author) {
			authors.add(reference.Author)
			references = append(references, reference)
		}
	}
	return references
}
