package relay

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// This file keeps the job of a user's kernel to the workers that offer its version.

// SetKernels retains kernels.
func (d *Directory) SetKernels(kernels *relayprotocol.Kernels) { d.kernels = *kernels }

// findKernelDigest returns nil for a built-in kernel, and for one that the seat has not listed yet. Replies then tell who has it.
func (d *Directory) findKernelDigest(request *record.Request) *record.Digest {
	for index := range d.kernels.Catalog {
		if entry := &d.kernels.Catalog[index]; entry.Name == request.Kernel && entry.Version == request.KernelVersion {
			return &entry.Digest
		}
	}
	return nil
}

func (d *Directory) isOffering(id record.WorkerID, digest *record.Digest) bool {
	offers := d.kernels.Offers[id.Owner]
	return int(id.Index) < len(offers) && offers[id.Index].Contains(digest)
}

// HasEnoughOffers reports whether record.VoteQuorum owners may offer the kernel of request. Otherwise only the log can
// tell whether the job must wait or fail.
func (d *Directory) HasEnoughOffers(request *record.Request) bool {
	digest, ownerCount := d.findKernelDigest(request), 0
	for owner := 0; owner < record.OwnerCount && digest != nil; owner++ {
		if slices.ContainsFunc(d.kernels.Offers[owner], func(offers payload.KernelOffers) bool { return offers.Contains(digest) }) {
			ownerCount++
		}
	}
	return digest == nil || ownerCount >= record.VoteQuorum
}

// excludeWorkersWithoutKernel takes those from view. If the relay self is one, another worker may run for its owner.
func (d *Directory) excludeWorkersWithoutKernel(view *placement.View, self record.WorkerID, request *record.Request) {
	digest := d.findKernelDigest(request)
	if digest == nil {
		return
	}
	needsSibling := !d.isOffering(self, digest)
	for owner := range record.Owner(record.OwnerCount) {
		ownerView, hasOffer := &view.Owners[owner], false
		for index := range ownerView.Workers {
			worker := &ownerView.Workers[index]
			if !d.isOffering(record.WorkerID{Owner: owner, Index: uint16(index)}, digest) {
				worker.Slots = 0
			}
			worker.Unreachable, hasOffer = worker.Unreachable && !needsSibling, hasOffer || worker.Slots > 0
		}
		if !hasOffer {
			ownerView.Slots = 0
		}
	}
}
