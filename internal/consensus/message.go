package consensus

import (
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// The kinds of message.
const (
	// KindProposal carries one block, the newest of the sender.
	KindProposal uint8 = iota + 1
	// KindFetchRequest asks for the blocks with the given references.
	KindFetchRequest
	// KindFetchResponse carries blocks of the sender's DAG, which were requested or which it forwards unasked.
	KindFetchResponse
	// KindRangeRequest asks for all blocks from a round upward.
	KindRangeRequest
	// KindRangeResponse carries each author's first block in as many rounds as fit, ascending.
	KindRangeResponse
	// KindRecoveryQuery is a starting seat's question about its own past.
	KindRecoveryQuery
	// KindRecoveryAnswer answers KindRecoveryQuery.
	KindRecoveryAnswer
	// KindEquivocation carries the headers of two twins.
	KindEquivocation

	// FirstKind is the lowest kind.
	FirstKind = KindProposal
	// LastKind is the highest kind.
	LastKind = KindEquivocation
)

const (
	// MaxMessageBytes limits the body of a message.
	MaxMessageBytes = 12 << 20

	maxMessageBlocks   = 1024
	maxFetchReferences = 64
	// minParallelBlocks is the size from which a message's blocks are verified on several cores.
	minParallelBlocks = 32
)

// Message is a decoded message whose signatures have been verified.
type Message struct {
	Kind uint8
	// Blocks may hold duplicates of known blocks, and blocks that the core will drop.
	Blocks []*Block

	// relayAuthors, in a proposal, are the authors whose blocks the sender asks to have relayed.
	relayAuthors seatSet
	// firstStoredRound, in a proposal or range response, is the lowest round that the sender serves.
	firstStoredRound uint64
	// baseRound, in a proposal, is the sender's base round.
	baseRound uint64
	// timestamps, in a proposal, measure the round trips.
	timestamps timestamps
	// references are the blocks that a fetch request asks for, or that did not fit its response.
	references []record.BlockReference
	// historyAuthors, in a fetch request, asks also for the ancestors that paths of these authors reach.
	historyAuthors seatSet
	// twinMask, in a fetch response, has bit i set if a twin of block i entered the sender's DAG before it.
	twinMask uint64
	// firstRound is the first round of a range request, and identifies the request in its response.
	firstRound uint64
	twins      *equivocation
	nonce      uint64
	answer     answer
	encodings  [][]byte
}

func (m *Message) code(c *codec.Codec) {
	switch m.Kind {
	case KindProposal:
		m.relayAuthors.code(c)
		c.SafeInteger("first stored round", &m.firstStoredRound)
		c.SafeInteger("base round", &m.baseRound)
		m.timestamps.code(c)
		m.codeBlocks(c, 1)
	case KindFetchRequest:
		codec.List(c, "references", &m.references, maxFetchReferences, (*record.BlockReference).Code)
		m.historyAuthors.code(c)
	case KindFetchResponse:
		codec.List(c, "omitted references", &m.references, maxFetchReferences, (*record.BlockReference).Code)
		c.Uint64(&m.twinMask)
		m.codeBlocks(c, maxFetchReferences)
	case KindRangeRequest:
		c.SafeInteger("first round", &m.firstRound)
	case KindRangeResponse:
		c.SafeInteger("first stored round", &m.firstStoredRound)
		c.SafeInteger("first round", &m.firstRound)
		m.codeBlocks(c, maxMessageBlocks)
	case KindRecoveryQuery:
		c.Uint64(&m.nonce)
	case KindRecoveryAnswer:
		c.Uint64(&m.nonce)
		m.answer.code(c)
	case KindEquivocation:
		if c.Decoding() {
			m.twins = new(equivocation)
		}
		m.twins[0].Code(c)
		m.twins[1].Code(c)
	default:
		c.Failf("kind is outside the range %d to %d", FirstKind, LastKind)
	}
}

func (m *Message) codeBlocks(c *codec.Codec, limit int) {
	codec.List(c, "blocks", &m.encodings, limit, func(encoding *[]byte, c *codec.Codec) {
		c.Bytes("block", encoding, MaxBlockBytes)
	})
}

// encode returns the body of a message that the core built, whose blocks are in m.encodings.
func (m *Message) encode() []byte {
	capacity := 64
	for _, encoding := range m.encodings {
		capacity += 4 + len(encoding)
	}
	return codec.Append(make([]byte, 0, capacity), codec.Func(m.code))
}

// DecodeMessage decodes body and verifies every signature and digest in it. An error proves that the
// sender is faulty. The message may alias body. It is safe for concurrent use.
func DecodeMessage(m *manifest.Manifest, kind uint8, body []byte) (*Message, error) {
	return decodeMessage(m, kind, body, DecodeBlock)
}

// blockDecoder decodes and verifies one block.
type blockDecoder func(m *manifest.Manifest, encoding []byte) (*Block, error)

func decodeMessage(m *manifest.Manifest, kind uint8, body []byte, decoder blockDecoder) (*Message, error) {
	message := &Message{Kind: kind}
	err := codec.Decode(body, codec.Func(message.code))
	if err == nil {
		err = message.decodeBlocks(m, decoder)
	}
	if err == nil && kind == KindRecoveryAnswer {
		err = message.answer.verify(m)
	}
	if err == nil && kind == KindEquivocation {
		err = message.twins.verify(m)
	}
	if err != nil {
		return nil, fmt.Errorf("consensus message of kind %d: %w", kind, err)
	}
	return message, nil
}

func (m *Message) decodeBlocks(consortium *manifest.Manifest, decoder blockDecoder) error {
	m.Blocks = make([]*Block, len(m.encodings))
	decodeBlock := func(index int) (err error) {
		encoding := m.encodings[index]
		if len(m.encodings) > 1 {
			// One small block must not keep a large message in memory.
			encoding = append([]byte(nil), encoding...)
		}
		m.Blocks[index], err = decoder(consortium, encoding)
		return err
	}
	if len(m.Blocks) < minParallelBlocks {
		for index := range m.Blocks {
			if err := decodeBlock(index); err != nil {
				return err
			}
		}
		return nil
	}
	var group errgroup.Group
	group.SetLimit(min(4, runtime.GOMAXPROCS(0)))
	for index := range m.Blocks {
		group.Go(func() error { return decodeBlock(index) })
	}
	return group.Wait()
}
