package consensus

import (
	"fmt"
	"slices"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A response ends after targetResponseBytes, and a range also after maxRangeRounds. No request is
	// refused for its size: the peer asks again for the rest.
	targetResponseBytes = 2 << 20
	maxRangeRounds      = roundCeiling / 2
)

// Read is a peer's request for blocks that only the WAL holds.
type Read struct {
	Peer record.Owner

	manifest *manifest.Manifest
	// Own blocks above syncedRound may be in the WAL without being synced, so they are left out.
	owner       record.Owner
	syncedRound uint64
	// response has the requested references, or else the requested first round.
	response  Message
	lastRound uint64
}

// Serve builds the response. readRound returns the Encoding of every WAL block of one round, or
// none if it is pruned. Serve does not use the core, so it may run on any goroutine.
func (r *Read) Serve(readRound func(round uint64) ([][]byte, error)) (Envelope, error) {
	response := r.response
	// byteCount is what was read, not what is sent, so that invented references cost no more than others.
	byteCount := 0
	appendRound := func(round uint64, isRequested func(record.BlockReference) bool) error {
		encodings, err := readRound(round)
		for _, encoding := range encodings {
			block, err := DecodeStoredBlock(r.manifest, encoding)
			if err != nil {
				return err
			}
			isUnsynced := block.Reference.Author == r.owner && round > r.syncedRound
			byteCount += len(encoding)
			fits := byteCount < MaxMessageBytes-MaxBlockBytes && len(response.encodings) < maxMessageBlocks
			if isRequested(block.Reference) && !isUnsynced && fits {
				response.encodings = append(response.encodings, encoding)
			}
		}
		return err
	}
	var err error
	if response.Kind == KindRangeResponse {
		for ; response.nextRound <= r.lastRound && byteCount < targetResponseBytes && err == nil; response.nextRound++ {
			err = appendRound(response.nextRound, func(record.BlockReference) bool { return true })
		}
	}
	for _, requested := range response.references {
		if previousCount := len(response.encodings); byteCount < targetResponseBytes && err == nil {
			err = appendRound(requested.Round, func(stored record.BlockReference) bool {
				return stored == requested && len(response.encodings) == previousCount
			})
		}
	}
	if err != nil {
		return Envelope{}, fmt.Errorf("reading blocks for seat %d: %w", r.Peer, err)
	}
	return Envelope{To: r.Peer, Kind: response.Kind, Body: response.encode()}, nil
}

// queueRead charges the peer for a full response, whose size is not known yet.
func (c *Core) queueRead(source record.Owner, response Message, lastRound uint64) {
	c.peers[source].overheadBucket.charge(c.now.Monotonic, targetResponseBytes)
	c.output.Reads = append(c.output.Reads, Read{
		Peer: source, manifest: c.config.Manifest, owner: c.config.Owner, syncedRound: c.recovery.GetOwnRound(),
		response: response, lastRound: lastRound,
	})
}

func (c *Core) serveRange(source record.Owner, firstRound uint64) {
	response := Message{Kind: KindRangeResponse, firstStoredRound: c.firstStoredRound, firstRound: firstRound, nextRound: firstRound}
	if firstRound < c.firstStoredRound || firstRound > c.dag.getHighestRound() {
		c.sendMessage(newSeatSet(source), &response)
		return
	}
	c.queueRead(source, response, min(firstRound+maxRangeRounds-1, c.dag.getHighestRound()))
}

func (c *Core) serveFetch(source record.Owner, references []record.BlockReference) {
	var encodings [][]byte
	var stored []record.BlockReference
	byteCount := 0
	for _, reference := range references {
		held := c.dag.vertices[reference]
		switch {
		case held != nil && held.block != nil && byteCount < targetResponseBytes:
			encodings = append(encodings, held.block.Encoding)
			byteCount += len(held.block.Encoding)
		case c.dag.isResolved(reference) && reference.Round >= c.firstStoredRound && !slices.Contains(stored, reference):
			stored = append(stored, reference)
		}
	}
	if len(encodings) > 0 {
		c.peers[source].overheadBucket.charge(c.now.Monotonic, byteCount)
		c.sendMessage(newSeatSet(source), &Message{Kind: KindFetchResponse, encodings: encodings})
	}
	if len(stored) > 0 {
		c.queueRead(source, Message{Kind: KindFetchResponse, references: stored}, 0)
	}
}

// relayBlock forwards a block from its author's stream to the peers that asked for that author's
// blocks. They then hold it before our block that links it, and need no fetch on the critical path.
func (c *Core) relayBlock(block *Block) {
	author := block.Reference.Author
	recipients := c.selectPeers(func(other *peer) bool { return other.relayAuthors.contains(author) }) &^ newSeatSet(author)
	if recipients != 0 && !c.isRestricted(author) {
		c.stats.RelayedBlocks += uint64(recipients.count())
		c.sendMessage(recipients, &Message{Kind: KindFetchResponse, encodings: [][]byte{block.Encoding}})
	}
}
