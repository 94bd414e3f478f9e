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
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

// fixedConnNetwork dials one prepared connection.
type fixedConnNetwork struct {
	transport.Network
	conn net.Conn
}

func (n fixedConnNetwork) Dial(context.Context, string) (net.Conn, error) { return n.conn, nil }

func TestPartitionHoldsOnlyItsDirections(t *testing.T) {
	m := testconsortium.New().Manifest
	for fields, expected := range map[string][2]time.Duration{
		`"target":"seat:0","peers":[1]`:                {time.Second, time.Second},
		`"target":"seat:0","peers":[1],"one_way":true`: {time.Second, 0},
		`"target":"seat:1","peers":[0],"one_way":true`: {0, time.Second},
		`"target":"seat:0","peers":[2]`:                {0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			list, err := faults.Parse([]byte(`[{"at_ms":0,"action":"partition",` + fields + `}]`))
			require.NoError(t, err)
			near, far := net.Pipe()
			defer far.Close()
			network := NewPartitioned(fixedConnNetwork{conn: near}, m, 0, list, time.Second)
			dialed, err := network.Dial(t.Context(), m.Owners[1].SeatAddress)
			require.NoError(t, err)
			start := time.Now()
			network.SetStart(start)
			var delays [2]time.Duration
			for direction, ends := range [][2]net.Conn{{dialed, far}, {far, dialed}} {
				go func() { _, _ = ends[0].Write([]byte{1}) }()
				go func() {
					_, _ = io.ReadFull(ends[1], make([]byte, 1))
					delays[direction] = time.Since(start)
				}()
			}
			time.Sleep(2 * time.Second)
			synctest.Wait()
			require.Equal(t, expected, delays, fields)
		})
	}
}
