package scheduler_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var recordRelease = flag.String("record-release", "", "record the snapshot from which later builds must continue, under this release's `name`")

func encodeRecords(records []record.Record) []byte {
	return codec.Append(nil, codec.Func(func(c *codec.Codec) {
		codec.List(c, "records", &records, record.MaxEntryRecords, record.CodeRecord)
	}))
}

// newRestoreCheck returns an observer that applies each commit to the previous commit's snapshot too.
func newRestoreCheck(t *testing.T) observer {
	var snapshot []byte
	return func(m *manifest.Manifest, state *scheduler.Scheduler, commit scheduler.Commit, expected *scheduler.Result) {
		previous := snapshot
		if snapshot = state.AppendSnapshot(make([]byte, 0, len(previous))); previous == nil {
			return
		}
		require.Equal(t, snapshot, joinSnapshotParts(state))
		restored, err := scheduler.Restore(m, previous)
		require.NoError(t, err)
		actual := restored.Apply(commit)
		require.Equal(t, encodeRecords(expected.Records), encodeRecords(actual.Records))
		require.Equal(t, expected, actual)
		require.Equal(t, state.GetStatus(), restored.GetStatus())
		require.Equal(t, snapshot, restored.AppendSnapshot(previous[:0]))
	}
}

func TestRestoreAtEveryCommit(t *testing.T) {
	t.Parallel()
	for name, runWorkload := range ruleWorkloads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWorkload(t, newRestoreCheck(t))
		})
	}
}

// getReleasedWorkerKey returns the key of a worker in the released snapshots. Nobody has its private key.
func getReleasedWorkerKey(id record.WorkerID) record.PublicKey {
	return sha256.Sum256(fmt.Append(nil, id))
}

// The released build wrote these snapshots of a cluster in which owner 1 had forged a vote.
func TestRestoreConvertsVersion1OnlyWithoutJobs(t *testing.T) {
	c := newCluster(t, 14, 4)
	expectedWorkers := c.scheduler.ListWorkers(6)
	for index := range expectedWorkers {
		worker := &expectedWorkers[index]
		worker.TLSKey, worker.IsDelegated = getReleasedWorkerKey(worker.Worker), false
	}
	snapshot, err := os.ReadFile("testdata/released/idle.snapshot")
	require.NoError(t, err)
	c.scheduler, err = scheduler.Restore(c.Manifest, snapshot)
	require.NoError(t, err)
	require.Equal(t, expectedWorkers, c.scheduler.ListWorkers(6))
	for _, owner := range c.scheduler.GetStatus().Owners {
		require.Equal(t, [record.OwnerCount]bool{1: true}, owner.Suspects)
	}
	c.clockMs = c.scheduler.GetStatus().ClockMs
	require.EqualValues(t, 2, findOnly[*record.Assignment](t, c.submit(c.signRequest(0, c.newRequest(0))).Records).Request.JobID.Sequence)

	snapshot, err = os.ReadFile("testdata/released/open-job.snapshot")
	require.NoError(t, err)
	_, err = scheduler.Restore(c.Manifest, snapshot)
	require.ErrorIs(t, err, scheduler.ErrOpenJobs)
}

// upgradeSnapshotFormat names the last snapshot before a staged upgrade, as a release writes it.
const upgradeSnapshotFormat = "testdata/released/staged-upgrade-%s.snapshot"

// writeUpgradeSnapshot ends the epoch of c with three open jobs, of which the first two have votes.
func writeUpgradeSnapshot(t *testing.T, c *cluster) {
	digests := []record.Digest{c.startJob(), c.startJob(), c.startJob()}
	c.vote(0, digests[0], forgedOutput)
	c.vote(1, digests[0], forgedOutput)
	c.vote(2, digests[1], forgedOutput)
	next, err := c.Manifest.Amend(testconsortium.Draft(c.Manifest, func(d *manifest.Definition) { d.RulesVersion = manifest.RulesVersion + 1 }))
	require.NoError(t, err)
	c.scheduler.PrepareEpoch(next)
	require.True(t, c.scheduler.EndEpoch(next, c.applyBlocks(5)))
	require.NoError(t, os.WriteFile(fmt.Sprintf(upgradeSnapshotFormat, *recordRelease), c.scheduler.AppendSnapshot(nil), 0o644))
}

