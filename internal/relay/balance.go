package relay

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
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
)

type balancer struct {
	// comparisonCount selects the sibling.
	comparisonCount int
	nextMoveAt      time.Duration
}

// reviewBalance follows the start of j.
func (r *Relay) reviewBalance(j *job) {
	b, self, siblings := &r.balancer, r.Directory.GetSelf().Worker, r.Directory.fleet[r.Directory.owner]
	// Only the seat's sums tell of the siblings.
	if r.now < b.nextMoveAt || r.now >= r.delays.pooledUntil {
		return
	}
	b.comparisonCount++
	sibling := siblings[(int(self.Index)+b.comparisonCount)%len(siblings)]
	if sibling == nil || !hasSlots(&r.Directory.view.View, sibling.Worker) {
		return
	}
	// The own delay needs samples, and a sibling without any counts as the mean of the others.
	delay := r.delays.findWorker(self).getMean(0)
	usual := (r.delays.owners[self.Owner].meanSum - delay) / time.Duration(max(r.Directory.upCounts[self.Owner]-1, 1))
	if limit := moveFactor*r.delays.findWorker(sibling.Worker).getMean(usual).Seconds() + moveMargin.Seconds(); delay.Seconds() > limit {
		b.nextMoveAt = r.now + time.Duration(float64(moveInterval)*max(limit/delay.Seconds(), minMoveIntervalFraction))
		r.stats.DeviceMoves++
		r.answerDevice(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerRelay, Relay: sibling})
	}
}

// measureOwnSlots follows a binding. A relay without a free slot costs its job a wait, or a further transfer.
func (r *Relay) measureOwnSlots(j *job) {
	if own := j.findRun(r.Directory.key); own == nil {
		r.recordDelay(r.Directory.lastID, 0, r.hedger.inputLag.mean)
	} else if own.wait > 0 {
		r.recordDelay(own.Worker, 0, own.wait)
	}
}
