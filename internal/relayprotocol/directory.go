package relayprotocol

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file has a seat's copies of the log's state. Each carries the log time at which the seat has read it. Unlike the
// height, that also orders the commits without records, in which workers come and go.

// WorkerState is what the log holds about one worker.
type WorkerState struct {
	// Endpoint has a zero TLSKey if the worker cannot vote.
	record.Endpoint
	// Slots is 0 unless the worker is up. An owner's sum stops at its contract.
	Slots  uint16
	Offers payload.KernelOffers
}

// Code lists the fields.
func (w *WorkerState) Code(c *codec.Codec) {
	w.Endpoint.Code(c)
	c.Uint16(&w.Slots)
	w.Offers.Code(c)
}

// DirectoryUpdate brings the receiver's copy of one seat's state to TimeMs. A seat sends one after each change, and with each Clock.
type DirectoryUpdate struct {
	TimeMs uint64
	// IsFirst marks an update that replaces all workers, such as the first of a connection. Any other has those that have changed.
	IsFirst bool
	Workers []WorkerState
	// Catalog is nil if it has not changed.
	Catalog *manifest.Catalog
	// Priorities are those of a View for the receiver's owner.
	Priorities [record.OwnerCount]Priority
}

// Code lists the fields.
func (u *DirectoryUpdate) Code(c *codec.Codec) {
	c.SafeInteger("time", &u.TimeMs)
	c.Bool(&u.IsFirst)
	codec.List(c, "workers", &u.Workers, record.OwnerCount*maxWorkersPerOwner, (*WorkerState).Code)
	codec.Optional(c, "catalog", &u.Catalog, (*manifest.Catalog).Code)
	for index := range u.Priorities {
		u.Priorities[index].Class.Code(c)
		c.Uint32(&u.Priorities[index].Share)
	}
}

// DeviceKey is the key of a device of the receiver's owner. It is zero if the device is revoked.
type DeviceKey struct {
	Name string
	Key  record.PublicKey
}

// DeviceKeys has the keys that some devices had at TimeMs. A rival seat sends only revocations.
type DeviceKeys struct {
	TimeMs uint64
	Keys   []DeviceKey
}

// Code lists the fields.
func (k *DeviceKeys) Code(c *codec.Codec) {
	c.SafeInteger("time", &k.TimeMs)
	codec.List(c, "device keys", &k.Keys, MaxDeviceKeys, func(device *DeviceKey, c *codec.Codec) {
		c.Text("device name", &device.Name, record.MaxNameBytes)
		device.Key.Code(c)
	})
}
