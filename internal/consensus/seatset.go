package consensus

import (
	"iter"
	"math/bits"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// seatSet has one bit per seat. Every count in the protocol is the size of a seatSet, so no author
// counts twice.
type seatSet uint8

const allSeats seatSet = 1<<record.OwnerCount - 1

func newSeatSet(seat record.Owner) seatSet { return 1 << seat }

func (s *seatSet) add(seat record.Owner)          { *s |= newSeatSet(seat) }
func (s *seatSet) remove(seat record.Owner)       { *s &^= newSeatSet(seat) }
func (s seatSet) contains(seat record.Owner) bool { return s&newSeatSet(seat) != 0 }
func (s seatSet) count() int                      { return bits.OnesCount8(uint8(s)) }
func (s seatSet) isQuorum() bool                  { return s.count() >= record.Quorum }
func (s seatSet) hasHonestSeat() bool             { return s.count() > record.MaxFaultyOwners }

// all yields the members in ascending order.
func (s seatSet) all() iter.Seq[record.Owner] {
	return func(yield func(record.Owner) bool) {
		for seat := range record.Owner(record.OwnerCount) {
			if s.contains(seat) && !yield(seat) {
				return
			}
		}
	}
}

// findNext returns the first member after seat, cyclically. The set must not be empty.
func (s seatSet) findNext(seat record.Owner) record.Owner {
	if above := s >> (seat + 1) << (seat + 1); above != 0 {
		s = above
	}
	return record.Owner(bits.TrailingZeros8(uint8(s)))
}

func (s *seatSet) code(c *codec.Codec) { codec.Enum(c, "seat set", s, 0, allSeats) }
