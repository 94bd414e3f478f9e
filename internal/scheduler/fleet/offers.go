package fleet

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// Offers reports whether a worker that is not revoked offered the kernel with digest when it was last connected, or whether that offer is retained.
func (g *Group) Offers(digest *record.Digest) bool {
	return g.RetainedOffers.Contains(digest) || g.hasOfferingWorker(digest)
}

// RetainOffers keeps the offers of the approved kernels that workers fetch by themselves. A worker that has lost its
// files therefore withdraws none, unless it has fetched the kernel again and failed to run it.
func (g *Group) RetainOffers(approvals []payload.Approval) {
	var retained payload.KernelOffers
	for index := range approvals {
		digest := &approvals[index].Kernel.Digest
		hasFailed := func(w *Worker) bool {
			return w.Kernels.ContainsFailed(digest) && w.Endpoint.TLSKey != record.PublicKey{}
		}
		if approvals[index].Source != "" && (g.hasOfferingWorker(digest) || g.RetainedOffers.Contains(digest) && g.FindNear(0, hasFailed) == nil) {
			retained = retained.Add(*digest)
		}
	}
	g.RetainedOffers = retained
}

func (g *Group) hasOfferingWorker(digest *record.Digest) bool {
	return g.FindNear(0, func(w *Worker) bool {
		return (w.Kernels.Contains(digest) || w.Kernels.ContainsPending(digest)) && w.Endpoint.TLSKey != record.PublicKey{}
	}) != nil
}

// CountOffers returns the number of owners that offer the kernel with digest.
func (f *Fleet) CountOffers(digest *record.Digest) (ownerCount int) {
	for owner := range f.Groups {
		if f.Groups[owner].Offers(digest) {
			ownerCount++
		}
	}
	return ownerCount
}

// CountUsableOffers returns the number of owners that can run the kernel with digest now.
func (f *Fleet) CountUsableOffers(digest *record.Digest) (ownerCount int) {
	demand := Demand{KernelDigest: digest}
	for owner := range f.Groups {
		if !f.Groups[owner].IsSilent && f.Groups[owner].FindNear(0, func(w *Worker) bool { return w.Accepts(&demand) }) != nil {
			ownerCount++
		}
	}
	return ownerCount
}
