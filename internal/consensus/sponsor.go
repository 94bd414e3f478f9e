package consensus

import "github.com/kaldmark-port/tallyport/record"

// This file decides on whose account a block is stored.
//
// The holders of a block are the seats that signed it, signed a descendant, or sent either in a fetch
// response. An honest holder has the block in its DAG. A block with three holders is proven: one of them
// is honest, so it once fitted some honest seat's limits, and it counts against no seat. Any other block
// counts against its sponsor: the holder that is not its author, or else the author. So a faulty seat can
// charge an honest one only for blocks that the honest one stores itself.

// holderSet holds the holders of a block.
type holderSet struct {
	all seatSet
	// signers signed the block or a descendant, so they have it in the history of a block of their own.
	signers seatSet
}

func newSigner(author record.Owner) holderSet {
	return holderSet{newSeatSet(author), newSeatSet(author)}
}

// add reports whether the set has grown.
func (s *holderSet) add(other holderSet) bool {
	previous := *s
	*s = holderSet{s.all | other.all, s.signers | other.signers}
	return *s != previous
}

// sponsor is a seat, or provenSponsor.
type sponsor uint8

const (
	provenSponsor sponsor = record.OwnerCount
	sponsorCount          = record.OwnerCount + 1
)

// stallDuration is the time without a new round after which the limits on twins and accounts give way.
const stallDuration = 2 * idleHeartbeat

// lowDiskFactor exceeds what two faulty seats can make an honest one link outside a stall.
const lowDiskFactor = 4

func findSponsor(author record.Owner, holders seatSet) sponsor {
	if holders.hasHonestSeat() {
		return provenSponsor
	}
	return sponsor((holders | newSeatSet(author)).findNext(author))
}

// accounts holds the cost of the DAG's payloads that no commit has delivered, by author and sponsor.
type accounts [record.OwnerCount][sponsorCount]int

func (a *accounts) sumBytes(author record.Owner) (total int) {
	for _, costBytes := range a[author] {
		total += costBytes
	}
	return total
}

func (a *accounts) charge(stored *vertex) {
	stored.sponsor, stored.costBytes = findSponsor(stored.reference.Author, stored.holders), stored.payloadBytes
	a[stored.reference.Author][stored.sponsor] += stored.costBytes
}

func (a *accounts) release(stored *vertex) {
	a[stored.reference.Author][stored.sponsor] -= stored.costBytes
	stored.costBytes = 0
}

// isAccountFull reports whether the account for author's blocks with holders takes no further payload.
// Another sponsor has twice the author's own limit, from which an honest one stops linking that author.
func (c *Core) isAccountFull(author record.Owner, holders seatSet) bool {
	account, maxBytes := findSponsor(author, holders), c.config.Limits.getAuthorBytes()
	if account != sponsor(author) {
		maxBytes *= 2
	}
	return account != provenSponsor && c.accounts[author][account] > maxBytes
}

// SetDiskLow says whether the WAL's disk is nearly full. The seat then stores at most lowDiskFactor times an author's
// limit, on all accounts together. It may lack a block that it needs as a result, but a full disk would stop it.
func (c *Core) SetDiskLow(isLow bool) { c.isDiskLow = isLow }

// canStorePayload reports whether a block's payload is worth its disk space now. The accounts only keep
// junk out of a running log. They give way when the seat may need the block, since the number of blocks
// in each round is bounded without them.
func (c *Core) canStorePayload(reference record.BlockReference, holders seatSet) bool {
	if c.isDiskLow && c.accounts.sumBytes(reference.Author) >= lowDiskFactor*c.config.Limits.getAuthorBytes() {
		return false
	}
	if !c.isAccountFull(reference.Author, holders) {
		return true
	}
	isPassedRound := reference.Round >= c.dag.quorumRound && reference.Round < c.getFrontierRound()
	return isPassedRound || c.isStalled()
}

// isStalled reports whether the rounds stand still although a quorum of seats is connected.
func (c *Core) isStalled() bool { return c.getStallLevel() > 0 }

// getStallLevel returns 0 without a stall, 1 at its start, and 1 more each time that its duration doubles.
func (c *Core) getStallLevel() int {
	if !(c.connected | newSeatSet(c.config.Owner)).isQuorum() {
		return 0
	}
	return countDoublings(c.now.Monotonic-c.usableRoundTime, stallDuration)
}
