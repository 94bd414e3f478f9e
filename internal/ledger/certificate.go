package ledger

import (
	"bytes"
	"fmt"

	"github.com/kaldmark-port/tallyport/record"
)

// BuildCertificate returns the certificate of the outcome at recordIndex in entry. If request is
// nil, it is looked up, which costs far more than the rest. The error is an ErrNotFound if the
// request or a vote is at a height that the ledger lacks.
func (l *Ledger) BuildCertificate(entry *record.LedgerEntry, recordIndex int, request *record.Request) (*record.Certificate, error) {
	outcome, ok := entry.Records[recordIndex].(*record.Outcome)
	if !ok {
		return nil, fmt.Errorf("record %d at height %d is not an outcome", recordIndex, entry.Checkpoint.Height)
	}
	if request == nil {
		records, err := l.findJobRecords(outcome.JobID)
		if err != nil {
			return nil, err
		}
		request = &records.assignment.entry.Records[records.assignment.index].(*record.Assignment).Request
	}
	built := &record.Certificate{Request: *request}
	built.Outcome = record.Proven[*record.Outcome]{Record: outcome, Inclusion: entry.ProveRecord(l.directory.consortium, recordIndex)}
	if len(outcome.Votes) > 0 {
		built.Votes = make([]record.SignedVote, len(outcome.Votes))
	}
	for index, reference := range outcome.Votes {
		var err error
		holder := entry
		if reference.Height != entry.Checkpoint.Height {
			if holder, err = l.ReadEntry(reference.Height); err != nil {
				return nil, err
			}
		}
		built.Votes[index], err = l.proveVote(holder, reference.Worker.Owner, &outcome.RequestDigest, func(vote *record.Vote) bool {
			return vote.Worker == reference.Worker && bytes.Equal(vote.Output, outcome.Output)
		})
		if err != nil {
			return nil, err
		}
	}
	return built, nil
}

// FindSignedVote returns the first vote of workerOwner for requestDigest at height.
func (l *Ledger) FindSignedVote(height uint64, workerOwner record.Owner, requestDigest record.Digest) (record.SignedVote, error) {
	entry, err := l.ReadEntry(height)
	if err != nil {
		return record.SignedVote{}, err
	}
	return l.proveVote(entry, workerOwner, &requestDigest, func(*record.Vote) bool { return true })
}

func (l *Ledger) proveVote(entry *record.LedgerEntry, workerOwner record.Owner, requestDigest *record.Digest, match func(*record.Vote) bool) (record.SignedVote, error) {
	for _, item := range entry.Records {
		batch, ok := item.(*record.VoteBatch)
		if !ok || batch.Header.Owner != workerOwner {
			continue
		}
		for index := range batch.Votes {
			if vote := &batch.Votes[index]; vote.RequestDigest == *requestDigest && match(vote) {
				return batch.ProveVote(l.directory.consortium, index), nil
			}
		}
	}
	return record.SignedVote{}, fmt.Errorf("vote of owner %d for request %s at height %d: %w", workerOwner, *requestDigest, entry.Checkpoint.Height, ErrNotFound)
}
