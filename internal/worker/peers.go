package worker

import (
	"context"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// peerDialInterval spreads the handshakes of a fleet that starts at once.
const peerDialInterval = 40 * time.Millisecond

// maintainPeerConnections connects to the peers that the seat names, until ctx ends. Otherwise a
// fault that moves many runs would start thousands of handshakes just when the fleet is busiest.
func (w *worker) maintainPeerConnections(ctx context.Context) {
	refresh := time.NewTicker(upload.KeepConnectedInterval)
	defer refresh.Stop()
	var peers, remaining []record.Endpoint
	var nextDial <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case peers = <-w.peerLists:
			remaining = peers
		case <-refresh.C:
			remaining = peers
		case <-nextDial:
			nextDial = nil
		}
		for ; len(remaining) > 0 && nextDial == nil; remaining = remaining[1:] {
			if w.node.KeepConnected(&remaining[0]) {
				nextDial = time.After(peerDialInterval)
			}
		}
	}
}
