package relayprotocol

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Kernels is what a worker has learned about the users' kernels from each DirectoryUpdate.
type Kernels struct {
	Catalog manifest.Catalog
	// Offers is indexed like Fleet.
	Offers [record.OwnerCount][]payload.KernelOffers
}

// Approvals are those of the seat's owner.
type Approvals []payload.Approval

// Code lists the fields.
func (a *Approvals) Code(c *codec.Codec) { payload.CodeApprovals(c, (*[]payload.Approval)(a)) }
