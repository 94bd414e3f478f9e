// Package seat wires the parts of one owner's seat together.
//
//	device ─▶ deviceapi ─▶ intake ─▶ mempool ─▶ engine ◀─▶ other seats
//	              ▲                     ▲          │ commits
//	              │        worker ◀─▶ dispatch ◀─ replica
//	              │                                │ checkpoints
//	              └────────── ledger ◀──────── finalizer ◀─▶ other seats
package seat

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/externalpolicy"
	"github.com/kaldmark-port/tallyport/internal/gctuning"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/revocation"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/carrier"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/seat/disagreement"
	"github.com/kaldmark-port/tallyport/internal/seat/dispatch"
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

// historyEventCount gives the busiest seat of the port about 20 s of events, in 8 MiB.
const historyEventCount = 1 << 19

// seat holds the parts that outlive an epoch. Once they run, only its atomic fields change.
type seat struct {
	config    *config.Seat
	options   Options
	directory *dataDirectory
	proofs    epochs.Client
	// announcement, signedHeight and predatesEpochs result from upgradeDirectory.
	predatesEpochs bool
	announcement   upgrade.Announcement
	signedHeight   uint64

	epoch atomic.Pointer[epochRun]
	// isDistrusted gives each WAL that the seat opens the recovering mark, until confirmEpoch clears it.
	isDistrusted atomic.Bool
	// precedesNextEpoch is true once this process is known to be older than each epoch that it enters.
	precedesNextEpoch atomic.Bool

	policy        placement.Policy
	ledger        *ledger.Ledger
	snapshots     *statesync.Store
	server        *transport.Server
	state         *replica.State
	mempool       *mempool.Mempool
	intake        *intake.Intake
	dispatcher    *dispatch.Dispatcher
	carrier       *carrier.Carrier
	evidence      *replica.EvidenceProposer
	enroller      *replica.Enroller
	foreignKeys   *replica.ForeignKeyFile
	deviceAPI     *deviceapi.Server
	statusPage    *statuspage.Page
	recorder      *jobtrace.Recorder
	ackTimer      metrics.AckTimer
	disagreements disagreement.Detector
	monitor       monitor
	amendmentRate *rate.Limiter
}

// Run runs a seat until ctx ends, and then returns nil. It returns an error if the seat cannot start, if a write
// fails, if its log differs from the quorum's, or at an epoch that it cannot run. That error may be a *SwitchError.
func Run(ctx context.Context, seatConfig *config.Seat, options Options) error {
	options.applyDefaults()
	// A GOGC of 200 halves the collector's CPU time. A quarter of 1 GiB is left for the runtime and for pages that it has not yet released.
	gctuning.Budget{HeapBytes: 768 << 20, MinPercent: 50, MaxPercent: 200}.Start()
	directory := &dataDirectory{fs: options.FS, path: seatConfig.DataDirectory}
	lock, err := directory.lockFor(seatConfig)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := directory.checkForgedHistoryMark(); err != nil {
		return err
	}
	if err := directory.loadEpochFiles(seatConfig.Manifest, options.Logger); err != nil {
		return err
	}
	for {
		s := &seat{
			config: seatConfig, options: options, directory: directory, snapshots: newSnapshotStore(options.FS, seatConfig),
			proofs:        epochs.Client{Manifest: seatConfig.Manifest, Network: options.Network}.ForSeat(seatConfig.Owner),
			amendmentRate: rate.NewLimiter(rate.Every(2*executor.AmendmentIntervalMs*time.Millisecond), 1),
		}
		s.isDistrusted.Store(options.MarkRecovering)
		if err := s.runFromDisk(ctx); errors.Is(err, epochs.ErrForgedHistory) {
			return directory.markForgedHistory(err)
		} else if !errors.Is(err, errNotRunnable) {
			return ignoreCancellation(ctx, err)
		}
	}
}

func (s *seat) runFromDisk(ctx context.Context) (err error) {
	epochConfig, snapshot, listener, err := s.findStart(ctx)
	if err != nil {
		return err
	}
	defer listener.Close()
	operatorListener, err := s.openOperatorListener()
	if err != nil {
		return err
	}
	defer operatorListener.Close()
	if s.ledger, err = s.openLedger(); err != nil {
		return err
	}
	defer func() {
		if closeErr := s.ledger.Close(); err == nil {
			err = closeErr
		}
	}()
	if err := s.checkLedgerEnd(); err != nil {
		return err
	}
	if err := s.connectParts(epochConfig); err != nil {
		return err
	}
	defer s.dispatcher.StorePendingEnds() // Commits are published until all parts have stopped.
	if err := s.openEpoch(epochConfig, snapshot, false); err != nil {
		return err
	}
	return s.runParts(ctx, listener, operatorListener)
}

