package mempool

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// This file paces the votes with outputs above record.MaxOutputBytes. They have a queue for each owner that sends them,
// and enter a block after all other entries, so that they delay neither those nor the votes of another owner.

const (
	// A rival's relays get the rate at which the log admits that owner's outputs. The own workers also run the other
	// owners' jobs, and get ownOutputRateFactor times that. All sources together stay below the rate of a seat's blocks.
	ownOutputRateFactor = 4
	// outputBurstMs is the log time by which a source may run ahead of its rate.
	outputBurstMs = 50
	// maxQueuedOutputBytes bounds the queue of a rival. The own one may be ownOutputRateFactor times as long.
	maxQueuedOutputBytes = budget.OutputCapacityBytes
)

// largeVotes is the queue of one source.
type largeVotes struct {
	votes       []payload.Vote
	outputBytes int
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
	q, large := &p.queues, &p.queues.largeVotes[source]
	haveFitted = true
	for _, vote := range votes {
		switch {
		case !vote.IsLarge() && len(q.votes) < maxQueuedReports:
			q.votes = append(q.votes, vote)
		case vote.IsLarge() && large.outputBytes < maxQueuedOutputBytes*getRateFactor(source == p.owner):
			large.votes, large.outputBytes = append(large.votes, vote), large.outputBytes+len(vote.Output)
		default:
			haveFitted = false
		}
	}
	return haveFitted
}

func (l *largeVotes) isDue(clockMs uint64) bool {
	return len(l.votes) > 0 && l.paidUntilMicros < 1000*(clockMs+outputBurstMs)
}

func (q *queues) hasDueLargeVotes(clockMs uint64) bool {
	for source := range q.largeVotes {
		if q.largeVotes[source].isDue(clockMs) {
			return true
		}
	}
	return false
}

// takeLargeVotes appends the due votes that fit to taken, from the own source on.
func (q *queues) takeLargeVotes(taken []payload.Vote, allowed *allowance, fits func(codec.Value) bool) []payload.Vote {
	for offset := range record.Owner(record.OwnerCount) {
		large := &q.largeVotes[(allowed.owner+offset)%record.OwnerCount]
		for len(large.votes) > 0 && len(taken) < payload.MaxVotes {
			vote := &large.votes[0]
			isRepeated := len(taken) > 0 && vote.Repeats(&taken[len(taken)-1])
			if !isRepeated && !large.isDue(allowed.clockMs) || !fits(vote) {
				break
			}
			if !isRepeated {
				bytesPerMs := budget.OutputBytesPerMs * getRateFactor(offset == 0)
				large.paidUntilMicros = max(large.paidUntilMicros, 1000*allowed.clockMs) + uint64(1000*len(vote.Output)/bytesPerMs)
			}
			taken, large.outputBytes = append(taken, *vote), large.outputBytes-len(vote.Output)
			*vote, large.votes = payload.Vote{}, large.votes[1:]
		}
	}
	return taken
}
