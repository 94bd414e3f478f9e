package worker

import (
	"errors"
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file selects the replicas from which a relay pulls the input of a retained task. It takes a second transfer only
// if the first is too slow, since they may share the relay's link.

const (
	// reviewTicks is the interval over which rates are measured. It is below maxIdleTicks, so the replicas still hold the input.
	reviewTicks = 4
	// raceBackoffTicks follow each interval with two transfers, which bounds the duplicate bytes on a slow link.
	raceBackoffTicks = 4 * reviewTicks
	// At the first review a transfer is slow if it will end after firstDeadlineTicks, since the other replicas may not
	// hold the input for a later one.
	firstDeadlineTicks = maxRetentionTicks / 3
	// lastRaceTick is the last review at which all other replicas hold the input, so a waiting transfer counts as slow then.
	lastRaceTick = (baseRetentionTicks/reviewTicks - 1) * reviewTicks
)

type retainedPull struct {
	// holders are the replicas that have not refused, in the order of the next pulls.
	holders   []*record.Endpoint
	pullCount int
	// lastPullTick is retention.tickCount at the last pull, which went to lastHolderKey.
	lastPullTick  int
	lastHolderKey record.PublicKey
	// nextRaceTick is the earliest retention.tickCount for a second transfer.
	nextRaceTick int
	// The rest is from the last review: its verdict, the transfer that it kept with its bytes, and countPulledBytesLocked.
	isSlow        bool
	selected      *reception
	selectedBytes int
	pulledBytes   [record.OwnerCount]int
}

func (w *worker) startRetainedPullLocked(t *task) {
	t.retention.retainedPull = retainedPull{holders: w.listHolders(t), pulledBytes: w.countPulledBytesLocked()}
	w.pullRetainedInputLocked(t)
}

// countPulledBytesLocked returns the bytes of all complete and open transfers to retained tasks, by the sender's owner.
func (w *worker) countPulledBytesLocked() [record.OwnerCount]int {
	byteCounts := w.pulledBytes
	for _, r := range w.receptions {
		if r.task.ended {
			byteCounts[r.sender.account] += len(r.buffer.GetBytes())
		}
	}
	return byteCounts
}

// finishRetainedPullLocked frees t, whose input has come from the replica with peerKey.
func (w *worker) finishRetainedPullLocked(t *task, peerKey record.PublicKey) {
	w.pulledBytes[t.findPeer(peerKey).Worker.Owner] += t.getInputBytes()
	w.queueArrivalLocked(t)
	w.freeTaskLocked(t)
}

// needsTransfer reports whether the relay of t, which is retained, accepts another offer.
func (t *task) needsTransfer() bool {
	return len(t.receptions) == 0 || len(t.receptions) == 1 && t.retention.isSlow
}

func (w *worker) advanceRetainedPullLocked(t *task) {
	isReviewDue := t.retention.tickCount%reviewTicks == 0
	if isReviewDue {
		w.reviewTransfersLocked(t)
	}
	if t.needsTransfer() && (isReviewDue || t.retention.pullCount < len(t.Replicas)) {
		w.pullRetainedInputLocked(t)
	}
}

// reviewTransfersLocked ends all transfers but the one that will complete first, and decides whether that is too slow.
func (w *worker) reviewTransfersLocked(t *task) {
	state, pulledBytes := &t.retention, w.countPulledBytesLocked()
	var selected *reception
	var movedBytes, senderBytes int
	minIntervalCount := math.Inf(1)
	for _, r := range t.receptions {
		newBytes := len(r.buffer.GetBytes())
		missingBytes := t.getInputBytes() - newBytes
		if r == state.selected {
			newBytes -= state.selectedBytes
		}
		movedBytes += newBytes
		senderBytes += pulledBytes[r.sender.account] - state.pulledBytes[r.sender.account]
		if intervalCount := float64(max(missingBytes, 1)) / float64(newBytes); intervalCount <= minIntervalCount {
			selected, minIntervalCount = r, intervalCount
		}
	}
	isRestarted := selected != nil && state.selected != nil && selected != state.selected && selected.sender == state.selected.sender
	if state.isSlow, state.selected, state.pulledBytes = false, selected, pulledBytes; selected == nil {
		return
	}
	for _, r := range slices.Clone(t.receptions) {
		if r != selected {
			w.finishReceptionLocked(r, upload.ErrSuperseded)
			state.nextRaceTick = state.tickCount + raceBackoffTicks
		}
	}
	// A transfer may wait behind its sender's other ones, for half of the time that was left at the pull.
	remainingTicks := maxRetentionTicks - state.tickCount
	if state.tickCount-state.lastPullTick < remainingTicks && state.tickCount != lastRaceTick {
		movedBytes = max(movedBytes, senderBytes)
	}
	state.selectedBytes = len(selected.buffer.GetBytes())
	if state.tickCount == reviewTicks {
		remainingTicks = firstDeadlineTicks - state.tickCount
	}
	expectedBytes := movedBytes * remainingTicks / reviewTicks
	state.isSlow = state.tickCount >= state.nextRaceTick && (isRestarted || expectedBytes < t.getInputBytes()-state.selectedBytes)
}

// pullRetainedInputLocked asks the next holder that is not sending, and goes on to the others while they refuse.
func (w *worker) pullRetainedInputLocked(t *task) {
	state := &t.retention
	index := slices.IndexFunc(state.holders, func(holder *record.Endpoint) bool {
		return !slices.ContainsFunc(t.receptions, func(r *reception) bool { return r.offer.PeerKey == holder.TLSKey })
	})
	if index < 0 {
		return
	}
	holder := state.holders[index]
	state.holders = append(slices.Delete(state.holders, index, index+1), holder)
	state.pullCount, state.lastPullTick, state.lastHolderKey = state.pullCount+1, state.tickCount, holder.TLSKey
	w.Counters.pulls.Add(1)
	w.sender.Pull(holder, t.RequestDigest, func(err error) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		isRefused := errors.Is(err, upload.ErrUnknownJob) || errors.Is(err, upload.ErrNoInput)
		// An earlier refusal may come from a replica that has not yet learned of a replaced relay.
		if isRefused && state.tickCount >= reviewTicks {
			state.holders = slices.DeleteFunc(state.holders, func(other *record.Endpoint) bool { return other == holder })
		} else if err == nil || state.pullCount >= len(t.Replicas) {
			return
		}
		if w.retainedTasks[t.RequestDigest] == t && t.needsTransfer() {
			w.pullRetainedInputLocked(t)
		}
	})
}

// findReceivingTaskLocked returns the task that may take offer, or nil. A second transfer to a retained task must
// answer the last pull, so that no replica can exclude the others with its offers.
func (w *worker) findReceivingTaskLocked(offer *upload.Offer) *task {
	t := w.retainedTasks[offer.RequestDigest]
	if t != nil && t.isRelay(w.publicKey) && t.findReplica(offer.PeerKey) >= 0 &&
		(len(t.receptions) == 0 || t.needsTransfer() && offer.PeerKey == t.retention.lastHolderKey) {
		return t
	}
	return w.tasks[offer.RequestDigest]
}
