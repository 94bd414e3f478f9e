package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/kaldmark-port/tallyport/record"
)

// ProveOutcome returns the certificate of the outcome at recordIndex in entry, which was already appended,
// without its request. Finding that would cost far more than the rest. The error is an ErrNotFound if a vote
// is at a height that the ledger lacks.
func (l *Ledger) ProveOutcome(entry *record.LedgerEntry, recordIndex int) (*record.Certificate, error) {
	return l.proveOutcome(l.holdEntry, entry, recordIndex)
}

// entryLoader returns the entry at a height.
type entryLoader func(height uint64) (*heldEntry, error)

func (l *Ledger) proveOutcome(holdEntry entryLoader, entry *record.LedgerEntry, recordIndex int) (*record.Certificate, error) {
	outcome, ok := entry.Records[recordIndex].(*record.Outcome)
	if !ok {
		return nil, fmt.Errorf("record %d at height %d is not an outcome", recordIndex, entry.Checkpoint.Height)
	}
	// One allocation holds the certificate and its votes.
	built := &struct {
		record.Certificate
		votes [record.VoteQuorum]record.SignedVote
	}{}
	built.Outcome = record.Proven[*record.Outcome]{Record: outcome, Inclusion: entry.ProveRecord(l.directory.consortium, recordIndex)}
	for index, reference := range outcome.Votes {
		var err error
		built.votes[index], err = l.proveVote(holdEntry, reference.Height, reference.Worker.Owner, &outcome.RequestDigest, func(vote *record.Vote) bool {
			return vote.Worker == reference.Worker && bytes.Equal(vote.Output, outcome.Output)
		})
		if err != nil {
			return nil, err
		}
		// The vote's own copy would retain the whole encoded entry that it was decoded from.
		built.votes[index].Vote.Output = outcome.Output
		built.Votes = built.votes[:index+1]
	}
	return &built.Certificate, nil
}

// FindSignedVote returns the first vote of workerOwner for requestDigest at height.
func (l *Ledger) FindSignedVote(height uint64, workerOwner record.Owner, requestDigest record.Digest) (record.SignedVote, error) {
	return l.proveVote(l.holdEntry, height, workerOwner, &requestDigest, func(*record.Vote) bool { return true })
}

// votePosition locates one vote in its entry.
type votePosition struct {
	key                   uint64
	batchIndex, voteIndex uint32
}

func getVoteKey(workerOwner record.Owner, requestDigest *record.Digest) uint64 {
	return binary.LittleEndian.Uint64(requestDigest[:]) + uint64(workerOwner)
}

// sortVotes keeps the cost of a certificate logarithmic in the size of the entries with its votes.
func (h *heldEntry) sortVotes() {
	for _, item := range h.entry.Records {
		if batch, ok := item.(*record.VoteBatch); ok {
			h.votes = slices.Grow(h.votes, len(batch.Votes))
			for voteIndex := range batch.Votes {
				key := getVoteKey(batch.Header.Owner, &batch.Votes[voteIndex].RequestDigest)
				h.votes = append(h.votes, votePosition{key, uint32(len(h.batches)), uint32(voteIndex)})
			}
			h.batches, h.headers = append(h.batches, batch), append(h.headers, batch.SignedVoteBatchHeader)
		}
	}
	slices.SortFunc(h.votes, func(a, b votePosition) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return cmp.Or(cmp.Compare(a.batchIndex, b.batchIndex), cmp.Compare(a.voteIndex, b.voteIndex))
	})
}

func (l *Ledger) proveVote(holdEntry entryLoader, height uint64, workerOwner record.Owner, requestDigest *record.Digest, match func(*record.Vote) bool) (record.SignedVote, error) {
	held, err := holdEntry(height)
	if err != nil {
		return record.SignedVote{}, err
	}
	held.votesOnce.Do(held.sortVotes)
	key := getVoteKey(workerOwner, requestDigest)
	start := sort.Search(len(held.votes), func(index int) bool { return held.votes[index].key >= key })
	for _, position := range held.votes[start:] {
		if position.key != key {
			break
		}
		batch := held.batches[position.batchIndex]
		if vote := &batch.Votes[position.voteIndex]; batch.Header.Owner == workerOwner && vote.RequestDigest == *requestDigest && match(vote) {
			signed := batch.ProveVote(l.directory.consortium, int(position.voteIndex))
			signed.Batch = &held.headers[position.batchIndex]
			return signed, nil
		}
	}
	return record.SignedVote{}, fmt.Errorf("vote of owner %d for request %s at height %d: %w", workerOwner, *requestDigest, height, ErrNotFound)
}
