package relay

import (
	"slices"
	"time"
	"unique"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// This file fills the Directory from the seats' copies of the log's state. Each entry has a log time, and only a copy that is at least
// as new replaces it: that of the own seat, or one on which record.VoteQuorum rivals agree, of which one is honest.

const (
	// StaleSeatTimeout exceeds the time between an idle log's commits, plus ClockInterval. The worker follows the rivals once the
	// own seat's copy has not advanced for that long, or lags by that much.
	StaleSeatTimeout = 3 * time.Second
	// staleDirectoryTimeout leaves time to dial them.
	staleDirectoryTimeout = StaleSeatTimeout + time.Second
	// minRivalMergeInterval bounds the work that one rival's updates cause.
	minRivalMergeInterval = 50 * time.Millisecond
)

// versioned is an entry of the directory. The log had value at timeMs or later.
type versioned[T comparable] struct {
	value  T
	timeMs uint64
	// isFromRivals is true while the own seat reports another value, which is older.
	isFromRivals bool
}

// seatCopy is what one seat has reported. It outlasts the connection, since its time keeps it from replacing anything newer.
type seatCopy struct {
	timeMs, clockMs uint64
	// The times are 0 before the first update.
	receivedAt, advancedAt, mergedAt time.Duration
	workers                          [record.OwnerCount][]unique.Handle[relayprotocol.WorkerState]
	// catalog is encoded.
	catalog    unique.Handle[string]
	priorities [record.OwnerCount]relayprotocol.Priority
}

// sources holds the seats' copies, and the entries that result from them.
type sources struct {
	seats      [record.OwnerCount]seatCopy
	workers    [record.OwnerCount][]versioned[unique.Handle[relayprotocol.WorkerState]]
	catalog    versioned[unique.Handle[string]]
	priorities [record.OwnerCount]versioned[relayprotocol.Priority]
	ownView    relayprotocol.View
	// deviceTimesMs has the log time of each of Directory.deviceKeys.
	deviceTimesMs map[string]uint64
	// revocationTimesMs has, for a device's name, when each rival has last shown it as revoked.
	revocationTimesMs map[string][record.OwnerCount]uint64
}

// mergeEntry updates entry from the values that getValue finds in the seats' copies. It reports whether the entry has changed, apart from its time.
func mergeEntry[T comparable](d *Directory, entry *versioned[T], getValue func(*seatCopy) T) bool {
	seats, earlier := &d.sources.seats, *entry
	var values [record.OwnerCount]T
	for seat := range seats {
		values[seat] = getValue(&seats[seat])
	}
	if own := &seats[d.owner]; own.receivedAt != 0 && own.timeMs >= entry.timeMs {
		entry.value, entry.timeMs = values[d.owner], own.timeMs
	}
	for seat, value := range values {
		if slices.Index(values[:], value) != seat {
			continue
		}
		var timesMs [record.OwnerCount]uint64
		for other := range record.Owner(record.OwnerCount) {
			if other != d.owner && values[other] == value {
				timesMs[other] = seats[other].timeMs
			}
		}
		if timeMs := getThirdHighest(timesMs); timeMs > entry.timeMs {
			entry.value, entry.timeMs = value, timeMs
		}
	}
	entry.isFromRivals = entry.value != values[d.owner]
	return entry.value != earlier.value || entry.isFromRivals != earlier.isFromRivals
}

// HandleDirectoryMessage takes each message of seat, and ignores those that say nothing about the log's state. It retains message.
// It reports whether the result of Directory.GetCatalog has changed.
func (r *Relay) HandleDirectoryMessage(now time.Duration, seat record.Owner, message codec.Value) (hasNewCatalog bool) {
	d := &r.Directory
	switch message := message.(type) {
	case *relayprotocol.Clock:
		d.sources.seats[seat].clockMs = message.TimeMs
	case *relayprotocol.DirectoryUpdate:
		known := &d.sources.seats[seat]
		if known.applyUpdate(now, message); seat == d.owner || known.mergedAt == 0 || now-known.mergedAt >= minRivalMergeInterval {
			known.mergedAt = now
			return d.mergeCopies()
		}
	case *relayprotocol.View:
		if seat == d.owner {
			d.sources.ownView = *message
			d.SetView(now, d.completeView())
		}
	case *relayprotocol.DeviceKeys:
		r.mergeDeviceKeys(now, seat, message)
	}
	return false
}

func (c *seatCopy) applyUpdate(now time.Duration, update *relayprotocol.DirectoryUpdate) {
	if c.receivedAt == 0 || update.TimeMs > c.timeMs {
		c.advancedAt = now
	}
	if c.receivedAt, c.timeMs, c.priorities = now, update.TimeMs, update.Priorities; update.IsFirst {
		clear(c.workers[:])
	}
	for _, state := range update.Workers {
		*findOrAppend(&c.workers[state.Worker.Owner], int(state.Worker.Index)) = unique.Make(state)
	}
	if update.Catalog != nil {
		c.catalog = unique.Make(string(codec.Append(nil, update.Catalog)))
	}
}

// getValue returns the zero value for the zero handle.
func getValue[T comparable](handle unique.Handle[T]) (value T) {
	if handle != (unique.Handle[T]{}) {
		value = handle.Value()
	}
	return value
}

func (d *Directory) mergeCopies() (hasNewCatalog bool) {
	s, hasNewWorkers, hasNewPriorities := &d.sources, false, false
	for owner := range record.OwnerCount {
		var counts [record.OwnerCount]int
		for seat := range s.seats {
			counts[seat] = len(s.seats[seat].workers[owner])
		}
		for index := range max(len(s.workers[owner]), counts[d.owner], getThirdHighest(counts)) {
			hasNewWorkers = mergeEntry(d, findOrAppend(&s.workers[owner], index), func(c *seatCopy) (state unique.Handle[relayprotocol.WorkerState]) {
				if index < len(c.workers[owner]) {
					state = c.workers[owner][index]
				}
				return state
			}) || hasNewWorkers
		}
		hasNewPriorities = mergeEntry(d, &s.priorities[owner], func(c *seatCopy) relayprotocol.Priority { return c.priorities[owner] }) || hasNewPriorities
	}
	if hasNewCatalog = mergeEntry(d, &s.catalog, func(c *seatCopy) unique.Handle[string] { return c.catalog }); hasNewCatalog {
		d.kernels.Catalog = nil
		_ = codec.Decode([]byte(getValue(s.catalog.value)), &d.kernels.Catalog) // It fails only while no seat has sent a catalog.
	}
	if hasNewWorkers {
		d.rebuildFleet()
	}
	if hasNewWorkers || hasNewPriorities {
		d.SetView(d.viewAt, d.completeView())
	}
	return hasNewCatalog
}

func (d *Directory) rebuildFleet() {
	var fleet relayprotocol.Fleet
	for owner, entries := range d.sources.workers {
		fleet[owner], d.kernels.Offers[owner] = make([]*record.Endpoint, len(entries)), make([]payload.KernelOffers, len(entries))
		for index, entry := range entries {
			if state := getValue(entry.value); state.TLSKey != (record.PublicKey{}) {
				fleet[owner][index], d.kernels.Offers[owner][index] = &state.Endpoint, state.Offers
			}
		}
	}
	d.SetFleet(&fleet)
}

// completeView returns the own seat's last view, with the slots and the priorities that the rivals have changed since.
func (d *Directory) completeView() *relayprotocol.View {
	view := d.sources.ownView
	for owner, entries := range d.sources.workers {
		if priority := d.sources.priorities[owner]; priority.isFromRivals {
			view.Priorities[owner] = priority.value
		}
		ownerView, isCopied := &view.Owners[owner], false
		for index, entry := range entries {
			if !entry.isFromRivals {
				continue
			} else if !isCopied {
				ownerView.Workers, ownerView.Slots, isCopied = slices.Clone(ownerView.Workers), 0, true
			}
			*findOrAppend(&ownerView.Workers, index) = placement.WorkerView{Slots: uint32(getValue(entry.value).Slots)}
		}
		for index := 0; isCopied && index < len(ownerView.Workers); index++ {
			ownerView.Slots += ownerView.Workers[index].Slots
		}
	}
	return &view
}

// mergeDeviceKeys also ends the jobs that were signed with a key that is no longer enrolled.
func (r *Relay) mergeDeviceKeys(now time.Duration, seat record.Owner, message *relayprotocol.DeviceKeys) {
	d, hasChanged := &r.Directory, false
	if d.sources.deviceTimesMs == nil {
		d.sources.deviceTimesMs, d.sources.revocationTimesMs = map[string]uint64{}, map[string][record.OwnerCount]uint64{}
	}
	for _, device := range message.Keys {
		knownKey, isKnown := d.deviceKeys[device.Name]
		timeMs := message.TimeMs
		if seat != d.owner {
			// Only the own seat adds a name, so that a liar cannot fill the memory.
			if !isKnown || device.Key != (record.PublicKey{}) {
				continue
			}
			timeMs = d.sources.recordRevocation(device.Name, seat, timeMs)
		}
		if knownTimeMs := d.sources.deviceTimesMs[device.Name]; timeMs > knownTimeMs || timeMs == knownTimeMs && seat == d.owner {
			d.deviceKeys[device.Name], d.sources.deviceTimesMs[device.Name] = device.Key, timeMs
			hasChanged = hasChanged || isKnown && knownKey != device.Key
		}
	}
	if r.now = now; hasChanged {
		for _, j := range r.listJobs(func(j *job) bool { return j.DeviceKey != d.FindDeviceKey(j.getDevice()) }) {
			r.denyJob(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerUnauthorized, Reason: "the device's key was replaced"})
		}
	}
}

