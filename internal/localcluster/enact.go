package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/provision"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// enactRules does what a staged upgrade does, but without the previous build: it appends an amendment with this
// program's rules to the stopped log, and gives each seat that entry's snapshot. The first seat's write makes
// that final, since the others can then fetch the snapshot and the entries from it.
func (l *Layout) enactRules(ctx context.Context, seats []*seat.Stopped) error {
	slices.SortStableFunc(seats, func(a, b *seat.Stopped) int {
		return cmp.Or(cmp.Compare(b.LastHeight, a.LastHeight), cmp.Compare(b.SnapshotHeight, a.SnapshotHeight))
	})
	m := seats[0].GetManifest()
	for _, stopped := range seats {
		if epoch := stopped.Config.Manifest.GetLatest().Epoch; epoch > m.Epoch {
			return fmt.Errorf("the seat of %s has a proof of epoch %d, but the newest snapshot is of epoch %d", stopped.Config.OwnerName, epoch, m.Epoch)
		}
	}
	snapshot, err := l.computeLastSnapshot(ctx, m, seats)
	if err == nil {
		err = signEntry(m, snapshot.Entry, seats)
	}
	for _, stopped := range seats {
		if err == nil {
			err = stopped.StoreLastSnapshot(m, snapshot)
		}
	}
	return err
}

// computeLastSnapshot ends the epoch of m after the ledger of the first of seats.
func (l *Layout) computeLastSnapshot(ctx context.Context, m *manifest.Manifest, seats []*seat.Stopped) (*statesync.Snapshot, error) {
	state, last := executor.New(m), new(record.Checkpoint)
	entries, err := seats[0].ReadTail(ctx)
	if stored := seats[0].Snapshot; err == nil && stored != nil {
		last = &stored.Entry.Checkpoint
		state, _, err = executor.Restore(m, last, stored.Body)
	}
	if err != nil {
		return nil, err
	} else if len(entries) > 0 {
		last = &entries[len(entries)-1].Checkpoint
	}
	commit := &consensus.Commit{ClockMs: last.ClockMs, WallTimeMs: max(last.WallTimeMs, uint64(time.Now().UnixMilli()))}
	draft, err := l.signRulesAmendment(m, time.UnixMilli(int64(commit.WallTimeMs)))
	if err != nil {
		return nil, err
	}
	snapshotJobs := state.GetScheduler().ListOpenJobs()
	step, err := state.EndStoppedEpoch(entries, &draft.SignedAmendment, commit)
	check := newLostEntryCheck(state.GetScheduler(), m.Epoch, last.ClockMs, snapshotJobs)
	for _, stopped := range seats {
		err = cmp.Or(err, stopped.ScanBlocks(m, check.addBlock), stopped.ScanEndorsements(check.addEndorsements))
	}
	return &statesync.Snapshot{Entry: step.Entry, Body: bytes.Join(step.SnapshotParts, nil)}, err
}

func (l *Layout) signRulesAmendment(m *manifest.Manifest, expiry time.Time) (*config.Draft, error) {
	definition := m.Definition
	definition.RulesVersion = manifest.RulesVersion
	draft, err := config.NewDraft(m, definition, expiry)
	if err != nil {
		return nil, err
	}
	var keyErrors []error
	for owner := range record.Owner(record.OwnerCount) {
		key, err := config.FindKey(filepath.Join(l.GetOwnerDirectory(owner), provision.RootKeyFileName), m.Owners[owner].RootKey)
		if keyErrors = append(keyErrors, err); err == nil {
			draft.AddSignature(record.KeySignature{Key: m.Owners[owner].RootKey, Signature: m.ID().Sign(key, &draft.Amendment)})
		}
	}
	if err := m.RequireSigners(draft.Next, draft.Signatures); err != nil {
		return nil, errors.Join(err, errors.Join(keyErrors...))
	}
	return draft, nil
}

func signEntry(m *manifest.Manifest, entry *record.LedgerEntry, seats []*seat.Stopped) error {
	for _, stopped := range seats[:record.Quorum] {
		selected, err := stopped.Config.SelectEpoch(m)
		if err != nil {
			return err
		}
		entry.Signatures = append(entry.Signatures, record.SeatSignature{Seat: selected.Owner, Signature: m.ID().Sign(selected.SigningKey, &entry.Checkpoint)})
	}
	slices.SortFunc(entry.Signatures, func(a, b record.SeatSignature) int { return cmp.Compare(a.Seat, b.Seat) })
	return nil
}
