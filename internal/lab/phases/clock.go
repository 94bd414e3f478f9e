package phases

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A clock request has the sender's time and 8 zero bytes, which the answer replaces by the receiver's time.
	clockMessageBytes = 16
	// maxDrift is the rate at which a reading is assumed to age: 50 µs a second, as a quartz without NTP may.
	maxDrift = 50e-6
)

// clockReading is one exchange with a seat's machine. The error of Offset is at most half of RoundTrip.
type clockReading struct {
	// Offset is that machine's clock less the local one.
	Offset    time.Duration `json:"offset_ns"`
	RoundTrip time.Duration `json:"round_trip_ns"`
}

// clockExchange asks the seats' machines for their time over UDP. It runs outside the nodes,
// so no fault delays it. A socket that does not open only leaves a clock unmeasured, which the report notes.
type clockExchange struct {
	readClockNs  func() int64
	seats        []net.Conn
	localAddress string

	mutex    sync.Mutex
	readings map[record.Owner]clockReading // guarded by mutex
}

// startClockExchange also answers for the seats among nodes. Its goroutines are in group, and end with ctx.
func startClockExchange(ctx context.Context, group *sync.WaitGroup, layout *localcluster.Layout, nodes []string, readClockNs func() int64) *clockExchange {
	e := &clockExchange{readClockNs: readClockNs}
	for _, seat := range layout.Nodes[:record.OwnerCount] {
		address := getClockAddress(seat.Address)
		if slices.Contains(nodes, seat.GetName()) {
			if listener, err := net.ListenPacket("udp", address); err == nil {
				context.AfterFunc(ctx, func() { _ = listener.Close() })
				group.Go(func() { e.answerRequests(listener) })
			}
		}
		if conn, err := net.Dial("udp", address); err == nil {
			e.seats, e.localAddress = append(e.seats, conn), conn.LocalAddr().(*net.UDPAddr).IP.String()
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			group.Go(func() { e.receiveAnswers(conn, seat.Owner) })
		}
	}
	return e
}

// getClockAddress returns the seat's address. On loopback it moves the port by 32,768, since localcluster reserves
// a port there by holding its UDP number.
func getClockAddress(seatAddress string) string {
	parsed, err := netip.ParseAddrPort(seatAddress)
	if err != nil || !parsed.Addr().IsLoopback() {
		return seatAddress
	}
	return netip.AddrPortFrom(parsed.Addr(), parsed.Port()+1<<15).String()
}

func (e *clockExchange) answerRequests(listener net.PacketConn) {
	var message [clockMessageBytes]byte
	for {
		byteCount, sender, err := listener.ReadFrom(message[:])
		if errors.Is(err, net.ErrClosed) {
			return
		} else if byteCount == clockMessageBytes && binary.BigEndian.Uint64(message[8:]) == 0 {
			binary.BigEndian.PutUint64(message[8:], uint64(e.readClockNs()))
			_, _ = listener.WriteTo(message[:], sender)
		}
	}
}

func (e *clockExchange) sendRequests() {
	var message [clockMessageBytes]byte
	for _, conn := range e.seats {
		binary.BigEndian.PutUint64(message[:], uint64(e.readClockNs()))
		_, _ = conn.Write(message[:]) // The machine may be down.
	}
}

func (e *clockExchange) receiveAnswers(conn net.Conn, seat record.Owner) {
	var message [clockMessageBytes]byte
	for {
		byteCount, err := conn.Read(message[:])
		if errors.Is(err, net.ErrClosed) {
			return
		}
		sentNs, remoteNs := int64(binary.BigEndian.Uint64(message[:])), int64(binary.BigEndian.Uint64(message[8:]))
		if roundTripNs := e.readClockNs() - sentNs; byteCount == clockMessageBytes && roundTripNs >= 0 {
			e.mutex.Lock()
			if e.readings == nil {
				e.readings = map[record.Owner]clockReading{}
			}
			e.readings[seat] = clockReading{Offset: time.Duration(remoteNs - sentNs - roundTripNs/2), RoundTrip: time.Duration(roundTripNs)}
			e.mutex.Unlock()
		}
	}
}

func (e *clockExchange) takeReadings() (readings map[record.Owner]clockReading) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	readings, e.readings = e.readings, nil
	return readings
}

// estimateOffset returns what to add to localNs for the clock of seat's machine, from the reading whose error is least at
// that time. So readings from before the load serve while queues distort the later ones, and drift does not accumulate.
func estimateOffset(samples []sample, seat record.Owner, localNs int64) (offset, maxError time.Duration, found bool) {
	for index := range samples {
		if reading, answered := samples[index].Clocks[seat]; answered {
			bound := reading.RoundTrip/2 + time.Duration(maxDrift*math.Abs(float64(localNs-samples[index].TimeNs)))
			if !found || bound < maxError {
				offset, maxError, found = reading.Offset, bound, true
			}
		}
	}
	return offset, maxError, found
}
