package relayprotocol

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Kernels is what a seat tells its own workers about the users' kernels.
type Kernels struct {
	Catalog manifest.Catalog
	// Approvals are those of the seat's owner.
	Approvals []payload.Approval
	// Offers is indexed like Fleet.
	Offers [record.OwnerCount][]payload.KernelOffers
}

// Code lists the fields.
func (k *Kernels) Code(c *codec.Codec) {
	k.Catalog.Code(c)
	payload.CodeApprovals(c, &k.Approvals)
	for owner := range k.Offers {
		codec.List(c, "workers", &k.Offers[owner], maxWorkersPerOwner, (*payload.KernelOffers).Code)
	}
}
