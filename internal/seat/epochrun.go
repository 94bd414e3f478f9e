package seat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/seat/finalizer"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/seat/replica"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// lingerDuration is how long an ended epoch still serves its blocks and signatures, so that a peer that
// lags slightly needs no snapshot.
const lingerDuration = 2 * time.Second

// errNotRunnable ends a run of the seat whose stored snapshot is of an epoch that this process cannot run.
var errNotRunnable = errors.New("this process cannot run the next epoch")

// epochRun holds the parts that a seat builds anew for each epoch. No field changes once they run.
type epochRun struct {
	// config has the epoch's manifest and keys.
	config      *config.Seat
	mesh        *transport.Mesh
	lease       *epochLease
	peers       transport.Peers
	engine      *engine.Engine
	application *replica.Application
	// isSeamless is true if the seat was ready at the previous epoch's end, and signs at once.
	isSeamless bool
	// foreignKeys are those to revoke, because the signing key that enrolled them is retired.
	foreignKeys []record.Enrollment
	// computed and fetched each deliver at most one snapshot of a later epoch.
	computed, fetched chan *statesync.Snapshot
	// rulesProposals delivers other seats' amendments of the rules.
	rulesProposals chan *record.SignedAmendment
}

// newEpochRun builds every part but the engine.
func (s *seat) newEpochRun(epochConfig *config.Seat) *epochRun {
	m, owner, logger := epochConfig.Manifest, epochConfig.Owner, s.options.Logger
	run := &epochRun{config: epochConfig, computed: make(chan *statesync.Snapshot, 1), fetched: make(chan *statesync.Snapshot, 1)}
	run.rulesProposals = make(chan *record.SignedAmendment, 1)
	if s.options.InspectEpoch != nil {
		s.options.InspectEpoch(epochConfig)
	}
	run.mesh = transport.NewMesh(m, owner, epochConfig.TLSKey, s.options.Network, logger)
	run.mesh.Protocol = transport.FormatMeshProtocol(s.getAnnouncement(m).BaseHeight)
	run.lease = newEpochLease(run.mesh, m, s.updateEpochs, s.proofs.RecordContact)
	run.peers = applyWrapper[transport.Peers](run.lease, s.options.WrapPeers)
	syncClient := s.newSyncClient(epochConfig)
	syncClient.UpdateEpochs = run.lease.waitUntilValid
	run.application = &replica.Application{
		Manifest: m, Owner: owner, Logger: logger, State: s.state, Mempool: s.mempool, Intake: s.intake, Dispatcher: s.dispatcher, Carrier: s.carrier,
		Finalizer: finalizer.New(finalizer.Config{
			Manifest: m, Owner: owner, SigningKey: epochConfig.SigningKey, Peers: run.peers, Ledger: s.ledger, Snapshots: s.snapshots,
			SignedHeight: s.signedHeight, Publish: s.publishStep, ReportEvidence: s.evidence.ReportEvidence,
			ReportSnapshot: func(position []byte) error { return run.engine.ReportSnapshot(position) },
			PruneWAL:       func(position []byte) error { return run.engine.Prune(position) },
			EndEpoch:       func(last *statesync.Snapshot) { run.computed <- last },
		}),
		Recorder:             s.recorder,
		Sync:                 syncClient,
		Signatures:           replica.NewSharedCheck(owner, s.mempool, run.peers),
		ReportEvidence:       s.evidence.ReportEvidence,
		PublishSnapshotEntry: s.deviceAPI.Publish,
		RestrictAuthor:       func(author record.Owner, duration time.Duration) { run.engine.RestrictAuthor(author, duration) },
		SetJobsOpen:          func(open bool) { run.engine.SetJobsOpen(open) },
		Applier:              applyWrapper(s.newApplier(run), s.options.WrapApplier),
	}
	return run
}

func (s *seat) newSyncClient(epochConfig *config.Seat) *statesync.Client {
	return &statesync.Client{
		Manifest: epochConfig.Manifest, Owner: epochConfig.Owner, TLSKey: epochConfig.TLSKey, Network: s.options.Network, Logger: s.options.Logger,
		UpdateEpochs: func(ctx context.Context) error {
			_, err := s.updateEpochs(ctx)
			return err
		},
	}
}

