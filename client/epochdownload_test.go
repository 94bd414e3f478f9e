package client_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/manifest"
)

// slowDownlink limits the summed reads of its connections.
type slowDownlink struct {
	net.Conn
	dialer  client.Dialer
	limiter *rate.Limiter
}

func (l slowDownlink) Dial(ctx context.Context, address string) (_ net.Conn, err error) {
	l.Conn, err = l.dialer.Dial(ctx, address)
	return l, err
}

func (l slowDownlink) Read(buffer []byte) (int, error) {
	byteCount, err := l.Conn.Read(buffer[:min(len(buffer), l.limiter.Burst())])
	time.Sleep(l.limiter.ReserveN(time.Now(), byteCount).Delay())
	return byteCount, err
}

func TestFirstRequestWaitsForTheDownloadOfManyAmendments(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		const amendmentCount = 25
		edits := slices.Repeat([]func(*manifest.Definition){func(d *manifest.Definition) { d.Owners[0].MaxDevices++ }}, amendmentCount)
		f.applyScenario(seatScenario{faults: faults{EpochProofs: amendManifest(edits...)}}, 0, 1, 2, 3, 4, 5, 6)
		process := f.newClientOf(f.CopyFoundingManifest(), slowDownlink{dialer: f.Network, limiter: rate.NewLimiter(16_000, 1500)})
		defer process.Close()
		device, err := process.OpenDevice(t.Context(), f.createDirectory())
		require.NoError(t, err)
		tracked := f.startJob(device, f.newJob())
		for deadline := time.Now().Add(5 * time.Minute); process.GetManifest().Epoch < amendmentCount; time.Sleep(time.Second) {
			require.Zero(t, process.GetStats().Submissions)
			require.True(t, time.Now().Before(deadline))
		}
		f.collectJob(tracked.handle, tracked.job)
	})
}
