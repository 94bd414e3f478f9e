package client

import (
	"errors"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

// This file makes handles for the jobs of a directory's other processes. Its methods are called with
// outboxLock held, but not the shard's mutex, unless they say otherwise.

const (
	// An input is read up to maxReadAttemptCount times at once, and after that at each rereadInterval.
	maxReadAttemptCount = 3
	rereadInterval      = 250 * time.Millisecond
)

// loadHandles returns a handle for each job of a dead process, which it claims, and for each job of a live
// process whose request or input may still need the uplink. The handles are usable despite an error.
func (d *Device) loadHandles(stored *outbox) (handles []*Handle, firstError error) {
	var resumed []*Handle
	for _, entry := range stored.entries {
		if d.directory.claimed[entry.localID] {
			continue
		}
		h, err := d.loadHandle(entry)
		if firstError == nil {
			firstError = err
		}
		if h.resumed {
			resumed = append(resumed, h)
		}
		if h.resumed || !entry.isLogged || h.load.getPendingBytes() > 0 {
			handles = append(handles, h)
		}
	}
	return handles, errors.Join(firstError, d.confirmClaims(resumed))
}

// loadHandle returns a handle for an entry of another process.
func (d *Device) loadHandle(entry outboxEntry) (*Handle, error) {
	o, h := d.directory, d.newHandle(entry.request, nil, nil)
	current, answered := o.readProgress(entry.localID)
	unsentSinceMs, markerError := o.readUnsentSinceMs(entry.localID, d.shard.client.manifest.ID().Hash(entry.request))
	isUnsent := unsentSinceMs != 0
	h.unsentSinceMs, h.queuedAtMs = unsentSinceMs, entry.getQueuedAtMs()
	h.localID, h.pinned, h.answered, h.mayHaveRun, h.needsSync = entry.localID, entry.pinned, answered, !isUnsent, true
	var err error
	if h.resumed, err = o.claimEntry(entry.localID, isUnsent); !h.resumed {
		// An entry that cannot be claimed is still sent, so that it blocks no later one.
		hasFirstSender, lockError := o.isLocked(entry.localID, firstSenderByte)
		h.foreign, h.mayHaveRun, h.load.confirmedBytes = true, h.mayHaveRun && !hasFirstSender, int(min(current.confirmedBytes, entry.request.InputBytes))
		d.inheritRate(current)
		return h, errors.Join(markerError, err, lockError)
	}
	for range maxReadAttemptCount {
		if h.input, err = o.readInput(entry.localID, entry.request); err == nil {
			break
		}
	}
	h.isStored, h.isInputUnread, h.load.exempt = true, err != nil, !h.hasInput()
	if current.confirmedBytes > 0 {
		o.writeProgress(entry.localID, progress{})
	}
	return h, errors.Join(markerError, err)
}

// confirmClaims releases the jobs whose processes have finished them since the state was read.
func (d *Device) confirmClaims(resumed []*Handle) error {
	if len(resumed) == 0 {
		return nil
	}
	current, err := d.directory.loadState()
	open := current.listLocalIDs()
	for _, h := range resumed {
		if !open[h.localID] {
			d.directory.releaseEntry(h.localID)
			h.resumed, h.foreign, h.input, h.isInputUnread = false, true, nil, false
		}
	}
	return err
}

// reloadInput reads the input of h until that succeeds or the job ends, and then uploads it. It needs no lock.
func (h *Handle) reloadInput() {
	s := h.device.shard
	for delay := time.Duration(0); precisetimer.SleepUnlessCanceled(s.client.ctx, delay); delay = rereadInterval {
		s.mutex.Lock()
		request, isEnded := h.request, h.ended
		s.mutex.Unlock()
		if isEnded {
			return
		}
		if input, err := h.device.directory.readInput(h.localID, request); err == nil {
			h.setInput(input)
			return
		}
	}
}

func (h *Handle) setInput(input []byte) {
	h.device.shard.lock()
	defer h.device.shard.unlock()
	if h.ended {
		return
	}
	if h.input, h.isInputUnread = input, false; h.ack != nil {
		h.scheduleOutcomeTimeout()
		h.startUpload()
	}
}
