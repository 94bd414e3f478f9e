package byzantine

import (
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/lab/blocktiming"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/seat/finalizer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// favoredSeatCount honest seats get a withheld block. With the colluders they are too few to
	// support a leader, and the others too few to skip it, so its decision is indirect.
	favoredSeatCount = 2
	// favorPhaseRounds is how long the same seats are favored. A change defeats the others' relays.
	favorPhaseRounds = 32
	// blockDelayPercent of the leader timeout leaves room for the transfer.
	blockDelayPercent = 85
	// In one phase of delayPhaseCount every block is late. In the others only leader blocks are, so
	// that the seat still looks timely and its peers wait for it.
	delayPhaseRounds = 256
	delayPhaseCount  = 4
)

// faultyPeers implements equivocate, withhold_blocks, delay_blocks, probe_timeouts and forward_blocks.
type faultyPeers struct {
	transport.Peers
	seat                                        *faultySeat
	equivocate, withhold, delay, probe, forward *behavior
	delayer                                     *blockDelayer

	mutex sync.Mutex
	// proposal describes the body that is being sent to each peer in turn. It is guarded by mutex.
	proposal proposal
	// withheld marks the peers that did not get the last proposal. It is guarded by mutex.
	withheld [record.OwnerCount]bool
	// probedDelays is guarded by mutex.
	probedDelays blocktiming.Delays
}

// proposal holds the decisions about one own block.
type proposal struct {
	body    []byte
	message *consensus.Message
	block   *consensus.Block
	// twinBody is nil until a peer needs it.
	twinBody []byte
	sendTime time.Time
}

func newFaultyPeers(s *faultySeat, inner transport.Peers, delayer *blockDelayer) *faultyPeers {
	return &faultyPeers{
		Peers: inner, seat: s, delayer: delayer,
		equivocate: s.newBehavior(faults.Equivocate), withhold: s.newBehavior(faults.WithholdBlocks), delay: s.newBehavior(faults.DelayBlocks),
		probe: s.newBehavior(faults.ProbeTimeouts), forward: s.newBehavior(faults.ForwardBlocks), probedDelays: blocktiming.Delays{Author: s.Owner},
	}
}

// Send implements transport.Peers. Colluders get the honest messages.
func (p *faultyPeers) Send(to record.Owner, kind uint8, body []byte) {
	switch {
	case slices.Contains(p.seat.colluders, to):
	case kind == consensus.KindProposal && (p.equivocate.isActive() || p.withhold.isActive() || p.delay.isActive() || p.probe.isActive() || p.forward.isActive()):
		p.sendProposal(to, body)
		return
	case kind == finalizer.KindCheckpoint && p.equivocate.isActive():
		body = p.forgeCheckpoints(to, body)
	case (kind == consensus.KindFetchResponse || kind == consensus.KindRangeResponse) && p.isWithheld(to):
		p.withhold.countVariant("response")
		return
	case kind == consensus.KindFetchResponse && (p.probe.isActive() && p.probe.isAimedAt(to) || p.forward.isActive() && p.forward.isAimedAt(to)):
		return // It could bring the colluder's block on time.
	}
	p.Peers.Send(to, kind, body)
}

func (p *faultyPeers) isWithheld(peer record.Owner) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.withheld[peer] && p.withhold.isActive()
}

func (p *faultyPeers) sendProposal(to record.Owner, body []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := &p.proposal
	if len(current.body) == 0 || &current.body[0] != &body[0] {
		message, err := consensus.DecodeMessage(p.seat.Manifest, consensus.KindProposal, body)
		if err != nil {
			panic("byzantine: the own proposal is invalid: " + err.Error())
		}
		*current = proposal{body: body, message: message, block: message.Blocks[0]}
	}
	round := current.block.Header.Round
	transfer := event{key: round, affectedOwners: []record.Owner{to}}
	if p.withheld[to] = p.shouldWithhold(to, transfer); p.withheld[to] {
		p.withhold.countEffect()
		return
	}
	if p.forward.findFault(transfer) != nil && (round/favorPhaseRounds%2 == 0 || !p.probe.isActive()) {
		p.forward.countEffect()
		return
	}
	isTwin := p.getsTwin(to, round)
	if isTwin {
		if current.twinBody == nil {
			current.twinBody = consensus.EncodeProposal(p.signTwinBlock(current.block))
		}
		body = current.twinBody
		p.equivocate.countVariant("block")
	}
	queueBlock := func(delay time.Duration) {
		if !isTwin {
			body = current.message.EncodeDelayed(delay)
		}
		p.delayer.queueBlock(to, delayedBlock{p.Peers, body, time.Now().Add(delay)})
	}
	if delay := p.probedDelays.GetDelay(to); delay > 0 && p.probe.findFault(transfer) != nil {
		p.probe.countEffect()
		queueBlock(delay)
		return
	}
	isLate := round/delayPhaseRounds%delayPhaseCount == 0 || consensus.GetFirstLeader(round) == p.seat.Owner
	if !isLate || p.delay.findFault(transfer) == nil {
		p.Peers.Send(to, consensus.KindProposal, body)
		return
	}
	if current.sendTime.IsZero() {
		current.sendTime = time.Now().Add(p.seat.engine.Load().GetStatus().LeaderTimeout * blockDelayPercent / 100)
	}
	p.delay.countEffect()
	queueBlock(max(time.Until(current.sendTime), 0))
}

// observeProposal learns from an honest peer's block whether the own one was on time, and forwards a colluder's.
func (p *faultyPeers) observeProposal(from record.Owner, body []byte) {
	isFromColluder := slices.Contains(p.seat.colluders, from)
	if isFromColluder && !p.forward.isActive() || !isFromColluder && !p.probe.isActive() {
		return
	}
	message, err := consensus.DecodeMessage(p.seat.Manifest, consensus.KindProposal, body)
	if err != nil || len(message.Blocks) != 1 {
		return
	}
	block := message.Blocks[0]
	if isFromColluder {
		recipient := p.seat.honestOwners[block.Header.Round/favorPhaseRounds%uint64(len(p.seat.honestOwners))]
		p.Peers.Send(recipient, consensus.KindFetchResponse, consensus.EncodeFetchResponse(block))
		p.forward.countVariant("forwarded")
		return
	}
	leaderTimeout := p.seat.engine.Load().GetStatus().LeaderTimeout
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.probedDelays.ObserveHeader(&block.Header, leaderTimeout)
}

// shouldWithhold leaves a victim every other round if it is also to get late blocks or twins.
func (p *faultyPeers) shouldWithhold(to record.Owner, transfer event) bool {
	fault, round := p.withhold.findFault(transfer), transfer.key
	switch {
	case fault == nil:
		return false
	case fault.VictimOwner == nil:
		return !p.isFavored(to, round/favorPhaseRounds)
	}
	return round%2 == 0 || p.delay.findFault(transfer) == nil && p.equivocate.findFault(transfer) == nil
}

// isFavored reports whether the honest peer is among the favoredSeatCount seats of phase.
func (p *faultyPeers) isFavored(peer record.Owner, phase uint64) bool {
	rank := uint64(slices.Index(p.seat.honestOwners, peer))
	return (rank+phase)%uint64(len(p.seat.honestOwners)) < favoredSeatCount
}
