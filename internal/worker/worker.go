// Package worker runs the tasks that its owner's seat assigns or a relay offers, moves their inputs, and is the relay of its owner's devices.
//
// Invariants:
//   - A kernel runs only on bytes whose size and SHA-256 are the request's.
//   - A task takes memory only once a sender offers its input, and a slot only once it has the input.
//   - Each sender of an input has a buffer of its own, charged to that sender's owner. The first
//     verified transfer wins. No peer can keep a buffer in memory after its charge has ended.
//   - An input is sent only to the job's replicas and relay, at addresses from the own seat. After the job, any worker
//     of the device's owner can be its relay.
//   - Another owner's worker may forward an input, but the relay feeds each replica that does not confirm it in time.
//   - No job depends on the disk. Outputs are kept until their job ends, to report them to a restarted seat.
//
// One mutex guards all state. Nothing under it blocks, hashes or checks a signature.
package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/internal/worker/quota"
	"github.com/kaldmark-port/tallyport/internal/worker/rawsocket"
	"github.com/kaldmark-port/tallyport/internal/worker/slots"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// maxConnections bounds the accepted connections of devices and other workers.
const maxConnections = 4096

// Options holds a worker's dependencies. The zero value is the product.
type Options struct {
	// Runner defaults to the built-in and the installed kernels. GetRequest works on the context that it gets.
	// It must not use the job's input after it returns.
	Runner kernel.Runner
	// SelfTest defaults to kernel.RunSelfTest, once for each process.
	SelfTest func() error
	// Network defaults to GetDefaultNetwork.
	Network transport.Network
	// Logger defaults to one that discards.
	Logger *slog.Logger
	// Tracer, if not nil, gets the steps of sampled jobs.
	Tracer jobtrace.Exporter
	// WrapSender and WrapUploadHandler wrap the two sides of the upload protocol, for tests and the lab.
	WrapSender        func(Sender) Sender
	WrapUploadHandler func(upload.Handler) upload.Handler
	// Interceptor and WrapPolicy, which wraps the relay's, are nil except in tests and the lab.
	Interceptor Interceptor
	WrapPolicy  func(placement.Policy) placement.Policy
	// Counters, if not nil, lets the caller read the worker's statistics.
	Counters *Counters
	// Abort, if it is closed, ends the worker without draining.
	Abort <-chan struct{}
}

// GetDefaultNetwork returns the default of Options.Network.
func GetDefaultNetwork() transport.Network { return rawsocket.Network{} }

// Sender is what a worker sends to other workers. Its methods must not block.
type Sender interface {
	StartPush(request *record.Request, push upload.Push, done func(error)) *upload.Transfer
	Pull(holder *record.Endpoint, requestDigest record.Digest, done func(error)) *upload.Transfer
	SendReceipt(relay *record.Endpoint, requestDigest record.Digest, isVerified bool)
}

type nodeSender struct{ *upload.Node }

func (s nodeSender) StartPush(_ *record.Request, push upload.Push, done func(error)) *upload.Transfer {
	return s.Node.StartPush(push, done)
}

func (s nodeSender) SendReceipt(relay *record.Endpoint, requestDigest record.Digest, isVerified bool) {
	s.SendMessage(relay, codec.Append(nil, &relayprotocol.PeerMessage{Kind: relayprotocol.PeerReceipt, RequestDigest: requestDigest, HasInput: isVerified}))
}

