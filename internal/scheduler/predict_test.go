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

// predictTasks returns the tasks that the seats start for a submission in a block of seat 0.
func (c *cluster) predictTasks(submission payload.Submission) (tasks []scheduler.Task) {
	for owner := range record.Owner(record.OwnerCount) {
		if task, predicted := c.scheduler.PredictTask(0, owner, &submission, c.Manifest.ID().Hash(&submission.Request)); predicted {
			tasks = append(tasks, task)
		}
	}
	return tasks
}

func TestPredictedTasksEqualTheAssignedOnes(t *testing.T) {
	c := newCluster(t, 14, 8)
	for _, owners := range [][]record.Owner{{0, 1, 2}, {5, 0, 3}, {4, 5, 6}, {0, 2, 4, 6}} {
		submission := c.newEarlySubmission(owners...)
		submission.Proposal.RelayIndex = 1
		tasks := c.predictTasks(submission)
		require.ElementsMatch(t, c.submit(submission).NewTasks, tasks)
	}
}

func TestDoubtfulSubmissionStartsNoTask(t *testing.T) {
	c := newCluster(t, 14, 8)
	c.apply(0, payload.Payload{WorkerStatuses: []payload.WorkerStatus{newStatus(record.WorkerID{Index: 1}, payload.WorkerDraining, 8)}})
	c.apply(4, payload.Payload{WorkerStatuses: []payload.WorkerStatus{newStatus(record.WorkerID{Owner: 4}, payload.WorkerDown, 8)}})
	c.startJob()
	require.Len(t, c.predictTasks(c.newEarlySubmission(1, 2, 3)), 4)
	for name, edit := range map[string]func(*payload.Submission){
		"upload after the ack":   func(s *payload.Submission) { s.HeadStartMs = 0 },
		"another owner's device": func(s *payload.Submission) { s.Request.JobID.Device.Owner = 1 },
		"unknown device":         func(s *payload.Submission) { s.Request.JobID.Device.Name = "unknown" },
		"logged sequence":        func(s *payload.Submission) { s.Request.JobID.Sequence-- },
		"unknown kernel":         func(s *payload.Submission) { s.Request.Kernel = "unknown" },
		"two replicas":           func(s *payload.Submission) { s.Proposal.Replicas = s.Proposal.Replicas[:2] },
		"duplicate owner":        func(s *payload.Submission) { s.Proposal.Replicas[2] = record.WorkerID{Owner: 1, Index: 1} },
		"owner out of range":     func(s *payload.Submission) { s.Proposal.Replicas[2].Owner = record.OwnerCount },
		"unknown replica":        func(s *payload.Submission) { s.Proposal.Replicas[2].Index = 2 },
		"replica that is down":   func(s *payload.Submission) { s.Proposal.Replicas[2].Owner = 4 },
		"unknown relay":          func(s *payload.Submission) { s.Proposal.RelayIndex = 2 },
		"draining relay":         func(s *payload.Submission) { s.Proposal.RelayIndex = 1 },
	} {
		submission := c.newEarlySubmission(1, 2, 3)
		edit(&submission)
		require.Empty(t, c.predictTasks(submission), name)
	}
}

func TestSmallWorkerOfABusyOwnerStartsNoTask(t *testing.T) {
	c := newCluster(t, 7, 4)
	for runCount := range 4 {
		submission := c.newEarlySubmission(0, 1, 2)
		require.Equal(t, runCount < 3, len(c.predictTasks(submission)) > 0, "%d runs", runCount)
		c.submit(submission)
	}
}

func TestAvoidedRelayStartsNoTask(t *testing.T) {
	c := newCluster(t, 14, 8)
	for _, digest := range []record.Digest{c.startJob(), c.startJob()} {
		c.apply(0, payload.Payload{Declines: []payload.Decline{{RequestDigest: digest}}})
	}
	submission := c.newEarlySubmission(1, 2, 3)
	require.Empty(t, c.predictTasks(submission))
	require.EqualValues(t, 1, findOnly[*record.Assignment](t, c.submit(submission).Records).Relay.Worker.Index)
}

// fillFirstWorker proposes the first worker of owner 0 until a proposal is repaired, and returns that assignment and the
// number of jobs before it. The other replicas rotate, so that no other worker fills up.
func (c *cluster) fillFirstWorker(headStartMs uint16) (*record.Assignment, int) {
	for index := 0; ; index++ {
		submission := c.newEarlySubmission(0, record.Owner(1+index%3), record.Owner(4+index%3))
		submission.HeadStartMs = headStartMs
		isPredicted := len(c.predictTasks(submission)) > 0
		assignment := findOnly[*record.Assignment](c.tb, c.applyBlocks(0, c.newBlock(0, payload.Payload{Submissions: []payload.Submission{submission}})).Records)
		require.Equal(c.tb, headStartMs > 0 && !assignment.Repaired, isPredicted, "job %d", index)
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
	for _, headStartMs := range []uint16{1, 20, scheduler.EarlyStartTimeoutMs, math.MaxInt16 + 1, math.MaxUint16} {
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
