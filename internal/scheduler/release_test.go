package scheduler_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var allOwners = []record.Owner{0, 1, 2, 3, 4, 5, 6}

func newKernelVersion(version uint16) manifest.Kernel {
	kernel := userKernel
	kernel.Version, kernel.Digest = version, record.Digest{byte(version)}
	return kernel
}

func (c *cluster) approveKernel(kernel manifest.Kernel, state payload.ApprovalState, owners ...record.Owner) {
	for _, owner := range owners {
		_, revision := c.scheduler.GetApprovals(owner)
		c.apply(owner, payload.Payload{ApprovalChanges: []payload.ApprovalChange{{Approval: payload.Approval{Kernel: kernel, State: state}, Revision: revision}}})
	}
}

// offerVersions makes the first worker of each of owners offer the versions from 1 to lastVersion.
func (c *cluster) offerVersions(lastVersion uint16, owners ...record.Owner) {
	for _, owner := range owners {
		status := newStatus(record.WorkerID{Owner: owner}, payload.WorkerUp, 8)
		for version := range lastVersion {
			status.Kernels = status.Kernels.Add(newKernelVersion(version + 1).Digest)
		}
		c.apply(owner, payload.Payload{WorkerStatuses: []payload.WorkerStatus{status}})
	}
}

func (c *cluster) getDefaultVersion() uint16 {
	return c.Manifest.WithCatalog(c.scheduler.BuildCatalog()).SelectKernel(userKernel.Name, 0).Version
}

func (c *cluster) submitVersion(owner record.Owner, version uint16) (record.Digest, *scheduler.Result) {
	request := c.newRequest(owner)
	request.Kernel, request.KernelVersion, request.CostMs = userKernel.Name, version, 1
	return c.Manifest.ID().Hash(&request), c.submit(c.signRequest(0, request, listFirstWorkers(0, 1, 2)...))
}

// finishVersion returns the outcome of a job in which every replica votes for output.
func (c *cluster) finishVersion(owner record.Owner, version uint16, output []byte) *record.Outcome {
	digest, result := c.submitVersion(owner, version)
	for _, replica := range findOnly[*record.Assignment](c.tb, result.Records).Replicas {
		result = c.vote(replica.Worker.Owner, digest, output)
	}
	return findOnly[*record.Outcome](c.tb, result.Records)
}

// runReleases is a rule workload, so TestRestoreAtEveryCommit runs its checks.
func runReleases(t *testing.T, observe observer) {
	c := newEditedCluster(t, 7, 8, 7, func(definition *manifest.Definition) { definition.Kernels = append(definition.Kernels, userKernel) }, observe)
	second, other := newKernelVersion(2), newKernelVersion(2)
	other.Digest = record.Digest{99}
	c.offerVersions(1, allOwners...)
	c.offerVersions(2, 0, 1, 2, 3)
	c.approveKernel(second, payload.Approved, 0, 1, 2, 3)
	c.approveKernel(other, payload.Approved, 4, 5, 6)
	require.Equal(t, record.StatusInvalidRequest, c.finishVersion(0, 2, correctOutput).Status, "four approvals")
	require.Len(t, c.scheduler.ListKernelOffers(), 3)

	c.approveKernel(second, payload.Approved, 4)
	require.Equal(t, record.StatusCertified, c.finishVersion(0, 2, correctOutput).Status)
	require.EqualValues(t, 1, c.getDefaultVersion(), "four offers")
	c.offerVersions(2, 4)
	require.EqualValues(t, 2, c.getDefaultVersion())

	staleChange := payload.Payload{ApprovalChanges: []payload.ApprovalChange{{Approval: payload.Approval{Kernel: second, State: payload.Approved}}}}
	c.approveKernel(second, payload.ApprovedOnRequest, 0)
	c.apply(0, staleChange)
	require.EqualValues(t, 1, c.getDefaultVersion(), "a repeated payload undid the rollback")
	require.Equal(t, record.StatusCertified, c.finishVersion(0, 2, correctOutput).Status, "a device that pins the version")

	openDigest, _ := c.submitVersion(0, 2)
	c.approveKernel(second, payload.NotApproved, 0, 1, 2)
	require.Equal(t, record.StatusInvalidRequest, c.finishVersion(0, 2, correctOutput).Status, "two approvals")
	c.vote(0, openDigest, correctOutput)
	c.vote(1, openDigest, correctOutput)
	require.Equal(t, record.StatusCertified, findOnly[*record.Outcome](t, c.vote(2, openDigest, correctOutput).Records).Status)

	c.approveKernel(other, payload.Approved, allOwners...)
	require.Equal(t, record.StatusInvalidRequest, c.finishVersion(0, 2, correctOutput).Status, "a used version with another digest")
	c.approveKernel(second, payload.Approved, allOwners...)
	require.EqualValues(t, 2, c.getDefaultVersion())
}