type worker struct {
	config *config.Worker
	Options
	publicKey     record.PublicKey
	server        *transport.Server
	node          *upload.Node
	peerLists     chan []record.Endpoint
	kernels       *userkernel.Registry
	epochRequests chan struct{}
	sender        Sender
	processID     uint64
	// runGroup counts the goroutines that hold a slot.
	runGroup sync.WaitGroup
	history  history
	recorder *jobtrace.Recorder
	verifier *certificate.Verifier
	hangs    hangDetector
	// isBacklogFull and backlogTurns serve waitForBacklog.
	isBacklogFull atomic.Bool
	backlogTurns  chan struct{}
	// connectOwnSeat closes ownSeatFound, and connectRivalSeats closes rivalSeatsNeeded.
	ownSeatFound, rivalSeatsNeeded    chan struct{}
	connectOwnSeat, connectRivalSeats func()
	// firstRequestAt is 0 until a device's request has started the dials to the other seats.
	firstRequestAt time.Duration

	mutex sync.Mutex
	// seat is nil until a connection has brought its snapshot. It is guarded by mutex, like the fields
	// below and those of every task.
	seat         *transport.Conn
	hasConnected bool
	loggedState  payload.WorkerState
	draining     bool
	seatEpoch    uint32 // The newest epoch that the seat has stated.
	tasks        map[record.Digest]*task
	// retainedTasks have ended, and are not in tasks.
	retainedTasks     map[record.Digest]*task
	idleRetainedBytes int64
	// pullActivityTimes holds the time of the last pull or transfer of a retained input, by the device's owner.
	pullActivityTimes [record.OwnerCount]time.Time
	// pulledBytes counts the inputs that retained tasks have received, by the sender's owner.
	pulledBytes [record.OwnerCount]int
	// evictable holds the tasks that keep their input only to answer pulls.
	evictable  map[*task]struct{}
	early      earlyOffers
	memory     *quota.Quota
	slots      *slots.Queue[*task]
	startedAt  time.Time
	receptions map[*upload.Offer]*reception
	heartbeat  heartbeat
	runClock   runClock
	// unchargedBytes are in buffers that only an interrupted read or a canceled run still uses.
	unchargedBytes int64
	// pullBudgets is indexed by device owner, and then by the pulling worker's owner.
	pullBudgets [record.OwnerCount][record.OwnerCount]*rate.Limiter
	// sentKernelOffers are those of the last status.
	kernelOffers, sentKernelOffers payload.KernelOffers
	overrunWatches                 map[*task]*overrunWatch
	// overrunCounts is keyed by kernel digest.
	overrunCounts map[record.Digest]overrunCount
	// pullsPaidAt holds the uptime at which each device owner's debt for pulls will be 0.
	pullsPaidAt [record.OwnerCount]time.Duration

	relay    *relay.Relay
	channels map[*deviceChannel]struct{}
	replica  *relay.Replica
	carriers [record.OwnerCount]carrierLink
	// directoryTimer is nil until the own seat's first update.
	directoryTimer *time.Timer
	// relayTimerAt is when relayTimer fires, or 0.
	relayTimer   *time.Timer
	relayTimerAt time.Duration

	isIdleReviewScheduled bool
}

// Run serves until ctx ends, then drains and returns nil. It returns an error only if the self-test
// fails, it cannot listen, or it hangs. In the last case it leaves goroutines behind, and the process must exit.
func Run(ctx context.Context, cfg *config.Worker, options Options) error {
	return newWorker(cfg, options).run(ctx)
}

func (w *worker) run(ctx context.Context) error {
	err := runWithExitTimeout(ctx, func() error { return w.serve(ctx) })
	// The kept inputs have a timeout of their own. A worker that hangs may still add some.
	if !errors.Is(err, errExitTimeout) {
		w.history.close()
	}
	return err
}

func (w *worker) serve(ctx context.Context) error {
	cfg := w.config
	defer w.stop()
	if err := w.SelfTest(); err != nil {
		return fmt.Errorf("the worker takes no tasks: %w", err)
	}
	listener, err := w.Network.Listen(cfg.ListenAddress)
	if err != nil {
		return fmt.Errorf("listening on listen_address: %w", err)
	}
	defer listener.Close()
	serveCtx, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	group, serveCtx := errgroup.WithContext(serveCtx)
	if cfg.MetricsAddress != "" {
		metricsListener, err := net.Listen("tcp", cfg.MetricsAddress)
		if err != nil {
			return fmt.Errorf("listening on metrics_address: %w", err)
		}
		group.Go(func() error { return w.server.ServePlainHTTP(serveCtx, metricsListener, w.newMetricsHandler()) })
	}
	group.Go(func() error { return w.server.Serve(serveCtx, listener) })
	for _, maintain := range []func(context.Context){w.maintainKernelsAndSeatLink, w.maintainPeerConnections, w.followEpochs, w.storeEpochs, w.maintainCarriers} {
		group.Go(func() error {
			maintain(serveCtx)
			return nil
		})
	}
	select {
	case <-ctx.Done():
		w.drainTasks()
	case <-serveCtx.Done():
	case <-w.Abort:
	}
	stopServing()
	return group.Wait()
}

