package transport

import (
	"cmp"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxAnonymousBytes bounds the charges of all anonymous connections.
	maxAnonymousBytes = 128 << 20
	// unitBytes is the charge for a connection, for its HTTP state, and for each open HTTP request.
	unitBytes = 32 << 10
	// baseBytes is the charge for a connection with one HTTP request. A charge beyond it is the connection's excess.
	baseBytes = 3 * unitBytes
	// maxAccountsBytes bounds the charges of all authenticated connections, and maxAccountExcessBytes the excess of one Account.
	maxAccountsBytes      = 2 << 30
	maxAccountExcessBytes = 384 << 20
	// maxAccountsBaseBytes bounds those charges without their excess, so that idle devices leave a seat within 1 GiB (journal/device-memory.md).
	maxAccountsBaseBytes = 448 << 20
	// heapOverhead converts live bytes to resident ones, at the garbage collector's default setting.
	heapOverhead = 2
	// heldStepBytes is the resolution of the charge for held bytes. Within a step, a change takes no lock.
	heldStepBytes = 4 << 10
	// largeReadBytes is above the buffer that TLS needs for its handshake.
	largeReadBytes = 8 << 10
	// receivedByteCharge covers a buffer that grows by doubling, and the decoded form of its bytes.
	receivedByteCharge = 4
)

// limiter bounds the descriptors and memory of accepted connections. It admits every connection, and
// evicts others to make room. Invariants:
//   - An anonymous connection evicts only anonymous ones.
//   - An authenticated connection is evicted only while its Account has the highest charge, or is above its own limit.
//   - Authenticated connections leave descriptors for anonymous ones, which every client starts as.
//
// journal/connection-limits.md gives the reasons.
type limiter struct {
	maxAuthenticatedBytes int64
	maxAuthenticatedCount int
	// descriptors is a semaphore with one element for each socket, until its Close has returned.
	descriptors chan struct{}
	// acceptCount is the logical clock of Lease.lastActive.
	acceptCount atomic.Uint64

	mutex         sync.Mutex
	anonymous     []*Lease // Oldest first. Guarded by mutex, like the fields below.
	candidates    []*Lease // Empty; keeps the capacity for selectAnonymousLocked.
	sources       map[netip.Prefix]*group
	accounts      [accountAnonymous]group
	stats         ConnectionStats
	accountsBytes int64
}

// group holds the anonymous connections of one source address, or the connections of one Account.
type group struct {
	leases       map[*Lease]struct{}
	chargedBytes int64
	// largeLeases are the leases with an excess, whose sum is excessBytes.
	largeLeases map[*Lease]struct{}
	excessBytes int64
}

// ConnectionStats describes the connections that a Server has accepted.
type ConnectionStats struct {
	AnonymousCount, AuthenticatedCount, MaxAuthenticatedCount int
	// AnonymousBytes is the estimated memory of the anonymous connections.
	AnonymousBytes int64
	// The evictions are counted since the start.
	AnonymousEvictions, AuthenticatedEvictions uint64
}

func newLimiter(socketCount, maxAuthenticatedCount int) *limiter {
	return &limiter{
		maxAuthenticatedBytes: min(int64(maxAuthenticatedCount)*baseBytes, maxAccountsBytes),
		maxAuthenticatedCount: min(maxAuthenticatedCount, socketCount-min(socketCount/4, maxAnonymousBytes/unitBytes)),
		descriptors:           make(chan struct{}, socketCount),
		sources:               make(map[netip.Prefix]*group),
	}
}

// limitedListener returns each connection as a *Lease.
type limitedListener struct {
	net.Listener
	limiter *limiter
}

func (l limitedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.limiter.admitSocket(socket), nil
}

// admitSocket blocks only until an evicted socket has closed.
func (l *limiter) admitSocket(socket net.Conn) *Lease {
	lease := &Lease{Conn: socket, limiter: l, source: getSource(socket.RemoteAddr()), acceptedAt: time.Now(), unitCount: 1}
	lease.lastActive.Store(l.acceptCount.Add(1))
	l.mutex.Lock()
	l.addLocked(lease, accountAnonymous)
	l.mutex.Unlock()
	l.descriptors <- struct{}{}
	return lease
}

// getSource returns an IPv4 address, or the /64 of an IPv6 address, all of which one host can use.
func getSource(address net.Addr) netip.Prefix {
	tcpAddress, _ := address.(*net.TCPAddr)
	ip := tcpAddress.AddrPort().Addr().Unmap()
	source, _ := ip.Prefix(min(ip.BitLen(), 64)) // The length is in range.
	return source
}

