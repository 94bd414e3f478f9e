package deviceapi

import (
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/record"
)

// limitRetryAfter accompanies a refusal that is due to one of this package's limits.
const limitRetryAfter = 200 * time.Millisecond

// limits holds the server's token buckets.
type limits struct {
	lookups [record.OwnerCount]*lookupLimits
	// searchTurns holds one semaphore of capacity 1 for each owner.
	searchTurns [record.OwnerCount]chan struct{}

	inputFetches *semaphore.Weighted
	// encodedProofs counts the epoch proofs of the certificate files that are being encoded, and are not yet charged to a connection.
	encodedProofs *semaphore.Weighted
	inputBytes    *rate.Limiter
	downloads     downloadLimits
}

func newLimits() *limits {
	l := &limits{inputFetches: semaphore.NewWeighted(maxInputFetches),
		encodedProofs: semaphore.NewWeighted(record.MaxEpoch), inputBytes: rate.NewLimiter(inputBytesPerSecond, inputChunkBytes)}
	l.downloads.counts = map[record.Principal]int{}
	for owner := range l.lookups {
		l.lookups[owner] = newLookupLimits()
		l.searchTurns[owner] = make(chan struct{}, 1)
	}
	return l
}
