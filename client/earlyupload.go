package client

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file starts a job's upload while its request is being ordered. Its methods are called with the
// shard's mutex held.

// maxEarlyUploadAge is below the time for which a relay keeps an input whose job has no assignment.
const maxEarlyUploadAge = 400 * time.Millisecond

// earlyUpload is an upload to the relay that the seat of the device's owner announced.
type earlyUpload struct {
	relay record.Endpoint
	// tag is that of the subscription that got the announcement.
	tag       uint32
	startedAt time.Duration
}

// startEarlyUpload trusts only the own seat, and only with an address that it could also announce in the log.
func (h *Handle) startEarlyUpload(seat record.Owner, relay *record.Endpoint) {
	s, tag := h.device.shard, h.watches[seat].tag
	if h.ack != nil || seat != h.device.id.Owner || h.uploads.early != nil && h.uploads.early.tag == tag || !h.usesRelay() ||
		s.client.GetManifest().Owners[seat].ValidateWorkerAddress(relay.Address) != nil {
		return
	}
	s.client.roundTrip.addAnswer(s.now - h.watches[seat].sentAt)
	h.cancelUploads()
	h.uploads.early = &earlyUpload{relay: *relay, tag: tag, startedAt: s.now}
	h.startTransfer(*relay, true)
}

// reviewEarlyUpload discards the early upload unless the ack confirms it. The relay may have dropped
// the input if the request was sent again, was logged by another seat, or waited long.
func (h *Handle) reviewEarlyUpload() {
	early, assignment, owner := h.uploads.early, h.ack.Record, h.device.id.Owner
	if early != nil && (assignment.Relay == nil || *assignment.Relay != early.relay || assignment.EntrySeat != owner ||
		h.watches[owner].tag != early.tag || h.device.shard.now-early.startedAt > maxEarlyUploadAge) {
		h.cancelUploads()
	}
}
