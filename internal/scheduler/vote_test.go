package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

func TestThirdMatchingVoteCertifies(t *testing.T) {
	c := newCluster(t, 14, 4)
	digest := c.startJob()
	require.True(t, c.scheduler.ListTasks(record.WorkerID{Owner: 1})[0].Runs)
	firstHeight := c.height
	c.vote(1, digest, correctOutput)
	require.Empty(t, c.vote(1, digest, correctOutput).Records, "a second vote of one owner")
	require.Empty(t, c.vote(4, digest, correctOutput).Records, "a vote of an owner that is not assigned")
	foreign := c.signVote(record.WorkerID{Owner: 2}, digest, correctOutput)
	foreign[0] = payload.SignVote(c.Manifest.ID(), testconsortium.DeriveWorkerKey(record.WorkerID{Owner: 1}), foreign[0].Vote)
	require.Empty(t, c.apply(1, payload.Payload{Votes: foreign}).Records, "a vote for another owner's worker")
	require.Empty(t, filterRecords[*record.Outcome](c.vote(0, digest, correctOutput).Records))
	state, _ := c.scheduler.FindJob(digest)
	require.Equal(t, [record.OwnerCount]bool{true, true}, state.Voted)

	result := c.vote(2, digest, correctOutput)
	require.IsType(t, &record.CountedVote{}, result.Records[0])
	require.Equal(t, &record.Outcome{
		JobID: state.Request.JobID, RequestDigest: digest, Status: record.StatusCertified, Output: correctOutput, Committee: c.Manifest.GetCommittee(),
		Votes: []record.VoteReference{{Height: firstHeight + 1}, {Worker: record.WorkerID{Owner: 1}, Height: firstHeight}, {Worker: record.WorkerID{Owner: 2}, Height: firstHeight + 2}},
	}, findOnly[*record.Outcome](t, result.Records))
	require.Len(t, result.EndedTasks, record.VoteQuorum)
	require.Zero(t, c.scheduler.GetOpenJobCount())
	require.Empty(t, c.advanceClock(scheduler.DeadlineMs+100))
}

func TestMismatchFillsToFiveAndYieldsEvidence(t *testing.T) {
	c := newCluster(t, 14, 4)
	digest := c.startJob()
	forgedHeight := c.height
	forged := findOnly[*record.CountedVote](t, c.vote(1, digest, forgedOutput).Records)
	result := c.vote(0, digest, correctOutput)
	extension := findOnly[*record.Extension](t, result.Records)
	require.Equal(t, record.ReasonMismatch, extension.Reason)
	require.Len(t, extension.Replicas, 2)
	require.Len(t, result.UpdatedTasks, 3)
	require.Len(t, result.NewTasks[0].Replicas, 5)

	require.Equal(t, correctOutput, findOnly[*record.CountedVote](t, result.Records).Output)
	for _, owner := range []record.Owner{2, extension.Replicas[0].Worker.Owner} {
		result = c.vote(owner, digest, correctOutput)
		require.Empty(t, findOnly[*record.CountedVote](t, result.Records).Output, "the log holds this output already")
	}
	outcome := findOnly[*record.Outcome](t, result.Records)
	require.Equal(t, correctOutput, outcome.Output)
	require.Equal(t, []scheduler.Contradiction{{Accused: 1, JobID: outcome.JobID, RequestDigest: digest, VoteHeight: forgedHeight}}, result.Contradictions)
	for _, owner := range c.scheduler.GetStatus().Owners {
		require.Equal(t, [record.OwnerCount]bool{1: true}, owner.Suspects)
	}

	evidence := *c.NewForgery(forged, outcome)
	framed := evidence
	framed.Accused = 0
	require.Len(t, c.apply(3, payload.Payload{Evidence: []record.Evidence{framed, evidence, evidence}}).Records, 1)
	require.False(t, c.scheduler.NeedsEvidence(1, record.EvidenceForgedVote))
	status := c.scheduler.GetStatus()
	require.Equal(t, []uint64{0, 1}, []uint64{status.Owners[0].EvidenceCount, status.Owners[1].EvidenceCount})

	c.silent[1] = true
	c.advanceClock(200)
	require.True(t, c.scheduler.GetStatus().Owners[0].Suspects[1], "a forger stays suspect while its seat is silent")
}

// startJobOn assigns a job of owner 0 to the first workers of owners.
func (c *cluster) startJobOn(owners ...record.Owner) record.Digest {
	return c.submit(c.signRequest(0, c.newRequest(0), listFirstWorkers(owners...)...)).NewTasks[0].RequestDigest
}

