package localcluster

import (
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
	// deadlineMs is the earliest deadline of an open job, or 0.
	deadlineMs uint64
	voters     map[record.Digest]map[record.Owner]bool
}

func newLostEntryCheck(state *scheduler.Scheduler, clockMs uint64) *lostEntryCheck {
	c := &lostEntryCheck{state: state, clockMs: clockMs, voters: map[record.Digest]map[record.Owner]bool{}}
	var maxAgeMs uint16
	for owner := range record.Owner(record.OwnerCount) {
		for _, worker := range state.ListWorkers(owner) {
			for _, task := range state.ListTasks(worker.Worker) {
				maxAgeMs, c.voters[task.RequestDigest] = max(maxAgeMs, task.AgeMs), map[record.Owner]bool{}
				c.deadlineMs = clockMs + scheduler.DeadlineMs - uint64(maxAgeMs)
			}
		}
	}
	return c
}

func (c *lostEntryCheck) addBlock(block *consensus.Block) error {
	entries, err := payload.Decode(block.Payload)
	if err != nil || block.Header.ClockMs+maxCommitDelayMs < c.clockMs {
		entries = new(payload.Payload)
	}
	if c.hasNewRequest(entries) || c.completesQuorum(entries.Votes) || c.deadlineMs != 0 && block.Header.ClockMs >= c.deadlineMs {
		return fmt.Errorf("a block of round %d may have been confirmed, but no ledger holds its result", block.Header.Round)
	}
	return nil
}

func (c *lostEntryCheck) hasNewRequest(entries *payload.Payload) bool {
	for index := range entries.Submissions {
		id := entries.Submissions[index].Request.JobID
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

// completesQuorum counts the votes on open jobs.
func (c *lostEntryCheck) completesQuorum(batch *record.VoteBatch) bool {
	if batch == nil {
		return false
	}
	for _, vote := range batch.Votes {
		if voters := c.voters[vote.RequestDigest]; voters != nil {
			if voters[vote.Worker.Owner] = true; len(voters) >= record.VoteQuorum {
				return true
			}
		}
	}
	return false
}
