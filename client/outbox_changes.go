package client

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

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
func (d *Device) applyChange(added *Handle, change func(*outbox) error, failsOnReadError bool) error {
	s, stored := d.shard, new(outbox)
	s.lock()
	if !s.closed && d.directory != nil {
		s.unlock()
		return d.changeDirectory(added, change, failsOnReadError)
	}
	defer s.unlock()
	if s.closed {
		return ErrClosed
	} else if change == nil {
		return nil
	}
	d.mergeLocalState(stored, d.copyLocalState())
	if err := change(stored); err != nil {
		return err
	}
	if added == nil {
		d.adoptOutbox(stored)
	} else {
		d.adoptOutbox(stored, added)
	}
	return nil
}

func (d *Device) changeDirectory(added *Handle, change func(*outbox) error, failsOnReadError bool) error {
	wasStored := added == nil || added.isStored
	d.directory.readSenderRecord() // The wait for a stopped holder of the directory's lock then counts toward senderTimeout.
	stored, err := d.updateDirectory(change)
	if !wasStored && added.isStored {
		d.finishStoringInput(added, err)
	}
	if ignoreError(err, errNotSynced) != nil {
		return err
	}
	d.directory.removeLeftovers(stored)
	proxies, readError := d.claimJobs(stored)
	if readError != nil && failsOnReadError {
		for _, h := range proxies {
			d.directory.releaseEntry(h.localID)
		}
		return readError
	}
	d.shard.lock()
	if added != nil {
		added.isProxy, proxies = true, append(proxies, added)
	}
	d.adoptProxies(stored, proxies)
	d.shard.unlock()
	if isSender, _ := d.updateSender(false); isSender {
		d.sendEntries(stored, added)
	}
	return err
}

// updateDirectory changes and saves the stored outbox. If change is nil, it writes only to restore lost entries or to convert an earlier version.
// The caller holds outboxLock, but not the shard's mutex.
func (d *Device) updateDirectory(change func(*outbox) error) (stored *outbox, _ error) {
	err := d.directory.runTransaction(func(current *transaction) (err error) {
		if stored, err = d.directory.loadState(); err != nil {
			return err
		}
		if stored.earlierVersion != 0 {
			if err := d.directory.convertState(stored); err != nil {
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
			if err == nil && stored.earlierVersion != 0 && errors.Is(current.commit(content), errAborted) {
				return errAborted // After another error, such as a full disk, the next call converts the state.
			}
			return err
		}
		if err = current.commit(content); err == nil {
			d.shard.mutex.Lock()
			stored.isSynced, d.ackedDigests = true, d.ackedDigests[len(local.ackedDigests):]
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
	// ownIDs holds the entries that only this process removes.
	ownIDs map[uint64]bool
}

// copyLocalState is called with the shard's mutex held.
func (d *Device) copyLocalState() *localState {
	local := &localState{outbox: outbox{head: d.head}, ackedDigests: slices.Clone(d.ackedDigests), ownIDs: map[uint64]bool{}}
	if d.directory == nil {
		for _, h := range d.unacked {
			local.entries = append(local.entries, outboxEntry{localID: h.localID, pinned: h.pinned, request: h.request, isLogged: h.ack != nil})
			local.ownIDs[h.localID] = h.ack == nil && !h.ended
		}
		return local
	}
	local.entries = slices.Clone(d.lastStored.entries)
	for index, entry := range local.entries {
		if h := d.proxies[entry.localID]; h != nil {
			local.entries[index].isLogged, local.ownIDs[entry.localID] = entry.isLogged || h.ack != nil, h.isStored
		}
	}
	return local
}

// mergeLocalState adds what this process knows and stored lacks: everything for an outbox in memory, and
// otherwise its acks, and, if the state file was lost, its requests with the open ones that they continue.
func (d *Device) mergeLocalState(stored *outbox, local *localState) {
	id, storedIDs := d.shard.client.manifest.ID(), stored.listLocalIDs()
	stored.head.raiseTo(local.head)
	var lost []outboxEntry
	for _, entry := range slices.Backward(local.entries) {
		if storedIDs[entry.localID] {
			continue
		}
		// The sender of a directory may have dropped a void entry.
		if local.ownIDs[entry.localID] && (d.directory == nil || entry.isLogged || !d.isDroppedIfVoid(entry)) ||
			d.directory != nil && len(lost) > 0 && lost[len(lost)-1].getPrevious() == entry.computeHead(id) && !d.directory.isInputAbsent(entry.localID) {
			lost = append(lost, entry)
		}
	}
	if slices.Reverse(lost); len(lost) > 0 {
		(&outbox{head: local.head, entries: lost}).markLogged(id, nil)
		// The entries after their predecessor were added since the loss.
		index := slices.IndexFunc(stored.entries, func(entry outboxEntry) bool { return entry.computeHead(id) == lost[0].getPrevious() })
		stored.entries = slices.Insert(stored.entries, index+1, lost...)
	}
	stored.markLogged(id, local.ackedDigests)
}

// queueStore makes the directory follow an event of a transmission, or the end of a proxy. The caller holds the shard's mutex.
func (h *Handle) queueStore() {
	d := h.device
	if h.report == nil && (d.directory == nil || !h.isStored) || d.shard.closed {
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
	reports := map[uint64]jobReport{}
	d.shard.mutex.Lock()
	for h := range d.changedJobs {
		switch {
		case h.report != nil:
			reports[h.localID] = *h.report
		case h.isStored && !errors.Is(h.failure, ErrUnauthorized):
			d.endedJobs = append(d.endedJobs, h)
		}
	}
	d.changedJobs = nil
	d.shard.mutex.Unlock()
	for _, h := range d.endedJobs {
		delete(reports, h.localID)
	}
	for localID, report := range reports {
		d.directory.writeUnsyncedFile(formatJobPath(d.directory.path, localID, reportExtension), &report)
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

// adoptOutbox makes d.unacked follow stored. added holds the handles of entries that are new to it. The caller holds the shard's mutex.
func (d *Device) adoptOutbox(stored *outbox, added ...*Handle) {
	id, previous, known := d.shard.client.manifest.ID(), d.unacked, map[uint64]*Handle{}
	for _, h := range slices.Concat(previous, added) {
		known[h.localID] = h
	}
	d.openCount += len(added)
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
		d.stopSending()
	case !appended:
		d.restartSending()
	case len(previous) < len(d.unacked):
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
	h.hint, h.voidProof, h.archivedBy, h.unknownTo, h.gapBy, h.provenBy = nil, nil, 0, 0, 0, 0
	h.needsSeat, h.hasGapAtRelay, h.sentAt = false, false, time.Time{}
}

// endVoid handles an unacked job whose entry has left the outbox.
func (h *Handle) endVoid() {
	switch {
	case h.ended:
	case h.device.shard.closed:
		h.endJob(nil, ErrClosed)
	case h.pinned && (h.device.directory == nil || h.isStored):
		h.startResubmission()
	default:
		h.endJob(nil, errVoid)
	}
}