func TestOpenJobsOfThePreviousReleaseEnd(t *testing.T) {
	if *recordRelease != "" {
		writeUpgradeSnapshot(t, newCluster(t, 14, 4))
	}
	for _, release := range []string{"06d8b20", "392890d", "adaefac2"} {
		t.Run(release, func(t *testing.T) { requireOpenJobsEnd(t, fmt.Sprintf(upgradeSnapshotFormat, release)) })
	}
}

func requireOpenJobsEnd(t *testing.T, snapshotPath string) {
	c := newCluster(t, 14, 4)
	snapshot, err := os.ReadFile(snapshotPath)
	require.NoError(t, err)
	c.scheduler, err = scheduler.Restore(c.Manifest, snapshot)
	require.NoError(t, err, "a field that is new since version %d must be decoded only from its own version on", snapshot[0])
	c.clockMs = c.scheduler.GetStatus().ClockMs
	tasks := c.scheduler.ListTasks(record.WorkerID{})
	require.Len(t, tasks, 3)

	// Each seat delegates to its workers again when they connect.
	vote := func(owner record.Owner, digest record.Digest) []record.Record {
		worker := c.scheduler.ListWorkers(owner)[0]
		entries := &payload.Payload{
			WorkerStatuses: []payload.WorkerStatus{c.addDelegation(newStatus(worker.Worker, payload.WorkerUp, 4), worker.TLSKey)},
			Votes:          []payload.Vote{{Vote: record.Vote{RequestDigest: digest, Worker: worker.Worker, Output: correctOutput}, Key: worker.TLSKey}},
		}
		return c.applyBlocks(5, scheduler.Block{Author: owner, Payload: payload.NewVerified(c.Manifest, owner, entries, nil)}).Records
	}
	// The votes from before the upgrade had another output, and are cast again.
	for _, task := range tasks[:2] {
		for owner := range record.Owner(record.VoteQuorum - 1) {
			require.Empty(t, filterRecords[*record.Outcome](vote(owner, task.RequestDigest)))
		}
		outcome := findOnly[*record.Outcome](t, vote(2, task.RequestDigest))
		require.Equal(t, correctOutput, outcome.Output)
	}
	require.Equal(t, tasks[2].RequestDigest, findOnly[*record.Outcome](t, c.advanceClock(30_000)).RequestDigest)
	require.Zero(t, c.scheduler.GetOpenJobCount())
	require.EqualValues(t, 4, findOnly[*record.Assignment](t, c.submit(c.signRequest(0, c.newRequest(0))).Records).Request.JobID.Sequence)
}

// "seat stage" restores a running seat's snapshot. This one has a hedged direct job with one vote, and the device's third request waits.
func TestRestoreReadsADirectJobAndAWaitingRequest(t *testing.T) {
	c := newCluster(t, 14, 4)
	snapshot, err := os.ReadFile("testdata/released/direct-job-adaefac2.snapshot")
	require.NoError(t, err)
	c.scheduler, err = scheduler.Restore(c.Manifest, snapshot)
	require.NoError(t, err)
	c.clockMs = c.scheduler.GetStatus().ClockMs
	jobs := c.scheduler.ListOpenJobs()
	require.Len(t, jobs, 1)
	require.Equal(t, [record.OwnerCount]bool{1: true}, jobs[0].Voted)
	result := c.apply(0, c.newChain(0, 1, false)[0])
	require.Equal(t, []uint64{2}, listAssignedSequences(result))
	// The release's consortium had another ID, so the waiting request names another predecessor.
	require.Len(t, result.Skips, 1)
	require.EqualValues(t, 3, result.Skips[0].JobID.Sequence)
}
