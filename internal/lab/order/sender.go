package order

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/hostclock"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// sendInterval groups the requests that are due into one frame per seat. The wait counts as latency.
	sendInterval = 200 * time.Microsecond
	// drainTimeout ends the wait for the remaining requests, counted from the end of the load.
	drainTimeout = 10 * time.Second
)

// sender spreads the requests over the seats that are connected and not lagging. When a seat
// disconnects or lags, its uncommitted requests go to the others.
type sender struct {
	workload *workload
	tracker  *tracker
	conns    [record.OwnerCount]atomic.Pointer[transport.Conn]

	// The fields below belong to the goroutine of sendWorkload.
	routes      [record.OwnerCount]route
	unsent      []uint32
	resentCount int
}

// route is the connection that carries a seat's requests, or nil, and those not yet committed.
type route struct {
	conn        *transport.Conn
	outstanding []uint32
}

// maintainConnection keeps a connection to seat until ctx ends.
func (s *sender) maintainConnection(ctx context.Context, m *manifest.Manifest, seat record.Owner) {
	dial := func(ctx context.Context) (*transport.Conn, error) {
		return transport.Dial(ctx, transport.TCP{}, m.Owners[seat].SeatAddress, requestProtocol, nil, m.Owners[seat].SeatTLSKey)
	}
	transport.MaintainConnection(ctx, dial, func(conn *transport.Conn) {
		conn.SetMaxQueuedBytes(math.MaxInt) // The load is open loop, and the workload bounds it.
		s.conns[seat].Store(conn)
		_, _, _ = conn.Receive(0) // Returns when the connection ends.
		s.conns[seat].Store(nil)
	})
}

// sendWorkload returns when all requests are complete, at drainDeadline, or when ctx ends. start
// and drainDeadline are host times.
func (s *sender) sendWorkload(ctx context.Context, start, drainDeadline time.Duration) error {
	timer, err := precisetimer.New()
	if err != nil {
		return err
	}
	defer timer.Close()
	offsets, dueCount := s.workload.offsets, 0
	for now := hostclock.Now(); now < drainDeadline && ctx.Err() == nil; now = hostclock.Now() {
		completedCount, lagging := s.tracker.getProgress()
		if completedCount == len(offsets) {
			break
		}
		s.updateRoutes(lagging)
		for ; dueCount < len(offsets) && start+offsets[dueCount] <= now; dueCount++ {
			s.unsent = append(s.unsent, uint32(dueCount))
		}
		s.sendUnsent()
		timer.Set(now + sendInterval - hostclock.Now())
		timer.Wait()
	}
	return nil
}

func (s *sender) updateRoutes(lagging [record.OwnerCount]bool) {
	var conns [record.OwnerCount]*transport.Conn
	hasTimelySeat := false
	for seat := range conns {
		conns[seat] = s.conns[seat].Load()
		hasTimelySeat = hasTimelySeat || conns[seat] != nil && !lagging[seat]
	}
	for seat, conn := range conns {
		if lagging[seat] && hasTimelySeat {
			conn = nil
		}
		current := &s.routes[seat]
		if current.outstanding = s.tracker.dropCommitted(current.outstanding); current.conn != conn {
			s.unsent, s.resentCount = append(s.unsent, current.outstanding...), s.resentCount+len(current.outstanding)
			*current = route{conn: conn}
		}
	}
}

func (s *sender) sendUnsent() {
	usable := make([]*route, 0, record.OwnerCount)
	for seat := range s.routes {
		if s.routes[seat].conn != nil {
			usable = append(usable, &s.routes[seat])
		}
	}
	if len(usable) == 0 {
		return
	}
	var bodies [record.OwnerCount][]byte
	for _, index := range s.unsent {
		choice := int(index) % len(usable)
		usable[choice].outstanding = append(usable[choice].outstanding, index)
		bodies[choice] = append(bodies[choice], s.workload.getRequest(index)...)
	}
	s.unsent = s.unsent[:0]
	for choice, chosen := range usable {
		for body := range slices.Chunk(bodies[choice], maxFrameBytes) {
			_ = chosen.conn.Send(requestKind, body) // If it is closed, updateRoutes sends them again.
		}
	}
}
