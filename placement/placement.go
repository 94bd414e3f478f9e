// Package placement defines how an entry seat proposes workers for jobs, and has the built-in
// policies.
//
// A policy only proposes. The scheduler checks each proposal against the log's current state and
// repairs what fails, so a policy may be random, stale, external or wrong without harming a job, and
// seats with different policies still agree. All arguments and results are plain data.
package placement

import (
	"context"
	"math"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// MaxExtraReplicas limits the replicas of an assignment beyond record.VoteQuorum.
const MaxExtraReplicas = record.MaxFaultyOwners

// Policy proposes workers for batches of jobs. A seat calls it from one goroutine at a time.
type Policy interface {
	// Propose returns one proposal for each job, in order. It may add its proposals to view, which later calls may then see, and must
	// not retain view or jobs. The built-in policies never return an error.
	Propose(ctx context.Context, view *View, jobs []Job) ([]Proposal, error)
}

// Job is what a policy learns about a request.
type Job struct {
	DeviceOwner record.Owner `json:"device_owner"`
	Kernel      string       `json:"kernel"`
	// CostMs is the slot time of one run.
	CostMs     uint32 `json:"cost_ms"`
	InputBytes uint32 `json:"input_bytes"`
	// Uplink is zero unless the device has described it to the seat of its own owner.
	Uplink Uplink `json:"uplink"`
}

// Uplink is what a device says about its way to the workers.
type Uplink struct {
	// HomeIndex, if HasHome, is the relay that the device has chosen. The built-in policies ignore the other fields.
	HasHome     bool   `json:"has_home"`
	HomeIndex   uint16 `json:"home_index"`
	RoundTripMs uint16 `json:"round_trip_ms"`
	IsFast      bool   `json:"is_fast"`
}

// Code lists the fields.
func (u *Uplink) Code(c *codec.Codec) {
	c.Bool(&u.HasHome)
	c.Uint16(&u.HomeIndex)
	c.Uint16(&u.RoundTripMs)
	c.Bool(&u.IsFast)
}

// NoRelay is the Proposal.RelayIndex that makes the device upload to the replicas.
const NoRelay = math.MaxUint16

// NewJob describes request to a policy. Its CostMs is the request's, which omits the kernel's input cost: manifest.Manifest.ComputeCostMs has both.
func NewJob(request *record.Request) Job {
	return Job{DeviceOwner: request.JobID.Device.Owner, Kernel: request.Kernel, CostMs: request.CostMs, InputBytes: request.InputBytes}
}

// Proposal names the workers for one job. The zero value leaves the choice to the scheduler.
type Proposal struct {
	// RelayIndex is a worker of the device's owner, or NoRelay. A worker is ignored
	// if that owner has a replica, which then is the relay.
	RelayIndex uint16 `json:"relay_index"`
	// Replicas are record.VoteQuorum workers of distinct owners. Up to MaxExtraReplicas further ones
	// are extra replicas, which the scheduler grants only on owners that have slots to spare. The relay
	// prefers the first one of another owner as the forwarder.
	Replicas []record.WorkerID `json:"replicas"`
}

// Code lists the fields.
func (p *Proposal) Code(c *codec.Codec) {
	c.Uint16(&p.RelayIndex)
	codec.List(c, "proposed replicas", &p.Replicas, record.OwnerCount, (*record.WorkerID).Code)
}

// View is a copy of the fleet's state as of one commit.
type View struct {
	// Seat is the entry seat that asks.
	Seat   record.Owner                 `json:"seat"`
	Owners [record.OwnerCount]OwnerView `json:"owners"`
}

// OwnerView is one owner's part of a View.
type OwnerView struct {
	// Slots is the slots of the owner's workers that are up, at most its contract. It is 0
	// while the owner's seat is silent.
	Slots uint32 `json:"slots"`
	// RunCount is the number of assigned, unfinished runs on the owner's workers, or the number that
	// its recently assigned cost implies if that is higher. Runs that Seat's own jobs would preempt raise it to at most
	// 7/8 of Slots, and count for a worker only while the fleet has room.
	RunCount uint32 `json:"run_count"`
	// SlowdownPercent is the mean run time of the owner's workers as a percentage of the cost, and at least 100.
	SlowdownPercent uint32 `json:"slowdown_percent"`
	// RelayBytesPerSecond is always 0.
	RelayBytesPerSecond uint64 `json:"relay_bytes_per_s"`
	// Suspects marks the worker owners that this owner's jobs should avoid.
	Suspects [record.OwnerCount]bool `json:"suspects"`
	// Workers is indexed by record.WorkerID.Index.
	Workers []WorkerView `json:"workers"`
}

// WorkerView is one worker's part of a View.
type WorkerView struct {
	// Slots is 0 unless the worker accepts new runs.
	Slots uint32 `json:"slots"`
	// RunCount is the number of assigned, unfinished runs. Those beyond Slots are queued.
	RunCount uint32 `json:"run_count"`
	// AvoidedBy marks the device owners whose recent runs on this worker were late.
	AvoidedBy [record.OwnerCount]bool `json:"avoided_by"`
	// DelayMicroseconds is what the worker has lately added to a job with a small input. BytesInFlight counts the asking relay's inputs on their
	// way to it, which move at LinkBytesPerSecond. These are measurements of the relays of Seat's owner, and 0 if unknown.
	DelayMicroseconds  uint32 `json:"delay_us"`
	BytesInFlight      uint64 `json:"bytes_in_flight"`
	LinkBytesPerSecond uint64 `json:"link_bytes_per_s"`
	// Unreachable marks a worker of the asking seat that devices cannot reach. It can still be a replica.
	Unreachable bool `json:"unreachable"`
}

// estimateDelayMs returns the time until the input of job would have crossed the worker's link.
func (w *WorkerView) estimateDelayMs(job *Job) float64 {
	if w.LinkBytesPerSecond == 0 {
		return 0
	}
	return float64(w.DelayMicroseconds)/1000 + 1000*float64(w.BytesInFlight+uint64(job.InputBytes))/float64(w.LinkBytesPerSecond)
}

func (w *WorkerView) isUsable(deviceOwner record.Owner) bool {
	return w.Slots > 0 && !w.AvoidedBy[deviceOwner]
}
