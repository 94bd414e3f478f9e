package relay

import (
	"bytes"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file takes a job's votes, and adds a run for each one that is late. journal/relay-hedging.md has the measurements.

const (
	// A vote is late after minVoteTimeout or the usual timeout, plus one part in runTimeoutDivisor of the run.
	minVoteTimeout    = 20 * time.Millisecond
	runTimeoutDivisor = 8
	// Each job earns hedgesPerJob, and a hedge is free if it has ended its job soon, without the late run's vote. The debt may reach minHedgeBurst or the number of open jobs, since an owner may fail them all at once.
	hedgesPerJob  = 1.0 / 32
	minHedgeBurst = 32
	// hedgeRetryInterval follows a hedge that had no budget or no worker.
	hedgeRetryInterval = 100 * time.Millisecond
)

// voting is a job's progress from its transfers to its votes.
type voting struct {
	hasFirstTransfer bool
	// runDuration is the cost, or the shortest run if that took longer. firstVoteAt is 0 until it is known.
	runDuration, firstVoteAt time.Duration
	// hedgeRetryAt is 0 unless the job lacks a run.
	hedgeRetryAt time.Duration
}

type hedger struct {
	// inputLag is that of an empty input, and voteLag the time by which a run exceeds the job's shortest.
	inputLag, voteLag delayEstimate
	debt              float64
	// isDoubtful is that of the last reviewDoubts.
	isDoubtful [record.OwnerCount]bool
}

func newHedger() hedger {
	return hedger{inputLag: delayEstimate{mean: minInputTimeout}, voteLag: delayEstimate{minTimeout: minVoteTimeout}}
}

// getVoteDueAt returns 0 before the job's first vote, since a cost may be only an estimate.
func (r *Relay) getVoteDueAt(j *job, open *run) time.Duration {
	if j.firstVoteAt == 0 || open.isHeld && open.proof == nil {
		return 0
	}
	return j.getStartAt(open) + 2*open.wait + j.runDuration + j.runDuration/runTimeoutDivisor + r.extendTimeout(r.hedger.voteLag.getTimeout())
}

// getStartAt returns when open could take a slot.
func (j *job) getStartAt(open *run) time.Duration {
	if open.isHeld {
		return max(open.inputAt, j.ackAt)
	}
	return open.inputAt
}

func (r *Relay) handleVote(j *job, voter *run, vote *payload.Vote) {
	if voter.hasVoted || vote.RequestDigest != j.RequestDigest || vote.Worker != voter.Worker || vote.Key != voter.TLSKey {
		return
	}
	duration := j.cost
	if voter.inputAt != 0 {
		duration = max(r.now-j.getStartAt(voter)-voter.wait, j.cost)
	}
	if j.firstVoteAt == 0 {
		j.firstVoteAt, j.runDuration = r.now, duration
	} else {
		j.runDuration = min(j.runDuration, duration)
	}
	if len(j.votes) > 0 && !voter.isLate {
		r.hedger.voteLag.addSample(duration - j.runDuration)
	}
	r.measureRun(j, voter, 0)
	voter.hasVoted = true
	if r.queueVote(j, vote); j.countMatchingVotes() < len(j.votes) {
		r.findForgers(j)
	}
}

// closeRun follows the end of j. A doubtful run that is missing then has delayed nothing, but counts as if it had.
func (r *Relay) closeRun(j *job, open *run) {
	if (open.isLate || open.isDoubtful) && !open.hasVoted && !open.isShadow && len(j.hedges) > 0 && r.now-j.boundAt < 4*(j.runDuration+r.hedger.voteLag.getTimeout()+minInputTimeout) {
		r.hedger.debt = max(r.hedger.debt-1, 0)
	}
	if open.isDoubtful {
		r.measureRun(j, open, j.runDuration+minVoteTimeout)
	} else {
		r.measureRun(j, open, 0)
	}
}

// measureRun adds penalty if open is past its expected end. A shadow starts too late to be measured.
func (r *Relay) measureRun(j *job, open *run, penalty time.Duration) {
	if !open.hasVoted && j.firstVoteAt != 0 && j.Subscriber.Link != nil && !open.isShadow && open.isAccepted {
		lateness := r.now - max(j.getStartAt(open), open.fedAt, j.inputAt) - open.wait - j.runDuration
		if open.awaitsInput() {
			r.confirmInput(j, open)
		} else if lateness > 0 {
			r.recordDelay(open.Worker, 0, lateness+penalty)
		}
	}
	r.stopFeeding(j, open)
}

// countMatchingVotes returns the most votes that one output has.
func (j *job) countMatchingVotes() (leadingCount int) {
	for index := range j.votes {
		count := 0
		for _, other := range j.votes[index:] {
			if bytes.Equal(other.Output, j.votes[index].Output) {
				count++
			}
		}
		leadingCount = max(leadingCount, count)
	}
	return leadingCount
}

// startHedges restores three runs that have voted or are timely. Votes that differ are left to the log.
func (r *Relay) startHedges(j *job) {
	addedCount := j.countRuns(func(open *run) bool { return !open.isShadow }) - record.VoteQuorum
	neededCount := record.VoteQuorum - j.countRuns(func(open *run) bool { return open.hasVoted || !open.isLate && !open.isDoubtful })
	count := min(max(neededCount, r.getExtraReplicaCount(j)-addedCount), payload.MaxHedgesPerJob-addedCount)
	// Once the device has left, the votes may go to its next relay.
	if count <= 0 || j.inputAt == 0 || j.Subscriber.Link == nil {
		j.hedgeRetryAt = 0
		return
	} else if r.now < j.hedgeRetryAt {
		return
	}
	earlierCount := len(j.runs)
	// A hedge that must queue for a large part of its run time is unlikely to finish first. While jobs are refused for slots, it would displace one.
	isPromising := !r.isOverloaded(j) && r.binder.getUsualWait(r.now) <= j.cost/2+minVoteTimeout || j.hasLostRun()
	if isPromising && r.hedger.debt < max(minHedgeBurst, float64(len(r.byTag)-r.backlog.waitingCount)) && r.addRuns(j, count, 1) {
		j.hedgeRetryAt = 0
	} else {
		j.hedgeRetryAt = r.now + hedgeRetryInterval
	}
	for _, added := range j.runs[earlierCount:] {
		r.sendOffer(j, added, []record.WorkerID{added.Worker})
	}
}

// hasLostRun reports whether a run that the log has named will certainly not vote.
func (j *job) hasLostRun() bool {
	return j.countRuns(func(open *run) bool { return open.isLate && !open.isAccepted && !open.isShadow }) > 0
}

// logHedge follows the acceptance of a further run.
func (r *Relay) logHedge(j *job, added *run) {
	if j.hedges = append(j.hedges, payload.Hedge{RequestDigest: j.RequestDigest, Worker: added.Worker}); len(j.hedges) > r.getExtraReplicaCount(j) {
		r.hedger.debt++
		r.stats.Hedges++
	}
	r.flushEntries(j)
}
