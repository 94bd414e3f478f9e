package scheduler

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// This file keeps the log from contradicting a direct certificate. A direct job ends with its one qualifying triple, or else only after
// record.Quorum seats have closed it. One of those is an honest endorser of any certificate, and shows the triple. direct.pml is the model.

// Apply checks a triple in about 50 us. Each one that ends a job costs its device's owner shownTripleMs without direct jobs, after shownTripleBurst of them.
const (
	shownTripleMs    = 1
	shownTripleBurst = 1000
)

// directState belongs to an open job that may have a direct certificate.
type directState struct {
	// voters are in the order of their owners.
	voters                             [record.VoteQuorum]directVoter
	assignedHeight, assignedWallTimeMs uint64
	// isClosing stops the endorsements, and asks each seat for its close.
	isClosing bool
	closingMs int64
	hasClosed [record.OwnerCount]bool
}

// directVoter is one acceptance, for which an honest worker signs one vote.
type directVoter struct {
	worker record.WorkerID
	key    record.PublicKey
	nonce  record.Nonce
	// isCounted is whether its owner's counted vote is for this acceptance.
	isCounted bool
}

func (v *directVoter) matches(worker record.WorkerID, key record.PublicKey, nonce record.Nonce) bool {
	return v.worker == worker && v.key == key && v.nonce == nonce
}

func (d *directState) code(c *codec.Codec) {
	for index := range d.voters {
		voter := &d.voters[index]
		voter.worker.Code(c)
		voter.key.Code(c)
		voter.nonce.Code(c)
		c.Bool(&voter.isCounted)
	}
	c.Uint64(&d.assignedHeight)
	c.Uint64(&d.assignedWallTimeMs)
	c.Bool(&d.isClosing)
	c.Int64(&d.closingMs)
	for seat := range d.hasClosed {
		c.Bool(&d.hasClosed[seat])
	}
}

// isQualifying checks no commitment and no signature.
func (d *directState) isQualifying(triple *record.Triple, committee record.Committee) bool {
	for index := range d.voters {
		if vote := &triple.Votes[index]; !d.voters[index].matches(vote.Worker, vote.Key, vote.AcceptanceNonce) || vote.KernelRevision != kernel.Revision {
			return false
		}
	}
	return triple.Committee == committee && triple.AckHeight == d.assignedHeight && triple.AckWallTimeMs == d.assignedWallTimeMs
}

// startDirectJob follows the assignment of a relay's submission. The job is direct if the log has kept three replicas with nonces.
func (s *Scheduler) startDirectJob(j *job, submission *payload.Submission) {
	proposed := submission.Proposal.Replicas
	if !j.isRelayed || len(submission.Nonces) != record.VoteQuorum || min(len(proposed), len(j.view.Replicas)) < record.VoteQuorum || j.extraOutputBytes > 0 || s.isEpochEnding ||
		s.jobs.nextDirectMs[j.DeviceOwner] > s.jobs.clock.nowMs {
		return
	}
	direct := &directState{assignedHeight: s.output.height, assignedWallTimeMs: s.output.wallTimeMs}
	for index, nonce := range submission.Nonces {
		replica := &j.view.Replicas[index]
		if replica.Worker != proposed[index] || nonce == (record.Nonce{}) {
			return
		}
		direct.voters[index] = directVoter{worker: replica.Worker, key: replica.TLSKey, nonce: nonce}
	}
	slices.SortFunc(direct.voters[:], func(a, b directVoter) int { return cmp.Compare(a.worker.Owner, b.worker.Owner) })
	j.direct = direct
}

// requireCloses reports whether j may get any outcome. Otherwise it asks the seats to close j.
func (t *tracker) requireCloses(j *job) (isClosed bool) {
	if j.direct != nil && !j.direct.isClosing {
		j.direct.isClosing, j.direct.closingMs, t.output.ClosingJobs = true, t.clock.nowMs, append(t.output.ClosingJobs, j.view.RequestDigest)
	}
	return j.direct == nil
}

