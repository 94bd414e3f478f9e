package relayprotocol

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// RevokedWorkers lists, in ascending order, the indexes of the revoked workers of the receiver's owner. It replaces an earlier list.
type RevokedWorkers []uint16

// Code lists the fields.
func (r *RevokedWorkers) Code(c *codec.Codec) {
	codec.List(c, "revoked workers", (*[]uint16)(r), maxWorkersPerOwner, func(index *uint16, c *codec.Codec) { c.Uint16(index) })
}

// WithoutRevoked returns a copy of f without the workers of owner that more than record.MaxFaultyOwners of lists name.
func (f *Fleet) WithoutRevoked(owner record.Owner, lists *[record.OwnerCount]RevokedWorkers) *Fleet {
	filtered := *f
	filtered[owner] = slices.Clone(f[owner])
	for index := range filtered[owner] {
		seatCount := 0
		for _, list := range lists {
			if _, isListed := slices.BinarySearch(list, uint16(index)); isListed {
				seatCount++
			}
		}
		if seatCount > record.MaxFaultyOwners {
			filtered[owner][index] = nil
		}
	}
	return &filtered
}