var runSelfTestOnce = sync.OnceValue(kernel.RunSelfTest)

func newWorker(cfg *config.Worker, options Options) *worker {
	if options.SelfTest == nil {
		options.SelfTest = runSelfTestOnce
	}
	if options.Network == nil {
		options.Network = GetDefaultNetwork()
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Counters == nil {
		options.Counters = new(Counters)
	}
	w := &worker{
		config:  cfg,
		Options: options,

		recorder:      jobtrace.NewRecorder(options.Tracer, historyEventCount),
		publicKey:     record.GetPublicKey(cfg.Key),
		server:        transport.NewServer(cfg.Key),
		peerLists:     make(chan []record.Endpoint, 1),
		epochRequests: make(chan struct{}, 1),
		early:         earlyOffers{byDigest: make(map[record.Digest][]*reception), connectionBytes: make(map[any]int)},
		tasks:         make(map[record.Digest]*task),
		retainedTasks: make(map[record.Digest]*task),
		evictable:     make(map[*task]struct{}),
		memory:        quota.New(cfg.InputMemoryBytes, 0),
		startedAt:     time.Now(),
		slots:         slots.New[*task](cfg.Slots),
		receptions:    make(map[*upload.Offer]*reception),
		processID:     rand.Uint64(),
	}
	w.hangs.target = &w.mutex
	w.createRelay()
	w.createNode()
	w.createKernelRegistry()
	w.openHistory()
	options.Counters.worker.Store(w)
	if w.Interceptor != nil {
		w.Interceptor.Attach(Injector{w})
	}
	return w
}

func (w *worker) createNode() {
	handler := upload.Handler(w)
	if w.WrapUploadHandler != nil {
		handler = w.WrapUploadHandler(handler)
	}
	w.node = upload.NewNode(upload.NodeOptions{
		ClientOptions: upload.ClientOptions{Network: w.Network},
		Key:           w.config.Key,
		Handler:       handler,
		HandleMessage: w.handlePeerMessage,
		AcceptChannel: w.acceptChannel,
		IsHung:        w.hangs.isHung,
		ReceivedBytes: &w.Counters.inputBytesReceived,
	})
	if w.sender = (nodeSender{w.node}); w.WrapSender != nil {
		w.sender = w.WrapSender(w.sender)
	}
	w.server.SetMaxConnections(maxConnections)
	w.node.Register(w.server)
}

// stop ends every task, and waits for the kernels to return.
func (w *worker) stop() {
	w.mutex.Lock()
	for _, t := range w.tasks {
		w.endTaskLocked(t)
	}
	for _, t := range w.retainedTasks {
		w.freeTaskLocked(t)
	}
	w.trimEarlyOffersLocked(0)
	w.draining = true
	w.mutex.Unlock()
	w.node.Close()
	w.runGroup.Wait()
}

const (
	drainPollInterval = 20 * time.Millisecond
	// drainTimeout exceeds the deadline of a job, and leaves time to exit within 30 s.
	drainTimeout = 28 * time.Second
	// drainStallTimeout ends a drain that has no seat to report to, or whose log does not move.
	drainStallTimeout = 2 * time.Second
)

// drainTasks returns once the log sends no new task and the open ones have ended.
func (w *worker) drainTasks() {
	w.mutex.Lock()
	w.draining = true
	if w.seat != nil {
		w.sendStatusLocked(w.seat)
	}
	w.Logger.Info("draining", "tasks", len(w.tasks))
	w.mutex.Unlock()
	ticker := time.NewTicker(drainPollInterval)
	defer ticker.Stop()
	var stalled time.Duration
	for startTime := time.Now(); time.Since(startTime) < drainTimeout && stalled < drainStallTimeout; {
		select {
		case <-ticker.C:
		case <-w.Abort:
			return
		}
		w.mutex.Lock()
		announced, connected, taskCount := w.loggedState != payload.WorkerUp, w.seat != nil, len(w.tasks)+w.countActiveRetainedTasksLocked()
		w.mutex.Unlock()
		if taskCount == 0 && (announced || !connected) {
			return
		}
		if stalled += drainPollInterval; connected && announced {
			stalled = 0
		}
	}
	w.Logger.Warn("stopping before the log confirmed the drain", "tasks", w.Counters.GetStats().OpenTasks)
}
