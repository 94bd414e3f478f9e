package transport

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// Account is charged for an authenticated connection. It is an owner's index, or one of the constants.
type Account uint8

const (
	// AccountShared is for a credential that other owners could replay, such as a request in the log.
	AccountShared Account = record.OwnerCount + iota
	// AccountExempt is never evicted. It is for the operator, and for peers whose handler bounds their connections.
	AccountExempt
	accountAnonymous
)

// Lease is an accepted socket, which its Server closes when others need the descriptor or the memory.
// IsAnonymous and Authenticate also take nil, which stands for a connection that this process dialed.
type Lease struct {
	net.Conn
	limiter    *limiter
	source     netip.Prefix
	acceptedAt time.Time
	closeOnce  sync.Once
	account    atomic.Uint32 // An Account. Written under limiter.mutex.
	lastActive atomic.Uint64 // limiter.acceptCount at the last read.

	group         *group // Nil once evicted or closed. Guarded by limiter.mutex, like the fields below.
	unitCount     int64
	receivedBytes int64
	chargedBytes  int64
}

type leaseKey struct{}

// GetLease returns the Lease behind the context of a Handler or of an HTTP request, or nil.
func GetLease(ctx context.Context) *Lease {
	lease, _ := ctx.Value(leaseKey{}).(*Lease)
	return lease
}

// IsAnonymous reports whether the client has yet to show a credential.
func (l *Lease) IsAnonymous() bool { return l != nil && Account(l.account.Load()) == accountAnonymous }

// Authenticate moves a connection that is anonymous, or in AccountShared, to account. It does not block.
func (l *Lease) Authenticate(account Account) {
	if l == nil || !l.canMoveTo(account) {
		return
	}
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	if l.canMoveTo(account) && l.limiter.removeLocked(l) {
		l.limiter.addLocked(l, account)
	}
}

func (l *Lease) canMoveTo(account Account) bool {
	current := Account(l.account.Load())
	return current != account && (current == accountAnonymous || current == AccountShared)
}

// Read charges an anonymous connection for every byte, since any layer above may retain it.
func (l *Lease) Read(buffer []byte) (int, error) {
	byteCount, err := l.Conn.Read(buffer)
	l.lastActive.Store(l.limiter.acceptCount.Load())
	if byteCount > 0 && l.IsAnonymous() && !l.addCharge(0, byteCount) {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

// NetConn implements Wrapper.
func (l *Lease) NetConn() net.Conn { return l.Conn }

// Close closes the socket and releases its charge.
func (l *Lease) Close() error {
	err := net.ErrClosed
	l.closeOnce.Do(func() {
		l.limiter.mutex.Lock()
		l.limiter.removeLocked(l)
		l.limiter.mutex.Unlock()
		err = l.Conn.Close()
		<-l.limiter.descriptors
	})
	return err
}

// addCharge reports whether the connection is still open afterwards.
func (l *Lease) addCharge(unitCount, receivedBytes int) bool {
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	if l.group != nil {
		l.unitCount += int64(unitCount)
		l.receivedBytes += int64(receivedBytes)
		l.limiter.updateChargeLocked(l)
	}
	return l.group != nil
}

func (l *Lease) computeChargeLocked() int64 {
	if l.IsAnonymous() {
		return l.unitCount*unitBytes + l.receivedBytes*receivedByteCharge
	}
	return l.unitCount * unitBytes
}
