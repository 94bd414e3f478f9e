package outbox

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// This file bounds the part of Outbox.sendMemory that unacked jobs take. The SDK keeps such a job's input for as long as the seats
// refuse it or an earlier job of its device, as while its kernel has too few workers. An acked job ends by its deadline.

// The unacked jobs of one device, and those of one kernel, get these percentages of Outbox.sendMemoryBytes.
const deviceMemoryPercent, kernelMemoryPercent = 50, 75

type kernelKey struct {
	name    string
	version uint16
}

// memoryBudget admits a job that exceeds limitBytes alone.
type memoryBudget struct {
	memory     *semaphore.Weighted
	limitBytes int64
}

func newMemoryBudget(limitBytes int64) *memoryBudget {
	return &memoryBudget{semaphore.NewWeighted(limitBytes), limitBytes}
}

func (b *memoryBudget) acquire(ctx context.Context, byteCount int64, waits bool) bool {
	if byteCount = min(byteCount, b.limitBytes); waits {
		return b.memory.Acquire(ctx, byteCount) == nil
	}
	return b.memory.TryAcquire(byteCount)
}

func (b *memoryBudget) release(byteCount int64) { b.memory.Release(min(byteCount, b.limitBytes)) }

// unackedReservation holds byteCount of kernelBudget, and of its device's budget.
type unackedReservation struct {
	kernelBudget *memoryBudget
	byteCount    int64
}

// reserveMemory takes byteCount from both budgets and from Outbox.sendMemory, or from none.
func (j *Job) reserveMemory(kernel kernelKey, byteCount int64, waits bool) bool {
	o := j.device.outbox
	stored, isKnown := o.kernelBudgets.Load(kernel)
	if !isKnown {
		stored, _ = o.kernelBudgets.LoadOrStore(kernel, newMemoryBudget(o.sendMemoryBytes*kernelMemoryPercent/100))
	}
	kernelBudget := stored.(*memoryBudget)
	budgets := [...]*memoryBudget{j.device.unackedMemory, kernelBudget, {o.sendMemory, o.sendMemoryBytes}}
	for index, budget := range budgets {
		if !budget.acquire(o.ctx, byteCount, waits) {
			for _, acquired := range budgets[:index] {
				acquired.release(byteCount)
			}
			return false
		}
	}
	j.unackedReservation.Store(&unackedReservation{kernelBudget, byteCount})
	return true
}

// releaseUnackedMemory leaves the job's part of Outbox.sendMemory. Further calls do nothing.
func (j *Job) releaseUnackedMemory() {
	if reservation := j.unackedReservation.Swap(nil); reservation != nil {
		j.device.unackedMemory.release(reservation.byteCount)
		reservation.kernelBudget.release(reservation.byteCount)
	}
}
