package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/sender"
	"github.com/kaldmark-port/tallyport/record"
)

// defaultRetryAfter is reported when no seat has given a retry-after.
const defaultRetryAfter = time.Second

// Handle follows one job. It is safe for concurrent use.
type Handle struct {
	device *Device
	// localID identifies the job in its device's outbox, whatever its sequence.
	localID uint64
	// pinned marks a job that may not change its ID; resumed, one that another process may have sent; retried, one
	// whose input comes from the failed jobs.
	pinned, resumed, retried bool
	// isProxy marks the handle of a directory's job. isStored is true if this process has the job's claim, and its input is in the directory.
	isProxy, isStored bool
	// hasKernelVersion is true if the caller of Resubmit named the version. validationError, unless it is nil, is why
	// that job can only be an existing one.
	hasKernelVersion bool
	validationError  error

	// failedRun is nil unless the job is the retry of a request that has an outcome.
	failedRun *record.Request

	// firstEpoch is the newest epoch that the client knew when the handle was made.
	firstEpoch uint32
	createdAt  time.Time

	// The rest is guarded by the mutex of the device's shard.
	observer func(Event)
	input    []byte
	request  *record.Request // replaced, never modified
	digest   record.Digest
	watches  [record.OwnerCount]watch
	// queuedAt is when the job first waited for its ack.
	queuedAt time.Duration
	// sentAt is when request first left on a connection, or zero if it cannot be in the log.
	sentAt time.Time
	// hint is an unproven answer that waits until the job is its device's oldest unacked one.
	hint *hint
	// voidProof is the ack of another request that excludes this one from the log.
	voidProof                                    *record.Ack
	archivedBy, unknownTo, unauthorizedBy, gapBy seatSet
	refusalReported                              bool
	// oldProofFrom maps each checkpoint from before firstEpoch to the seats that sent a proof with it.
	oldProofFrom map[record.Checkpoint]seatSet
	// provenBy holds those of these seats whose proofs were of this request. They do not deny it.
	provenBy seatSet
	// isInputUnread is true while the stored input gives a read error.
	isInputUnread bool
	// needsSeat is true once a relay has passed on an answer that only the seats can resolve, and hasGapAtRelay after its first gap.
	needsSeat, hasGapAtRelay bool
	// isInWindow is true while the input counts in the sendWindow.
	isInWindow bool
	// isAwaited is true once a caller has the handle.
	isAwaited bool
	// report is nil unless the handle is a transmission. applied has the notice and the progress of a proxy's last report.
	report  *jobReport
	applied jobReport

	ack    *record.Ack
	result *Result
	err    error
	ended  bool
	// failure is why the job ended without a certificate. It does not change once ended is true.
	failure error
	// acked and done are created on demand, and closed when WaitAck and Collect can return.
	acked, done chan struct{}

	// askedSeats holds the seats of the present round of collections.
	askedSeats   seatSet
	overdueCount int
	uploads      uploadState
	// relayed is nil unless the sender.Sender has the job.
	relayed  *sender.Job
	deadline deadline
}

func (d *Device) newHandle(request *record.Request, input []byte, observer func(Event)) *Handle {
	h := &Handle{device: d, request: request, input: input, observer: observer, firstEpoch: d.shard.client.GetManifest().Epoch, createdAt: time.Now()}
	h.deadline.target = h
	return h
}

// GetJobID returns the job's ID. Until the ack, a proven conflict can change it.
func (h *Handle) GetJobID() record.JobID {
	h.device.shard.mutex.Lock()
	defer h.device.shard.mutex.Unlock()
	return h.request.JobID
}

// GetName returns the job's StoredJob.Name.
func (h *Handle) GetName() string { return formatLocalID(h.localID) }

func (h *Handle) isDone() bool { return h.result != nil || h.err != nil }

// getSignal returns *signal, which it creates, closed if ready, on the first call.
func getSignal(signal *chan struct{}, ready bool) <-chan struct{} {
	if *signal == nil {
		*signal = make(chan struct{})
		if ready {
			close(*signal)
		}
	}
	return *signal
}

// fireSignal closes a signal that has waiters. Later callers of getSignal get a closed one.
func fireSignal(signal *chan struct{}) {
	if *signal != nil {
		select {
		case <-*signal:
		default:
			close(*signal)
		}
	}
}

// Done returns a channel that is closed once the job has ended.
func (h *Handle) Done() <-chan struct{} {
	h.device.shard.mutex.Lock()
	defer h.device.shard.mutex.Unlock()
	return getSignal(&h.done, h.isDone())
}

