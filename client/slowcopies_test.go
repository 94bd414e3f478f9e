package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

// newMeasuredDevice returns a device that has uploaded inputBytes in uploadTime to its home.
func (f *fixture) newMeasuredDevice(inputBytes int, uploadTime time.Duration) (*deviceLink, *client.Device) {
	link := f.newLink(float64(inputBytes)*8/1e6/uploadTime.Seconds(), 20*time.Millisecond)
	f.client = link.newClient(client.Options{})
	device := f.newDevice(f.client, 0, "camera")
	f.runJob(device, f.newJobOfSize(inputBytes))
	f.Log.SetPullDelay(time.Second)
	return link, device
}

func TestCopyAtTheUplinkRateGetsNoSecondCopy(t *testing.T) {
	for inputBytes, uploadTime := range map[int]time.Duration{300_000: 19 * time.Second, 500_000: 17 * time.Second, 1_500_000: 13 * time.Second, 2_500_000: 20 * time.Second} {
		t.Run(fmt.Sprint(inputBytes), func(t *testing.T) {
			runWithDeadline(t, func(t *testing.T, f *fixture) {
				_, device := f.newMeasuredDevice(inputBytes, uploadTime)
				f.Log.RemoveRelays()
				tracked := f.startJob(device, f.newJobOfSize(inputBytes))
				time.Sleep(2 * time.Second)
				expectedCount := f.client.GetStats().Uploads
				time.Sleep(uploadTime - 3*time.Second)
				require.Equal(t, expectedCount, f.client.GetStats().Uploads)
				f.collectJob(tracked.handle, tracked.job)
			})
		})
	}
}

func TestCopyBelowTheUplinkRateGetsASecondCopy(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		const inputBytes = 1_500_000
		link, device := f.newMeasuredDevice(inputBytes, 10*time.Second)
		f.Log.RemoveRelays()
		link.slowAddresses.Store(f.Workers[0].Endpoint.Address, true)
		added := f.finishLoad(f.startSizedLoad([]int{inputBytes}, 0, device))
		require.Greater(t, added[0], 15*time.Second, "the first replica must be the slow one")
	})
}

// The small inputs measure the round trip, and so a rate near that of the slow replica.
func TestSlowCopyGetsASecondCopyAfterOnlyShortTransfers(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		link := f.newLink(5, 400*time.Millisecond)
		device := f.newDevice(link.newClient(client.Options{}), 0, "camera")
		for range 8 {
			f.runJob(device, f.newJobOfSize(10_000))
		}
		f.Log.SetPullDelay(time.Second)
		f.Log.RemoveRelays()
		link.slowAddresses.Store(f.Workers[0].Endpoint.Address, true)
		added := f.finishLoad(f.startSizedLoad([]int{380_000}, 0, device))
		require.Greater(t, added[0], 7*time.Second, "the first replica must be the slow one")
		require.Less(t, added[0], 16*time.Second)
	})
}

func TestCopyOnAFormerlyFastUplinkGetsNoSecondCopy(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		_, device := f.newCongestedDevice()
		f.runJob(device, f.newJobOfSize(largeInputBytes))
		f.Log.RemoveRelays()
		f.startJob(device, f.newJobOfSize(largeInputBytes))
		time.Sleep(2 * time.Second)
		initialCount := f.client.GetStats().Uploads
		time.Sleep(9 * time.Second)
		var violation error
		if addedCount := f.client.GetStats().Uploads - initialCount; addedCount > 0 {
			violation = fmt.Errorf("%d copies started beside one that used the whole uplink", addedCount)
		}
		knownbug.ExpectFailure(t, "N48-4", violation)
	})
}

// Each job ends while a second copy is in progress, since the other replicas pull the input late.
func TestCopyOfAnEndedJobDoesNotOccupyTheUplink(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		const inputBytes, uploadTime, pullDelay = 400_000, 6500 * time.Millisecond, 3 * time.Second
		_, device := f.newMeasuredDevice(inputBytes, uploadTime)
		f.Log.SetPullDelay(pullDelay)
		f.Log.RemoveRelays()
		for range 3 {
			added := f.finishLoad(f.startSizedLoad([]int{inputBytes}, 0, device))
			require.Less(t, added[0], uploadTime+pullDelay+2*time.Second)
		}
	})
}

// Each job ends while its copy to the slow replica is in progress.
func TestEndedJobKeepsItsConnectionsOnAFastUplink(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		const inputBytes = 200_000
		link := f.newLink(100, 100*time.Millisecond)
		link.slowAddresses.Store(f.Workers[0].Endpoint.Address, true)
		f.Log.SetPullDelay(100 * time.Millisecond)
		f.Log.SetRunDelay(4 * time.Second)
		device := f.newDevice(link.newClient(client.Options{DirectUpload: true}), 0, "camera")
		f.runJob(device, f.newJobOfSize(inputBytes))
		expectedCount := link.socketCount.Load()
		for range 3 {
			f.runJob(device, f.newJobOfSize(inputBytes))
		}
		require.Equal(t, expectedCount, link.socketCount.Load())
	})
}

func TestCopyOnASteadySlowUplinkGetsNoSecondCopy(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		const inputBytes = 400_000
		_, device := f.newMeasuredDevice(inputBytes, 13*time.Second)
		f.Log.RemoveRelays()
		f.startJob(device, f.newJobOfSize(inputBytes))
		time.Sleep(2 * time.Second)
		initialCount := f.client.GetStats().Uploads
		time.Sleep(10 * time.Second)
		var violation error
		if addedCount := f.client.GetStats().Uploads - initialCount; addedCount > 0 {
			violation = fmt.Errorf("%d copies started beside one that used the whole uplink", addedCount)
		}
		knownbug.ExpectFailure(t, "N54-6", violation)
	})
}

// Three copies need 19.5 s, which is more than half of the time left.
func TestSlowUplinkStartsOneCopyAtATime(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		const inputBytes = 250_000
		_, device := f.newMeasuredDevice(inputBytes, 6500*time.Millisecond)
		f.Log.RemoveRelays()
		initialCount := f.client.GetStats().Uploads + 1 // The early upload is no copy.
		f.startJob(device, f.newJobOfSize(inputBytes))
		time.Sleep(2 * time.Second)
		var violation error
		if copyCount := f.client.GetStats().Uploads - initialCount; copyCount > 1 {
			violation = fmt.Errorf("%d copies started at once", copyCount)
		}
		knownbug.ExpectFailure(t, "N54-5", violation)
	})
}
