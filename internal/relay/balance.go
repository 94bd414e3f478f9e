package relay

import (
	"math"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file moves devices from a relay that is slow to one of its siblings, the other workers of its owner. A relay asks one
// sibling at a time for its delay, and if that is far lower, sends it the device of the next job. So busy devices move first.

const (
	// probeInterval spaces the questions, and moveInterval lets a move take effect before the next.
	probeInterval = 50 * time.Millisecond
	moveInterval  = 200 * time.Millisecond
	// A move needs a delay of moveFactor times the sibling's, plus moveMargin, which is about what the move costs.
	moveFactor = 1.5
	moveMargin = 20 * time.Millisecond
	// delayAveragingTime weighs the samples. delayMemory is how long a relay without jobs still counts as slow.
	delayAveragingTime = 250 * time.Millisecond
	delayMemory        = 10 * time.Second
)

type balancer struct {
	// delay is the mean time from a request to another owner's first vote, less the cost, as of sampledAt.
	delay, sampledAt time.Duration
	probeCount       int
	// nextProbeAt also delays the probe after a move.
	nextProbeAt time.Duration
	// probed is the sibling whose answer is awaited, and target the one that gets the next device. Both may be nil.
	probed, target *record.Endpoint
}

func (b *balancer) getDelay(now time.Duration) time.Duration {
	return time.Duration(float64(b.delay) * math.Exp(-(now-b.sampledAt).Seconds()/delayMemory.Seconds()))
}

// addSample limits one job's weight and delay, since its device or both its replicas may be the cause.
func (b *balancer) addSample(now, delay time.Duration) {
	const maxWeight = 0.125
	previous, weight := b.getDelay(now), min((now-b.sampledAt).Seconds()/delayAveragingTime.Seconds(), maxWeight)
	b.delay, b.sampledAt = previous+time.Duration(weight*float64(min(max(delay, 0), maxBindingAge)-previous)), now
}

// recordFirstVote follows the first vote on j that has crossed a link.
func (r *Relay) recordFirstVote(j *job) {
	r.balancer.addSample(r.now, r.now-j.boundAt-time.Duration(j.Request.CostMs)*time.Millisecond)
}

// reviewBalance follows the start of j.
func (r *Relay) reviewBalance(j *job) {
	b, siblings := &r.balancer, r.Directory.fleet[r.Directory.owner]
	switch {
	case b.target != nil && r.now < b.nextProbeAt:
		r.answerDevice(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerRelay, Relay: b.target})
		b.target, b.nextProbeAt = nil, r.now+moveInterval
	case r.now >= b.nextProbeAt && b.getDelay(r.now) > moveMargin && len(siblings) > 1:
		b.probeCount++
		index := (int(r.Directory.GetSelf().Worker.Index) + 1 + b.probeCount%(len(siblings)-1)) % len(siblings)
		if b.probed, b.target, b.nextProbeAt = siblings[index], nil, r.now+probeInterval; b.probed != nil {
			r.emit(SendToPeer{*b.probed, relayprotocol.PeerMessage{Kind: relayprotocol.PeerDelayRequest}})
		}
	}
}

// HandleSiblingMessage takes a relayprotocol.PeerDelayRequest or PeerDelay from the worker with key.
func (r *Relay) HandleSiblingMessage(now time.Duration, key record.PublicKey, message *relayprotocol.PeerMessage) {
	b, sibling := &r.balancer, r.Directory.FindByKey(r.Directory.owner, key)
	switch delay := time.Duration(message.DelayMicroseconds) * time.Microsecond; {
	case sibling == nil:
	case message.Kind == relayprotocol.PeerDelayRequest:
		r.emit(SendToPeer{*sibling, relayprotocol.PeerMessage{Kind: relayprotocol.PeerDelay, DelayMicroseconds: uint32(b.getDelay(now).Microseconds())}})
	case b.probed != nil && *b.probed == *sibling && b.getDelay(now) > time.Duration(moveFactor*float64(delay))+moveMargin:
		b.probed, b.target, b.nextProbeAt = nil, sibling, now+moveInterval
	}
}
