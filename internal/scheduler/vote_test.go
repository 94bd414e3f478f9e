package scheduler_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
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

func TestOwnerThatDiffersFromThreeIsReplacedBeforeAnyCertificate(t *testing.T) {
	c := newCluster(t, 14, 16)
	waiting := c.startJob()
	var result *scheduler.Result
	for _, other := range []record.Owner{2, 2, 3, 4} {
		digest := c.startJobOn(0, 1, other)
		c.vote(1, digest, forgedOutput)
		require.Zero(t, c.scheduler.GetStatus().Owners[0].Suspects, "two Byzantine owners can differ from an honest one")
		result = c.vote(other, digest, correctOutput)
	}
	for _, row := range c.scheduler.GetStatus().Owners {
		require.Equal(t, [record.OwnerCount]bool{1: true}, row.Suspects)
	}
	hedges := slices.DeleteFunc(filterRecords[*record.Extension](result.Records), func(e *record.Extension) bool { return e.RequestDigest != waiting })
	require.Len(t, hedges, 1)
	require.Equal(t, record.ReasonOverdue, hedges[0].Reason)
	require.Len(t, hedges[0].Replicas, 1)
	require.True(t, c.scheduler.AcceptsVote(waiting, 1), "a suspect's vote counts")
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

func TestShadowIsJudgedAfterTheOutcome(t *testing.T) {
	runLateForgery(t, func(*manifest.Manifest, *scheduler.Scheduler, scheduler.Commit, *scheduler.Result) {})
}

func runLateForgery(t *testing.T, observe observer) {
	c := newCluster(t, 14, 4, observe)
	digest := c.startJob()
	c.vote(1, digest, forgedOutput)
	added := findOnly[*record.Extension](t, c.vote(0, digest, correctOutput).Records).Replicas[0]
	c.vote(2, digest, correctOutput)
	c.vote(added.Worker.Owner, digest, correctOutput)

	var shadows []*record.Extension
	for len(shadows) == 0 {
		result := c.submit(c.signRequest(0, c.newRequest(0), listFirstWorkers(0, 1, 2)...))
		digest, shadows = result.NewTasks[0].RequestDigest, append(shadows, filterRecords[*record.Extension](result.Records)...)
		for _, replica := range findOnly[*record.Assignment](t, result.Records).Replicas {
			require.NotEqual(t, record.Owner(1), replica.Worker.Owner)
			c.vote(replica.Worker.Owner, digest, correctOutput)
		}
	}
	require.Len(t, shadows, 1)
	require.Equal(t, record.ReasonShadow, shadows[0].Reason)
	require.Len(t, c.scheduler.ListTasks(shadows[0].Replicas[0].Worker), 1)
	require.True(t, c.scheduler.AcceptsVote(digest, 1))
	result := c.vote(1, digest, forgedOutput)
	require.Len(t, result.Contradictions, 1)
	require.Len(t, result.EndedTasks, 1)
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
			require.Empty(t, c.advanceClock(100+int(c.scheduler.GetSlackMs(0, 100))-20))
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

func TestPendingInputDelaysTheHedge(t *testing.T) {
	c := newCluster(t, 14, 4)
	digest := c.startJob()
	c.apply(0, payload.Payload{InputReports: []payload.InputReport{{RequestDigest: digest, DurationMs: 2000}}})
	require.Empty(t, c.advanceClock(1500))
	c.apply(0, payload.Payload{InputReports: []payload.InputReport{{RequestDigest: digest}}})
	c.vote(0, digest, correctOutput)
	// Only the device's own seat can delay the hedge.
	c.apply(1, payload.Payload{InputReports: []payload.InputReport{{RequestDigest: digest, DurationMs: 2000}}})
	require.Len(t, findOnly[*record.Extension](t, c.advanceClock(200)).Replicas, 2)
}

func TestOnlyTheDeviceOwnerReportsOnTheInput(t *testing.T) {
	c := newCluster(t, 14, 4)
	digest := c.startJob()
	requireRunCountAfterInputReport := func(author record.Owner, durationMs uint16, expected int) {
		t.Helper()
		c.apply(author, payload.Payload{InputReports: []payload.InputReport{{RequestDigest: digest, DurationMs: durationMs}}})
		require.Equal(t, expected, c.scheduler.GetStatus().Owners[2].RunCount)
	}
	requireRunCountAfterInputReport(2, payload.MaxInputPendingMs, 1)
	requireRunCountAfterInputReport(0, payload.MaxInputPendingMs, 0)
	requireRunCountAfterInputReport(2, 0, 0)
	requireRunCountAfterInputReport(0, 0, 1)
	// Without a vote the runs cease to be load, and the device's owner cannot make them load again.
	c.advanceClock(300)
	requireRunCountAfterInputReport(0, 0, 0)
}

func TestVoteEndsTheWaitForAnInput(t *testing.T) {
	c := newCluster(t, 14, 4)
	digest := c.startJob()
	c.apply(0, payload.Payload{InputReports: []payload.InputReport{{RequestDigest: digest, DurationMs: payload.MaxInputPendingMs}}})
	require.Empty(t, c.advanceClock(1000))
	c.vote(1, digest, correctOutput)
	require.Len(t, findOnly[*record.Extension](t, c.advanceClock(100)).Replicas, 2)
}

func TestLateReplicaIsExcusedOnce(t *testing.T) {
	for author, isExcused := range map[record.Owner]bool{0: true, 2: false} {
		c := newCluster(t, 14, 4)
		digest := c.startJob()
		excuse := payload.Payload{InputReports: []payload.InputReport{{RequestDigest: digest, State: payload.InputLateAtReplica, Replica: 2}}}
		c.vote(0, digest, correctOutput)
		c.vote(1, digest, correctOutput)
		c.advanceClock(100)
		c.apply(author, excuse)
		require.Equal(t, isExcused, len(c.advanceClock(100)) == 0)
		c.apply(author, excuse)
		c.advanceClock(50)
		c.vote(2, digest, correctOutput)
		require.Positive(t, c.scheduler.GetStatus().Owners[0].ScoreMilli[2], "lateness after the excuse counts")
	}
}

// Faulty owner 2 reports a pending input and withholds its vote. Two honest votes show that the input arrived in time.
func TestFaultyReplicaInputReportDoesNotMakeTheHedgeABackgroundRun(t *testing.T) {
	c := newCluster(t, 28, 8)
	digest := c.startJob()
	c.vote(0, digest, correctOutput)
	c.vote(1, digest, correctOutput)
	c.apply(2, payload.Payload{InputReports: []payload.InputReport{{RequestDigest: digest}}})
	added := findOnly[*record.Extension](t, c.advanceClock(150)).Replicas[0].Worker
	require.Equal(t, priority.Guaranteed, c.scheduler.ListTasks(added)[0].Class)
}

func TestLongUploadGetsNoFurtherReplicas(t *testing.T) {
	c := newCluster(t, 14, 4)
	digest := c.startJob()
	for range 16 {
		c.apply(0, payload.Payload{InputReports: []payload.InputReport{{RequestDigest: digest, DurationMs: 2000}}})
		require.Empty(t, c.advanceClock(1000))
	}
	require.Equal(t, record.ReasonAllOwners, findOnly[*record.Extension](t, c.advanceClock(4500)).Reason)
}

func TestCommitGapCountsAgainstNobody(t *testing.T) {
	c := newCluster(t, 14, 4)
	digest := c.startJob()
	c.vote(0, digest, correctOutput)
	require.Empty(t, c.applyBlocks(1900).Records)
	require.Empty(t, c.advanceClock(50))
	c.vote(1, digest, correctOutput)
	findOnly[*record.Outcome](t, c.vote(2, digest, correctOutput).Records)
	scores := c.scheduler.GetStatus().Owners[0].ScoreMilli
	require.Less(t, slices.Max(scores[:]), int64(1000), "only the 60 ms after the gap may count")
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
		c.advanceClock(5500)
		state, _ := c.scheduler.FindJob(digest)
		require.Len(t, state.Replicas, record.OwnerCount, "a job 5 s overdue has a replica on every owner")
		require.Zero(t, c.scheduler.GetStatus().Owners[2].RunCount, "and is no longer part of the workers' load")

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
