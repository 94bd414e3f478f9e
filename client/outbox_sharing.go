package client

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file lets any number of processes use one directory. Each appends its jobs to the state, and follows them with proxies:
// handles that never use the network. One process, the sender, has a transmission for every open job: a handle like
// those of NewDevice, which no caller sees. The methods are called with outboxLock held, unless they say otherwise.

const (
	// A process with open jobs polls the directory. The interval grows while nothing changes.
	minDirectoryPollInterval = time.Millisecond
	maxDirectoryPollInterval = 50 * time.Millisecond
	maxSenderPollInterval    = 10 * time.Millisecond
	// A sender offers its role to the others after maxSenderStall and stallRoundTrips without progress, since they may have another network.
	maxSenderStall  = 5 * time.Second
	stallRoundTrips = 4 * coldRoundTrips
)

// sharedJobs is a process's view of its directory. The shard's mutex guards it.
type sharedJobs struct {
	// lastStored is the state after this process's last transaction. It is replaced, never modified.
	lastStored *outbox
	// proxies holds the open jobs that this process follows, by local ID. It owns those with isStored.
	proxies map[uint64]*Handle
	// transmissions is empty unless this process is the sender. A job stays in it until it has left the state.
	transmissions map[uint64]*Handle
	// progressAt is the last sign that the transmissions advance, or the end of a run that they wait for.
	progressAt time.Duration
	// partialUploadAt is when a transmission last uploaded a part of its input, or this process last lacked the sender role.
	partialUploadAt time.Duration
	// syncError keeps new entries of the state from being sent.
	syncError error
	isPolling bool
	// isDraining is true once Collect has returned the last job of this process, which may then exit at any time. Through a relay
	// that does no harm, since a request enters the log only with its input.
	isDraining bool
}

func (d *Device) newProxy(entry outboxEntry) *Handle {
	h := d.newHandle(entry.request, nil, nil)
	h.localID, h.pinned, h.isProxy = entry.localID, entry.pinned, true
	return h
}

// adoptProxies adds the handles of added, and makes all proxies follow stored. The caller holds the shard's mutex.
func (d *Device) adoptProxies(stored *outbox, added []*Handle) {
	id := d.shard.client.manifest.ID()
	d.lastStored = stored
	d.head.raiseTo(stored.head)
	for _, h := range added {
		if unowned := d.proxies[h.localID]; unowned != nil {
			unowned.endJob(nil, errVoid)
		}
		d.proxies[h.localID] = h
		if d.openCount++; !h.isAwaited {
			d.addResumed(h)
		}
	}
	absent := maps.Clone(d.proxies)
	for _, entry := range stored.entries {
		h := absent[entry.localID]
		if delete(absent, entry.localID); h == nil || h.ack != nil {
			continue
		}
		if h.digest == (record.Digest{}) {
			h.request, h.digest = entry.request, id.Hash(entry.request)
		} else if *h.request != *entry.request {
			h.replaceRequest(entry.request)
		}
		if entry.uncertainty != nil {
			h.endJob(nil, entry.uncertainty)
		}
	}
	for localID, h := range absent {
		delete(d.proxies, localID)
		h.endVoid()
	}
	d.startPolling()
}

// followEntry returns the proxy of entry. For another process's job it makes one, so that this process takes over if that stops.
// The caller holds the shard's mutex.
func (d *Device) followEntry(entry outboxEntry) *Handle {
	if d.proxies[entry.localID] == nil {
		h := d.newProxy(entry)
		h.digest, d.proxies[entry.localID] = d.shard.client.manifest.ID().Hash(entry.request), h
		d.openCount++
		d.startPolling()
	}
	return d.proxies[entry.localID]
}

// trimTransmissions reports whether this process needs the sender role. While isDraining it only completes the inputs
// whose deadlines it has started, and drops the later transmissions. The caller holds the shard's mutex.
func (d *Device) trimTransmissions() bool {
	if len(d.proxies) > 0 {
		d.isDraining = false
		return true
	} else if !d.isDraining {
		return slices.ContainsFunc(slices.Collect(maps.Values(d.transmissions)), func(h *Handle) bool { return !h.ended })
	}
	entries := d.lastStored.entries
	for ; len(entries) > 0; entries = entries[:len(entries)-1] {
		if h := d.transmissions[entries[len(entries)-1].localID]; h != nil && !h.ended && h.isInputPending() {
			break
		}
	}
	if len(d.transmissions) > 0 {
		d.adoptTransmissions(&outbox{head: d.head, entries: entries}, nil)
	}
	return len(entries) > 0
}

// startPolling is called with the shard's mutex held.
func (d *Device) startPolling() {
	if !d.isPolling {
		d.isPolling = true
		d.shard.startGoroutine(d.pollDirectory)
	}
}

