package consensus

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// peer is what the core knows about another seat.
type peer struct {
	// round is the highest round that the peer claims to have reached.
	round            uint64
	firstStoredRound uint64
	// relayAuthors are the authors whose blocks the peer asked us to relay.
	relayAuthors seatSet
	// newestHeader is the highest verified header of this author, from any source. It survives GC.
	newestHeader *record.SignedBlockHeader

	// authorBucket is charged for the blocks that this seat signed, whoever sent them.
	authorBucket byteBucket
	// overheadBucket is charged for serving the peer's requests, and for useless blocks that it sent.
	overheadBucket byteBucket
	// twinBucket is charged for the twins that the peer sent, which bounds a flood of twins that
	// reference each other.
	twinBucket byteBucket
}

// messageCostBytes is the charge for handling a request or verifying a signature.
const messageCostBytes = 8 << 10

func newPeer(authorBytesPerSecond int64) peer {
	return peer{
		authorBucket:   byteBucket{bytesPerSecond: authorBytesPerSecond, capacity: 250 * time.Millisecond},
		overheadBucket: byteBucket{bytesPerSecond: 4 * max(authorBytesPerSecond, DefaultAuthorBytesPerSecond), capacity: 250 * time.Millisecond},
		twinBucket:     byteBucket{bytesPerSecond: 4 << 20, capacity: 2 * time.Second},
	}
}

// selectPeers returns the connected peers that isSelected accepts.
func (c *Core) selectPeers(isSelected func(*peer) bool) (selected seatSet) {
	for seat := range c.connected.all() {
		if isSelected(&c.peers[seat]) {
			selected.add(seat)
		}
	}
	return selected
}

// getFrontierRound returns a round that at least one honest connected peer has reached.
func (c *Core) getFrontierRound() uint64 {
	var rounds [record.OwnerCount]uint64
	for seat := range c.connected.all() {
		rounds[seat] = c.peers[seat].round
	}
	slices.Sort(rounds[:])
	return rounds[record.OwnerCount-1-record.MaxFaultyOwners]
}

// sendMessage queues message for the connected members of recipients.
func (c *Core) sendMessage(recipients seatSet, message *Message) {
	if recipients &= c.connected; recipients == 0 {
		return
	}
	body := message.encode()
	// Starting after the own seat keeps any one peer from always being served last.
	for seat := c.config.Owner; recipients != 0; recipients.remove(seat) {
		seat = recipients.findNext(seat)
		c.output.Messages = append(c.output.Messages, Envelope{To: seat, Kind: message.Kind, Body: body})
	}
}
