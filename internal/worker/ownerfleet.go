package worker

import (
	"context"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file lets any worker of a device's owner pull the input of an ended job, since that owner's seat may have given
// the job to another than the relay. A replica learns that owner's workers from its own seat, and only on demand.

// fleetFetchInterval bounds the connections that pulls can cause. It is below the interval of a relay's reviews.
const fleetFetchInterval = retentionTick

// cachedFleet lists the workers of one owner. It is guarded by worker.mutex.
type cachedFleet struct {
	endpoints   []record.Endpoint
	fetchedAt   time.Time
	isRequested bool
}

// acceptRelayLocked makes the worker with peerKey the relay of t, which is retained, or returns the answer to its pull.
func (w *worker) acceptRelayLocked(t *task, peerKey record.PublicKey) error {
	if peer := t.findPeer(peerKey); peer != nil && peer.Worker.Owner != t.getDeviceOwner() {
		return upload.ErrUnknownJob
	}
	// After a replacement of the device's owner, the fleet is that of its successor.
	latest := w.config.Manifest.GetLatest()
	if latest.GetJoinEpoch(t.getDeviceOwner()) > t.epoch {
		return upload.ErrUnknownJob
	}
	fleet := &w.fleets[t.getDeviceOwner()]
	fleet.isRequested = true
	select {
	case w.fleetRequests <- struct{}{}:
	default:
	}
	if time.Since(fleet.fetchedAt) >= seatlink.RetentionTimeout || latest.Epoch < w.seatEpoch {
		return upload.ErrNoRoom // A relay asks again after this answer.
	}
	index := slices.IndexFunc(fleet.endpoints, func(endpoint record.Endpoint) bool { return endpoint.TLSKey == peerKey })
	if index < 0 {
		return upload.ErrUnknownJob
	}
	t.Relay = &fleet.endpoints[index]
	return nil
}

// followFleets fetches the requested fleets until ctx ends.
func (w *worker) followFleets(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.fleetRequests:
		}
		for owner := range record.Owner(record.OwnerCount) {
			w.refreshFleet(ctx, owner)
		}
		precisetimer.SleepUnlessCanceled(ctx, fleetFetchInterval)
	}
}

// refreshFleet leaves the cache as it is after an error. The next pull requests the fleet again.
func (w *worker) refreshFleet(ctx context.Context, owner record.Owner) {
	fleet := &w.fleets[owner]
	w.mutex.Lock()
	isRequested := fleet.isRequested
	fleet.isRequested = false
	w.mutex.Unlock()
	if !isRequested {
		return
	}
	endpoints, err := querySeat(ctx, w, seatlink.FleetProtocol, func(conn *transport.Conn) ([]record.Endpoint, error) {
		return seatlink.FetchFleet(conn, owner)
	})
	if err == nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		fleet.endpoints, fleet.fetchedAt = endpoints, time.Now()
	}
}