func TestJobWithoutAgreementMakesNobodySuspect(t *testing.T) {
	c := newCluster(t, 14, 16)
	digest := c.startJob()
	for voteCount := range record.OwnerCount {
		state, _ := c.scheduler.FindJob(digest)
		c.vote(state.Replicas[voteCount].Worker.Owner, digest, []byte{byte(voteCount)})
		require.Zero(t, c.scheduler.GetStatus().Owners[0].Suspects)
	}
}

// certifyWithoutOwner1 certifies a job through a hedge, while the run of owner 1 stays pending.
func (c *cluster) certifyWithoutOwner1() record.Digest {
	digest := c.startJob()
	c.vote(0, digest, correctOutput)
	c.vote(2, digest, correctOutput)
	added := findOnly[*record.Extension](c.tb, c.advanceClock(400)).Replicas[0]
	findOnly[*record.Outcome](c.tb, c.vote(added.Worker.Owner, digest, correctOutput).Records)
	return digest
}

// runLateForgery is a rule workload, so TestRestoreAtEveryCommit runs its checks.
func runLateForgery(t *testing.T, observe observer) {
	c := newCluster(t, 14, 4, observe)
	digest := c.certifyWithoutOwner1()
	require.Len(t, c.scheduler.ListTasks(record.WorkerID{Owner: 1}), 1)
	require.True(t, c.scheduler.AcceptsVote(digest, 1))
	result := c.vote(1, digest, forgedOutput)
	require.Len(t, result.Contradictions, 1)
	require.Len(t, result.EndedTasks, 1)
	require.Zero(t, c.scheduler.GetOpenJobCount())

	// No run outlives the deadline.
	digest = c.startJobOn(0, 3, 4)
	c.advanceClock(20_000)
	for _, owner := range []record.Owner{0, 3, 5} {
		c.vote(owner, digest, correctOutput)
	}
	require.True(t, c.scheduler.AcceptsVote(digest, 4))
	require.Empty(t, c.advanceClock(5000))
	require.Zero(t, c.scheduler.GetOpenJobCount())
}

func TestExtensionReasons(t *testing.T) {
	replica := record.WorkerID{Owner: 2}
	for expected, trigger := range map[record.ExtensionReason]func(*cluster, record.Digest) []record.Record{
		record.ReasonDeclined: func(c *cluster, digest record.Digest) []record.Record {
			entries := payload.Payload{Declines: []payload.Decline{{RequestDigest: digest, Worker: replica}}}
			require.Empty(t, c.apply(3, entries).Records, "another owner cannot decline")
			return c.apply(2, entries).Records
		},
		record.ReasonWorkerDown: func(c *cluster, _ record.Digest) []record.Record {
			require.Empty(t, c.apply(2, payload.Payload{WorkerStatuses: []payload.WorkerStatus{newStatus(replica, payload.WorkerDraining, 4)}}).Records)
			return c.apply(2, payload.Payload{WorkerStatuses: []payload.WorkerStatus{newStatus(replica, payload.WorkerDown, 0), newStatus(replica, payload.WorkerUp, 4)}}).Records
		},
		record.ReasonSeatSilent: func(c *cluster, _ record.Digest) []record.Record {
			c.silent[2] = true
			return c.advanceClock(100)
		},
		record.ReasonOverdue: func(c *cluster, digest record.Digest) []record.Record {
			c.vote(0, digest, correctOutput)
			c.vote(1, digest, correctOutput)
			require.Empty(t, c.advanceClock(360))
			return c.advanceClock(20)
		},
	} {
		c := newCluster(t, 14, 4)
		extension := findOnly[*record.Extension](t, trigger(c, c.startJob()))
		require.Equal(t, expected, extension.Reason)
		require.Len(t, extension.Replicas, 1)
		require.Greater(t, extension.Replicas[0].Worker.Owner, record.Owner(2))
	}
}

func TestOwnerIsAskedAgainWhenNoOtherIsLeft(t *testing.T) {
	c := newCluster(t, 3, 4)
	digest := c.startJob()
	require.Empty(t, c.apply(2, payload.Payload{Declines: []payload.Decline{{RequestDigest: digest, Worker: record.WorkerID{Owner: 2}}}}).Records)
	require.Equal(t, listFirstWorkers(2), listWorkers(findOnly[*record.Extension](t, c.advanceClock(100)).Replicas))
}

