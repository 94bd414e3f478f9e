package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const testGCDepthRounds = 16

func newConsortium(leaderCount uint8) *testconsortium.Consortium {
	return testconsortium.New(func(definition *manifest.Definition) {
		definition.LeadersPerRound, definition.GCDepthRounds, definition.SnapshotIntervalMs = leaderCount, testGCDepthRounds, 100
	})
}

// oneLeader is the consortium of most tests: seat r mod 7 alone leads round r.
var oneLeader = newConsortium(1)

// dagBuilder signs blocks with every seat's key. A block's clock is ten times its round.
type dagBuilder struct {
	consortium *testconsortium.Consortium
	// blocks is in the order of creation, so parents come first.
	blocks []*Block
	named  map[string]*Block
}

func newBuilder(consortium *testconsortium.Consortium) *dagBuilder {
	return &dagBuilder{consortium: consortium, named: map[string]*Block{}}
}

// formatName returns the author as a letter from a to g, and then the round.
func formatName(reference record.BlockReference) string {
	return fmt.Sprintf("%c%d", 'a'+reference.Author, reference.Round)
}

func parseAuthors(letters string) (authors []record.Owner) {
	for _, letter := range letters {
		authors = append(authors, record.Owner(letter-'a'))
	}
	return authors
}

// register names block, with one apostrophe for each earlier twin.
func (b *dagBuilder) register(block *Block) *Block {
	name := formatName(block.Reference)
	for b.named[name] != nil {
		name += "'"
	}
	b.named[name] = block
	b.blocks = append(b.blocks, block)
	return block
}

func (b *dagBuilder) getName(reference record.BlockReference) string {
	name := formatName(reference)
	for b.named[name].Reference != reference {
		name += "'"
	}
	return name
}

func (b *dagBuilder) addBlock(round uint64, author record.Owner, parents []record.BlockReference, payload []byte) *Block {
	header := record.BlockHeader{Round: round, Author: author, ClockMs: 10 * round, WallTimeMs: uint64(len(b.blocks)), Parents: parents}
	return b.register(NewBlock(b.consortium.Manifest, b.consortium.SigningKeys[author], header, payload))
}

// listReferences resolves letters, such as "abcde", in round, and then full names, such as "f2'".
func (b *dagBuilder) listReferences(round uint64, letters string, names ...string) (references []record.BlockReference) {
	for _, letter := range letters {
		names = append(names, fmt.Sprintf("%c%d", letter, round))
	}
	for _, name := range names {
		references = append(references, b.named[name].Reference)
	}
	return references
}

// addRounds adds blocks of authors that each link all of authors in the previous round.
func (b *dagBuilder) addRounds(firstRound, lastRound uint64, authors string) []*Block {
	firstIndex := len(b.blocks)
	for round := firstRound; round <= lastRound; round++ {
		var parents []record.BlockReference
		if round > 1 {
			parents = b.listReferences(round-1, authors)
		}
		for _, author := range parseAuthors(authors) {
			b.addBlock(round, author, parents, nil)
		}
	}
	return slices.Clone(b.blocks[firstIndex:])
}

// driver runs one core, and gathers its outputs.
type driver struct {
	*Core
	t        *testing.T
	now      time.Duration
	payloads [][]byte

	last     Output
	stored   []*Block
	proposed []*Block
	commits  []*Commit
	sent     []sentMessage
}

type sentMessage struct {
	*Message
	to record.Owner
}

func newDriver(t *testing.T, consortium *testconsortium.Consortium, owner record.Owner, edits ...func(*Config)) *driver {
	d := &driver{t: t}
	config := Config{Manifest: consortium.Manifest, Owner: owner, SigningKey: consortium.SigningKeys[owner], Nonce: 7}
	config.TakePayload = func(_ int, backlogged bool) (payload []byte) {
		if len(d.payloads) > 0 && !backlogged {
			payload, d.payloads = d.payloads[0], d.payloads[1:]
		}
		return payload
	}
	for _, edit := range edits {
		edit(&config)
	}
	var err error
	d.Core, err = New(config)
	require.NoError(t, err)
	return d
}

func setAuthorRate(bytesPerSecond int64) func(*Config) {
	return func(config *Config) {
		config.Limits = DefaultLimits
		config.Limits.AuthorBytesPerSecond = bytesPerSecond
	}
}

// start connects all peers. The seat does not resume, so it only follows the log.
func (d *driver) start() *driver {
	d.Start(Time{Monotonic: d.now})
	for seat := range allSeats.all() {
		d.SetConnected(seat, true)
	}
	d.advance(0)
	return d
}

