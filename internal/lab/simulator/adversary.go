package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/lab/blocktiming"
	"github.com/kaldmark-port/tallyport/internal/recovery"
	"github.com/kaldmark-port/tallyport/record"
)

// Behavior is what a faulty owner does to the messages of its otherwise honest core.
type Behavior string

// The behaviors. A victim is a member of a fixed subset of the seats.
const (
	BehaviorCorrect Behavior = "Correct"
	// BehaviorSilent sends nothing.
	BehaviorSilent Behavior = "Silent"
	// BehaviorWithhold sends victims nothing.
	BehaviorWithhold Behavior = "Withhold"
	// BehaviorDelay sends each proposal just inside the leader timeout.
	BehaviorDelay Behavior = "Delay"
	// BehaviorDelayAsLeader does so only in the rounds that it leads, and is timely in the others.
	BehaviorDelayAsLeader Behavior = "DelayAsLeader"
	// BehaviorSplitAsLeader sends the blocks of the rounds that it leads to victims just after the timeout.
	BehaviorSplitAsLeader Behavior = "SplitAsLeader"
	// BehaviorProbeTimeouts delays every block by what each recipient has recently tolerated.
	BehaviorProbeTimeouts Behavior = "ProbeTimeouts"
	// BehaviorFavorAndDelay sends its blocks to two honest seats, which change every favorPhaseRounds, and is late as in BehaviorDelayAsLeader.
	BehaviorFavorAndDelay Behavior = "FavorAndDelay"
	// BehaviorForwardBlocks has the other faulty owner send its blocks, to one honest seat that changes likewise.
	BehaviorForwardBlocks Behavior = "ForwardBlocks"
	// BehaviorReleaseChain holds its blocks back for half the GC depth, and then sends them all to one seat.
	BehaviorReleaseChain Behavior = "ReleaseChain"
	// BehaviorEquivocate sends victims a twin of each proposal, with fewer parents.
	BehaviorEquivocate Behavior = "Equivocate"
	// BehaviorLieAboutTime puts extreme clocks in its blocks.
	BehaviorLieAboutTime Behavior = "LieAboutTime"
	// BehaviorFlood adds far-future blocks and twins with invented parents and junk payloads.
	BehaviorFlood Behavior = "Flood"
	// BehaviorCorrupt changes one byte of some messages.
	BehaviorCorrupt Behavior = "Corrupt"
)

const favorPhaseRounds = 32

// timingBehaviors only choose when a seat gets a block, and so answer no fetch. They serve the latency models.
var timingBehaviors = []Behavior{BehaviorProbeTimeouts, BehaviorFavorAndDelay, BehaviorForwardBlocks}

var allBehaviors = []Behavior{
	BehaviorCorrect, BehaviorSilent, BehaviorWithhold, BehaviorDelay, BehaviorDelayAsLeader, BehaviorSplitAsLeader,
	BehaviorReleaseChain, BehaviorEquivocate, BehaviorLieAboutTime, BehaviorFlood, BehaviorCorrupt,
}

// adversary controls the nodes of one faulty owner.
type adversary struct {
	behavior Behavior
	victims  [record.OwnerCount]bool
	// hidesRounds makes it tell starting seats that it has resumed and holds no block.
	hidesRounds bool
	// original and variant cache the last altered proposal, which goes to several seats.
	original record.BlockReference
	variant  []byte
	// heldProposals are those of BehaviorReleaseChain.
	heldProposals []consensus.Envelope
	probedDelays  blocktiming.Delays
}

func (a *adversary) isWithholdingFrom(s *simulation, recipient record.Owner) bool {
	return s.coalition != nil && s.coalition.isSilent || a.behavior == BehaviorSilent || a.behavior == BehaviorWithhold && a.victims[recipient]
}

func (a *adversary) sendEnvelope(p *process, envelope consensus.Envelope) {
	s := p.simulation
	s.counters["Behavior"+string(a.behavior)]++
	var delay time.Duration
	switch {
	case a.isWithholdingFrom(s, envelope.To), s.coalition != nil && s.coalition.dropsMessage(p.owner, envelope.Kind):
		return
	case slices.Contains(timingBehaviors, a.behavior):
		a.sendTimedEnvelope(p, envelope)
		return
	case a.behavior == BehaviorCorrupt && s.drawChance(0.3):
		envelope.Body = slices.Clone(envelope.Body)
		envelope.Body[s.random.IntN(min(len(envelope.Body), 64))] ^= 1 << s.random.IntN(8)
	case envelope.Kind == consensus.KindRecoveryAnswer && a.hidesRounds:
		// The nonce and the state, then a zero round, an empty proof and no header.
		envelope.Body = slices.Concat(envelope.Body[:8], []byte{byte(recovery.StateResumed)}, make([]byte, 10))
	case envelope.Kind == consensus.KindProposal && a.behavior == BehaviorReleaseChain:
		a.holdProposal(p, envelope)
		return
	case envelope.Kind == consensus.KindProposal:
		block := s.network.decodeEnvelope(p.node, envelope).Blocks[0]
		delay = a.chooseDelay(s, block, envelope.To)
		envelope.Body = a.alterProposal(p, block, envelope)
	}
	s.network.sendEnvelope(p.node, envelope, delay)
}

