package client

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/manifest"
)

// KernelAgreement describes the votes for one kernel since the seats started. GetStatus reports only what three seats
// confirm, so no two can blame a kernel or an owner.
type KernelAgreement struct {
	Name    string `json:"name"`
	Version uint16 `json:"version"`
	Jobs    uint64 `json:"jobs"`
	// DisputedJobs counts the jobs whose votes differed. One lying owner can raise it.
	DisputedJobs uint64 `json:"disputed_jobs"`
	// OutvotedOwners voted against an output of three others in the last 24 hours.
	OutvotedOwners []string `json:"outvoted_owners"`
	// HonestOwnersDisagree is true if two lying owners cannot explain the differing votes of the last 24 hours.
	HonestOwnersDisagree bool `json:"honest_owners_disagree"`
}

// combineKernelAgreements returns the highest values that seatCount of the statuses reach.
func combineKernelAgreements(m *manifest.Manifest, statuses []*devicev1.Status, seatCount int) (combined []KernelAgreement) {
	for _, kernel := range m.ListKernels() {
		jobCounts, disputedCounts := make([]uint64, seatCount), make([]uint64, seatCount)
		blamingCount, outvotedCounts := 0, make([]int, len(m.Owners))
		for _, status := range statuses {
			index := slices.IndexFunc(status.GetKernelAgreements(), func(stated *devicev1.KernelAgreement) bool {
				return stated.GetName() == kernel.Name && stated.GetVersion() == uint32(kernel.Version)
			})
			if index < 0 {
				continue
			}
			stated := status.GetKernelAgreements()[index]
			jobCounts, disputedCounts = append(jobCounts, stated.GetJobs()), append(disputedCounts, stated.GetDisputedJobs())
			if stated.GetHonestOwnersDisagree() {
				blamingCount++
			}
			for ownerIndex, owner := range m.Owners {
				if slices.Contains(stated.GetOutvotedOwners(), owner.Name) {
					outvotedCounts[ownerIndex]++
				}
			}
		}
		slices.Sort(jobCounts)
		slices.Sort(disputedCounts)
		agreement := KernelAgreement{
			Name: kernel.Name, Version: kernel.Version, OutvotedOwners: []string{}, HonestOwnersDisagree: blamingCount >= seatCount,
			Jobs: jobCounts[len(jobCounts)-seatCount], DisputedJobs: disputedCounts[len(disputedCounts)-seatCount],
		}
		for ownerIndex, count := range outvotedCounts {
			if count >= seatCount {
				agreement.OutvotedOwners = append(agreement.OutvotedOwners, m.Owners[ownerIndex].Name)
			}
		}
		combined = append(combined, agreement)
	}
	return combined
}