func (s *seat) openLedger() (*ledger.Ledger, error) {
	opened, err := ledger.Open(s.options.FS, GetLedgerDirectory(s.config.DataDirectory), s.config.Manifest, ledger.Options{
		Logger: s.options.Logger, GetSnapshotHeight: func() uint64 { return s.epoch.Load().application.Finalizer.GetSnapshotHeight() },
		GetAccusableJobs: func() (jobs ledger.AccusableJobs) {
			s.state.ReadLog(func(state *scheduler.Scheduler, height uint64) {
				jobs.Height = height
				jobs.RequestDigests, jobs.IDs = state.ListAccusableJobs()
			})
			return jobs
		},
	})
	if err != nil {
		return nil, fmt.Errorf("opening the ledger: %w", err)
	}
	return opened, nil
}

var errListenAddress = errors.New("listen_address")

func (s *seat) openListener(epochConfig *config.Seat) (net.Listener, error) {
	listener, err := s.options.Network.Listen(epochConfig.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errListenAddress, err)
	}
	return listener, nil
}

func (s *seat) openOperatorListener() (net.Listener, error) {
	listener, err := net.Listen("tcp", s.config.OperatorAddress)
	if err != nil {
		return nil, fmt.Errorf("operator_address: %w", err)
	}
	return listener, nil
}