// openEpoch installs snapshot, which is nil at genesis, opens the WAL behind it, and makes that epoch the current one.
func (s *seat) openEpoch(epochConfig *config.Seat, snapshot *statesync.Snapshot, isComputed bool) error {
	m, run := epochConfig.Manifest, s.newEpochRun(epochConfig)
	isNewWAL, err := s.directory.prepareWAL(m, epochConfig.Owner)
	if err = cmp.Or(err, s.directory.storeProofs(m)); err != nil {
		return err
	}
	engineConfig := engine.Config{
		Manifest: m, Owner: epochConfig.Owner, SigningKey: epochConfig.SigningKey,
		FS: s.options.FS, Directory: s.directory.getWALPath(m.Epoch), Peers: run.peers,
		Application:    applyWrapper[engine.Application](run.application, s.options.WrapApplication),
		MarkRecovering: s.isDistrusted.Load(), IsFirstStart: isNewWAL && s.precedesNextEpoch.Load(), Logger: s.options.Logger,
		MinRoundDuration: epochConfig.MinRoundTime, BurstRounds: consensus.JobBurstRounds,
		WrapSigner: s.options.WrapSigner,
	}
	if snapshot != nil {
		if engineConfig.Position, err = run.application.InstallSnapshot(snapshot); err != nil {
			return fmt.Errorf("loading the snapshot: %w", err)
		}
	}
	if run.engine, err = engine.New(engineConfig); err != nil {
		return err
	}
	if s.options.InspectEngine != nil {
		s.options.InspectEngine(run.engine)
	}
	run.isSeamless = isComputed && engineConfig.IsFirstStart && s.monitor.getPhase() == operator.PhaseReady
	previous := s.epoch.Swap(run)
	if previous != nil {
		run.lease.copyValidity(previous.lease)
	}
	if previous != nil && !previous.config.SigningKey.Equal(epochConfig.SigningKey) || s.foreignKeys.HasKeysFromBefore(record.GetPublicKey(epochConfig.SigningKey)) {
		run.foreignKeys = s.refuseForeignKeys()
	}
	s.mempool.StartEpoch(m, epochConfig.SigningKey)
	s.dispatcher.RenewDelegations()
	s.server.SetKey(epochConfig.TLSKey)
	run.engine.NotifyPayload()
	return nil
}

// runEpochs runs the current epoch and then each later one, on the goroutines of group, until ctx ends.
func (s *seat) runEpochs(ctx context.Context, group *errgroup.Group) error {
	// retired is closed once the engines of all earlier epochs have stopped.
	retired := make(chan struct{})
	close(retired)
	for {
		run, earlierRetired := s.epoch.Load(), retired
		stopConsensus := s.startConsensus(ctx, group, run)
		s.startRevocation(ctx, group, run.foreignKeys)
		stopControl := startTasks(ctx, group,
			func(ctx context.Context) error { return s.confirmEpoch(ctx, run) },
			func(ctx context.Context) error { return s.watchForNextEpoch(ctx, run) },
			func(ctx context.Context) error { return s.storeForeignKeys(ctx, run) },
			adaptTask(func(ctx context.Context) { s.runMonitor(ctx, run) }),
			adaptTask(func(ctx context.Context) { s.exchangeProofs(ctx, run.config.Manifest, run.mesh.IsConnected) }),
			func(ctx context.Context) error { return run.application.Sync.RunBackfill(ctx, s.ledger) },
			adaptTask(func(ctx context.Context) { s.repeatRulesProposals(ctx, run) }),
			adaptTask(func(ctx context.Context) { s.reportRefusedPeers(ctx, run) }),
			adaptTask(func(ctx context.Context) { s.removeRetiredFiles(ctx, run.config, earlierRetired) }))
		var snapshot *statesync.Snapshot
		isComputed := false
		select {
		case <-ctx.Done():
			return nil
		case snapshot = <-run.computed:
			isComputed = true
			retired = stopAfterLinger(stopConsensus, earlierRetired)
		case snapshot = <-run.fetched:
			stopConsensus()
		}
		stopControl()
		if err := s.enterEpoch(ctx, group, snapshot, isComputed); err != nil {
			return err
		}
	}
}

