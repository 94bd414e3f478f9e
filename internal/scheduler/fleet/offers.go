package fleet

import "github.com/kaldmark-port/tallyport/record"

// Offers reports whether a worker that is not revoked offered the kernel with digest when it was last connected.
func (g *Group) Offers(digest *record.Digest) bool {
	return g.FindNear(0, func(w *Worker) bool {
		return (w.Kernels.Contains(digest) || w.Kernels.ContainsPending(digest)) && w.Endpoint.TLSKey != record.PublicKey{}
	}) != nil
}

// countOffers adds sign times the slots of w to each kernel that it offers, once even if it lists that kernel twice.
func (g *Group) countOffers(w *Worker, sign int64) {
	for _, digest := range w.Kernels.ListDistinct() {
		capacity := g.offered[digest]
		capacity.Add(&Capacity{Slots: sign * w.Slots, speed: sign * w.speed})
		if g.offered[digest] = capacity; capacity.Slots == 0 {
			delete(g.offered, digest)
		}
	}
	if g.slotsByOffers[w.Kernels] += sign * w.Slots; g.slotsByOffers[w.Kernels] == 0 {
		delete(g.slotsByOffers, w.Kernels)
	}
}

// CountSharedSlots returns the slots, at most the contracted ones, of the workers that offer both digest and otherDigest.
func (g *Group) CountSharedSlots(digest, otherDigest *record.Digest) (slotCount int64) {
	for offers, slots := range g.slotsByOffers {
		if offers.Contains(digest) && offers.Contains(otherDigest) {
			slotCount += slots
		}
	}
	return min(slotCount, g.ContractedSlots)
}

// SumBacklogs returns the pending runs of all users' kernels, by device owner, on the workers that can run the kernel with digest.
func (g *Group) SumBacklogs(digest *record.Digest) (sums [record.OwnerCount]Backlog) {
	demand := Demand{KernelDigest: digest}
	for _, w := range g.Workers {
		if w.PendingCount > 0 && w.Accepts(&demand) {
			for owner := range sums {
				sums[owner].Pending.Add(w.Backlogs[owner].Pending)
				sums[owner].Stalled.Add(w.Backlogs[owner].Stalled)
			}
		}
	}
	return sums
}

// CountOffers returns the number of owners that offer the kernel with digest.
func (f *Fleet) CountOffers(digest *record.Digest) (ownerCount int) {
	for owner := range f {
		if f[owner].Offers(digest) {
			ownerCount++
		}
	}
	return ownerCount
}

// CountUsableOffers returns the number of owners that can run the kernel with digest now.
func (f *Fleet) CountUsableOffers(digest *record.Digest) (ownerCount int) {
	demand := Demand{KernelDigest: digest}
	for owner := range f {
		if !f[owner].IsSilent && f[owner].FindNear(0, func(w *Worker) bool { return w.Accepts(&demand) }) != nil {
			ownerCount++
		}
	}
	return ownerCount
}
