package carrier

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gives the own workers what they need to relay and accept jobs without this seat.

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
	c.readState(func(state *scheduler.Scheduler) { c.sendClockLocked(state, 0) })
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

// followStateLocked closes the links of revoked workers, and sends the own ones what has changed.
func (c *Carrier) followStateLocked(state *scheduler.Scheduler) {
	c.sendClockLocked(state, maxClockDrift)
	var fleet relayprotocol.Fleet
	var view relayprotocol.View
	view.DelaysMs = state.FillRelayView(c.config.Owner, &view.View)
	for owner := range record.Owner(record.OwnerCount) {
		view.Priorities[owner].Class, view.Priorities[owner].Share = state.GetPriority(owner, c.config.Owner)
		workers := state.ListWorkers(owner)
		fleet[owner] = make([]*record.Endpoint, len(workers))
		for index := range workers {
			if workers[index].IsDelegated {
				fleet[owner][index] = &workers[index].Endpoint
			}
		}
	}
	for _, l := range c.links {
		if worker, _ := state.FindWorkerByKey(l.worker.Owner, l.key); !worker.IsDelegated || worker.Worker != l.worker {
			_ = l.conn.Close()
		}
	}
	c.followKernelsLocked(state)
	c.sendRevokedWorkersLocked(state, c.links)
	c.sendChangeLocked(relayprotocol.KindFleet, &c.fleet, &fleet)
	c.sendChangeLocked(relayprotocol.KindView, &c.view, &view)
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

// sendDirectoryLocked starts the link of an own worker. A later Publish may repeat older keys, but then also the newer ones.
func (c *Carrier) sendDirectoryLocked(state *scheduler.Scheduler, l *Link) {
	var deviceKeys relayprotocol.DeviceKeys
	for name, key := range state.IterateDeviceKeys(c.config.Owner) {
		deviceKeys = append(deviceKeys, relayprotocol.DeviceKey{Name: name, Key: key})
	}
	for chunk := range slices.Chunk(deviceKeys, relayprotocol.MaxDeviceKeys) {
		l.sendFrame(relayprotocol.KindDeviceKeys, codec.Append(nil, &chunk))
	}
	c.followStateLocked(state)
	if c.kernels != nil {
		l.sendFrame(relayprotocol.KindKernels, c.kernels)
	}
	l.sendFrame(relayprotocol.KindFleet, c.fleet)
	l.sendFrame(relayprotocol.KindView, c.view)
}

func (c *Carrier) sendDeviceKeys(deviceKeys relayprotocol.DeviceKeys) {
	for chunk := range slices.Chunk(deviceKeys, relayprotocol.MaxDeviceKeys) {
		c.mutex.Lock()
		c.sendToOwnWorkersLocked(relayprotocol.KindDeviceKeys, codec.Append(nil, &chunk))
		c.mutex.Unlock()
	}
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
