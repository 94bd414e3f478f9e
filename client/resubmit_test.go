package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

func newCameraJobID(sequence uint64) record.JobID {
	return record.JobID{Device: record.DeviceID{Owner: cameraPrincipal.Owner, Name: cameraPrincipal.Name}, Sequence: sequence}
}

// newCamera returns the camera as a new process with an empty outbox in memory.
func (f *fixture) newCamera() *client.Device {
	return f.newDevice(f.newClient(client.Options{}), cameraPrincipal.Owner, cameraPrincipal.Name)
}

func (f *fixture) resubmitJob(device *client.Device, sequence uint64, job client.Job) *client.Result {
	f.t.Helper()
	handle, err := device.Resubmit(f.newContext(time.Minute), newCameraJobID(sequence), job)
	require.NoError(f.t, err)
	result := f.collectJob(handle, job)
	require.Equal(f.t, sequence, result.JobID.Sequence)
	return result
}

func TestResubmit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device, job := f.newCamera(), f.newJob()
		original := f.resubmitJob(device, 1, job)
		f.runJob(device, f.newJob())

		for _, current := range []*client.Device{device, f.newCamera()} {
			job.Cost *= 2
			require.Equal(t, original.Certificate, f.resubmitJob(current, 1, job).Certificate)

			for _, edit := range []func(*client.Job){
				func(other *client.Job) { other.Input = []byte("other") },
				func(other *client.Job) { other.Kernel = "plate-read" },
				func(other *client.Job) { other.Parameters = "other" },
				func(other *client.Job) { other.Reference = "other" },
			} {
				other := job
				edit(&other)
				_, err := current.Resubmit(f.newContext(time.Minute), newCameraJobID(1), other)
				var conflict *client.ConflictError
				require.ErrorAs(t, err, &conflict)
				require.Equal(t, original.Certificate.Request, conflict.Original.Record.Request)
			}
		}

		_, err := f.newCamera().Resubmit(f.newContext(time.Minute), newCameraJobID(4), job)
		require.Equal(t, &client.GapError{JobID: newCameraJobID(4), Expected: 3}, err)
		f.resubmitJob(f.newCamera(), 3, job)
		_, err = device.Resubmit(t.Context(), newCameraJobID(0), job)
		require.ErrorIs(t, err, client.ErrInvalidJob)
	})
}

func TestOldProvenHeadIsNoGapWhileThreeSeatsAreAhead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.runJob(f.newCamera(), f.newJob())
		// These seats state different heads whose checkpoints are not final. The others prove sequence 1.
		for seat := range uint64(record.VoteQuorum) {
			f.Seats[seat].SetFaults(deviceapitest.Faults{StatedHead: 3 + seat})
		}
		_, err := f.newCamera().Resubmit(f.newContext(10*time.Second), newCameraJobID(3), f.newJob())
		require.ErrorAs(t, err, new(*client.RefusedError))

		f.Seats[0].SetFaults(deviceapitest.Faults{})
		_, err = f.newCamera().Resubmit(f.newContext(10*time.Second), newCameraJobID(3), f.newJob())
		require.Equal(t, &client.GapError{JobID: newCameraJobID(3), Expected: 2}, err, "two liars cannot block the answer")
	})
}

func TestResubmitFinishesOpenJob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device, job := f.newDevice(f.client, cameraPrincipal.Owner, cameraPrincipal.Name), f.newJob()
		f.Workers[2].Withholding.Store(true)
		_, err := device.Submit(f.newContext(time.Minute), job)
		require.NoError(t, err)
		time.Sleep(time.Millisecond)
		f.client.Close()
		f.Workers[2].Withholding.Store(false)
		f.resubmitJob(f.newCamera(), 1, job)
	})
}

func TestResubmitSendsAbandonedRequestFirst(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		directory := f.createDirectory()
		abandoned := f.abandonJob(directory)
		_, device := f.openProcess(directory)
		f.resubmitJob(device, 1, abandoned)
	})
}

func TestConcurrentRetriesOfOneIDRunOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const retryCount = 5
		job, handles, errs := f.newJob(), make(chan *client.Handle, retryCount), make(chan error, retryCount)
		for range retryCount {
			device, ctx := f.newCamera(), f.newContext(time.Minute)
			go func() {
				handle, err := device.Resubmit(ctx, newCameraJobID(1), job)
				handles <- handle
				errs <- err
			}()
			time.Sleep(time.Millisecond) // Gives each request its own capture time.
		}
		for range retryCount {
			require.NoError(t, <-errs)
			require.EqualValues(t, 1, f.collectJob(<-handles, job).JobID.Sequence)
		}
		sequence, _ := f.Log.GetDeviceHead(newCameraJobID(1).Device)
		require.EqualValues(t, 1, sequence)
	})
}

func TestRestartedGatewayContinuesItsChain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		job, before := f.newJob(), f.newCamera()
		for range 3 {
			f.runJob(before, job)
		}
		after := f.newCamera()
		jobs := []*trackedJob{f.startJob(after, job), f.startJob(after, f.newJob())}
		for index, tracked := range jobs {
			require.EqualValues(t, 4+index, f.collectJob(tracked.handle, tracked.job).JobID.Sequence)
		}
	})
}
