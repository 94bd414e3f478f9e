package engine

import (
	"context"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

// replayWAL feeds the WAL to the core, by ascending round and so parents first, and starts the core.
func (e *Engine) replayWAL(ctx context.Context) error {
	isApplicationBlocked := false
	for _, round := range e.wal.ListRounds() {
		blocks, err := e.decodeRound(round)
		if err != nil {
			return err
		}
		e.mutex.Lock()
		for _, block := range blocks {
			e.core.Replay(block)
		}
		e.core.SetBaseRound(e.baseRound.Load())
		output := e.core.Advance(e.readClocks())
		if isApplicationBlocked {
			e.dropPayloads(&output)
		}
		e.submitOutputLocked(output)
		e.mutex.Unlock()
		e.outputs.signal.notify()
		isApplicationBlocked = e.backlog.isFull() && (isApplicationBlocked || !e.waitForApplier(ctx))
		if ctx.Err() != nil {
			return nil
		}
	}
	e.mutex.Lock()
	defer e.unlockAndNotifyWriter()
	now := e.readClocks()
	e.core.Start(now)
	e.replayedIndex.Store(e.core.GetStatus().CommitIndex)
	for owner := range record.Owner(record.OwnerCount) {
		if e.peers[owner].connected {
			e.core.SetConnected(owner, true)
		}
	}
	e.running = true
	close(e.started)
	e.advanceLocked(now)
	return nil
}

// waitForApplier reports whether the backlog got room, and false once the applier has stopped advancing.
func (e *Engine) waitForApplier(ctx context.Context) bool {
	for {
		appliedIndex := e.appliedIndex.Load()
		waitContext, cancel := context.WithTimeout(ctx, admissionTimeout)
		hasRoom := e.backlog.waitForRoom(waitContext.Done())
		cancel()
		if hasRoom || e.appliedIndex.Load() == appliedIndex {
			return hasRoom
		}
	}
}

// dropPayloads leaves the payloads of output to the WAL, from which the applier loads them again.
func (e *Engine) dropPayloads(output *consensus.Output) {
	output.Prefetch = nil
	for _, commit := range output.Commits {
		for index, block := range commit.Blocks {
			if len(block.Payload) > 0 && !e.prefetcher.hasBlock(block) {
				commit.Blocks[index] = &consensus.Block{SignedBlockHeader: block.SignedBlockHeader, Reference: block.Reference}
			}
		}
	}
}

func (e *Engine) decodeRound(round uint64) (blocks []*consensus.Block, _ error) {
	for _, reference := range e.wal.ListBlocks(round) {
		encoding, err := e.wal.ReadBlock(reference)
		if err != nil {
			return nil, err
		}
		block, err := consensus.DecodeStoredBlock(e.config.Manifest, encoding)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}