// stopAfterLinger returns a channel that is closed once stopConsensus has returned and earlierRetired is closed.
func stopAfterLinger(stopConsensus func(), earlierRetired <-chan struct{}) chan struct{} {
	retired := make(chan struct{})
	time.AfterFunc(lingerDuration, func() {
		stopConsensus()
		<-earlierRetired
		close(retired)
	})
	return retired
}

func (s *seat) startConsensus(ctx context.Context, group *errgroup.Group, run *epochRun) (stop func()) {
	return startTasks(ctx, group,
		func(ctx context.Context) error {
			return cmp.Or(run.engine.Run(ctx), waitForStages(ctx, run.application))
		},
		run.runFinalizer,
		adaptTask(run.lease.run),
		adaptTask(func(ctx context.Context) {
			s.server.HandleUntilDone(ctx, run.mesh.Protocol, run.mesh.Accept)
			run.mesh.Run(ctx)
		}))
}

// waitForStages waits only once ctx has ended, since a stage may block until the finalizer stops.
func waitForStages(ctx context.Context, application *replica.Application) error {
	if ctx.Err() == nil {
		return nil
	}
	return application.WaitForStages()
}

// enterEpoch continues from a final snapshot of a later epoch.
func (s *seat) enterEpoch(ctx context.Context, group *errgroup.Group, snapshot *statesync.Snapshot, isComputed bool) error {
	previous := s.epoch.Load()
	// VerifyEntry makes the next epoch known, if the entry is the last of its own.
	if err := cmp.Or(ctx.Err(), certificate.NewVerifier(s.config.Manifest).VerifyEntry(snapshot.Entry), s.revokeTrustIfRecovering(previous)); err != nil {
		return err
	}
	if err := s.checkLedgerEnd(); err != nil {
		return err
	}
	m := s.config.Manifest.FindEpoch(snapshot.GetEpoch())
	epochConfig, err := s.selectEpoch(m)
	if err != nil {
		return cmp.Or(s.ledger.Sync(), s.storeSnapshot(snapshot), errNotRunnable)
	}
	if err := s.openEpoch(epochConfig, snapshot, isComputed); err != nil {
		return err
	}
	if !isComputed {
		s.epoch.Load().application.FollowSnapshot()
	}
	s.options.Logger.Info("entered a new epoch", "epoch", m.Epoch, "height", snapshot.Entry.Checkpoint.Height, "snapshot_from_peers", !isComputed)
	if address := epochConfig.ListenAddress; address != previous.config.ListenAddress {
		if listener, err := s.options.Network.Listen(address); err != nil {
			s.options.Logger.Warn("the seat cannot listen on its new address; move it to that host, or set listen_address", "error", err)
		} else {
			group.Go(func() error { return s.server.Serve(ctx, listener) })
		}
	}
	return nil
}

// removeRetiredFiles destroys the retired keys, and the WALs of the earlier epochs once retired is closed.
func (s *seat) removeRetiredFiles(ctx context.Context, epochConfig *config.Seat, retired <-chan struct{}) {
	if epochConfig.Manifest.Epoch == 0 {
		return
	}
	if err := epochConfig.DestroyRetiredKeys(); err != nil {
		s.options.Logger.Warn("a retired key is still on disk; move each new key file over its predecessor", "error", err)
	}
	select {
	case <-ctx.Done():
	case <-retired:
	}
	// The delay keeps the removal's syncs away from the epoch's first rounds.
	if precisetimer.SleepUnlessCanceled(ctx, lingerDuration) {
		if err := s.directory.removeEarlierWALs(epochConfig.Manifest, epochConfig.Owner); err != nil {
			s.options.Logger.Warn("removing the WAL of an earlier epoch failed", "error", err)
		}
	}
}
