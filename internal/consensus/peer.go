package consensus

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// peer is what the core knows about another seat.
type peer struct {
	// round is the highest round that the peer claims to have reached.
	round uint64
	// requestedRound is the first round of the peer's last range request.
	requestedRound   uint64
	firstStoredRound uint64
	baseRound        uint64
	// relayAuthors are the authors whose blocks the peer asked us to relay.
	relayAuthors seatSet
	// newestHeader is the highest verified header of this author, from any source. It survives GC.
	newestHeader *record.SignedBlockHeader
	roundTrip    roundTrip
	// shareQueue is the rest of the overdue history of one of this author's blocks, oldest first.
	shareQueue []*vertex

	// authorBucket is charged for the blocks that this seat signed, whoever sent them.
	authorBucket byteBucket
	// overheadBucket is charged for serving the peer's requests, and for useless blocks that it sent.
	overheadBucket byteBucket
	// restrictedUntil is the end of a restriction of this author.
	restrictedUntil time.Duration
	// restriction is its duration.
	restriction time.Duration
	// floodingUntil is floodMemory after the author last exceeded its restricted rate.
	floodingUntil time.Duration
}

// floodMemory outlasts the pauses of a flooding author's stream.
const floodMemory = 5 * time.Second

// messageCostBytes is the charge for handling a request or verifying a signature.
const messageCostBytes = 8 << 10

// restrictedCostFactor multiplies the bytes of a restricted author. Its empty blocks stay within the rate.
const restrictedCostFactor = 32

// MinRestriction is the duration of an author's first restriction.
const MinRestriction = 20 * time.Second

// RestrictAuthor cuts a peer's byte rate for duration, and links its blocks a round late unless a quorum needs
// them sooner. The application calls it for a peer whose payloads show it to be faulty.
func (c *Core) RestrictAuthor(author record.Owner, duration time.Duration) {
	c.peers[author].restrictedUntil, c.peers[author].restriction = c.now.Monotonic+duration, duration
}

func (c *Core) isRestricted(seat record.Owner) bool {
	return c.now.Monotonic < c.peers[seat].restrictedUntil
}

// chargeAuthor charges seat for byteCount bytes of blocks that it signed. Exceeding the rate
// restarts a restriction, at whose end every seat would share the author's unlinked blocks with all.
// The full rate applies while the log needs restricted peers: at the restricted one, repeated responses
// could arrive faster than they are read.
func (c *Core) chargeAuthor(seat record.Owner, byteCount int) {
	p, now := &c.peers[seat], c.now.Monotonic
	if now >= p.restrictedUntil || c.needsRestrictedPeers() {
		p.authorBucket.charge(now, byteCount)
		return
	}
	p.authorBucket.charge(now, byteCount*restrictedCostFactor)
	if p.authorBucket.isInDebt(now) {
		p.restrictedUntil, p.floodingUntil = now+p.restriction, now+floodMemory
	}
}

// isThrottled reports whether other seats probably pause this author's stream. A restriction alone is no reason to leave its blocks
// out: two such authors would then let the slowest other seat pace every round (journal/slow-fifth-seat.md).
func (p *peer) isThrottled(now time.Duration) bool {
	return now < p.floodingUntil || p.authorBucket.isInDebt(now)
}

func newPeer(limits *Limits) peer {
	return peer{
		roundTrip:      roundTrip{median: initialRoundTrip, spread: initialRoundTrip / spreadFactor},
		authorBucket:   byteBucket{bytesPerSecond: limits.AuthorBytesPerSecond, capacity: 250 * time.Millisecond},
		overheadBucket: byteBucket{bytesPerSecond: limits.OverheadBytesPerSecond, capacity: 250 * time.Millisecond},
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
	return c.findHonestRound(func(other *peer) uint64 { return other.round })
}

func (p *peer) getSignedRound() uint64 {
	if p.newestHeader == nil {
		return 0
	}
	return p.newestHeader.Header.Round
}

// findHonestRound returns the highest value of getRound that at least one honest connected peer reaches.
func (c *Core) findHonestRound(getRound func(*peer) uint64) uint64 {
	var rounds [record.OwnerCount]uint64
	for seat := range c.connected.all() {
		rounds[seat] = getRound(&c.peers[seat])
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
