package relay

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file measures how much later than other seats the own one delivers a proof. A timeout cannot show that, since it follows the usual delay.
// Now and then a second seat watches a job: a rival while the own seat carries the jobs, and otherwise the own one.

const (
	// The relay leaves its own seat above maxOwnLag, and returns below returnLag.
	maxOwnLag = 15 * time.Millisecond
	returnLag = 5 * time.Millisecond
	// maxLagSample and lagDivisor keep two rivals that are always first from causing that.
	maxLagSample = 40 * time.Millisecond
	lagDivisor   = 8
	// One part in ackDelayDivisor of the usual time to an ack is no lag, since the answers of busy seats differ by that much.
	ackDelayDivisor = 3
	// urgentProbeInterval applies above returnLag.
	probeInterval       = 500 * time.Millisecond
	urgentProbeInterval = 50 * time.Millisecond
)

// probe is open from the watch until both acks have come.
type probe struct {
	isOpen bool
	seat   record.Owner
	// ownAckAt and rivalAckAt are 0 until then.
	ownAckAt, rivalAckAt time.Duration
}

func (p *probe) isAt(seat record.Owner) bool { return p.isOpen && p.seat == seat }

func (r *Relay) startProbe(j *job) {
	c, interval := &r.carriers, probeInterval
	if c.ownLag > returnLag {
		interval = urgentProbeInterval
	}
	if r.now-c.probedAt < interval || j.submission == nil {
		return
	}
	seat := c.own
	if c.probeCount++; c.current == c.own {
		seat = record.Owner((int(c.own) + 1 + (c.probeCount+int(r.Directory.lastID.Index))%(record.OwnerCount-1)) % record.OwnerCount)
	}
	if c.seats[seat].isConnected && seat != c.current && !r.Directory.isAvoidedCarrier(seat) && j.seats[seat].sentAt == 0 {
		c.probedAt, j.probe = r.now, probe{isOpen: true, seat: seat}
		r.emit(SendToSeat{Seat: seat, Tag: j.getTag(), Watch: j.newWatch()})
	}
}

func (r *Relay) recordProbeAck(j *job, seat record.Owner) {
	ackAt := &j.probe.rivalAckAt
	if seat == r.carriers.own {
		ackAt = &j.probe.ownAckAt
	}
	if *ackAt == 0 {
		*ackAt = r.now
	}
	if j.probe.ownAckAt != 0 && j.probe.rivalAckAt != 0 {
		r.finishProbe(j)
	}
}

// finishProbe counts an ack that has not come by the end of j as the longest lag.
func (r *Relay) finishProbe(j *job) {
	p, c := &j.probe, &r.carriers
	if !p.isOpen {
		return
	}
	if p.isOpen = false; j.seats[p.seat].sentAt == 0 {
		r.emit(SendToSeat{Seat: p.seat, Tag: j.getTag(), IsCanceled: true})
	}
	switch {
	case p.rivalAckAt != 0 && p.ownAckAt == 0:
		c.ownLag += (maxLagSample - c.ownLag) / lagDivisor
	case p.rivalAckAt != 0:
		c.ownLag += (min(max(p.ownAckAt-p.rivalAckAt-r.GetAckDelay()/ackDelayDivisor, 0), maxLagSample) - c.ownLag) / lagDivisor
	case p.ownAckAt != 0:
		c.ownLag -= c.ownLag / lagDivisor
	}
}
