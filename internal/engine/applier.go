package engine

import (
	"context"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

// applyTask is a commit or, if that is nil, an equivocation.
type applyTask struct {
	commit       *consensus.Commit
	equivocation [2]*record.SignedBlockHeader
}

// runApplier makes the application's calls that must not overlap.
func (e *Engine) runApplier(ctx context.Context) error {
	var batch []applyTask
	for e.tasks.signal.wait(ctx) {
		batch = e.tasks.swapItems(batch)
		for index, task := range batch {
			if ctx.Err() != nil {
				return nil
			}
			if task.commit == nil {
				e.config.Application.ReportEquivocation(task.equivocation[0], task.equivocation[1])
				e.backlog.add(-itemOverheadBytes)
			} else if err := e.applyCommit(task.commit); err != nil {
				return err
			}
			batch[index] = applyTask{}
		}
		// The seat may have signed the replayed commits, and must not drop their entries for a snapshot among them.
		if e.snapshotNeeded.Load() && e.appliedIndex.Load() >= e.replayedIndex.Load() {
			if err := e.installSnapshot(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *Engine) applyCommit(commit *consensus.Commit) error {
	defer e.backlog.add(-getCommitBytes(commit))
	appliedIndex := e.appliedIndex.Load()
	if commit.Index <= appliedIndex {
		return nil // A snapshot covers it.
	}
	if commit.Index != appliedIndex+1 {
		return fmt.Errorf("commit %d follows commit %d", commit.Index, appliedIndex)
	}
	if err := commit.LoadPayloads(e.config.Manifest, walStore{e.wal}); err != nil {
		return fmt.Errorf("commit %d: %w", commit.Index, err)
	}
	e.prefetcher.setAppliedRound(commit.Leader.Round)
	e.prefetcher.finishBlocks(commit.Blocks)
	if err := e.config.Application.ApplyCommit(commit); err != nil {
		return fmt.Errorf("applying commit %d: %w", commit.Index, err)
	}
	e.appliedIndex.Store(commit.Index)
	if commit.Position == nil {
		return nil
	}
	position, err := consensus.DecodePosition(commit.Position)
	e.prefetcher.forgetRounds(position.GCRound)
	return err
}

func (e *Engine) installSnapshot(ctx context.Context) error {
	// The core asks again while the need lasts.
	defer e.snapshotNeeded.Store(false)
	encoding, err := e.config.Application.FetchSnapshot(ctx)
	if err != nil {
		if ctx.Err() == nil {
			e.config.Logger.Warn("fetching a snapshot failed", "error", err)
		}
		return nil
	}
	position, err := consensus.DecodePosition(encoding)
	if appliedIndex := e.appliedIndex.Load(); err == nil && position.Index < appliedIndex {
		err = fmt.Errorf("its commit %d precedes the applied commit %d", position.Index, appliedIndex)
	}
	if err == nil {
		e.appliedIndex.Store(position.Index)
		e.prefetcher.forgetRounds(position.GCRound)
		e.runEvent(func(consensus.Time) { err = e.core.InstallPosition(encoding) })
	}
	if err != nil {
		return fmt.Errorf("installing a snapshot: %w", err)
	}
	return nil
}
