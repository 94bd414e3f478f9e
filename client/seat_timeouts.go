package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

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
	// A seat's timeout is timeoutMargin plus twice the recent peak of the ack delays, or initialTimeout before the first ack.
	timeoutMargin  = 30 * time.Millisecond
	initialTimeout = 250 * time.Millisecond
	// That peak falls with the time constant peakDecayTime, but by at most maxPeakDecay for each ack.
	peakDecayTime = 2 * time.Second
	maxPeakDecay  = 0.125
	// An honest seat answers a submission within silenceTimeout.
	silenceTimeout = 1300 * time.Millisecond
)

// roundTripEstimate holds all that a client measures for its timeouts at the seats.
type roundTripEstimate struct {
	// handshakes holds the round trip of each seat's newest TLS handshake, or 0.
	handshakes [record.OwnerCount]atomic.Int64
	// ackDelay is the peak, which includes the latency of the log and the queue of a full link. ackedAt is the time of its last change.
	ackDelay, ackedAt atomic.Int64
}

// get returns the shortest of the handshakes, which a liar cannot raise beside an honest seat, or 0.
func (e *roundTripEstimate) get() (shortest time.Duration) {
	for seat := range e.handshakes {
		if sample := time.Duration(e.handshakes[seat].Load()); sample != 0 {
			shortest = min(sample, cmp.Or(shortest, maxRoundTrip))
		}
	}
	return shortest
}

// seed takes the round trip to a relay of owner, unless a seat's is known.
func (e *roundTripEstimate) seed(owner record.Owner, duration time.Duration) {
	if e.get() == 0 {
		e.handshakes[owner].Store(int64(duration))
	}
}

// addAck may lose a concurrent sample.
func (e *roundTripEstimate) addAck(seat record.Owner, sentAt, now time.Duration) {
	delay, decay := min(max(now-sentAt, 1), maxRoundTrip), float64(max(int64(now)-e.ackedAt.Swap(int64(now)), 0))/float64(peakDecayTime)
	if e.ackDelay.Store(max(int64(delay), int64(float64(e.ackDelay.Load())*(1-min(decay, maxPeakDecay))))); delay < e.get() {
		e.handshakes[seat].Store(int64(delay))
		e.ackDelay.Store(int64(delay)) // The link has become faster.
	}
}

// getSeatTimeout returns how long the client waits for one seat before it asks another too.
func (c *Client) getSeatTimeout() time.Duration {
	timeout := initialTimeout
	if ackDelay := time.Duration(c.roundTrip.ackDelay.Load()); ackDelay != 0 {
		timeout = timeoutMargin + 2*ackDelay
	}
	return timeout + coldRoundTrips*c.roundTrip.get()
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

// addJitter returns a random duration from 1 to 1.5 times duration.
func addJitter(duration time.Duration) time.Duration { return duration + rand.N(duration/2+1) }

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
	return &measuredSocket{Conn: socket, sample: &n.client.roundTrip.handshakes[seat], connectedAt: time.Now()}, nil
}

// GetRoundTrip is what transport.GetRoundTrip returns, for the timeouts of dials and uploads.
func (n measuringNetwork) GetRoundTrip() time.Duration {
	return max(n.client.roundTrip.get(), time.Duration(n.client.roundTrip.ackDelay.Load()))
}

// measuredSocket times the seat's first bytes, which answer the TLS ClientHello. The TCP handshake
// would only measure the distance to a proxy.
type measuredSocket struct {
	net.Conn
	// sample is nil once it is stored. TLS serializes the calls of Read.
	sample      *atomic.Int64
	connectedAt time.Time
}

func (s *measuredSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	if s.sample != nil && byteCount > 0 {
		s.sample.Store(int64(max(time.Since(s.connectedAt), 1)))
		s.sample = nil
	}
	return byteCount, err
}
