package client_test

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/manifest"
)

func TestFetchKernelHasItsReleasedSignature(t *testing.T) {
	type kernelFetcher interface {
		FetchKernel(context.Context, client.Job)
	}
	require.Implements(t, (*kernelFetcher)(nil), new(client.Client))
}

func TestLogStateOfAnEntryIsOneByte(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const laterFieldBytes = 8 + (32 + 8 + 8)
		directory := f.createDirectory()
		f.queueOffline(directory, 1, 1000)
		_, device := f.openProcess(directory)
		for logState := range byte(5) {
			require.NoError(t, device.RewriteFile(filepath.Join(directory, "outbox", "state"), func(content []byte) []byte {
				content[len(content)-laterFieldBytes-1] = logState
				return content
			}))
			if jobs, err := device.ListOpenJobs(); logState == 4 {
				require.ErrorContains(t, err, "log state")
			} else {
				require.NoError(t, err)
				require.Len(t, jobs, 1)
			}
		}
	})
}

func TestJobsOfAClusterWithoutNoncesRunOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Consortium: deviceapitest.Start(t, func(definition *manifest.Definition) { definition.RulesVersion = 27 }), t: t}
		f.client = f.newClient(client.Options{})
		f.Log.SetDeadline(jobDeadline)
		directory, equal := f.createOldDirectory(3), f.newJob()
		equal.CaptureTime = time.Now()
		jobs := []client.Job{equal, equal, f.newJob()}
		f.startOfflineJobs(directory, jobs...)
		f.requireResumedSequences(f.copyDirectory(directory), jobs, 4, 5, 6)
		f.requireResumedSequences(directory, jobs, 4, 5, 6)

		// Only its position tells a retry from its failed run.
		process, device := f.openProcess(directory)
		name := f.failJob(device, jobs[2])
		require.Zero(t, requireFailedInputs(t, device, jobs[2])[0].Request.Nonce)
		process.Close()
		removeOutboxFiles(t, directory, "state")
		f.setAllDown(true)
		_, device = f.openProcess(directory)
		handle, err := device.Retry(name, nil)
		require.NoError(t, err)
		f.setAllDown(false)
		require.EqualValues(t, 8, f.collectJob(handle, jobs[2]).JobID.Sequence)
	})
}

func TestStateOfARunningProcessOf392890dIsNotConverted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.setAllDown(true)
		process, earlier := f.openProcess(directory)
		f.startJob(earlier, f.newJob())
		_, device := f.openProcess(directory)
		require.NoError(t, device.WriteEarlierState(2))
		_, err := device.Start(f.newJob())
		require.ErrorContains(t, err, "earlier release")
		process.Close()
		f.setAllDown(false)
		f.requireSequences(2, f.startJob(device, f.newJob()))
	})
}
