package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const userKernelName = "word-count"

func addUserKernel(version uint16) func(*manifest.Definition) {
	return func(d *manifest.Definition) {
		added := d.Kernels[0]
		added.Name, added.Version, added.Digest, added.MemoryMiB, added.Vectors = userKernelName, version, record.Digest{byte(version)}, 64, []record.Digest{{1}}
		d.Kernels = append(d.Kernels, added)
	}
}

func (f *fixture) newUserKernelJob() client.Job {
	job := f.newJob()
	job.Kernel = userKernelName
	return job
}

func TestOverlappingSubmitCallsOfAUserKernelKeepTheirOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		amended := amendManifest(addUserKernel(1))
		f.applyScenario(seatScenario{faults: faults{EpochProofs: amended}, link: deviceapitest.Link{Delay: 100 * time.Millisecond}}, 0, 1, 2, 3, 4, 5, 6)
		device, ctx := f.newDevice(f.newClientOf(amended, f.Network), 0, "camera"), f.newContext(time.Minute)
		handles, errs := make([]*client.Handle, 60), make([]error, 60)
		var calls sync.WaitGroup
		for index := range handles {
			job := f.newUserKernelJob()
			if index%3 == 2 {
				job = f.newJob()
			}
			calls.Go(func() { handles[index], errs[index] = device.Submit(ctx, job) })
			time.Sleep(30 * time.Millisecond)
		}
		calls.Wait()
		for index, handle := range handles {
			require.NoError(t, errs[index])
			require.EqualValues(t, index+1, handle.GetJobID().Sequence)
		}
	})
}

func TestSubmitWithAShortTimeoutReordersNoOtherCalls(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		amended := amendManifest(addUserKernel(1))
		f.applyScenario(seatScenario{faults: faults{EpochProofs: amended}, link: deviceapitest.Link{Delay: 100 * time.Millisecond}}, 0, 1, 2, 3, 4, 5, 6)
		device, ctx := f.newDevice(f.newClientOf(amended, f.Network), 0, "camera"), f.newContext(time.Minute)
		firstJob, shortJob, lastJob := f.newUserKernelJob(), f.newJob(), f.newJob()
		var first *client.Handle
		var firstErr error
		var calls sync.WaitGroup
		calls.Go(func() { first, firstErr = device.Submit(ctx, firstJob) })
		time.Sleep(time.Millisecond)
		_, err := device.Submit(f.newContext(10*time.Millisecond), shortJob)
		require.Error(t, err)
		last, err := device.Submit(ctx, lastJob)
		calls.Wait()
		require.NoError(t, err)
		require.NoError(t, firstErr)
		require.Less(t, first.GetJobID().Sequence, last.GetJobID().Sequence)
	})
}

func TestRetryReplacesOnlyARetiredKernelVersion(t *testing.T) {
	retireFirstVersion := func(d *manifest.Definition) {
		d.Kernels = slices.DeleteFunc(d.Kernels, func(kernel manifest.Kernel) bool { return kernel.Name == userKernelName && kernel.Version == 1 })
	}
	for name, test := range map[string]struct {
		edits           []func(*manifest.Definition)
		expectedVersion uint16
	}{
		"current": {[]func(*manifest.Definition){addUserKernel(1), addUserKernel(2)}, 1},
		"retired": {[]func(*manifest.Definition){addUserKernel(1), addUserKernel(2), retireFirstVersion}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDeadline(t, func(t *testing.T, f *fixture) {
				directory, job := f.createDirectory(), f.newUserKernelJob()
				process := f.newClientOf(amendManifest(addUserKernel(1)), f.Network)
				device, err := process.OpenDevice(t.Context(), directory)
				require.NoError(t, err)
				name := f.failJob(device, job)
				process.Close()
				device, err = f.newClientOf(amendManifest(test.edits...), f.Network).OpenDevice(t.Context(), directory)
				require.NoError(t, err)
				handle, err := device.Retry(name, nil)
				require.NoError(t, err)
				require.Equal(t, test.expectedVersion, f.collectJob(handle, job).Certificate.Request.KernelVersion)
			})
		})
	}
}

func TestSubmitWaitsForAnEarlierCallForHalfOfItsTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		amended := amendManifest(addUserKernel(1))
		f.applyScenario(seatScenario{faults: faults{EpochProofs: amended}, link: deviceapitest.Link{Delay: 150 * time.Millisecond}}, 0, 1, 2, 3, 4, 5, 6)
		device, userJob := f.newDevice(f.newClientOf(amended, f.Network), 0, "camera"), f.newUserKernelJob()
		f.runJob(device, f.newJob())
		time.Sleep(2 * time.Second)
		var calls sync.WaitGroup
		defer calls.Wait()
		calls.Go(func() { _, _ = device.Submit(f.newContext(time.Minute), userJob) })
		time.Sleep(50 * time.Millisecond)
		job, calledAt := f.newJob(), time.Now()
		handle, _ := device.Submit(f.newContext(time.Second), job) // The fixture's acks are of epoch 0, so five seats must confirm them.
		require.LessOrEqual(t, int64(f.collectJob(handle, job).Certificate.Request.CaptureTimeMs)-calledAt.UnixMilli(), int64(500))
	})
}
