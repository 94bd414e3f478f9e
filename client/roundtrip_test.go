package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// linkPacketBytes is the unit in which the connections of a deviceLink take turns.
	linkPacketBytes = 4096
	// A shorter write delays only later ones. HTTP/2 writes under a mutex, which stops the clock of testing/synctest.
	minDelayedWriteBytes = 900
)

// deviceLink is a client.Dialer whose uplink rate and round trip can change under its connections.
type deviceLink struct {
	f         *fixture
	limiter   *rate.Limiter
	roundTrip atomic.Int64
	// slowAddresses holds the workers that read about 20 KB/s.
	slowAddresses sync.Map
}

func (f *fixture) newLink(mbitPerSecond float64, roundTrip time.Duration) *deviceLink {
	link := &deviceLink{f: f, limiter: rate.NewLimiter(1, linkPacketBytes)}
	link.setRate(mbitPerSecond)
	link.setRoundTrip(roundTrip)
	return link
}

func (l *deviceLink) setRate(mbitPerSecond float64) {
	l.limiter.SetLimit(rate.Limit(mbitPerSecond * 1e6 / 8))
}

func (l *deviceLink) setRoundTrip(roundTrip time.Duration) {
	l.roundTrip.Store(int64(roundTrip))
	for owner := range record.OwnerCount {
		l.f.Network.SetLink(l.f.Seats[owner].Address, deviceapitest.Link{Delay: roundTrip / 2})
		l.f.Network.SetLink(l.f.Workers[owner].Endpoint.Address, deviceapitest.Link{Delay: roundTrip / 2})
	}
	l.f.setRelayLinks(deviceapitest.Link{Delay: roundTrip / 2})
}

func (l *deviceLink) newClient(options client.Options) *client.Client {
	options.Dialer, options.ConnectionsPerSeat = l, 1
	created := client.New(l.f.Manifest, options)
	l.f.t.Cleanup(created.Close)
	return created
}

func (l *deviceLink) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !precisetimer.SleepUnlessCanceled(ctx, time.Duration(l.roundTrip.Load())) {
		return nil, ctx.Err()
	}
	socket, err := l.f.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	return limitedSocket{socket, l, address, ctx, cancel}, nil
}

type limitedSocket struct {
	net.Conn
	link    *deviceLink
	address string
	ctx     context.Context // Ends at Close.
	cancel  context.CancelFunc
}

func (s limitedSocket) Close() error {
	s.cancel()
	return s.Conn.Close()
}

func (s limitedSocket) Write(data []byte) (writtenBytes int, err error) {
	if len(data) < minDelayedWriteBytes {
		s.link.limiter.ReserveN(time.Now(), len(data))
		return s.Conn.Write(data)
	}
	for packet := range slices.Chunk(data, linkPacketBytes) {
		if _, slow := s.link.slowAddresses.Load(s.address); slow {
			precisetimer.SleepUnlessCanceled(s.ctx, time.Duration(len(packet))*time.Second/20_000)
		}
		if err = s.link.limiter.WaitN(s.ctx, len(packet)); err == nil {
			_, err = s.Conn.Write(packet)
		}
		if err != nil {
			break
		}
		writtenBytes += len(packet)
	}
	return writtenBytes, err
}

func TestLongRoundTripCostsNoResends(t *testing.T) {
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 1100 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				remote := f.newLink(2, roundTrip).newClient(client.Options{})
				device := f.newDevice(remote, 0, "camera")
				f.runJob(device, f.newJobOfSize(250_000))
				expected := remote.GetStats()
				require.EqualValues(t, 1, expected.Uploads)

				for _, inputBytes := range []int{1000, 250_000, 30_000} {
					tracked := f.startJob(device, f.newJobOfSize(inputBytes))
					f.collectJob(tracked.handle, tracked.job)
					refusals, _ := tracked.listEvents(client.EventRefusal)
					require.Empty(t, refusals)
					expected.Submissions, expected.Acks, expected.Uploads = expected.Submissions+1, expected.Acks+1, expected.Uploads+1
				}
				require.Equal(t, expected, remote.GetStats())
			})
		})
	}
}

func TestTimeoutsFollowARoundTripThatChanges(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		link := f.newLink(100, 0)
		remote := link.newClient(client.Options{})
		device := f.newDevice(remote, 0, "camera")
		f.runJob(device, f.newJob())
		// The stall opens a connection to every seat, so that no failover makes a new handshake.
		f.Log.SetStalled(true)
		time.AfterFunc(1100*time.Millisecond, func() { f.Log.SetStalled(false) })
		f.runJob(device, f.newJob())

		link.setRoundTrip(2 * time.Second)
		for range 3 {
			f.runJob(device, f.newJobOfSize(250_000))
		}
		adapted := remote.GetStats()
		f.runJob(device, f.newJobOfSize(250_000))
		require.Equal(t, adapted.Submissions+1, remote.GetStats().Submissions)
		require.Equal(t, adapted.Uploads+1, remote.GetStats().Uploads)

		link.setRoundTrip(0)
		f.runJob(device, f.newJob())
		f.applyScenario(seatScenario{link: deviceapitest.Link{Paused: true}}, 0)
		require.Less(t, f.finishLoad(f.startLoad([]*client.Device{device}, 1, 0))[0], 300*time.Millisecond)
	})
}

func TestLostStateIsRecoveredAtALongRoundTrip(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		old := f.copyDirectory(directory)
		f.runProcess(directory)
		f.runProcess(directory)
		f.Log.Prune()
		device, err := f.newLink(2, 2*time.Second).newClient(client.Options{}).OpenDevice(t.Context(), old)
		require.NoError(t, err)
		require.EqualValues(t, 3, f.runJob(device, f.newJobOfSize(250_000)).JobID.Sequence)
	})
}
