package fleet

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// Offers reports whether a worker that is not revoked offered the kernel with digest when it was last connected, or is
// expected to fetch it again. A stopped worker is expected to only while none is up.
func (g *Group) Offers(digest *record.Digest) bool {
	if g.hasOfferingWorker(digest) {
		return true
	} else if !g.RetainedOffers.Contains(digest) {
		return false
	}
	isAnyUp := g.FindNear(0, (*Worker).IsUp) != nil
	return g.FindNear(0, func(w *Worker) bool {
		return w.IsUp() == isAnyUp && w.Endpoint.TLSKey != record.PublicKey{} && !w.Kernels.ContainsFailed(digest)
	}) != nil
}

// RetainOffers updates RetainedOffers.
func (g *Group) RetainOffers(approvals []payload.Approval) {
	var retained payload.KernelOffers
	for index := range approvals {
		if digest := &approvals[index].Kernel.Digest; approvals[index].Source != "" && (g.RetainedOffers.Contains(digest) || g.hasOfferingWorker(digest)) {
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
