package worker

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxPushesPerReplica bounds what one replica can make a worker send for one job.
	maxPushesPerReplica = 4
	// The pulls of one owner's workers, for one owner's jobs, get pullBurstBytes at once, which restores the
	// inputs of a restarted worker, and then servedBytesPerSecond. A Byzantine owner can exhaust only
	// the budgets of its own workers or of its own jobs.
	pullBurstBytes       = 64 << 20
	servedBytesPerSecond = 2 << 20
)

// HandlePull implements upload.Handler.
func (w *worker) HandlePull(requestDigest record.Digest, peerKey record.PublicKey) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t, index := w.tasks[requestDigest], -1
	if t != nil && peerKey != (record.PublicKey{}) {
		index = t.findReplica(peerKey)
	}
	if index < 0 {
		return upload.ErrUnknownJob
	}
	p := t.findPush(peerKey)
	switch {
	case p != nil && p.source != nil || p == nil && !t.deferredUntil.IsZero():
		return nil
	case t.input == nil || p != nil && p.sentCount >= maxPushesPerReplica || !w.chargePullLocked(t, t.Replicas[index].Worker.Owner):
		return upload.ErrNoInput
	case p == nil:
		p = t.addPush(t.Replicas[index])
	}
	w.startPushLocked(t, p, upload.Push{Input: t.input})
	return nil
}

// chargePullLocked reports whether the budget of puller covers t's input.
func (w *worker) chargePullLocked(t *task, puller record.Owner) bool {
	budget := &w.pullBudgets[t.getDeviceOwner()][puller]
	if *budget == nil {
		*budget = rate.NewLimiter(servedBytesPerSecond, pullBurstBytes)
	}
	return (*budget).AllowN(time.Now(), min(t.getInputBytes(), pullBurstBytes))
}
