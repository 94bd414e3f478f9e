package consensus

import (
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file lets tests and the lab compose and inspect messages without a core, and check a core's decisions.

// EncodeProposal returns the body of a KindProposal message that carries only block.
func EncodeProposal(block *Block) []byte {
	return encodeBlocks(&Message{Kind: KindProposal}, []*Block{block})
}

// EncodeFetchResponse returns the body of a KindFetchResponse message, which presents each of up to 64
// blocks as the sender's first of that author and round.
func EncodeFetchResponse(blocks ...*Block) []byte {
	return encodeBlocks(&Message{Kind: KindFetchResponse}, blocks)
}

// EncodeRangeResponse returns the body of a KindRangeResponse message that answers the request for firstRound.
func EncodeRangeResponse(firstRound uint64, blocks ...*Block) []byte {
	return encodeBlocks(&Message{Kind: KindRangeResponse, firstRound: firstRound}, blocks)
}

func encodeBlocks(message *Message, blocks []*Block) []byte {
	for _, block := range blocks {
		message.encodings = append(message.encodings, block.Encoding)
	}
	return message.encode()
}

// EncodeDelayed returns the body of a decoded proposal that its author sends delay late. The author's own round trips
// then leave the delay out, while the recipient's include it.
func (m *Message) EncodeDelayed(delay time.Duration) []byte {
	delayed := *m
	delayed.timestamps[m.Blocks[0].Reference.Author] += uint32(delay.Microseconds())
	return delayed.encode()
}

// GetReferences returns the blocks that a fetch request asks for.
func (m *Message) GetReferences() []record.BlockReference { return m.references }

// GetFirstRound returns the round that a range request asks for, or that its response answers.
func (m *Message) GetFirstRound() uint64 { return m.firstRound }

// CheckDecisions returns an error if a block of round, as an anchor, would contradict a direct decision. Few such blocks
// ever become an anchor, so this finds an unsafe rule long before two seats disagree.
func (c *Core) CheckDecisions(round uint64) (err error) {
	if round < c.dag.baseRound+firstLeaderRound+waveRounds {
		return nil
	}
	leaderRound := round - waveRounds
	c.dag.visitRounds(round, round, func(anchor *vertex) {
		for leader := range c.rule.getCandidates(leaderRound).all() {
			direct := decideDirectly(c.dag.getRound(leaderRound), leader)
			if direct.decided && direct.committed != c.rule.decideByAnchor(leaderRound, leader, anchor).committed {
				err = fmt.Errorf("the block of seat %d in round %d contradicts the direct decision of leader %d in round %d", anchor.reference.Author, round, leader, leaderRound)
			}
		}
	})
	return err
}