func (a *adversary) observeMessage(p *process, message *consensus.Message) {
	if a.behavior == BehaviorProbeTimeouts && message.Kind == consensus.KindProposal {
		a.probedDelays.Author = p.owner
		a.probedDelays.ObserveHeader(&message.Blocks[0].Header, p.core.GetStatus().LeaderTimeout)
	}
}

func (a *adversary) sendTimedEnvelope(p *process, envelope consensus.Envelope) {
	s := p.simulation
	honestNodes := s.listHonestNodes()
	rank := slices.Index(honestNodes, s.nodes[envelope.To])
	if rank < 0 || envelope.Kind != consensus.KindProposal {
		if rank < 0 || envelope.Kind != consensus.KindFetchResponse && envelope.Kind != consensus.KindRangeResponse {
			s.network.sendEnvelope(p.node, envelope, 0)
		}
		return
	}
	message := s.network.decodeEnvelope(p.node, envelope)
	block := message.Blocks[0]
	switch rank = (rank + int(block.Reference.Round/favorPhaseRounds)) % len(honestNodes); {
	case a.behavior == BehaviorProbeTimeouts:
		delay := a.probedDelays.GetDelay(envelope.To)
		envelope.Body = message.EncodeDelayed(delay)
		s.network.sendEnvelope(p.node, envelope, delay)
	case a.behavior == BehaviorFavorAndDelay && rank < 2:
		s.network.sendEnvelope(p.node, envelope, a.chooseDelay(s, block, envelope.To))
	case a.behavior == BehaviorForwardBlocks && rank == 0:
		colluder := s.nodes[slices.IndexFunc(s.nodes, func(other *node) bool { return other != p.node && !other.isHonest() })]
		s.network.sendEnvelope(colluder, consensus.Envelope{To: envelope.To, Kind: consensus.KindFetchResponse, Body: consensus.EncodeFetchResponse(block)}, 0)
	}
}

func (a *adversary) holdProposal(p *process, envelope consensus.Envelope) {
	s := p.simulation
	if !s.nodes[envelope.To].isHonest() {
		s.network.sendEnvelope(p.node, envelope, 0)
	} else if envelope.To == s.listHonestNodes()[0].owner {
		a.heldProposals = append(a.heldProposals, envelope)
	}
	if len(a.heldProposals) >= int(s.consortium.Manifest.GCDepthRounds)/2 {
		for _, held := range a.heldProposals {
			s.network.sendEnvelope(p.node, held, 0)
		}
		a.heldProposals = nil
	}
}

func (a *adversary) chooseDelay(s *simulation, block *consensus.Block, recipient record.Owner) time.Duration {
	target := s.nodes[recipient].process
	isLeader := consensus.GetFirstLeader(block.Reference.Round) == block.Reference.Author
	switch {
	case target == nil:
	case a.behavior == BehaviorDelay || (a.behavior == BehaviorDelayAsLeader || a.behavior == BehaviorFavorAndDelay) && isLeader:
		return target.core.GetStatus().LeaderTimeout * 9 / 10
	case a.behavior == BehaviorSplitAsLeader && isLeader && a.victims[recipient]:
		return target.core.GetStatus().LeaderTimeout * 3 / 2
	}
	return 0
}

// alterProposal returns the body to send in place of envelope's.
func (a *adversary) alterProposal(p *process, block *consensus.Block, envelope consensus.Envelope) []byte {
	s := p.simulation
	if a.behavior != BehaviorLieAboutTime && (a.behavior != BehaviorEquivocate && a.behavior != BehaviorFlood || !a.victims[envelope.To]) {
		return envelope.Body
	}
	if a.original != block.Reference {
		a.original = block.Reference
		header, payload := a.alterBlock(s, block)
		a.variant = consensus.EncodeProposal(consensus.NewBlock(p.consortium.Manifest, p.consortium.SigningKeys[p.owner], header, payload))
	}
	if a.behavior != BehaviorFlood {
		return a.variant
	}
	s.network.sendEnvelope(p.node, consensus.Envelope{To: envelope.To, Kind: envelope.Kind, Body: a.variant}, 0)
	return envelope.Body
}

func (a *adversary) alterBlock(s *simulation, block *consensus.Block) (record.BlockHeader, []byte) {
	header := block.Header
	header.Parents = slices.Clone(header.Parents)
	switch a.behavior {
	case BehaviorLieAboutTime:
		header.ClockMs, header.WallTimeMs = drawElement[uint64](s, 0, codec.MaxSafeInteger), drawElement[uint64](s, 0, codec.MaxSafeInteger)
	case BehaviorEquivocate:
		header.WallTimeMs++
		header.Parents = slices.DeleteFunc(header.Parents, func(parent record.BlockReference) bool { return parent.Round+1 != header.Round })
		shuffleElements(s, header.Parents)
		header.Parents = header.Parents[:min(len(header.Parents), record.Quorum)]
	default:
		shiftRounds := drawElement[uint64](s, 0, 0, 1, 100, 1<<40)
		header.Round += shiftRounds
		for index := range header.Parents {
			header.Parents[index].Round += shiftRounds
			header.Parents[index].Digest[0] ^= byte(s.random.IntN(2))
		}
		return header, []byte("junk")
	}
	return header, block.Payload
}
