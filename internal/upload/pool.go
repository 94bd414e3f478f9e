package upload

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxSessions bounds a pool. A further session closes the least recently active one. It exceeds what a
	// worker's transport.Server accepts plus two sessions for each peer, so no client can make it bind.
	maxSessions = 1 << 14
	// The dialing side expires a connection first, so that it never sends into one that is closing.
	dialedIdleTimeout   = 4 * time.Minute
	acceptedIdleTimeout = 5 * time.Minute
	sweepInterval       = 30 * time.Second
	// KeepConnectedInterval is how often Node.KeepConnected must be called to prevent that expiry.
	KeepConnectedInterval = dialedIdleTimeout / 4

	// Limits of a connection's send queue. A Client queues the inputs of many devices, a worker a
	// few for each peer, and an anonymous client gets only statuses.
	clientQueueBytes    = 16 << 20
	peerQueueBytes      = 1 << 20
	anonymousQueueBytes = 256 << 10
	// clientUnsentBytes bounds what a Client's socket still sends of a canceled upload (journal/home-worker.md).
	clientUnsentBytes = 128 << 10
)

// route selects a session. Anyone can enroll another worker's public key, so a session that is still
// dialing serves only its own address. Once the key is proven, the address is empty.
type route struct {
	peerKey record.PublicKey
	address string
	bulk    bool
}

// origin identifies the sessions that one side has dialed for the same purpose.
type origin struct {
	peerKey        record.PublicKey
	bulk, isDialed bool
}

func (r route) getOrigin() origin { return origin{r.peerKey, r.bulk, r.address != ""} }

// pool holds the sessions of a Client or Node.
type pool struct {
	network      transport.Network
	stallTimeout time.Duration
	// key, handler, handleMessage, isHung and receivedBytes are nil for a Client.
	key           ed25519.PrivateKey
	handler       Handler
	handleMessage func(peerKey record.PublicKey, body []byte) error
	isHung        func() bool
	receivedBytes *atomic.Uint64

	sentBytes atomic.Uint64
	startTime time.Time
	ctx       context.Context // Ends at close.
	cancel    context.CancelFunc
	group     sync.WaitGroup

	// mutex is never taken under a session's mutex.
	mutex    sync.Mutex
	routes   map[route]*session    // Guarded by mutex.
	sessions map[*session]struct{} // Guarded by mutex.
	// provenSessions holds the connected sessions whose peer has proven a key. It is guarded by mutex, like peerKeys.
	provenSessions map[origin]*session
	peerKeys       peerKeys
}

func newPool(options ClientOptions) *pool {
	p := &pool{
		network:        options.Network,
		stallTimeout:   cmp.Or(options.StallTimeout, DefaultStallTimeout),
		startTime:      time.Now(),
		routes:         make(map[route]*session),
		sessions:       make(map[*session]struct{}),
		provenSessions: make(map[origin]*session),
	}
	if p.network == nil {
		p.network = transport.TCP{}
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.group.Go(p.expireSessions)
	return p
}

func (p *pool) close() {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	for _, s := range p.listSessions() {
		s.close(ErrClosed)
	}
	p.group.Wait()
}

func (p *pool) listSessions() []*session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.sessions))
}

func (p *pool) getSessionCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.sessions)
}

// getSession returns the session to peer, and dials if there is none. After close it returns a
// closed session.
func (p *pool) getSession(peer *record.Endpoint, bulk bool) *session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.handler != nil {
		p.closeRetiredSessionsLocked(peer)
	}
	if s := p.routes[route{peerKey: peer.TLSKey, bulk: bulk}]; s != nil {
		s.lease.Authenticate(transport.Account(peer.Worker.Owner))
		return s
	}
	dialRoute := route{peerKey: peer.TLSKey, address: peer.Address, bulk: bulk}
	if s := p.routes[dialRoute]; s != nil {
		return s
	}
	s := p.addSessionLocked(dialRoute, dialedIdleTimeout)
	if s.err == nil {
		p.routes[dialRoute] = s
		p.group.Go(func() { p.dialSession(s) })
	}
	return s
}

