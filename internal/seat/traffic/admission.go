package traffic

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// targetQueueTime bounds the time that the admitted inputs need on a relay's link. A longer queue would
	// cause hedges and repeated uploads. But a link takes minQueueBytes, unless they need maxQueueTime.
	targetQueueTime = 250 * time.Millisecond
	minQueueBytes   = 4 << 20
	maxQueueTime    = time.Second
	// The overdue inputs of one owner may have minOverdueBytes, or what it completes in overdueFactor times averagingPeriod.
	minOverdueBytes = 32 << 20
	overdueFactor   = 2
	// Under equal loads, a third of what an owner's workers receive are its own inputs. Below one in reserveDivisor,
	// other owners' inputs cause the links' delay.
	reserveDivisor = record.VoteQuorum + 1
	// The retry-after is minRetryAfter for each refusal per admitted job.
	minRetryAfter = 50 * time.Millisecond
	maxRetryAfter = time.Second
)

// admission holds one device owner's totals.
type admission struct {
	// unplacedBytes are between Admit and AddJobs.
	unplacedBytes, overdueBytes int64
	// recentBytes were certified in about the last averagingPeriod.
	recentBytes float64
	// admittedCount and refusedCount cover the same period.
	admittedCount, refusedCount float64
	// admittedBytes covers about the last relayedPeriod.
	admittedBytes float64
}

// Admit reports whether the links have room for the input of request. If so, AddJobs must get the request.
func (t *Tracker) Admit(request *record.Request) bool {
	byteCount, deviceOwner := getTrackedBytes(request), request.JobID.Device.Owner
	if byteCount == 0 {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	totals := &t.admissions[deviceOwner]
	if float64(totals.overdueBytes) > max(minOverdueBytes, overdueFactor*totals.recentBytes) || t.areLinksFull(deviceOwner) {
		totals.refusedCount++
		return false
	}
	totals.admittedCount++
	totals.admittedBytes += float64(byteCount)
	totals.unplacedBytes += byteCount
	return true
}

func (t *Tracker) areLinksFull(deviceOwner record.Owner) bool {
	unplacedBytes := t.admissions[deviceOwner].unplacedBytes
	if deviceOwner != t.owner {
		return t.isWindowFull(deviceOwner, unplacedBytes)
	}
	return (t.areRelaysFull(unplacedBytes+t.window.directBytes) || t.isWindowFull(deviceOwner, unplacedBytes)) && !t.fitsReserve()
}

// fitsReserve reports whether the own inputs, both the recent ones and those in transit, are a small part of what the own
// relays' links move in relayedPeriod. A refusal would then only leave more of the links to the owners that load them.
func (t *Tracker) fitsReserve() bool {
	var reserveBytes float64
	for _, l := range t.links[t.owner] {
		if l.canRelay() {
			reserveBytes += min(l.own.receivedBytes/reserveDivisor, l.own.sentBytes) * relayedPeriod.Seconds() / averagingPeriod.Seconds()
		}
	}
	totals := &t.admissions[t.owner]
	return max(totals.admittedBytes, float64(t.window.transitBytes[t.owner]+totals.unplacedBytes)) < reserveBytes
}

// GetRetryAfter returns how long a device of owner should wait after Admit has refused it. The few devices that
// a burst has displaced return at once, and a large backlog costs the seat few signature checks.
func (t *Tracker) GetRetryAfter(owner record.Owner) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	totals := &t.admissions[owner]
	retryAfter := time.Duration(float64(minRetryAfter) * totals.refusedCount / max(totals.admittedCount, 1))
	return min(max(retryAfter, minRetryAfter), maxRetryAfter)
}

// areRelaysFull reports whether the own workers' links have no room beyond unplacedBytes.
func (t *Tracker) areRelaysFull(unplacedBytes int64) bool {
	var roomBytes float64
	hasRelay := false
	for _, l := range t.links[t.owner] {
		if l.canRelay() {
			hasRelay = true
			secondsPerByte := max(l.secondsPerByte, l.own.samples[0])
			limitBytes := min(max(targetQueueTime.Seconds()/secondsPerByte, minQueueBytes), maxQueueTime.Seconds()/secondsPerByte)
			roomBytes += max(limitBytes-float64(l.bytesInFlight), 0)
		}
	}
	return hasRelay && float64(unplacedBytes) >= roomBytes
}
