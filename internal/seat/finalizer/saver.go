package finalizer

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/record"
)

// retainedIntervals is the number of snapshot intervals that the WAL keeps below the saved snapshot.
// They let a peer catch up from the snapshot that it fetched while newer ones are taken.
const retainedIntervals = 2

// snapshotSaver saves final snapshots off the ack path.
type snapshotSaver struct {
	config *Config
	// reportSync takes the height of a snapshot once the ledger is synced through it.
	reportSync func(height uint64)
	// unsaved holds the newest step with a snapshot that run has not taken.
	unsaved chan executor.Step
	// savedCheckpoint is that of the stored snapshot, or nil.
	savedCheckpoint atomic.Pointer[record.SignedCheckpoint]

	mutex       sync.Mutex
	savedHeight uint64   // guarded by mutex
	positions   [][]byte // of the last saved snapshots, oldest first; guarded by mutex
}

// queueSnapshot replaces the snapshot that waits to be saved. Calls must not overlap.
func (s *snapshotSaver) queueSnapshot(step executor.Step) {
	select {
	case <-s.unsaved:
	default:
	}
	s.unsaved <- step
}

// queueReplayedSnapshot takes a snapshot that was final, but not saved, before a restart. Peers that have
// saved it may link blocks that this seat can accept only once it has, too.
func (s *snapshotSaver) queueReplayedSnapshot(step executor.Step) {
	if stored := s.config.Ledger.ReadCheckpoints(step.Entry.Checkpoint.Height, 1); len(stored) > 0 && stored[0].Checkpoint == step.Entry.Checkpoint {
		step.Entry = &record.LedgerEntry{SignedCheckpoint: stored[0], Records: step.Entry.Records}
		s.queueSnapshot(step)
	}
}

func (s *snapshotSaver) run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case step := <-s.unsaved:
			snapshot := &statesync.Snapshot{Entry: step.Entry, Body: bytes.Join(step.SnapshotParts, nil)}
			if step.Entry.EndsEpoch() {
				s.config.EndEpoch(snapshot)
				return nil
			}
			if err := s.saveSnapshot(snapshot, s.config.Snapshots.SaveGradually); err != nil {
				return err
			}
			position, _, _ := executor.SplitSnapshot(snapshot.Body) // saveSnapshot has checked it.
			if err := s.config.ReportSnapshot(position); err != nil {
				return err
			}
		}
	}
}

func (s *snapshotSaver) saveSnapshot(snapshot *statesync.Snapshot, save func(*statesync.Snapshot) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	height := snapshot.Entry.Checkpoint.Height
	if height <= s.savedHeight {
		return nil
	}
	position, _, err := executor.SplitSnapshot(snapshot.Body)
	if err == nil {
		err = s.config.Ledger.Sync()
	}
	if err == nil {
		s.reportSync(height)
		err = save(snapshot)
	}
	if err != nil {
		return fmt.Errorf("saving the snapshot at height %d: %w", height, err)
	}
	s.savedCheckpoint.Store(new(snapshot.Entry.SignedCheckpoint))
	s.savedHeight, s.positions = height, append(s.positions, bytes.Clone(position))
	if len(s.positions) <= retainedIntervals {
		return nil
	}
	oldest := s.positions[0]
	s.positions = s.positions[1:]
	return s.config.PruneWAL(oldest)
}
