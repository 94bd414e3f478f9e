package byzantine

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// observedRounds is how many rounds of references are kept.
	observedRounds = 1 << 14
	// maxQueuedBytes is well below the queue length at which the mesh drops a connection.
	maxQueuedBytes    = 8 << 20
	queuePollInterval = time.Millisecond
)

// fullPayload is never modified.
var fullPayload [consensus.MaxPayloadBytes]byte

// blockCrafter signs and sends blocks that the seat's engine did not propose. bursts.go has its behaviors.
type blockCrafter struct {
	seat *faultySeat
	// peers bypasses the other behaviors. It is set before any part of the seat runs.
	peers                  transport.Peers
	chain, twins, invented *behavior

	mutex sync.Mutex
	// references holds each author's last known block, by round modulo observedRounds. It is guarded by mutex.
	references [observedRounds][]record.BlockReference
	// newestRound is the highest round of an honest seat's proposal. It is guarded by mutex.
	newestRound uint64
	// ownRound is the highest round of an own block in references. It is guarded by mutex.
	ownRound uint64
}

func newBlockCrafter(s *faultySeat) *blockCrafter {
	return &blockCrafter{seat: s, chain: s.newBehavior(faults.PrivateChain), twins: s.newBehavior(faults.LargeTwins), invented: s.newBehavior(faults.InventParents)}
}

func (c *blockCrafter) observeProposal(body []byte) {
	if !c.chain.isConfigured() && !c.twins.isConfigured() && !c.invented.isConfigured() {
		return
	}
	if message, err := consensus.DecodeMessage(c.seat.Manifest, consensus.KindProposal, body); err == nil && len(message.Blocks) == 1 {
		c.addReference(message.Blocks[0].Reference)
	}
}

// addReference makes added a parent of the blocks that are crafted for the next round.
func (c *blockCrafter) addReference(added record.BlockReference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slot := &c.references[added.Round%observedRounds]
	*slot = append(slices.DeleteFunc(*slot, func(known record.BlockReference) bool {
		return known.Round != added.Round || known.Author == added.Author
	}), added)
	if added.Author == c.seat.Owner {
		c.ownRound = max(c.ownRound, added.Round)
	} else if slices.Contains(c.seat.honestOwners, added.Author) {
		c.newestRound = max(c.newestRound, added.Round)
	}
}

func (c *blockCrafter) getRounds() (newestRound, ownRound uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.newestRound, c.ownRound
}

// listParents returns the known blocks of the round before round, or nil if they are no quorum.
func (c *blockCrafter) listParents(round uint64) []record.BlockReference {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known := c.references[(round-1)%observedRounds]; len(known) >= record.Quorum && known[0].Round == round-1 {
		return slices.Clone(known)
	}
	return nil
}

// inventParents returns parents for a block of round, none of which exists.
func inventParents(round uint64) []record.BlockReference {
	parents := make([]record.BlockReference, record.OwnerCount)
	for author := range record.Owner(record.OwnerCount) {
		parents[author] = record.BlockReference{Round: round - 1, Author: author}
		binary.BigEndian.PutUint64(parents[author].Digest[:], rand.Uint64())
	}
	return parents
}

// replaceParent returns parents with added as the only one of its author.
func replaceParent(parents []record.BlockReference, added record.BlockReference) []record.BlockReference {
	return append(slices.DeleteFunc(parents, func(parent record.BlockReference) bool { return parent.Author == added.Author }), added)
}

// signBlock returns a different block on each call.
func (c *blockCrafter) signBlock(round uint64, parents []record.BlockReference, payload []byte) *consensus.Block {
	header := record.BlockHeader{Round: round, Author: c.seat.Owner, Parents: parents, WallTimeMs: uint64(rand.Uint32())}
	return consensus.NewBlock(c.seat.Manifest, c.seat.SigningKey, header, payload)
}

// signSuspendedChild returns a block of round that never enters a DAG, but makes its recipient treat parent as needed.
func (c *blockCrafter) signSuspendedChild(parent *consensus.Block, round uint64) *consensus.Block {
	return c.signBlock(round, replaceParent(inventParents(round), parent.Reference), nil)
}

// burst is one series of crafted messages under a fault.
type burst struct {
	*blockCrafter
	behavior *behavior
	fault    *faults.Fault
}

// sendMessage waits for room in the peer's queue. It reports false if the fault or the connection ends first.
func (b burst) sendMessage(ctx context.Context, to record.Owner, kind uint8, body []byte) bool {
	for b.seat.Schedule.IsActive(b.fault) && b.peers.IsConnected(to) {
		if b.peers.GetQueuedBytes(to) <= maxQueuedBytes {
			b.peers.Send(to, kind, body)
			return true
		}
		if !precisetimer.SleepUnlessCanceled(ctx, queuePollInterval) {
			break
		}
	}
	return false
}

// sendVariant counts the message under variant if it is sent.
func (b burst) sendVariant(ctx context.Context, variant string, to record.Owner, kind uint8, body []byte) {
	if b.sendMessage(ctx, to, kind, body) {
		b.behavior.countVariant(variant)
	}
}

// sendBlocks sends one fetch response to each of recipients, unasked.
func (b burst) sendBlocks(ctx context.Context, variant string, recipients []record.Owner, blocks ...*consensus.Block) {
	body := consensus.EncodeFetchResponse(blocks...)
	for _, to := range recipients {
		b.sendVariant(ctx, variant, to, consensus.KindFetchResponse, body)
	}
}

// listRecipients returns the fault's victim, or else all honest owners.
func (b burst) listRecipients() []record.Owner {
	if b.fault.VictimOwner != nil {
		return []record.Owner{*b.fault.VictimOwner}
	}
	return b.seat.honestOwners
}

// waitForRound returns once an honest seat has reached round, or the fault has ended.
func (b burst) waitForRound(ctx context.Context, round uint64) {
	for b.seat.Schedule.IsActive(b.fault) {
		if newestRound, _ := b.getRounds(); newestRound >= round || !precisetimer.SleepUnlessCanceled(ctx, pollInterval) {
			return
		}
	}
}
