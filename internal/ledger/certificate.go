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
	// One allocation holds the certificate and its votes. Those are copies, which retain no encoded entry.
	built := &struct {
		record.Certificate
		votes     [record.VoteQuorum]record.SignedVote
		delegated [record.VoteQuorum]record.DelegatedVote
	}{}
	built.Outcome = record.Proven[*record.Outcome]{Record: outcome, Inclusion: entry.ProveRecord(l.directory.consortium, recordIndex)}
	for index, reference := range outcome.Votes {
		held, position, err := findVote(holdEntry, reference.Height, reference.Worker.Owner, &outcome.RequestDigest, func(vote *record.Vote) bool {
			return vote.Worker == reference.Worker && bytes.Equal(vote.Output, outcome.Output)
		})
		if err != nil {
			return nil, err
		}
		switch item := held.entry.GetRecord(int(position.recordIndex)).(type) {
		case *record.CountedVote:
			built.delegated[index] = item.DelegatedVote
			built.votes[index] = built.delegated[index].NewSignedVote(outcome.Output)
		case *record.VoteBatch:
			built.votes[index] = item.ProveVote(l.directory.consortium, int(position.voteIndex))
			built.votes[index].Batch, built.votes[index].Vote.Output = held.headers[position.recordIndex], outcome.Output
		}
		built.Votes = built.votes[:index+1]
	}
	return &built.Certificate, nil
}

// ProveCountedVote returns the vote of workerOwner for requestDigest at height.
func (l *Ledger) ProveCountedVote(height uint64, workerOwner record.Owner, requestDigest record.Digest) (proven record.Proven[*record.CountedVote], _ error) {
	held, position, err := findVote(l.holdEntry, height, workerOwner, &requestDigest, func(*record.Vote) bool { return false })
	if err != nil {
		return proven, err
	}
	proven.Record = held.entry.Records[position.recordIndex].(*record.CountedVote)
	proven.Inclusion = held.entry.ProveRecord(l.directory.consortium, int(position.recordIndex))
	return proven, nil
}

// votePosition locates one vote in its entry. voteIndex is that within a record.VoteBatch.
type votePosition struct {
	key                    uint64
	recordIndex, voteIndex uint32
}

func getVoteKey(workerOwner record.Owner, requestDigest *record.Digest) uint64 {
	return binary.LittleEndian.Uint64(requestDigest[:]) + uint64(workerOwner)
}

// sortVotes keeps the cost of a certificate logarithmic in the size of the entries with its votes.
func (h *heldEntry) sortVotes() {
	h.votes = make([]votePosition, 0, len(h.entry.Records))
	for recordIndex, item := range h.entry.Records {
		if requestDigest, owner := h.entry.FindVoteSubject(recordIndex); requestDigest != nil {
			h.votes = append(h.votes, votePosition{getVoteKey(owner, requestDigest), uint32(recordIndex), 0})
		} else if item, isBatch := item.(*record.VoteBatch); isBatch {
			for voteIndex := range item.Votes {
				h.votes = append(h.votes, votePosition{getVoteKey(item.Header.Owner, &item.Votes[voteIndex].RequestDigest), uint32(recordIndex), uint32(voteIndex)})
			}
			if h.headers == nil {
				h.headers = map[uint32]*record.SignedVoteBatchHeader{}
			}
			h.headers[uint32(recordIndex)] = new(item.SignedVoteBatchHeader)
		}
	}
	slices.SortFunc(h.votes, func(a, b votePosition) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return cmp.Or(cmp.Compare(a.recordIndex, b.recordIndex), cmp.Compare(a.voteIndex, b.voteIndex))
	})
}

// findVote locates the first vote of workerOwner for requestDigest at height. A batch may also hold votes that did not
// count, so one in a batch must pass matchInBatch.
func findVote(holdEntry entryLoader, height uint64, workerOwner record.Owner, requestDigest *record.Digest, matchInBatch func(*record.Vote) bool) (*heldEntry, votePosition, error) {
	held, err := holdEntry(height)
	if err != nil {
		return nil, votePosition{}, err
	}
	held.votesOnce.Do(held.sortVotes)
	key := getVoteKey(workerOwner, requestDigest)
	start := sort.Search(len(held.votes), func(index int) bool { return held.votes[index].key >= key })
	for _, position := range held.votes[start:] {
		if position.key != key {
			break
		}
		foundDigest, owner := held.entry.FindVoteSubject(int(position.recordIndex))
		isFound := foundDigest != nil && owner == workerOwner && *foundDigest == *requestDigest
		if item, isBatch := held.entry.Records[position.recordIndex].(*record.VoteBatch); isBatch {
			vote := &item.Votes[position.voteIndex]
			isFound = item.Header.Owner == workerOwner && vote.RequestDigest == *requestDigest && matchInBatch(vote)
		}
		if isFound {
			return held, position, nil
		}
	}
	return nil, votePosition{}, fmt.Errorf("vote of owner %d for request %s at height %d: %w", workerOwner, *requestDigest, height, ErrNotFound)
}