// pollDirectory returns once this process has no open job. It takes outboxLock.
func (d *Device) pollDirectory() {
	var throttle pollThrottle
	var state polledState
	var restoreTime time.Time
	for interval := minDirectoryPollInterval; throttle.sleep(d.shard.client.ctx, interval); {
		unlock := d.lockOutbox()
		isSender, hasOpenJobs := d.updateSender(true)
		if !hasOpenJobs {
			unlock()
			return
		}
		if interval = min(interval+interval/8, maxDirectoryPollInterval); d.readReports() {
			interval = minDirectoryPollInterval
		} else if isSender && !d.directory.role.isStalled {
			interval = min(interval, maxSenderPollInterval)
		}
		hasState := state.reload(d.directory)
		if hasState && isSender && time.Since(restoreTime) >= heartbeatInterval {
			d.restoreReports(state.stored)
			restoreTime = time.Now()
		}
		if hasState && d.isBehind(state.stored, isSender) {
			_ = d.applyChange(nil, nil, false) // The next poll tries again.
		}
		unlock()
	}
}

// polledState is the state file, read outside a transaction.
type polledState struct {
	content []byte
	stored  *outbox
}

// reload reports whether stored is valid.
func (p *polledState) reload(o *outboxDirectory) bool {
	if content, _ := o.files.ReadFile(o.getStatePath()); p.stored == nil || !bytes.Equal(content, p.content) {
		p.content, p.stored = content, new(outbox)
		if _, err := o.decodeFile(content, p.stored); err != nil {
			p.stored = nil
		}
	}
	return p.stored != nil
}

// isBehind reports whether stored has news for a proxy or for the sender.
func (d *Device) isBehind(stored *outbox, isSender bool) bool {
	d.shard.mutex.Lock()
	defer d.shard.mutex.Unlock()
	proxyCount := 0
	for _, entry := range stored.entries {
		if h := d.proxies[entry.localID]; h != nil {
			if proxyCount++; h.ack == nil && (*h.request != *entry.request || entry.uncertainty != nil) {
				return true
			}
		}
		if isSender && !d.isDraining && d.needsTransmission(entry) {
			return true
		}
	}
	return proxyCount < len(d.proxies)
}

// readReports reports whether a proxy has had an event.
func (d *Device) readReports() (hasChanged bool) {
	var remote []*Handle
	d.shard.lock()
	for localID, h := range d.proxies {
		if transmission := d.transmissions[localID]; transmission != nil && transmission.report != nil {
			h.applyReport(transmission.report)
		} else {
			remote = append(remote, h)
		}
	}
	d.shard.unlock()
	for _, h := range remote {
		hasChanged = h.readReport() || hasChanged
	}
	return hasChanged
}

// updateSender competes for the role while this process has open jobs, and ends its transmissions if it lacks the role.
// With endsPolling, the caller is pollDirectory, and returns unless hasOpenJobs.
func (d *Device) updateSender(endsPolling bool) (isSender, hasOpenJobs bool) {
	s, o := d.shard, d.directory
	isOffline := s.client.isOffline()
	s.lock()
	if hasOpenJobs = d.trimTransmissions() && !s.closed; endsPolling {
		d.isPolling = hasOpenJobs
	}
	if !o.role.isHeld {
		d.progressAt, d.partialUploadAt = s.now, s.now
	} else {
		maxStall := maxSenderStall + stallRoundTrips*s.client.roundTrip.get()
		isUploading := s.now-d.partialUploadAt <= maxStall // Another sender could lose that progress.
		o.role.isStalled = isOffline || o.role.hasUnwrittenReport && !isUploading || s.now-max(d.progressAt, s.heardAt) > maxStall
	}
	s.unlock()
	if !hasOpenJobs {
		o.releaseSenderRole()
		o.role.isStalled = false
	} else if o.updateSenderRole() {
		return true, true
	}
	s.lock()
	defer s.unlock()
	if len(d.transmissions) > 0 {
		d.adoptTransmissions(new(outbox), nil)
	}
	return false, hasOpenJobs
}

// waitForOtherInputs keeps the sender from exiting before the workers have the inputs of the requests that it has sent for
// other processes, since those may be stopped. It needs no lock.
func (d *Device) waitForOtherInputs(ctx context.Context) {
	isComplete := func(h *Handle) bool {
		proxy := d.proxies[h.localID]
		return h.ended || !h.isInputPending() || proxy != nil && proxy.isAwaited
	}
	if d.directory == nil {
		return
	}
	d.shard.lock()
	d.isDraining = len(d.transmissions) > 0 && !d.hasRelays()
	d.trimTransmissions()
	pending := slices.DeleteFunc(slices.Collect(maps.Values(d.transmissions)), isComplete)
	d.shard.unlock()
	for throttle := new(pollThrottle); len(pending) > 0 && throttle.sleep(ctx, maxSenderPollInterval/2); {
		d.shard.mutex.Lock()
		pending = slices.DeleteFunc(pending, isComplete)
		d.shard.mutex.Unlock()
	}
}