// addLocked puts lease in the group of account, and charges it.
func (l *limiter) addLocked(lease *Lease, account Account) {
	lease.account.Store(uint32(account))
	if account == accountAnonymous {
		if l.sources[lease.source] == nil {
			l.sources[lease.source] = new(group)
		}
		lease.group, l.anonymous = l.sources[lease.source], append(l.anonymous, lease)
	} else {
		lease.group = &l.accounts[account]
		l.stats.AuthenticatedCount++
	}
	if lease.group.leases == nil {
		lease.group.leases, lease.group.largeLeases = make(map[*Lease]struct{}), make(map[*Lease]struct{})
	}
	lease.group.leases[lease] = struct{}{}
	l.updateChargeLocked(lease)
}

// removeLocked takes lease and its charge out of its group, and reports whether it had one.
func (l *limiter) removeLocked(lease *Lease) bool {
	if lease.group == nil {
		return false
	}
	l.setChargeLocked(lease, 0)
	delete(lease.group.leases, lease)
	if lease.IsAnonymous() {
		index := slices.Index(l.anonymous, lease)
		l.anonymous = slices.Delete(l.anonymous, index, index+1)
		if len(lease.group.leases) == 0 {
			delete(l.sources, lease.source)
		}
	} else {
		l.stats.AuthenticatedCount--
	}
	lease.group = nil
	return true
}

func (l *limiter) setChargeLocked(lease *Lease, chargedBytes int64) {
	deltaBytes := chargedBytes - lease.chargedBytes
	lease.group.excessBytes -= lease.getExcessLocked()
	lease.chargedBytes = chargedBytes
	lease.group.chargedBytes += deltaBytes
	lease.group.excessBytes += lease.getExcessLocked()
	if chargedBytes > baseBytes {
		lease.group.largeLeases[lease] = struct{}{}
	} else {
		delete(lease.group.largeLeases, lease)
	}
	if lease.IsAnonymous() {
		l.stats.AnonymousBytes += deltaBytes
	} else {
		l.accountsBytes += deltaBytes
	}
}

// updateChargeLocked charges lease for what it now holds, and evicts until every limit is met.
func (l *limiter) updateChargeLocked(lease *Lease) {
	l.setChargeLocked(lease, lease.computeChargeLocked())
	if account := lease.group; Account(lease.account.Load()) < AccountExempt {
		for account.excessBytes > maxAccountExcessBytes {
			l.evictLocked(account.selectLargest(account == &l.accounts[AccountShared]))
		}
	}
	l.evictFromLargestLocked(func(g group) int64 { return g.chargedBytes - g.excessBytes }, func() bool { return l.sumBaseBytesLocked() > maxAccountsBaseBytes })
	l.evictFromLargestLocked(func(g group) int64 { return g.chargedBytes }, func() bool {
		return l.stats.AuthenticatedCount > l.maxAuthenticatedCount || l.accountsBytes > l.maxAuthenticatedBytes
	})
	for len(l.anonymous)+l.stats.AuthenticatedCount > cap(l.descriptors) || l.stats.AnonymousBytes > maxAnonymousBytes {
		l.evictLocked(l.selectAnonymousLocked())
	}
}

func (l *limiter) sumBaseBytesLocked() (baseBytes int64) {
	for index := range l.accounts[:AccountExempt] {
		baseBytes += l.accounts[index].chargedBytes - l.accounts[index].excessBytes
	}
	return baseBytes
}

// evictFromLargestLocked evicts inactive connections of the account with the most getBytes, while isExceeded.
func (l *limiter) evictFromLargestLocked(getBytes func(group) int64, isExceeded func() bool) {
	for isExceeded() {
		largest := slices.MaxFunc(l.accounts[:AccountExempt], func(a, b group) int { return cmp.Compare(getBytes(a), getBytes(b)) })
		if len(largest.leases) == 0 {
			return
		}
		l.evictLocked(largest.selectInactive())
	}
}

func (l *limiter) evictLocked(victim *Lease) {
	if victim.IsAnonymous() {
		l.stats.AnonymousEvictions++
	} else {
		l.stats.AuthenticatedEvictions++
	}
	l.removeLocked(victim)
	go victim.Close() // It waits for the socket's reader to be scheduled.
}

// recheckCredentials calls each isRevoked without the lock.
func (l *limiter) recheckCredentials(account Account) {
	l.mutex.Lock()
	checks := make(map[*Lease]func() bool, len(l.accounts[account].leases))
	for lease := range l.accounts[account].leases {
		checks[lease] = lease.isRevoked
	}
	l.mutex.Unlock()
	maps.DeleteFunc(checks, func(_ *Lease, isRevoked func() bool) bool { return isRevoked == nil || !isRevoked() })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for lease := range checks {
		if l.removeLocked(lease) {
			l.addLocked(lease, AccountShared)
		}
	}
}

func (l *limiter) getStats() ConnectionStats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stats := l.stats
	stats.AnonymousCount, stats.MaxAuthenticatedCount = len(l.anonymous), l.maxAuthenticatedCount
	return stats
}
