package transport

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// FormatMeshProtocol returns the ALPN name of connections between seats that apply this program's rules
// above baseHeight. Seats that differ in either would compute different checkpoints, and cannot connect.
func FormatMeshProtocol(baseHeight uint64) string {
	return fmt.Sprintf("tallyport-mesh/%d/%d", manifest.RulesVersion, baseHeight)
}

// MeshProtocol is the ALPN name in a consortium that was founded with this program's rules.
var MeshProtocol = FormatMeshProtocol(0)

const (
	meshKeepaliveInterval = 250 * time.Millisecond
	meshSilenceTimeout    = 1250 * time.Millisecond
	meshMaxQueuedBytes    = 32 << 20
	// A connection makes a seat send its recent state again, so a peer's connections have a rate.
	meshConnectionsPerSecond = 5
	meshConnectionBurst      = 10
	// meshLogInterval separates the log lines about one peer.
	meshLogInterval = 10 * time.Second
)

// Mesh implements Peers with one connection per pair of seats, which the lower index dials.
type Mesh struct {
	// Protocol is the ALPN name that the mesh dials. It is MeshProtocol unless it is set before Run.
	Protocol string

	manifest           *manifest.Manifest
	owner              record.Owner
	tlsKey             ed25519.PrivateKey
	network            Network
	logger             *slog.Logger
	handlers           [256]PeerHandler
	connectHandlers    []func(record.Owner)
	disconnectHandlers []func(record.Owner)
	links              [record.OwnerCount]link

	sentBytes, receivedBytes, connectionCount atomic.Uint64
}

// link is the state of one peer.
type link struct {
	// newest is the last connection that the peer opened; it closes its predecessor.
	newest atomic.Pointer[Conn]
	// readMutex is held while a connection is served, so that a peer's handlers never overlap.
	readMutex sync.Mutex
	// current is the connection that is being served, or nil. It is written under readMutex.
	current        atomic.Pointer[Conn]
	connectionRate *rate.Limiter
	logRate        rate.Sometimes
}

// MeshStats holds counters since the start, summed over the peers.
type MeshStats struct {
	SentBytes, ReceivedBytes, ConnectionCount uint64
}

// NewMesh returns the mesh of owner's seat. Register its Accept method under its Protocol with the
// seat's Server, register the handlers, and then run both.
func NewMesh(m *manifest.Manifest, owner record.Owner, tlsKey ed25519.PrivateKey, network Network, logger *slog.Logger) *Mesh {
	mesh := &Mesh{Protocol: MeshProtocol, manifest: m, owner: owner, tlsKey: tlsKey, network: network, logger: logger}
	for peer := range mesh.links {
		mesh.links[peer].connectionRate = rate.NewLimiter(meshConnectionsPerSecond, meshConnectionBurst)
		mesh.links[peer].logRate.Interval = meshLogInterval
	}
	return mesh
}

// Run maintains the connections that this seat dials, until ctx ends.
func (m *Mesh) Run(ctx context.Context) {
	var group sync.WaitGroup
	for peer := m.owner + 1; peer < record.OwnerCount; peer++ {
		dial := func(ctx context.Context) (*Conn, error) {
			owner := &m.manifest.Owners[peer]
			conn, err := Dial(ctx, m.network, owner.SeatAddress, m.Protocol, m.tlsKey, owner.SeatTLSKey)
			if err != nil {
				m.logDisconnection(ctx, peer, err)
			}
			return conn, err
		}
		group.Go(func() { MaintainConnection(ctx, dial, func(conn *Conn) { m.servePeer(ctx, peer, conn) }) })
	}
	<-ctx.Done()
	group.Wait()
}

// Accept is the Handler of m.Protocol. It drops any client that is not a seat of lower index.
func (m *Mesh) Accept(ctx context.Context, conn *Conn) {
	for peer := range m.owner {
		if m.manifest.Owners[peer].SeatTLSKey == conn.peerKey {
			m.servePeer(ctx, peer, conn)
		}
	}
}

func (m *Mesh) servePeer(ctx context.Context, peer record.Owner, conn *Conn) {
	link := &m.links[peer]
	if !link.connectionRate.Allow() {
		return
	}
	conn.GetLease().Authenticate(AccountExempt)
	if previous := link.newest.Swap(conn); previous != nil {
		_ = previous.Close()
	}
	link.readMutex.Lock()
	defer link.readMutex.Unlock()
	conn.SetMaxQueuedBytes(meshMaxQueuedBytes)
	conn.EnableKeepalive(meshKeepaliveInterval, meshSilenceTimeout)
	link.current.Store(conn)
	m.connectionCount.Add(1)
	for _, handler := range m.connectHandlers {
		handler(peer)
	}
	m.logDisconnection(ctx, peer, m.readMessages(peer, conn))
	link.current.Store(nil)
	for _, handler := range m.disconnectHandlers {
		handler(peer)
	}
}

func (m *Mesh) readMessages(peer record.Owner, conn *Conn) error {
	for {
		kind, body, err := conn.Receive(MaxPeerMessageBytes)
		if err != nil {
			return err
		}
		m.receivedBytes.Add(uint64(len(body)))
		if handler := m.handlers[kind]; handler != nil {
			if err := handler(peer, body); err != nil {
				return err
			}
		}
	}
}

func (m *Mesh) logDisconnection(ctx context.Context, peer record.Owner, cause error) {
	if ctx.Err() == nil {
		m.links[peer].logRate.Do(func() {
			m.logger.Info("no connection to seat", "peer", m.manifest.Owners[peer].Name, "error", cause)
		})
	}
}

// Send implements Peers.
func (m *Mesh) Send(to record.Owner, kind uint8, body []byte) {
	if conn := m.links[to].current.Load(); conn != nil {
		if err := conn.Send(kind, body); err != nil {
			_ = conn.closeWithError(err)
			return
		}
		m.sentBytes.Add(uint64(len(body)))
	}
}

// Handle implements Peers.
func (m *Mesh) Handle(kind uint8, handler PeerHandler) { m.handlers[kind] = handler }

// HandleConnect implements Peers.
func (m *Mesh) HandleConnect(handler func(peer record.Owner)) {
	m.connectHandlers = append(m.connectHandlers, handler)
}

// HandleDisconnect implements Peers.
func (m *Mesh) HandleDisconnect(handler func(peer record.Owner)) {
	m.disconnectHandlers = append(m.disconnectHandlers, handler)
}

// IsConnected implements Peers.
func (m *Mesh) IsConnected(peer record.Owner) bool { return m.links[peer].current.Load() != nil }

// GetQueuedBytes implements Peers.
func (m *Mesh) GetQueuedBytes(peer record.Owner) int {
	if conn := m.links[peer].current.Load(); conn != nil {
		return conn.GetQueuedBytes()
	}
	return 0
}

// GetStats returns the mesh's counters.
func (m *Mesh) GetStats() MeshStats {
	return MeshStats{SentBytes: m.sentBytes.Load(), ReceivedBytes: m.receivedBytes.Load(), ConnectionCount: m.connectionCount.Load()}
}
