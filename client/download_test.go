package client_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/record"
)

// downlinkSocket reads at the rate of a limiter that all sockets share.
type downlinkSocket struct {
	net.Conn
	limiter *rate.Limiter
	ctx     context.Context
}

func (s downlinkSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer[:min(len(buffer), s.limiter.Burst())])
	if err == nil {
		err = s.limiter.WaitN(s.ctx, byteCount)
	}
	return byteCount, err
}

// newClientOnSlowDownlink returns a client that receives 128 kbit/s.
func (f *fixture) newClientOnSlowDownlink() *client.Client {
	limiter := rate.NewLimiter(16_000, 1400)
	return f.newClientOf(f.Manifest, dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := f.Network.Dial(ctx, address)
		return downlinkSocket{socket, limiter, f.t.Context()}, err
	}))
}

func TestRestartedGatewayFindsItsHeadsOnASlowLink(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		const deviceCount, earlierJobCount = 40, 20
		f.finishLoad(f.startLoad(f.newDevices(deviceCount), deviceCount*earlierJobCount, time.Millisecond))
		f.client = f.newClientOnSlowDownlink()
		ctx, renumberingCount := f.newContext(4*time.Minute), 0
		for _, tracked := range f.startLoad(f.newDevices(deviceCount), deviceCount, 0) {
			result, err := tracked.handle.Collect(ctx)
			f.requireCertified(tracked.job, result, err)
			renumberings, _ := tracked.listEvents(client.EventRenumbered)
			renumberingCount += len(renumberings)
		}
		require.Less(t, renumberingCount, deviceCount+deviceCount/8)
	})
}

func TestSearchFinishesOnASlowLink(t *testing.T) {
	for _, jobCount := range []int{20, 150} {
		t.Run(fmt.Sprint(jobCount), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				_, reader := f.runReferencedJobs(jobCount)
				process := f.newClientOnSlowDownlink()
				states, err := process.FindJobs(f.newContext(7*time.Minute), reader, testReference, jobCount)
				require.NoError(t, err)
				require.Len(t, states, jobCount)
			})
		})
	}
}

// runJobWithLargeOutput returns the ID of a job with testReference and an output of 65 KB.
func (f *fixture) runJobWithLargeOutput() record.JobID {
	f.Log.SetOutputPadding(strings.Repeat("0", 65_000))
	job := f.newJob()
	job.Reference = testReference
	result, err := f.newCamera().Run(f.newContext(time.Minute), job)
	require.NoError(f.t, err)
	return result.JobID
}

// The timeout is that of the CLI. Seven copies of the response need a minute.
func TestLargeOutputIsReadOnASlowLink(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		id, reader := f.runJobWithLargeOutput(), f.enroll(cameraPrincipal.Owner, record.RoleReader, "analyst")
		state, err := f.newClientOnSlowDownlink().GetJob(f.newContext(30*time.Second), reader, id, client.ReadOptions{})
		require.NoError(t, err)
		require.Greater(t, len(state.Result.Output), 65_000)
	})
}

func TestLargeOutputIsReadOnASlowLinkWithoutTheOwnersSeat(t *testing.T) {
	for name, link := range map[string]testnetwork.Link{"down": {Down: true}, "paused": {Paused: true}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				id, reader := f.runJobWithLargeOutput(), f.enroll(cameraPrincipal.Owner, record.RoleReader, "analyst")
				for _, seat := range []record.Owner{cameraPrincipal.Owner, (cameraPrincipal.Owner + 1) % record.OwnerCount} {
					f.Network.SetLink(f.Manifest.Owners[seat].SeatAddress, link)
					state, err := f.newClientOnSlowDownlink().GetJob(f.newContext(30*time.Second), reader, id, client.ReadOptions{})
					require.NoError(t, err)
					require.Greater(t, len(state.Result.Output), 65_000)
				}
			})
		})
	}
}

func TestLargeOutputIsFoundOnASlowLink(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.runJobWithLargeOutput()
		reader := f.enroll(cameraPrincipal.Owner, record.RoleReader, "analyst")
		_, err := f.newClientOnSlowDownlink().FindJobs(f.newContext(30*time.Second), reader, testReference, 0)
		knownbug.ExpectFailure(t, "TA3", err)
	})
}

// A seat runs one search of an owner at a time, and refuses those that wait for 2 s.
func TestConcurrentSearchesOutlastTheSeatsRefusals(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const searchCount, jobCount = 150, 100
		_, reader := f.runReferencedJobs(jobCount)
		ctx, errs := f.newContext(7*time.Minute), make(chan error, searchCount)
		for range searchCount {
			go func() {
				_, err := f.client.FindJobs(ctx, reader, testReference, jobCount)
				errs <- err
			}()
		}
		for range searchCount {
			require.NoError(t, <-errs)
		}
	})
}

// The durations are those of the simulated clock. One head poll at a time would need 100 round trips.
func TestHeadPollsStayConcurrentAfterTheRoundTripGrows(t *testing.T) {
	runWithDeadline(t, func(_ *testing.T, f *fixture) {
		const deviceCount, roundTrip = 100, 700 * time.Millisecond
		f.finishLoad(f.startLoad(f.newDevices(deviceCount+1), 3*(deviceCount+1), time.Millisecond))
		link := f.newLink(50, 50*time.Millisecond)
		f.client = link.newClient(client.Options{})
		devices := f.newDevices(deviceCount + 1)
		f.runJob(devices[0], f.newJob())
		link.setRoundTrip(roundTrip)
		ctx := f.newContext(deviceCount / 2 * roundTrip)
		for _, tracked := range f.startLoad(devices[1:], deviceCount, 0) {
			result, err := tracked.handle.Collect(ctx)
			f.requireCertified(tracked.job, result, err)
		}
	})
}

// outageSocket fails every call while isDown reports true.
type outageSocket struct {
	net.Conn
	isDown func() bool
}

func (s outageSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	if s.isDown() {
		return 0, syscall.ENETUNREACH
	}
	return byteCount, err
}

func (s outageSocket) Write(buffer []byte) (int, error) {
	if s.isDown() {
		return 0, syscall.ENETUNREACH
	}
	return s.Conn.Write(buffer)
}

// One seat's list arrives at once, and the outage interrupts the others.
func TestSearchOutlastsALinkOutage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const jobCount = 100
		_, reader := f.runReferencedJobs(jobCount)
		limiter, startedAt := rate.NewLimiter(64_000, 1400), time.Now()
		isDown := func() bool { return time.Since(startedAt) > 8*time.Second && time.Since(startedAt) < 48*time.Second }
		process := f.newClientOf(f.Manifest, dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := f.Network.Dial(ctx, address)
			if address != f.Seats[0].Address {
				socket = downlinkSocket{socket, limiter, t.Context()}
			}
			return outageSocket{socket, isDown}, err
		}))
		states, err := process.FindJobs(f.newContext(5*time.Minute), reader, testReference, jobCount)
		require.NoError(t, err)
		require.Len(t, states, jobCount)
	})
}
