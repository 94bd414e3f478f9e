package checkpoint

import (
	"sort"

	"github.com/kaldmark-port/tallyport/record"
)

// Absence describes the storage of a seat whose ledger lacks a final height that a peer has requested.
type Absence struct {
	Height uint64
	// PrunedHeight is the end of the pruned range that contains Height, or 0 if Height is in a gap.
	PrunedHeight uint64
	// Snapshot is the checkpoint of the stored snapshot, and Last that of the ledger's last entry. Each may be nil.
	Snapshot, Last *record.SignedCheckpoint
}

// AnswerAbsentHeight returns what lets the peer pass a height whose signatures may exist only in an archive.
//
// Below the stored snapshot, that is an anchor and the pruned height. Above it, no anchor may ever follow: the next
// height can be a snapshot, which the peer signs only after this height. So the seat signs those heights again.
func (c *Collector) AnswerAbsentHeight(absence Absence) *Message {
	message := &Message{Signed: c.signRecentCheckpoints(absence.Height)}
	var snapshotHeight uint64
	if snapshot := absence.Snapshot; snapshot != nil && absence.Height <= snapshot.Checkpoint.Height {
		// A peer that skipped the snapshot's height could not store it, nor accept every block that this seat links.
		snapshotHeight = snapshot.Checkpoint.Height
		message.Signed, message.PrunedHeight = append(message.Signed, *snapshot), min(absence.PrunedHeight, snapshotHeight-1)
	}
	if last := absence.Last; last != nil && last.Checkpoint.Height > snapshotHeight {
		message.Signed = append(message.Signed, *last)
	}
	return message
}

// signRecentCheckpoints signs final heights from firstHeight on. It waits for the end of a replay, at which the
// caller compares the computed checkpoint with its ledger.
func (c *Collector) signRecentCheckpoints(firstHeight uint64) (signed []record.SignedCheckpoint) {
	recent := c.listRecentCheckpoints(firstHeight)
	if !c.signing || c.appliedHeight < c.finalHeight || len(recent) == 0 || recent[0].Height != firstHeight {
		return nil
	}
	for _, checkpoint := range recent {
		if checkpoint.Height > c.finalHeight || len(signed) == maxAncestors {
			break
		}
		signed = append(signed, c.signCheckpoint(checkpoint))
	}
	return signed
}

func (c *Collector) listRecentCheckpoints(firstHeight uint64) []record.Checkpoint {
	recent := c.recentCheckpoints
	return recent[sort.Search(len(recent), func(index int) bool { return recent[index].Height >= firstHeight }):]
}
