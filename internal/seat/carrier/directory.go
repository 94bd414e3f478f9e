package carrier

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gives the own workers what they need to relay and accept jobs, and those of a rival while their own seat cannot.

// DirectoryInterval spaces the views. Replies to offers carry the fresher loads.
const DirectoryInterval = 250 * time.Millisecond

// Run sends the changes that commits cause, until ctx ends.
func (c *Carrier) Run(ctx context.Context) {
	clockTicker := time.NewTicker(relay.ClockInterval)
	defer clockTicker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-clockTicker.C:
			c.SendClock()
		case <-c.changed:
			c.FollowState()
			precisetimer.SleepUnlessCanceled(ctx, DirectoryInterval)
		}
	}
}

// SendClock is due every relay.ClockInterval.
func (c *Carrier) SendClock() {
	c.readState(func(state *scheduler.Scheduler) {
		c.sendUpdatesLocked(state, c.links, true)
		c.sendClockLocked(state, 0)
	})
}

// FollowState is due after Publish, at most every DirectoryInterval.
func (c *Carrier) FollowState() { c.readState(c.followStateLocked) }

// readState calls read with both locks.
func (c *Carrier) readState(read func(*scheduler.Scheduler)) {
	c.config.ReadScheduler(func(state *scheduler.Scheduler) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		read(state)
	})
}

// computeClockOrigin returns when the log clock would have been 0 if it had never lost time.
func (c *Carrier) computeClockOrigin(state *scheduler.Scheduler) time.Time {
	return c.config.Clock.Now().Add(-time.Duration(state.GetClockMs()) * time.Millisecond)
}

// sendClockLocked replaces each reading that is off by minDrift or more.
func (c *Carrier) sendClockLocked(state *scheduler.Scheduler, minDrift time.Duration) {
	origin, encodeClock := c.computeClockOrigin(state), sync.OnceValue(func() []byte { return c.encodeClock(state) })
	for _, l := range c.links {
		if origin.Sub(l.clockOrigin).Abs() >= minDrift {
			l.clockOrigin = origin
			l.sendFrame(relayprotocol.KindClock, encodeClock())
		}
	}
}

// followStateLocked closes the links of revoked workers, and sends the others what has changed.
func (c *Carrier) followStateLocked(state *scheduler.Scheduler) {
	c.sendClockLocked(state, maxClockDrift)
	for _, l := range c.links {
		if worker, _ := state.FindWorkerByKey(l.worker.Owner, l.key); !worker.IsDelegated || worker.Worker != l.worker {
			_ = l.conn.Close()
		}
	}
	c.sendUpdatesLocked(state, c.links, false)
	c.followKernelsLocked(state)
	view := relayprotocol.View{Priorities: listPriorities(state, c.config.Owner)}
	view.DelaysMs = state.FillRelayView(c.config.Owner, &view.View)
	c.sendChangeLocked(relayprotocol.KindView, &c.view, &view)
}

func listPriorities(state *scheduler.Scheduler, workerOwner record.Owner) (priorities [record.OwnerCount]relayprotocol.Priority) {
	for owner := range record.Owner(record.OwnerCount) {
		priorities[owner].Class, priorities[owner].Share = state.GetPriority(owner, workerOwner)
	}
	return priorities
}

// directory is the part of the state that all workers need alike. It is never modified.
type directory struct {
	workers        [record.OwnerCount][]relayprotocol.WorkerState
	catalog        manifest.Catalog
	encodedCatalog string
}

// refreshDirectoryLocked keeps c.directory unless state differs from it.
func (c *Carrier) refreshDirectoryLocked(state *scheduler.Scheduler) {
	current := &directory{catalog: state.BuildCatalog()}
	current.encodedCatalog = string(codec.Append(nil, &current.catalog))
	for owner := range record.Owner(record.OwnerCount) {
		current.workers[owner] = describeWorkers(state.ListWorkers(owner), uint64(c.config.Manifest.GetLatest().Owners[owner].ContractedSlots))
	}
	if c.directory == nil || c.directory.encodedCatalog != current.encodedCatalog || !slices.EqualFunc(c.directory.workers[:], current.workers[:], slices.Equal) {
		c.directory = current
	}
}

