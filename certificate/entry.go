package certificate

import (
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// VerifyVoteBatch checks that the batch's owner signed exactly its votes, and only for its own workers.
func (v *Verifier) VerifyVoteBatch(batch *record.VoteBatch) error {
	if int(batch.Header.VoteCount) != len(batch.Votes) || batch.Header.VotesRoot != batch.ComputeRoot(v.id) {
		return errors.New("votes do not match their batch header")
	}
	for index := range batch.Votes {
		if batch.Votes[index].Worker.Owner != batch.Header.Owner {
			return fmt.Errorf("vote %d names a worker of another owner", index)
		}
	}
	return v.verifyVoteBatchHeader(&batch.SignedVoteBatchHeader)
}

// VerifyEntry checks every byte of a ledger entry against its checkpoint's signatures. An entry that ends
// its epoch makes the next epoch known.
func (v *Verifier) VerifyEntry(entry *record.LedgerEntry) error {
	if err := v.VerifyCheckpoint(&entry.SignedCheckpoint); err != nil {
		return err
	}
	if int(entry.Checkpoint.RecordCount) != len(entry.Records) || entry.Checkpoint.RecordsRoot != entry.ComputeRoot(v.id) {
		return errors.New("records do not match their checkpoint")
	}
	for index, item := range entry.Records {
		if batch, ok := item.(*record.VoteBatch); ok {
			if err := v.VerifyVoteBatch(batch); err != nil {
				return fmt.Errorf("record %d: %w", index, err)
			}
		}
	}
	if entry.EndsEpoch() {
		return v.AddEpochProof(entry.GetNextEpoch(), codec.Append(nil, entry.ProveEpoch(v.id)))
	}
	return nil
}
