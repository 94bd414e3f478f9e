package byzantine

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// responseDelay is just inside the shortest timeout of a range request.
	responseDelay = 200 * time.Millisecond
	// servedRounds exceeds the undecided rounds, which the requester may already hold.
	servedRounds = 8
)

// servingPeers implements stay_silent and serve_slowly, and shows the proposals on the wire to crafter.
// It wraps faultyPeers, so that no other behavior counts a message that is dropped here.
type servingPeers struct {
	*faultyPeers
	crafter      *blockCrafter
	silent, slow *behavior
	// publicProposal is the body of the newest own proposal that was not dropped.
	publicProposal atomic.Pointer[[]byte]
}

func newServingPeers(inner *faultyPeers, crafter *blockCrafter) *servingPeers {
	p := &servingPeers{faultyPeers: inner, crafter: crafter, silent: inner.seat.newBehavior(faults.StaySilent), slow: inner.seat.newBehavior(faults.ServeSlowly)}
	// A returning seat requests ranges only from peers that it knows to be ahead.
	p.HandleConnect(func(peer record.Owner) {
		if body := p.publicProposal.Load(); body != nil && p.slow.isActive() && p.silent.isActive() {
			inner.Peers.Send(peer, consensus.KindProposal, *body)
		}
	})
	return p
}

// Handle implements transport.Peers.
func (p *servingPeers) Handle(kind uint8, handler transport.PeerHandler) {
	p.Peers.Handle(kind, func(from record.Owner, body []byte) error {
		if kind == consensus.KindProposal {
			p.crafter.observeProposal(body)
			p.observeProposal(from, body)
		}
		return handler(from, body)
	})
}

// Send implements transport.Peers. A silent seat still requests blocks, so that it follows the log.
func (p *servingPeers) Send(to record.Owner, kind uint8, body []byte) {
	transfer := event{key: rand.Uint64(), affectedOwners: []record.Owner{to}}
	switch {
	case kind == consensus.KindFetchRequest || kind == consensus.KindRangeRequest:
	case !p.IsConnected(to) || p.crafter.chain.isActive():
		// The engine's blocks would be twins of the private chain.
		return
	case p.delayResponse(to, kind, body, transfer):
		return
	case p.silent.findFault(transfer) != nil:
		p.silent.countEffect()
		return
	case kind == consensus.KindProposal:
		if previous := p.publicProposal.Swap(&body); previous == nil || &(*previous)[0] != &body[0] {
			p.crafter.observeProposal(body)
		}
	}
	p.faultyPeers.Send(to, kind, body)
}

// delayResponse reports whether serve_slowly applies to the message. If so, it sends a small part that
// is still progress, after responseDelay.
func (p *servingPeers) delayResponse(to record.Owner, kind uint8, body []byte, transfer event) bool {
	isResponse := kind == consensus.KindFetchResponse || kind == consensus.KindRangeResponse
	if !isResponse || slices.Contains(p.seat.colluders, to) || p.slow.findFault(transfer) == nil || p.isWithheld(to) {
		return false
	}
	response, err := consensus.DecodeMessage(p.seat.Manifest, kind, body)
	if err != nil || len(response.Blocks) == 0 {
		return false
	}
	variant, shortened := "fetch", consensus.EncodeFetchResponse(response.Blocks[0])
	if kind == consensus.KindRangeResponse {
		firstRound := response.GetFirstRound()
		blocks := slices.DeleteFunc(response.Blocks, func(block *consensus.Block) bool { return block.Header.Round >= firstRound+servedRounds })
		variant, shortened = "range", consensus.EncodeRangeResponse(firstRound, blocks...)
	}
	time.AfterFunc(responseDelay, func() { p.Peers.Send(to, kind, shortened) })
	p.slow.countVariant(variant)
	return true
}
