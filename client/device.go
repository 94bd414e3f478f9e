package client

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// initialSyncTimeout bounds the search for the head of a directory that has no state.
const initialSyncTimeout = 2 * time.Second

// Seats with earlier rules reject a request that has a nonce.
const firstRulesVersionWithNonces = 28

// Device submits the jobs of one enrolled device. It is safe for concurrent use, and its jobs enter
// the log in the order of the calls to Start.
type Device struct {
	shard    *shard
	identity Identity
	id       record.DeviceID
	route    route
	// lastSubmission is nil, or is closed once the last call of startInOrder has returned.
	lastSubmission atomic.Pointer[chan struct{}]

	// outboxLock serializes changeOutbox and guards the next three fields. It is taken before the shard's mutex.
	outboxLock chan struct{}
	// directory is nil if the outbox is in memory only.
	directory *outboxDirectory
	// endedJobs are still in the directory's outbox because of removalError.
	endedJobs    []*Handle
	removalError error

	// The rest is guarded by the shard's mutex.
	// head is the newest request known to be in the log, and tip the one that the next must continue.
	head, tip head
	// ackedDigests holds the requests that were acked since this process last stored the directory's state.
	ackedDigests []record.Digest
	// unacked starts at the oldest request without an ack. Its first sentCount went to seat.
	unacked   []*Handle
	sentCount int
	// sentLimit bounds sentCount after a refusal, and grows with each ack. It is otherwise 0.
	sentLimit int
	// awaitsTurn is true while the device is in the queue of its sendWindow.
	awaitsTurn bool
	openCount  int
	// resumed holds the jobs taken over from dead processes, until Resume returns them. Only those takeovers bound it.
	resumed []*Handle
	// changedJobs wait for storeChangedJobs. It is nil unless a goroutine is about to call that.
	changedJobs map[*Handle]struct{}
	sharedJobs
	relay relayState

	state       sendState
	seat        record.Owner
	attempt     attempt
	lastRefusal *hint
	deadline    deadline
}

// NewDevice returns a device whose outbox is in memory, as suits a gateway for many devices. It
// starts at sequence 1, and moves to its head in the log at the first conflict or call of SyncHead.
func (c *Client) NewDevice(identity Identity) (*Device, error) { return c.addDevice(identity, nil) }

// OpenDevice returns the device that CreateIdentity stored in directory, with a durable outbox.
// Several processes may use one directory at once. If the directory has no state, OpenDevice first
// asks the seats for the device's head, for at most 2 s and three round trips.
func (c *Client) OpenDevice(ctx context.Context, directory string) (*Device, error) {
	identity, err := LoadIdentity(directory, c.manifest)
	if errors.Is(err, ErrUnknownOwner) {
		identity, err = LoadIdentity(directory, c.UpdateManifest(ctx))
	}
	if err != nil {
		return nil, err
	}
	stored := newOutboxDirectory(directory, c.manifest.ID(), record.DeviceID{Owner: identity.Principal.Owner, Name: identity.Principal.Name})
	state, err := stored.loadState()
	if err != nil {
		return nil, err
	}
	d, err := c.addDevice(identity, stored)
	c.addEpochDirectory(directory)
	if err != nil {
		return nil, err
	}
	d.restoreRelays(stored.loadRelays())
	if state.head.sequence > 0 || len(state.entries) > 0 {
		return d, nil
	}
	ctx, cancel := c.withTimeout(ctx, initialSyncTimeout)
	defer cancel()
	// A conflict corrects a head that is too low, so this does not wait for a quorum.
	_ = d.syncHead(ctx, record.VoteQuorum)
	return d, nil
}

// GetIdentity returns the device's identity, which also reads its owner's jobs.
func (d *Device) GetIdentity() Identity { return d.identity }

// findManifest returns the manifest that names the device's owner.
func (d *Device) findManifest() *manifest.Manifest {
	return d.identity.FindManifest(d.shard.client.manifest)
}

// formatName returns owner/device.
func (d *Device) formatName() string {
	return d.findManifest().Owners[d.id.Owner].Name + "/" + d.id.Name
}

// Start gives job the device's next sequence and returns without waiting for the network. From then
// on the Client submits, uploads and collects the job, through refusals and failovers, until it has
// an outcome or the Client is closed. The error is ErrInvalidJob, ErrClosed, a *RefusedError if the
// outbox is full, or that of the device's directory. The job exists if and only if the handle is not nil:
// if the directory can neither sync nor remove it, the handle comes with a *RefusedError that names the job.
func (d *Device) Start(job Job) (*Handle, error) {
	calledAt := time.Now() // Hashing the input is part of the caller's wait.
	d.shard.client.refreshCatalog(&job)
	request, err := job.buildRequest(d.shard.client.GetManifest(), d.id)
	if err != nil {
		d.shard.client.startUpdate() // An amendment may allow the job.
		return nil, err
	}
	h := d.newHandle(request, job.Input, job.Observer)
	if h.localID, h.isAwaited, h.createdAt = newLocalID(), true, calledAt; d.directory != nil {
		return d.addJob(h)
	}
	if err := d.addJobInMemory(h); err != nil {
		return nil, err
	}
	return h, nil
}

