package record

import "github.com/kaldmark-port/tallyport/internal/codec"

// MaxAddressBytes limits a worker's address.
const MaxAddressBytes = 64

// WorkerID names a worker by the order in which its owner first enrolled it.
type WorkerID struct {
	Owner Owner
	Index uint16
}

// Code lists the fields.
func (w *WorkerID) Code(c *codec.Codec) {
	w.Owner.Code(c)
	c.Uint16(&w.Index)
}

// Endpoint tells a device or a worker how to reach and authenticate a worker.
type Endpoint struct {
	Worker WorkerID
	// Address is an IP address and port inside the owner's worker networks.
	Address string
	TLSKey  PublicKey
}

// Code lists the fields.
func (e *Endpoint) Code(c *codec.Codec) {
	e.Worker.Code(c)
	c.Text("address", &e.Address, MaxAddressBytes)
	e.TLSKey.Code(c)
}

// Assignment records that a request took its sequence, and where it runs. It never changes.
type Assignment struct {
	Request   Request
	EntrySeat Owner
	// Repaired is true if the scheduler replaced a part of the entry seat's proposal.
	Repaired bool
	// Relay is the worker of the device's owner that takes the upload, or nil if none is up.
	Relay *Endpoint
	// Replicas are on distinct owners. The list is empty if the request cannot run.
	Replicas []Endpoint
}

// Tag implements Layout.
func (*Assignment) Tag() Tag { return TagAssignment }

// Code lists the body.
func (a *Assignment) Code(c *codec.Codec) {
	a.Request.Code(c)
	a.EntrySeat.Code(c)
	c.Bool(&a.Repaired)
	codec.Optional(c, "relay", &a.Relay, (*Endpoint).Code)
	codec.List(c, "replicas", &a.Replicas, OwnerCount, (*Endpoint).Code)
}

// ExtensionReason says why a job got more replicas.
type ExtensionReason uint8

// The reasons for an extension.
const (
	ReasonMismatch ExtensionReason = iota + 1
	ReasonDeclined
	ReasonWorkerDown
	ReasonSeatSilent
	ReasonOverdue
	// ReasonSuspect replaces a replica whose owner became suspect. Only rules version 1 gives it.
	ReasonSuspect
	// ReasonShadow lets a suspect owner run a job that does not wait for it.
	ReasonShadow
	// ReasonAllOwners adds every owner that has not voted to a job that is long overdue.
	ReasonAllOwners
)

var reasonNames = []string{"mismatch", "declined", "worker_down", "seat_silent", "overdue", "suspect", "shadow", "all_owners"}

// String returns the reason's name.
func (r ExtensionReason) String() string { return formatEnum(r, reasonNames) }

// Extension adds replicas to a job.
type Extension struct {
	JobID         JobID
	RequestDigest Digest
	Reason        ExtensionReason
	Replicas      []Endpoint
}

// Tag implements Layout.
func (*Extension) Tag() Tag { return TagExtension }

// Code lists the body.
func (e *Extension) Code(c *codec.Codec) {
	e.JobID.Code(c)
	e.RequestDigest.Code(c)
	codec.Enum(c, "extension reason", &e.Reason, ReasonMismatch, ReasonAllOwners)
	codec.List(c, "replicas", &e.Replicas, OwnerCount, (*Endpoint).Code)
}
