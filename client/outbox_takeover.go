package client

import (
	"cmp"
	"errors"
	"slices"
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

// claimJobs returns a proxy for each job of a dead process. The proxies are usable despite an error.
func (d *Device) claimJobs(stored *outbox) (resumed []*Handle, firstError error) {
	o := d.directory
	for _, entry := range stored.entries {
		isClaimed, err := o.claimEntry(entry.localID)
		if isClaimed {
			h := d.newProxy(entry)
			h.resumed, h.isStored = true, true
			h.applied.notice.id = o.loadReport(entry.localID, d.shard.client.manifest.ID().Hash(entry.request)).notice.id
			h.input, err = d.loadInput(entry)
			resumed = append(resumed, h)
		}
		firstError = cmp.Or(firstError, err)
	}
	if len(resumed) == 0 {
		return nil, firstError
	}
	// Their processes may have finished them since the state was read.
	current, err := o.loadState()
	open := current.listLocalIDs()
	return slices.DeleteFunc(resumed, func(h *Handle) bool {
		if !open[h.localID] {
			o.releaseEntry(h.localID)
		}
		return !open[h.localID]
	}), errors.Join(firstError, err)
}

// loadInput also renews the sender role, since a backlog takes long to read.
func (d *Device) loadInput(entry outboxEntry) (input []byte, err error) {
	if d.directory.role.isHeld {
		d.directory.updateSenderRole()
	}
	for range maxReadAttemptCount {
		if input, err = d.directory.readInput(entry.localID, entry.request); err == nil {
			break
		}
	}
	return input, err
}

// needsTransmission reports whether the sender has not adopted entry as it is. The caller holds the shard's mutex.
func (d *Device) needsTransmission(entry outboxEntry) bool {
	h := d.transmissions[entry.localID]
	if h == nil || entry.uncertainty != nil {
		return (h == nil) == (entry.uncertainty == nil)
	}
	return *h.request != *entry.request || h.report == nil && d.proxies[entry.localID] != nil
}

// sendEntries makes the transmissions of the sender follow stored, once that is durable. added is the proxy of a job that no process has sent, or nil.
func (d *Device) sendEntries(stored *outbox, added *Handle) {
	s := d.shard
	s.mutex.Lock()
	changed := slices.DeleteFunc(slices.Clone(stored.entries), func(entry outboxEntry) bool {
		return !d.needsTransmission(entry) || entry.uncertainty != nil || d.isDraining && d.transmissions[entry.localID] == nil
	})
	s.mutex.Unlock()
	var err error
	if len(changed) > 0 && !stored.isSynced {
		err = d.directory.files.SyncDirectory(d.directory.path)
	}
	var loaded []*Handle
	for _, entry := range changed {
		if err == nil {
			loaded = append(loaded, d.loadTransmission(entry, added == nil || entry.localID != added.localID))
		}
	}
	s.lock()
	defer s.unlock()
	if d.syncError = err; err == nil && !s.closed {
		d.adoptTransmissions(stored, loaded)
	}
}

// loadTransmission returns the existing transmission of a renumbered entry, or a new one. That has ended, and has no
// report, if an earlier sender has finished another process's job.
func (d *Device) loadTransmission(entry outboxEntry, mayBeSent bool) *Handle {
	h := d.newHandle(entry.request, nil, nil)
	h.localID, h.pinned, h.resumed = entry.localID, entry.pinned, mayBeSent
	d.shard.mutex.Lock()
	proxy, existing := d.proxies[entry.localID], d.transmissions[entry.localID]
	if proxy != nil {
		h.input, h.firstEpoch = proxy.input, proxy.firstEpoch
	}
	isRenumbered := existing != nil && existing.ack == nil && !existing.ended && isSameJob(*existing.request, *entry.request)
	d.shard.mutex.Unlock()
	if isRenumbered {
		return existing
	} else if proxy == nil && d.directory.loadReport(entry.localID, d.shard.client.manifest.ID().Hash(entry.request)).isFinal() {
		h.ended = true
		return h
	}
	if h.report = new(jobReport); !h.hasInput() {
		var err error
		h.input, err = d.loadInput(entry)
		h.isInputUnread = err != nil
	}
	return h
}

// adoptTransmissions ends those that loaded replaces or that stored lacks, and sends the rest. The caller holds the shard's mutex.
func (d *Device) adoptTransmissions(stored *outbox, loaded []*Handle) {
	previous := d.transmissions
	d.transmissions = make(map[uint64]*Handle, len(stored.entries))
	for _, entry := range stored.entries {
		if h := previous[entry.localID]; h != nil && entry.uncertainty == nil {
			d.transmissions[entry.localID] = h
		}
	}
	var started []*Handle
	for _, h := range loaded {
		if d.transmissions[h.localID] = h; h != previous[h.localID] && !h.ended {
			if started = append(started, h); h.isInputUnread {
				d.shard.startGoroutine(h.reloadInput)
			}
		}
	}
	for localID, h := range previous {
		if d.transmissions[localID] != h {
			h.report = nil // The job continues elsewhere, so this end is no event.
			h.endJob(nil, errVoid)
		}
	}
	d.adoptOutbox(stored, started...)
	if len(d.unacked) > 0 && d.state == stateBackoff && slices.ContainsFunc(started, func(h *Handle) bool { return h.resumed }) {
		d.restartSending() // A refusal that another process never saw does not delay its first try.
	}
}

// reloadInput reads the input of h until that succeeds or the job ends, and then uploads it. It needs no lock.
func (h *Handle) reloadInput() {
	s := h.device.shard
	for precisetimer.SleepUnlessCanceled(s.client.ctx, rereadInterval) {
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
		h.startUpload()
	}
}
