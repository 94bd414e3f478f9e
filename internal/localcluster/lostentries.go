package localcluster

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// maxCommitDelayMs bounds the log time from a block to its commit, among seats on one machine.
const maxCommitDelayMs = 5000

// lostEntryCheck finds blocks that may have caused a record which no ledger holds. A killed seat loses its
// newest final entries, and only the previous rules can compute them again.
type lostEntryCheck struct {
	// state is that after the last stored entry, whose log time is clockMs.
	state   *scheduler.Scheduler
	clockMs uint64
	epoch   uint32
	// openJobs also has the votes that state has dropped, and those of the blocks so far.
	openJobs map[record.Digest]*scheduler.OpenJob
}

// newLostEntryCheck takes the open jobs of the stored snapshot, whose votes may have left the WAL.
func newLostEntryCheck(state *scheduler.Scheduler, epoch uint32, clockMs uint64, snapshotJobs []scheduler.OpenJob) *lostEntryCheck {
	c := &lostEntryCheck{state: state, epoch: epoch, clockMs: clockMs, openJobs: map[record.Digest]*scheduler.OpenJob{}}
	for _, job := range state.ListOpenJobs() {
		c.openJobs[job.RequestDigest] = &job
	}
	for _, earlier := range snapshotJobs {
		if job := c.openJobs[earlier.RequestDigest]; job != nil {
			job.Voted = earlier.Voted
		}
	}
	return c
}

func (c *lostEntryCheck) addBlock(block *consensus.Block) error {
	entries, err := payload.DecodeStored(block.Payload)
	if err != nil {
		entries = new(payload.Payload)
	}
	signed := payload.DecodeAmendment(block.Payload)
	hasNewEntry := c.hasNewRequest(entries) || signed != nil && signed.Amendment.Epoch == c.epoch+1
	if hasNewEntry && block.Header.ClockMs+maxCommitDelayMs >= c.clockMs || c.mayEndJob(block.Header.ClockMs, entries.Votes) {
		return fmt.Errorf("a block of round %d may have been confirmed, but no ledger holds its result", block.Header.Round)
	}
	return nil
}

// addEndorsements finds an open job that may have a direct certificate. Each triple has its job's request digest.
func (c *lostEntryCheck) addEndorsements(triples []byte) error {
	for requestDigest := range c.openJobs {
		if bytes.Contains(triples, requestDigest[:]) {
			return errors.New("an open job may have a direct certificate, but no ledger holds its result")
		}
	}
	return nil
}

func (c *lostEntryCheck) hasNewRequest(entries *payload.Payload) bool {
	for submission := range entries.IterateSubmissions {
		id := submission.Request.JobID
		if device, _ := c.state.FindDevice(id.Device); id.Sequence == device.Sequence+1 {
			return true
		}
	}
	for _, enrollment := range entries.Enrollments {
		if key, _ := c.state.FindPrincipalKey(enrollment.Principal); key != enrollment.Key && enrollment.Revision >= c.state.GetRevision(enrollment.Principal) {
			return true
		}
	}
	return false
}

// mayEndJob counts votes. A job of a user's kernel can also fail on a decline or a worker's status.
func (c *lostEntryCheck) mayEndJob(clockMs uint64, votes []payload.Vote) bool {
	for _, vote := range votes {
		if job := c.openJobs[vote.RequestDigest]; job != nil {
			job.Voted[vote.Worker.Owner] = true
		}
	}
	for _, job := range c.openJobs {
		voteCount := 0
		for _, hasVoted := range job.Voted {
			if hasVoted {
				voteCount++
			}
		}
		if job.HasUserKernel || voteCount >= record.VoteQuorum || clockMs >= job.AssignedMs+scheduler.DeadlineMs {
			return true
		}
	}
	return false
}