// runApprovalLimits is a rule workload.
func runApprovalLimits(t *testing.T, observe observer) {
	c := newEditedCluster(t, 7, 8, 7, func(definition *manifest.Definition) { definition.Kernels = append(definition.Kernels, userKernel) }, observe)
	check := func(kernel manifest.Kernel) error {
		c.approveKernel(kernel, payload.Approved, 0)
		return c.scheduler.CheckApproval(0, &payload.Approval{Kernel: kernel, State: payload.Approved})
	}
	builtInName, otherFiles := newKernelVersion(2), userKernel
	builtInName.Name, otherFiles.Digest = "cold-chain", record.Digest{99}
	require.ErrorContains(t, check(builtInName), "built-in")
	require.ErrorContains(t, check(otherFiles), "has had other files")
	for version := range uint16(2 * payload.MaxKernelOffers) {
		c.approveKernel(newKernelVersion(version+1), payload.Approved, 0)
	}
	approvals, _ := c.scheduler.GetApprovals(0)
	require.Len(t, approvals, payload.MaxKernelOffers)
	require.ErrorContains(t, check(newKernelVersion(100)), "uninstall one first")
	require.NoError(t, check(userKernel))

	changes := slices.Repeat([]payload.ApprovalChange{{Approval: payload.Approval{Kernel: userKernel}}}, payload.MaxApprovalChanges)
	flood := slices.Repeat([]scheduler.Block{c.newBlock(1, payload.Payload{ApprovalChanges: changes})}, 30)
	require.NotEmpty(t, c.applyBlocks(5, flood...).Deferrals, "the budget does not limit the changes")
}

func TestWithoutFiveOffersTheOldestRunnableVersionIsTheDefault(t *testing.T) {
	c := newEditedCluster(t, 7, 8, 7, func(definition *manifest.Definition) {
		definition.Kernels = append(definition.Kernels, newKernelVersion(3), newKernelVersion(1), newKernelVersion(2))
	})
	c.offerVersions(3, 0, 1, 2, 3)
	require.EqualValues(t, 1, c.getDefaultVersion())
	c.offerVersions(2, 4)
	require.EqualValues(t, 2, c.getDefaultVersion())
}

func newLargeOutputCluster(t *testing.T, observers ...observer) *cluster {
	c := newEditedCluster(t, 7, 4000, 7, func(definition *manifest.Definition) {
		large := newKernelVersion(2)
		large.MaxOutputBytes = record.MaxDeclaredOutputBytes
		definition.Kernels = append(definition.Kernels, userKernel, large)
	}, observers...)
	c.offerVersions(2, allOwners...)
	return c
}

