package uplink_test

import (
	"context"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/uplink"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

// echoNetwork connects to a peer that returns the first three bytes, and then closes the connection.
type echoNetwork struct{ transport.Network }

func (echoNetwork) Dial(context.Context, string) (net.Conn, error) {
	local, remote := net.Pipe()
	go func() {
		defer remote.Close()
		_, _ = io.CopyN(remote, remote, 3)
	}()
	return local, nil
}

func TestRoundTripDelaysTheDialAndEachExchangeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		conn, err := uplink.AddRoundTrip(echoNetwork{}, 30*time.Millisecond).Dial(t.Context(), "")
		require.NoError(t, err)
		defer conn.Close()
		require.Equal(t, 30*time.Millisecond, time.Since(start))

		start = time.Now()
		require.NoError(t, conn.SetDeadline(start.Add(30*time.Millisecond)))
		for _, text := range []string{"a", "b", "c"} {
			time.Sleep(time.Millisecond)
			_, err := io.WriteString(conn, text)
			require.NoError(t, err)
		}
		_, err = conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NoError(t, conn.SetReadDeadline(time.Time{}))
		received, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.Equal(t, "abc", string(received))
		require.Equal(t, 33*time.Millisecond, time.Since(start))
	})
}
