package checkpoint

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// Tick asks the peers for the signatures of an overdue checkpoint. Call it at least every 100 ms.
func (c *Collector) Tick(now time.Duration) {
	addedAt, pending := c.GetOldestPendingTime()
	if !pending || now < addedAt+requestInterval || now < c.nextRequestAt {
		return
	}
	c.nextRequestAt = now + requestInterval
	if now >= addedAt+skipTimeout {
		c.skipToProvenSnapshot()
	}
	c.signSupersededSnapshots()
	request := &Message{RequestHeight: c.finalHeight + 1}
	request.Anchor, request.Ancestors = c.findAnchor()
	c.output.Broadcasts = append(c.output.Broadcasts, request)
}

// continueRequest asks peer for the next heights at once, if its answer was full and not behind those of other peers.
func (c *Collector) continueRequest(peer record.Owner, answer *Message, previousFinalHeight uint64) {
	if len(answer.Signed) < MaxMessageCheckpoints || c.finalHeight == c.computedHeight {
		return
	}
	if lastHeight := answer.Signed[MaxMessageCheckpoints-1].Checkpoint.Height; previousFinalHeight <= lastHeight && lastHeight <= c.finalHeight {
		c.output.Sends = append(c.output.Sends, Send{peer, &Message{RequestHeight: c.finalHeight + 1}})
	}
}

// signSupersededSnapshots signs the unsigned snapshots below one that an honest seat has signed, since they are
// already final. An idle log has no other heights, so no anchor could otherwise descend past maxAncestors of them.
// It must not wait for that snapshot's quorum, which may need this seat's signature.
func (c *Collector) signSupersededSnapshots() {
	for index, height := range slices.Backward(c.unsignedHeights) {
		if current := c.tallies[height]; current.countSignatures(&current.entry.Checkpoint) > record.MaxFaultyOwners {
			for _, supersededHeight := range c.unsignedHeights[:index] {
				c.broadcastSignature(c.tallies[supersededHeight])
			}
			c.unsignedHeights = c.unsignedHeights[index:]
			c.finalizeEntries()
			return
		}
	}
}

// findAnchor returns the lowest pending checkpoint that has a quorum, and those just below it.
func (c *Collector) findAnchor() (*record.SignedCheckpoint, []record.Checkpoint) {
	for height := c.finalHeight + 2; height <= c.computedHeight; height++ {
		anchor, found := c.tallies[height].findQuorum()
		if !found {
			continue
		}
		var ancestors []record.Checkpoint
		for below := height - 1; below > c.finalHeight && len(ancestors) < maxAncestors; below-- {
			ancestors = append(ancestors, c.tallies[below].entry.Checkpoint)
		}
		return &anchor, ancestors
	}
	return nil, nil
}

// answerRequest sends peer what this seat has or may sign, and reports false for an invalid anchor.
func (c *Collector) answerRequest(peer record.Owner, request *Message) bool {
	first := request.RequestHeight
	var own []record.SignedCheckpoint
	for height := max(first, c.finalHeight+1); height <= c.computedHeight && len(own) < MaxMessageCheckpoints; height++ {
		if signed := c.tallies[height].signed[c.self]; signed != nil {
			own = append(own, *signed)
		}
	}
	c.sendSigned(peer, own)
	c.resendAncestorSignatures(peer, request)
	if c.base != nil && first <= c.base.Checkpoint.Height {
		c.sendSigned(peer, []record.SignedCheckpoint{*c.base})
	}
	return !c.signing || first > c.finalHeight || request.Anchor == nil || c.signAncestors(peer, request)
}

// resendAncestorSignatures repeats this seat's signatures for the pending heights among the request's ancestors.
// The peer's anchor descends only to a height with a quorum, which may be far above the requested one.
func (c *Collector) resendAncestorSignatures(peer record.Owner, request *Message) {
	var own []record.SignedCheckpoint
	for _, ancestor := range request.Ancestors {
		if current := c.tallies[ancestor.Height]; current != nil && current.signed[c.self] != nil {
			own = append(own, *current.signed[c.self])
		}
	}
	c.sendSigned(peer, own)
}

// signAncestors signs the checkpoints that a hash chain links to the request's anchor. The ledger may
// lack any height up to finalHeight: a snapshot skipped it, or it was pruned.
func (c *Collector) signAncestors(peer record.Owner, request *Message) bool {
	// The keys of an earlier epoch may have leaked.
	if request.Anchor.Checkpoint.Epoch != c.manifest.Epoch || c.verifier.VerifyCheckpoint(request.Anchor) != nil {
		return false
	}
	var signed []record.SignedCheckpoint
	expectedDigest := request.Anchor.Checkpoint.PreviousDigest
	for _, ancestor := range request.Ancestors {
		if c.manifest.ID().Hash(&ancestor) != expectedDigest {
			return false
		}
		expectedDigest = ancestor.PreviousDigest
		if ancestor.Epoch == c.manifest.Epoch && ancestor.Height > c.signedHeight && ancestor.Height <= min(c.finalHeight, c.appliedHeight) {
			signed = append(signed, c.signCheckpoint(ancestor))
		}
	}
	c.sendSigned(peer, signed)
	return true
}

func (c *Collector) sendSigned(peer record.Owner, signed []record.SignedCheckpoint) {
	if len(signed) > 0 {
		c.output.Sends = append(c.output.Sends, Send{peer, &Message{Signed: signed}})
	}
}
