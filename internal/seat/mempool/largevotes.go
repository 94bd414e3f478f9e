package mempool

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// This file takes an output above record.MaxOutputBytes into the log once. Its vote is proposed with the output's digest, and held.
// The log counts two such votes, and only the one that would complete the quorum is then proposed with the bytes. Those
// enter a block after all other entries, and are paced for each owner that sends them.

const (
	// A rival's relays get the rate at which the log admits that owner's outputs. The own workers also run the other
	// owners' jobs, and get ownOutputRateFactor times that. All sources together stay below the rate of a seat's blocks.
	ownOutputRateFactor = 4
	// outputBurstMs is the log time by which a source may run ahead of its rate.
	outputBurstMs = 50
	// maxHeldOutputBytes and maxHeldVotes bound the votes of a rival. The own ones may be ownOutputRateFactor times as many.
	maxHeldOutputBytes = budget.OutputCapacityBytes
	maxHeldVotes       = 1024
	// unknownJobTimeoutMs is the log time for which a vote is held whose job the log does not have yet.
	unknownJobTimeoutMs = 2000
)

type heldVote struct {
	payload.Vote
	outputDigest record.Digest
	// expiryMs applies while the log lacks the job. It is 0 once the log has had it.
	expiryMs uint64
	isNeeded bool
}

// largeVotes holds the votes of one source.
type largeVotes struct {
	votes                    []heldVote
	outputBytes, neededCount int
	// paidUntilMicros is the log time up to which the source has spent its rate.
	paidUntilMicros uint64
}

func getRateFactor(isOwn bool) int {
	if isOwn {
		return ownOutputRateFactor
	}
	return 1
}

// queueVotes adds votes that source has sent, and reports whether all fitted. The caller holds the mutex.
func (p *Mempool) queueVotes(source record.Owner, votes []payload.Vote) (haveFitted bool) {
	q := &p.queues
	haveFitted = true
	for _, vote := range votes {
		if vote.IsLarge() {
			held := heldVote{Vote: vote, outputDigest: vote.GetOutputDigest(), expiryMs: p.clockMs + unknownJobTimeoutMs}
			haveFitted = q.largeVotes[source].holdVote(held, getRateFactor(source == p.owner)) && haveFitted
			vote.Output, vote.OutputDigest = nil, held.outputDigest
		}
		if haveFitted = haveFitted && len(q.votes) < maxQueuedReports; len(q.votes) < maxQueuedReports {
			q.votes = append(q.votes, vote)
		}
	}
	return haveFitted
}

// holdVote reports whether l then has vote.
func (l *largeVotes) holdVote(vote heldVote, limitFactor int) bool {
	if slices.ContainsFunc(l.votes, func(held heldVote) bool { return held.Signature == vote.Signature }) {
		return true
	} else if l.outputBytes >= maxHeldOutputBytes*limitFactor || len(l.votes) >= maxHeldVotes*limitFactor {
		return false
	}
	l.votes, l.outputBytes = append(l.votes, vote), l.outputBytes+len(vote.Output)
	return true
}

// ReviewLargeVotes follows ApplyCommit. getNeed is scheduler.Scheduler.GetOutputNeed, for the state after that commit.
func (p *Mempool) ReviewLargeVotes(getNeed func(*payload.Vote, record.Digest) scheduler.OutputNeed) {
	p.applyChange(func(q *queues) {
		for source := range q.largeVotes {
			q.largeVotes[source].filterVotes(func(held *heldVote) bool {
				need := getNeed(&held.Vote, held.outputDigest)
				if held.isNeeded = need == scheduler.OutputNeeded; need == scheduler.OutputOfUnknownJob {
					return p.clockMs < held.expiryMs
				}
				held.expiryMs = 0
				return need != scheduler.OutputNotNeeded
			})
		}
	})
}

// filterVotes keeps the votes for which isKept, which may modify them, reports true.
func (l *largeVotes) filterVotes(isKept func(*heldVote) bool) {
	kept := l.votes[:0]
	l.outputBytes, l.neededCount = 0, 0
	for index := range l.votes {
		if held := &l.votes[index]; isKept(held) {
			kept, l.outputBytes = append(kept, *held), l.outputBytes+len(held.Output)
			if held.isNeeded {
				l.neededCount++
			}
		}
	}
	clear(l.votes[len(kept):])
	l.votes = kept
}

func (l *largeVotes) isDue(clockMs uint64) bool {
	return l.neededCount > 0 && l.paidUntilMicros < 1000*(clockMs+outputBurstMs)
}

func (q *queues) hasDueLargeVotes(clockMs uint64) bool {
	for source := range q.largeVotes {
		if q.largeVotes[source].isDue(clockMs) {
			return true
		}
	}
	return false
}

// takeLargeVotes appends the due votes that fit to taken, from the own source on. It takes one for each job.
func (q *queues) takeLargeVotes(taken []payload.Vote, allowed *allowance, fits func(codec.Value) bool) []payload.Vote {
	smallCount := len(taken)
	for offset := range record.Owner(record.OwnerCount) {
		large := &q.largeVotes[(allowed.owner+offset)%record.OwnerCount]
		if !large.isDue(allowed.clockMs) {
			continue
		}
		large.filterVotes(func(held *heldVote) bool {
			if held.isNeeded && slices.ContainsFunc(taken[smallCount:], func(vote payload.Vote) bool { return held.Repeats(&vote) }) {
				return false
			} else if !held.isNeeded || large.paidUntilMicros >= 1000*(allowed.clockMs+outputBurstMs) || len(taken) == payload.MaxVotes || !fits(&held.Vote) {
				return true
			}
			bytesPerMs := budget.OutputBytesPerMs * getRateFactor(offset == 0)
			large.paidUntilMicros = max(large.paidUntilMicros, 1000*allowed.clockMs) + uint64(1000*len(held.Output)/bytesPerMs)
			taken = append(taken, held.Vote)
			return false
		})
	}
	return taken
}
