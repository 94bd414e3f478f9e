package transport

import (
	"cmp"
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
	// receivedByteCharge covers a buffer that grows by doubling, and the decoded form of its bytes.
	receivedByteCharge = 4
	// rankStepBytes is the resolution at which anonymous charges are compared. A device authenticates below it.
	rankStepBytes = 256 << 10
	// authenticationPeriod is how long a device on the slowest supported link may take to authenticate.
	authenticationPeriod = 5 * time.Second

	// evictionSampleSize is the number of an account's connections among which the least recently active is evicted.
	evictionSampleSize = 64
)

// limiter bounds the descriptors and memory of accepted connections. It admits every connection, and
// evicts others to make room. Invariants:
//   - An anonymous connection evicts only anonymous ones.
//   - An authenticated connection is evicted only while its Account has the highest charge.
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
		maxAuthenticatedBytes: int64(maxAuthenticatedCount) * 3 * unitBytes, // One HTTP request on each connection.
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
		lease.group.leases = make(map[*Lease]struct{})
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
	lease.chargedBytes = chargedBytes
	lease.group.chargedBytes += deltaBytes
	if lease.IsAnonymous() {
		l.stats.AnonymousBytes += deltaBytes
	} else {
		l.accountsBytes += deltaBytes
	}
}

// updateChargeLocked charges lease for what it now holds, and evicts until every limit is met.
func (l *limiter) updateChargeLocked(lease *Lease) {
	l.setChargeLocked(lease, lease.computeChargeLocked())
	for l.stats.AuthenticatedCount > l.maxAuthenticatedCount || l.accountsBytes > l.maxAuthenticatedBytes {
		victim := l.selectAuthenticatedLocked()
		if victim == nil {
			break
		}
		l.stats.AuthenticatedEvictions++
		l.evictLocked(victim)
	}
	for len(l.anonymous)+l.stats.AuthenticatedCount > cap(l.descriptors) || l.stats.AnonymousBytes > maxAnonymousBytes {
		l.stats.AnonymousEvictions++
		l.evictLocked(l.selectAnonymousLocked())
	}
}

func (l *limiter) evictLocked(victim *Lease) {
	l.removeLocked(victim)
	go victim.Close() // It waits for the socket's reader to be scheduled.
}

// selectAnonymousLocked considers the connections with the highest charge, of the sources with the highest
// charge. It returns the oldest if that has had time to authenticate, and otherwise the median by age. So
// at any arrival rate the older half can finish, and a new connection outlasts half as many arrivals as fit.
func (l *limiter) selectAnonymousLocked() *Lease {
	candidates := append(l.candidates, l.anonymous[0])
	for _, lease := range l.anonymous[1:] {
		order := cmp.Or(
			cmp.Compare(lease.group.chargedBytes/rankStepBytes, candidates[0].group.chargedBytes/rankStepBytes),
			cmp.Compare(lease.chargedBytes/rankStepBytes, candidates[0].chargedBytes/rankStepBytes))
		if order > 0 {
			candidates = slices.Delete(candidates, 0, len(candidates))
		}
		if order >= 0 {
			candidates = append(candidates, lease)
		}
	}
	victim := candidates[0]
	if time.Since(victim.acceptedAt) < authenticationPeriod {
		victim = candidates[(len(candidates)-1)/2]
	}
	l.candidates = slices.Delete(candidates, 0, len(candidates))
	return victim
}

// selectAuthenticatedLocked returns a long inactive connection of the account with the highest charge,
// or nil if only AccountExempt has any.
func (l *limiter) selectAuthenticatedLocked() (victim *Lease) {
	largest := slices.MaxFunc(l.accounts[:AccountExempt], func(a, b group) int { return cmp.Compare(a.chargedBytes, b.chargedBytes) })
	sampleCount := 0
	for lease := range largest.leases { // The iteration starts at a random element.
		if victim == nil || lease.lastActive.Load() < victim.lastActive.Load() {
			victim = lease
		}
		if sampleCount++; sampleCount == evictionSampleSize {
			break
		}
	}
	return victim
}

func (l *limiter) getStats() ConnectionStats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stats := l.stats
	stats.AnonymousCount, stats.MaxAuthenticatedCount = len(l.anonymous), l.maxAuthenticatedCount
	return stats
}
