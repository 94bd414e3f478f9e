package relay

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
)

// This file finds a replica that has stopped in a long run, whose vote is due only at its end. The replica's seat may have
// stopped too, and reports it late if its other workers pause often (journal/worker-loss.md).

const (
	// A run of at least minHeartbeatCost reports each heartbeatInterval, and is late after heartbeatTimeout without that.
	minHeartbeatCost  = 500 * time.Millisecond
	heartbeatInterval = 200 * time.Millisecond
	heartbeatTimeout  = 400 * time.Millisecond
)

func hasHeartbeats(cost time.Duration) bool { return cost >= minHeartbeatCost }

// sendHeartbeat does nothing unless one is due.
func (p *Replica) sendHeartbeat(now time.Duration, known *replicaRun) {
	isAwaited := known.relay != nil && known.relay.TLSKey != p.relay.Directory.key && known.vote == nil
	if isAwaited && hasHeartbeats(known.cost) && now-max(known.acceptedAt, known.heartbeatAt) >= heartbeatInterval {
		known.heartbeatAt = now
		p.emit(SendToPeer{*known.relay, relayprotocol.PeerMessage{Kind: relayprotocol.PeerHeartbeat, RequestDigest: known.requestDigest}})
	}
}

// getHeartbeatDueAt returns 0 unless open, which has its input, sends heartbeats.
func (r *Relay) getHeartbeatDueAt(j *job, open *run) time.Duration {
	if !hasHeartbeats(j.cost) || r.isOwn(open) {
		return 0
	}
	return max(open.inputAt, open.heartbeatAt) + r.extendLogTimeout(heartbeatTimeout)
}
