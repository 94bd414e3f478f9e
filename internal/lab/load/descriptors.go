package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/internal/transport"
)

// sharedHost is the network of all clients of one process. Real devices would not share its limits on
// open files and ports, so it counts the dials that these make fail.
type sharedHost struct {
	transport.Network
	exhaustedDialCount atomic.Uint64
}

func (h *sharedHost) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := h.Network.Dial(ctx, address)
	if errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.EADDRNOTAVAIL) {
		h.exhaustedDialCount.Add(1)
	}
	return socket, err
}

// checkOpenFileLimit rejects a shard whose warm-up is expected to open more than maxOpenFiles connections.
func (g *Generator) checkOpenFileLimit(maxOpenFiles uint64) error {
	if g.ClientMode != ClientsPerDevice {
		return nil
	}
	relayCount, deviceCount := float64(g.countRelays()), len(g.Trace.Devices)/g.ShardCount
	usedRelayCount := relayCount * (1 - math.Pow(1-1/relayCount, float64(g.countDeviceRounds())))
	if connectionCount := uint64(float64(deviceCount) * (1 + usedRelayCount)); connectionCount > maxOpenFiles {
		return fmt.Errorf("%d devices with their own clients need about %d open files, above the limit of %d; "+
			"raise `ulimit -n`, divide them among more `load` shards, or pass --clients gateway", deviceCount, connectionCount, maxOpenFiles)
	}
	return nil
}
