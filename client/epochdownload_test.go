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
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// slowDownlink limits the summed reads of its connections.
type slowDownlink struct {
	net.Conn
	// ctx ends the delay of a read with the test, since no goroutine may outlive a synctest bubble.
	ctx     context.Context
	dialer  client.Dialer
	limiter *rate.Limiter
}

func (l slowDownlink) Dial(ctx context.Context, address string) (_ net.Conn, err error) {
	l.Conn, err = l.dialer.Dial(ctx, address)
	return l, err
}

func (l slowDownlink) Read(buffer []byte) (int, error) {
	byteCount, err := l.Conn.Read(buffer[:min(len(buffer), l.limiter.Burst())])
	precisetimer.SleepUnlessCanceled(l.ctx, l.limiter.ReserveN(time.Now(), byteCount).Delay())
	return byteCount, err
}

const amendmentCount = 25

// newClientAfterManyAmendments returns a client of epoch 0 with a downlink of bytesPerSecond.
func (f *fixture) newClientAfterManyAmendments(bytesPerSecond rate.Limit) *client.Client {
	edits := slices.Repeat([]func(*manifest.Definition){func(d *manifest.Definition) { d.Owners[0].MaxDevices++ }}, amendmentCount)
	f.applyScenario(seatScenario{faults: faults{EpochProofs: amendManifest(edits...)}}, 0, 1, 2, 3, 4, 5, 6)
	return f.newClientOf(f.CopyFoundingManifest(), slowDownlink{ctx: f.t.Context(), dialer: f.Network, limiter: rate.NewLimiter(bytesPerSecond, 1500)})
}

func TestFreshReaderOnASlowLinkGetsAnOldJobAfterManyAmendments(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		id, reader := f.runJob(f.newDevice(f.client, 0, "camera"), f.newJob()).JobID, f.enroll(0, record.RoleReader, "analyst")
		process := f.newClientAfterManyAmendments(8_000)
		defer process.Close()
		_, err := process.GetJob(f.newContext(30*time.Second), reader, id, client.ReadOptions{})
		knownbug.ExpectFailure(t, "N35-2", err)
	})
}

// On this link the first proof arrives after the poll's wait, but before the job. It may retire the keys that have signed the job.
func TestFreshReaderOnASlowLinkAdoptsTheProofsThatPrecedeItsAnswer(t *testing.T) {
	for range 10 {
		t.Run("", func(t *testing.T) {
			runWithDeadline(t, func(t *testing.T, f *fixture) {
				id, reader := f.runJob(f.newDevice(f.client, 0, "camera"), f.newJob()).JobID, f.enroll(0, record.RoleReader, "analyst")
				process := f.newClientAfterManyAmendments(8_000)
				defer process.Close()
				_, err := process.GetJob(f.newContext(5*time.Minute), reader, id, client.ReadOptions{})
				require.NoError(t, err)
				require.EqualValues(t, amendmentCount, process.GetManifest().Epoch)
			})
		})
	}
}

func TestFirstRequestWaitsForTheDownloadOfManyAmendments(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		process := f.newClientAfterManyAmendments(16_000)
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
