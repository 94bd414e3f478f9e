package deviceapi

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// Each owner's principals may spend this much time a second in ledger lookups.
	lookupMicrosecondsPerSecond = 500_000
	lookupBurstMicroseconds     = 2_000_000
	// maxLookupCharge keeps a pause of the process from being charged to an owner in full. It is above
	// the cost of a lookup that reads several large entries from disk.
	maxLookupCharge = 100 * time.Millisecond
	// penalizedLookupFactor multiplies the charges of a penalized owner. A flood's overdue jobs are read from disk.
	penalizedLookupFactor = 10

	// Each connection may cause this many refusals of a signature a second without being delayed.
	failuresPerSecond = 500
	failureBurst      = 4096
	// failureBucketCount bounds memory: connections share buckets by the hash of their address.
	failureBucketCount = 1024

	// limitRetryAfter accompanies a refusal that is due to one of this package's limits.
	limitRetryAfter = 200 * time.Millisecond
)

// limits holds the server's token buckets.
type limits struct {
	lookups     [record.OwnerCount]*rate.Limiter
	isPenalized [record.OwnerCount]atomic.Bool
	seed        maphash.Seed
	// searchTurns holds one semaphore of capacity 1 for each owner.
	searchTurns [record.OwnerCount]chan struct{}

	inputFetches *semaphore.Weighted
	inputBytes   *rate.Limiter

	mutex    sync.Mutex
	failures [failureBucketCount]*rate.Limiter // created on first use; guarded by mutex
}

func newLimits() *limits {
	l := &limits{seed: maphash.MakeSeed(), inputFetches: semaphore.NewWeighted(maxInputFetches), inputBytes: rate.NewLimiter(inputBytesPerSecond, inputChunkBytes)}
	for owner := range l.lookups {
		l.lookups[owner] = rate.NewLimiter(lookupMicrosecondsPerSecond, lookupBurstMicroseconds)
		l.searchTurns[owner] = make(chan struct{}, 1)
	}
	return l
}

// SetPenalizedOwners selects the owners that get less time for ledger lookups.
func (s *Server) SetPenalizedOwners(penalized [record.OwnerCount]bool) {
	for owner, isPenalized := range penalized {
		s.limits.isPenalized[owner].Store(isPenalized)
	}
}

// runLookup calls lookup and charges its duration to owner, unless owner has no time left.
func (l *limits) runLookup(owner record.Owner, lookup func()) bool {
	start := time.Now()
	if l.lookups[owner].TokensAt(start) <= 0 {
		return false
	}
	lookup()
	end := time.Now()
	charge := min(end.Sub(start), maxLookupCharge)
	if l.isPenalized[owner].Load() {
		charge *= penalizedLookupFactor
	}
	l.lookups[owner].ReserveN(end, int(charge.Microseconds())+1)
	return true
}

// delayAfterFailures blocks while the connection from address is above its rate of failed
// authorizations. Callers whose signatures are valid never wait.
func (l *limits) delayAfterFailures(ctx context.Context, address string, failureCount int) {
	if failureCount == 0 {
		return
	}
	l.mutex.Lock()
	bucket := &l.failures[maphash.String(l.seed, address)%failureBucketCount]
	if *bucket == nil {
		*bucket = rate.NewLimiter(failuresPerSecond, failureBurst)
	}
	limiter := *bucket
	l.mutex.Unlock()
	_ = limiter.WaitN(ctx, failureCount) // Fails only if ctx ends first, which the caller sees next.
}