// WaitAck returns the verified ack. If ctx ends first, the error is a *RefusedError, and the job
// carries on.
func (h *Handle) WaitAck(ctx context.Context) (*record.Ack, error) {
	mutex := &h.device.shard.mutex
	mutex.Lock()
	acked := getSignal(&h.acked, h.ack != nil || h.isDone())
	mutex.Unlock()
	select {
	case <-acked:
	case <-ctx.Done():
	}
	mutex.Lock()
	defer mutex.Unlock()
	switch {
	case h.ack != nil:
		return h.ack, nil
	case h.err != nil:
		return nil, h.err
	default:
		return nil, h.describeRefusal(ctx.Err())
	}
}

// Collect returns the verified outcome, which may be an explicit failure: check Result.Status. If
// ctx ends first, the job carries on, and the error is a *RefusedError if it has no ack yet.
// In a directory it also waits for the inputs of other processes' jobs whose deadlines this process has started.
func (h *Handle) Collect(ctx context.Context) (*Result, error) {
	select {
	case <-h.Done():
		h.device.waitForOtherInputs(ctx)
	case <-ctx.Done():
	}
	h.device.shard.mutex.Lock()
	defer h.device.shard.mutex.Unlock()
	switch {
	case h.isDone():
		return h.result, h.err
	case h.ack == nil:
		return nil, h.describeRefusal(ctx.Err())
	default:
		return nil, fmt.Errorf("job %s is acked but has no outcome yet: %w", h.device.findManifest().FormatJobID(h.request.JobID), ctx.Err())
	}
}

// The methods below are called with the shard's mutex held.

func (h *Handle) describeRefusal(cause error) *RefusedError {
	if h.isProxy {
		return h.describeProxyRefusal(cause)
	}
	refusal := &RefusedError{JobID: h.request.JobID, RetryAfter: defaultRetryAfter, Reason: "no seat has answered", cause: cause}
	last := h.device.lastRefusal
	switch {
	case last != nil:
	case h.device.state == stateRelaying && h.device.relay.AwaitsRelays() && h.device.getRelayPool().hasReachedSeat:
		last = refusalOfUnavailableRelays
	case h.device.state == stateRelaying && h.device.relay.IsUploading():
		last = refusalOfBusyUplink
	case h.device.state == stateRelaying && h.device.relay.IsWindowFull():
		last = refusalOfFullWindow
	case h.device.state == stateRelaying || h.isInWindow:
	default:
		last = refusalOfFallback
	}
	if last != nil {
		refusal.RetryAfter, refusal.Reason = last.retryAfter, last.reason
	}
	return refusal
}

func (h *Handle) emitEvent(event Event) {
	if h.report != nil {
		h.publishEvent(event)
	} else if h.observer != nil {
		event.Handle, event.JobID = h, h.request.JobID
		h.device.shard.queueEvent(h.observer, event)
	}
}

func (h *Handle) recordStep(kind jobtrace.Kind) {
	h.device.shard.client.recorder.Record(h.digest, kind)
}

func (h *Handle) recordCompletion() {
	var proof *record.Certificate
	if h.result != nil {
		proof = h.result.Certificate
	}
	if (h.isAwaited || h.isStored) && h.digest != (record.Digest{}) {
		h.device.shard.client.recorder.RecordCompletion(h.digest, h.request, h.createdAt, proof)
	}
}

func (h *Handle) reportRefusal() {
	h.refusalReported = true
	h.recordStep(jobtrace.Refused)
	if h.observer != nil || h.report != nil {
		h.emitEvent(Event{Kind: EventRefusal, Refusal: h.describeRefusal(nil)})
	}
}

// resolveJob gives the caller either result or err.
func (h *Handle) resolveJob(result *Result, err error) {
	h.result, h.err = result, err
	h.recordCompletion()
	h.emitLastEvent()
	fireSignal(&h.acked)
	fireSignal(&h.done)
}

func (h *Handle) emitLastEvent() {
	if h.result != nil {
		h.emitEvent(Event{Kind: EventOutcome, Result: h.result})
	} else {
		h.emitEvent(Event{Kind: EventError, Err: h.err})
	}
	h.observer = nil
}

// endJob resolves the job and releases its subscriptions, uploads and outbox entry.
func (h *Handle) endJob(result *Result, err error) {
	if h.ended {
		return
	}
	h.resolveJob(result, err)
	device := h.device
	h.ended, h.input, h.failure = true, nil, err
	if result != nil && result.Status != record.StatusCertified {
		h.failure = errors.New(result.Status.String())
	}
	device.openCount--
	if h.queueStore(); device.proxies[h.localID] == h {
		delete(device.proxies, h.localID)
	} else if !h.isProxy {
		h.deadline.cancel()
		device.shard.cancelWatches(h)
		h.cancelUploads()
		delete(device.shard.ackedJobs, h)
	}
}
