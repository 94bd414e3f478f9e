package client

import (
	"errors"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// This file keeps a device's handles in step with its outbox, which other processes may change too.

// changeOutbox applies change to the device's outbox, stores the result, and only then sends it.
// added is the handle of an entry that change appends, or nil. If change fails, nothing changes.
func (d *Device) changeOutbox(added *Handle, change func(*outbox) error) error {
	defer d.lockOutbox()()
	known := map[uint64]*Handle{}
	if added != nil {
		known[added.localID] = added
	}
	s, stored := d.shard, new(outbox)
	s.lock()
	defer s.unlock()
	if s.closed {
		return ErrClosed
	}
	// A concurrent Retry of the same job may hold the claim.
	wasClaimed := added != nil && d.directory != nil && d.directory.claimed[added.localID] != nil
	var err error
	if d.directory == nil {
		d.addLocalState(stored)
		err = change(stored)
	} else {
		s.unlock()
		stored, err = d.changeDirectory(change, known)
		s.lock()
	}
	if err == nil {
		d.adoptOutbox(stored, known, added)
	} else if added != nil && !wasClaimed {
		d.directory.releaseEntry(added.localID)
	}
	return err
}

// refreshOutbox takes over the jobs of dead processes.
func (d *Device) refreshOutbox() error {
	return d.changeOutbox(nil, func(*outbox) error { return nil })
}

// addLocalState adds what this process knows and stored lacks: everything for an outbox in memory,
// and otherwise its newest ack, and its requests if the state file was lost. The caller holds the
// shard's mutex.
func (d *Device) addLocalState(stored *outbox) {
	stored.head.raiseTo(d.head)
	localIDs := stored.listLocalIDs()
	for _, h := range d.unacked {
		// Another process drops a pinned entry from the directory when it is void.
		if !localIDs[h.localID] && h.ack == nil && !h.ended && !h.foreign && (!h.pinned || d.directory == nil) {
			stored.entries = append(stored.entries, outboxEntry{h.localID, h.pinned, h.request})
		}
	}
}

// updateDirectory changes and saves the stored outbox, then calls inspect, all under the directory's
// lock. The caller holds outboxLock, but not the shard's mutex.
func (d *Device) updateDirectory(change func(*outbox) error, inspect func(*outbox)) error {
	lock, err := d.directory.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	stored, err := d.directory.loadState()
	if err != nil {
		return err
	}
	d.shard.mutex.Lock()
	d.addLocalState(stored)
	d.shard.mutex.Unlock()
	if err := change(stored); err != nil {
		return err
	}
	if err := d.directory.saveState(stored); err != nil {
		return err
	}
	inspect(stored)
	return nil
}

// changeDirectory also adds to known a handle for each job of a dead process, which it claims, and
// for each job of a live process whose request or input may still need the uplink.
func (d *Device) changeDirectory(change func(*outbox) error, known map[uint64]*Handle) (result *outbox, err error) {
	err = d.updateDirectory(change, func(stored *outbox) {
		result = stored
		for _, entry := range stored.entries {
			if added := known[entry.localID]; added != nil && added.retried {
				_ = d.directory.removeFailed(entry.localID) // The job's end removes or replaces what is left.
			}
			if d.directory.claimed[entry.localID] != nil {
				continue
			}
			h := d.loadHandle(entry)
			if h.resumed || entry.request.JobID.Sequence > stored.head.sequence || h.load.getPendingBytes() > 0 {
				known[entry.localID] = h
			}
		}
	})
	return result, err
}

// loadHandle returns a handle for an entry of another process.
func (d *Device) loadHandle(entry outboxEntry) *Handle {
	h := d.newHandle(entry.request, nil, nil)
	current, answered := d.directory.readProgress(entry.localID)
	h.localID, h.pinned, h.answered, h.mayHaveRun = entry.localID, entry.pinned, answered, answered
	// An entry that cannot be claimed is still sent, so that it blocks no later one.
	if h.resumed, _ = d.directory.claimEntry(entry.localID); h.resumed {
		h.input = d.directory.readInput(entry.localID, entry.request)
		h.load.exempt = !h.hasInput()
		if current.confirmedBytes > 0 {
			d.directory.writeProgress(entry.localID, progress{})
		}
	} else {
		h.foreign, h.load.confirmedBytes = true, int(min(current.confirmedBytes, entry.request.InputBytes))
		d.inheritRate(current)
	}
	return h
}

// queueStore makes the directory follow the progress or the end of h. The caller holds the shard's mutex.
func (h *Handle) queueStore() {
	d := h.device
	if d.directory == nil || h.foreign || h.localID == 0 || d.shard.closed {
		return
	}
	if d.changedJobs == nil {
		d.changedJobs = map[*Handle]struct{}{}
		d.shard.startGoroutine(func() {
			defer d.lockOutbox()()
			d.storeChangedJobs()
		})
	}
	d.changedJobs[h] = struct{}{}
}

// storeChangedJobs is called with outboxLock held.
func (d *Device) storeChangedJobs() {
	var ended []*Handle
	open := map[uint64]progress{}
	d.shard.mutex.Lock()
	for h := range d.changedJobs {
		if h.ended && !errors.Is(h.failure, ErrClosed) {
			ended = append(ended, h)
		} else {
			open[h.localID] = progress{uint32(h.load.confirmedBytes), uint64(d.getUplink().rate.getBytesPerSecond())}
		}
	}
	d.changedJobs = nil
	home := d.home.worker
	d.shard.mutex.Unlock()
	d.directory.saveHome(home)
	for localID, current := range open {
		d.directory.writeProgress(localID, current)
	}
	if len(ended) == 0 {
		return
	}
	if err := d.removeFromOutbox(ended); err != nil {
		d.shard.client.options.Logger.Warn("cannot remove an ended job from the outbox", "device", d.id.Name, "error", err)
	}
}

// removeFromOutbox deletes the entries of ended jobs, and the inputs of the certified ones. After an error the
// entries stay, and the next change of the outbox finds their outcomes again.
func (d *Device) removeFromOutbox(ended []*Handle) error {
	releaseEntries := func(*outbox) {
		for _, h := range ended {
			d.directory.releaseEntry(h.localID)
		}
	}
	defer releaseEntries(nil)
	var inputError error
	err := d.updateDirectory(func(stored *outbox) error {
		for _, h := range ended {
			if err := h.disposeInput(); err != nil {
				inputError = err
			} else {
				stored.removeEntry(h.localID)
			}
		}
		return nil
	}, releaseEntries)
	return errors.Join(inputError, err)
}

func (h *Handle) disposeInput() error {
	if h.failure == nil {
		return h.device.directory.removeInput(h.localID)
	}
	return h.device.directory.keepInput(h.localID, &failure{*h.request, sanitizeText(h.failure.Error())})
}

// adoptOutbox makes d.unacked follow stored. known holds the handles of entries that may be new to
// this process. The caller holds the shard's mutex.
func (d *Device) adoptOutbox(stored *outbox, known map[uint64]*Handle, added *Handle) {
	id, previous := d.shard.client.manifest.ID(), d.unacked
	for localID, h := range d.foreignJobs {
		switch replacement := known[localID]; {
		case replacement == nil || h.ack == nil:
		case replacement.foreign && *replacement.request == *h.request:
			delete(known, localID)
		default:
			h.endVoid()
		}
	}
	d.openCount += len(known)
	for _, h := range previous {
		if replacement := known[h.localID]; replacement != nil && (!replacement.foreign || h.ended && *replacement.request != *h.request) {
			h.endVoid() // Its process has died since, or it has failed and is retried.
		} else {
			if replacement != nil {
				d.openCount--
			}
			known[h.localID] = h
		}
	}
	d.unacked = nil
	renumbered := false
	for _, entry := range stored.entries {
		h := known[entry.localID]
		delete(known, entry.localID)
		if h == nil || h.ack != nil || h.ended {
			continue
		}
		if h.digest == (record.Digest{}) {
			h.request, h.digest = entry.request, id.Hash(entry.request)
			if h.resumed && len(d.resumed) < maxDirectoryJobs {
				d.resumed = append(d.resumed, h)
			}
		} else if *h.request != *entry.request {
			h.replaceRequest(entry.request)
			renumbered = true
		}
		d.appendUnacked(h)
	}
	for _, h := range known {
		if h.ack == nil {
			h.endVoid()
		}
	}
	d.head.raiseTo(stored.head)
	d.tip = stored.getTip(id)
	switch appended := !renumbered && len(previous) <= len(d.unacked) && slices.Equal(previous, d.unacked[:len(previous)]); {
	case len(d.unacked) == 0:
		d.setSentCount(0)
		d.shard.cancelDeadline(&d.deadline)
	case !appended:
		d.restartSending()
	case added != nil || len(previous) < len(d.unacked):
		d.sendQueued(len(previous) == 0)
	}
}

func (h *Handle) replaceRequest(request *record.Request) {
	s := h.device.shard
	s.cancelWatches(h)
	h.request, h.digest = request, s.client.manifest.ID().Hash(request)
	h.hint, h.voidProof, h.archivedBy, h.unknownTo, h.mayHaveRun = nil, nil, 0, 0, false
	h.emitEvent(Event{Kind: EventRenumbered})
}

// endVoid ends a job whose entry has left the outbox.
func (h *Handle) endVoid() {
	if !h.resumed {
		h.observer = nil // Resubmit reports what became of the job ID.
	}
	h.endJob(nil, errVoid)
}
