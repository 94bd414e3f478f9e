package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file tells a slow connection or path to the relay from a slow uplink, which the relay's progress reports
// cannot. Its methods are called with the shard's mutex held. See journal/pacing.md.

const (
	// A transfer to the relay is probed once it has taken minProbedTime, and probeSlowdown times as long as all
	// pending inputs would at the uplink's peak rate.
	minProbedTime = 2 * time.Second
	probeSlowdown = 4
	// minRaceTime is how long a transfer to a replica runs beside one to the relay before they are compared.
	minRaceTime = time.Second
	// maxInputDelay, from the ack and less the job's cost, leaves 1 s of its deadline for the forwarding and the votes.
	maxInputDelay = 24 * time.Second
	// An upload counts as late if it seems to need lateFactor times the time left, since early estimates are too
	// low. For one that really is late, that ratio grows without a bound.
	lateFactor = 1.5
)

// relayRace is where the comparison of a transfer to a replica with toRelay began.
type relayRace struct {
	toRelay   *transfer
	startedAt time.Duration
	// relayBytes counts all inputs on the relay's connection, since toRelay may wait behind others.
	relayBytes   int64
	replicaBytes int
}

// reviewRaces follows each progress report of toRelay. The replicas need record.VoteQuorum copies and the relay
// one, so it cancels each transfer to a replica that is neither that much faster nor that much nearer to its end.
func (h *Handle) reviewRaces(toRelay *transfer) {
	state, uplink, now := &h.uploads, h.device.getUplink(), h.device.shard.now
	if state.firstDuration != 0 || len(state.transfers) == 1 {
		return
	}
	relayBytes := toRelay.running.GetConnectionProgress().MovedBytes
	state.transfers = slices.DeleteFunc(state.transfers, func(active *transfer) bool {
		race := &active.race
		if race.toRelay != toRelay {
			*race = relayRace{toRelay: toRelay, startedAt: now, relayBytes: relayBytes, replicaBytes: active.receivedBytes}
		}
		isFaster := int64(active.receivedBytes-race.replicaBytes) >= record.VoteQuorum*(relayBytes-race.relayBytes)
		isNearer := record.VoteQuorum*(len(h.input)-active.receivedBytes) <= len(h.input)-toRelay.receivedBytes
		if active == toRelay || now-race.startedAt < minRaceTime+uplink.getSetupTime() || isFaster || isNearer {
			return false
		}
		active.running.Cancel()
		h.discardUnconfirmed(active)
		state.raceLostAt, state.sentDirectly, uplink.peakBytesPerSecond = now, false, 0
		return true
	})
	h.updateLoad(0)
}

// reviewCopies follows each progress report of a replica. If concurrent transfers to replicas would all be late, it
// keeps the one that would end first, from which the other replicas pull the input. So a liar can displace an
// honest replica only if that is late too.
func (h *Handle) reviewCopies() {
	state, uplink, now := &h.uploads, h.device.getUplink(), h.device.shard.now
	if state.firstDuration != 0 || len(state.transfers) == 1 || uplink.streamingCount > 1 ||
		slices.ContainsFunc(state.transfers, func(active *transfer) bool { return active.toRelay }) {
		state.comparedAt = 0
		return
	}
	elapsed := now - state.comparedAt
	if state.comparedAt != 0 && elapsed < minRaceTime+uplink.getSetupTime() {
		return
	}
	getRequiredSeconds := func(active *transfer) float64 {
		return elapsed.Seconds() * float64(len(h.input)-active.receivedBytes) / float64(active.receivedBytes-active.comparedBytes)
	}
	best := slices.MinFunc(state.transfers, func(a, b *transfer) int { return cmp.Compare(getRequiredSeconds(a), getRequiredSeconds(b)) })
	// Beyond lateFactor times the count, the uplink is not what the transfers wait for, or one alone would be late too.
	ratio := getRequiredSeconds(best) / (state.dueAt - now).Seconds()
	if state.comparedAt != 0 && ratio > 1 && ratio < lateFactor*float64(len(state.transfers)) {
		for _, active := range state.transfers {
			if active != best {
				active.running.Cancel()
				h.discardUnconfirmed(active)
			}
		}
		if len(state.transfers) >= record.VoteQuorum {
			state.onlyCopy = best
		}
		// Two liars must not postpone the offer to a third replica.
		state.transfers, state.raceLostAt = []*transfer{best}, state.transfers[len(state.transfers)-1].startedAt
		h.updateLoad(0)
	}
	state.comparedAt = now
	for _, active := range state.transfers {
		active.comparedBytes = active.receivedBytes
	}
}

// reviewConnection follows each progress report of toRelay, and resumes it on a new connection if it would be
// late although the uplink has been much faster. On a congested path, one TCP connection can stay at a tenth of the
// others' rate for longer than a deadline. The intervals double, since the uplink itself may have slowed down.
func (h *Handle) reviewConnection(toRelay *transfer) {
	state, uplink, now := &h.uploads, h.device.getUplink(), h.device.shard.now
	interval, remaining := (minProbedTime+uplink.getSetupTime())<<state.replacementCount, state.dueAt-now
	if now-toRelay.startedAt < interval || remaining <= uplink.getSetupTime() {
		return
	}
	progress := toRelay.running.GetConnectionProgress()
	if rate := progress.GetMaxBytesPerSecond(); lateFactor*rate*remaining.Seconds() < float64(progress.PendingBytes) && probeSlowdown*rate < uplink.maxBytesPerSecond {
		state.replacementCount++
		toRelay.running.ReplaceConnection()
	}
}

// startPathProbe follows each deadline at which the input is still streaming to the relay. If that is slow, it
// sends the input to one other replica, once.
func (h *Handle) startPathProbe() {
	s, state, uplink := h.device.shard, &h.uploads, h.device.getUplink()
	if state.pathProbe != nil {
		return
	}
	toRelay := state.transfers[0]
	elapsed := s.now - toRelay.startedAt - uplink.getSetupTime()
	dueBytes := uplink.pendingBytes + toRelay.receivedBytes
	if len(state.transfers) > 1 || elapsed < minProbedTime || uplink.peakBytesPerSecond*elapsed.Seconds() < probeSlowdown*float64(dueBytes) {
		return
	}
	// A probe would make an upload late that has little time to spare.
	requiredSeconds := elapsed.Seconds() * float64(len(h.input)-toRelay.receivedBytes) / float64(max(toRelay.receivedBytes, 1))
	if ratio := requiredSeconds / (state.dueAt - s.now).Seconds(); ratio > 0.5 && ratio < lateFactor {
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
