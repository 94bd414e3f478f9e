package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/recovery"
	"github.com/kaldmark-port/tallyport/record"
)

func TestInvalidBlocksAreRejected(t *testing.T) {
	b := newBuilder(oneLeader)
	b.addRounds(1, 3, "abcdef")
	for expected, edit := range map[string]func(*record.BlockHeader){
		"4 parents are from the previous round": func(header *record.BlockHeader) { header.Parents = b.listReferences(2, "abcd", "e1", "f1") },
		"two parents have author 0":             func(header *record.BlockHeader) { header.Parents = b.listReferences(2, "abcde", "a1") },
		"parent round 3 is outside":             func(header *record.BlockHeader) { header.Parents = b.listReferences(2, "abcde", "f3") },
		"got epoch 1":                           func(header *record.BlockHeader) { header.Epoch = 1 },
		"positive round":                        func(header *record.BlockHeader) { header.Round, header.Parents = 0, nil },
		"invalid signature":                     func(header *record.BlockHeader) { header.Author = 1 },
	} {
		header := b.named["a3"].Header
		edit(&header)
		_, err := DecodeBlock(oneLeader.Manifest, NewBlock(oneLeader.Manifest, oneLeader.SigningKeys[0], header, nil).Encoding)
		require.ErrorContains(t, err, expected)
	}
}

func TestEveryByteOfABlockIsAuthenticated(t *testing.T) {
	b := newBuilder(oneLeader)
	b.addRounds(1, 1, "abcdefg")
	block := b.addBlock(2, 0, b.listReferences(1, "abcdefg"), []byte("payload"))
	decoded, err := DecodeBlock(oneLeader.Manifest, block.Encoding)
	require.NoError(t, err)
	require.Equal(t, block, decoded)
	require.LessOrEqual(t, len(block.Encoding)-len(block.Payload), maxHeaderBytes)
	for index := range block.Encoding {
		altered := slices.Clone(block.Encoding)
		altered[index] ^= 1
		_, err := DecodeBlock(oneLeader.Manifest, altered)
		require.Error(t, err, "byte %d", index)
	}
}

// Whatever decodes is canonical, and panics no seat.
func FuzzDecodeMessage(f *testing.F) {
	b := newBuilder(oneLeader)
	blocks := b.addRounds(1, 5, "bcdef")
	encodings := [][]byte{blocks[20].Encoding}
	for _, message := range []*Message{
		{Kind: KindProposal, relayAuthors: 6, firstStoredRound: 9, encodings: encodings},
		{Kind: KindFetchRequest, references: b.listReferences(2, "bc")},
		{Kind: KindFetchResponse, encodings: encodings},
		{Kind: KindRangeRequest, firstRound: 1},
		{Kind: KindRangeResponse, firstRound: 1, encodings: encodings},
		{Kind: KindEquivocation, twins: &equivocation{blocks[0].SignedBlockHeader, b.addBlock(1, 1, nil, nil).SignedBlockHeader}},
		{Kind: KindRecoveryQuery, nonce: 3},
		{Kind: KindRecoveryAnswer, nonce: 7, answer: answer{Answer: recovery.Answer{ProvenRound: 1}, newestHeader: &blocks[0].SignedBlockHeader}},
	} {
		f.Add(message.Kind, message.encode())
	}
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		message, err := DecodeMessage(oneLeader.Manifest, kind, body)
		if err != nil {
			return
		}
		require.Equal(t, body, message.encode())
		d := newDriver(t, oneLeader, 0).start()
		d.stream(blocks[:15]...)
		d.Receive(Time{}, 1, message)
		d.advance(time.Second)
	})
}

// Whatever decodes is canonical, and a core can continue from it.
func FuzzDecodePosition(f *testing.F) {
	blocks := newBuilder(oneLeader).addRounds(1, 8, "bcdef")
	f.Add((&Position{Index: 2, ClockMs: 20, Leader: blocks[12].Reference, GCRound: 1, delivered: []seatSet{62, 8}}).encode())
	f.Fuzz(func(t *testing.T, encoding []byte) {
		position, err := DecodePosition(encoding)
		if err != nil || len(encoding) == 0 {
			return
		}
		require.Equal(t, encoding, position.encode())
		newDriver(t, oneLeader, 0, func(config *Config) { config.Position = encoding }).start().stream(blocks...)
	})
}
