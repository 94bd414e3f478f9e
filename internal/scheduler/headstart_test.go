package scheduler_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// newEarlySubmission returns the next request of owner 0, which its seat places now on the first workers of owners.
func (c *cluster) newEarlySubmission(owners ...record.Owner) payload.Submission {
	submission := c.signRequest(0, c.newRequest(0), listFirstWorkers(owners...)...)
	submission.HeadStartMs = 1
	return submission
}

func TestAvoidedRelayIsReplaced(t *testing.T) {
	c := newCluster(t, 14, 8)
	for _, digest := range []record.Digest{c.startJob(), c.startJob()} {
		c.apply(0, payload.Payload{Declines: []payload.Decline{{RequestDigest: digest}}})
	}
	submission := c.newEarlySubmission(1, 2, 3)
	require.EqualValues(t, 1, findOnly[*record.Assignment](t, c.submit(submission).Records).Relay.Worker.Index)
}

// fillFirstWorker proposes the first worker of owner 0 until a proposal is repaired, and returns that assignment and the
// number of jobs before it. The other replicas rotate, so that no other worker fills up.
func (c *cluster) fillFirstWorker(headStartMs uint16) (*record.Assignment, int) {
	for index := 0; ; index++ {
		submission := c.newEarlySubmission(0, record.Owner(1+index%3), record.Owner(4+index%3))
		submission.HeadStartMs = headStartMs
		assignment := findOnly[*record.Assignment](c.tb, c.applyBlocks(0, c.newBlock(0, payload.Payload{Submissions: []payload.Submission{submission}})).Records)
		if assignment.Repaired {
			return assignment, index
		}
	}
}

// Runs of 100 ms leave 12 slots every 8 ms, so a short queue costs less than a move.
func TestEarlyRunStaysInAShortQueue(t *testing.T) {
	const slots = 12
	for headStartMs, expectedCount := range []int{slots, slots + 7} {
		_, jobCount := newCluster(t, 14, slots).fillFirstWorker(uint16(headStartMs))
		require.Equal(t, expectedCount, jobCount)
	}
}

func TestInvalidEarlyProposalIsRepaired(t *testing.T) {
	c := newCluster(t, 14, 8)
	r := &scriptRunner{cluster: c, jobs: map[record.Digest]*checkedJob{}, heads: map[record.DeviceID]uint64{}}
	for _, headStartMs := range []uint16{1, 20, 500, math.MaxInt16 + 1, math.MaxUint16} {
		for _, owners := range [][]record.Owner{{0, 0, 0}, {1, 1, 2}, {0, 1, record.OwnerCount}, {255, 254, 253}, {0, 1, 2, 3, 4, 5, 6}} {
			submission := c.newEarlySubmission(owners...)
			submission.HeadStartMs = headStartMs
			r.applyAndCheck(5, scheduler.Block{Payload: payload.NewVerified(c.Manifest, 0, &payload.Payload{Submissions: []payload.Submission{submission}}, nil)})
		}
	}
	require.Len(t, r.jobs, 25)
	r.applyAndCheck(scheduler.DeadlineMs)
}

func TestEarlyRelayStaysWhenItsRunMoves(t *testing.T) {
	assignment, _ := newCluster(t, 14, 12).fillFirstWorker(1)
	require.NotContains(t, listWorkers(assignment.Replicas), record.WorkerID{})
	require.Equal(t, record.WorkerID{}, assignment.Relay.Worker)
}
