package deviceapi

import (
	"context"
	"errors"
	"hash/maphash"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

// lookupBudget selects which of an owner's token buckets pays for a ledger lookup. Every seat can replay
// the submissions that it has seen in a block, so a resubmission never spends the time of the owner's reads.
type lookupBudget int

const (
	// budgetReads is for a read authorization, which only this seat sees.
	budgetReads lookupBudget = iota
	// budgetOpenJobs and budgetEndedJobs are for the first uses of a submission's signature. A signature is
	// valid at one seat, so a device that fails over has one that no rival has used.
	budgetOpenJobs
	budgetEndedJobs
	// budgetRepeats is for the uses of a signature beyond maxSignatureUses.
	budgetRepeats
	// budgetOwnConnections is for a resubmission that its budget has refused, on a connection in the owner's account.
	budgetOwnConnections
	// budgetNewSources is for one on any other connection, from an address that has had few such refusals.
	budgetNewSources
	budgetCount
)

var lookupMicrosecondsPerSecond = [budgetCount]rate.Limit{budgetReads: 500_000, budgetOpenJobs: 500_000, budgetEndedJobs: 250_000, budgetRepeats: 50_000, budgetOwnConnections: 250_000, budgetNewSources: 250_000}

const (
	lookupBurstMicroseconds = 2_000_000
	// maxLookupDebtMicroseconds bounds what concurrent lookups that waited for the same cause take from the future.
	maxLookupDebtMicroseconds = 1_000_000
	// maxConcurrentLookups bounds the disk reads and decoded entries of one budget, which is charged only afterwards.
	maxConcurrentLookups = 8
	// maxLookupWait is how long a further lookup waits before it is refused.
	maxLookupWait = 2 * time.Second
	// maxLookupCharge keeps a pause of the process from being charged to an owner in full. It is above
	// the cost of a lookup that reads several large entries from disk.
	maxLookupCharge = 100 * time.Millisecond
	// penalizedLookupFactor multiplies the charges of a penalized owner. A flood's overdue jobs are read from disk.
	penalizedLookupFactor = 10

	// The uses of an owner's signatures are counted anew after signatureCountPeriod, or at maxCountedSignatures.
	maxSignatureUses     = 4
	signatureCountPeriod = 10 * time.Second
	maxCountedSignatures = 1 << 16
	// maxSourceUses is how often one address may use budgetNewSources in that period.
	maxSourceUses = 8
)

// errLookupLimit reports an owner that has used up its time for ledger lookups.
var errLookupLimit = errors.New("this owner's reads are above the rate limit")

// lookupLimits bounds the time of the ledger lookups for one owner's jobs.
type lookupLimits struct {
	buckets     [budgetCount]*rate.Limiter
	semaphores  [budgetCount]*semaphore.Weighted
	isPenalized atomic.Bool
	seed        maphash.Seed

	// mutex also makes each charge atomic.
	mutex          sync.Mutex
	signatureUses  map[uint64]int       // by the signature's hash; guarded by mutex
	sourceUses     map[netip.Prefix]int // guarded by mutex
	countStartTime time.Time            // guarded by mutex
}

func newLookupLimits() *lookupLimits {
	l := &lookupLimits{seed: maphash.MakeSeed()}
	for budget, limit := range lookupMicrosecondsPerSecond {
		l.buckets[budget] = rate.NewLimiter(limit, lookupBurstMicroseconds)
		l.semaphores[budget] = semaphore.NewWeighted(maxConcurrentLookups)
	}
	return l
}

// SetPenalizedOwners selects the owners that get less time for ledger lookups.
func (s *Server) SetPenalizedOwners(penalized [record.OwnerCount]bool) {
	for owner, isPenalized := range penalized {
		s.limits.lookups[owner].isPenalized.Store(isPenalized)
	}
}

// selectResubmissionBudget counts one use of a submission's signature, and returns who pays for its lookup.
func (l *lookupLimits) selectResubmissionBudget(signature record.Signature, isJobOpen bool) lookupBudget {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.countStartTime) >= signatureCountPeriod || max(len(l.signatureUses), len(l.sourceUses)) >= maxCountedSignatures {
		l.signatureUses, l.sourceUses, l.countStartTime = map[uint64]int{}, map[netip.Prefix]int{}, time.Now()
	}
	key := maphash.Bytes(l.seed, signature[:])
	switch l.signatureUses[key]++; {
	case l.signatureUses[key] > maxSignatureUses:
		return budgetRepeats
	case isJobOpen:
		return budgetOpenJobs
	default:
		return budgetEndedJobs
	}
}

// countSourceUse reports whether source may use budgetNewSources. It follows selectResubmissionBudget.
func (l *lookupLimits) countSourceUse(source netip.Prefix) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sourceUses[source]++
	return l.sourceUses[source] <= maxSourceUses
}

// runLookup calls lookup and charges its duration to budget. It returns errLookupLimit if that has no time left.
func (l *lookupLimits) runLookup(budget lookupBudget, lookup func() error) error {
	ctx, cancel := context.WithTimeout(context.Background(), maxLookupWait)
	defer cancel()
	if l.buckets[budget].Tokens() <= 0 || l.semaphores[budget].Acquire(ctx, 1) != nil {
		return errLookupLimit
	}
	defer l.semaphores[budget].Release(1)
	bucket, start := l.buckets[budget], time.Now()
	if bucket.TokensAt(start) <= 0 {
		return errLookupLimit
	}
	err := lookup()
	if errors.Is(err, ledger.ErrIndexing) {
		return err // The lookup only waited.
	}
	charge := min(time.Since(start), maxLookupCharge)
	if l.isPenalized.Load() {
		charge *= penalizedLookupFactor
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	bucket.ReserveN(now, min(int(charge.Microseconds())+1, int(bucket.TokensAt(now))+maxLookupDebtMicroseconds))
	return err
}
