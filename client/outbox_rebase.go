package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gives new job IDs to requests that cannot continue the device's chain.

const (
	// rebaseTimeout bounds the first search for the newest head after a conflict, and maxRebaseTimeout a repeated one.
	rebaseTimeout    = 3 * time.Second
	maxRebaseTimeout = 4 * rebaseTimeout
	// relayFallbackTime covers the refusals or the stall of a relay, after which a request goes to the seats.
	relayFallbackTime = 10 * time.Second
)

// recordSubmission precedes each transmission of an unacked request. The caller holds the shard's mutex.
func (h *Handle) recordSubmission() {
	if h.device.shard.stats.Submissions++; h.sentAt.IsZero() {
		h.sentAt = time.Now()
	}
}

// isRecentlySent reports whether a denial that arrives now shows that the request of h has not run since h.sentAt.
func (h *Handle) isRecentlySent() bool {
	newJobTime := h.device.shard.client.getNewJobTime()
	if h.pinned {
		newJobTime += relayFallbackTime // A gateway sends each device's first job without its head, so an archived ID is common.
	}
	return time.Since(h.sentAt) < newJobTime
}

// startRebase handles the oldest unacked job h, whose request is void, archived or behind a gap. The caller holds
// the shard's mutex.
func (d *Device) startRebase(h *Handle) {
	d.state = stateRebasing
	d.stopSending()
	if h.isArchived() && h.isRecentlySent() {
		h.sentAt = time.Time{} // The ID was archived before this request could run.
	}
	cause := rebaseCause{request: h.request, proof: h.voidProof, isArchived: h.isArchived(), sentAt: h.sentAt}
	h.gapBy = 0
	d.shard.startGoroutine(func() {
		err := d.rebaseChain(h, cause)
		d.shard.lock()
		defer d.shard.unlock()
		if d.state != stateRebasing || len(d.unacked) == 0 {
			return
		}
		if d.lastRefusal = nil; err == nil {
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
	proof      *record.Ack
	isArchived bool
	sentAt     time.Time
}

// mayHaveRun reports whether the archived request of the ID may be cause.request. If the ID is that of newest, the digest tells.
func (cause *rebaseCause) mayHaveRun(newest head, heads []statedHead) bool {
	return cause.proof == nil && cause.isArchived && newest.sequence > cause.request.JobID.Sequence &&
		!cause.sentAt.IsZero() && mayHavePrunedSince(heads, cause.sentAt)
}

// pollHeadInWindow repeats a poll that no seat has answered in time, with a longer timeout, if isRepeated. After a
// proven conflict the device would otherwise advance by one ID, and add another conflict's proof to a full link.
func (d *Device) pollHeadInWindow(isRepeated bool) (newest head, heads []statedHead, err error) {
	c := d.shard.client
	for timeout := rebaseTimeout; ; timeout *= 2 {
		releaseSlot := c.acquireReadWindow(c.ctx, record.OwnerCount*proofBytes)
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

// rebaseChain signs the request of h and its successors again on the device's head, except for those that have run or may have.
func (d *Device) rebaseChain(h *Handle, cause rebaseCause) error {
	newest, heads, err := d.fetchRebaseHead(&cause)
	var runs map[uint64]*earlierRun
	if err == nil && d.directory != nil {
		var snapshot outbox
		err = d.changeOutbox(func(stored *outbox) error {
			snapshot = outbox{head: stored.head, entries: slices.Clone(stored.entries)}
			return nil
		})
		newest.raiseTo(snapshot.head)
		(&outbox{head: newest, entries: snapshot.entries}).markLogged(d.shard.client.manifest.ID(), nil)
		if err == nil {
			runs, err = d.findEarlierRuns(&snapshot, cause.request, newest.sequence, heads)
		}
	}
	if err != nil {
		return err
	}
	var failure error
	err = d.changeOutbox(func(stored *outbox) (err error) {
		failure, err = d.rebaseOutbox(stored, &cause, newest, heads, runs)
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
func (d *Device) rebaseOutbox(stored *outbox, cause *rebaseCause, newest head, heads []statedHead, runs map[uint64]*earlierRun) (failure, err error) {
	id := d.shard.client.manifest.ID()
	stored.head.raiseTo(newest)
	stored.markLogged(id, nil)
	index, sequence := stored.findRequest(cause.request), cause.request.JobID.Sequence
	if index < 0 {
		return nil, nil // Another process has moved the request.
	}
	switch entry := &stored.entries[index]; {
	case entry.uncertainty != nil, d.directory != nil && stored.head != newest:
		// Another process has moved the head beyond the search, or has ended the job.
	case cause.proof == nil && cause.isArchived && entry.isLogged:
		if d.directory == nil && entry.pinned {
			return errOutcomeArchived, nil
		}
		return ErrArchived, nil
	case d.directory == nil && cause.mayHaveRun(stored.head, heads):
		return errMayHaveRun, nil // Its successors may be in the log too, so they keep their IDs until the seats answer them.
	case cause.proof == nil && !cause.isArchived && stored.head.sequence+1 >= sequence:
		return nil, fmt.Errorf("the seats expect sequence %d, but sequence %d is proven", newest.sequence+1, stored.head.sequence)
	default:
		stored.rebaseRequests(id, index, runs, d.isDroppedIfVoid)
	}
	return nil, nil
}

// isDroppedIfVoid reports whether entry may not get another ID. One without an input cannot run, and may be a
// finished job in an old copy of the state. The caller holds outboxLock.
func (d *Device) isDroppedIfVoid(entry outboxEntry) bool {
	if entry.pinned || d.directory == nil || !d.directory.isInputAbsent(entry.localID) {
		return entry.pinned
	}
	d.shard.mutex.Lock()
	defer d.shard.mutex.Unlock()
	h := d.transmissions[entry.localID]
	return h == nil || !h.hasInput()
}
