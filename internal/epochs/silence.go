package epochs

import (
	"context"
	"net"
	"time"

	"github.com/kaldmark-port/tallyport/internal/transport"
)

// silenceTimeout, plus twice the duration of the dial, is how long a server may take for its first byte.
const silenceTimeout = 1500 * time.Millisecond

// silenceLimitingNetwork tells a paused seat from a distant one: the host of the first accepts a connection at once.
type silenceLimitingNetwork struct {
	transport.Network
	// limitEnabled must be closed eventually. No connection is closed before that.
	limitEnabled <-chan struct{}
}

// Dial implements transport.Network.
func (n silenceLimitingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	startTime := time.Now()
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	silence, endSilence := context.WithCancel(context.Background())
	time.AfterFunc(silenceTimeout+2*time.Since(startTime), func() {
		if <-n.limitEnabled; silence.Err() == nil {
			_ = conn.Close()
		}
	})
	return &silenceLimitedConn{conn, endSilence}, nil
}

// GetRoundTrip keeps the timeouts of the wrapped network.
func (n silenceLimitingNetwork) GetRoundTrip() time.Duration {
	return transport.GetRoundTrip(n.Network)
}

type silenceLimitedConn struct {
	net.Conn
	endSilence func()
}

func (c *silenceLimitedConn) Read(buffer []byte) (int, error) {
	defer c.endSilence()
	return c.Conn.Read(buffer)
}
