package scheduler_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

func TestRequestChain(t *testing.T) {
	c := newCluster(t, 14, 4)
	first := c.newRequest(0)
	c.submit(c.signRequest(0, first))
	for name, test := range map[string]struct {
		edit     func(*record.Request)
		expected scheduler.SkipReason
	}{
		"same request":   {func(r *record.Request) { *r = first }, scheduler.SkipDuplicate},
		"used sequence":  {func(r *record.Request) { r.JobID.Sequence = 1 }, scheduler.SkipDuplicate},
		"gap":            {func(r *record.Request) { r.JobID.Sequence = 3 }, scheduler.SkipGap},
		"wrong previous": {func(r *record.Request) { r.PreviousDigest[0]++ }, scheduler.SkipWrongPrevious},
		"unknown device": {func(r *record.Request) { r.JobID.Device.Name = "other" }, scheduler.SkipUnauthorized},
	} {
		request := c.newRequest(0)
		test.edit(&request)
		result := c.submit(c.signRequest(0, request))
		require.Empty(t, result.Records, name)
		require.Len(t, result.Skips, 1, name)
		require.Equal(t, test.expected, result.Skips[0].Reason, name)
	}

	// The same request through every seat in one commit is assigned once, by the first.
	var blocks []scheduler.Block
	for seat := range record.Owner(record.OwnerCount) {
		blocks = append(blocks, c.newBlock(6-seat, payload.Payload{Submissions: []payload.Submission{c.signRequest(6-seat, c.newRequest(0))}}))
	}
	result := c.applyBlocks(5, blocks...)
	require.Equal(t, record.Owner(6), findOnly[*record.Assignment](t, result.Records).EntrySeat)
	require.Len(t, result.Skips, 6)
}

func TestInvalidRequestTakesItsSequence(t *testing.T) {
	c := newCluster(t, 14, 4)
	request := c.newRequest(0)
	request.Kernel = "unknown"
	result := c.submit(c.signRequest(0, request))
	require.Empty(t, findOnly[*record.Assignment](t, result.Records).Replicas)
	require.Equal(t, record.StatusInvalidRequest, findOnly[*record.Outcome](t, result.Records).Status)
	require.Empty(t, result.NewTasks)
	require.Equal(t, uint64(2), c.newRequest(0).JobID.Sequence)
}

func TestEnrollmentKeepsTheChain(t *testing.T) {
	c := newCluster(t, 14, 4)
	c.startJob()
	revocation := c.newKeyChange(0, record.RoleDevice, "d0", record.PublicKey{})
	require.Empty(t, c.apply(1, payload.Payload{Enrollments: []payload.Enrollment{revocation}}).Records, "another owner cannot revoke")
	require.Len(t, c.apply(0, payload.Payload{Enrollments: []payload.Enrollment{revocation}}).Records, 1)
	require.Equal(t, scheduler.SkipUnauthorized, c.submit(c.signRequest(0, c.newRequest(0))).Skips[0].Reason)

	again := c.newKeyChange(0, record.RoleDevice, "d0", deviceKey)
	require.Len(t, c.apply(0, payload.Payload{Enrollments: []payload.Enrollment{again, again}}).Records, 1)
	require.Equal(t, uint64(2), findOnly[*record.Assignment](t, c.submit(c.signRequest(0, c.newRequest(0))).Records).Request.JobID.Sequence)
}

func TestLateEnrollmentDoesNotUndoARevocation(t *testing.T) {
	for role, name := range map[record.Role]string{record.RoleDevice: "d0", record.RoleWorker: "w0"} {
		c := newCluster(t, 14, 4)
		applyEnrollment := func(enrollment payload.Enrollment) []record.Record {
			return c.apply(0, payload.Payload{Enrollments: []payload.Enrollment{enrollment}}).Records
		}
		duplicated := c.newKeyChange(0, role, name, record.PublicKey{1})
		require.Len(t, applyEnrollment(duplicated), 1)
		require.Len(t, applyEnrollment(c.newKeyChange(0, role, name, record.PublicKey{})), 1)
		require.Empty(t, applyEnrollment(duplicated))

		delayed := c.newKeyChange(0, role, name, record.PublicKey{2})
		require.Empty(t, applyEnrollment(c.newKeyChange(0, role, name, record.PublicKey{})), "already revoked")
		require.Empty(t, applyEnrollment(delayed))

		restored, err := scheduler.Restore(c.Manifest, c.scheduler.AppendSnapshot(nil))
		require.NoError(t, err)
		require.Equal(t, uint32(4), restored.GetRevision(delayed.Principal))
		key, _ := restored.FindPrincipalKey(delayed.Principal)
		require.Zero(t, key)
	}
}

