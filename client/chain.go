package client

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// This file keeps a device's handles in step with its outbox, which other processes may change too.

// changeOutbox applies change to the device's outbox, stores the result, and only then sends it. change may run
// more than once. After an error other than errNotSynced, nothing has changed.
func (d *Device) changeOutbox(change func(*outbox) error) error {
	defer d.lockOutbox()()
	return d.applyChange(nil, change, false)
}

// refreshOutbox takes over the jobs of dead processes.
func (d *Device) refreshOutbox() error { return d.changeOutbox(nil) }

// applyChange is changeOutbox for a caller that holds outboxLock. added is the handle of an entry that change appends, or nil.
// With failsOnReadError, it takes over no job unless it can read the files of all. Otherwise those jobs must not block later ones.
func (d *Device) applyChange(added *Handle, change func(*outbox) error, failsOnReadError bool) (err error) {
	s, stored := d.shard, new(outbox)
	var loaded []*Handle
	s.lock()
	defer s.unlock()
	switch {
	case s.closed:
		return ErrClosed
	case d.directory != nil:
		s.unlock()
		stored, loaded, err = d.changeDirectory(added, change, failsOnReadError)
		s.lock()
	case change == nil:
		return nil
	default:
		d.mergeLocalState(stored, d.copyLocalState())
		err = change(stored)
	}
	if errors.Is(err, errNotSynced) {
		for _, h := range d.unacked {
			h.needsSync = true
		}
		if added != nil {
			added.needsSync = true
		}
	} else if err != nil {
		return err
	}
	d.adoptOutbox(stored, loaded, added)
	return err
}

// changeDirectory returns the changed outbox, and the handles of other processes' jobs in it.
func (d *Device) changeDirectory(added *Handle, change func(*outbox) error, failsOnReadError bool) (*outbox, []*Handle, error) {
	wasStored := added == nil || added.isStored
	stored, err := d.updateDirectory(change)
	if !wasStored && added.isStored {
		d.finishStoringInput(added, err)
	}
	if ignoreError(err, errNotSynced) != nil {
		return nil, nil, err
	}
	d.directory.removeLeftovers(stored)
	loaded, readError := d.loadHandles(stored)
	if readError != nil && failsOnReadError {
		for _, h := range loaded {
			d.directory.releaseEntry(h.localID)
		}
		return nil, nil, readError
	}
	return stored, loaded, err
}

// updateDirectory changes and saves the stored outbox. If change is nil, it writes only to restore lost entries or to convert version 1.
// The caller holds outboxLock, but not the shard's mutex.
func (d *Device) updateDirectory(change func(*outbox) error) (stored *outbox, _ error) {
	err := d.directory.runTransaction(func(current *transaction) (err error) {
		if stored, err = d.directory.loadState(); err != nil {
			return err
		}
		if stored.isVersion1 {
			if err := d.directory.convertVersion1(d.shard.client.manifest.ID(), stored); err != nil {
				return err
			}
		}
		previous, entryCount := d.directory.encodeFile(stored), len(stored.entries)
		d.shard.mutex.Lock()
		local := d.copyLocalState()
		d.shard.mutex.Unlock()
		d.mergeLocalState(stored, local)
		if change != nil {
			err = change(stored)
		}
		content := d.directory.encodeFile(stored)
		if err != nil || change == nil && len(stored.entries) == entryCount || bytes.Equal(content, previous) {
			if err == nil && stored.isVersion1 && errors.Is(current.commit(content), errAborted) {
				return errAborted // After another error, such as a full disk, the next call converts the state.
			}
			return err
		}
		if err = current.commit(content); err == nil {
			d.shard.mutex.Lock()
			d.ackedDigests = d.ackedDigests[len(local.ackedDigests):]
			d.shard.mutex.Unlock()
		}
		return err
	})
	return stored, err
}

// localState is a copy of what a process knows about its outbox.
type localState struct {
	outbox
	ackedDigests []record.Digest
	// ownIDs holds the entries that only this process removes. Another drops a pinned one when it is void.
	ownIDs map[uint64]bool
}

// copyLocalState is called with the shard's mutex held.
func (d *Device) copyLocalState() *localState {
	local := &localState{outbox: outbox{head: d.head}, ackedDigests: slices.Clone(d.ackedDigests), ownIDs: map[uint64]bool{}}
	for _, h := range d.unacked {
		entry := outboxEntry{localID: h.localID, pinned: h.pinned, request: h.request, isLogged: h.ack != nil, lostPrevious: h.lostPrevious}
		entry.setQueuedAtMs(h.queuedAtMs)
		local.entries = append(local.entries, entry)
		local.ownIDs[h.localID] = h.ack == nil && !h.ended && !h.foreign && (!h.pinned || d.directory == nil)
	}
	return local
}

// mergeLocalState adds what this process knows and stored lacks: everything for an outbox in memory, and
// otherwise its acks, and, if the state file was lost, its requests with the open ones that they continue.
func (d *Device) mergeLocalState(stored *outbox, local *localState) {
	id, storedIDs := d.shard.client.manifest.ID(), stored.listLocalIDs()
	stored.head.raiseTo(local.head)
	local.markLogged(id, nil)
	var lost []outboxEntry
	for _, entry := range slices.Backward(local.entries) {
		if !storedIDs[entry.localID] && (local.ownIDs[entry.localID] ||
			d.directory != nil && len(lost) > 0 && lost[len(lost)-1].getPrevious() == entry.computeHead(id) && !d.directory.isInputAbsent(entry.localID)) {
			lost = append(lost, entry)
		}
	}
	if slices.Reverse(lost); len(lost) > 0 {
		// The entries after their predecessor were added since the loss.
		index := slices.IndexFunc(stored.entries, func(entry outboxEntry) bool { return entry.computeHead(id) == lost[0].getPrevious() })
		stored.entries = slices.Insert(stored.entries, index+1, lost...)
	}
	stored.markLogged(id, local.ackedDigests)
}

