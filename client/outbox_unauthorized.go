package client

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// This file keeps the jobs of a device that is not enrolled. ErrUnauthorized ends a handle, but not its job.
// The methods are called with the shard's mutex held.

// failUnauthorized follows a quorum's denial of the oldest unacked request. The requests stay, under new
// handles, because a seat may yet log them.
func (d *Device) failUnauthorized() {
	s, err := d.shard, d.describeUnauthorized()
	d.state, d.sentLimit = stateUnauthorized, 1
	d.stopSending()
	s.scheduleDeadline(&d.deadline, addJitter(maxRetryDelay))
	if len(d.unacked) > 0 && d.unacked[0].isRecentlySent() {
		d.unacked[0].sentAt = time.Now() // It has not run yet. A copy in transit may still run, so sentAt is not cleared.
	}
	for index, h := range d.unacked {
		switch {
		case h.ack != nil || h.ended:
		case h.report != nil:
			h.emitEvent(Event{Kind: EventError, Err: err}) // Only its proxy ends.
		case h.isAwaited:
			d.unacked[index] = h.replaceHandle(err)
		}
	}
}

// replaceHandle ends h with err, and returns a handle that continues its job.
func (h *Handle) replaceHandle(err error) *Handle {
	d := h.device
	next := d.newHandle(h.request, h.input, nil)
	next.localID, next.digest, next.queuedAt, next.firstEpoch = h.localID, h.digest, h.queuedAt, h.firstEpoch
	next.pinned, next.resumed, next.isProxy, next.isStored, next.hasKernelVersion = h.pinned, true, h.isProxy, h.isStored, h.hasKernelVersion
	next.applied, next.needsSeat, next.refusalReported, next.sentAt = h.applied, h.needsSeat, true, h.sentAt
	h.endJob(nil, err)
	d.openCount++
	d.addResumed(next)
	return next
}

// addResumed keeps h for Resume, unless another process owns the job.
func (d *Device) addResumed(h *Handle) {
	if h.isProxy && !h.isStored {
		return
	}
	if len(d.resumed) == cap(d.resumed) {
		d.dropUnauthorizedHandles()
	}
	d.resumed = append(d.resumed, h)
}

func (d *Device) dropUnauthorizedHandles() {
	d.resumed = slices.DeleteFunc(d.resumed, func(h *Handle) bool { return errors.Is(h.err, ErrUnauthorized) })
}

// awaitHandles gives handles a caller, who gets ErrUnauthorized only from denials that arrive after this call.
func (d *Device) awaitHandles(handles ...*Handle) {
	for _, h := range handles {
		h.isAwaited, h.unauthorizedBy = true, 0
	}
	if len(d.unacked) > 0 && (d.state == stateUnauthorized || d.state == stateSending && d.attempt.unauthorizedBy != 0) {
		d.restartSending()
	}
}

func (d *Device) describeUnauthorized() error {
	return fmt.Errorf("%w: device %s is not enrolled with key %s, or is revoked", ErrUnauthorized, d.formatName(), d.identity.GetPublicKey())
}
