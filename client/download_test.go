package client_test

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/client"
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
		require.Less(t, renumberingCount, 2*deviceCount)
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
