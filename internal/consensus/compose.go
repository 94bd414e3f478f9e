package consensus

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file lets tests and the lab compose and inspect messages without a core.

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
