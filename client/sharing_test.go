package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

func TestShortProcessUploadsTheInputOfARequestThatItLogged(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		process, first := f.openProcess(directory)
		f.setAllVerdicts(intake.Verdict{Code: intake.Refused, RetryAfter: time.Minute})
		stopped := f.startJob(first, f.newJob())
		time.Sleep(100 * time.Millisecond)
		f.setAllVerdicts(intake.Verdict{})
		f.runProcess(directory)
		process.Close()
		state, err := f.client.GetJob(f.newContext(time.Minute), first.GetIdentity(), newCameraJobID(1), client.ReadOptions{Wait: true})
		require.NoError(t, err)
		f.requireCertified(stopped.job, state.Result, nil)
	})
}

func TestSecondProcessDoesNotRepeatASlowUpload(t *testing.T) {
	for _, call := range []string{"Resume", "Resubmit"} {
		t.Run(call, func(t *testing.T) {
			runWithDeadline(t, func(_ *testing.T, f *fixture) {
				link, directory := f.newLink(2, 20*time.Millisecond), f.createDirectory()
				process, first := link.openProcess(directory)
				_, second := link.openProcess(directory)
				job := f.startSizedLoad([]int{5_500_000}, 14*time.Second, first)[0].job
				if call == "Resubmit" {
					f.resubmitJob(second, 1, job)
				} else {
					process.Close()
					f.collectJob(f.resumeJobs(second, 1)[0], job)
				}
			})
		})
	}
}

func TestUnauthorizedRequestOfAReplacementDeviceIsNotTakenForArchived(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.finishLoad(f.startLoad([]*client.Device{f.newCamera()}, 3, 0))
		f.Log.Prune()
		directory, job := f.createDirectory(), f.newJob()
		f.Log.SetKey(cameraPrincipal, record.PublicKey{})
		process, device := f.openProcess(directory)
		_, err := device.Run(f.newContext(time.Minute), job)
		require.ErrorIs(t, err, client.ErrUnauthorized)
		process.Close()

		f.Log.SetKey(cameraPrincipal, device.GetIdentity().GetPublicKey())
		_, device = f.openProcess(directory)
		require.EqualValues(t, 4, f.collectJob(f.resumeJobs(device, 1)[0], job).JobID.Sequence)
	})
}
