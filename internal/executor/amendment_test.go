package executor

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// testLog feeds an executor commits in which each seat has a block.
type testLog struct {
	*Executor
	t       *testing.T
	clockMs uint64
}

// applyPayload returns the step of a commit with a position, stepMs after the last, in which author's block has data.
func (l *testLog) applyPayload(stepMs uint64, author record.Owner, data []byte) Step {
	l.clockMs += stepMs
	commit := &consensus.Commit{ClockMs: l.clockMs, WallTimeMs: 1000, Position: []byte("position")}
	for seat := range record.Owner(record.OwnerCount) {
		commit.Blocks = append(commit.Blocks, &consensus.Block{SignedBlockHeader: record.SignedBlockHeader{Header: record.BlockHeader{Author: seat}}})
	}
	commit.Blocks[author].Payload = data
	return l.Apply(commit)
}

func (l *testLog) restoreSnapshot(m *manifest.Manifest, step Step) {
	var err error
	l.Executor, _, err = Restore(m, &step.Entry.Checkpoint, slices.Concat(step.SnapshotParts...))
	require.NoError(l.t, err)
}

func (l *testLog) enrollPrincipal(owner record.Owner, role record.Role, statuses ...payload.WorkerStatus) {
	enrollment := record.Enrollment{Principal: record.Principal{Owner: owner, Role: role, Name: "name"}, Key: record.GetPublicKey(testconsortium.DeriveKey("key"))}
	l.applyPayload(1, owner, (&payload.Payload{Enrollments: []payload.Enrollment{{Enrollment: enrollment}}, WorkerStatuses: statuses}).Append(nil))
}

// submitJob proposes the next request of the device of enrollPrincipal.
func (l *testLog) submitJob(owner record.Owner) *scheduler.Result {
	id, key := l.manifest.ID(), testconsortium.DeriveKey("key")
	deviceID := record.DeviceID{Owner: owner, Name: "name"}
	device, _ := l.scheduler.FindDevice(deviceID)
	submission := payload.Submission{DeviceKey: record.GetPublicKey(key)}
	submission.Request = record.Request{JobID: record.JobID{Device: deviceID, Sequence: device.Sequence + 1}, PreviousDigest: device.Digest, Kernel: "cold-chain", KernelVersion: 1, CostMs: 50}
	submission.Signature = id.Sign(key, &record.Submission{RequestDigest: id.Hash(&submission.Request), EntrySeat: owner})
	return l.applyPayload(1, owner, (&payload.Payload{Submissions: []payload.Submission{submission}}).Append(nil)).Result
}

func TestReplacementWaitsForThePredecessorsJobs(t *testing.T) {
	consortium := testconsortium.New()
	m := consortium.Manifest
	l := &testLog{Executor: New(m), t: t}
	for owner := range record.Owner(record.OwnerCount) {
		l.enrollPrincipal(owner, record.RoleWorker, payload.WorkerStatus{Worker: record.WorkerID{Owner: owner}, Address: "127.0.0.1:7100", Slots: 8, State: payload.WorkerUp})
		l.enrollPrincipal(owner, record.RoleDevice)
	}
	l.submitJob(6)
	require.False(t, l.applyPayload(1, 0, payload.EncodeAmendment(testconsortium.Draft(m, testconsortium.ReplaceOwner(6, "newcomer")))).Entry.EndsEpoch())
	competing := l.applyPayload(1000, 1, payload.EncodeAmendment(testconsortium.Draft(m)))
	require.False(t, competing.Entry.EndsEpoch())

	l.restoreSnapshot(m, competing)
	require.Equal(t, scheduler.SkipRefused, l.submitJob(6).Skips[0].Reason)
	require.Empty(t, l.submitJob(0).Skips)
	last := l.applyPayload(scheduler.DeadlineMs-1000, 0, nil)
	require.True(t, last.Entry.EndsEpoch())
	require.Nil(t, l.applyPayload(1, 0, nil).Entry)

	last.Entry.SignedCheckpoint = consortium.SignCheckpoint(last.Entry.Checkpoint)
	require.NoError(t, certificate.NewVerifier(m).VerifyEntry(last.Entry))
	require.Equal(t, "newcomer", m.GetLatest().Owners[6].Name)
	l.restoreSnapshot(m.GetLatest(), last)
	require.Equal(t, 1, l.scheduler.GetOpenJobCount())
	require.Empty(t, l.scheduler.ListWorkers(6))
	require.Equal(t, scheduler.SkipUnauthorized, l.submitJob(6).Skips[0].Reason)
	reused := record.Enrollment{Principal: record.Principal{Owner: 6, Role: record.RoleDevice, Name: "name"}, Key: record.PublicKey{1}}
	require.ErrorContains(t, l.scheduler.CheckEnrollment(&reused), "former owner")
}