// connectParts builds the parts that outlive an epoch. The closures break the cycles between the parts.
func (s *seat) connectParts(epochConfig *config.Seat) error {
	m, owner, logger := epochConfig.Manifest, s.config.Owner, s.options.Logger
	var err error
	if s.policy, err = newPolicy(s.config.Placement, logger); err != nil {
		return err
	}
	s.server = transport.NewServer(epochConfig.TLSKey)
	s.state = replica.NewState(m)
	s.mempool = mempool.New(m, owner, epochConfig.SigningKey, func() { s.epoch.Load().engine.NotifyPayload() })
	s.evidence = replica.NewEvidenceProposer(m, s.state, s.mempool, s.ledger, logger)
	s.enroller = replica.NewEnroller(s.state, s.mempool, s.ledger)
	if err := s.loadForeignKeys(); err != nil {
		return err
	}
	s.recorder = jobtrace.NewRecorder(s.options.Tracer, historyEventCount)
	s.intake = intake.New(intake.Config{
		Manifest: m, Seat: owner, Policy: applyWrapper(s.policy, s.options.WrapPolicy), Logger: logger,
		ReadLog: s.state.ReadLog, Queue: s.mempool.QueueSubmissions, ReportLogged: s.ackTimer.AddLogged, Recorder: s.recorder,
		Notify: func(jobID record.JobID, verdict intake.Verdict) { s.deviceAPI.Notify(jobID, verdict) },
	})
	s.dispatcher = dispatch.New(dispatch.Config{
		Manifest: m, Owner: owner, Logger: logger, StartHeight: s.ledger.GetLastHeight(),
		FS: s.options.FS, DataDirectory: s.config.DataDirectory, Recorder: s.recorder,
		Backend: applyWrapper[dispatch.Backend](dispatchBackend{s.state, s.mempool}, s.options.WrapDispatchBackend),
	})
	s.deviceAPI = deviceapi.New(deviceapi.Config{
		Manifest: m, Owner: owner, Ledger: s.ledger, Window: &s.intake.Window, Logger: logger, WrapAnswerWriter: s.options.WrapAnswerWriter,
		Backend:          applyWrapper[deviceapi.Backend](deviceBackend{s.state, s.intake, s}, s.options.WrapDeviceBackend),
		IsJobOpen:        func(request *record.Request) bool { return s.state.IsJobOpen(m.ID().Hash(request)) },
		IsDeviceReserved: s.state.IsDeviceReserved,
		FindDepartedKey:  s.state.FindDepartedKey,
		FetchInput:       s.fetchInput,
		ListKernels:      s.listKernels,
		IsStateCurrent:   s.isStateCurrent,
		ListRelays:       s.listRelays,
		Outcomes:         ledger.NewOutcomeReader(s.ledger),
		Recorder:         s.recorder,
	})
	s.carrier = carrier.New(carrier.Config{
		Manifest: m, Owner: owner, ReadScheduler: s.state.ReadScheduler,
		Queue: func(relayOwner record.Owner, batches []payload.RelayBatch, votes []payload.Vote) {
			s.ackTimer.SampleCarried(batches)
			s.mempool.QueueRelayed(relayOwner, batches, votes)
		},
		Placement: convertPlacement(s.config.Placement), RequestProposals: s.intake.RequestProposals,
		OpenFollower: func(ctx context.Context, send func([]byte) error, abort func()) carrier.Follower {
			return s.deviceAPI.OpenFollower(ctx, send, abort)
		},
		IsReady: func() bool { return s.monitor.getPhase() == operator.PhaseReady }, Interceptor: s.options.CarrierInterceptor,
	})
	s.statusPage = statuspage.New(statuspage.Config{
		Manifest: m, Ledger: s.ledger, OperatorToken: s.config.OperatorToken, AuthorizeReader: s.deviceAPI.AuthorizeReader,
		GetStatus: s.getStatus, GetCounters: s.getChartCounters, Owner: owner, ListWorkers: s.state.ListWorkers, FetchEvents: s.fetchEvents,
		Recorder: s.recorder,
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
	s.intake.Window.MarkFinal(step.Entry.Checkpoint.Height)
	s.ackTimer.MarkFinal(step.Entry)
	s.evidence.ReportContradictions(step.Result.Contradictions)
	s.statusPage.NotifyEntry(step.Entry)
	s.disagreements.ObserveEntry(s.config.Manifest.ID(), step.Entry, step.Result.LargeOutputDigests)
	for _, item := range step.Entry.Records {
		if evidence, ok := item.(*record.Evidence); ok {
			s.options.Logger.Warn("the log recorded evidence of cheating", "accused", s.config.Manifest.FindEpoch(evidence.GetEpoch()).Owners[evidence.Accused].Name,
				"kind", evidence.Kind.String(), "height", step.Entry.Checkpoint.Height)
		}
	}
}

func (s *seat) runParts(ctx context.Context, listener, operatorListener net.Listener) error {
	server := s.server
	s.dispatcher.Register(server)
	for protocol, handler := range s.options.ExtraProtocols {
		server.Handle(protocol, handler)
	}
	server.Handle(relayprotocol.SeatProtocol, s.carrier.ServeConn)
	revocations := &revocation.Server{
		Manifest: s.config.Manifest, ReadScheduler: s.state.ReadScheduler, Queue: s.mempool.QueueRevocation,
		IsReady: func() bool { return s.monitor.getPhase() == operator.PhaseReady },
	}
	server.Handle(revocation.Protocol, revocations.ServeConn)
	server.Handle(statesync.Protocol, statesync.NewServer(s.snapshots, s.ledger).ServeConn)
	server.Handle(epochs.Protocol, s.serveProofs)
	server.Handle(epochs.AddressProtocol, s.proofs.NewAddressHandler())
	for _, protocol := range []string{upgrade.Protocol, upgrade.ConvertedProtocol} {
		server.Handle(protocol, func(ctx context.Context, conn *transport.Conn) {
			s.getAnnouncement(s.epoch.Load().config.Manifest).ServeConn(ctx, conn)
		})
	}
	s.deviceAPI.Register(server)
	operatorConfig := operator.Config{
		Owner: s.config.Owner, Address: s.config.OperatorAddress, Token: s.config.OperatorToken, ListPrincipals: s.listPrincipals, CheckFormerKey: s.state.CheckFormerKey,
		Backend: operatorBackend{s.state, s.enroller, s}, ProposeAmendment: s.proposeAmendment, ListKernels: s.listOwnKernels, ApproveKernel: s.approveKernel,
		Ledger: s.ledger, Gatherer: metrics.NewRegistry(s.takeMetricsSnapshot), StatusPage: s.statusPage, Logger: s.options.Logger,
	}

	group, ctx := errgroup.WithContext(ctx)
	startTasks(ctx, group,
		func(ctx context.Context) error { return s.runEpochs(ctx, group) },
		func(ctx context.Context) error { return server.Serve(ctx, listener) },
		func(ctx context.Context) error {
			return server.ServePlainHTTP(ctx, operatorListener, operator.NewHandler(operatorConfig))
		},
		adaptTask(s.intake.Run), adaptTask(s.dispatcher.Run), adaptTask(s.carrier.Run), adaptTask(s.evidence.Run), adaptTask(s.statusPage.Run))
	return group.Wait()
}