// Submit is Start and Handle.WaitAck. With a *RefusedError that names a job, it also returns that
// job's handle.
func (d *Device) Submit(ctx context.Context, job Job) (*Handle, error) {
	if err := ctx.Err(); err != nil {
		return nil, &RefusedError{RetryAfter: defaultRetryAfter, Reason: "the timeout ended before the job was submitted", cause: err}
	}
	h, err := d.startInOrder(ctx, job)
	if h != nil {
		_, err = h.WaitAck(ctx)
	}
	return h, err
}

// startInOrder is FetchAmendments and Start. Calls that share a wait for amendments start their jobs in the order in which they began.
// A job that the known manifest does not allow may wait until ctx ends, and so delays no other. Any other job waits
// for at most half of the time that ctx has left.
func (d *Device) startInOrder(ctx context.Context, job Job) (*Handle, error) {
	c := d.shard.client
	wait, endWait := withHalfTimeout(ctx)
	defer endWait()
	var previous *chan struct{}
	if selected, err := job.selectKernel(c.GetManifest()); err == nil && !job.exceedsLimits(selected) {
		started := make(chan struct{})
		previous = d.lastSubmission.Swap(&started)
		defer closeAfter(started, previous)
	}
	if err := c.FetchAmendments(ctx, job); err != nil {
		return nil, err
	}
	if previous != nil {
		select {
		case <-*previous:
		case <-wait.Done():
		}
	}
	return d.Start(job)
}

// closeAfter closes started once previous is nil or closed, so that a call that stops waiting lets no later one overtake.
func closeAfter(started chan struct{}, previous *chan struct{}) {
	if previous == nil {
		close(started)
		return
	}
	go func() {
		<-*previous
		close(started)
	}()
}

// Run is Submit and Handle.Collect.
func (d *Device) Run(ctx context.Context, job Job) (*Result, error) {
	h, err := d.Submit(ctx, job)
	if err != nil {
		return nil, err
	}
	return h.Collect(ctx)
}

// Resume returns the jobs whose processes ended before their outcomes, or whose handles ended with
// ErrUnauthorized, and gives them observer. Start continues such jobs too, but only Resume returns them, each once.
// After an error, such as that of an unreadable input, it has taken over no job.
func (d *Device) Resume(_ context.Context, observer func(Event)) ([]*Handle, error) {
	defer d.lockOutbox()()
	if d.directory != nil {
		d.storeChangedJobs()
	}
	if err := ignoreError(d.applyChange(nil, nil, true), errNotSynced); err != nil {
		return nil, err
	}
	d.shard.lock()
	defer d.shard.unlock()
	d.dropUnauthorizedHandles()
	handles := d.resumed
	d.resumed = nil
	d.awaitHandles(handles...)
	for _, h := range handles {
		if h.observer = observer; h.isDone() {
			h.emitLastEvent()
		}
	}
	return handles, nil
}

// lockOutbox takes outboxLock, a channel because its holder may sleep while it waits for the
// directory's lock, which testing/synctest does not allow with a mutex.
func (d *Device) lockOutbox() (unlock func()) {
	d.outboxLock <- struct{}{}
	return func() { <-d.outboxLock }
}

func newLocalID() uint64 { return rand.Uint64() | 1 }

var errOutboxFull = errors.New("the device's outbox is full")

// refuseFullOutbox is called with the shard's mutex held.
func (d *Device) refuseFullOutbox() error {
	if d.state == stateUnauthorized {
		d.sendQueued(true) // The device may be enrolled by now.
	}
	return &RefusedError{RetryAfter: defaultRetryAfter, Reason: errOutboxFull.Error()}
}

// addJobInMemory is addJob for the common case, in constant time.
func (d *Device) addJobInMemory(h *Handle) error {
	s := d.shard
	s.lock()
	defer s.unlock()
	if s.closed {
		return ErrClosed
	}
	if d.openCount >= maxMemoryJobs {
		return d.refuseFullOutbox()
	}
	if len(d.unacked) == 0 {
		d.tip = d.head
	}
	h.request = d.tip.continueChain(s.client.manifest.ID(), *h.request)
	h.digest = d.tip.digest
	d.openCount++
	d.appendUnacked(h)
	d.sendQueued(len(d.unacked) == 1)
	return nil
}

// addJob appends h, which is not pinned, to the outbox of a directory, and has the results of Start.
func (d *Device) addJob(h *Handle) (*Handle, error) {
	if err := d.appendJob(h, 0); errors.Is(err, errNotSynced) {
		return h, &RefusedError{JobID: h.GetJobID(), RetryAfter: defaultRetryAfter, Reason: err.Error(), cause: err}
	} else if err != nil {
		return nil, err
	}
	return h, nil
}

