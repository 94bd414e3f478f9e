package seat

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// proofInterval separates the exchanges of epoch proofs with one peer.
	proofInterval = 250 * time.Millisecond
	// replayTimeout is how long a seat that has learned of its epoch's end tries to compute that end, before
	// it also asks its peers for their snapshot.
	replayTimeout = 500 * time.Millisecond
	// confirmationDuration gives each reachable peer several exchanges in which to show a later epoch.
	confirmationDuration = 4 * proofInterval
	// minSizeLimitDelay is how long the fetch of a later epoch's snapshot must fail before one peer can double
	// its size limit. The delay doubles each time. Only two honest seats of that epoch may have the snapshot.
	minSizeLimitDelay = 5 * time.Second
)

// exchangeProofs exchanges epoch proofs with each peer that may be in another epoch than that of m, until ctx ends.
func (s *seat) exchangeProofs(ctx context.Context, m *manifest.Manifest, isConnected func(record.Owner) bool) {
	var group sync.WaitGroup
	defer group.Wait()
	var isBusy [record.OwnerCount]atomic.Bool
	for ; ctx.Err() == nil; precisetimer.SleepUnlessCanceled(ctx, precisetimer.ComputeAlignedDelay(proofInterval)) {
		latest := m.GetLatest()
		for peer := range record.Owner(record.OwnerCount) {
			if peer != s.config.Owner && (latest != m || !isConnected(peer)) && !isBusy[peer].Swap(true) {
				group.Go(func() {
					defer isBusy[peer].Store(false)
					_, _ = s.proofs.ExchangeProofs(ctx, latest.Owners[peer].SeatAddress) // The next interval repeats it.
				})
			}
		}
	}
}

// serveProofs is the transport.Handler of epochs.Protocol. It needs no credential.
func (s *seat) serveProofs(ctx context.Context, conn *transport.Conn) {
	staged, _ := s.directory.readStagedBinary() // An unreadable file stages nothing.
	s.proofs.ServeProofs(ctx, conn, epochs.Hello{RulesVersion: manifest.RulesVersion, StagedRulesVersion: staged.RulesVersion})
}

// watchForNextEpoch handles a proof of the epoch's end that came from a peer. The seat goes on computing,
// since it may be one of the three honest seats whose WAL alone yields the last snapshot.
func (s *seat) watchForNextEpoch(ctx context.Context, run *epochRun) error {
	m := run.config.Manifest
	select {
	case <-ctx.Done():
		return nil
	case <-m.Superseded():
	}
	if err := s.checkLedgerEnd(); err != nil {
		return err
	}
	run.application.Finalizer.AddLastCheckpoint(m.FindEpoch(m.Epoch + 1).GetProof().Checkpoint)
	if err := s.directory.storeProofs(m); err != nil || !precisetimer.SleepUnlessCanceled(ctx, replayTimeout) {
		return err
	}
	snapshot, err := s.fetchLaterSnapshot(ctx, m)
	if err == nil {
		run.fetched <- snapshot
	}
	return err
}

