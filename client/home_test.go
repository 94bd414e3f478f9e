package client_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
)

// countUploadsBeforeAck runs a job, and returns the uploads that started while no seat had answered, and in all.
func (f *fixture) countUploadsBeforeAck(device *client.Device) [2]uint64 {
	before := f.client.GetStats().Uploads
	f.Log.SetStalled(true)
	tracked := f.startJob(device, f.newJobOfSize(200_000))
	synctest.Wait()
	earlyCount := f.client.GetStats().Uploads - before
	f.Log.SetStalled(false)
	f.collectJob(tracked.handle, tracked.job)
	return [2]uint64{earlyCount, f.client.GetStats().Uploads - before}
}

func TestDeviceUploadsToItsHomeAtOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device := f.newDevice(f.client, 0, "camera")
		require.Equal(t, [2]uint64{0, 1}, f.countUploadsBeforeAck(device))
		require.Equal(t, [2]uint64{1, 1}, f.countUploadsBeforeAck(device))
		require.EqualValues(t, 400_000, f.Workers[0].ReceivedBytes.Load())

		f.Network.SetLink(f.Workers[0].Endpoint.Address, deviceapitest.Link{Down: true})
		f.Log.SetPullDelay(time.Millisecond)
		f.runJob(device, f.newJobOfSize(200_000))
	})
}

func TestUploadBehindABusyUplinkWaitsForItsAck(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		c := f.newLink(2, 100*time.Millisecond).newClient(client.Options{})
		device := f.newDevice(c, 0, "camera")
		jobs := f.startSizedLoad(repeatSizes(2, 1_200_000), 0, device)
		time.Sleep(2 * time.Second)
		f.Log.SetStalled(true)
		time.Sleep(5 * time.Second)
		stats := c.GetStats()
		require.Greater(t, stats.Submissions, uint64(1))
		require.Equal(t, []uint64{1, 1}, []uint64{stats.Acks, stats.Uploads})
		f.Log.SetStalled(false)
		f.finishLoad(jobs)
	})
}

func TestAnotherOwnersSeatCannotNameAHome(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device := f.newDevice(f.client, 0, "camera")
		f.Seats[0].SetFaults(faults{Verdict: intake.Verdict{Code: intake.Pending}})
		f.runJob(device, f.newJobOfSize(200_000))
		f.Seats[0].SetFaults(faults{})
		require.Equal(t, [2]uint64{0, 1}, f.countUploadsBeforeAck(device))
	})
}

func TestRoundTripsOfAJobAfterIdleTime(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	// New connections add TCP, TLS and the offer. Those to the seat and to the home open at the same time.
	for idleTime, expectedRoundTrips := range map[time.Duration]int{time.Second: 1, 3 * time.Minute: 1, 10 * time.Minute: 4} {
		t.Run(idleTime.String(), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				device := f.newDevice(f.newLink(10_000, roundTrip).newClient(client.Options{}), 0, "camera")
				f.runJob(device, f.newJobOfSize(200_000))
				time.Sleep(idleTime)
				startedAt := time.Now()
				f.runJob(device, f.newJobOfSize(200_000))
				require.Equal(t, expectedRoundTrips, int((time.Since(startedAt)-testCost)/roundTrip))
			})
		})
	}
}

func TestNextProcessUploadsToTheStoredHome(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		countUploadsOfProcess := func() [2]uint64 {
			process, device := f.openProcess(directory)
			defer process.Close()
			f.client = process
			return f.countUploadsBeforeAck(device)
		}
		require.Equal(t, [2]uint64{0, 1}, countUploadsOfProcess())
		require.Equal(t, [2]uint64{1, 1}, countUploadsOfProcess())

		require.NoError(t, os.WriteFile(filepath.Join(directory, "home"), bytes.Repeat([]byte("corrupt"), 100), 0o600))
		require.Equal(t, [2]uint64{0, 1}, countUploadsOfProcess())
		require.Equal(t, [2]uint64{1, 1}, countUploadsOfProcess())

		f.Network.SetLink(f.Workers[cameraPrincipal.Owner].Endpoint.Address, deviceapitest.Link{Down: true})
		f.Log.SetPullDelay(time.Millisecond)
		f.runProcess(directory)
	})
}
