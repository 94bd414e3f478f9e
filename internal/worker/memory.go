package worker

import (
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/quota"
)

// This file decides who gets input memory when it is short.

// maxUnchargedBytes bounds worker.unchargedBytes, but for one input.
const maxUnchargedBytes = 64 << 20

// followInputLimitLocked divides the memory for the largest input of the newest known epoch.
func (w *worker) followInputLimitLocked() {
	kernels := w.config.Manifest.GetLatest().ListKernels()
	for index := range kernels {
		w.memory.RaiseMaxInputBytes(int64(kernels[index].MaxInputBytes))
	}
}

// releaseBufferLocked drops the worker's reference. No peer can prolong another: the caller has interrupted the
// read and canceled the run, and a write has a copy. So the charge ends at once, unless too much awaits such references.
func (w *worker) releaseBufferLocked(buffer *upload.Buffer, account quota.Account, byteCount int) {
	staysCharged := w.unchargedBytes >= maxUnchargedBytes
	isFree := buffer.ReleaseOrNotify(func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if staysCharged {
			w.memory.Release(account, byteCount)
		} else {
			w.unchargedBytes -= int64(byteCount)
		}
	})
	if isFree || !staysCharged {
		w.memory.Release(account, byteCount)
	}
	if !isFree && !staysCharged {
		w.unchargedBytes += int64(byteCount)
	}
}

// acquireMemoryLocked charges byteCount to account, and evicts inputs that no run needs to make it fit.
// An anonymous sender evicts only those of ended jobs, and nobody evicts from the reserve of another.
func (w *worker) acquireMemoryLocked(account quota.Account, byteCount int) bool {
	if w.followInputLimitLocked(); w.memory.Acquire(account, byteCount) {
		return true
	}
	for t := range w.evictable {
		if account == quota.Anonymous && !t.ended || t.getAccount() != account && !w.memory.ExceedsReserve(t.getAccount()) {
			continue
		}
		if w.dropInputLocked(t); w.memory.Acquire(account, byteCount) {
			return true
		}
	}
	return false
}

// claimMemoryLocked is acquireMemoryLocked for a charge that only the owner of account can cause. It also preempts.
func (w *worker) claimMemoryLocked(account quota.Account, byteCount int) bool {
	if w.acquireMemoryLocked(account, byteCount) {
		return true
	}
	for w.preemptUnclaimedLocked(account) || w.preemptOwnerLocked(account, byteCount) {
		if w.memory.Acquire(account, byteCount) {
			return true
		}
	}
	return w.memory.AcquireGuaranteed(account, byteCount)
}

// isClaimed reports whether the sender of r belongs to the job's owner. A rival can cause any other transfer: it can
// make an honest worker forward the rival's input, and then stall that.
func (r *reception) isClaimed() bool { return r.sender.account == r.task.getAccount() }

// preemptUnclaimedLocked ends a transfer that is not claimed, and whose memory claimant can use. Anonymous ones go
// first, and then the oldest. It reports whether there was one.
func (w *worker) preemptUnclaimedLocked(claimant quota.Account) bool {
	var victim *reception
	for _, r := range w.receptions {
		switch {
		case r.isClaimed() || r.sender.account != claimant && !w.memory.ExceedsReserve(r.sender.account):
		case r.sender.account == quota.Anonymous:
			w.finishReceptionLocked(r, upload.ErrNoRoom)
			return true
		case victim == nil || r.offeredAt.Before(victim.offeredAt):
			victim = r
		}
	}
	if victim != nil {
		w.finishReceptionLocked(victim, upload.ErrNoRoom)
	}
	return victim != nil
}

// preemptOwnerLocked frees and declines the newest task of the owner that most exceeds claimant, and reports whether
// there was one. It spares a relay's verified input, which may be the only copy.
func (w *worker) preemptOwnerLocked(claimant quota.Account, byteCount int) bool {
	var victim *task
	var maxExcessBytes int64
	for _, t := range w.tasks {
		excessBytes := w.memory.ComputeExcessBytes(t.getAccount(), claimant, byteCount)
		if excessBytes <= 0 || (t.input == nil || t.isRelay(w.publicKey)) && !slices.ContainsFunc(t.receptions, (*reception).isClaimed) {
			continue
		}
		if victim == nil || cmp.Or(cmp.Compare(excessBytes, maxExcessBytes), cmp.Compare(t.assignedAt, victim.assignedAt)) > 0 {
			victim, maxExcessBytes = t, excessBytes
		}
	}
	if victim != nil {
		w.finishReceptionsLocked(victim, upload.ErrNoRoom)
		w.stopRunLocked(victim)
		w.dropInputLocked(victim)
		w.declineLocked(victim)
	}
	return victim != nil
}