// Faulty owner 2 reports on the input and withholds its vote.
func TestInputReportChangesNeitherTheHedgeNorItsClass(t *testing.T) {
	c := newCluster(t, 28, 8)
	digest := c.startJob()
	c.vote(0, digest, correctOutput)
	c.vote(1, digest, correctOutput)
	c.apply(2, payload.Payload{InputReports: []payload.InputReport{{RequestDigest: digest, State: payload.InputPresent}}})
	added := findOnly[*record.Extension](t, c.advanceClock(365)).Replicas[0].Worker
	require.Equal(t, priority.Guaranteed, c.scheduler.ListTasks(added)[0].Class)
}

func TestLongUploadGetsNoFurtherReplicas(t *testing.T) {
	c := newCluster(t, 14, 4)
	c.startJob()
	require.Empty(t, c.advanceClock(14_900))
	require.Equal(t, record.ReasonAllOwners, findOnly[*record.Extension](t, c.advanceClock(200)).Reason)
}

func TestCommitGapCountsAgainstNobody(t *testing.T) {
	c := newCluster(t, 14, 4)
	digest := c.startJob()
	c.vote(0, digest, correctOutput)
	require.Empty(t, c.applyBlocks(1900).Records)
	require.Empty(t, c.advanceClock(50))
	c.vote(1, digest, correctOutput)
	findOnly[*record.Outcome](t, c.vote(2, digest, correctOutput).Records)
	require.Zero(t, c.scheduler.GetStatus().Owners[0].ScoreMilli)
}

func TestDeadlineLabelsTheFailure(t *testing.T) {
	for expected, outputs := range map[record.Status][][]byte{
		record.StatusInputUnavailable: nil,
		record.StatusDeadlineExceeded: {correctOutput, correctOutput},
		record.StatusNoAgreement:      {correctOutput, forgedOutput, {2}, {3}},
	} {
		c := newCluster(t, 14, 4)
		digest, assignedMs := c.startJob(), c.clockMs
		for index, output := range outputs {
			state, _ := c.scheduler.FindJob(digest)
			c.vote(state.Replicas[index].Worker.Owner, digest, output)
		}
		c.advanceClock(15_100)
		state, _ := c.scheduler.FindJob(digest)
		require.Len(t, state.Replicas, record.OwnerCount, "a job of 15 s has a replica on every owner")
		var view placement.View
		c.advanceClock(400)
		c.scheduler.FillView(0, &view)
		require.Zero(t, view.Owners[6].RunCount, "and is soon no longer part of the workers' load")

		require.Empty(t, c.advanceClock(int(assignedMs+scheduler.DeadlineMs-c.clockMs)-5))
		result := c.applyBlocks(5)
		require.Equal(t, expected, findOnly[*record.Outcome](t, result.Records).Status)
		require.Len(t, result.EndedTasks, record.OwnerCount)
		require.Empty(t, c.vote(2, digest, correctOutput).Records)
	}
}

func TestInputStatesLabelAFailureWithoutVotes(t *testing.T) {
	for name, test := range map[string]struct {
		cause    payload.InputState
		authors  []record.Owner
		expected record.Status
	}{
		"late input":                  {payload.InputPending, []record.Owner{0, 1, 2}, record.StatusInputUnavailable},
		"slow run":                    {payload.InputPresent, []record.Owner{1, 2}, record.StatusDeadlineExceeded},
		"input at the device's owner": {payload.InputPresent, []record.Owner{0}, record.StatusDeadlineExceeded},
		"one report against two":      {payload.InputPresent, []record.Owner{1}, record.StatusInputUnavailable},
		"owners without a task":       {payload.InputPresentWithoutKernel, []record.Owner{4, 5, 6}, record.StatusInputUnavailable},
		"two owners lack the kernel":  {payload.InputPresentWithoutKernel, []record.Owner{1, 2, 2}, record.StatusDeadlineExceeded},
		"no worker has the kernel":    {payload.InputPresentWithoutKernel, []record.Owner{0, 1, 2}, record.StatusInvalidRequest},
	} {
		c := newCluster(t, 14, 4)
		digest := c.startJob()
		for _, author := range test.authors {
			c.apply(author, payload.Payload{InputReports: []payload.InputReport{{RequestDigest: digest, State: test.cause}}})
		}
		require.Equal(t, test.expected, findOnly[*record.Outcome](t, c.applyBlocks(scheduler.DeadlineMs).Records).Status, name)
	}
}

func TestVotesApplyBeforeTheDeadline(t *testing.T) {
	c := newCluster(t, 14, 4)
	digest := c.startJob()
	c.vote(0, digest, correctOutput)
	c.vote(1, digest, correctOutput)
	c.clockMs += scheduler.DeadlineMs
	require.Equal(t, record.StatusCertified, findOnly[*record.Outcome](t, c.vote(2, digest, correctOutput).Records).Status)
}
