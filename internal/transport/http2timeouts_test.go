package transport

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// newHTTP2Pipe returns the server's side of a connection without buffers, and the client's.
func newHTTP2Pipe(t *testing.T) (http2Stream, net.Conn) {
	server, client := net.Pipe()
	stream := http2Stream{server, &Lease{http2Timeouts: startHTTP2Timeouts(server)}}
	t.Cleanup(func() { _, _ = stream.Close(), client.Close() })
	return stream, client
}

func TestSilentHTTP2ClientIsClosedAfterItsDrainTime(t *testing.T) {
	for chunkCount, expected := range map[int]time.Duration{0: 45 * time.Second, 3: 3*time.Minute + http2PingTimeout, 1000: maxDrainTime + http2PingTimeout} {
		synctest.Test(t, func(t *testing.T) {
			stream, _ := newHTTP2Pipe(t)
			for range chunkCount {
				stream.lease.ExtendTimeouts(time.Minute, time.Minute)
			}
			startTime := time.Now()
			_, err := stream.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.ErrClosedPipe)
			require.Equal(t, expected, time.Since(startTime))
		})
	}
}

func TestHTTP2ClientThatAnswersPingsStaysConnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream, client := newHTTP2Pipe(t)
		for range 10 {
			time.AfterFunc(http2PingInterval+http2PingTimeout-time.Second, func() { _, _ = client.Write([]byte{0}) })
			_, err := stream.Read(make([]byte, 1))
			require.NoError(t, err)
		}
	})
}

func TestBlockedHTTP2WriteWaitsLongerOnlyForADownload(t *testing.T) {
	for chunkTimeout, expected := range map[time.Duration]time.Duration{0: http2WriteTimeout, time.Second: http2WriteTimeout, time.Minute: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			stream, _ := newHTTP2Pipe(t)
			stream.lease.ExtendTimeouts(chunkTimeout, time.Hour)
			startTime := time.Now()
			_, err := stream.Write([]byte{0})
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.Equal(t, expected, time.Since(startTime))
		})
	}
}
