package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// Resubmit submits job under id, and waits for its ack.
//
// If id is used by a job with the same kernel, parameters, input and reference, the handle is that
// job's; if by other content, the error is a *ConflictError. If id is the device's next unused ID,
// job gets it. A later id gives a *GapError. Other errors are those of Submit and Client.GetJob.
func (d *Device) Resubmit(ctx context.Context, id record.JobID, job Job) (*Handle, error) {
	m := d.shard.client.GetManifest()
	if err := codec.Validate(&id); err != nil || id.Device != d.id || id.Sequence == 0 {
		return nil, fmt.Errorf("%w: the job ID must be %s/%s/SEQUENCE, with a sequence from 1", ErrInvalidJob, m.Owners[d.id.Owner].Name, d.id.Name)
	}
	request, err := job.buildRequest(m, d.id)
	if err != nil {
		return nil, err
	}
	var voidName string
	// The loop repeats only after the device's head has moved or was fetched. A few seats can show that
	// there is no gap, but only a quorum that there is one.
	for minSeatCounts := []int{record.VoteQuorum, record.Quorum}; ; {
		h := d.newHandle(request, job.Input, job.Observer)
		err := d.addJob(h, id.Sequence)
		gap, isGap := errors.AsType[*GapError](err)
		switch {
		case err == nil:
			if _, err = h.WaitAck(ctx); !errors.Is(err, errVoid) {
				return h, err
			}
			voidName = h.GetName()
		case !isGap:
			return nil, err
		case id.Sequence < gap.Expected:
			h, err = d.followOriginal(ctx, id, request, job)
			if err == nil && voidName != "" && h.isCertified() {
				_ = d.Discard(voidName) // At worst the input stays among the failed jobs.
			}
			return h, err
		case len(minSeatCounts) == 0:
			return nil, err
		default:
			if err := d.syncHead(ctx, minSeatCounts[0]); err != nil {
				return nil, err
			}
			minSeatCounts = minSeatCounts[1:]
		}
	}
}

// followOriginal compares request with the one that has id, and returns a handle of that job.
func (d *Device) followOriginal(ctx context.Context, id record.JobID, request *record.Request, job Job) (*Handle, error) {
	if err := d.waitUntilUsed(ctx, id.Sequence); err != nil {
		return nil, err
	}
	c := d.shard.client
	state, err := c.fetchJob(ctx, d.identity, id, ReadOptions{}, true)
	if err != nil {
		return nil, err
	}
	original := &state.Ack.Record.Request
	if original.Kernel != request.Kernel || job.KernelVersion != 0 && original.KernelVersion != job.KernelVersion ||
		original.Parameters != request.Parameters || original.InputDigest != request.InputDigest || original.Reference != request.Reference {
		return nil, &ConflictError{JobID: id, Original: state.Ack}
	}
	h := d.newHandle(original, job.Input, job.Observer)
	h.digest, h.resumed = c.manifest.ID().Hash(original), true
	d.shard.lock()
	defer d.shard.unlock()
	if d.shard.closed {
		return nil, ErrClosed
	}
	d.openCount++
	if state.Result != nil {
		h.input = nil
	}
	h.acceptAck(state.Ack)
	if state.Result != nil {
		h.endJob(state.Result, nil)
		return h, nil
	}
	for index := range state.Extensions {
		h.addReplicas(&state.Extensions[index])
	}
	h.collectElsewhere()
	return h, nil
}

// waitUntilUsed sends the outbox, if need be, until the log provably holds sequence.
func (d *Device) waitUntilUsed(ctx context.Context, sequence uint64) error {
	if err := d.refreshOutbox(); err != nil {
		return err
	}
	var pending *Handle
	d.shard.mutex.Lock()
	for _, h := range d.unacked {
		if h.request.JobID.Sequence == sequence && sequence > d.head.sequence {
			pending = h
		}
	}
	d.shard.mutex.Unlock()
	if pending == nil {
		return nil
	}
	if _, err := pending.WaitAck(ctx); !errors.Is(err, errVoid) {
		return err
	}
	return nil
}