// countDirectVote follows each counted vote of a direct job.
func (t *tracker) countDirectVote(j *job, vote *payload.Vote) {
	outputIndex, qualifyingCount := j.runs[vote.Worker.Owner].outputIndex, 0
	for index := range j.direct.voters {
		voter := &j.direct.voters[index]
		voter.isCounted = voter.isCounted || voter.matches(vote.Worker, vote.Key, vote.AcceptanceNonce)
		qualifyingCount += countTrue(voter.isCounted && j.runs[voter.worker.Owner].outputIndex == outputIndex)
	}
	if qualifyingCount == record.VoteQuorum {
		t.certifyJob(j, outputIndex, nil)
	} else if j.countVotesFor(outputIndex) >= record.VoteQuorum {
		t.requireCloses(j)
	}
}

// mayCertify reports whether the outcome of j may name the vote of owner.
func (j *job) mayCertify(owner record.Owner) bool {
	return j.direct == nil || slices.ContainsFunc(j.direct.voters[:], func(voter directVoter) bool { return voter.worker.Owner == owner })
}

// applyCloses precedes the commit's votes, so that an owner has one counted vote for a job at each height.
func (s *Scheduler) applyCloses(block *blockState) {
	bucket := &s.authors[block.Author].budget.Votes
	for index, entry := range block.entries.Closes {
		if !s.GetBudget(block.Author).Votes {
			s.openDeferral(block).Closes = block.entries.Closes[index:]
			return
		}
		bucket.ChargeUnits(budget.CloseUnits)
		switch j := s.jobs.table.byDigest[entry.RequestDigest]; {
		case j == nil || j.direct == nil || !j.direct.isClosing:
			// Otherwise a liar could make this one goroutine check the triple of every job.
		case entry.Triple == nil:
			s.jobs.countClose(j, block.Author)
		case j.direct.isQualifying(entry.Triple, s.output.committee) && s.verifier.VerifyTriple(s.manifest.Epoch, entry.Triple) == nil:
			nextDirectMs := &s.jobs.nextDirectMs[j.DeviceOwner]
			*nextDirectMs = max(*nextDirectMs, s.jobs.clock.nowMs-shownTripleBurst*shownTripleMs) + shownTripleMs
			s.jobs.certifyTriple(j, entry.Triple)
		default:
			s.chargeJunk(block.Author, bucket, 1)
		}
	}
}

func (t *tracker) countClose(j *job, seat record.Owner) {
	j.direct.hasClosed[seat] = true
	closeCount := 0
	for _, hasClosed := range j.direct.hasClosed {
		closeCount += countTrue(hasClosed)
	}
	if closeCount < record.Quorum {
		return
	}
	j.direct = nil
	t.markChanged(j)
	for outputIndex := range uint8(len(j.outputs)) {
		if j.countVotesFor(outputIndex) >= record.VoteQuorum {
			t.certifyJob(j, outputIndex, nil)
			return
		}
	}
}

// certifyTriple ends j with a valid triple, whose votes replace any other ones of their owners.
func (t *tracker) certifyTriple(j *job, triple *record.Triple) {
	t.markChanged(j)
	var missingVotes []*record.DelegatedVote
	for index, voter := range j.direct.voters {
		if r := &j.runs[voter.worker.Owner]; !voter.isCounted || !bytes.Equal(j.outputs[r.outputIndex], triple.Output) {
			t.removeRun(j, r)
			missingVotes = append(missingVotes, &triple.Votes[index])
		}
	}
	for _, vote := range missingVotes {
		counted := &record.CountedVote{DelegatedVote: *vote}
		if j.findOutput(triple.Output) < 0 {
			counted.Output, j.outputs = triple.Output, append(j.outputs, bytes.Clone(triple.Output))
		}
		j.runs[vote.Worker.Owner] = run{state: runVoted, workerIndex: vote.Worker.Index, outputIndex: uint8(j.findOutput(triple.Output)), voteHeight: t.output.height}
		t.output.emitRecord(counted)
		t.output.stats.CountedVotes++
	}
	t.certifyJob(j, uint8(j.findOutput(triple.Output)), nil)
}
