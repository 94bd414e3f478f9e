package deviceapi

import (
	"context"
	"hash/maphash"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/record"
)

const (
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
	lookups [record.OwnerCount]*lookupLimits
	seed    maphash.Seed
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
		l.lookups[owner] = newLookupLimits()
		l.searchTurns[owner] = make(chan struct{}, 1)
	}
	return l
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
