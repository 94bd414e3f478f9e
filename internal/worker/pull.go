package worker

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// uploadDelay is how long a replica of the assignment leaves to the device and the relay.
	uploadDelay = 150 * time.Millisecond
	// pullInterval, plus the time for the input at pullBytesPerSecond, is what a holder gets before the
	// next one is asked. It doubles with each pull once every holder has been asked.
	pullInterval       = 30 * time.Millisecond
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
	delay := uploadDelay
	if added := isAddedReplica(t.findReplica(w.publicKey)); t.inherited || added && t.Relay == nil {
		delay = 0
	} else if added {
		delay = pullInterval // The relay pushes as soon as it learns of the extension.
	}
	t.pull.timer = time.AfterFunc(delay, func() { w.pullInput(t) })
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
	interval := pullInterval + time.Duration(t.getInputBytes())*time.Second/pullBytesPerSecond
	t.pull.timer.Reset(min(interval<<min(repeatCount, 8), maxPullInterval))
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
		if err != nil && t.pull.count == count && count < len(holders) {
			t.pull.timer.Reset(0)
		}
	})
}
