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
)

// admission holds one device owner's totals.
type admission struct {
	// unplacedBytes are between Admit and AddJobs.
	unplacedBytes, overdueBytes int64
	// recentBytes were certified in about the last averagingPeriod.
	recentBytes float64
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
	if float64(totals.overdueBytes) > max(minOverdueBytes, overdueFactor*totals.recentBytes) {
		return false
	}
	if deviceOwner == t.owner && (t.areRelaysFull(totals.unplacedBytes) || t.isWindowFull(totals.unplacedBytes)) {
		return false
	}
	totals.unplacedBytes += byteCount
	return true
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
