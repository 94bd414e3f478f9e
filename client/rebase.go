package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gives new job IDs to requests that cannot continue the device's chain.

// rebaseTimeout bounds the search for the newest head after a conflict.
const rebaseTimeout = 3 * time.Second

// startRebase handles the oldest unacked job h, whose request is void, archived or behind a gap. The caller holds
// the shard's mutex.
func (d *Device) startRebase(h *Handle) {
	d.state = stateRebasing
	d.setSentCount(0)
	d.shard.cancelDeadline(&d.deadline)
	cause := rebaseCause{h.request, h.voidProof, h.isArchived(), h.mayHaveRun, h.unsentSinceMs}
	h.gapBy = 0
	d.shard.startGoroutine(func() {
		err := d.rebaseChain(h, cause)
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

// rebaseCause is why request gets no ack. Without a proof or isArchived, a quorum has reported a gap before it.
type rebaseCause struct {
	request *record.Request
	// proof is the ack that voids request, or nil.
	proof                  *record.Ack
	isArchived, mayHaveRun bool
	unsentSinceMs          uint64
}

// fetchRebaseHead returns the device's head, if that is consistent with cause. It sets cause.mayHaveRun if the
// seats have pruned requests that are newer than the job's marker.
func (d *Device) fetchRebaseHead(cause *rebaseCause) (head, error) {
	c := d.shard.client
	releaseSlot := c.acquireHeadPollSlot(c.ctx)
	ctx, cancel := c.withTimeout(c.ctx, rebaseTimeout)
	defer cancel()
	newest, heads, err := c.fetchHead(ctx, d.identity, d.id)
	releaseSlot(err == nil)
	cause.mayHaveRun = cause.mayHaveRun || cause.unsentSinceMs != 0 && hasPrunedSince(heads, cause.unsentSinceMs)
	switch previous := (head{cause.request.JobID.Sequence - 1, cause.request.PreviousDigest}); {
	case cause.proof != nil:
		newest.raiseTo(head{cause.proof.Record.Request.JobID.Sequence, c.manifest.ID().Hash(&cause.proof.Record.Request)})
	case err != nil:
		return newest, err
	case cause.isArchived && (newest.sequence < previous.sequence || newest == previous), !cause.isArchived && newest.sequence >= previous.sequence:
		return newest, errors.New("the seats report a head that this request continues")
	}
	return newest, nil
}

// rebaseChain signs the request of h and its successors again on the device's head, unless it may have run.
func (d *Device) rebaseChain(h *Handle, cause rebaseCause) error {
	newest, err := d.fetchRebaseHead(&cause)
	if err != nil {
		return err
	}
	id, archived, isUncertain := d.shard.client.manifest.ID(), false, false
	err = d.changeOutbox(nil, func(stored *outbox) error {
		stored.head.raiseTo(newest)
		stored.markLogged(id, nil)
		index, sequence := stored.findRequest(cause.request), cause.request.JobID.Sequence
		// Of archived requests only the head's digest is left. One below the head may be among them if a seat
		// had it before this process began.
		archived = index >= 0 && cause.proof == nil && cause.isArchived && (stored.entries[index].isLogged || newest.sequence > sequence && cause.mayHaveRun)
		switch isGap := cause.proof == nil && !cause.isArchived; {
		case archived:
			entry := &stored.entries[index]
			isUncertain = entry.isUncertain || !entry.isLogged
			entry.isLogged, entry.isUncertain = true, isUncertain
		case index < 0: // Another process has moved the request.
		case isGap && stored.head.sequence+1 >= sequence:
			return fmt.Errorf("the seats expect sequence %d, but sequence %d is proven", newest.sequence+1, stored.head.sequence)
		default:
			stored.rebaseRequests(id, index, d.isDroppedIfVoid)
		}
		return nil
	})
	if err == nil && archived {
		d.shard.lock()
		defer d.shard.unlock()
		failure := ErrArchived
		if isUncertain {
			failure = errMayHaveRun
		}
		if h.endJob(nil, failure); len(d.unacked) > 0 && d.unacked[0] == h {
			d.advanceOutbox()
		}
	}
	return err
}

// isDroppedIfVoid reports whether entry may not get another ID. One without an input cannot run, and may be a
// finished job in an old copy of the state. The caller holds outboxLock.
func (d *Device) isDroppedIfVoid(entry outboxEntry) bool {
	if entry.pinned || d.directory == nil || !d.directory.isInputAbsent(entry.localID) {
		return entry.pinned
	}
	hasFirstSender, err := d.directory.isLocked(entry.localID, firstSenderByte)
	return err == nil && !hasFirstSender
}