// queueStore makes the directory follow the progress or the end of h. The caller holds the shard's mutex.
func (h *Handle) queueStore() {
	d := h.device
	if d.directory == nil || h.foreign || !h.isStored || d.shard.closed {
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
	var releasedIDs []uint64
	open := map[uint64]progress{}
	d.shard.mutex.Lock()
	for h := range d.changedJobs {
		switch {
		case h.replacement != nil:
		case errors.Is(h.failure, ErrUnauthorized):
			releasedIDs = append(releasedIDs, h.localID) // The job has an outcome, which the device can fetch once it is enrolled.
		case h.ended && !errors.Is(h.failure, ErrClosed):
			d.endedJobs = append(d.endedJobs, h)
		default:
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
	for _, localID := range releasedIDs {
		d.directory.releaseEntry(localID)
	}
	if len(d.endedJobs) == 0 {
		return
	}
	if d.removalError = d.removeEndedJobs(); d.removalError != nil {
		d.shard.client.options.Logger.Warn("cannot remove an ended job from the outbox", "device", d.id.Name, "error", d.removalError)
	}
}

// removeEndedJobs deletes the entries of endedJobs, and the inputs of the certified ones. After an error the
// jobs stay there for the next call. If none succeeds, the next process finds their outcomes again.
func (d *Device) removeEndedJobs() error {
	var disposed, remaining []*Handle
	var inputError error
	for _, h := range d.endedJobs {
		if err := h.disposeInput(); err != nil {
			remaining, inputError = append(remaining, h), err
		} else {
			disposed = append(disposed, h)
		}
	}
	stored, err := d.updateDirectory(func(stored *outbox) error {
		for _, h := range disposed {
			stored.removeEntry(h.localID)
		}
		return nil
	})
	if err == nil {
		for _, h := range disposed {
			d.directory.releaseEntry(h.localID)
		}
		d.endedJobs = remaining
		d.directory.removeLeftovers(stored)
	}
	return cmp.Or(inputError, err)
}

func (h *Handle) disposeInput() error {
	if h.failure == nil {
		return h.device.directory.removeInput(h.localID)
	}
	return h.device.directory.keepInput(h.localID, &failure{*h.request, sanitizeText(h.failure.Error())})
}

// mergeHandles returns, by local ID, the unacked handles and those of loaded that are new or replace one.
// The caller holds the shard's mutex.
func (d *Device) mergeHandles(loaded []*Handle) map[uint64]*Handle {
	known := map[uint64]*Handle{}
	for _, h := range loaded {
		known[h.localID] = h
	}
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
	for _, h := range d.unacked {
		if replacement := known[h.localID]; replacement != nil && (!replacement.foreign || h.ended && *replacement.request != *h.request) {
			replacement.mayHaveRun, replacement.isSubmitted = replacement.mayHaveRun && (h.mayHaveRun || h.ended), h.isSubmitted
			h.endVoid() // Its process has died since, or it has failed and is retried.
		} else {
			if replacement != nil {
				d.openCount--
			}
			known[h.localID] = h
		}
	}
	return known
}

// adoptOutbox makes d.unacked follow stored. loaded and added are the handles of entries that may be new to
// this process. The caller holds the shard's mutex.
func (d *Device) adoptOutbox(stored *outbox, loaded []*Handle, added *Handle) {
	if added != nil {
		loaded = append(loaded, added)
	}
	id, previous, known := d.shard.client.manifest.ID(), d.unacked, d.mergeHandles(loaded)
	d.unacked = nil
	renumbered := false
	for _, entry := range stored.entries {
		h := known[entry.localID]
		delete(known, entry.localID)
		if h == nil || h.ack != nil || h.ended {
			continue
		}
		if h.lostPrevious = entry.lostPrevious; h.digest == (record.Digest{}) {
			h.request, h.digest = entry.request, id.Hash(entry.request)
			if h != added {
				d.addResumed(h)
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
	h.resetAnswers()
	h.request, h.digest = request, h.device.shard.client.manifest.ID().Hash(request)
	h.emitEvent(Event{Kind: EventRenumbered})
}

// resetAnswers discards the subscriptions of a request that has left the outbox, and what the seats said about it.
func (h *Handle) resetAnswers() {
	h.device.shard.cancelWatches(h)
	h.hint, h.voidProof, h.archivedBy, h.unknownTo, h.gapBy, h.provenBy, h.mayHaveRun = nil, nil, 0, 0, 0, 0, false
	h.hasUsedID, h.unsentSinceMs, h.deniedAtMs = false, 0, getUnixMs()
}

// endVoid handles an unacked job whose entry has left the outbox.
func (h *Handle) endVoid() {
	switch {
	case h.ended:
	case h.device.shard.closed:
		h.endJob(nil, ErrClosed)
	case h.pinned && !h.foreign:
		h.startResubmission()
	default:
		h.endJob(nil, errVoid)
	}
}
