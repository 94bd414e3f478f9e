package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gives new job IDs to requests that cannot continue the device's chain.

const (
	// rebaseTimeout bounds the first search for the newest head after a conflict, and maxRebaseTimeout a repeated one.
	rebaseTimeout    = 3 * time.Second
	maxRebaseTimeout = 4 * rebaseTimeout
)

// startRebase handles the oldest unacked job h, whose request is void, archived or behind a gap. The caller holds
// the shard's mutex.
func (d *Device) startRebase(h *Handle) {
	d.state = stateRebasing
	d.setSentCount(0)
	d.shard.cancelDeadline(&d.deadline)
	cause := rebaseCause{request: h.request, proof: h.voidProof, isArchived: h.isArchived(), mayHaveRun: h.mayHaveRun}
	h.gapBy = 0
	d.shard.startGoroutine(func() {
		err := d.rebaseChain(h, cause)
		d.shard.lock()
		defer d.shard.unlock()
		if d.lastRefusal == refusalOfSearch {
			d.lastRefusal = nil
		}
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
	// hasWaited is false for a job that this process has queued, and that the seats have answered without a pause. isNew
	// is true if it was also queued within the time that a connection takes.
	hasWaited, isNew bool
}

// recordWait completes cause after the head poll, which is part of the wait of h. It sets mayHaveRun if the seats
// have pruned requests that are newer than the job's marker. It takes the shard's mutex.
func (c *rebaseCause) recordWait(h *Handle, heads []statedHead) {
	h.device.shard.mutex.Lock()
	defer h.device.shard.mutex.Unlock()
	h.recordOfflineWait()
	c.hasWaited = h.resumed && h.queuedAtMs != 0 || c.mayHaveRun || h.unsentSinceMs != 0
	c.isNew = !c.hasWaited && !h.exceedsConnectTime(h.queuedAtMs)
	c.mayHaveRun = c.mayHaveRun || h.unsentSinceMs != 0 && hasPrunedSince(heads, h.unsentSinceMs)
}

// pollHeadInWindow repeats a poll that no seat has answered in time, with a longer timeout, if isRepeated. After a
// proven conflict the device would otherwise advance by one ID, and add another conflict's proof to a full link.
func (d *Device) pollHeadInWindow(isRepeated bool) (newest head, heads []statedHead, err error) {
	c := d.shard.client
	for timeout := rebaseTimeout; ; timeout *= 2 {
		releaseSlot := c.acquireHeadPollSlot(c.ctx)
		ctx, cancel := c.withTimeout(c.ctx, timeout)
		newest, heads, err = c.fetchHead(ctx, d.identity, d.id)
		isUnanswered := err != nil && len(heads) == 0 && ctx.Err() != nil
		cancel()
		if releaseSlot(err == nil); !isRepeated || !isUnanswered || timeout >= maxRebaseTimeout {
			return newest, heads, err
		}
	}
}

// fetchRebaseHead returns the device's head, if that is consistent with cause, and the seats' answers.
func (d *Device) fetchRebaseHead(cause *rebaseCause) (head, []statedHead, error) {
	c := d.shard.client
	newest, heads, err := d.pollHeadInWindow(cause.proof != nil)
	switch previous := (head{cause.request.JobID.Sequence - 1, cause.request.PreviousDigest}); {
	case cause.proof != nil:
		newest.raiseTo(head{cause.proof.Record.Request.JobID.Sequence, c.manifest.ID().Hash(&cause.proof.Record.Request)})
	case err != nil:
		return newest, heads, err
	case cause.isArchived && (newest.sequence < previous.sequence || newest == previous), !cause.isArchived && newest.sequence >= previous.sequence:
		return newest, heads, errors.New("the seats report a head that this request continues")
	}
	return newest, heads, nil
}

// mayBeArchived reports whether the request may be among the archived ones, of which only the head's digest is left. One
// below the head may be if a seat had it before this process began.
func (c *rebaseCause) mayBeArchived(newest head) bool {
	return c.proof == nil && c.isArchived && c.mayHaveRun && newest.sequence > c.request.JobID.Sequence
}

// rebaseChain signs the request of h and its successors again on the device's head, unless it has run or may have.
func (d *Device) rebaseChain(h *Handle, cause rebaseCause) error {
	newest, heads, err := d.fetchRebaseHead(&cause)
	var earlier earlierRun
	if cause.recordWait(h, heads); err == nil && d.directory != nil && !cause.mayBeArchived(newest) {
		earlier, err = d.findEarlierRun(&cause, newest, heads)
	}
	if err != nil {
		return err
	}
	var failure error
	err = d.changeOutbox(func(stored *outbox) (err error) {
		failure, err = d.rebaseOutbox(stored, &cause, newest, earlier)
		return err
	})
	if err == nil && failure != nil {
		d.shard.lock()
		defer d.shard.unlock()
		if h.endJob(nil, failure); len(d.unacked) > 0 && d.unacked[0] == h {
			d.advanceOutbox()
		}
	}
	return err
}

// rebaseOutbox changes stored for rebaseChain. Unless failure is nil, the job of cause.request must end with it.
func (d *Device) rebaseOutbox(stored *outbox, cause *rebaseCause, newest head, earlier earlierRun) (failure, err error) {
	id := d.shard.client.manifest.ID()
	stored.head.raiseTo(newest)
	stored.markLogged(id, nil)
	index, sequence := stored.findRequest(cause.request), cause.request.JobID.Sequence
	if index < 0 {
		return nil, nil // Another process has moved the request.
	}
	switch entry := &stored.entries[index]; {
	case cause.proof == nil && cause.isArchived && entry.isLogged && !entry.isUncertain:
		return ErrArchived, nil
	case entry.isLogged && entry.isUncertain, cause.mayBeArchived(newest):
		entry.isLogged, entry.isUncertain = true, true
		return errMayHaveRun, nil
	case earlier.request != nil:
		if !stored.adoptRequest(id, index, earlier.request, d.isDroppedIfVoid) {
			return nil, errors.New("the job of an earlier run has left the outbox during the search")
		}
	case earlier.uncertainty != nil && d.isDroppedIfVoid(*entry):
		stored.removeEntry(entry.localID) // The search was for a successor, which gets a rebase of its own.
	case earlier.uncertainty != nil:
		entry.isLogged, entry.isUncertain = true, true
		return earlier.uncertainty, nil
	case cause.proof == nil && !cause.isArchived && stored.head.sequence+1 >= sequence:
		return nil, fmt.Errorf("the seats expect sequence %d, but sequence %d is proven", newest.sequence+1, stored.head.sequence)
	default:
		stored.rebaseRequests(id, index, d.isDroppedIfVoid)
	}
	return nil, nil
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
