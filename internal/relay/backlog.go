package relay

import (
	"math"
	"time"
)

// This file limits the jobs that are on their way to an ack. If cores or the log are short, more of them would only lengthen every queue
// until timeouts add work. The others wait here without replicas, where they cost nothing (journal/cpu-overload.md).

const (
	// The window is a base plus the acks of about the last targetAckDelay. So it doubles in each round trip while acks are
	// quick, and otherwise holds their delay near targetAckDelay.
	targetAckDelay = 500 * time.Millisecond
	// The bases of all relays queue at the same seats, so they divide fleetBaseWindow. A longer queue would outlast batchLifetime.
	fleetBaseWindow              = 2048
	minBaseWindow, maxBaseWindow = 2, 32
	// Until a job has been in the window for burstDuration, burstFactor times the base more may enter. So a burst waits for no earlier acks.
	burstDuration = targetAckDelay / 2
	burstFactor   = 8
	// maxWaitingJobs is the most that the relay reads ahead of its window.
	maxWaitingJobs = 256
)

// jobQueue is oldest first. It may still have jobs that no longer belong there.
type jobQueue []*job

// findOldest drops the jobs before the first that matches, and returns that one or nil.
func (q *jobQueue) findOldest(matches func(*job) bool) *job {
	for ; len(*q) > 0; (*q)[0], *q = nil, (*q)[1:] {
		if matches((*q)[0]) {
			return (*q)[0]
		}
	}
	return nil
}

// admission is a job's state in the backlog.
type admission struct {
	isWaiting, isAdmitted bool
	// enteredAt is 0 unless the job counts in the window. That also needs its input, since a slow uplink is no overload.
	enteredAt    time.Duration
	windowWeight int
}

type backlog struct {
	waiting, window           jobQueue
	waitingCount, windowCount int
	ackCount                  fadingValue
}

// fadingValue decays exponentially from setAt on.
type fadingValue struct {
	value float64
	setAt time.Duration
}

func (v fadingValue) getValue(now, timeConstant time.Duration) float64 {
	return v.value * math.Exp(-float64(now-v.setAt)/float64(timeConstant))
}

func (r *Relay) getBaseWindow() int {
	return min(max(fleetBaseWindow/max(r.Directory.estimateFleetSize(), 1), minBaseWindow), maxBaseWindow)
}

// getWindowWeight is higher for a slow upload, since a saturated link serves few transfers at once.
func (r *Relay) getWindowWeight(j *job) int {
	if j.hadSlowUpload() {
		return max(r.getBaseWindow()/minStandingCount, 1)
	}
	return 1
}

// countExcessJobs is negative while the window has room.
func (r *Relay) countExcessJobs() int {
	return r.backlog.windowCount - r.getBaseWindow() - int(r.backlog.ackCount.getValue(r.now, targetAckDelay))
}

// IsBacklogMoving reports whether jobs wait for the window while others get their acks, or for their transfers. A device then has no reason to leave.
func (r *Relay) IsBacklogMoving(now time.Duration) bool {
	return r.isDelivering() || r.backlog.waitingCount > 0 && r.backlog.ackCount.value > 0 && now-r.backlog.ackCount.setAt < batchLifetime
}

// IsBacklogFull reports whether the caller should read no further request. To read and check them would take the cores from the open jobs.
func (r *Relay) IsBacklogFull() bool { return r.backlog.waitingCount >= maxWaitingJobs }

// awaitsWindow reports whether j, which has no run, must wait before it is bound.
func (r *Relay) awaitsWindow(j *job) bool {
	b := &r.backlog
	oldest := b.window.findOldest(func(j *job) bool { return j.enteredAt != 0 })
	switch {
	case j.isWaiting:
	case j.isAdmitted: // A deferred job waits once, or it could fall behind the later jobs of its device.
		r.enterWindow(j)
	case b.waitingCount > 0 || r.countExcessJobs() >= burstFactor*r.getBaseWindow() || r.countExcessJobs() >= 0 && r.now-oldest.enteredAt >= burstDuration:
		j.isWaiting, b.waiting, b.waitingCount = true, append(b.waiting, j), b.waitingCount+1
	default:
		j.isAdmitted = true
		r.enterWindow(j)
	}
	return j.isWaiting
}

// enterWindow follows the admission of j, and its input.
func (r *Relay) enterWindow(j *job) {
	if b := &r.backlog; j.isAdmitted && j.isComplete() && j.enteredAt == 0 && j.ack == nil {
		j.enteredAt, j.windowWeight = r.now, r.getWindowWeight(j)
		b.window, b.windowCount = append(b.window, j), b.windowCount+j.windowWeight
	}
}

// leaveBacklog follows the ack of j, its end, and the release of its replicas.
func (r *Relay) leaveBacklog(j *job) {
	b := &r.backlog
	if j.isWaiting {
		b.waitingCount--
	} else if j.enteredAt != 0 {
		b.windowCount -= j.windowWeight
	}
	j.isWaiting, j.enteredAt = false, 0
	b.window.findOldest(func(j *job) bool { return j.enteredAt != 0 })
}

func (r *Relay) recordAck(j *job) {
	r.leaveBacklog(j)
	r.backlog.ackCount = fadingValue{r.backlog.ackCount.getValue(r.now, targetAckDelay) + float64(r.getWindowWeight(j)), r.now}
}

func (b *backlog) findOldestWaiting() *job {
	return b.waiting.findOldest(func(j *job) bool { return j.isWaiting })
}

// advanceBacklog follows each event that may have made room in the window.
func (r *Relay) advanceBacklog() {
	for j := r.backlog.findOldestWaiting(); j != nil && r.countExcessJobs() < 0; j = r.backlog.findOldestWaiting() {
		r.leaveBacklog(j)
		j.isAdmitted = true
		r.enterWindow(j)
		r.reviewJob(j)
	}
}

// refuseStoppedBacklog follows the expiry of a request. It gives the waiting jobs back unless the log takes others.
func (r *Relay) refuseStoppedBacklog() {
	for j := r.backlog.findOldestWaiting(); j != nil && !r.IsBacklogMoving(r.now); j = r.backlog.findOldestWaiting() {
		r.denyJob(j, newRefusal(overloadRetryAfterMs, "the log takes no requests"))
	}
}
