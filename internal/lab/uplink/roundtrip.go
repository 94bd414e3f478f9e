package uplink

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

// A connection holds at most maxDelayedReads reads of maxReadBytes.
const (
	maxDelayedReads = 512
	maxReadBytes    = 16 << 10
)

// AddRoundTrip returns inner with a round trip that is longer by roundTrip, for each dial and each exchange.
//
// The whole delay applies to what the device receives. To the device, that equals half of it in each
// direction, and no upload is copied. It does not model congestion windows.
func AddRoundTrip(inner transport.Network, roundTrip time.Duration) transport.Network {
	if roundTrip == 0 {
		return inner
	}
	return delayedNetwork{inner, roundTrip}
}

type delayedNetwork struct {
	transport.Network
	roundTrip time.Duration
}

func (n delayedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !precisetimer.SleepUnlessCanceled(ctx, n.roundTrip) {
		return nil, ctx.Err()
	}
	socket, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	reader, writer := net.Pipe()
	reads := make(chan *delayedRead, maxDelayedReads)
	go collectReads(socket, reads, n.roundTrip)
	deliveryContext, stopDelivery := context.WithCancel(context.WithoutCancel(ctx))
	go deliverReads(deliveryContext, writer, reads)
	return &delayedConn{socket, reader, stopDelivery}, nil
}

type delayedRead struct {
	data    []byte
	dueTime time.Time
}

// collectReads reads until socket fails. That last read delays the end of the stream too.
func collectReads(socket net.Conn, reads chan<- *delayedRead, delay time.Duration) {
	defer close(reads)
	buffer := make([]byte, maxReadBytes)
	for {
		byteCount, err := socket.Read(buffer)
		reads <- &delayedRead{slices.Clone(buffer[:byteCount]), time.Now().Add(delay)}
		if err != nil {
			return
		}
	}
}

func deliverReads(ctx context.Context, writer net.Conn, reads <-chan *delayedRead) {
	defer writer.Close()
	for read := range reads {
		if precisetimer.SleepUnlessCanceled(ctx, time.Until(read.dueTime)) && len(read.data) > 0 {
			_, _ = writer.Write(read.data) // It fails only after Close, which also ends reads.
		}
	}
}

// delayedConn writes to the socket, and reads from a pipe.
type delayedConn struct {
	net.Conn
	reader       net.Conn
	stopDelivery context.CancelFunc
}

func (c *delayedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c *delayedConn) SetReadDeadline(deadline time.Time) error {
	return c.reader.SetReadDeadline(deadline)
}

func (c *delayedConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *delayedConn) Close() error {
	c.stopDelivery()
	return errors.Join(c.reader.Close(), c.Conn.Close())
}
