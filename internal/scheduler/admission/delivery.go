package admission

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// deliveryWindowSeconds is the time constant of the sums of work, and of the loss that follows them. Over seconds, a
	// slow seat looks like one that withholds its votes.
	deliveryWindowSeconds = 120
	// A missed run counts as missWeight runs, since it delays its job and makes placement avoid many further runs there.
	missWeight = 32
	// fullLoss is the loss of the whole share.
	fullLoss = 1_000_000
)

// Delivery counts the work that one owner's workers delivered, and derives how much of its share it loses for the rest.
// The zero value has no loss.
type Delivery struct {
	// deliveredMicros and missedMicros are decaying sums of cost, by device owner.
	deliveredMicros, missedMicros [record.OwnerCount]int64
	loss                          int64
}

// Code lists the fields.
func (d *Delivery) Code(c *codec.Codec) {
	for index := range record.OwnerCount {
		c.Int64(&d.deliveredMicros[index])
		c.Int64(&d.missedMicros[index])
	}
	c.Int64(&d.loss)
}

// CountVote adds a run of costMs for deviceOwner that got its vote, however late.
func (d *Delivery) CountVote(deviceOwner record.Owner, costMs int64) {
	d.deliveredMicros[deviceOwner] += costMs * 1000
}

// CountMiss adds a run of costMs for deviceOwner whose vote is no longer expected.
func (d *Delivery) CountMiss(deviceOwner record.Owner, costMs int64) {
	d.missedMicros[deviceOwner] += costMs * 1000
}

// advanceSecond moves the loss toward the weighted fraction of missed work. That must hold for the jobs of an honest
// owner, since a faulty one can keep its inputs from any replica.
func (d *Delivery) advanceSecond() {
	var losses [record.OwnerCount]int64
	for index := range losses {
		// One slot's work in the window counts as delivered, so that a few misses among few runs cost little.
		missedMs, deliveredMs := missWeight*d.missedMicros[index]/1000, d.deliveredMicros[index]/1000+deliveryWindowSeconds*1000
		losses[index] = fullLoss * missedMs / (missedMs + deliveredMs)
		d.deliveredMicros[index] -= d.deliveredMicros[index] / deliveryWindowSeconds
		d.missedMicros[index] -= d.missedMicros[index] / deliveryWindowSeconds
	}
	d.loss += (fleet.SelectConfirmed(losses) - d.loss) / deliveryWindowSeconds
}

// getKeptPercent returns the part of its share that the owner keeps, from 1 to 100.
func (d *Delivery) getKeptPercent() int64 { return 100 - 100*d.loss/fullLoss }
