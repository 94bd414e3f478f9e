package engine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	walDirectory = "/wal"
	testTimeout  = 45 * time.Second
)

var errInjected = errors.New("injected disk failure")

// cluster runs seven engines over TLS on loopback, and checks that they all apply one log.
type cluster struct {
	t          *testing.T
	consortium *testconsortium.Consortium
	seats      [record.OwnerCount]*testSeat
	sockets    [record.OwnerCount]*os.File // Keep the ports across restarts.
	// memoryNetwork replaces sockets in a test under testing/synctest.
	memoryNetwork *testnetwork.Network
	// startsBlocked makes startSeat lock the seat's applyGate.
	startsBlocked bool

	mutex        sync.Mutex                         // Guards the fields below.
	commits      map[uint64][]record.BlockReference // By index.
	payloadIndex map[string]uint64                  // The commit that delivered each payload.
	positions    [][]byte                           // Ascending.
	payloadCount int
}

// testSeat is one run of a seat, and its Application.
type testSeat struct {
	cluster *cluster
	disk    *vfs.MemFS
	engine  *Engine
	peers   *recordingPeers
	stop    func() error
	exited  chan struct{}

	// syncGate and applyGate block syncs and ApplyCommit while a test holds them.
	syncGate      sync.RWMutex
	applyGate     channelMutex
	diskFailed    atomic.Bool
	isDiskLow     atomic.Bool
	backlogged    atomic.Bool
	snapshotCount atomic.Int64
	payloads      chan []byte
	// snapshotGate blocks FetchSnapshot while a test holds it.
	snapshotGate sync.RWMutex
}

// channelMutex lets the clock of testing/synctest advance while a goroutine waits for it, unlike sync.Mutex.
type channelMutex chan struct{}

func (m channelMutex) Lock()   { m <- struct{}{} }
func (m channelMutex) Unlock() { <-m }

// recordingPeers keeps the last proposal that a seat sent, and the messages of the seat kind that it got.
type recordingPeers struct {
	*transport.Mesh
	lastBody  atomic.Pointer[[]byte]
	seatFrame chan []byte
}

func (p *recordingPeers) Send(to record.Owner, kind uint8, body []byte) {
	if kind == consensus.KindProposal {
		p.lastBody.Store(&body)
	}
	p.Mesh.Send(to, kind, body)
}

func startCluster(t *testing.T) *cluster { return startClusterWithSnapshotInterval(t, 200) }

func startClusterWithSnapshotInterval(t *testing.T, snapshotIntervalMs uint32) *cluster {
	return startClusterOnNetwork(t, snapshotIntervalMs, nil)
}

func startClusterOnNetwork(t *testing.T, snapshotIntervalMs uint32, memoryNetwork *testnetwork.Network) *cluster {
	c := &cluster{t: t, memoryNetwork: memoryNetwork, commits: make(map[uint64][]record.BlockReference), payloadIndex: make(map[string]uint64)}
	c.consortium = testconsortium.New(func(definition *manifest.Definition) {
		definition.GCDepthRounds, definition.SnapshotIntervalMs = 50, snapshotIntervalMs
		if memoryNetwork != nil {
			return
		}
		for owner := range c.sockets {
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			require.NoError(t, err)
			c.sockets[owner], err = listener.File()
			require.NoError(t, errors.Join(err, listener.Close()))
			t.Cleanup(func() { _ = c.sockets[owner].Close() })
			definition.Owners[owner].SeatAddress = listener.Addr().String()
		}
	})
	for owner := range record.Owner(record.OwnerCount) {
		disk := vfs.NewCrashableMem()
		require.NoError(t, Init(disk, walDirectory, c.consortium.Manifest, owner))
		c.startSeat(owner, disk, nil)
	}
	c.orderThrough(0, 1, 2, 3, 4, 5, 6)
	return c
}

func (c *cluster) openNetwork(owner record.Owner) (transport.Network, net.Listener) {
	if c.memoryNetwork != nil {
		listener, err := c.memoryNetwork.Listen(c.consortium.Manifest.Owners[owner].SeatAddress)
		require.NoError(c.t, err)
		return c.memoryNetwork, listener
	}
	listener, err := net.FileListener(c.sockets[owner])
	require.NoError(c.t, err)
	return transport.TCP{}, listener
}

// runtimeTimer follows the clock of testing/synctest.
type runtimeTimer struct {
	*time.Timer
	ctx   context.Context
	close context.CancelFunc
}

func newRuntimeTimer() *runtimeTimer {
	ctx, cancel := context.WithCancel(context.Background())
	return &runtimeTimer{time.NewTimer(time.Hour), ctx, cancel}
}

func (t *runtimeTimer) Set(delay time.Duration) { t.Reset(delay) }

func (t *runtimeTimer) Close() { t.close() }

func (t *runtimeTimer) Wait() bool {
	select {
	case <-t.C:
		return true
	case <-t.ctx.Done():
		return false
	}
}