func (p *pool) addSessionLocked(r route, idleTimeout time.Duration) *session {
	s := &session{pool: p, route: r, idleTimeout: idleTimeout}
	if p.ctx.Err() != nil {
		s.err = ErrClosed
		return s
	}
	if len(p.sessions) >= maxSessions {
		oldest := slices.MinFunc(slices.Collect(maps.Keys(p.sessions)), func(a, b *session) int {
			return cmp.Compare(a.lastActive.Load(), b.lastActive.Load())
		})
		p.evictSessionLocked(oldest, fmt.Errorf("%w: more than %d connections", ErrUnreachable, maxSessions))
	}
	s.markActive()
	p.sessions[s] = struct{}{}
	return s
}

// evictSessionLocked closes s on another goroutine, since that runs callbacks.
func (p *pool) evictSessionLocked(s *session, cause error) {
	p.removeSessionLocked(s)
	p.group.Go(func() { s.close(cause) })
}

// closeRetiredSessionsLocked closes the sessions to a key that the worker of peer has replaced.
func (p *pool) closeRetiredSessionsLocked(peer *record.Endpoint) {
	retiredKey, isRetired := p.peerKeys.recordUse(peer)
	if !isRetired || p.ctx.Err() != nil {
		return
	}
	for s := range p.sessions {
		if s.route.peerKey == retiredKey && s.route.getOrigin().isDialed {
			p.evictSessionLocked(s, fmt.Errorf("%w: the worker's key was replaced", ErrUnreachable))
		}
	}
}

func (p *pool) removeSession(s *session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeSessionLocked(s)
}

func (p *pool) removeSessionLocked(s *session) {
	delete(p.sessions, s)
	if p.provenSessions[s.route.getOrigin()] == s {
		delete(p.provenSessions, s.route.getOrigin())
	}
	for _, r := range [...]route{s.route, {peerKey: s.route.peerKey, bulk: s.route.bulk}} {
		if p.routes[r] == s {
			delete(p.routes, r)
		}
	}
}

func (p *pool) dialSession(s *session) {
	protocol := inlineProtocol
	if s.route.bulk {
		protocol = bulkProtocol
	}
	conn, err := transport.Dial(p.ctx, p.network, s.route.address, protocol, p.key, s.route.peerKey)
	if p.ctx.Err() != nil {
		s.close(ErrClosed)
	}
	if err != nil {
		s.close(fmt.Errorf("%w: %w", ErrUnreachable, err))
		return
	}
	// The handshake grew this goroutine's stack; a new one stays small.
	p.group.Go(func() { p.runSession(s, conn) })
}

func (p *pool) serveConn(conn *transport.Conn, bulk bool) {
	peerKey, _ := conn.GetPeerKey()
	p.mutex.Lock()
	s := p.addSessionLocked(route{peerKey: peerKey, bulk: bulk}, acceptedIdleTimeout)
	s.lease = conn.GetLease()
	p.mutex.Unlock()
	p.runSession(s, conn)
}

// runSession serves conn until it closes. The newest connection of a peer takes over its route, and closes
// the earlier one of its origin, since a side dials only if it has given up on that.
func (p *pool) runSession(s *session, conn *transport.Conn) {
	defer conn.Close()
	_, authenticated := conn.GetPeerKey()
	switch {
	case p.handler == nil:
		conn.SetMaxQueuedBytes(clientQueueBytes)
		conn.LimitUnsentBytes(clientUnsentBytes)
	case authenticated:
		conn.SetMaxQueuedBytes(peerQueueBytes)
	default:
		conn.SetMaxQueuedBytes(anonymousQueueBytes)
	}
	if !s.attachConn(conn) {
		return
	}
	p.mutex.Lock()
	if _, open := p.sessions[s]; open && authenticated && p.ctx.Err() == nil {
		if earlier := p.provenSessions[s.route.getOrigin()]; earlier != nil {
			p.evictSessionLocked(earlier, fmt.Errorf("%w: a newer connection has the same key", ErrUnreachable))
		}
		p.provenSessions[s.route.getOrigin()] = s
		p.routes[route{peerKey: s.route.peerKey, bulk: s.route.bulk}] = s
	}
	p.mutex.Unlock()
	s.close(fmt.Errorf("%w: %w", ErrUnreachable, s.receiveFrames(conn)))
}

func (p *pool) expireSessions() {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-ticker.C:
		}
		for _, s := range p.listSessions() {
			if s.getIdleTime() >= s.idleTimeout {
				s.close(fmt.Errorf("%w: connection was idle for %v", ErrUnreachable, s.idleTimeout))
			}
		}
	}
}