// fetchLaterSnapshot waits for an epoch after that of m in which the owner holds the seat, and returns a
// snapshot of the newest one. It fails if the owner was replaced, or lacks a key.
func (s *seat) fetchLaterSnapshot(ctx context.Context, m *manifest.Manifest) (*statesync.Snapshot, error) {
	// One client serves all attempts in an epoch, since its size limit grows over several of them.
	var client *statesync.Client
	var raiseTime time.Time
	var raiseDelay time.Duration
	for ; ctx.Err() == nil; precisetimer.SleepUnlessCanceled(ctx, proofInterval/2) {
		latest := m.GetLatest()
		if _, err := latest.FindOwnerInAnyEpoch(s.config.OwnerName); latest == m || err != nil {
			continue
		}
		latestConfig, err := s.config.SelectEpoch(latest)
		if err != nil {
			// A later epoch may have retired the missing key, and its proof may still be on its way.
			if s.proofs.PollSeats(ctx); m.GetLatest() == latest {
				err = s.stopAfterHandover(ctx, err)
			}
			if m.GetLatest() == latest {
				return nil, err
			}
			continue
		}
		if client == nil || client.Manifest != latest {
			client, raiseTime, raiseDelay = s.newSyncClient(latestConfig), time.Now(), minSizeLimitDelay
			client.RulesVersion = m.RulesVersion // The previous build needs that snapshot, in case it starts again.
		} else if time.Since(raiseTime) >= raiseDelay {
			client.RaiseSnapshotLimit()
			raiseTime, raiseDelay = time.Now(), 2*raiseDelay
		}
		if snapshot, _ := client.FetchSnapshot(ctx, latest.GetBaseHeight()-1); snapshot != nil {
			return snapshot, nil
		}
	}
	return nil, ctx.Err()
}

// stopAfterHandover returns cause once an honest seat has the newest proof. Faulty seats may have shown their
// signatures of the last checkpoint to this seat alone.
func (s *seat) stopAfterHandover(ctx context.Context, cause error) error {
	s.options.Logger.Error("the seat stops as soon as 3 other seats have the proof of the new epoch", "cause", cause)
	latest := s.config.Manifest.GetLatest()
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	serving.Go(func() { s.serveOnlyProofs(ctx, latest) })
	holders := map[record.Owner]bool{}
	for ; len(holders) <= record.MaxFaultyOwners && ctx.Err() == nil; precisetimer.SleepUnlessCanceled(ctx, proofInterval) {
		for peer, hello := range s.proofs.PollSeats(ctx) {
			if peer != s.config.Owner && hello.Epoch >= latest.Epoch {
				holders[peer] = true
			}
		}
	}
	precisetimer.SleepUnlessCanceled(ctx, confirmationDuration) // Other seats that stop need this one's answer.
	return cause
}

// serveOnlyProofs returns at once if the seat has no key in the epoch of m, or is already listening.
func (s *seat) serveOnlyProofs(ctx context.Context, m *manifest.Manifest) {
	epochConfig, err := s.config.SelectEpoch(m)
	if err != nil {
		return
	}
	if listener, err := s.openListener(epochConfig); err == nil {
		defer listener.Close()
		server := transport.NewServer(epochConfig.TLSKey)
		server.Handle(epochs.Protocol, s.serveProofs)
		_ = server.Serve(ctx, listener) // The seat stops with another error.
	}
}

// confirmEpoch waits until the seat applies a commit that was decided after it resumed. The epoch had then not
// ended when this process started, so no earlier process has signed a block of a later one (docs/epochs.md).
func (s *seat) confirmEpoch(ctx context.Context, run *epochRun) error {
	for resumeRound := uint64(0); resumeRound == 0 || run.application.GetLastCommitRound() < resumeRound; {
		if err := s.revokeTrustIfRecovering(run); err != nil || !precisetimer.SleepUnlessCanceled(ctx, unreadyMonitorInterval) {
			return err
		}
		if status := run.engine.GetStatus(); status.Resumed && resumeRound == 0 {
			resumeRound = max(status.QuorumRound, 1)
		}
	}
	m := run.config.Manifest
	s.isDistrusted.Store(false)
	if err := s.directory.raiseSignedEpoch(m.Epoch); err != nil {
		return err
	}
	if precisetimer.SleepUnlessCanceled(ctx, confirmationDuration) && m.GetLatest() == m {
		s.precedesNextEpoch.Store(true)
		if s.enroller.AdoptKeys(s.config.Owner) {
			s.options.Logger.Debug("adopted the enrolled keys")
		}
	}
	return nil
}

func (s *seat) revokeTrustIfRecovering(run *epochRun) error {
	if !run.engine.GetStatus().Recovering {
		return nil
	}
	return s.directory.removeSignedEpoch()
}
