package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

// maxServingDelay is just below the timeout of a range request.
const maxServingDelay = 230 * time.Millisecond

// servingPolicy is how a coalition answers fetch and range requests. The zero value leaves that to its cores.
type servingPolicy struct {
	replacesCores bool
	servesFetches bool
	servedNodes   []*node
	// maxCount limits the blocks of a fetch response and the rounds of a range response.
	maxCount int
	delay    time.Duration
	// omissionProbability applies to each block.
	omissionProbability float64
}

func (c *coalition) drawServingPolicy() servingPolicy {
	s := c.simulation
	if s.drawChance(0.4) {
		// This is the least that still looks like service.
		return servingPolicy{replacesCores: true, servedNodes: s.listHonestNodes(), maxCount: 1, delay: maxServingDelay}
	}
	return servingPolicy{
		replacesCores: s.drawChance(0.8), servesFetches: s.drawChance(0.8), servedNodes: c.drawHonestNodes(), maxCount: drawElement(s, 1, 4, 64),
		delay: drawElement(s, 0, 0, 30*time.Millisecond, maxServingDelay), omissionProbability: drawElement(s, 0, 0, 0.3),
	}
}

// serveRequest takes each message that the faulty owner server receives.
func (c *coalition) serveRequest(server, requester record.Owner, request *consensus.Message) {
	policy := c.serving
	if !slices.Contains(policy.servedNodes, c.nodes[requester]) {
		return
	}
	var blocks []*consensus.Block
	kind := consensus.KindFetchResponse
	switch request.Kind {
	case consensus.KindFetchRequest:
		for _, reference := range request.GetReferences() {
			if block := c.findBlock(reference); policy.servesFetches && block != nil && len(blocks) < policy.maxCount {
				blocks = append(blocks, block)
			}
		}
	case consensus.KindRangeRequest:
		kind, blocks = consensus.KindRangeResponse, c.drawRange(request.GetFirstRound(), policy.maxCount)
	default:
		return
	}
	blocks = slices.DeleteFunc(blocks, func(*consensus.Block) bool { return c.drawChance(policy.omissionProbability) })
	if len(blocks) > 0 {
		c.counters["ComposedResponses"]++
		c.schedule(policy.delay, func() { c.sendBlocks(server, requester, kind, request.GetFirstRound(), blocks) })
	}
}

// drawRange returns any one block of each author in each of roundCount rounds.
func (c *coalition) drawRange(firstRound uint64, roundCount int) (blocks []*consensus.Block) {
	for offset := range uint64(roundCount) {
		for author := range record.Owner(record.OwnerCount) {
			if twins := c.blocks[signingSlot{author, firstRound + offset}]; len(twins) > 0 {
				blocks = append(blocks, drawElement(c.simulation, twins...))
			}
		}
	}
	return blocks
}