func (c *cluster) startSeat(owner record.Owner, disk *vfs.MemFS, position []byte) *testSeat {
	m, logger := c.consortium.Manifest, slog.New(slog.DiscardHandler)
	seat := &testSeat{cluster: c, disk: disk, exited: make(chan struct{}), payloads: make(chan []byte, 1000), applyGate: make(channelMutex, 1)}
	if c.startsBlocked {
		seat.applyGate.Lock()
	}
	network, listener := c.openNetwork(owner)
	mesh := transport.NewMesh(m, owner, c.consortium.TLSKeys[owner], network, logger)
	seat.peers = &recordingPeers{Mesh: mesh, seatFrame: make(chan []byte, 1000)}
	mesh.Handle(transport.FirstSeatKind, func(_ record.Owner, body []byte) error {
		seat.peers.seatFrame <- body
		return nil
	})
	var err error
	seat.engine, err = New(Config{
		Manifest: m, Owner: owner, SigningKey: c.consortium.SigningKeys[owner], Peers: seat.peers,
		FS: errorfs.Wrap(sizedFS{disk, seat}, errorfs.InjectorFunc(seat.injectDiskFault)), Directory: walDirectory,
		Position: position, Application: seat, MinRoundDuration: 5 * time.Millisecond, Logger: logger,
	})
	require.NoError(c.t, err)
	if c.memoryNetwork != nil {
		seat.engine.timer.Close()
		seat.engine.timer = newRuntimeTimer()
	}
	server := transport.NewServer(c.consortium.TLSKeys[owner])
	server.Handle(transport.MeshProtocol, mesh.Accept)

	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	var runErr error
	group.Go(func() { _ = server.Serve(ctx, listener) })
	group.Go(func() { mesh.Run(ctx) })
	group.Go(func() {
		runErr = seat.engine.Run(ctx)
		close(seat.exited)
	})
	seat.stop = func() error {
		cancel()
		group.Wait()
		return runErr
	}
	c.t.Cleanup(func() {
		if err := seat.stop(); !seat.diskFailed.Load() {
			require.NoError(c.t, err)
		}
	})
	c.seats[owner] = seat
	return seat
}

func (s *testSeat) injectDiskFault(operation errorfs.Op) error {
	if operation.Kind != errorfs.OpFileSyncData {
		return nil
	}
	s.syncGate.RLock()
	defer s.syncGate.RUnlock()
	if s.diskFailed.Load() {
		return errInjected
	}
	return nil
}

// cutPower stops the seat, and returns its disk without the unsynced writes.
func (s *testSeat) cutPower() *vfs.MemFS {
	s.diskFailed.Store(true)
	_ = s.stop() // The error depends on whether a sync came in between.
	return s.disk.CrashClone(vfs.CrashCloneCfg{})
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, testTimeout, 5*time.Millisecond, description)
}

// propose queues a unique payload of at least sizeBytes, and returns the key of payloadIndex.
func (c *cluster) propose(owner record.Owner, sizeBytes int) string {
	c.mutex.Lock()
	c.payloadCount++
	key := fmt.Sprintf("%08d", c.payloadCount)
	c.mutex.Unlock()
	c.seats[owner].payloads <- append([]byte(key), make([]byte, sizeBytes)...)
	c.seats[owner].engine.NotifyPayload()
	return key
}

// orderThrough proposes a payload at each of owners, and waits until all of them have applied it.
func (c *cluster) orderThrough(owners ...record.Owner) {
	c.t.Helper()
	var keys []string
	for _, owner := range owners {
		keys = append(keys, c.propose(owner, 2000))
	}
	for _, key := range keys {
		c.waitForPayload(key, owners...)
	}
}

func (c *cluster) waitForPayload(key string, owners ...record.Owner) {
	c.t.Helper()
	for _, owner := range owners {
		c.waitUntil(fmt.Sprintf("seat %d applies payload %s", owner, key), func() bool {
			c.mutex.Lock()
			index := c.payloadIndex[key]
			c.mutex.Unlock()
			return index > 0 && c.seats[owner].engine.GetStatus().AppliedIndex >= index
		})
	}
}

func (c *cluster) getNewestPosition() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.positions) == 0 {
		return nil
	}
	return c.positions[len(c.positions)-1]
}

func (s *testSeat) TakePayload(_ int, backlogged bool) []byte {
	s.backlogged.Store(backlogged)
	select {
	case payload := <-s.payloads:
		s.engine.NotifyPayload()
		return payload
	default:
		return nil
	}
}

func (s *testSeat) PrefetchPayload(block *consensus.Block) {
	count, _ := block.Attachment.(int)
	block.Attachment = count + 1
}

func (s *testSeat) ApplyCommit(commit *consensus.Commit) error {
	s.applyGate.Lock()
	defer s.applyGate.Unlock()
	c := s.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var references []record.BlockReference
	for _, block := range commit.Blocks {
		if block.Attachment != 1 {
			return fmt.Errorf("block %v was prefetched %v times", block.Reference, block.Attachment)
		}
		if references = append(references, block.Reference); len(block.Payload) > 0 {
			c.payloadIndex[string(block.Payload[:8])] = commit.Index
		}
	}
	expected, known := c.commits[commit.Index]
	if known && !slices.Equal(expected, references) {
		return fmt.Errorf("commit %d has blocks %v, but another seat applied %v", commit.Index, references, expected)
	}
	if c.commits[commit.Index] = references; !known && commit.Position != nil {
		c.positions = append(c.positions, commit.Position)
	}
	return nil
}

func (s *testSeat) ReportEquivocation(first, _ *record.SignedBlockHeader) {
	s.cluster.t.Errorf("seat %d signed two blocks in round %d", first.Header.Author, first.Header.Round)
}

// FetchSnapshot fails the first time, as a real one may.
func (s *testSeat) FetchSnapshot(context.Context) ([]byte, error) {
	if s.snapshotCount.Add(1) == 1 {
		return nil, errors.New("no peer answered")
	}
	s.snapshotGate.RLock()
	defer s.snapshotGate.RUnlock()
	return s.cluster.getNewestPosition(), nil
}