func TestWorkerEnrollmentAndStatus(t *testing.T) {
	c := newCluster(t, 14, 4)
	id := record.WorkerID{Owner: 1}
	copied := newEnrollment(1, record.RoleWorker, "copy", getWorkerKey(id))
	require.ErrorContains(t, c.scheduler.CheckEnrollment(&copied.Enrollment), "already enrolled for worker w0")
	require.Empty(t, c.apply(1, payload.Payload{Enrollments: []payload.Enrollment{copied}}).Records)

	expected, _ := c.scheduler.FindWorkerByKey(1, getWorkerKey(id))
	outside := newStatus(id, payload.WorkerUp, 9)
	outside.Address = "192.0.2.1:80"
	c.apply(1, payload.Payload{WorkerStatuses: []payload.WorkerStatus{outside}})
	c.apply(2, payload.Payload{WorkerStatuses: []payload.WorkerStatus{newStatus(id, payload.WorkerDown, 0)}})
	require.Equal(t, expected, c.scheduler.ListWorkers(1)[0])

	c.apply(1, payload.Payload{WorkerStatuses: []payload.WorkerStatus{newStatus(id, payload.WorkerUp, 60_000)}})
	require.Equal(t, 8, c.scheduler.GetStatus().Owners[1].Slots, "the contract caps the share")

	c.apply(1, payload.Payload{Enrollments: []payload.Enrollment{c.newKeyChange(1, record.RoleWorker, "w0", record.PublicKey{})}})
	c.apply(1, payload.Payload{WorkerStatuses: []payload.WorkerStatus{newStatus(id, payload.WorkerUp, 4)}})
	_, found := c.scheduler.FindWorkerByKey(1, getWorkerKey(id))
	require.False(t, found)
	require.Equal(t, payload.WorkerDown, c.scheduler.ListWorkers(1)[0].State)
}

func TestProposalIsRepaired(t *testing.T) {
	down := record.WorkerID{Owner: 3}
	for name, replicas := range map[string][]record.WorkerID{
		"empty":          nil,
		"one owner":      {{Owner: 1}, {Owner: 1, Index: 1}, {Owner: 1}},
		"unknown worker": {{Owner: 0}, {Owner: 1}, {Owner: 2, Index: 9}},
		"down worker":    {{Owner: 0}, {Owner: 1}, down},
		"seven replicas": listFirstWorkers(3, 3, 4, 4, 5, 5, 6),
	} {
		c := newCluster(t, 14, 4)
		c.apply(3, payload.Payload{WorkerStatuses: []payload.WorkerStatus{newStatus(down, payload.WorkerDown, 0)}})
		assignment := findOnly[*record.Assignment](t, c.submit(c.signRequest(0, c.newRequest(0), replicas...)).Records)
		require.True(t, assignment.Repaired, name)
		owners := map[record.Owner]bool{}
		for _, replica := range assignment.Replicas {
			owners[replica.Worker.Owner] = true
			require.NotEqual(t, down, replica.Worker, name)
		}
		require.Len(t, assignment.Replicas, record.VoteQuorum, name)
		require.Len(t, owners, record.VoteQuorum, name)
		require.Equal(t, record.Owner(0), assignment.Relay.Worker.Owner, name)
	}
}

func TestNoRunQueuesWhileAnotherWorkerIsFree(t *testing.T) {
	c := newCluster(t, 14, 4)
	for range 14 * 4 * 3 / 4 / record.VoteQuorum {
		c.submit(c.signRequest(0, c.newRequest(0), listFirstWorkers(1, 2, 3)...))
	}
	for owner := range record.Owner(record.OwnerCount) {
		for _, worker := range c.scheduler.ListWorkers(owner) {
			require.LessOrEqual(t, worker.RunCount, 4)
		}
	}
}

func TestExtraReplicasNeedSpareSlots(t *testing.T) {
	c := newCluster(t, 7, 1)
	for _, expectedCount := range []int{5, 3} {
		result := c.submit(c.signRequest(0, c.newRequest(0), listFirstWorkers(0, 1, 2, 3, 4, 5, 6)...))
		require.Len(t, findOnly[*record.Assignment](t, result.Records).Replicas, expectedCount)
	}
}

