package consensus

import "github.com/kaldmark-port/tallyport/record"

const (
	// maxSponsoredTwins is how many twins of one author and round a peer may sponsor. An honest peer
	// sponsors one, and another if it has lost its disk meanwhile.
	maxSponsoredTwins = 2
	// maxProvenTwins is twice what the honest seats together accept from the faulty ones between restarts.
	// It is needed below an honest holder's base round, where that holder has checked nothing.
	maxProvenTwins = 2 * record.Quorum * (1 + record.MaxFaultyOwners*maxSponsoredTwins)
)

// twinCounts counts the twins of one author and round that the seat has kept since its start.
type twinCounts struct {
	sponsored [sponsorCount]uint32
	// stalled counts those kept only because of a stall, by signer.
	stalled [record.OwnerCount]uint32
}

// admitTwin reports whether a twin is kept, and counts it. isAwaited means that a pending block links it.
//
// Unless it is proven, it counts against the peer that sent it, which must have it as its first block of
// that author and round. The author itself is faulty, so its word counts only if the log may need it.
//
// No refusal is final. Restarts and lost disks change what peers hold, so in a stall each signer has a
// further allowance, which grows until it covers the history of an honest signer's block. The author has a smaller one for
// the twins that it sends itself: it may be correct again, and a wiped seat's fence may need its blocks.
func (c *Core) admitTwin(arrived arrival, holders holderSet, isAwaited bool) bool {
	key := getAuthorRound(arrived.block.Reference)
	counts := c.pending.twinCounts[key]
	takeAllowance := func(count *uint32, maxCount int, counter *uint64) bool {
		if int(*count) >= maxCount {
			return false
		}
		*count++
		*counter++
		c.stats.Twins++
		c.pending.twinCounts[key] = counts
		return true
	}
	isSponsored := arrived.isSourcesFirst
	if arrived.source == key.author {
		isSponsored = isAwaited || c.isStalled()
	}
	stallLevel := c.getStallLevel()
	if holders.all.hasHonestSeat() {
		// This grows faster than what the honest seats together admit in a stall, so one stall causes no longer one.
		if takeAllowance(&counts.sponsored[provenSponsor], maxProvenTwins*(1+stallLevel)*(1+stallLevel), &c.stats.ProvenTwins) {
			return true
		}
	} else if isSponsored && takeAllowance(&counts.sponsored[arrived.source], maxSponsoredTwins, &c.stats.SponsoredTwins) {
		return true
	}
	for signer := range (holders.signers &^ newSeatSet(key.author)).all() {
		if takeAllowance(&counts.stalled[signer], maxSponsoredTwins*stallLevel, &c.stats.StallTwins) {
			return true
		}
	}
	if arrived.source == key.author && takeAllowance(&counts.stalled[key.author], stallLevel, &c.stats.StallTwins) {
		return true
	}
	c.stats.DroppedTwins++
	return false
}
