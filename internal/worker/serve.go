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
	t := w.tasks[requestDigest]
	if retained := w.retainedTasks[requestDigest]; t == nil || t.input == nil && retained != nil && retained.input != nil {
		t = retained
	}
	if t != nil && t.ended && peerKey != (record.PublicKey{}) && !t.isRelay(w.publicKey) && !t.isRelay(peerKey) {
		if err := w.acceptRelayLocked(t, peerKey); err != nil {
			return err
		}
	}
	var puller *record.Endpoint
	if t != nil && peerKey != (record.PublicKey{}) && (!t.ended || t.isRelay(peerKey)) {
		puller = t.findPeer(peerKey)
	}
	if puller == nil {
		return upload.ErrUnknownJob
	}
	w.recordPullActivityLocked(t)
	p := t.findPush(peerKey)
	// The first pull of any relay returns only as many bytes as its owner's device has sent here.
	isExempt := p == nil && !t.hasServedRelay && t.isInputFromDevice && t.isRelay(peerKey)
	switch {
	case p != nil && p.source != nil:
		return nil
	case t.input == nil || p != nil && p.sentCount >= maxPushesPerReplica || !isExempt && !w.chargePullLocked(t, puller.Worker.Owner):
		return upload.ErrNoInput
	case p == nil:
		p = t.addPush(*puller)
	}
	t.hasServedRelay = t.hasServedRelay || isExempt
	w.startPushLocked(t, p, upload.Push{Input: t.input})
	return nil
}

// acceptRelayLocked makes the worker with peerKey the relay of t, which is retained, or returns the answer to its pull. The seat of
// the device's owner may have given the job to any of its workers.
func (w *worker) acceptRelayLocked(t *task, peerKey record.PublicKey) error {
	latest, puller := w.config.Manifest.GetLatest(), w.relay.Directory.FindByKey(t.getDeviceOwner(), peerKey)
	switch {
	case puller == nil || latest.GetJoinEpoch(t.getDeviceOwner()) > t.epoch: // A successor gets no input of the owner that it has replaced.
		return upload.ErrUnknownJob
	case latest.Epoch < w.seatEpoch:
		return upload.ErrNoRoom // A relay asks again after this answer.
	}
	t.Relay = puller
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
