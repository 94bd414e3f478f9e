package scheduler

import (
	"reflect"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file describes the users' kernels for devices, workers and operators. No rule of the log reads it.

// GetApprovals returns those of owner, which the caller must not modify, and the Revision of its next change.
func (s *Scheduler) GetApprovals(owner record.Owner) (approvals []payload.Approval, revision uint32) {
	return s.releases.approvals[owner], s.releases.revisions[owner]
}

// BuildCatalog returns the users' kernels that can run. The default of a name is its newest version that record.Quorum
// owners support, so that two who withhold their votes cannot stop it. Without one, it is the oldest that record.VoteQuorum support.
// Without that too, devices take the newest, unless the catalog marks an earlier one that fewer owners have rolled back.
func (s *Scheduler) BuildCatalog() manifest.Catalog {
	catalog, defaults := manifest.Catalog{}, map[string]versionSupport{}
	for index, kernel := range s.manifest.ListKernels() {
		if !kernel.IsUserKernel() || kernel.Version == 0 {
			continue
		}
		catalog = append(catalog, manifest.CatalogEntry{Kernel: kernel, IsPinned: index < len(s.manifest.Kernels)})
		if candidate := (versionSupport{kernel.Version, s.countSupporters(&kernel)}); candidate.precedes(defaults[kernel.Name]) {
			defaults[kernel.Name] = candidate
		}
	}
	for index := range catalog {
		entry := &catalog[index]
		if _, found := defaults[entry.Name]; !found {
			defaults[entry.Name] = versionSupport{version: s.findLeastOpposedVersion(catalog, entry.Name)}
		}
		entry.IsDefault = entry.Version == defaults[entry.Name].version
	}
	return catalog
}

// findLeastOpposedVersion returns the newest version of name with the fewest rollbacks, or 0 if that is the newest of all.
func (s *Scheduler) findLeastOpposedVersion(catalog manifest.Catalog, name string) uint16 {
	var newest, found uint16
	minCount := record.OwnerCount
	for _, entry := range catalog {
		if entry.Name != name {
			continue
		}
		ownerCount := 0
		for owner := range record.Owner(record.OwnerCount) {
			ownerCount += countTrue(s.hasRolledBack(owner, &entry.Kernel))
		}
		if newest = max(newest, entry.Version); ownerCount < minCount || ownerCount == minCount && entry.Version > found {
			found, minCount = entry.Version, ownerCount
		}
	}
	if found == newest {
		return 0
	}
	return found
}

// hasRolledBack reports whether owner has limited kernel to the devices that pin it, or has uninstalled it.
func (s *Scheduler) hasRolledBack(owner record.Owner, kernel *manifest.Kernel) bool {
	return s.getApprovalState(owner, kernel) == payload.ApprovedOnRequest || slices.Contains(s.releases.withdrawn[owner], kernel.Digest)
}

type versionSupport struct {
	version    uint16
	ownerCount int
}

// precedes reports whether v is a better default than other, which may be zero.
func (v versionSupport) precedes(other versionSupport) bool {
	if other.ownerCount >= record.Quorum {
		return v.ownerCount >= record.Quorum && v.version > other.version
	}
	return v.ownerCount >= record.Quorum || v.ownerCount >= record.VoteQuorum && (other.version == 0 || v.version < other.version)
}

// countSupporters counts the owners that offer kernel, and have not rolled it back.
func (s *Scheduler) countSupporters(kernel *manifest.Kernel) (ownerCount int) {
	for owner := range record.Owner(record.OwnerCount) {
		ownerCount += countTrue(s.fleet.Groups[owner].Offers(&kernel.Digest) && !s.hasRolledBack(owner, kernel))
	}
	return ownerCount
}

// getApprovalState compares only the digest, since owners may have edited the limits in the manifest.
func (s *Scheduler) getApprovalState(owner record.Owner, kernel *manifest.Kernel) payload.ApprovalState {
	if index := s.releases.findApproval(owner, kernel); index >= 0 && s.releases.approvals[owner][index].Kernel.Digest == kernel.Digest {
		return s.releases.approvals[owner][index].State
	}
	return payload.NotApproved
}

// KernelOffer is who approves and offers one version of a user's kernel.
type KernelOffer struct {
	manifest.CatalogEntry
	// CanRun is false for a version that is not in the catalog yet, or no longer.
	CanRun bool
	// States and WorkerCounts are indexed by owner. The latter counts the workers that are up and offer the version.
	States       [record.OwnerCount]payload.ApprovalState
	WorkerCounts [record.OwnerCount]int
}

// ListKernelOffers returns the catalog's entries, and then the other versions that an owner has approved.
func (s *Scheduler) ListKernelOffers() (offers []KernelOffer) {
	for _, entry := range s.BuildCatalog() {
		offers = append(offers, s.describeOffer(entry, true))
	}
	for _, approvals := range s.releases.approvals {
		for _, approval := range approvals {
			if !slices.ContainsFunc(offers, func(listed KernelOffer) bool {
				return listed.IsPinned && listed.Digest == approval.Kernel.Digest || reflect.DeepEqual(listed.Kernel, approval.Kernel)
			}) {
				offers = append(offers, s.describeOffer(manifest.CatalogEntry{Kernel: approval.Kernel}, false))
			}
		}
	}
	return offers
}

func (s *Scheduler) describeOffer(entry manifest.CatalogEntry, canRun bool) KernelOffer {
	offer := KernelOffer{CatalogEntry: entry, CanRun: canRun}
	for owner := range record.Owner(record.OwnerCount) {
		if offer.States[owner] = s.releases.getState(owner, &entry.Kernel); entry.IsPinned {
			offer.States[owner] = s.getApprovalState(owner, &entry.Kernel)
		}
		for _, w := range s.fleet.Groups[owner].Workers {
			offer.WorkerCounts[owner] += countTrue(w.Slots > 0 && w.Kernels.Contains(&entry.Digest))
		}
	}
	return offer
}

// ListWorkerOffers returns the kernels that each worker of owner offers, by index.
func (s *Scheduler) ListWorkerOffers(owner record.Owner) (offers []payload.KernelOffers) {
	for _, w := range s.fleet.Groups[owner].Workers {
		offers = append(offers, w.Kernels)
	}
	return offers
}
