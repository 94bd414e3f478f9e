package executor

import (
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

// EndStoppedEpoch returns the step that enacts signed in a log whose seats have all stopped under earlier rules.
// entries are all final ones above the state, and last is a commit without blocks. signed must replace no owner.
// Only the holder of all seats' keys and data can know that no other entry exists at that height.
func (e *Executor) EndStoppedEpoch(entries []*record.LedgerEntry, signed *record.SignedAmendment, last *consensus.Commit) (Step, error) {
	for _, entry := range entries {
		if entry.Checkpoint.PreviousDigest != e.checkpointDigest || entry.EndsEpoch() {
			return Step{}, fmt.Errorf("the entry after height %d is missing, or ends the epoch", e.height)
		}
		e.height, e.checkpointDigest = entry.Checkpoint.Height, e.manifest.ID().Hash(&entry.Checkpoint)
	}
	next, err := e.CheckAmendment(signed, last.WallTimeMs)
	if err == nil {
		err = e.scheduler.AdoptEntries(entries)
	}
	if err != nil {
		return Step{}, err
	}
	e.amendments.accepted = signed
	e.setNextManifest(next)
	return e.Apply(last), nil
}
