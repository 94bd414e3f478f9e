package client_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/record"
)

func (f *fixture) setAllWithholding(withholding bool) {
	for _, worker := range f.Workers {
		worker.Withholding.Store(withholding)
	}
}

// failJob runs job until it fails, and returns its name. The log needs a deadline.
func (f *fixture) failJob(device *client.Device, job client.Job) string {
	f.setAllWithholding(true)
	defer f.setAllWithholding(false)
	handle := f.startJob(device, job).handle
	f.collectFailure(handle)
	return handle.GetName()
}

func (f *fixture) collectFailure(handle *client.Handle) {
	result, err := handle.Collect(f.newContext(time.Minute))
	require.NoError(f.t, err)
	require.Equal(f.t, record.StatusInputUnavailable, result.Status)
}

// requireFailedInputs requires the failed jobs to have exactly the inputs of expected, and returns them.
func requireFailedInputs(t *testing.T, device *client.Device, expected ...client.Job) []client.StoredJob {
	t.Helper()
	failed, err := device.ListFailedJobs()
	require.NoError(t, err)
	var expectedInputs []string
	for _, job := range expected {
		expectedInputs = append(expectedInputs, string(job.Input))
	}
	require.ElementsMatch(t, expectedInputs, readInputs(failed))
	return failed
}

func readInputs(jobs []client.StoredJob) (inputs []string) {
	for _, job := range jobs {
		content, _ := os.ReadFile(job.InputPath) // A missing input differs from every expected one.
		inputs = append(inputs, string(content))
	}
	return inputs
}

func TestFailedJobIsKeptUntilItsRetryIsCertified(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		directory, job := f.createDirectory(), f.newJob()
		job.Parameters, job.Reference = "max_c=8", "MSKU1234565"
		process, device := f.openProcess(directory)
		name := f.failJob(device, job)
		failed := requireFailedInputs(t, device, job)[0]
		require.Equal(t, []any{name, "input_unavailable", newCameraJobID(1)}, []any{failed.Name, failed.Failure, failed.Request.JobID})
		requireEmptyOutbox(t, directory)
		process.Close()

		_, device = f.openProcess(directory)
		_, other := f.openProcess(directory)
		f.resumeJobs(device, 0)
		f.setAllWithholding(true)
		handle, err := device.Retry(name, nil)
		require.NoError(t, err)
		for _, current := range []*client.Device{device, other} {
			_, err = current.Retry(name, nil)
			require.ErrorIs(t, err, client.ErrNotFound)
			require.ErrorIs(t, current.Discard(name), client.ErrNotFound)
			f.resumeJobs(current, 0)
		}
		f.collectFailure(handle)
		require.Equal(t, newCameraJobID(2), requireFailedInputs(t, device, job)[0].Request.JobID)

		f.setAllWithholding(false)
		handle, err = other.Retry(name, nil)
		require.NoError(t, err)
		certified := f.collectJob(handle, job).Certificate.Request
		require.NotEqual(t, failed.Request.Nonce, certified.Nonce)
		failed.Request.JobID, failed.Request.PreviousDigest, failed.Request.Nonce = newCameraJobID(3), certified.PreviousDigest, certified.Nonce
		require.Equal(t, *failed.Request, certified)
		requireEmptyOutbox(t, directory)
		files, err := os.ReadDir(filepath.Join(directory, "failed"))
		require.NoError(t, err)
		require.Empty(t, files)
	})
}

func TestDiscardDeletesOnlyTheNamedJob(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		_, device := f.openProcess(f.createDirectory())
		kept := f.newJob()
		keptName := f.failJob(device, kept)
		discardedName := f.failJob(device, f.newJob())
		require.NoError(t, device.Discard(discardedName))
		for _, name := range []string{discardedName, "", "../key.pem", keptName + ".input", "../failed/" + keptName} {
			require.ErrorIs(t, device.Discard(name), client.ErrNotFound, name)
		}
		requireFailedInputs(t, device, kept)
	})
}

func TestCorruptInputIsNeitherRetriedNorDeleted(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		_, device := f.openProcess(f.createDirectory())
		failed, err := device.GetFailedJob(f.failJob(device, f.newJob()))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(failed.InputPath, []byte("corrupt"), 0o600))
		_, err = device.Retry(failed.Name, nil)
		require.ErrorIs(t, err, client.ErrInvalidJob)
		requireFailedInputs(t, device, client.Job{Input: []byte("corrupt")})
	})
}

func TestCorruptStateLosesNoInput(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		jobs := f.queueOffline(directory, 3, 1000)
		require.NoError(t, os.Truncate(filepath.Join(directory, "outbox", "state"), 50))
		f.runProcess(directory)
		_, device := f.openProcess(directory)
		orphan := requireFailedInputs(t, device, jobs...)[0]
		_, err := device.Retry(orphan.Name, nil)
		require.ErrorContains(t, err, orphan.InputPath)
	})
}
