package client

import (
	"cmp"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file orders the seats for a request or a read.

const (
	// A seat is the last choice for this long after a broken stream, after another seat has overtaken it, and after an invalid proof.
	disconnectPenalty = time.Second
	overtakenPenalty  = 5 * time.Second
	forgeryPenalty    = time.Minute
)

// seatSet is a set of seats, one bit each.
type seatSet uint8

const allSeats seatSet = 1<<record.OwnerCount - 1

func (s seatSet) contains(seat record.Owner) bool       { return s&(1<<seat) != 0 }
func (s seatSet) withSeat(seat record.Owner) seatSet    { return s | 1<<seat }
func (s seatSet) withoutSeat(seat record.Owner) seatSet { return s &^ (1 << seat) }
func (s seatSet) countSeats() int                       { return bits.OnesCount8(uint8(s)) }

// route is an order of preference: the owner's seat, then the others at random, so that the devices of a failed seat spread evenly.
type route [record.OwnerCount]record.Owner

func newRoute(own record.Owner) route {
	order := route{own}
	for index, offset := range rand.Perm(record.OwnerCount - 1) {
		order[index+1] = (own + 1 + record.Owner(offset)) % record.OwnerCount
	}
	return order
}

// avoidSeat also collects elsewhere the outcomes that depend on seat. The caller holds the mutex.
func (s *shard) avoidSeat(seat record.Owner, cause error) {
	c, penalty := s.client, disconnectPenalty
	if errors.Is(cause, ErrInvalidProof) {
		penalty = forgeryPenalty
	} else if errors.Is(cause, errOvertaken) {
		penalty = overtakenPenalty
	}
	if s.now < time.Duration(c.avoidedUntil[seat].Load()) && penalty != forgeryPenalty {
		return
	}
	c.avoidedUntil[seat].Store(int64(s.now + penalty))
	c.options.Logger.Info("avoiding a seat", "seat", c.GetManifest().Owners[seat].Name, "cause", sanitizeText(cause.Error()))
	for _, h := range s.links[seat].jobs {
		if h.ack != nil && h.listWatchedSeats().countSeats() == 1 {
			h.collectElsewhere()
		}
	}
}

// sortSeats moves the avoided seats to the end of order, and the forgers behind those.
func (c *Client) sortSeats(order route) route {
	var penalties [record.OwnerCount]time.Duration
	now := c.getTime()
	for seat := range penalties {
		if remaining := time.Duration(c.avoidedUntil[seat].Load()) - now; remaining > 0 {
			penalties[seat] = max(remaining, overtakenPenalty)
		}
	}
	slices.SortStableFunc(order[:], func(first, second record.Owner) int { return cmp.Compare(penalties[first], penalties[second]) })
	return order
}

// listSeats returns the seats that a read by a principal of owner asks, the most trusted first.
func (c *Client) listSeats(owner record.Owner) []record.Owner {
	order := c.sortSeats(newRoute(owner % record.OwnerCount))
	return order[:]
}

// chooseSeat returns the device's best seat outside excluded, which must not hold every seat.
func (d *Device) chooseSeat(excluded seatSet) record.Owner {
	order := d.shard.client.sortSeats(d.route)
	return order[slices.IndexFunc(order[:], func(seat record.Owner) bool { return !excluded.contains(seat) })]
}
