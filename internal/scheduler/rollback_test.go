package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// installVersion is approveKernel for an archive that the workers fetch.
func (c *cluster) installVersion(version uint16, state payload.ApprovalState, owners ...record.Owner) {
	for _, owner := range owners {
		_, revision := c.scheduler.GetApprovals(owner)
		approval := payload.Approval{Kernel: newKernelVersion(version), State: state, Source: "/archive"}
		c.apply(owner, payload.Payload{ApprovalChanges: []payload.ApprovalChange{{Approval: approval, Revision: revision}}})
	}
}

// newReleasedCluster has versions 1 and 2, which every owner has installed and offers.
func newReleasedCluster(t *testing.T, isPinned bool, observers ...observer) *cluster {
	c := newEditedCluster(t, 7, 8, 7, func(definition *manifest.Definition) {
		if isPinned {
			definition.Kernels = append(definition.Kernels, newKernelVersion(1), newKernelVersion(2))
		}
	}, observers...)
	c.installVersion(1, payload.Approved, allOwners...)
	c.installVersion(2, payload.Approved, allOwners...)
	c.offerVersions(2, allOwners...)
	return c
}

// The workers' offers never change here, as if they were down or had copies in their kernel_directory.
func requireUninstallsWithdrawSupport(t *testing.T, c *cluster) {
	c.installVersion(2, payload.ApprovedOnRequest, 0, 1, 2)
	require.EqualValues(t, 1, c.getDefaultVersion())
	c.installVersion(2, payload.NotApproved, 0)
	require.EqualValues(t, 1, c.getDefaultVersion(), "an uninstall undid the rollback")
	c.installVersion(2, payload.Approved, 0)
	require.EqualValues(t, 2, c.getDefaultVersion())
	c.installVersion(2, payload.NotApproved, 3)
	require.EqualValues(t, 1, c.getDefaultVersion(), "an uninstall without a rollback")
}

// runRollbacks is a rule workload.
func runRollbacks(t *testing.T, observe observer) {
	requireUninstallsWithdrawSupport(t, newReleasedCluster(t, false, observe))
}

func TestUninstallKeepsTheRollbackOfAPinnedVersion(t *testing.T) {
	requireUninstallsWithdrawSupport(t, newReleasedCluster(t, true))
}

// runRetainedOffers is a rule workload. All workers start again without their installed kernels.
func runRetainedOffers(t *testing.T, observe observer) {
	c := newReleasedCluster(t, false, observe)
	c.offerVersions(0, allOwners...)
	_, result := c.submitVersion(0, 2)
	require.Equal(t, []scheduler.SkipReason{scheduler.SkipRefused}, listSkipReasons(result))
	c.offerVersions(1, allOwners...)
	require.EqualValues(t, 2, c.getDefaultVersion(), "the earlier version was fetched first")

	c.installVersion(2, payload.ApprovedOnRequest, allOwners...)
	c.offerVersions(0, allOwners...)
	require.EqualValues(t, 1, c.getDefaultVersion())

	for _, owner := range allOwners {
		c.reportFailedVersion(record.WorkerID{Owner: owner}, 1)
	}
	require.Equal(t, record.StatusKernelUnavailable, findOnly[*record.Outcome](t, c.submitFailingVersion(1)).Status)
	require.EqualValues(t, 1, c.getDefaultVersion(), "no version has support, and all owners have rolled the newest back")
}

func (c *cluster) reportFailedVersion(worker record.WorkerID, version uint16) {
	status := newStatus(worker, payload.WorkerUp, 8)
	status.Kernels = status.Kernels.AddFailed(newKernelVersion(version).Digest)
	c.apply(worker.Owner, payload.Payload{WorkerStatuses: []payload.WorkerStatus{status}})
}

func TestOwnerWithoutAnEnrolledWorkerRetainsNoOffer(t *testing.T) {
	c := newReleasedCluster(t, false)
	c.installVersion(2, payload.NotApproved, 5, 6)
	require.EqualValues(t, 2, c.getDefaultVersion())
	principal := record.Principal{Owner: 0, Role: record.RoleWorker, Name: c.scheduler.ListWorkers(0)[0].Name}
	c.apply(0, payload.Payload{Enrollments: []payload.Enrollment{{Enrollment: record.Enrollment{Principal: principal}, Revision: c.scheduler.GetRevision(principal)}}})
	require.EqualValues(t, 1, c.getDefaultVersion())
}

func TestFailureOfAStoppedWorkerEndsNoRetainedOffer(t *testing.T) {
	c := newEditedCluster(t, 14, 8, 7, func(*manifest.Definition) {})
	c.installVersion(1, payload.Approved, allOwners...)
	c.offerVersions(1, allOwners...)
	for _, owner := range allOwners {
		stopped := record.WorkerID{Owner: owner, Index: 1}
		c.reportFailedVersion(stopped, 1)
		c.apply(owner, payload.Payload{WorkerStatuses: []payload.WorkerStatus{newStatus(stopped, payload.WorkerDown, 0)}})
	}
	c.offerVersions(0, allOwners...)
	_, result := c.submitVersion(0, 1)
	require.Equal(t, []scheduler.SkipReason{scheduler.SkipRefused}, listSkipReasons(result))
}

func (c *cluster) submitFailingVersion(version uint16) []record.Record {
	_, result := c.submitVersion(0, version)
	return result.Records
}

func TestAmendmentAndReleaseGiveAVersionOneDigest(t *testing.T) {
	c := newReleasedCluster(t, false)
	pinVersion := func(version uint16, digest record.Digest) *manifest.Manifest {
		kernel := newKernelVersion(version)
		kernel.Digest = digest
		next, err := c.Manifest.Amend(testconsortium.Draft(c.Manifest, func(d *manifest.Definition) { d.Kernels = append(d.Kernels, kernel) }))
		require.NoError(t, err)
		return next
	}
	require.NoError(t, c.scheduler.CheckPinnedKernels(pinVersion(2, newKernelVersion(2).Digest)))
	require.ErrorContains(t, c.scheduler.CheckPinnedKernels(pinVersion(2, record.Digest{99})), "has had other files")
	c.installVersion(2, payload.NotApproved, allOwners...)
	require.ErrorContains(t, c.scheduler.CheckPinnedKernels(pinVersion(2, record.Digest{99})), "has had other files")

	// An accepted amendment can wait for a departing owner's jobs.
	c.scheduler.PrepareEpoch(pinVersion(3, record.Digest{99}))
	c.installVersion(3, payload.Approved, allOwners...)
	require.Equal(t, record.StatusInvalidRequest, c.finishVersion(0, 3, correctOutput).Status)
}
