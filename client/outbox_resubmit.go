package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

// Resubmit submits job under id, and waits for its ack.
//
// If id is used by a job with the same kernel, parameters, input and reference, the handle is that
// job's; if by other content, the error is a *ConflictError. If id is the device's next unused ID,
// job gets it. A later id gives a *GapError. Other errors are those of Submit and Client.GetJob.
// Without a directory, ErrArchived comes with ErrInconclusive if the request of this call has run, or may have.
// A handle that comes with a *RefusedError ends in one of the same ways.
func (d *Device) Resubmit(ctx context.Context, id record.JobID, job Job) (*Handle, error) {
	c := d.shard.client
	if err := codec.Validate(&id); err != nil || id.Device != d.id || id.Sequence == 0 {
		return nil, fmt.Errorf("%w: the job ID must be %s/SEQUENCE, with a sequence from 1", ErrInvalidJob, d.formatName())
	}
	refusal := c.FetchAmendments(ctx, job)
	m := c.GetManifest()
	request, validationError := job.buildRequest(m, d.id)
	for epoch := m.Epoch; request == nil && epoch > 0; epoch-- {
		request, _ = job.buildRequest(m.FindEpoch(epoch-1), d.id) // The original may be that old.
	}
	if request == nil {
		return nil, cmp.Or(refusal, validationError)
	}
	request.JobID = id
	h := d.newHandle(request, job.Input, job.Observer)
	h.localID, h.pinned, h.isAwaited, h.hasKernelVersion, h.validationError = newLocalID(), true, true, job.KernelVersion != 0, validationError
	if err := d.submitPinnedJob(ctx, h, id); err != nil {
		return nil, err
	}
	_, err := h.WaitAck(ctx)
	if errors.Is(err, ErrArchived) && d.directory != nil {
		_ = d.Discard(h.GetName()) // The call started no job, and a retry could repeat the original. At worst the input stays.
	}
	if errors.Is(err, ErrArchived) || errors.As(err, new(*ConflictError)) || errors.As(err, new(*GapError)) {
		return nil, err
	}
	return h, err
}

// submitPinnedJob appends h to the outbox if id is the next unused ID, or makes it follow the job that has id.
func (d *Device) submitPinnedJob(ctx context.Context, h *Handle, id record.JobID) error {
	// The loop repeats only after a request has left the unacked ones, or the head was fetched. A few seats can
	// show that an ID is used, but only a quorum that it is not.
	for minSeatCounts := []int{record.VoteQuorum, record.Quorum}; ; {
		err := d.appendJob(h, id.Sequence)
		gap, isGap := errors.AsType[*GapError](err)
		if !isGap && !errors.Is(err, ErrInvalidJob) {
			return ignoreError(err, errNotSynced)
		}
		hasWaited, waitError := d.waitForPendingRequest(ctx, id.Sequence)
		switch {
		case waitError != nil:
			return waitError
		case hasWaited:
		case isGap && id.Sequence < gap.Expected:
			return d.followOriginal(ctx, h, id)
		case len(minSeatCounts) == 0:
			return err
		default:
			if err := d.syncHead(ctx, minSeatCounts[0]); err != nil {
				return err
			}
			minSeatCounts = minSeatCounts[1:]
		}
	}
}

// waitForPendingRequest waits for one request on which the use of sequence depends: one that has that sequence, or
// that may be renumbered to it. It reports whether there was any.
func (d *Device) waitForPendingRequest(ctx context.Context, sequence uint64) (bool, error) {
	if err := d.refreshOutbox(); err != nil {
		return false, err
	}
	d.shard.lock()
	pending := d.findPendingJob(sequence)
	if pending == nil {
		d.shard.unlock()
		return false, nil
	}
	d.awaitHandles(pending)
	d.shard.unlock()
	_, err := pending.WaitAck(ctx)
	if _, isRefused := errors.AsType[*RefusedError](err); !isRefused && !errors.Is(err, ErrUnauthorized) {
		err = nil // Any other error concerns only the pending job.
	}
	return true, err
}

