package scheduler

import (
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file releases versions of users' kernels without an amendment. A version is released once record.Quorum owners
// approve the same entry, and until fewer than record.VoteQuorum do. Its name and version then never get another digest.

type releases struct {
	// approvals, revisions and withdrawn are indexed by owner.
	approvals [record.OwnerCount][]payload.Approval
	revisions [record.OwnerCount]uint32
	// withdrawn has the digests that the owner has uninstalled, while they are pinned or any owner approves them.
	withdrawn [record.OwnerCount][]record.Digest
	// active and history are in the order of release. history also has those that have ended.
	active  []manifest.Kernel
	history []releasedVersion
}

type releasedVersion struct {
	name    string
	version uint16
	digest  record.Digest
}

func (r *releases) code(c *codec.Codec, version uint8) {
	for owner := range r.approvals {
		payload.CodeApprovals(c, &r.approvals[owner])
		if c.Uint32(&r.revisions[owner]); version > directJobsVersion {
			codec.List(c, "withdrawn digests", &r.withdrawn[owner], math.MaxInt32, (*record.Digest).Code)
		}
	}
	codec.List(c, "releases", &r.active, record.OwnerCount*payload.MaxKernelOffers, (*manifest.Kernel).CodeUserKernel)
	codec.List(c, "released versions", &r.history, math.MaxInt32, func(released *releasedVersion, c *codec.Codec) {
		record.CodeName(c, "kernel name", &released.name)
		c.Uint16(&released.version)
		released.digest.Code(c)
	})
}

// findApproval returns the index of owner's approval with the name and version of kernel, or -1.
func (r *releases) findApproval(owner record.Owner, kernel *manifest.Kernel) int {
	return slices.IndexFunc(r.approvals[owner], func(approval payload.Approval) bool {
		return approval.Kernel.Name == kernel.Name && approval.Kernel.Version == kernel.Version
	})
}

// getState returns payload.NotApproved also if owner has approved other files or limits under that name and version.
func (r *releases) getState(owner record.Owner, kernel *manifest.Kernel) payload.ApprovalState {
	if index := r.findApproval(owner, kernel); index >= 0 && reflect.DeepEqual(&r.approvals[owner][index].Kernel, kernel) {
		return r.approvals[owner][index].State
	}
	return payload.NotApproved
}

func (r *releases) countApprovals(kernel *manifest.Kernel) (ownerCount int) {
	for owner := range record.Owner(record.OwnerCount) {
		ownerCount += countTrue(r.getState(owner, kernel) != payload.NotApproved)
	}
	return ownerCount
}

func (r *releases) findReleasedDigest(kernel *manifest.Kernel) *record.Digest {
	for index := range r.history {
		if released := &r.history[index]; released.name == kernel.Name && released.version == kernel.Version {
			return &released.digest
		}
	}
	return nil
}

// CheckApproval returns why the log would ignore approval from owner, or nil.
func (s *Scheduler) CheckApproval(owner record.Owner, approval *payload.Approval) error {
	switch {
	case approval.State == payload.NotApproved:
		return nil
	case s.releases.findApproval(owner, &approval.Kernel) < 0 && len(s.releases.approvals[owner]) == payload.MaxKernelOffers:
		return fmt.Errorf("the owner has approved %d kernel versions, which is the limit; uninstall one first", payload.MaxKernelOffers)
	}
	return s.checkVersion(&approval.Kernel)
}

// checkVersion returns an error if the name and version of kernel stand for something else.
func (s *Scheduler) checkVersion(kernel *manifest.Kernel) error {
	pinned, releasedDigest := s.manifest.FindLastPinnedKernel(kernel.Name, kernel.Version), s.releases.findReleasedDigest(kernel)
	switch {
	case slices.ContainsFunc(s.manifest.Kernels, func(other manifest.Kernel) bool { return other.Name == kernel.Name && !other.IsUserKernel() }):
		return fmt.Errorf("%s is the name of a built-in kernel", kernel.Name)
	case pinned != nil && pinned.Digest != kernel.Digest || s.conflictsWithNextEpoch(kernel) || releasedDigest != nil && *releasedDigest != kernel.Digest:
		return fmt.Errorf("kernel %s version %d has had other files; give these a new version", kernel.Name, kernel.Version)
	case pinned != nil && s.manifest.Definition.FindKernel(kernel.Name, kernel.Version) == nil:
		return fmt.Errorf("an amendment has retired kernel %s version %d", kernel.Name, kernel.Version)
	}
	return nil
}

func (s *Scheduler) retainOffers(owner record.Owner) {
	s.fleet.Groups[owner].RetainOffers(s.releases.approvals[owner])
}

func (s *Scheduler) applyApprovalChanges(block *blockState) {
	owner, r := block.Author, &s.releases
	for index, change := range block.entries.ApprovalChanges {
		if !s.GetBudget(owner).Requests {
			s.openDeferral(block).ApprovalChanges = block.entries.ApprovalChanges[index:]
			return
		}
		s.authors[owner].budget.Requests.ChargeUnits(budget.ApprovalUnits)
		if change.Revision != r.revisions[owner] || s.CheckApproval(owner, &change.Approval) != nil {
			continue
		}
		approvals := slices.Clone(r.approvals[owner]) // GetApprovals has handed out the old list.
		if previous := r.findApproval(owner, &change.Kernel); previous >= 0 {
			approvals = slices.Delete(approvals, previous, previous+1)
		}
		r.withdrawn[owner] = slices.DeleteFunc(r.withdrawn[owner], func(digest record.Digest) bool { return digest == change.Kernel.Digest })
		if change.State != payload.NotApproved {
			approvals = append(approvals, change.Approval)
		} else {
			r.withdrawn[owner] = append(r.withdrawn[owner], change.Kernel.Digest)
		}
		r.approvals[owner], r.revisions[owner] = approvals, change.Revision+1
		s.retainOffers(owner)
		s.addRelease(&change.Kernel)
		s.updateReleases()
	}
}

// addRelease does nothing unless kernel has its approvals, and is neither pinned nor released yet.
func (s *Scheduler) addRelease(kernel *manifest.Kernel) {
	r := &s.releases
	if r.countApprovals(kernel) < record.Quorum || s.manifest.FindKernel(kernel.Name, kernel.Version) != nil || s.checkVersion(kernel) != nil {
		return
	}
	if r.active = append(r.active, *kernel); r.findReleasedDigest(kernel) == nil {
		r.history = append(r.history, releasedVersion{kernel.Name, kernel.Version, kernel.Digest})
	}
}

// updateReleases ends those that lack approvals or that the manifest has taken over, and lets s.manifest find the others.
func (s *Scheduler) updateReleases() {
	s.releases.active = slices.DeleteFunc(s.releases.active, func(kernel manifest.Kernel) bool {
		return s.releases.countApprovals(&kernel) < record.VoteQuorum || s.manifest.FindLastPinnedKernel(kernel.Name, kernel.Version) != nil
	})
	var catalog manifest.Catalog
	for _, kernel := range s.releases.active {
		catalog = append(catalog, manifest.CatalogEntry{Kernel: kernel})
	}
	s.manifest = s.manifest.WithCatalog(catalog)
	isListed := map[record.Digest]bool{}
	for _, kernel := range s.manifest.Kernels {
		isListed[kernel.Digest] = true
	}
	for _, approval := range slices.Concat(s.releases.approvals[:]...) {
		isListed[approval.Kernel.Digest] = true
	}
	for owner, digests := range s.releases.withdrawn {
		s.releases.withdrawn[owner] = slices.DeleteFunc(digests, func(digest record.Digest) bool { return !isListed[digest] })
	}
}