// storeInput claims a new entry, and puts its input into the device's directory. The caller holds outboxLock.
func (d *Device) storeInput(stored *outbox, h *Handle) error {
	o := d.directory
	if h.retried {
		if err := d.checkFailed(stored, h.localID); err != nil {
			return err
		}
	}
	if o == nil || h.isStored {
		return nil
	}
	if d.shard.client.GetManifest().RulesVersion >= firstRulesVersionWithNonces || h.request.Nonce != (record.Nonce{}) {
		_, _ = cryptorand.Read(h.request.Nonce[:]) // It never fails.
	}
	o.updateSenderRole() // Within the transaction, so that the first of several processes gets it.
	var err error
	if h.isStored, err = o.claimEntry(h.localID); !h.isStored {
		return cmp.Or(err, o.describeMissingJob(h.localID))
	} else if h.retried {
		return o.restoreInput(h.localID)
	}
	return replaceFile(o.files, formatJobPath(o.path, h.localID, inputExtension), h.input)
}

// finishStoringInput completes or undoes storeInput, after a transaction that ended with err. What it cannot
// remove is removed at the job's end, or kept as a failed job.
func (d *Device) finishStoringInput(h *Handle, err error) {
	switch o := d.directory; {
	case err == nil && h.retried:
		_ = o.removeFailed(h.localID)
	case ignoreError(err, errNotSynced) != nil:
		if h.isStored = false; !h.retried {
			_ = o.files.Remove(formatJobPath(o.path, h.localID, inputExtension))
		}
		o.releaseEntry(h.localID)
		d.updateSender(false)
	}
}

// appendJob appends h to the outbox. If h is pinned, it must get exactly pinnedSequence, and
// the error is otherwise a *GapError, whose Expected may also be at or above it.
func (d *Device) appendJob(h *Handle, pinnedSequence uint64) error {
	defer d.lockOutbox()()
	if len(d.endedJobs) > 0 {
		d.storeChangedJobs()
	}
	err := d.applyChange(h, func(stored *outbox) error { return d.appendEntry(stored, h, pinnedSequence) }, false)
	if !errors.Is(err, errOutboxFull) {
		return err
	}
	// The jobs that fill the outbox may be waiting for a process to take them over.
	if err := ignoreError(d.applyChange(nil, nil, false), errNotSynced); err != nil {
		return err
	}
	d.shard.lock()
	defer d.shard.unlock()
	return d.refuseFullOutbox()
}

func (d *Device) appendEntry(stored *outbox, h *Handle, pinnedSequence uint64) error {
	id := d.shard.client.manifest.ID()
	if h.failedRun != nil {
		stored.skipFailedRun(id, h.failedRun)
	}
	tip := stored.getTip(id)
	if h.pinned && (pinnedSequence != tip.sequence+1 || pinnedSequence <= stored.head.sequence) {
		return &GapError{JobID: record.JobID{Device: d.id, Sequence: pinnedSequence}, Expected: max(tip.sequence, stored.head.sequence) + 1}
	} else if h.validationError != nil {
		return h.validationError
	}
	inputBytes := int(h.request.InputBytes)
	for _, entry := range stored.entries {
		inputBytes += int(entry.request.InputBytes)
	}
	if len(stored.entries) >= maxMemoryJobs || d.directory != nil && (len(stored.entries) >= maxDirectoryJobs || inputBytes > maxDirectoryInputBytes) {
		return errOutboxFull
	}
	if err := d.storeInput(stored, h); err != nil {
		return err
	}
	entry := outboxEntry{localID: h.localID, pinned: h.pinned, request: tip.continueChain(id, *h.request)}
	if entry.queuedAt = readQueueTime(); h.failedRun != nil {
		entry.firstSequence = h.failedRun.JobID.Sequence + 1 // Without a nonce, that run is equal to this job.
	}
	stored.entries = append(stored.entries, entry)
	return nil
}

// SyncHead moves the device to its newest request in the log, so that its next job follows that one.
// A device that has lost its state would otherwise find its head through a conflict.
func (d *Device) SyncHead(ctx context.Context) error { return d.syncHead(ctx, record.Quorum) }

func (d *Device) syncHead(ctx context.Context, minSeatCount int) error {
	releaseSlot := d.shard.client.acquireReadWindow(ctx, record.OwnerCount*proofBytes)
	newest, _, err := d.shard.client.pollHead(ctx, d.identity, d.id, minSeatCount)
	if releaseSlot(err == nil); err != nil {
		return fmt.Errorf("asking for the head of device %s: %w", d.id.Name, err)
	}
	return d.changeOutbox(func(stored *outbox) error {
		stored.head.raiseTo(newest)
		stored.markLogged(d.shard.client.manifest.ID(), nil)
		return nil
	})
}

// failAllJobs ends the unacked jobs of d, and the acked jobs of its shard, which is closed.
func (d *Device) failAllJobs(err error) {
	defer d.lockOutbox()()
	d.shard.lock()
	defer d.shard.unlock()
	for _, h := range d.unacked {
		h.endJob(nil, err)
	}
	for _, h := range d.proxies {
		h.endJob(nil, err)
	}
	for h := range d.shard.ackedJobs {
		h.endJob(nil, err)
	}
	d.stopSending()
	d.unacked = nil
}