// recordRevocation returns the latest time from which on record.VoteQuorum rivals have shown the device as revoked, or 0.
func (s *sources) recordRevocation(name string, seat record.Owner, timeMs uint64) uint64 {
	timesMs := s.revocationTimesMs[name]
	timesMs[seat] = max(timesMs[seat], timeMs)
	s.revocationTimesMs[name] = timesMs
	return getThirdHighest(timesMs)
}

// GetCatalog returns the newest catalog that the seats have sent.
func (d *Directory) GetCatalog() manifest.Catalog { return d.kernels.Catalog }

// GetOwnSeatDeadline returns when NeedsRivals becomes true, unless the own seat's copy advances first.
func (d *Directory) GetOwnSeatDeadline() time.Duration {
	return d.sources.seats[d.owner].advancedAt + StaleSeatTimeout
}

// NeedsRivals reports whether the worker must follow the rivals' directories, because its own seat is absent, has stopped or lags.
func (r *Relay) NeedsRivals(now time.Duration) bool {
	d := &r.Directory
	var clocksMs [record.OwnerCount]uint64
	for seat := range d.sources.seats {
		clocksMs[seat] = d.sources.seats[seat].clockMs
	}
	lags := getThirdHighest(clocksMs) > d.sources.seats[d.owner].timeMs+uint64(StaleSeatTimeout.Milliseconds())
	return lags || !r.carriers.seats[d.owner].isConnected || now >= d.GetOwnSeatDeadline()
}

// isCurrent is false if the directory lacks the devices' keys, or may miss what the log has done lately. A rival's update counts even if it has not
// advanced: every quorum includes one of any record.VoteQuorum seats, so the log itself has then stopped.
func (d *Directory) isCurrent(now time.Duration) bool {
	var receiptTimes [record.OwnerCount]time.Duration
	for seat := range record.Owner(record.OwnerCount) {
		if seat != d.owner {
			receiptTimes[seat] = d.sources.seats[seat].receivedAt
		}
	}
	own := &d.sources.seats[d.owner]
	return own.receivedAt != 0 && now-max(own.advancedAt, getThirdHighest(receiptTimes)) < staleDirectoryTimeout
}
