package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// This file lets the processes of one directory share the uplink. Each writes the progress of its uploads,
// and charges its uplinkWindow for the foreign jobs that precede its own until their inputs have moved.

// The interval between two reads of foreign progress grows while nothing changes.
const (
	minForeignPollInterval = time.Millisecond
	maxForeignPollInterval = 100 * time.Millisecond
)

// progress is the content of LOCALID.progress. The file is not synced: without it, the job is only sent again.
type progress struct {
	confirmedBytes uint32
	// bytesPerSecond is the estimate of the job's process.
	bytesPerSecond uint64
}

// Code lists the stored fields.
func (p *progress) Code(c *codec.Codec) {
	c.Uint32(&p.confirmedBytes)
	c.Uint64(&p.bytesPerSecond)
}

func (o *outboxDirectory) writeProgress(localID uint64, current progress) {
	o.writeUnsyncedFile(formatJobPath(o.path, localID, progressExtension), &current)
}

// readProgress needs no lock.
func (o *outboxDirectory) readProgress(localID uint64) (current progress, found bool) {
	found, _ = o.loadFile(formatJobPath(o.path, localID, progressExtension), &current)
	return current, found
}

// markAnswered notes that a seat has had the request, and so may log it. The caller holds the shard's mutex.
func (h *Handle) markAnswered() {
	if !h.answered {
		h.answered = true
		h.queueStore()
	}
}

// inheritRate gives a process that has released nothing yet the estimate of a live one.
func (d *Device) inheritRate(foreign progress) {
	d.shard.mutex.Lock()
	defer d.shard.mutex.Unlock()
	if uplink := d.getUplink(); uplink.progressAt == 0 && len(uplink.loads) == 0 && foreign.bytesPerSecond != 0 {
		uplink.setRate(float64(foreign.bytesPerSecond))
	}
}

// watchForeignJob follows h, which is released, until it ends. The caller holds the shard's mutex.
func (d *Device) watchForeignJob(h *Handle) {
	if d.foreignJobs == nil {
		d.foreignJobs = map[uint64]*Handle{}
		d.shard.startGoroutine(d.pollForeignJobs)
	}
	d.foreignJobs[h.localID] = h
}

func (d *Device) pollForeignJobs() {
	s := d.shard
	var throttle pollThrottle
	for interval := minForeignPollInterval; throttle.sleep(s.client.ctx, interval); {
		s.mutex.Lock()
		jobs := slices.Collect(maps.Values(d.foreignJobs))
		if len(jobs) == 0 {
			d.foreignJobs = nil
			s.mutex.Unlock()
			return
		}
		s.mutex.Unlock()
		interval = min(interval+interval/8, maxForeignPollInterval)
		for _, h := range jobs {
			if h.pollForeignJob() {
				interval = minForeignPollInterval
			}
		}
	}
}

// pollForeignJob reports whether the input of h has just finished moving. It takes over the job of a dead
// process, and uploads the input of a paused one, since this process has started the job's deadline.
func (h *Handle) pollForeignJob() (completed bool) {
	d, s := h.device, h.device.shard
	isInputAbsent := d.directory.isInputAbsent(h.localID)
	if !isInputAbsent && d.directory.isUnclaimed(h.localID) {
		_ = d.refreshOutbox() // The next poll tries again.
		return false
	}
	current, found := d.directory.readProgress(h.localID)
	hasHeartbeat := d.directory.hasHeartbeat(h.localID)
	s.lock()
	defer s.unlock()
	if h.hasHeartbeat = hasHeartbeat; isInputAbsent {
		current.confirmedBytes, found = h.request.InputBytes, true
	}
	hasAdvanced := found && int(current.confirmedBytes) != h.load.confirmedBytes
	if hasHeartbeat || hasAdvanced && h.wasPolled && !h.assisted { // The first poll may read the last progress of a stopped process.
		d.foreignActiveUntil = s.now + heartbeatTimeout
	}
	h.wasPolled = true
	switch uplink := d.getUplink(); {
	case h.ended || h.assisted:
	case hasAdvanced:
		uplink.updateLoad(&h.load, loadState{confirmedBytes: int(min(current.confirmedBytes, h.request.InputBytes))}, 0)
		if uplink.streamingCount == 0 && current.bytesPerSecond != 0 {
			uplink.setRate(float64(current.bytesPerSecond))
		}
		return h.load.getPendingBytes() == 0
	case h.ack == nil:
	case h.load.getPendingBytes() == 0:
		h.endJob(nil, ErrClosed) // No caller holds this handle.
	case uplink.isStalled(1) || h.load.exempt && h.load.confirmedBytes == 0:
		h.startAssisting()
	}
	return false
}

// waitForOtherInputs keeps a process from exiting before the inputs have moved of the jobs that it sends, and whose handles no
// caller has: foreign jobs, whose own processes may be stopped, and those that Resume has not returned. It has started their deadlines.
func (h *Handle) waitForOtherInputs(ctx context.Context) {
	d := h.device
	d.shard.mutex.Lock()
	lastSequence := h.request.JobID.Sequence
	if h.resumed && h.result != nil { // The process has then also found later jobs in the outbox.
		lastSequence = max(lastSequence, d.tip.sequence)
	}
	d.shard.mutex.Unlock()
	for throttle := new(pollThrottle); h.assistOtherJobs(lastSequence); {
		if !throttle.sleep(ctx, maxForeignPollInterval/10) {
			return
		}
	}
}

// assistOtherJobs reports whether any such job up to lastSequence has pending bytes. It uploads the foreign inputs that have
// not begun to move although h, which was logged later, has ended.
func (h *Handle) assistOtherJobs(lastSequence uint64) (isPending bool) {
	d := h.device
	d.shard.mutex.Lock()
	defer d.shard.mutex.Unlock()
	needsInput := func(other *Handle) bool {
		sequence := other.request.JobID.Sequence
		awaitsAck := sequence > h.request.JobID.Sequence && other.firstSentAt != 0 && d.state == stateSending
		return !other.ended && sequence <= lastSequence && other.load.getPendingBytes() > 0 && (other.ack != nil || awaitsAck)
	}
	// A process that is uploading continues with the later jobs, whose backlog may take hours.
	isForeignActive := d.shard.client.getTime() < d.foreignActiveUntil
	for _, other := range d.foreignJobs {
		isEarlier := other.request.JobID.Sequence < h.request.JobID.Sequence
		if needsInput(other) && (isEarlier || other.assisted || !isForeignActive) {
			if isPending = true; other.load.confirmedBytes == 0 && isEarlier {
				other.startAssisting()
			}
		}
	}
	return isPending || slices.ContainsFunc(d.resumed, func(other *Handle) bool { return other.hasInput() && needsInput(other) })
}
