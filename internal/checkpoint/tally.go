package checkpoint

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// tally holds the verified signatures for one height.
type tally struct {
	// entry is nil until this seat has computed the height.
	entry   *record.LedgerEntry
	addedAt time.Duration
	// minSyncedHeight is the height through which the ledger must be durable before this seat signs the entry.
	minSyncedHeight uint64
	// signed holds one checkpoint per seat, with that seat's signature alone.
	signed      [record.OwnerCount]*record.SignedCheckpoint
	equivocated [record.OwnerCount]bool
}

func (t *tally) countSignatures(checkpoint *record.Checkpoint) int {
	count := 0
	for _, signed := range t.signed {
		if signed != nil && signed.Checkpoint == *checkpoint {
			count++
		}
	}
	return count
}

// findQuorum returns the checkpoint that record.Quorum seats signed, with exactly that many signatures.
func (t *tally) findQuorum() (record.SignedCheckpoint, bool) {
	for _, candidate := range t.signed[:record.OwnerCount-record.Quorum+1] {
		if candidate == nil || t.countSignatures(&candidate.Checkpoint) < record.Quorum {
			continue
		}
		final := record.SignedCheckpoint{Checkpoint: candidate.Checkpoint, Signatures: make([]record.SeatSignature, 0, record.Quorum)}
		for _, signed := range t.signed {
			if signed != nil && signed.Checkpoint == final.Checkpoint && len(final.Signatures) < record.Quorum {
				final.Signatures = append(final.Signatures, signed.Signatures[0])
			}
		}
		return final, true
	}
	return record.SignedCheckpoint{}, false
}

func (t *tally) isComputed(checkpoint *record.Checkpoint) bool {
	return t.entry != nil && t.entry.Checkpoint == *checkpoint
}

// needsSignature reports whether seat's signature over checkpoint is worth verifying. It is true at
// most three times per seat, which bounds what a liar's valid signatures can cost.
func (t *tally) needsSignature(checkpoint *record.Checkpoint, seat record.Owner) bool {
	stored := t.signed[seat]
	if stored == nil {
		return t.countSignatures(checkpoint) < record.Quorum
	}
	return stored.Checkpoint != *checkpoint && (!t.equivocated[seat] || t.isComputed(checkpoint))
}

// addSignature stores a verified signature, and returns evidence for a seat's first equivocation.
// Of two signatures by one seat it keeps the one over the computed checkpoint.
func (t *tally) addSignature(signed *record.SignedCheckpoint) *record.Evidence {
	seat := signed.Signatures[0].Seat
	stored := t.signed[seat]
	if stored == nil || t.isComputed(&signed.Checkpoint) {
		t.signed[seat] = signed
	}
	if stored == nil || t.equivocated[seat] {
		return nil
	}
	t.equivocated[seat] = true
	return &record.Evidence{Kind: record.EvidenceConflictingCheckpoints, Accused: seat, Checkpoints: []record.SignedCheckpoint{*stored, *signed}}
}
