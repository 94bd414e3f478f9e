package relay

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file moves devices from a relay that is slow to one of its siblings, the other workers of its owner. The device of the
// next job moves, so busy devices move first.

const (
	// moveInterval lets a move take effect before the next. It shrinks with the excess of the delay.
	moveInterval            = 200 * time.Millisecond
	minMoveIntervalFraction = 0.25
	// A move needs a delay of moveFactor times the sibling's, plus moveMargin.
	moveFactor = 1.5
	moveMargin = 5 * time.Millisecond
	// Once in spreadInterval, a device moves to a sibling that has far fewer jobs and is slower by at most moveMargin.
	// One that was slow would otherwise stay empty.
	spreadInterval    = 500 * time.Millisecond
	spreadFactor      = 2
	minSpreadRunCount = 20
)

type balancer struct {
	// These select the siblings.
	comparisonCount, spreadCount int
	nextMoveAt, nextSpreadAt     time.Duration
	// lastDevice keeps a relay's only busy device from moving back and forth.
	lastDevice record.DeviceID
}

// reviewBalance follows the start of j.
func (r *Relay) reviewBalance(j *job) {
	b, self := &r.balancer, r.Directory.lastID
	previousDevice := b.lastDevice
	b.lastDevice = j.getDevice()
	// Only the seat's sums tell of the siblings.
	if r.now < b.nextMoveAt || r.now >= r.delays.pooledUntil {
		return
	}
	b.comparisonCount++
	sibling := r.findSibling(b.comparisonCount)
	if sibling == nil {
		return
	}
	// The own delay needs samples, and a sibling without any counts as the mean of the others.
	delay := r.delays.findWorker(self).getMean(0)
	usual := (r.delays.owners[self.Owner].meanSum - delay) / time.Duration(max(r.Directory.upCounts[self.Owner]-1, 1))
	if limit := moveFactor*r.delays.findWorker(sibling.Worker).getMean(usual).Seconds() + moveMargin.Seconds(); delay.Seconds() > limit {
		r.moveDevice(j, sibling, time.Duration(float64(moveInterval)*max(limit/delay.Seconds(), minMoveIntervalFraction)))
	} else if r.now >= b.nextSpreadAt && j.getDevice() != previousDevice {
		b.nextSpreadAt, b.spreadCount = r.now+spreadInterval, b.spreadCount+1
		r.spreadDevice(j, r.findSibling(b.spreadCount))
	}
}

// findSibling returns nil unless the sibling with number, modulo their count, is up.
func (r *Relay) findSibling(number int) *record.Endpoint {
	siblings := r.Directory.fleet[r.Directory.owner]
	offset := 1 + number%max(len(siblings)-1, 1)
	if sibling := siblings[(int(r.Directory.lastID.Index)+offset)%len(siblings)]; sibling != nil && hasSlots(&r.Directory.view.View, sibling.Worker) {
		return sibling
	}
	return nil
}

func (r *Relay) spreadDevice(j *job, sibling *record.Endpoint) {
	if sibling == nil {
		return
	}
	own, other := *r.delays.findWorker(r.Directory.lastID), r.delays.findWorker(sibling.Worker)
	if own.runCount > spreadFactor*other.runCount+minSpreadRunCount && other.getMean(0) <= own.getMean(0)+moveMargin {
		r.moveDevice(j, sibling, moveInterval)
	}
}

func (r *Relay) moveDevice(j *job, sibling *record.Endpoint, interval time.Duration) {
	r.balancer.nextMoveAt = r.now + interval
	r.stats.DeviceMoves++
	r.answerDevice(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerRelay, Relay: sibling})
}

// measureOwnSlots follows a binding. A relay costs its job its pauses, and without a free slot a wait or a further transfer.
func (r *Relay) measureOwnSlots(j *job) {
	if delay := r.pauses.estimateDelay(); delay > 0 {
		r.recordDelay(r.Directory.lastID, 0, delay)
	}
	if own := j.findAcceptedRun(r.Directory.key); own == nil {
		r.recordDelay(r.Directory.lastID, 0, r.hedger.inputLag.mean)
	} else if own.wait > 0 {
		r.recordDelay(own.Worker, 0, own.wait)
	}
}
