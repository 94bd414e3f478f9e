// Package chain decides which replica forwards a relay's input to the others, and how long the relay waits for that.
//
// A relay cannot tell a forwarder that withholds from a receiver that lies, so a failure counts against
// both, each in its role. The relay then swaps the roles, or feeds both itself. Nothing here affects an
// owner's standing in the log. journal/forwarding.md has the alternatives.
package chain

import (
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// The relay waits for minTimeout plus timeoutFactor times the usual lag of a direct transfer. The factor grows
	// by one for each queueingLag, since on queueing links lags vary more, and a second transfer adds to the queues.
	minTimeout    = 10 * time.Millisecond
	maxTimeout    = 2 * time.Second
	timeoutFactor = 2
	queueingLag   = 8 * time.Millisecond
	// A lag is taken to be proportional to the input's size plus latencyBytes.
	latencyBytes = 1 << 20
	// defaultSecondsPerByte is that of a link of 2 Gbit/s.
	defaultSecondsPerByte = 4e-9
	// lagWeight is the weight of one sample in an owner's usual lag.
	lagWeight = 1.0 / 4

	// A chain is used while its owners' failure rates exceed the median owner's by less than maxExcessFailureRate in sum.
	maxExcessFailureRate = 0.2
	risingFailureWeight  = 1.0 / 8
	fallingFailureWeight = 1.0 / 16
	failureHalfLife      = 30 * time.Second
	// A receipt after promptFraction of the timeout counts as part of a failure. Otherwise a forwarder could delay
	// every input by almost the timeout, at no cost to itself.
	promptFraction = 0.6
)

// byOwner holds one value for each worker owner.
type byOwner [record.OwnerCount]float64

// getMedian lies between the values of two honest owners.
func (values byOwner) getMedian() float64 {
	slices.Sort(values[:])
	return values[len(values)/2]
}

// Planner holds what one relay has learned. Its zero value is ready. It is not safe for concurrent use.
type Planner struct {
	// logLags holds the mean logarithm of the lag per byte, relative to defaultSecondsPerByte.
	logLags                                     byOwner
	forwarderFailureRates, receiverFailureRates byOwner
	decayedAt                                   time.Time
}

func computeLag(logLag float64, inputBytes int) time.Duration {
	return time.Duration(math.Exp(logLag) * defaultSecondsPerByte * float64(inputBytes+latencyBytes) * float64(time.Second))
}

// RecordLag takes the time by which a directly fed worker of owner had an input later than the relay.
func (p *Planner) RecordLag(owner record.Owner, inputBytes int, lag time.Duration) {
	sample := math.Log(float64(max(lag, time.Millisecond)) / float64(computeLag(0, inputBytes)))
	p.logLags[owner] += lagWeight * (sample - p.logLags[owner])
}

// ComputeTimeout returns how long after the relay a receiver may confirm an input.
func (p *Planner) ComputeTimeout(inputBytes int) time.Duration {
	usual := p.logLags.getMedian()
	factor := timeoutFactor + float64(computeLag(usual, latencyBytes))/float64(queueingLag)
	return min(minTimeout+time.Duration(factor*float64(computeLag(usual, inputBytes))), maxTimeout)
}

// RecordReceipt takes the time by which a worker of receiver, fed by one of forwarder, had an input later than the relay.
func (p *Planner) RecordReceipt(forwarder, receiver record.Owner, inputBytes int, lag time.Duration) {
	fraction := float64(lag) / float64(p.ComputeTimeout(inputBytes))
	p.addFailureSample(forwarder, receiver, min(max(fraction-promptFraction, 0)/(1-promptFraction), 1))
}

// RecordFailure notes that a worker of receiver did not confirm in time what a worker of forwarder had to send it.
func (p *Planner) RecordFailure(forwarder, receiver record.Owner) {
	p.addFailureSample(forwarder, receiver, 1)
}

func (p *Planner) addFailureSample(forwarder, receiver record.Owner, sample float64) {
	for _, rate := range [...]*float64{&p.forwarderFailureRates[forwarder], &p.receiverFailureRates[receiver]} {
		*rate += max(risingFailureWeight*(sample-*rate), fallingFailureWeight*(sample-*rate))
	}
}

// SelectForwarder returns the index of the first of owners that should forward to all the others, or -1.
// It never selects relayOwner, whose links a chain is meant to relieve.
func (p *Planner) SelectForwarder(relayOwner record.Owner, owners []record.Owner, now time.Time) int {
	if len(owners) < 2 {
		return -1
	}
	p.decayFailureRates(now)
	usualForwarderRate, usualReceiverRate := p.forwarderFailureRates.getMedian(), p.receiverFailureRates.getMedian()
	return slices.IndexFunc(owners, func(forwarder record.Owner) bool {
		excess := p.forwarderFailureRates[forwarder] - usualForwarderRate
		for _, receiver := range owners {
			if receiver != forwarder {
				excess += p.receiverFailureRates[receiver] - usualReceiverRate
			}
		}
		return forwarder != relayOwner && excess < maxExcessFailureRate
	})
}

func (p *Planner) decayFailureRates(now time.Time) {
	factor := math.Exp2(-float64(now.Sub(p.decayedAt)) / float64(failureHalfLife))
	for owner := range record.OwnerCount {
		p.forwarderFailureRates[owner] *= factor
		p.receiverFailureRates[owner] *= factor
	}
	p.decayedAt = now
}
