package client

import (
	"errors"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gives new job IDs to requests that cannot continue the device's chain.

// rebaseTimeout bounds the search for the newest head after a conflict.
const rebaseTimeout = 3 * time.Second

// startRebase handles the oldest unacked job h, whose request is void or archived. The caller holds
// the shard's mutex.
func (d *Device) startRebase(h *Handle) {
	d.state = stateRebasing
	d.setSentCount(0)
	d.shard.cancelDeadline(&d.deadline)
	request, proof, mayHaveRun := h.request, h.voidProof, h.mayHaveRun
	d.shard.startGoroutine(func() {
		err := d.rebaseChain(h, request, proof, mayHaveRun)
		d.shard.lock()
		defer d.shard.unlock()
		if d.state != stateRebasing || len(d.unacked) == 0 {
			return
		}
		if err == nil {
			d.restartSending()
			return
		}
		h.archivedBy = 0
		d.lastRefusal = &hint{kind: deviceprotocol.AnswerRefused, retryAfter: defaultRetryAfter, reason: "cannot continue from the device's head: " + err.Error()}
		d.startBackoff()
	})
}

// rebaseChain signs request and its successors again on the device's head. proof is the ack that voids
// request, or nil if the seats said that they have archived the records in question.
func (d *Device) rebaseChain(h *Handle, request *record.Request, proof *record.Ack, mayHaveRun bool) error {
	c := d.shard.client
	id, sequence := c.manifest.ID(), request.JobID.Sequence
	ctx, cancel := c.withTimeout(c.ctx, rebaseTimeout)
	defer cancel()
	newest, err := c.fetchHead(ctx, d.identity, d.id)
	ownDigest, archived := id.Hash(request), false
	switch {
	case proof != nil:
		newest.raiseTo(head{proof.Record.Request.JobID.Sequence, id.Hash(&proof.Record.Request)})
	case err != nil:
		return err
	case newest.sequence+1 < sequence || newest == head{sequence - 1, request.PreviousDigest}:
		return errors.New("the seats report a head that this request continues")
	default:
		// Only the head's digest is left. A request below the head may be in the archive if a seat had it
		// before this process began. Any other request runs, even at the risk of running twice.
		archived = newest.sequence > sequence && mayHaveRun
	}
	err = d.changeOutbox(nil, func(stored *outbox) error {
		archived = archived || proof == nil && stored.leadsTo(id, ownDigest, newest)
		if stored.head.raiseTo(newest); !archived {
			stored.rebaseRequests(id, ownDigest, newest)
		}
		return nil
	})
	if err == nil && archived {
		d.shard.lock()
		defer d.shard.unlock()
		if h.endJob(nil, ErrArchived); len(d.unacked) > 0 && d.unacked[0] == h {
			d.advanceOutbox()
		}
	}
	return err
}
