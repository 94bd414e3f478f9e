package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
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

// fetchCameraResult waits for the outcome of the camera's job with sequence.
func (f *fixture) fetchCameraResult(device *client.Device, sequence uint64) *client.Result {
	state, err := f.client.GetJob(f.newContext(time.Minute), device.GetIdentity(), newCameraJobID(sequence), client.ReadOptions{Wait: true})
	require.NoError(f.t, err)
	return state.Result
}

func TestShortProcessUploadsTheInputOfAJobThatItTookOver(t *testing.T) {
	runWithDeadline(t, func(_ *testing.T, f *fixture) {
		directory := f.createDirectory()
		queued := f.queueOffline(directory, 1, 800_000)[0]
		process, device := f.newLink(2, 30*time.Millisecond).openProcess(directory)
		f.runJob(device, f.newJob())
		process.Close()
		f.requireCertified(queued, f.fetchCameraResult(device, 1), nil)
	})
}

// startInStoppedProcess starts a job in a process that keeps its claim and sends nothing. finishJob continues that process after the
// job's deadline would have passed, and requires a certificate.
func (f *fixture) startInStoppedProcess(directory string) (finishJob func()) {
	var isContinued atomic.Bool
	device, err := f.newClientOf(f.CopyFoundingManifest(), dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
		if isContinued.Load() {
			return f.Network.Dial(ctx, address)
		}
		return nil, syscall.ENETUNREACH
	})).OpenDevice(f.t.Context(), directory)
	require.NoError(f.t, err)
	tracked := f.startJob(device, f.newJobOfSize(800_000))
	return func() {
		time.Sleep(2 * jobDeadline)
		isContinued.Store(true)
		f.finishLoad([]*trackedJob{tracked})
	}
}

// resubmitBeforeStoppedJob calls Resume, and resubmits sequence 1 in a process that then exits. Sequence 2 must not fail.
func (f *fixture) resubmitBeforeStoppedJob(hasConflict bool) {
	directory, job := f.createDirectory(), f.newJob()
	process, device := f.openProcess(directory)
	f.runJob(device, job)
	process.Close()
	finishStoppedJob := f.startInStoppedProcess(directory)
	process, device = f.newLink(8, 30*time.Millisecond).openProcess(directory)
	f.resumeJobs(device, 0)
	if hasConflict {
		_, err := device.Resubmit(f.newContext(time.Minute), newCameraJobID(1), f.newJob())
		require.ErrorAs(f.t, err, new(*client.ConflictError))
		time.Sleep(time.Second)
	} else {
		f.resubmitJob(device, 1, job)
	}
	process.Close()
	finishStoppedJob()
}

func TestCollectOfAnOldJobFailsNoLaterRequest(t *testing.T) {
	runWithDeadline(t, func(_ *testing.T, f *fixture) { f.resubmitBeforeStoppedJob(false) })
}

func TestCollectOfAnOldJobDoesNotWaitForTheBacklogOfALiveProcess(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		directory, job, link := f.createDirectory(), f.newJob(), f.newLink(2, 30*time.Millisecond)
		_, liveDevice := link.openProcess(directory)
		f.runJob(liveDevice, job)
		var backlog []*trackedJob
		for range 20 {
			backlog = append(backlog, f.startJob(liveDevice, f.newJobOfSize(300_000)))
		}
		time.Sleep(4 * time.Second)
		startedAt := time.Now()
		process, device := link.openProcess(directory)
		f.resumeJobs(device, 0)
		f.resubmitJob(device, 1, job)
		process.Close()
		require.Less(t, time.Since(startedAt), 5*time.Second, "the backlog needs 20 s more")
		f.finishLoad(backlog)
	})
}

// exitBeforeStoppedJob runs sequence 2 in a process that then exits, while a stopped process queues sequence 3. If hasReader, a third
// process resubmits sequence 1 meanwhile. Otherwise the first calls Resume before its exit, as the submit command does.
// Sequence 3 must not fail.
func (f *fixture) exitBeforeStoppedJob(hasReader bool) {
	f.Log.SetDeadline(jobDeadline)
	directory, firstJob, link := f.createDirectory(), f.newJob(), f.newLink(1, 30*time.Millisecond)
	process, device := link.openProcess(directory)
	f.runJob(device, firstJob)
	tracked := f.startJob(device, f.newJobOfSize(500_000))
	time.Sleep(time.Second)
	finishStoppedJob := f.startInStoppedProcess(directory)
	if time.Sleep(2500 * time.Millisecond); hasReader {
		reader, readerDevice := link.openProcess(directory)
		f.resumeJobs(readerDevice, 0)
		f.resubmitJob(readerDevice, 1, firstJob)
		reader.Close()
	}
	f.collectJob(tracked.handle, tracked.job)
	if !hasReader {
		f.resumeJobs(device, 0)
		time.Sleep(100 * time.Millisecond)
	}
	process.Close()
	finishStoppedJob()
}

func TestReaderBesideAnUploadFailsNoLaterRequest(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) { f.exitBeforeStoppedJob(true) })
}

func TestExitAfterCollectFailsNoLaterRequest(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) { f.exitBeforeStoppedJob(false) })
}

func TestExitInTheBacklogOfAStoppedProcessFailsNoJob(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		directory, link := f.createDirectory(), f.newLink(2, 30*time.Millisecond)
		process, sender := link.openProcess(directory)
		own := f.startJob(sender, f.newJobOfSize(500_000))
		_, stopped := link.openProcess(directory)
		backlog := f.startSizedLoad(repeatSizes(30, 200_000), 0, stopped)
		continueProcess := stopProcess(t, stopped)
		f.collectJob(own.handle, own.job)
		process.Close()
		require.Less(t, time.Since(own.startedAt), 10*time.Second, "the backlog needs 24 s")
		time.Sleep(time.Minute)
		continueProcess()
		f.finishLoad(backlog)
	})
}

func TestProcessThatCollectsNoJobFailsNoLaterRequest(t *testing.T) {
	runWithDeadline(t, func(_ *testing.T, f *fixture) { f.resubmitBeforeStoppedJob(true) })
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
