package worker

import (
	"errors"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A replica of the assignment leaves the device and the relay uploadDelayFactor times the usual wait
	// for an input, within these bounds. The delay doubles with each pull: the input is usually just
	// late, and pulls would add to the overload behind that.
	minUploadDelay    = 150 * time.Millisecond
	maxUploadDelay    = time.Second
	uploadDelayFactor = 3
	// inputWaitWeight is the reciprocal of one input's weight in the usual wait.
	inputWaitWeight = 4
	// An urgent pull gives a holder the usual wait or minPullInterval, plus the time for the input at
	// pullBytesPerSecond, before it asks the next. That doubles with each pull once all have been asked.
	minPullInterval    = 30 * time.Millisecond
	pullBytesPerSecond = 25 << 20
	maxPullInterval    = 4 * time.Second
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
	if t.pull.timer != nil {
		return
	}
	var delay time.Duration
	if t.pull.urgent = t.inherited || isAddedReplica(t.findReplica(w.publicKey)); !t.pull.urgent {
		delay = w.computeUploadDelayLocked(t)
	} else if !t.inherited && t.Relay != nil {
		delay = w.computePullIntervalLocked(t) // The relay pushes as soon as it learns of the extension.
	}
	t.pull.timer = time.AfterFunc(delay, func() { w.pullInput(t) })
}

func (w *worker) computeUploadDelayLocked(t *task) time.Duration {
	return min(max(uploadDelayFactor*w.inputWaits[t.getDeviceOwner()], minUploadDelay), maxUploadDelay)
}

func (w *worker) computePullIntervalLocked(t *task) time.Duration {
	return max(w.inputWaits[t.getDeviceOwner()], minPullInterval)
}

// stopPullsLocked learns from the arrival of t's input.
func (w *worker) stopPullsLocked(t *task) {
	if t.pull.timer != nil && !t.pull.urgent {
		usual := &w.inputWaits[t.getDeviceOwner()]
		*usual += (min(time.Since(t.createdAt), maxUploadDelay) - *usual) / inputWaitWeight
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
		if r.sender.account == t.getAccount() {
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
	interval, doublingCount := w.computeUploadDelayLocked(t), t.pull.count+1
	if t.pull.urgent {
		interval, doublingCount = w.computePullIntervalLocked(t), repeatCount
	}
	interval += time.Duration(t.getInputBytes()) * time.Second / pullBytesPerSecond
	t.pull.timer.Reset(min(interval<<min(doublingCount, 8), maxPullInterval))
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
	if len(holders) == 0 {
		return
	}
	count := t.pull.count
	w.Counters.pulls.Add(1)
	w.node.Pull(holders[(count-1)%len(holders)], t.RequestDigest, func(err error) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if t.pull.count == count && count < len(holders) && (t.pull.urgent && err != nil || errors.Is(err, upload.ErrUnreachable)) {
			t.pull.timer.Reset(0)
		}
	})
}