// runLargeOutputs is a rule workload.
func runLargeOutputs(t *testing.T, observe observer) {
	c, largest := newLargeOutputCluster(t, observe), make([]byte, record.MaxDeclaredOutputBytes)
	digest, _ := c.submitVersion(0, 1)
	require.Empty(t, c.vote(0, digest, largest[:record.MaxOutputBytes+1]).Records, "the kernel declares no large output")
	require.Empty(t, c.voteWithoutOutput(record.WorkerID{}, digest, correctOutput).Records, "nor may its votes omit one")
	c.advanceToOutcome()

	digest, result := c.submitVersion(0, 2)
	replicas, snapshotBytes := findOnly[*record.Assignment](t, result.Records).Replicas, len(c.scheduler.AppendSnapshot(nil))
	getNeed := func(index int) scheduler.OutputNeed {
		return c.scheduler.GetOutputNeed(&c.signVote(replicas[index].Worker, digest, largest)[0], sha256.Sum256(largest))
	}
	require.Empty(t, findOnly[*record.CountedVote](t, c.vote(replicas[0].Worker.Owner, digest, largest).Records).Output)
	require.Equal(t, []scheduler.OutputNeed{scheduler.OutputNotNeeded, scheduler.OutputMayBeNeeded}, []scheduler.OutputNeed{getNeed(0), getNeed(1)})
	result = c.voteWithoutOutput(replicas[1].Worker, digest, largest)
	require.Equal(t, record.Digest(sha256.Sum256(largest)), result.LargeOutputDigests[findOnly[*record.CountedVote](t, result.Records).Commitment])
	require.Empty(t, c.voteWithoutOutput(replicas[2].Worker, digest, largest).Records, "a digest cannot complete the quorum")
	require.Equal(t, scheduler.OutputNeeded, getNeed(2))
	require.Less(t, len(c.scheduler.AppendSnapshot(nil)), snapshotBytes+100, "the state holds the output")
	require.Equal(t, largest, findOnly[*record.Outcome](t, c.vote(replicas[2].Worker.Owner, digest, largest).Records).Output)
	require.Equal(t, scheduler.OutputOfUnknownJob, getNeed(2))
}

func (c *cluster) voteWithoutOutput(worker record.WorkerID, digest record.Digest, output []byte) *scheduler.Result {
	votes := c.signVote(worker, digest, output)
	votes[0].Output, votes[0].OutputDigest = nil, sha256.Sum256(output)
	return c.apply(worker.Owner, payload.Payload{Votes: votes})
}

// runOutputCharges is a rule workload.
func runOutputCharges(t *testing.T, observe observer) {
	c, largest := newLargeOutputCluster(t, observe), make([]byte, record.MaxDeclaredOutputBytes)
	const extraBytes = record.MaxDeclaredOutputBytes - record.MaxOutputBytes
	var digests []record.Digest
	for digest, result := c.submitVersion(0, 2); len(result.Skips) == 0; digest, result = c.submitVersion(0, 2) {
		digests = append(digests, digest)
	}
	require.Len(t, digests, budget.OutputCapacityBytes/extraBytes, "each open job reserves its kernel's limit")
	require.Equal(t, record.StatusCertified, c.finishVersion(1, 2, largest).Status, "another owner")
	require.Equal(t, record.StatusCertified, c.finishVersion(0, 1, correctOutput).Status, "a kernel with small outputs")

	finishJobs := func(output []byte) {
		var votes []payload.Vote
		for _, digest := range digests[:20] {
			for _, replica := range c.replicas[digest] {
				votes = append(votes, c.signVote(replica.Worker, digest, output)...)
			}
		}
		require.Len(t, filterRecords[*record.Outcome](c.apply(0, payload.Payload{Votes: votes}).Records), 20)
		digests = digests[20:]
	}
	finishJobs(largest)
	_, result := c.submitVersion(0, 2)
	require.Equal(t, scheduler.SkipRefused, result.Skips[0].Reason, "the outputs are a debt")
	c.applyBlocks(extraBytes/budget.OutputBytesPerMs + 1)
	_, result = c.submitVersion(0, 2)
	require.Empty(t, result.Skips, "time repays it")
	finishJobs(correctOutput)
	for range 20 {
		_, result = c.submitVersion(0, 2)
		require.Empty(t, result.Skips, "a small output returns the reservation")
	}
}

func TestVersionThatAnAmendmentRetiredIsNotReleased(t *testing.T) {
	founding := testconsortium.New(func(definition *manifest.Definition) { definition.Kernels = append(definition.Kernels, userKernel) })
	next, _ := founding.Enact(nil, func(definition *manifest.Definition) {
		definition.Kernels = definition.Kernels[:len(definition.Kernels)-1]
	})
	require.ErrorContains(t, scheduler.New(next.Manifest).CheckApproval(0, &payload.Approval{Kernel: userKernel, State: payload.Approved}), "retired")
}
