package intake

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// The limits of each device owner grow with the slots of the median owner (journal/fallback.md).
const (
	baseRequestLimit = 4096
	baseByteLimit    = 64 << 20
	byteLimitPerSlot = 1 << 20
	budgetRetryAfter = 200 * time.Millisecond
	// chargeTimeout frees the charge of a job whose outcome this seat has skipped with a snapshot.
	chargeTimeout = answerTimeout + scheduler.DeadlineMs*time.Millisecond
)

type charge struct {
	owner     record.Owner
	byteCount int64
	chargedAt time.Time
}

// budget counts, for each device owner, the requests that this seat has admitted and that have no outcome.
type budget struct {
	charges                   map[record.Digest]charge // By request digest.
	requestCounts, byteCounts [record.OwnerCount]int64
}

// chargeRequest reports whether request fits. The last input may exceed the byte limit, so that small inputs cannot
// starve a large one. An inline input counts no bytes, so that large inputs cannot block it.
func (b *budget) chargeRequest(request *record.Request, requestDigest record.Digest, ownerSlots int64, now time.Time) bool {
	b.releaseRequest(requestDigest)
	added := charge{owner: request.JobID.Device.Owner, chargedAt: now}
	if request.InputBytes > upload.MaxInlineBytes {
		added.byteCount = int64(request.InputBytes)
	}
	if b.requestCounts[added.owner] >= baseRequestLimit+ownerSlots || added.byteCount > 0 && b.byteCounts[added.owner] >= baseByteLimit+byteLimitPerSlot*ownerSlots {
		return false
	}
	b.charges[requestDigest] = added
	b.requestCounts[added.owner]++
	b.byteCounts[added.owner] += added.byteCount
	return true
}

func (b *budget) releaseRequest(requestDigest record.Digest) {
	if released, isCharged := b.charges[requestDigest]; isCharged {
		delete(b.charges, requestDigest)
		b.requestCounts[released.owner]--
		b.byteCounts[released.owner] -= released.byteCount
	}
}

// applyResult releases the jobs that result ends, and the submissions of seat that it skips.
func (b *budget) applyResult(result *scheduler.Result, seat record.Owner) {
	for _, skip := range result.Skips {
		if skip.Author == seat {
			b.releaseRequest(skip.RequestDigest)
		}
	}
	for _, item := range result.Records {
		if outcome, isOutcome := item.(*record.Outcome); isOutcome {
			b.releaseRequest(outcome.RequestDigest)
		}
	}
}

func (b *budget) releaseExpired(now time.Time) {
	for requestDigest, current := range b.charges {
		if now.Sub(current.chargedAt) > chargeTimeout {
			b.releaseRequest(requestDigest)
		}
	}
}
