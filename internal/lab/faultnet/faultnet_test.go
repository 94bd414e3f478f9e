package faultnet

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

// pipeNetwork connects every Dial to one end of a pipe.
type pipeNetwork struct {
	transport.TCP
	end net.Conn
}

func (n pipeNetwork) Dial(context.Context, string) (net.Conn, error) { return n.end, nil }

func dialWithFaults(t *testing.T, content string) (network *Network, local, remote net.Conn) {
	list, err := faults.Parse([]byte(content))
	require.NoError(t, err)
	schedule := faults.NewSchedule(list, faults.NewSeatTarget(0), time.Hour)
	local, remote = net.Pipe()
	network = New(pipeNetwork{end: local}, schedule)
	local, err = network.Dial(t.Context(), "peer")
	require.NoError(t, err)
	schedule.SetStart(time.Now())
	return network, local, remote
}

func TestDelayKeepsOrderAndDoesNotAccumulate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, local, remote := dialWithFaults(t, `[{"duration_ms": 25, "action": "delay", "delay_ms": 100, "target": "all"}]`)
		start := time.Now()
		for _, text := range []string{"a", "b", "c", "d"} {
			_, err := io.WriteString(local, text)
			require.NoError(t, err)
			time.Sleep(10 * time.Millisecond)
		}
		require.NoError(t, local.Close())
		received, err := io.ReadAll(remote)
		require.NoError(t, err)
		require.Equal(t, "abcd", string(received))
		require.Equal(t, 120*time.Millisecond, time.Since(start))
		require.EqualValues(t, 3, network.GetCounts()[faults.Delay])
	})
}

func TestIsolationHidesDataDialsAndClose(t *testing.T) {
	operations := map[string]func(network *Network, local, remote net.Conn) error{
		"read": func(_ *Network, local, remote net.Conn) error {
			go func() { _, _ = io.WriteString(remote, "a") }()
			_, err := local.Read(make([]byte, 1))
			return err
		},
		"close": func(_ *Network, local, remote net.Conn) error {
			_ = local.Close()
			_, err := io.ReadAll(remote)
			return err
		},
		"dial": func(network *Network, _, _ net.Conn) error {
			_, err := network.Dial(context.Background(), "peer")
			return err
		},
	}
	for name, operation := range operations {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			require.NoError(t, operation(dialWithFaults(t, `[{"duration_ms": 9000, "action": "isolate", "target": "all"}]`)), name)
			require.Equal(t, 9*time.Second, time.Since(start), name)
		})
	}
}
