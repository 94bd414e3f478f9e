package fleet

import "github.com/kaldmark-port/tallyport/record"

// Offers reports whether a worker that is not revoked offered the kernel with digest when it was last connected.
func (g *Group) Offers(digest *record.Digest) bool {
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
