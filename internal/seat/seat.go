// Package seat wires the parts of one owner's seat together.
//
//	device ─▶ deviceapi ─▶ intake ─▶ mempool ─▶ engine ◀─▶ other seats
//	              ▲                     ▲          │ commits
//	              │        worker ◀─▶ dispatch ◀─ replica
//	              │                                │ checkpoints
//	              └────────── ledger ◀──────── finalizer ◀─▶ other seats
package seat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/externalpolicy"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/seat/dispatch"
	"github.com/kaldmark-port/tallyport/internal/seat/finalizer"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/seat/metrics"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/seat/replica"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/seat/statuspage"
	"github.com/kaldmark-port/tallyport/internal/seat/upgrade"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// seat holds the parts. No field changes once they run.
type seat struct {
	config  *config.Seat
	options Options
	// announcement and signedHeight result from upgradeDirectory.
	announcement upgrade.Announcement
	signedHeight uint64

	policy      placement.Policy
	ledger      *ledger.Ledger
	snapshots   *statesync.Store
	sync        *statesync.Client
	server      *transport.Server
	mesh        *transport.Mesh
	peers       transport.Peers
	engine      *engine.Engine
	application *replica.Application
	evidence    *replica.EvidenceProposer
	deviceAPI   *deviceapi.Server
	statusPage  *statuspage.Page
	ackTimer    metrics.AckTimer
	monitor     monitor
}

// Run runs a seat until ctx ends, and then returns nil. It returns an error if the seat cannot
// start, if a write fails, or if its log differs from the quorum's.
func Run(ctx context.Context, seatConfig *config.Seat, options Options) (err error) {
	options.applyDefaults()
	if os.Getenv("GOGC") == "" {
		startGCTuning()
	}
	s := &seat{
		config: seatConfig, options: options, snapshots: newSnapshotStore(options.FS, seatConfig),
		sync: &statesync.Client{Manifest: seatConfig.Manifest, Owner: seatConfig.Owner, TLSKey: seatConfig.TLSKey, Network: options.Network, Logger: options.Logger},
	}
	if err := s.upgradeDirectory(ctx); err != nil {
		return ignoreCancellation(ctx, err)
	}
	listener, operatorListener, err := s.openListeners()
	if err != nil {
		return err
	}
	defer listener.Close()
	defer operatorListener.Close()

	s.ledger, err = ledger.Open(options.FS, GetLedgerDirectory(seatConfig.DataDirectory), seatConfig.Manifest, ledger.Options{Logger: options.Logger})
	if err != nil {
		return fmt.Errorf("opening the ledger: %w", err)
	}
	defer func() {
		if closeErr := s.ledger.Close(); err == nil {
			err = closeErr
		}
	}()
	if err := s.connectParts(); err != nil {
		return err
	}
	if err := s.openEngine(); err != nil {
		return err
	}
	return ignoreCancellation(ctx, s.runParts(ctx, listener, operatorListener))
}

func ignoreCancellation(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (s *seat) openListeners() (listener, operatorListener net.Listener, err error) {
	if listener, err = s.options.Network.Listen(s.config.ListenAddress); err != nil {
		return nil, nil, fmt.Errorf("listen_address: %w", err)
	}
	if operatorListener, err = net.Listen("tcp", s.config.OperatorAddress); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("operator_address: %w", err), listener.Close())
	}
	return listener, operatorListener, nil
}

// connectParts builds every part but the engine. The closures break the cycles between the parts.
func (s *seat) connectParts() error {
	m, owner, logger := s.config.Manifest, s.config.Owner, s.options.Logger
	var err error
	if s.policy, err = newPolicy(s.config.Placement, logger); err != nil {
		return err
	}
	s.server = transport.NewServer(s.config.TLSKey)
	s.mesh = transport.NewMesh(m, owner, s.config.TLSKey, s.options.Network, logger)
	s.mesh.Protocol = transport.FormatMeshProtocol(s.announcement.BaseHeight)
	s.peers = applyWrapper[transport.Peers](s.mesh, s.options.WrapPeers)
	state := replica.NewState(m)
	pool := mempool.New(m, owner, s.config.SigningKey, func() { s.engine.NotifyPayload() })
	s.evidence = replica.NewEvidenceProposer(m, state, pool, s.ledger, logger)

	s.application = &replica.Application{
		Manifest: m, Owner: owner, Logger: logger, State: state, Mempool: pool,
		Intake: intake.New(intake.Config{
			Manifest: m, Seat: owner, Policy: applyWrapper(s.policy, s.options.WrapPolicy), Logger: logger,
			ReadLog: state.ReadLog, Queue: pool.QueueSubmissions, ReportLogged: s.ackTimer.AddLogged,
			Notify: func(jobID record.JobID, verdict intake.Verdict) { s.deviceAPI.Notify(jobID, verdict) },
		}),
		Dispatcher: dispatch.New(dispatch.Config{
			Manifest: m, Owner: owner, Logger: logger,
			Backend: applyWrapper[dispatch.Backend](dispatchBackend{state, pool}, s.options.WrapDispatchBackend),
		}),
		Finalizer: finalizer.New(finalizer.Config{
			Manifest: m, Owner: owner, SigningKey: s.config.SigningKey, Peers: s.peers, Ledger: s.ledger, Snapshots: s.snapshots,
			SignedHeight: s.signedHeight, Publish: s.publishStep, ReportEvidence: s.evidence.ReportEvidence,
			ReportSnapshot: func(position []byte) error { return s.engine.ReportSnapshot(position) },
			PruneWAL:       func(position []byte) error { return s.engine.Prune(position) },
		}),
		Sync:           s.sync,
		Signatures:     replica.NewSharedCheck(owner, pool, s.peers),
		ReportEvidence: s.evidence.ReportEvidence,
		AnnounceRelays: func(jobs []*scheduler.Job) { s.deviceAPI.AnnounceRelays(jobs) },
		RestrictAuthor: func(author record.Owner, duration time.Duration) { s.engine.RestrictAuthor(author, duration) },
		SetJobsOpen:    func(open bool) { s.engine.SetJobsOpen(open) },
		Applier:        applyWrapper[replica.Applier](state.Apply, s.options.WrapApplier),
	}
	s.deviceAPI = deviceapi.New(deviceapi.Config{
		Manifest: m, Owner: owner, Ledger: s.ledger, Window: &s.application.Intake.Window, Logger: logger, WrapAnswerWriter: s.options.WrapAnswerWriter,
		Backend: applyWrapper[deviceapi.Backend](deviceBackend{state, s.application.Intake, s}, s.options.WrapDeviceBackend), FetchInput: s.fetchInput,
	})
	s.statusPage = statuspage.New(statuspage.Config{
		Manifest: m, Ledger: s.ledger, OperatorToken: s.config.OperatorToken, AuthorizeReader: s.deviceAPI.AuthorizeReader,
		GetStatus: s.getStatus, GetCounters: s.getChartCounters, Owner: owner, ListWorkers: state.ListWorkers, FetchTiming: s.newQueryClient().FetchTiming,
	})
	return nil
}

