package byzantine

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// chainLength full blocks exceed a seat's limits on one author and on suspended payloads together.
	chainLength = 110
	// chainTimeout bounds the wait for that many rounds, so a slow log gets shorter chains.
	chainTimeout = 1500 * time.Millisecond
	// chainAge is the least age of a chain's last round, so that no seat links a part of the chain as current.
	chainAge = 100 * time.Millisecond
	// linkDistance is how far above a chain's last block the colluder links it.
	linkDistance = 2
	// twinCount full blocks are the most that fit a message.
	twinCount = consensus.MaxMessageBytes / consensus.MaxBlockBytes
	// The children of twins have rounds from childDistance to twice that above the newest, below the round ceiling.
	childDistance = 120
	// inventedBlockCount full blocks reach a seat's limit on suspended payloads.
	inventedBlockCount = 16
	// lateRounds is the age of a block that its recipient links as a late one.
	lateRounds = 10
	// burstInterval keeps the colluders from starving the honest processes on the same machine of CPU.
	burstInterval = 250 * time.Millisecond
)

// These kinds carry one block of a private chain from its author to the colluder.
const (
	kindChainBlock uint8 = 200 + iota
	kindLastChainBlock
)

// attachPeers must be called before the mesh runs.
func (c *blockCrafter) attachPeers(ctx context.Context, peers transport.Peers) {
	c.peers = peers
	for _, kind := range []uint8{kindChainBlock, kindLastChainBlock} {
		peers.Handle(kind, func(_ record.Owner, body []byte) error {
			block, err := consensus.DecodeStoredBlock(c.seat.Manifest, body)
			if index := slices.IndexFunc(c.chain.faults, c.seat.Schedule.IsActive); err == nil && index >= 0 {
				burst{c, c.chain, c.chain.faults[index]}.relayChainBlock(ctx, block, kind == kindLastChainBlock)
			}
			return err
		})
	}
}

// run returns when ctx ends.
func (c *blockCrafter) run(ctx context.Context) {
	go c.repeatBursts(ctx, c.twins, burst.sendTwins)
	go c.repeatBursts(ctx, c.invented, burst.sendInventedBlocks)
	c.repeatBursts(ctx, c.chain, burst.sendChain)
}

func (c *blockCrafter) repeatBursts(ctx context.Context, repeated *behavior, sendBurst func(burst, context.Context)) {
	for interval := pollInterval; repeated.isConfigured() && precisetimer.SleepUnlessCanceled(ctx, interval); {
		interval = pollInterval
		newestRound, _ := c.getRounds()
		if fault := repeated.findFault(event{key: rand.Uint64()}); fault != nil && newestRound > 0 {
			sendBurst(burst{c, repeated, fault}, ctx)
			interval = burstInterval
		}
	}
}

// listChainOwners returns the owners with an active private_chain fault. The first signs, and the second relays.
func (c *blockCrafter) listChainOwners() []record.Owner {
	active := slices.DeleteFunc(slices.Clone(c.seat.Faults), func(fault faults.Fault) bool {
		return fault.Behavior != faults.PrivateChain || !c.seat.Schedule.IsActive(&fault)
	})
	return slices.DeleteFunc(slices.Clone(c.seat.colluders), func(owner record.Owner) bool { return faults.IsHonest(active, owner) })
}

// sendChain fills past rounds in which no peer has a block of this seat, so it is no equivocation.
func (b burst) sendChain(ctx context.Context) {
	owners := b.listChainOwners()
	if slices.Index(owners, b.seat.Owner) != 0 {
		return
	}
	firstRound, lastRound := b.waitForChainRounds(ctx)
	for round := firstRound; round <= lastRound; round++ {
		parents := b.listParents(round)
		if parents == nil {
			continue
		}
		block := b.signBlock(round, parents, fullPayload[:])
		b.addReference(block.Reference)
		switch {
		case len(owners) == 1:
			b.sendVariant(ctx, "direct", b.behavior.getVictim(b.fault), consensus.KindProposal, consensus.EncodeProposal(block))
		case round < lastRound:
			b.sendMessage(ctx, owners[1], kindChainBlock, block.Encoding)
		default:
			b.sendMessage(ctx, owners[1], kindLastChainBlock, block.Encoding)
		}
	}
}

// waitForChainRounds returns up to chainLength past rounds above the last chain and its link.
func (b burst) waitForChainRounds(ctx context.Context) (firstRound, lastRound uint64) {
	_, ownRound := b.getRounds()
	waitContext, cancel := context.WithTimeout(ctx, chainTimeout)
	defer cancel()
	b.waitForRound(waitContext, ownRound+linkDistance+chainLength)
	lastRound, _ = b.getRounds()
	precisetimer.SleepUnlessCanceled(ctx, chainAge)
	return max(ownRound+linkDistance, lastRound-min(lastRound, chainLength)) + 1, lastRound
}

// relayChainBlock bypasses the byte rate of the chain's author, which pauses only that author's stream.
func (b burst) relayChainBlock(ctx context.Context, block *consensus.Block, isLast bool) {
	recipients, round := []record.Owner{b.behavior.getVictim(b.fault)}, block.Header.Round
	b.sendBlocks(ctx, "relayed", recipients, b.signSuspendedChild(block, round+1), block)
	if isLast {
		b.sendLink(ctx, block, round+linkDistance, recipients)
	}
}

// sendLink sends a valid, empty block of round that links parent, if enough other parents are known.
func (b burst) sendLink(ctx context.Context, parent *consensus.Block, round uint64, recipients []record.Owner) {
	if parents := b.listParents(round); parents != nil {
		link := b.signBlock(round, replaceParent(parents, parent.Reference), nil)
		b.addReference(link.Reference)
		b.sendBlocks(ctx, "link", recipients, link)
	}
}

// sendTwins sends full twins of the newest round, and a block that links the last of them.
func (b burst) sendTwins(ctx context.Context) {
	round, _ := b.getRounds()
	parents := b.listParents(round)
	if parents == nil {
		return
	}
	var twins, children []*consensus.Block
	for index, offset := range rand.Perm(childDistance)[:twinCount] {
		twins = append(twins, b.signBlock(round, parents, fullPayload[:]))
		children = append(children, b.signSuspendedChild(twins[index], round+childDistance+uint64(offset)))
	}
	// The twins pause the stream, so they follow the link, in one message.
	b.addReference(twins[twinCount-1].Reference)
	b.sendLink(ctx, twins[twinCount-1], round+1, b.listRecipients())
	b.sendBlocks(ctx, "twins", b.listRecipients(), append(children, twins...)...)
	// A rate limit that dropped the last twins has room again after the pause.
	b.sendBlocks(ctx, "twins", b.listRecipients(), twins[twinCount/2:]...)
}

// sendInventedBlocks gives each recipient other rounds, so that what the recipients relay adds up. Each
// then gets one valid block, which its peers must fetch from it.
func (b burst) sendInventedBlocks(ctx context.Context) {
	round, _ := b.getRounds()
	for range inventedBlockCount {
		for _, to := range b.listRecipients() {
			round++
			b.sendVariant(ctx, "suspended", to, consensus.KindProposal, consensus.EncodeProposal(b.signBlock(round, inventParents(round), fullPayload[:])))
		}
	}
	for _, to := range b.listRecipients() {
		round++
		b.waitForRound(ctx, round+lateRounds)
		if parents := b.listParents(round); parents != nil {
			b.sendBlocks(ctx, "late", []record.Owner{to}, b.signBlock(round, parents, nil))
		}
	}
}
