package mempool

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gives each owner's relays an equal part of the seat's blocks and budget, so that no owner's batches wait behind another's backlog.

const (
	// maxQueuedRelayBatches is about as many batches as the whole port sends before they expire.
	maxQueuedRelayBatches = 1 << 13
	// maxQueuedBatchUnits bounds an owner's queued bytes. It is what the budget covers before they expire.
	maxQueuedBatchUnits = 2 * budget.RequestCapacityUnits
)

// batchQueues is indexed by the relays' owner.
type batchQueues [record.OwnerCount]batchQueue

type batchQueue struct {
	batches []payload.RelayBatch
	// queuedUnits is the price of batches. leadUnits is by how much the owner has been served more than the last one whose turn it was.
	queuedUnits, leadUnits int64
}

func (q *batchQueues) hasBatches() bool { return q.findNext() != nil }

// appendBatches drops what exceeds the limits of its owner.
func (q *batchQueues) appendBatches(batches []payload.RelayBatch) {
	for index := range batches {
		if queue := &q[batches[index].Relay.Owner]; len(queue.batches) < maxQueuedRelayBatches && queue.queuedUnits < maxQueuedBatchUnits {
			queue.batches, queue.queuedUnits = append(queue.batches, batches[index]), queue.queuedUnits+computeMaxUnits(&batches[index])
		}
	}
}

func (q *batchQueues) prependBatches(batches []payload.RelayBatch) {
	var byOwner batchQueues
	byOwner.appendBatches(batches)
	for owner := range q {
		if added := &byOwner[owner]; len(added.batches) > 0 {
			q[owner].batches, q[owner].queuedUnits = slices.Concat(added.batches, q[owner].batches), q[owner].queuedUnits+added.queuedUnits
		}
	}
}

// findNext returns the queue whose turn it is, or nil if all are empty.
func (q *batchQueues) findNext() (next *batchQueue) {
	for owner := range q {
		if queue := &q[owner]; len(queue.batches) > 0 && (next == nil || queue.leadUnits < next.leadUnits) {
			next = queue
		}
	}
	return next
}

// takeBatches removes batches in turn, up to the first that does not fit.
func (q *batchQueues) takeBatches(fits func(codec.Value) bool) (taken []payload.RelayBatch) {
	for next := q.findNext(); next != nil && len(taken) < payload.MaxRelayBatches; next = q.findNext() {
		front := takeFront(&next.batches, 1, fits)
		if len(front) == 0 {
			break
		}
		units, leastUnits := computeMaxUnits(&front[0]), next.leadUnits
		for owner := range q {
			q[owner].leadUnits = max(q[owner].leadUnits-leastUnits, 0)
		}
		next.queuedUnits, next.leadUnits, taken = next.queuedUnits-units, units, append(taken, front[0])
	}
	return taken
}
