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
	"github.com/kaldmark-port/tallyport/record"
)

const openFilesAdvice = "raise `ulimit -n`, divide the devices among more `load` shards, or pass --clients gateway"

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

// checkExhaustion returns an error once a dial has failed for lack of a file descriptor or port.
func (h *sharedHost) checkExhaustion() error {
	if count := h.exhaustedDialCount.Load(); count > 0 {
		return fmt.Errorf("%d dials failed because this process has no file descriptor or port left; %s", count, openFilesAdvice)
	}
	return nil
}

// checkOpenFileLimit rejects a shard that is expected to open more than maxOpenFiles connections.
func (g *Generator) checkOpenFileLimit(maxOpenFiles uint64) error {
	if g.ClientMode != ClientsPerDevice {
		return nil
	}
	jobCounts := make([]int, len(g.Trace.Devices))
	for _, job := range g.jobs {
		jobCounts[g.Trace.Rows[job.Row].Device]++
	}
	deviceCount, connectionCount := 0, 0.0
	for index := g.Shard; index < len(jobCounts); index += g.ShardCount {
		deviceCount++
		connectionCount += g.estimateConnections(jobCounts[index])
	}
	if uint64(connectionCount) > maxOpenFiles {
		return fmt.Errorf("%d devices with their own clients need about %.0f open files, above the limit of %d; %s",
			deviceCount, connectionCount, maxOpenFiles, openFilesAdvice)
	}
	return nil
}

// estimateConnections returns the number of servers that a device with jobCount jobs in the trace connects to. One with a relay
// needs a second connection only while it moves.
func (g *Generator) estimateConnections(jobCount int) float64 {
	if !g.DirectUpload {
		return 1.5
	}
	workerCount, drawCount := float64(len(g.Layout.ListWorkers())), record.VoteQuorum*(deviceRoundCount+jobCount)
	return 1 + workerCount*(1-math.Pow(1-1/workerCount, float64(drawCount)))
}