func TestRefusalWithoutThreeOwners(t *testing.T) {
	c := newCluster(t, 2, 4)
	skip := c.submit(c.signRequest(0, c.newRequest(0))).Skips[0]
	require.Equal(t, scheduler.SkipRefused, skip.Reason)
	require.Positive(t, skip.RetryAfterMs)
	require.Equal(t, uint64(1), c.newRequest(0).JobID.Sequence)
}

func TestJunkExhaustsOnlyItsAuthorsRequestBudget(t *testing.T) {
	c := newCluster(t, 14, 4)
	digest := c.startJob()
	valid := c.signRequest(1, c.newRequest(1))
	// A request that was signed for another entry seat spoils the whole payload.
	junk := payload.Payload{Submissions: []payload.Submission{valid, c.signRequest(0, c.newRequest(2))}}
	for c.scheduler.GetBudget(1).Requests {
		require.Empty(t, filterRecords[*record.Assignment](c.apply(1, junk).Records))
		require.Less(t, c.scheduler.GetStats().JunkEntries[1], uint64(30))
	}
	entries := payload.Payload{
		Submissions: []payload.Submission{valid},
		Votes:       c.signVote(record.WorkerID{Owner: 1}, digest, nil),
	}
	result := c.applyBlocks(0, c.newBlock(1, entries))
	findOnly[*record.CountedVote](t, result.Records)
	require.Equal(t, []scheduler.Deferral{{Author: 1, Round: c.round, Entries: &payload.Payload{Submissions: entries.Submissions}}}, result.Deferrals)
	require.True(t, c.scheduler.GetBudget(0).Requests)

	c.advanceClock(200)
	findOnly[*record.Assignment](t, c.apply(1, *result.Deferrals[0].Entries).Records)
}

func TestEntrySeatRefusesTheOwnerThatDrainsItsBudget(t *testing.T) {
	c := newCluster(t, 14, 4)
	gap := c.newRequest(5)
	gap.JobID.Sequence = 9
	entries := &payload.Payload{Submissions: make([]payload.Submission, payload.MaxSubmissions)}
	for index := range entries.Submissions {
		entries.Submissions[index].Request, entries.Submissions[index].DeviceKey = gap, deviceKey
	}
	for range 16_384 / payload.MaxSubmissions {
		c.applyBlocks(1, scheduler.Block{Payload: payload.NewVerified(c.Manifest, 0, entries, nil)})
	}
	c.applyBlocks(2) // The budget has refilled for 10 ms in all.
	for owner, expected := range map[record.Owner]bool{5: false, 0: true} {
		request := c.newRequest(owner)
		_, admitted := c.scheduler.CheckAdmission(0, &request, scheduler.MeasureWork(c.Manifest, &request), new(scheduler.Pending))
		require.Equal(t, expected, admitted)
	}
}

func TestLogTakesTheBatchThatTheEntrySeatAdmitted(t *testing.T) {
	c := newCluster(t, 7, 9)
	request, pending := c.newRequest(0), new(scheduler.Pending)
	request.CostMs = 1000
	work := scheduler.MeasureWork(c.Manifest, &request)
	var submissions []payload.Submission
	for {
		if _, admitted := c.scheduler.CheckAdmission(0, &request, work, pending); !admitted {
			break
		}
		submissions = append(submissions, c.signRequest(0, request))
		pending.Owners[0], pending.Device = pending.Owners[0].Add(work), pending.Device.Add(work)
		request.PreviousDigest = c.Manifest.ID().Hash(&request)
		request.JobID.Sequence++
	}
	require.Greater(t, len(submissions), 7*9/record.VoteQuorum, "an idle fleet takes enough jobs to fill its slots")
	require.Empty(t, c.submit(submissions...).Skips)
}

func TestSkippedRequestCostsItsBytes(t *testing.T) {
	measureUnits := func(parameterBytes int) int64 {
		c := newCluster(t, 14, 4)
		request := c.newRequest(0)
		request.JobID.Sequence, request.Parameters = 9, strings.Repeat("p", parameterBytes)
		result := c.applyBlocks(5000, c.newBlock(0, payload.Payload{Submissions: []payload.Submission{c.signRequest(0, request)}}))
		require.Len(t, result.Skips, 1)
		return c.scheduler.GetBudget(0).SpentRequestUnits
	}
	require.EqualValues(t, 7, measureUnits(record.MaxParametersBytes)-measureUnits(0))
}
