package engine

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

// maxQueuedPrefetches bounds each author's queue. The applier prefetches what did not fit.
const maxQueuedPrefetches = 4096

// lookaheadRounds is how far the prefetches may lead the applier. The application skips what is too far
// ahead, and a seat that catches up would then check every signature inside its commits.
const lookaheadRounds = 16

// prefetcher runs PrefetchPayload while a block is being ordered. Each author has a goroutine, so
// one author's expensive payloads occupy one core and delay no other author's.
type prefetcher struct {
	application Application
	queues      [record.OwnerCount]chan *consensus.Block
	// appliedRound is the leader round that the applier has reached; roundSignals announce a change.
	appliedRound atomic.Uint64
	roundSignals [record.OwnerCount]signal

	mutex sync.Mutex
	// calls has an entry for each queued block until it is delivered or collected. Guarded by mutex.
	calls map[*consensus.Block]*sync.Once
}

func (p *prefetcher) initialize(application Application, startRound uint64) {
	p.application, p.calls = application, make(map[*consensus.Block]*sync.Once)
	for author := range p.queues {
		p.queues[author] = make(chan *consensus.Block, maxQueuedPrefetches)
		p.roundSignals[author] = newSignal()
	}
	p.setAppliedRound(startRound)
}

func (p *prefetcher) setAppliedRound(round uint64) {
	p.appliedRound.Store(round)
	for _, roundSignal := range p.roundSignals {
		roundSignal.notify()
	}
}

// queueBlock never blocks.
func (p *prefetcher) queueBlock(block *consensus.Block) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case p.queues[block.Header.Author] <- block:
		p.calls[block] = new(sync.Once)
	default:
	}
}

func (p *prefetcher) hasBlock(block *consensus.Block) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.calls[block] != nil
}

func (p *prefetcher) runAuthor(ctx context.Context, author record.Owner) error {
	for {
		select {
		case block := <-p.queues[author]:
			for block.Header.Round > p.appliedRound.Load()+lookaheadRounds {
				if !p.roundSignals[author].wait(ctx) {
					return nil
				}
			}
			p.mutex.Lock()
			once := p.calls[block]
			p.mutex.Unlock()
			if once != nil {
				once.Do(func() { p.application.PrefetchPayload(block) })
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// finishBlocks returns once each of blocks has been prefetched, by its author's goroutine or this one.
func (p *prefetcher) finishBlocks(blocks []*consensus.Block) {
	for _, block := range blocks {
		p.mutex.Lock()
		once := p.calls[block]
		delete(p.calls, block)
		p.mutex.Unlock()
		if once == nil {
			p.application.PrefetchPayload(block)
		} else {
			once.Do(func() { p.application.PrefetchPayload(block) })
		}
	}
}

// forgetRounds drops the entries of blocks that can no longer be delivered.
func (p *prefetcher) forgetRounds(gcRound uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.calls, func(block *consensus.Block, _ *sync.Once) bool { return block.Header.Round <= gcRound })
}
