package client

import (
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// This file starts a job's upload before its ack: at once to the device's home worker, or else to the relay that
// the own seat announces (journal/home-worker.md). Its methods are called with the shard's mutex held,
// unless they take it.

const (
	// maxEarlyUploadAge is below the time for which a relay keeps an input whose job has no assignment.
	maxEarlyUploadAge = 400 * time.Millisecond
	// A device waits for the announcement while its moves exceed its stays by maxMoveSurplus, as under a policy that
	// ignores homes, and for refusalMemory after its own seat has refused it. Its bytes would probably be wasted.
	maxMoveSurplus = 2
	refusalMemory  = 10 * time.Second
	// An uplink is fast if it carries an input to all replicas in fastUplinkTime.
	fastUplinkTime = 2 * time.Second
)

// homeState is what a device knows about the worker that takes its uploads.
type homeState struct {
	// worker is nil until the own seat has named a relay, and after an upload to that has failed.
	worker      *record.Endpoint
	moveSurplus int
	waitsUntil  time.Duration
}

// earlyUpload is an upload that began before the ack.
type earlyUpload struct {
	relay record.Endpoint
	// tag is that of the subscription at the own seat.
	tag uint32
	// expiresAt is when an ack no longer shows that the relay has kept the input.
	expiresAt time.Duration
}

// restoreHome takes the home of an earlier process, or nil. An amendment may have excluded its address since.
func (d *Device) restoreHome(worker *record.Endpoint) {
	d.shard.mutex.Lock()
	defer d.shard.mutex.Unlock()
	if worker != nil && d.shard.client.GetManifest().Owners[d.id.Owner].ValidateWorkerAddress(worker.Address) == nil {
		d.home.worker = worker
	}
}

// forgetHome follows a failure of worker.
func (d *Device) forgetHome(worker record.Endpoint) {
	pool := &d.shard.relayPools[d.id.Owner]
	pool.relays = slices.DeleteFunc(pool.relays, func(relay record.Endpoint) bool { return relay == worker })
	if d.home.worker != nil && *d.home.worker == worker {
		d.home.worker = nil
	}
}

// describeUplink returns what the own seat needs to choose the job's relay.
func (h *Handle) describeUplink() placement.Uplink {
	roundTripMs := min(h.device.shard.client.roundTrip.get().Milliseconds(), math.MaxUint16)
	uplink := placement.Uplink{RoundTripMs: uint16(roundTripMs), IsFast: h.hasFastUplink()}
	if h.statedHome, h.hasRelay = h.device.home.worker, false; h.statedHome != nil {
		uplink.HasHome, uplink.HomeIndex = true, h.statedHome.Worker.Index
	}
	return uplink
}

func (h *Handle) hasFastUplink() bool {
	return float64(record.VoteQuorum*len(h.input)) < h.device.getUplink().rate.getBytesPerSecond()*fastUplinkTime.Seconds()
}

// startHomeUpload follows the submission to the own seat, unless silence or a slow handshake would make that too late for the home.
func (h *Handle) startHomeUpload() {
	s, home := h.device.shard, &h.device.home
	roundTrip, own := s.client.roundTrip.get(), s.links[h.device.id.Owner]
	isTimely := !own.isUnresponsive && (own.connectedAt != 0 || coldRoundTrips*roundTrip < maxEarlyUploadAge)
	if home.worker != nil && home.moveSurplus < maxMoveSurplus && s.now >= home.waitsUntil && isTimely && !h.hasUsedHome {
		h.hasUsedHome = true
		h.startEarlyUpload(*home.worker, roundTrip)
	}
}

// handleAnnouncement trusts only the own seat, and only with an address that it could also announce in the log.
func (h *Handle) handleAnnouncement(seat record.Owner, relay *record.Endpoint) {
	s := h.device.shard
	if h.ack != nil || seat != h.device.id.Owner || h.hasRelay || !h.usesRelay() || s.client.GetManifest().Owners[seat].ValidateWorkerAddress(relay.Address) != nil {
		return
	}
	s.client.roundTrip.addAnswer(s.now - h.watches[seat].sentAt)
	h.adoptRelay(relay)
	if early := h.uploads.early; early == nil || early.relay != *relay || early.tag != h.watches[seat].tag {
		h.startEarlyUpload(*relay, 0)
	}
}

// adoptRelay takes the relay that the own seat has chosen for the job, or nil. Only a choice that differs from
// the stated home moves the device, so the answer to an earlier job does not move it back.
func (h *Handle) adoptRelay(relay *record.Endpoint) {
	home := &h.device.home
	if h.hasRelay = true; relay != nil && h.statedHome != nil && *relay == *h.statedHome {
		home.moveSurplus = max(home.moveSurplus-1, 0)
		return
	}
	if h.statedHome != nil {
		home.moveSurplus = min(home.moveSurplus+1, maxMoveSurplus+1)
	}
	if relay != nil {
		home.worker = new(*relay)
	}
}

// isUplinkBusy reports whether other inputs will fill the uplink until an upload could follow the ack. An early
// upload then gains nothing, and what it has put into send buffers is wasted if the job is refused or moved.
func (h *Handle) isUplinkBusy() bool {
	uplink := h.device.getUplink()
	otherBytes := uplink.pendingBytes - uplink.disputedBytes
	if h.load.position != 0 {
		otherBytes -= h.load.getPendingBytes()
	}
	rate, setupTime := uplink.rate.getBytesPerSecond(), maxEarlyUploadAge+2*h.device.shard.client.roundTrip.get()
	return uplink.streamingCount > 0 && rate > 0 && float64(otherBytes) > rate*setupTime.Seconds()
}

func (h *Handle) startEarlyUpload(relay record.Endpoint, headStart time.Duration) {
	h.cancelUploads()
	if len(h.input) > upload.MaxInlineBytes && h.isUplinkBusy() || h.mayBePartlyUploaded() {
		return
	}
	h.uploads.early = &earlyUpload{relay: relay, tag: h.watches[h.device.id.Owner].tag, expiresAt: h.device.shard.now + maxEarlyUploadAge + headStart}
	h.startTransfer(relay, true, upload.StartOnCredit)
}

// reviewEarlyUpload discards the early upload unless the ack confirms it. The relay may have dropped a finished
// one if the request was sent again, was logged by another seat, or waited long. An unfinished one would report that.
func (h *Handle) reviewEarlyUpload() {
	early, assignment, owner := h.uploads.early, h.ack.Record, h.device.id.Owner
	if !h.hasRelay && assignment.EntrySeat == owner && len(assignment.Replicas) > 0 {
		h.adoptRelay(assignment.Relay)
	}
	if early == nil {
		return
	}
	mayBeDropped := assignment.EntrySeat != owner || h.watches[owner].tag != early.tag || h.device.shard.now > early.expiresAt
	if assignment.Relay == nil || *assignment.Relay != early.relay || mayBeDropped && h.uploads.relayHoldsInput {
		h.cancelUploads()
	}
}
