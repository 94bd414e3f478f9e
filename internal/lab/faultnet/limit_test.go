package faultnet

import (
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
)

// measureTransfers returns the seconds in which each of two connections sends sentBytes and receives receivedBytes.
func measureTransfers(t *testing.T, content string, sentBytes, receivedBytes int) (seconds float64) {
	synctest.Test(t, func(t *testing.T) {
		network, _, _ := dialWithFaults(t, content)
		var group sync.WaitGroup
		copyBytes := func(destination, source net.Conn, byteCount int) {
			group.Go(func() { _, _ = source.Write(make([]byte, byteCount)) })
			group.Go(func() {
				_, err := io.ReadFull(destination, make([]byte, byteCount))
				assert.NoError(t, err)
			})
		}
		start := time.Now()
		for range 2 {
			socket, remote := net.Pipe()
			local, err := network.wrapConn(socket, nil)
			require.NoError(t, err)
			copyBytes(remote, local, sentBytes)
			copyBytes(local, remote, receivedBytes)
		}
		group.Wait()
		require.Positive(t, network.GetCounts()[faults.LimitLink])
		seconds = time.Since(start).Seconds()
	})
	return seconds
}

func TestLinkLimitCoversAllConnectionsInEachDirection(t *testing.T) {
	const limit = `[{"action": "limit_link", "mbit_s": 8, "target": "all"}]`
	require.InDelta(t, 2, measureTransfers(t, limit, 1e6, 1), 0.01)
	require.InDelta(t, 2, measureTransfers(t, limit, 1, 1e6), 0.01)
	require.InDelta(t, 2, measureTransfers(t, limit, 1e6, 1e6), 0.01)
}

func TestOverlappingLinkLimitsGiveTheLowest(t *testing.T) {
	const limits = `[{"action": "limit_link", "mbit_s": 80, "target": "all"},
		{"duration_ms": 1000, "action": "limit_link", "mbit_s": 8, "target": "seat:0"},
		{"action": "limit_link", "mbit_s": 160, "target": "owner:0"},
		{"action": "limit_link", "mbit_s": 1, "target": "seat:1"}]`
	require.InDelta(t, 1.1, measureTransfers(t, limits, 1e6, 1e6), 0.01)
}

func TestLinkLimitEndsWithItsFault(t *testing.T) {
	const limit = `[{"duration_ms": 500, "action": "limit_link", "mbit_s": 0.001, "target": "all"}]`
	require.InDelta(t, 0.5, measureTransfers(t, limit, 1e6, 1e6), 0.01)
}