// findPendingJob returns the handle for waitForPendingRequest, or nil. The caller holds the shard's mutex.
func (d *Device) findPendingJob(sequence uint64) *Handle {
	if sequence <= d.head.sequence {
		return nil
	}
	for _, entry := range d.copyLocalState().entries {
		if other := entry.request.JobID.Sequence; entry.isLogged || other != sequence && other > d.head.sequence {
			continue
		} else if d.directory != nil {
			return d.followEntry(entry)
		}
		if index := slices.IndexFunc(d.unacked, func(h *Handle) bool { return h.localID == entry.localID && !h.ended }); index >= 0 {
			return d.unacked[index]
		}
	}
	return nil
}

// followOriginal compares the request of h with the one that has id, and makes h a handle of that job.
func (d *Device) followOriginal(ctx context.Context, h *Handle, id record.JobID) error {
	c := d.shard.client
	state, err := c.fetchJob(ctx, d.identity, id, ReadOptions{}, true)
	d.shard.lock()
	defer d.shard.unlock()
	if errors.Is(err, ErrArchived) && d.directory == nil {
		return cmp.Or(d.findArchivedAttempt(h.request, id), err)
	} else if err != nil {
		return err
	}
	original, request := &state.Ack.Record.Request, h.request
	if original.Kernel != request.Kernel || h.hasKernelVersion && original.KernelVersion != request.KernelVersion ||
		original.Parameters != request.Parameters || original.InputDigest != request.InputDigest || original.NamedInputs != request.NamedInputs || original.Reference != request.Reference {
		return &ConflictError{JobID: id, Original: state.Ack}
	} else if d.shard.closed {
		return ErrClosed
	}
	h.request, h.digest, h.resumed, h.isProxy = original, c.manifest.ID().Hash(original), true, false
	d.openCount++
	if state.Result != nil || d.hasUploader(original) {
		h.input = nil
	}
	h.acceptAck(state.Ack)
	if state.Result != nil {
		h.endJob(state.Result, nil)
		return nil
	}
	for index := range state.Extensions {
		h.addReplicas(&state.Extensions[index])
	}
	h.collectElsewhere()
	return nil
}

// findArchivedAttempt returns an error if an earlier call, which ended with ErrUnauthorized, has run request under the
// archived id, or may have. The caller holds the shard's mutex.
func (d *Device) findArchivedAttempt(request *record.Request, id record.JobID) error {
	for _, earlier := range d.resumed {
		switch {
		case earlier.request.JobID != id || !isSameJob(*earlier.request, *request):
		case earlier.ack != nil:
			return errOutcomeArchived
		case errors.Is(earlier.err, ErrInconclusive):
			return earlier.err
		}
	}
	return nil
}

// hasUploader reports whether another handle or process uploads the input of request. The caller holds the shard's mutex.
func (d *Device) hasUploader(request *record.Request) bool {
	if d.directory != nil {
		if index := d.lastStored.findRequest(request); index >= 0 {
			h := d.followEntry(d.lastStored.entries[index])
			return !h.isStored || h.hasInput()
		}
	}
	return slices.ContainsFunc(slices.AppendSeq(slices.Clone(d.unacked), maps.Keys(d.shard.ackedJobs)), func(h *Handle) bool {
		return *h.request == *request && !h.ended && h.hasInput()
	})
}

// startResubmission takes h, whose pinned request has left the outbox, through submitPinnedJob again. The caller
// holds the shard's mutex. Until that ends, h is in no list of its device, and does not count as open.
func (h *Handle) startResubmission() {
	d, s, id := h.device, h.device.shard, h.request.JobID
	h.resetAnswers()
	h.cancelUploads()
	h.digest = record.Digest{}
	d.openCount--
	s.startGoroutine(func() {
		err := d.submitPinnedJob(s.client.ctx, h, id)
		for errors.As(err, new(*RefusedError)) && precisetimer.SleepUnlessCanceled(s.client.ctx, addJitter(defaultRetryAfter)) {
			err = d.submitPinnedJob(s.client.ctx, h, id)
		}
		if err == nil {
			return
		} else if s.client.ctx.Err() != nil {
			err = ErrClosed
		}
		s.lock()
		defer s.unlock()
		d.openCount++
		h.endJob(nil, err)
	})
}
