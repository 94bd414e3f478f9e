package client

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
)

// This file tells a slow path to the relay from a slow uplink, which the relay's progress reports cannot. Its
// methods are called with the shard's mutex held. See journal/pacing.md.

const (
	// A transfer to the relay is probed once it has taken minProbedTime, and probeSlowdown times as long as all
	// pending inputs would at the uplink's peak rate.
	minProbedTime = 2 * time.Second
	probeSlowdown = 4
	// pathProbeTimeout bounds what a probe takes from an uplink that really has slowed down.
	pathProbeTimeout = time.Second
)

// reviewPathProbe follows each deadline at which the input is still streaming to the relay. It sends the input
// to one other replica, once, and cancels that transfer if it is slow too.
func (h *Handle) reviewPathProbe() {
	s, state, uplink := h.device.shard, &h.uploads, h.device.getUplink()
	if probe := state.pathProbe; probe != nil {
		if slices.Contains(state.transfers, probe) && s.now-probe.startedAt >= pathProbeTimeout+uplink.getSetupTime() {
			probe.running.Cancel()
			state.transfers = slices.DeleteFunc(state.transfers, func(active *transfer) bool { return active == probe })
			uplink.peakBytesPerSecond = 0
			h.updateLoad(0)
		}
		return
	}
	toRelay := state.transfers[0]
	elapsed := s.now - toRelay.startedAt - uplink.getSetupTime()
	dueBytes := uplink.pendingBytes + toRelay.receivedBytes
	if len(state.transfers) > 1 || elapsed < minProbedTime || uplink.peakBytesPerSecond*elapsed.Seconds() < probeSlowdown*float64(dueBytes) {
		return
	}
	for _, known := range h.listReplicas() {
		if known.endpoint != toRelay.endpoint {
			h.startTransfer(known.endpoint, false, upload.StartOnAccept)
			state.pathProbe = state.transfers[1]
			return
		}
	}
}

// bypassSlowRelay follows a probe that a replica has confirmed.
func (h *Handle) bypassSlowRelay() {
	if home := &h.device.home; home.worker != nil && *home.worker == *h.ack.Record.Relay {
		home.worker = nil
	}
	h.uploadDirectly()
}
