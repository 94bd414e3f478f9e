package uplink_test

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/uplink"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

// discardingNetwork connects to a peer that reads everything.
type discardingNetwork struct{ transport.Network }

func (discardingNetwork) Dial(context.Context, string) (net.Conn, error) {
	local, remote := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, remote) }()
	return local, nil
}

func TestConnectionsShareTheRate(t *testing.T) {
	for mbitPerSecond, expectedSeconds := range map[float64]float64{0: 0, 1: 16, 100: 0.16} {
		synctest.Test(t, func(t *testing.T) {
			link, start := uplink.New(discardingNetwork{}, mbitPerSecond), time.Now()
			var writers sync.WaitGroup
			for range 2 {
				conn, err := link.Dial(t.Context(), "")
				require.NoError(t, err)
				defer conn.Close()
				writers.Go(func() { _, _ = conn.Write(make([]byte, 1e6)) })
			}
			writers.Wait()
			require.InDelta(t, expectedSeconds, time.Since(start).Seconds(), expectedSeconds/50)
			sentBytes, _ := link.GetByteCounts()
			require.EqualValues(t, 2e6, sentBytes)
		})
	}
}

func TestCloseEndsWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, err := uplink.New(discardingNetwork{}, 0.01).Dial(t.Context(), "")
		require.NoError(t, err)
		time.AfterFunc(time.Second, func() { _ = conn.Close() })
		_, err = conn.Write(make([]byte, 1e6))
		require.ErrorIs(t, err, net.ErrClosed)
	})
}