// describeWorkers scales the slots down if they exceed contractedSlots.
func describeWorkers(workers []scheduler.Worker, contractedSlots uint64) []relayprotocol.WorkerState {
	states, totalSlots := make([]relayprotocol.WorkerState, len(workers)), uint64(0)
	for index, worker := range workers {
		if states[index].Worker = worker.Worker; worker.IsDelegated {
			states[index].Endpoint, states[index].Offers = worker.Endpoint, worker.Kernels
		}
		if worker.IsDelegated && worker.State == payload.WorkerUp {
			states[index].Slots, totalSlots = worker.Slots, totalSlots+uint64(worker.Slots)
		}
	}
	for index := range states {
		if slots := uint64(states[index].Slots); slots > 0 && totalSlots > contractedSlots {
			states[index].Slots = uint16(max(slots*contractedSlots/totalSlots, 1))
		}
	}
	return states
}

// buildUpdate returns what d adds to earlier, which may be nil. If an owner's list has shrunk, as in a replacement, it returns all of d.
func (d *directory) buildUpdate(earlier *directory) *relayprotocol.DirectoryUpdate {
	update := &relayprotocol.DirectoryUpdate{IsFirst: earlier == nil}
	for owner, workers := range d.workers {
		update.IsFirst = update.IsFirst || len(workers) < len(earlier.workers[owner])
	}
	if update.IsFirst {
		earlier = new(directory)
	}
	for owner, workers := range d.workers {
		for index, worker := range workers {
			if index >= len(earlier.workers[owner]) || worker != earlier.workers[owner][index] {
				update.Workers = append(update.Workers, worker)
			}
		}
	}
	if d.encodedCatalog != earlier.encodedCatalog {
		update.Catalog = &d.catalog
	}
	return update
}

// sendUpdatesLocked serves those of links that follow the directory. With isPeriodic, they also get an update that only has a newer time.
func (c *Carrier) sendUpdatesLocked(state *scheduler.Scheduler, links map[record.WorkerID]*Link, isPeriodic bool) {
	type audience struct {
		earlier *directory
		owner   record.Owner
	}
	c.refreshDirectoryLocked(state)
	frames := map[audience][]byte{}
	for _, l := range links {
		if !l.followsDirectory {
			continue
		} else if l.worker.Owner != c.config.Owner {
			c.sendRevokedDevicesLocked(state, l)
		}
		if key := (audience{l.directory, l.worker.Owner}); isPeriodic || l.directory != c.directory {
			if frames[key] == nil {
				update := c.directory.buildUpdate(l.directory)
				update.TimeMs, update.Priorities = state.GetClockMs(), listPriorities(state, l.worker.Owner)
				frames[key] = codec.Append(nil, update)
			}
			l.directory = c.directory
			l.sendFrame(relayprotocol.KindDirectory, frames[key])
		}
	}
}

// setFollowing answers a rival's worker at once only the first time, so that it cannot keep the seat busy.
func (c *Carrier) setFollowing(l *Link, followsDirectory bool) {
	c.readState(func(state *scheduler.Scheduler) {
		if l.followsDirectory = followsDirectory; followsDirectory && l.directory == nil {
			c.sendUpdatesLocked(state, map[record.WorkerID]*Link{l.worker: l}, true)
		}
	})
}

func (c *Carrier) sendChangeLocked(kind uint8, last *[]byte, value codec.Value) {
	if encoded := codec.Append(make([]byte, 0, len(*last)), value); !bytes.Equal(encoded, *last) {
		*last = encoded
		c.sendToOwnWorkersLocked(kind, encoded)
	}
}

func (c *Carrier) sendToOwnWorkersLocked(kind uint8, body []byte) {
	for _, l := range c.links {
		if l.worker.Owner == c.config.Owner {
			l.sendFrame(kind, body)
		}
	}
}

// sendDirectoryLocked starts the link of an own worker. The keys come first, since the worker takes requests from the first update on.
func (c *Carrier) sendDirectoryLocked(state *scheduler.Scheduler, l *Link) {
	for _, frame := range encodeAllDeviceKeys(state, c.config.Owner, true) {
		l.sendFrame(relayprotocol.KindDeviceKeys, frame)
	}
	l.followsDirectory = true
	if c.followStateLocked(state); c.approvals != nil {
		l.sendFrame(relayprotocol.KindApprovals, c.approvals)
	}
	l.sendFrame(relayprotocol.KindView, c.view)
}

// addObservations takes those of an own relay. All own workers soon get the sums.
func (c *Carrier) addObservations(observations relayprotocol.Observations) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.observations.Add(observations...); c.isPoolFlushScheduled {
		return
	}
	c.isPoolFlushScheduled = true
	c.config.Clock.AfterFunc(relay.ReportInterval, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isPoolFlushScheduled = false
		c.sendToOwnWorkersLocked(relayprotocol.KindObservations, codec.Append(nil, new(c.observations.TakeSums())))
	})
}