func TestInvalidAmendmentsEndNoEpochAndBlockNoOther(t *testing.T) {
	m := testconsortium.New(testconsortium.SetFirstRulesVersion).Manifest
	l := &testLog{Executor: New(m), t: t}
	valid := testconsortium.Draft(m, func(d *manifest.Definition) { d.RulesVersion = manifest.RulesVersion })
	_, err := l.CheckAmendment(valid, valid.Amendment.ExpiryTimeMs+1)
	require.ErrorContains(t, err, "expired")
	_, err = l.CheckAmendment(testconsortium.Draft(m), 0)
	require.ErrorContains(t, err, "that is in force")

	underSigned := payload.EncodeAmendment(&record.SignedAmendment{Amendment: valid.Amendment, Signatures: valid.Signatures[:record.Quorum-1]})
	for range amendmentBurstMs/AmendmentIntervalMs + 3 {
		require.False(t, l.applyPayload(0, 6, underSigned).Entry.EndsEpoch())
	}
	require.EqualValues(t, 3, l.scheduler.GetStats().JunkEntries[6])
	require.True(t, l.applyPayload(0, 0, payload.EncodeAmendment(valid)).Entry.EndsEpoch())
}

func TestAmendmentGivesNoReleasedVersionOtherFiles(t *testing.T) {
	m := testconsortium.New().Manifest
	l := &testLog{Executor: New(m), t: t}
	kernel := manifest.Kernel{Name: "model", Version: 1, MaxCostMs: 1000, MaxInputBytes: 1000, Digest: record.Digest{1}, MemoryMiB: 1, Vectors: []record.Digest{{2}}}
	for owner := range record.Owner(record.Quorum) {
		l.applyPayload(1, owner, (&payload.Payload{ApprovalChanges: []payload.ApprovalChange{{Approval: payload.Approval{Kernel: kernel, State: payload.Approved}}}}).Append(nil))
	}
	pinKernel := func(digest record.Digest) Step {
		kernel.Digest = digest
		return l.applyPayload(1, 0, payload.EncodeAmendment(testconsortium.Draft(m, func(d *manifest.Definition) { d.Kernels = append(d.Kernels, kernel) })))
	}
	require.False(t, pinKernel(record.Digest{2}).Entry.EndsEpoch())
	require.True(t, pinKernel(record.Digest{1}).Entry.EndsEpoch())
}

func TestNewRulesNeedFiveProposers(t *testing.T) {
	m := testconsortium.New().Manifest
	l := &testLog{Executor: New(m), t: t}
	proposal := payload.EncodeAmendment(testconsortium.Draft(m, func(d *manifest.Definition) { d.RulesVersion++ }))
	for _, author := range []record.Owner{6, 6, 0, 1, 2, 6} {
		step := l.applyPayload(1, author, proposal)
		require.False(t, step.Entry.EndsEpoch())
		require.True(t, step.RulesProposals[0].HasProposed[author])
		l.restoreSnapshot(m, step)
	}
	require.True(t, l.applyPayload(1, 3, proposal).Entry.EndsEpoch())
}

func TestKeyRotationFollowsManyAmendmentsOfALargeManifest(t *testing.T) {
	c := testconsortium.NewLargeHistory(60)
	_, err := New(c.Manifest).CheckAmendment(testconsortium.Draft(c.Manifest, testconsortium.RotateSeatKeys(0, "rotated")), 0)
	require.NoError(t, err)
}

func TestLogEnactsNoEpochThatACertificateFileCannotProve(t *testing.T) {
	m := testconsortium.NewLargeHistory(record.MaxEpoch).Manifest
	previous := m.FindEpoch(record.MaxEpoch - 1)
	_, err := New(previous).CheckAmendment(testconsortium.Draft(previous), 0)
	require.NoError(t, err)
	_, err = New(m).CheckAmendment(testconsortium.Draft(m), 0)
	require.ErrorContains(t, err, "for a certificate file")
}
