package transport

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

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
// The methods that net.Conn lacks also take nil, which stands for a connection that this process dialed.
type Lease struct {
	net.Conn
	limiter    *limiter
	source     netip.Prefix
	acceptedAt time.Time
	closeOnce  sync.Once
	account    atomic.Uint32 // An Account. Written under limiter.mutex.
	lastActive atomic.Uint64 // limiter.acceptCount at the last read.
	heldBytes  atomic.Int64  // The sum of AddHeldBytes.
	// failureRate is created at the first failure.
	failureRate atomic.Pointer[rate.Limiter]
	// hasLargeBuffer is set once TLS has read a large record, whose buffer it keeps.
	hasLargeBuffer atomic.Bool
	// isAnswered is set by the first write, which follows a valid TLS hello or a complete HTTP request.
	// It is written under limiter.mutex.
	isAnswered atomic.Bool
	// http2Timeouts is nil for other protocols. It is set before the HTTP server gets the connection.
	http2Timeouts *http2Timeouts

	group         *group // Nil once evicted or closed. Guarded by limiter.mutex, like the fields below.
	unitCount     int64
	receivedBytes int64
	chargedBytes  int64
	isRevoked     func() bool // Nil if the credential cannot be revoked.
}

type leaseKey struct{}

// GetLease returns the Lease behind the context of a Handler or of an HTTP request, or nil.
func GetLease(ctx context.Context) *Lease {
	lease, _ := ctx.Value(leaseKey{}).(*Lease)
	return lease
}

// IsAnonymous reports whether the client has yet to show a credential.
func (l *Lease) IsAnonymous() bool { return l.IsInAccount(accountAnonymous) }

// GetSource returns the client's IPv4 address, or the /64 of its IPv6 address.
func (l *Lease) GetSource() netip.Prefix {
	if l == nil {
		return netip.Prefix{}
	}
	return l.source
}

// IsInAccount reports whether account is charged for the connection.
func (l *Lease) IsInAccount(account Account) bool {
	return l != nil && Account(l.account.Load()) == account
}

// Authenticate moves a connection that is anonymous, or in AccountShared, to account. It does not block.
func (l *Lease) Authenticate(account Account) { l.AuthenticateUntilRevoked(account, nil) }

// AuthenticateUntilRevoked is Authenticate for a credential that Server.RecheckCredentials tests with isRevoked.
func (l *Lease) AuthenticateUntilRevoked(account Account, isRevoked func() bool) {
	if !l.CanMoveTo(account) {
		return
	}
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	if l.CanMoveTo(account) && l.limiter.removeLocked(l) {
		l.isRevoked = isRevoked
		l.limiter.addLocked(l, account)
	}
}

// CanMoveTo reports whether Authenticate with account would have an effect.
func (l *Lease) CanMoveTo(account Account) bool {
	if l == nil {
		return false
	}
	current := Account(l.account.Load())
	return current != account && (current == accountAnonymous || current == AccountShared)
}

// DelayAfterFailures blocks while the connection is above its own rate of invalid credentials.
func (l *Lease) DelayAfterFailures(ctx context.Context, failureCount int) {
	const failuresPerSecond, failureBurst = 500, 4096
	if l != nil && failureCount > 0 {
		l.failureRate.CompareAndSwap(nil, rate.NewLimiter(failuresPerSecond, failureBurst))
		_ = l.failureRate.Load().WaitN(ctx, failureCount) // Fails only if ctx ends first, which the caller sees next.
	}
}

// Read charges an anonymous connection for every byte, since any layer above may retain it.
func (l *Lease) Read(buffer []byte) (int, error) {
	if len(buffer) > largeReadBytes && !l.hasLargeBuffer.Swap(true) {
		l.AddHeldBytes(unitBytes / heapOverhead)
	}
	byteCount, err := l.Conn.Read(buffer)
	l.lastActive.Store(l.limiter.acceptCount.Load())
	if byteCount > 0 && l.IsAnonymous() && !l.addCharge(0, byteCount) {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

func (l *Lease) Write(data []byte) (int, error) {
	if !l.isAnswered.Load() {
		l.limiter.mutex.Lock()
		l.isAnswered.Store(true)
		l.limiter.mutex.Unlock()
	}
	return l.Conn.Write(data)
}

// AddHeldBytes charges the connection for live memory that its handler holds. A negative deltaBytes releases it.
func (l *Lease) AddHeldBytes(deltaBytes int) {
	if l == nil {
		return
	}
	heldBytes := l.heldBytes.Add(int64(deltaBytes))
	if heldBytes/heldStepBytes != (heldBytes-int64(deltaBytes))/heldStepBytes && Account(l.account.Load()) != AccountExempt {
		l.addCharge(0, 0)
	}
}

// ReadMessage returns declaredBytes from readFull, and charges the connection for them until they are complete.
func (l *Lease) ReadMessage(declaredBytes int, readFull func([]byte) error) ([]byte, error) {
	heldBytes := 0
	defer func() { l.AddHeldBytes(-heldBytes) }()
	chargeAndRead := func(buffer []byte) error {
		addedBytes := len(buffer)
		if addedBytes >= minBatchedBytes && heldBytes < batchBufferBytes {
			addedBytes += batchBufferBytes
		}
		heldBytes += addedBytes
		l.AddHeldBytes(addedBytes)
		return readFull(buffer)
	}
	if l.IsAnonymous() {
		return ReadIncrementally(declaredBytes, chargeAndRead)
	}
	message := make([]byte, declaredBytes)
	return message, chargeAndRead(message)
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
	heldCharge := l.heldBytes.Load() / heldStepBytes * heldStepBytes * heapOverhead
	switch Account(l.account.Load()) {
	case accountAnonymous:
		heldCharge = max(heldCharge, l.receivedBytes*receivedByteCharge)
	case AccountExempt:
		heldCharge = 0
	}
	return l.unitCount*unitBytes + heldCharge
}

func (l *Lease) getExcessLocked() int64 { return max(l.chargedBytes-baseBytes, 0) }
