package worker

import (
	"errors"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A pull gives a holder the pacer's delay, plus the time for the input at pullBytesPerSecond, before
	// it asks the next. That doubles with each pull, but for an urgent one only once all have been asked.
	pullBytesPerSecond = 25 << 20
	maxPullInterval    = 4 * time.Second
	// Longer intervals end on multiples of pullGridInterval, so that a flood of jobs without inputs causes few wake-ups.
	pullGridInterval = 250 * time.Millisecond
	// inheritedPullCount is the number of such further pulls before an inherited task is declined.
	inheritedPullCount = 3
)

// pullState paces the pulls of a task that lacks its input. It asks one holder at a time.
type pullState struct {
	// timer is nil unless the task is pulling.
	timer *time.Timer
	count int
	// urgent is whether the upload is probably over: the task is inherited, or an extension added it.
	urgent bool
	// trustedBytes is how much had come from the device's owner at the last expiry of timer.
	trustedBytes int
}

func (p *pullState) stop() {
	if p.timer != nil {
		p.timer.Stop()
		*p = pullState{}
	}
}

func (w *worker) startPullsLocked(t *task) {
	if t.pull.timer != nil || !t.isListed {
		return
	}
	var delay time.Duration
	t.pull.urgent = t.inherited || isAddedReplica(t.findReplica(w.publicKey))
	// A relay pushes to an added replica as soon as it learns of the extension.
	if !t.pull.urgent || !t.inherited && t.Relay != nil {
		delay = w.pullPacers[t.getDeviceOwner()].computeDelay(t.pull.urgent)
	}
	t.pull.timer = time.AfterFunc(delay, func() { w.pullInput(t) })
}

// stopPullsLocked learns from the arrival of t's input.
func (w *worker) stopPullsLocked(t *task) {
	switch pacer := &w.pullPacers[t.getDeviceOwner()]; {
	case t.pull.timer == nil:
	case !t.pull.urgent:
		pacer.recordInput(time.Since(t.createdAt))
	case t.pull.count > 0:
		pacer.refundPull()
	}
	t.pull.stop()
}

// listHolders returns the workers that may hold t's input: the relay, then the replicas.
func (w *worker) listHolders(t *task) (holders []*record.Endpoint) {
	if t.Relay != nil && !t.isRelay(w.publicKey) {
		holders = append(holders, t.Relay)
	}
	for index := range t.Replicas {
		if key := t.Replicas[index].TLSKey; key != w.publicKey && !t.isRelay(key) {
			holders = append(holders, &t.Replicas[index])
		}
	}
	return holders
}

// countTrustedBytes returns the bytes in progress from the device and its owner's workers. A rival's
// do not count, since it could send slowly on purpose.
func (t *task) countTrustedBytes() (total int) {
	for _, r := range t.receptions {
		if r.isClaimed() {
			total += len(r.buffer.GetBytes())
		}
	}
	return total
}

func (w *worker) pullInput(t *task) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if t.pull.timer == nil {
		return
	}
	holders := w.listHolders(t)
	repeatCount := max(t.pull.count+1-len(holders), 0)
	pacer, doublingCount := &w.pullPacers[t.getDeviceOwner()], t.pull.count+1
	if t.pull.urgent {
		doublingCount = repeatCount
	}
	interval := pacer.computeDelay(t.pull.urgent) + time.Duration(t.getInputBytes())*time.Second/pullBytesPerSecond
	if interval = min(interval<<min(doublingCount, 8), maxPullInterval); interval >= pullGridInterval {
		interval = interval.Truncate(pullGridInterval) + precisetimer.ComputeAlignedDelay(pullGridInterval)
	}
	t.pull.timer.Reset(interval)
	if trustedBytes := t.countTrustedBytes(); trustedBytes != t.pull.trustedBytes {
		if t.pull.trustedBytes = trustedBytes; trustedBytes > 0 {
			return
		}
	}
	if t.inherited && repeatCount > inheritedPullCount && len(t.receptions) == 0 {
		// The device offers the input again only after a decline.
		t.inherited = false
		w.declineLocked(t)
		return
	}
	t.pull.count++
	if len(holders) == 0 || !t.inherited && !pacer.chargePull(time.Now()) {
		return
	}
	count := t.pull.count
	w.Counters.pulls.Add(1)
	holderIndex := (count - 1) % len(holders)
	w.sender.Pull(holders[holderIndex], t.RequestDigest, func(err error) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if t.pull.count == count && count < len(holders) && (t.pull.urgent && err != nil || errors.Is(err, upload.ErrUnreachable)) {
			t.pull.timer.Reset(0)
		} else if err != nil && t.Relay == nil && interval >= maxPullInterval/2 {
			w.pullFromAnyLocked(t, holders[:min(len(holders), record.VoteQuorum)])
		} else if errors.Is(err, upload.ErrUnknownJob) && interval >= maxPullInterval/2 {
			// A holder whose seat is down learns of no extension, so its turn would waste the whole interval.
			w.pullFromAnyLocked(t, holders[holderIndex+1:min(len(holders), holderIndex+1+record.VoteQuorum)])
		}
	})
}

// pullFromAnyLocked asks holders in turn, until one has the input. Without a relay, a device on a slow link
// uploads to only one replica of the assignment.
func (w *worker) pullFromAnyLocked(t *task, holders []*record.Endpoint) {
	if len(holders) == 0 || t.pull.timer == nil || len(t.receptions) > 0 || !w.pullPacers[t.getDeviceOwner()].chargePull(time.Now()) {
		return
	}
	w.Counters.pulls.Add(1)
	w.sender.Pull(holders[0], t.RequestDigest, func(err error) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if err != nil {
			w.pullFromAnyLocked(t, holders[1:])
		}
	})
}
