package seat

import (
	"context"
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/seat/upgrade"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
)

var errOtherRules = errors.New("this build does not implement the epoch's rules")

// selectEpoch returns the configuration for the epoch of m, or why this process cannot run that epoch.
func (s *seat) selectEpoch(m *manifest.Manifest) (*config.Seat, error) {
	epochConfig, err := s.config.SelectEpoch(m)
	if err == nil && m.Epoch > 0 && m.RulesVersion != manifest.RulesVersion {
		return nil, fmt.Errorf("%w: epoch %d has rules version %d, and this build has version %d", errOtherRules, m.Epoch, m.RulesVersion, manifest.RulesVersion)
	}
	return epochConfig, err
}

// findStart returns the stored snapshot, which is nil at genesis, and the configuration of its epoch. If this
// process cannot run that epoch, but may be able to run a later one, it first waits for a snapshot of that.
func (s *seat) findStart(ctx context.Context) (*config.Seat, *statesync.Snapshot, error) {
	for {
		snapshot, err := s.loadSnapshot()
		if err != nil {
			return nil, nil, err
		}
		m := s.config.Manifest.FindEpoch(snapshot.GetEpoch())
		epochConfig, obstacle := s.selectEpoch(m)
		if obstacle == nil && m.Epoch == 0 && s.announcement == (upgrade.Announcement{}) {
			var isConverted bool
			if isConverted, obstacle = s.upgradeDirectory(ctx, epochConfig); isConverted {
				continue
			} else if obstacle != nil && !s.findsLaterEpoch(ctx, m) {
				return nil, nil, obstacle
			}
		}
		switch _, notJoinedErr := m.FindOwnerInAnyEpoch(s.config.OwnerName); {
		case obstacle == nil:
			return epochConfig, snapshot, nil
		case errors.Is(obstacle, errOtherRules) && m.RulesVersion > manifest.RulesVersion:
			return nil, nil, s.switchBinary(ctx, m, obstacle)
		case !errors.Is(obstacle, errOtherRules) && notJoinedErr == nil && m == m.GetLatest():
			return nil, nil, s.stopAfterHandover(ctx, obstacle)
		}
		s.options.Logger.Warn("the seat waits for a later epoch, and signs nothing", "cause", obstacle)
		if err := s.joinLaterEpoch(ctx, m); err != nil {
			return nil, nil, err
		}
	}
}

func (s *seat) loadSnapshot() (*statesync.Snapshot, error) {
	snapshot, err := s.snapshots.Load()
	if errors.Is(err, statesync.ErrInvalidSnapshot) {
		s.options.Logger.Warn("the stored snapshot is corrupt; the seat recovers from its peers", "error", err)
		s.isDistrusted.Store(true)
	} else if err != nil {
		return nil, fmt.Errorf("loading the snapshot: %w", err)
	}
	if s.isDistrusted.Load() {
		return snapshot, s.directory.removeSignedEpoch()
	}
	return snapshot, nil
}

func (s *seat) storeSnapshot(snapshot *statesync.Snapshot) error {
	if err := s.directory.storeProofs(s.config.Manifest); err != nil {
		return err
	}
	return s.snapshots.Save(snapshot)
}

func (s *seat) findsLaterEpoch(ctx context.Context, m *manifest.Manifest) bool {
	if m == m.GetLatest() {
		s.proofs.PollSeats(ctx)
	}
	return m != m.GetLatest()
}

// joinLaterEpoch stores a snapshot of an epoch after that of m. Meanwhile only the operator endpoint is open.
func (s *seat) joinLaterEpoch(ctx context.Context, m *manifest.Manifest) error {
	return s.serveStatusDuring(ctx, m, transport.NewServer(s.config.TLSKey), s.newStatus(operator.PhaseJoining), func(ctx context.Context) error {
		snapshot, err := s.fetchLaterSnapshot(ctx, m)
		if err != nil {
			return err
		}
		return s.storeSnapshot(snapshot)
	})
}
