package relay

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file tells a relay that is cut off from one that is overloaded. A device leaves the first, if need be for the seats.
// It stays at the second, since the seats would be no faster, and would run the job's deadline during its upload.

const (
	// unreachableTimeout is how long offers must go without replies. It is twice the longest timeout of one.
	unreachableTimeout = 2 * maxReplyPeak
	// unavailableDuration ends with a job that tries the workers again.
	unavailableDuration = 5 * time.Second
)

// reachability describes a silence of the relay's peers. It is zero again once record.VoteQuorum owners, counting its own, have replied, however late and with whatever verdict.
type reachability struct {
	// silentSince is the time of the first offer without a reply, and timedOutAt that of the last timeout.
	silentSince, timedOutAt, cutOffUntil time.Duration
	hasReplied                           [record.OwnerCount]bool
}

func (s *reachability) recordTimeout(now, offeredAt time.Duration) {
	if s.silentSince == 0 || now-s.timedOutAt > 2*unavailableDuration {
		*s = reachability{silentSince: offeredAt}
	}
	s.timedOutAt = now
}

// recordReply takes each reply of the worker with key, also to an offer that has timed out.
func (r *Relay) recordReply(key record.PublicKey) {
	state := &r.binder.reachability
	if state.silentSince == 0 {
		return
	}
	for owner := range record.Owner(record.OwnerCount) {
		state.hasReplied[owner] = state.hasReplied[owner] || owner == r.Directory.owner || r.Directory.FindByKey(owner, key) != nil
	}
	if countTrue(state.hasReplied[:]) >= record.VoteQuorum {
		*state = reachability{}
	}
}

// reviewReachability precedes the refusal of j, for which no three owners' workers were found. If the log itself lacks
// those, the seats would refuse the job too.
func (r *Relay) reviewReachability(j *job) {
	state := &r.binder.reachability
	if j.silenceCount == 0 || state.silentSince == 0 || r.now-state.silentSince < unreachableTimeout || r.Directory.estimateFleetSize() == 0 {
		return
	}
	if state.cutOffUntil = r.now + unavailableDuration; j.Subscriber.Link != nil {
		r.emit(ReportUnavailable{j.Subscriber})
	}
}

// IsAvailable reports whether the relay may take a new job. Otherwise the caller answers with a relayprotocol.NoticeUnavailable.
func (r *Relay) IsAvailable(now time.Duration) bool {
	return r.Directory.GetSelf() != nil && r.Directory.isCurrent(now) && now >= r.binder.reachability.cutOffUntil
}