// resume lets a started seat resume from its disk, among peers that are starting too.
func (d *driver) resume() *driver {
	for seat := range allSeats.all() {
		d.receiveMessage(seat, &Message{Kind: KindRecoveryAnswer, nonce: d.config.Nonce, answer: answer{Answer: startingAnswer}})
	}
	d.advance(0)
	d.advance(time.Second)
	require.True(d.t, d.GetStatus().Resumed)
	return d
}

// receiveMessage passes message through its encoding.
func (d *driver) receiveMessage(source record.Owner, message *Message) {
	decoded, err := DecodeMessage(d.config.Manifest, message.Kind, message.encode())
	require.NoError(d.t, err)
	d.Receive(Time{Monotonic: d.now}, source, decoded)
}

// stream delivers blocks as their authors' proposals, with a round trip of 0, and then advances.
func (d *driver) stream(blocks ...*Block) {
	for _, block := range blocks {
		proposal := &Message{Kind: KindProposal, Blocks: []*Block{block}}
		proposal.timestamps[d.config.Owner] = uint32(d.now.Microseconds())
		d.Receive(Time{Monotonic: d.now}, block.Reference.Author, proposal)
	}
	d.advance(0)
}

func (d *driver) advance(elapsed time.Duration) {
	d.now += elapsed
	d.last = d.Advance(Time{Monotonic: d.now})
	d.stored = append(d.stored, d.last.Append...)
	d.commits = append(d.commits, d.last.Commits...)
	for _, block := range d.last.Append {
		if block.Reference.Author == d.config.Owner {
			d.proposed = append(d.proposed, block)
		}
	}
	envelopes := d.last.Messages
	for _, read := range d.last.Reads {
		envelope, err := read.Serve(newMemoryStore(d.stored))
		require.NoError(d.t, err)
		envelopes = append(envelopes, envelope)
	}
	for _, envelope := range envelopes {
		require.LessOrEqual(d.t, len(envelope.Body), MaxMessageBytes)
		if envelope.Kind == KindProposal && envelope.To != allSeats.findNext(d.config.Owner) {
			continue
		}
		message, err := DecodeMessage(d.config.Manifest, envelope.Kind, envelope.Body)
		require.NoError(d.t, err)
		d.sent = append(d.sent, sentMessage{message, envelope.To})
	}
}

// memoryStore is a BlockStore. It holds each round's blocks in the order of their arrival, as the WAL does.
type memoryStore map[uint64][]*Block

func newMemoryStore(blocks []*Block) memoryStore {
	store := memoryStore{}
	store.appendBlocks(blocks)
	return store
}

func (s memoryStore) appendBlocks(blocks []*Block) {
	for _, block := range blocks {
		s[block.Reference.Round] = append(s[block.Reference.Round], block)
	}
}

func (s memoryStore) ListBlocks(round uint64) (references []record.BlockReference) {
	for _, block := range s[round] {
		references = append(references, block.Reference)
	}
	return references
}

func (s memoryStore) ReadBlock(reference record.BlockReference) ([]byte, error) {
	if index := slices.Index(s.ListBlocks(reference.Round), reference); index >= 0 {
		return s[reference.Round][index].Encoding, nil
	}
	return nil, nil
}

// takeSent returns the messages of kind that were sent since the last call, and forgets all others.
// Of a proposal it has one copy only.
func (d *driver) takeSent(kind uint8) []sentMessage {
	sent := slices.DeleteFunc(d.sent, func(message sentMessage) bool { return message.Kind != kind })
	d.sent = nil
	return sent
}

func (d *driver) getNewestProposal() *Block { return d.proposed[len(d.proposed)-1] }

// follow streams the next round of peers, which link each other and, if linksOwn is set, the seat's
// block. It then lets the seat make its own next block.
func (d *driver) follow(b *dagBuilder, peers string, linksOwn bool) {
	own := d.getNewestProposal()
	round := own.Reference.Round
	b.register(own)
	var parents []record.BlockReference
	if round > 1 {
		parents = b.listReferences(round-1, peers)
		if linksOwn {
			parents = append(parents, b.named[formatName(record.BlockReference{Round: round - 1, Author: d.config.Owner})].Reference)
		}
	}
	for _, author := range parseAuthors(peers) {
		d.stream(b.addBlock(round, author, parents, nil))
	}
	for d.getNewestProposal() == own {
		d.advance(d.last.Deadline - d.now)
	}
}

func formatParents(block *Block) string {
	var names []string
	for _, parent := range block.Header.Parents {
		names = append(names, formatName(parent))
	}
	return strings.Join(names, " ")
}
