package seat

import (
	"context"
	"errors"
	"fmt"
	"net"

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
	// An epoch of later rules needs no key of this process, which a further amendment may have retired.
	if m.RulesVersion > manifest.RulesVersion || err == nil && m.Epoch > 0 && m.RulesVersion != manifest.RulesVersion {
		return nil, fmt.Errorf("%w: epoch %d has rules version %d, and this build has version %d", errOtherRules, m.Epoch, m.RulesVersion, manifest.RulesVersion)
	}
	return epochConfig, err
}

// findStart returns the stored snapshot, which is nil at genesis, and the configuration and listener of its epoch.
// If this process cannot run that epoch, but may be able to run a later one, it first waits for a snapshot of that.
func (s *seat) findStart(ctx context.Context) (*config.Seat, *statesync.Snapshot, net.Listener, error) {
	for {
		snapshot, err := s.loadSnapshot(ctx)
		if err != nil {
			return nil, nil, nil, err
		}
		m := s.config.Manifest.FindEpoch(snapshot.GetEpoch())
		epochConfig, obstacle := s.selectEpoch(m)
		if obstacle == nil && m.Epoch == 0 && s.announcement == (upgrade.Announcement{}) {
			var isConverted bool
			if isConverted, obstacle = s.upgradeDirectory(ctx, epochConfig); isConverted {
				continue
			} else if obstacle != nil && !errors.Is(obstacle, errOtherRules) && !errors.Is(obstacle, errListenAddress) {
				return nil, nil, nil, obstacle
			}
		}
		if obstacle == nil {
			if err := s.excludeEarlierBuilds(m); err != nil {
				return nil, nil, nil, fmt.Errorf("marking the data directory with rules version %d: %w", manifest.RulesVersion, err)
			}
			var listener net.Listener
			if listener, obstacle = s.openListener(epochConfig); obstacle == nil {
				return epochConfig, snapshot, listener, nil
			}
		}
		if err := s.leaveEpoch(ctx, m, obstacle); err != nil {
			return nil, nil, nil, err
		}
	}
}

// leaveEpoch joins an epoch after that of m, which obstacle keeps this process from running, or returns why the seat must stop.
func (s *seat) leaveEpoch(ctx context.Context, m *manifest.Manifest, obstacle error) error {
	switch _, notJoinedErr := m.FindOwnerInAnyEpoch(s.config.OwnerName); {
	case errors.Is(obstacle, errListenAddress) && !s.hasMovedSince(ctx, m):
		return obstacle
	case errors.Is(obstacle, errOtherRules) && m.RulesVersion > manifest.RulesVersion:
		return s.switchBinary(ctx, m, obstacle)
	case !errors.Is(obstacle, errOtherRules) && notJoinedErr == nil && m == m.GetLatest():
		return s.stopAfterHandover(ctx, obstacle)
	}
	s.options.Logger.Warn("the seat waits for a later epoch, and signs nothing", "cause", obstacle)
	return s.joinLaterEpoch(ctx, m)
}

// loadSnapshot leaves a directory without a valid snapshot to the staged binary, if that may have written it.
func (s *seat) loadSnapshot(ctx context.Context) (*statesync.Snapshot, error) {
	snapshot, err := s.snapshots.Load()
	if latest := s.config.Manifest.GetLatest(); snapshot == nil && latest.RulesVersion > manifest.RulesVersion {
		if staged, _ := s.directory.readStagedBinary(); staged.RulesVersion == latest.RulesVersion {
			return nil, s.switchBinary(ctx, latest, errOtherRules)
		}
	}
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

// hasMovedSince asks the other seats whether an amendment after the epoch of m has changed this seat's address.
func (s *seat) hasMovedSince(ctx context.Context, m *manifest.Manifest) bool {
	s.proofs.PollSeats(ctx)
	return m.Owners[s.config.Owner].SeatAddress != m.GetLatest().Owners[s.config.Owner].SeatAddress
}

// joinLaterEpoch stores a snapshot of an epoch after that of m. Meanwhile only the operator endpoint is open.
func (s *seat) joinLaterEpoch(ctx context.Context, m *manifest.Manifest) error {
	return s.serveStatusDuring(ctx, m, transport.NewServer(s.config.TLSKey), s.newStatus(operator.PhaseJoining), func(ctx context.Context) error {
		snapshot, err := s.fetchLaterSnapshot(ctx, m)
		if err == nil {
			err = s.createSignedEpoch()
		}
		if err != nil {
			return err
		}
		return s.storeSnapshot(snapshot)
	})
}
