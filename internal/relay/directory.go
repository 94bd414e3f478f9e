package relay

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// Directory is what a worker has learned about the log's state: from its own seat, or without that from the rivals (sources.go).
type Directory struct {
	owner record.Owner
	key   record.PublicKey

	fleet relayprotocol.Fleet
	// byKey is indexed by owner first, since an owner can enroll the key of another's worker.
	byKey [record.OwnerCount]map[record.PublicKey]*record.Endpoint
	// lastID is this worker's, also after the fleet has ceased to list it.
	lastID record.WorkerID
	view   relayprotocol.View
	viewAt time.Duration
	// upCounts counts the workers that have slots in view.
	upCounts [record.OwnerCount]int
	// policyView is the memory for the policy's argument.
	policyView placement.View
	deviceKeys map[string]record.PublicKey
	kernels    relayprotocol.Kernels
	sources    sources
}

// SetFleet retains fleet.
func (d *Directory) SetFleet(fleet *relayprotocol.Fleet) {
	d.fleet = *fleet
	for owner, workers := range fleet {
		d.byKey[owner] = make(map[record.PublicKey]*record.Endpoint, len(workers))
		for _, endpoint := range workers {
			if endpoint != nil {
				d.byKey[owner][endpoint.TLSKey] = endpoint
			}
		}
	}
	if self := d.GetSelf(); self != nil {
		d.lastID = self.Worker
	}
}

// SetView retains view.
func (d *Directory) SetView(now time.Duration, view *relayprotocol.View) {
	d.view, d.viewAt, d.upCounts = *view, now, [record.OwnerCount]int{}
	for owner := range view.Owners {
		for _, worker := range view.Owners[owner].Workers {
			d.upCounts[owner] += int(min(worker.Slots, 1))
		}
	}
}

// estimateFleetSize counts each owner as the one with the third most workers, which two liars cannot raise.
func (d *Directory) estimateFleetSize() int {
	return record.OwnerCount * getThirdHighest(d.upCounts)
}

// GetSelf returns this worker, or nil until the fleet lists it.
func (d *Directory) GetSelf() *record.Endpoint { return d.FindByKey(d.owner, d.key) }

// FindByKey returns the worker of owner with key, or nil.
func (d *Directory) FindByKey(owner record.Owner, key record.PublicKey) *record.Endpoint {
	return d.byKey[owner][key]
}

// FindWorker returns the worker with id, or nil.
func (d *Directory) FindWorker(id record.WorkerID) *record.Endpoint {
	if workers := d.fleet[id.Owner]; int(id.Index) < len(workers) {
		return workers[id.Index]
	}
	return nil
}

// FindDeviceKey returns zero unless device is enrolled by this worker's owner.
func (d *Directory) FindDeviceKey(device record.DeviceID) (key record.PublicKey) {
	if device.Owner == d.owner {
		key = d.deviceKeys[device.Name]
	}
	return key
}

// GetPriority returns what this worker's slots give the next job of deviceOwner.
func (d *Directory) GetPriority(deviceOwner record.Owner) relayprotocol.Priority {
	return d.view.Priorities[deviceOwner]
}

// isAvoidedCarrier reports whether seat is a penalized rival's. With more of those than can lie, it avoids none, since the others may all be liars.
func (d *Directory) isAvoidedCarrier(seat record.Owner) bool {
	var isPenalized [record.OwnerCount]bool
	for owner, known := range d.view.Priorities {
		isPenalized[owner] = known.Class == priority.Penalized
	}
	return seat != d.owner && isPenalized[seat] && countTrue(isPenalized[:]) <= record.MaxFaultyOwners
}

// isSuspect reports whether the log avoids the workers of owner for this worker's owner.
func (d *Directory) isSuspect(owner record.Owner) bool { return d.view.Owners[d.owner].Suspects[owner] }