func newPolicy(settings config.Placement, logger *slog.Logger) (placement.Policy, error) {
	options := placement.Options{Seed: rand.Uint64(), ExtraReplicas: settings.ExtraReplicas}
	if settings.Policy != config.ExternalPolicy {
		return placement.New(settings.Policy, options)
	}
	fallback, err := placement.New(placement.NameLoadAware, options)
	return externalpolicy.New(settings.ExternalAddress, settings.TimeBudget.Duration, fallback, logger), err
}

func (s *seat) publishStep(step executor.Step) {
	s.deviceAPI.Publish(step.Entry)
	s.application.Intake.Window.MarkFinal(step.Entry.Checkpoint.Height)
	s.ackTimer.MarkFinal(step.Entry.Checkpoint.Height)
	s.evidence.ReportContradictions(step.Result.Contradictions)
	s.statusPage.NotifyEntry(step.Entry)
	for _, item := range step.Entry.Records {
		if evidence, ok := item.(*record.Evidence); ok {
			s.options.Logger.Warn("the log recorded evidence of cheating", "accused", s.config.Manifest.Owners[evidence.Accused].Name,
				"kind", evidence.Kind.String(), "height", step.Entry.Checkpoint.Height)
		}
	}
}

// openEngine loads the stored snapshot and opens the WAL behind it.
func (s *seat) openEngine() error {
	engineConfig := engine.Config{
		Manifest: s.config.Manifest, Owner: s.config.Owner, SigningKey: s.config.SigningKey,
		FS: s.options.FS, Directory: GetWALDirectory(s.config.DataDirectory), Peers: s.peers,
		Application:    applyWrapper[engine.Application](s.application, s.options.WrapApplication),
		MarkRecovering: s.options.MarkRecovering, Logger: s.options.Logger,
		MinRoundDuration: s.config.MinRoundTime, BurstRounds: consensus.JobBurstRounds,
		WrapSigner: s.options.WrapSigner,
	}
	snapshot, err := s.snapshots.Load()
	if errors.Is(err, statesync.ErrInvalidSnapshot) {
		s.options.Logger.Warn("the stored snapshot is corrupt; the seat recovers from its peers", "error", err)
		engineConfig.MarkRecovering, err = true, nil
	} else if snapshot != nil {
		engineConfig.Position, err = s.application.InstallSnapshot(snapshot)
	}
	if err != nil {
		return fmt.Errorf("loading the snapshot: %w", err)
	}
	s.engine, err = engine.New(engineConfig)
	if err == nil && s.options.InspectEngine != nil {
		s.options.InspectEngine(s.engine)
	}
	return err
}

func (s *seat) runParts(ctx context.Context, listener, operatorListener net.Listener) error {
	application, server := s.application, s.server
	server.Handle(s.mesh.Protocol, s.mesh.Accept)
	server.Handle(upgrade.Protocol, s.announcement.ServeConn)
	application.Dispatcher.Register(server)
	server.Handle(statesync.Protocol, statesync.NewServer(s.snapshots, s.ledger).ServeConn)
	s.deviceAPI.Register(server)
	operatorConfig := operator.Config{
		Owner: s.config.Owner, Address: s.config.OperatorAddress, Token: s.config.OperatorToken, ListPrincipals: s.listPrincipals,
		Backend: operatorBackend{application.State, replica.NewEnroller(application.State, application.Mempool, s.ledger), s},
		Ledger:  s.ledger, Gatherer: metrics.NewRegistry(s.takeMetricsSnapshot), StatusPage: s.statusPage, Logger: s.options.Logger,
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.engine.Run(ctx) })
	group.Go(func() error { return application.Finalizer.Run(ctx) })
	group.Go(func() error { return server.Serve(ctx, listener) })
	group.Go(func() error { return server.ServePlainHTTP(ctx, operatorListener, operator.NewHandler(operatorConfig)) })
	runBackfill := func(ctx context.Context) { application.Sync.RunBackfill(ctx, s.ledger) }
	for _, run := range []func(context.Context){s.mesh.Run, application.Intake.Run, application.Dispatcher.Run, s.evidence.Run, runBackfill, s.runMonitor, s.reportRefusedPeers, s.statusPage.Run} {
		group.Go(func() error {
			run(ctx)
			return nil
		})
	}
	return cmp.Or(group.Wait(), application.WaitForStages())
}
