package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/lab/uplink"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/upload"
)

func (f *fixture) newSlowDevice(mbitPerSecond float64) (*client.Client, *client.Device) {
	slow := client.New(f.Manifest, client.Options{Dialer: uplink.New(f.Network, mbitPerSecond)})
	f.t.Cleanup(slow.Close)
	return slow, f.newDevice(slow, 0, "camera")
}

func (f *fixture) newJobOfSize(inputBytes int) client.Job {
	job := f.newJob()
	job.Input = append(job.Input, make([]byte, inputBytes-len(job.Input))...)
	return job
}

func TestSlowUplinkCarriesEachInputOnce(t *testing.T) {
	for mbitPerSecond, sizes := range map[float64][]int{
		0.128: {upload.MaxInlineBytes, 1000, 25_000, 300_000},
		1:     {2_500_000, upload.MaxInlineBytes},
		10:    {16 << 20},
	} {
		t.Run(fmt.Sprint(mbitPerSecond), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				slow, device := f.newSlowDevice(mbitPerSecond)
				for _, inputBytes := range sizes {
					f.runJob(device, f.newJobOfSize(inputBytes))
				}
				count := uint64(len(sizes))
				require.Equal(t, client.Stats{Submissions: count, Acks: count, Uploads: count}, slow.GetStats())
			})
		})
	}
}

func TestUploadThatCannotMeetDeadlineTriesReplicas(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		slow, device := f.newSlowDevice(1)
		f.startJob(device, f.newJobOfSize(16<<20))
		time.Sleep(12 * time.Second)
		require.EqualValues(t, 2, slow.GetStats().Uploads)
	})
}

func TestStalledWorkersGetInputAfterTheyResume(t *testing.T) {
	for _, inputBytes := range []int{1000, 100_000} {
		t.Run(fmt.Sprint(inputBytes), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				f.setWorkerLinks(deviceapitest.Link{Paused: true})
				tracked := f.startJob(f.newDevice(f.client, 0, "camera"), f.newJobOfSize(inputBytes))
				time.Sleep(8 * time.Second)
				f.setWorkerLinks(deviceapitest.Link{})
				f.collectJob(tracked.handle, tracked.job)
			})
		})
	}
}

func TestLateJobCostsOneFurtherCopyForEachReplica(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Log.SetRunDelay(20 * time.Second)
		f.runJob(f.newDevice(f.client, 0, "camera"), f.newJob())
		require.EqualValues(t, 3, f.client.GetStats().Uploads)
	})
}
