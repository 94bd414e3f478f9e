package checkpoint

import (
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// This file lets a seat stop waiting for heights below a final snapshot, which three honest seats have stored.
// The seat goes on computing, and its ledger gets a gap.

// addPrunedHeight skips the heights that more than record.MaxFaultyOwners peers have pruned. Their
// signatures may exist only in archives, so waiting for them could stall this seat forever.
func (c *Collector) addPrunedHeight(peer record.Owner, height uint64) {
	c.prunedHeights[peer] = height
	sorted := c.prunedHeights
	slices.Sort(sorted[:])
	c.skipThrough(sorted[record.OwnerCount-1-record.MaxFaultyOwners])
}

// addProvenSnapshot keeps signed if it is the newest final checkpoint of a snapshot that the seat has yet to
// compute, however far ahead it is. It reports false for an invalid one.
func (c *Collector) addProvenSnapshot(signed *record.SignedCheckpoint) bool {
	checkpoint := &signed.Checkpoint
	if len(signed.Signatures) < record.Quorum || !hasSnapshot(checkpoint) || checkpoint.Epoch != c.manifest.Epoch ||
		checkpoint.Height <= c.computedHeight || c.provenSnapshot != nil && checkpoint.Height <= c.provenSnapshot.Checkpoint.Height {
		return true
	}
	if c.verifier.VerifyCheckpoint(signed) != nil {
		return false
	}
	c.provenSnapshot = new(*signed)
	return true
}

// skipToProvenSnapshot drops the heights below provenSnapshot. The caller may have no room for further pending
// entries, and would then never compute an anchor. The snapshot's own height stays, so that the caller stores it.
func (c *Collector) skipToProvenSnapshot() {
	if proven := c.provenSnapshot; proven != nil && (proven.Checkpoint.Height > c.computedHeight || c.hasEpochEnded) {
		c.base = proven
		c.skipThrough(proven.Checkpoint.Height - 1)
		c.addSignatures(proven)
	}
}
