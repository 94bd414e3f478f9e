package client

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxRoundTrip caps every sample.
	maxRoundTrip = 3 * time.Second
	// coldRoundTrips is the time to the first answer on a new connection: TCP, TLS and the message.
	coldRoundTrips = 3
	// remeasureInterval is the shortest time between two calls of remeasureRoundTrip that dial.
	remeasureInterval = 10 * time.Second
)

type roundTripSample struct {
	seat     record.Owner
	duration time.Duration
}

// roundTripEstimate is the round trip of the device's own link: the shortest of the newest TLS
// handshakes with record.VoteQuorum seats, one of which is honest. An answer includes the log's
// latency, so it can only lower a sample, and a stall of the log lengthens no timeout.
type roundTripEstimate struct {
	// shortest is the minimum of samples, or 0. answerDelay is the latency of the newest ack.
	shortest, answerDelay atomic.Int64

	mutex       sync.Mutex
	samples     []roundTripSample // oldest first; guarded by mutex
	remeasureAt time.Duration     // guarded by mutex
}

// get returns 0 before the first handshake.
func (e *roundTripEstimate) get() time.Duration { return time.Duration(e.shortest.Load()) }

// getUnderLoad also covers the queue of a full uplink, which the newest request has just passed.
func (e *roundTripEstimate) getUnderLoad() time.Duration {
	return time.Duration(max(e.shortest.Load(), e.answerDelay.Load()))
}

func (e *roundTripEstimate) addHandshake(seat record.Owner, duration time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.samples = slices.DeleteFunc(e.samples, func(sample roundTripSample) bool { return sample.seat == seat })
	e.samples = append(e.samples[max(0, len(e.samples)-record.MaxFaultyOwners):], roundTripSample{seat, duration})
	e.updateShortest(maxRoundTrip)
}

// seed takes the round trip to a relay of owner, unless a seat's is known.
func (e *roundTripEstimate) seed(owner record.Owner, duration time.Duration) {
	if e.get() == 0 {
		e.addHandshake(owner, duration)
	}
}

func (e *roundTripEstimate) addAnswer(delay time.Duration) {
	e.answerDelay.Store(int64(min(delay, maxRoundTrip)))
	if delay < e.get() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.updateShortest(delay)
	}
}

// updateShortest lowers the samples to at most limit. The caller holds mutex.
func (e *roundTripEstimate) updateShortest(limit time.Duration) {
	shortest := limit
	for index := range e.samples {
		e.samples[index].duration = min(e.samples[index].duration, limit)
		shortest = min(shortest, e.samples[index].duration)
	}
	e.shortest.Store(int64(shortest))
}

// remeasureRoundTrip makes new handshakes, because the round trip may have grown under open connections.
// The caller holds the shard's mutex.
func (s *shard) remeasureRoundTrip() {
	c := s.client
	c.roundTrip.mutex.Lock()
	defer c.roundTrip.mutex.Unlock()
	if s.now < c.roundTrip.remeasureAt {
		return
	}
	c.roundTrip.remeasureAt = s.now + remeasureInterval
	for seat, target := range s.links {
		if target.connectedAt != 0 {
			s.startGoroutine(func() {
				if stream, err := c.dialSeat(c.ctx, record.Owner(seat), deviceprotocol.FrameProtocol); err == nil {
					_ = stream.Close()
				}
			})
		}
	}
}

// withTimeout returns a context that ends after base plus coldRoundTrips, as measured when base has passed.
func (c *Client) withTimeout(ctx context.Context, base time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(base, func() {
		precisetimer.SleepUnlessCanceled(ctx, coldRoundTrips*c.roundTrip.get())
		cancel()
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// measuringNetwork adapts Options.Dialer, and times the handshakes with seats. The client never listens.
type measuringNetwork struct {
	transport.TCP
	client *Client
}

func (n measuringNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.client.options.Dialer.Dial(ctx, address)
	seat := slices.IndexFunc(n.client.GetManifest().Owners[:], func(owner manifest.Owner) bool { return owner.SeatAddress == address })
	if err != nil || seat < 0 {
		return socket, err
	}
	return &measuredSocket{Conn: socket, client: n.client, seat: record.Owner(seat), connectedAt: n.client.getTime()}, nil
}

// GetRoundTrip is what transport.GetRoundTrip returns, for the timeouts of dials and uploads.
func (n measuringNetwork) GetRoundTrip() time.Duration { return n.client.roundTrip.getUnderLoad() }

// measuredSocket times the seat's first bytes, which answer the TLS ClientHello. The TCP handshake
// would only measure the distance to a proxy.
type measuredSocket struct {
	net.Conn
	client      *Client
	seat        record.Owner
	connectedAt time.Duration
	measured    bool // TLS serializes the calls of Read.
}

func (s *measuredSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	if !s.measured && byteCount > 0 {
		s.measured = true
		s.client.roundTrip.addHandshake(s.seat, s.client.getTime()-s.connectedAt)
	}
	return byteCount, err
}
