package relay

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file tells a relay that is cut off from one that is overloaded. A device leaves the first, if need be for the seats.
// It stays at the second, since the seats would be no faster, and would run the job's deadline during its upload.

const (
	// unreachableTimeout is how long bindings must fail without replies. It is twice the longest timeout of a reply.
	unreachableTimeout = 2 * maxReplyPeak
	// unavailableDuration ends with a job that tries the workers again.
	unavailableDuration = 5 * time.Second
)

// reachability is what a relay's failed bindings show. A time of 0 is not set.
type reachability struct {
	// failedAt is the time of the first failed binding after the replies of three owners, and lastFailedAt that of the last one.
	failedAt, lastFailedAt time.Duration
}

// hasRepliesSince reports whether the workers of record.VoteQuorum owners have answered an offer since then, with any verdict.
func (b *binder) hasRepliesSince(since time.Duration) bool {
	var replyTimes [record.OwnerCount]time.Duration
	for owner, last := range b.waits {
		replyTimes[owner] = last.reportedAt
	}
	return getThirdHighest(replyTimes) >= since
}

// recordFailedBinding precedes the refusal of a job for which no three owners' workers were found. If the log itself lacks
// those, the seats would refuse the job too.
func (r *Relay) recordFailedBinding() {
	state := &r.binder.reachability
	if state.failedAt == 0 || r.binder.hasRepliesSince(state.failedAt) || r.Directory.estimateFleetSize() == 0 {
		state.failedAt = r.now
	}
	state.lastFailedAt = r.now
}

func (r *Relay) isCutOffFromWorkers(now time.Duration) bool {
	state := &r.binder.reachability
	return state.lastFailedAt-state.failedAt >= unreachableTimeout && now < state.lastFailedAt+unavailableDuration && !r.binder.hasRepliesSince(state.failedAt)
}

// IsAvailable reports whether the relay may take a new job. Otherwise the caller answers with a relayprotocol.NoticeUnavailable.
func (r *Relay) IsAvailable(now time.Duration) bool {
	return r.Directory.GetSelf() != nil && r.Directory.isCurrent(now) && !r.isCutOffFromWorkers(now)
}
