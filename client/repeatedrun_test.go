package client_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
)

// startBeforeConnection starts a job in a process whose connections wait for the call of connect.
func (f *fixture) startBeforeConnection(directory string) (_ *trackedJob, connect func()) {
	gate := make(chan struct{})
	device, err := f.newClientOf(f.CopyFoundingManifest(), dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
		select {
		case <-gate:
			return f.Network.Dial(ctx, address)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})).OpenDevice(f.t.Context(), directory)
	require.NoError(f.t, err)
	return f.startJob(device, f.newJob()), func() { close(gate) }
}

func TestNewJobAdoptsTheRunOfACopy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createOldDirectory(3)
		tracked, connect := f.startBeforeConnection(directory)
		f.requireResumedSequences(f.copyDirectory(directory), []client.Job{tracked.job}, 4)
		connect()
		f.requireSequences(4, tracked)
		require.Less(t, time.Since(tracked.startedAt), 2*time.Second, "the job is no longer new")
	})
}

func TestNewJobAdoptsNoEqualJobFromBeforeItsQueueing(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("seat clocks ", offset), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.Log.SetClockOffset(offset)
				directory, job := f.createDirectory(), f.newJob()
				job.CaptureTime = time.Now()
				f.runProcess(directory)
				_, restored := f.openProcess(f.copyDirectory(directory))
				f.runProcess(directory)
				_, device := f.openProcess(directory)
				f.runJob(device, job)
				time.Sleep(time.Minute)
				require.EqualValues(t, 4, f.runJob(restored, job).JobID.Sequence)
			})
		})
	}
}

func TestNewJobDoesNotRepeatTheArchivedJobOfACopy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createOldDirectory(3)
		tracked, connect := f.startBeforeConnection(directory)
		f.requireResumedSequences(f.copyDirectory(directory), []client.Job{tracked.job}, 4)
		f.Log.Prune()
		connect()
		knownbug.ExpectFailure(t, "K14", f.checkSingleRun(tracked.handle, 4))
	})
}

// checkSingleRun returns an error if handle is certified under another sequence than that of its first run.
func (f *fixture) checkSingleRun(handle *client.Handle, firstSequence uint64) error {
	result, err := handle.Collect(f.newContext(time.Minute))
	if err != nil {
		require.ErrorIs(f.t, err, client.ErrInconclusive)
	} else if result.JobID.Sequence != firstSequence {
		return fmt.Errorf("the job of sequence %d ran again as sequence %d", firstSequence, result.JobID.Sequence)
	}
	return nil
}

func TestRenumberedJobDoesNotRepeatTheArchivedJobOfACopy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.runProcess(directory)
		f.runGatewayJobs(directory, 2)
		var isDown atomic.Bool
		device, err := f.newClientOf(f.CopyFoundingManifest(), dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := f.Network.Dial(ctx, address)
			return outageSocket{socket, isDown.Load}, err
		})).OpenDevice(t.Context(), directory)
		require.NoError(t, err)
		commitCount := 0
		hookFileSystem(device, func(operation, _ string) error {
			if operation == "rename" {
				if commitCount++; commitCount == 3 { // The input, the state, and the renumbered state.
					f.setAllVerdicts(intake.Verdict{Code: intake.Refused, RetryAfter: time.Second})
				}
			}
			return nil
		})
		tracked := f.startJob(device, f.newJob())
		time.Sleep(time.Second)
		require.EqualValues(t, 4, tracked.handle.GetJobID().Sequence)
		isDown.Store(true)
		time.Sleep(time.Minute)
		f.setAllVerdicts(intake.Verdict{})
		require.EqualValues(t, 5, f.runProcess(f.copyDirectory(directory)))
		f.Log.Prune()
		isDown.Store(false)
		_, err = tracked.handle.Collect(f.newContext(time.Hour))
		require.ErrorIs(t, err, client.ErrInconclusive)
		f.requireCameraHead(5)
	})
}

// queueWithClockAhead queues a job offline, with the stored times of a clock that is an hour ahead.
func (f *fixture) queueWithClockAhead(t *testing.T, directory string) []client.Job {
	job := f.newJob()
	job.CaptureTime = time.Now().Add(time.Hour)
	f.startOfflineJobs(directory, job)
	process, device := f.openProcess(directory)
	process.Close()
	require.NoError(t, device.RewriteFile(listOutboxFiles(t, directory, "state")[0], func(content []byte) []byte { return content[:len(content)-8] }))
	require.NoError(t, device.RewriteFile(listOutboxFiles(t, directory, "*.unsent")[0], func(content []byte) []byte {
		return binary.BigEndian.AppendUint64(content[:len(content)-8], uint64(job.CaptureTime.UnixMilli()))
	}))
	return []client.Job{job}
}

// The clock was an hour ahead and has been corrected, or it was correct and is now an hour behind.
func TestJobWithAQueueTimeInTheFutureIsAdopted(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("seat clocks ", offset), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.Log.SetClockOffset(offset)
				directory := f.createOldDirectory(3)
				copied := f.copyDirectory(directory)
				jobs := f.queueWithClockAhead(t, directory)
				time.Sleep(time.Minute)
				f.runGatewayJobs(directory, 20)
				_, device := f.openProcess(copied)
				require.EqualValues(t, 24, f.runJob(device, jobs[0]).JobID.Sequence)
				f.runGatewayJobs(directory, 1)
				time.Sleep(time.Minute)
				f.requireResumedSequences(directory, jobs, 24)
			})
		})
	}
}

func TestArchivedJobWithAQueueTimeInTheFutureDoesNotRunAgain(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("seat clocks ", offset), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.Log.SetClockOffset(offset)
				directory := f.createDirectory()
				f.queueWithClockAhead(t, directory)
				time.Sleep(time.Minute)
				f.runProcess(f.copyDirectory(directory))
				f.Log.Prune()
				time.Sleep(time.Minute)
				require.ErrorIs(t, f.collectResumedJob(directory), client.ErrInconclusive)
				f.requireCameraHead(2)
			})
		})
	}
}

func TestUnsentJobRunsAfterItsCorrectClockIsSetBack(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Log.SetClockOffset(time.Hour)
		directory := f.createOldDirectory(3)
		f.Log.Prune()
		time.Sleep(time.Minute)
		jobs := f.queueWithClockAhead(t, directory)
		time.Sleep(time.Minute)
		f.requireResumedSequences(directory, jobs, 4)
	})
}

// checkRunBeforeWrongQueueTime corrects a clock that was an hour ahead, and resumes once the stored queue time has passed.
func (f *fixture) checkRunBeforeWrongQueueTime(t *testing.T, missingCount int) error {
	directory := f.createOldDirectory(missingCount)
	jobs := f.queueWithClockAhead(t, directory)
	f.runProcess(f.copyDirectory(directory))
	time.Sleep(2 * time.Hour)
	_, device := f.openProcess(directory)
	return f.checkSingleRun(f.resumeJobs(device, len(jobs))[0], uint64(missingCount+1))
}

func TestJobIsAdoptedAfterItsWrongQueueTimeHasPassed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) { require.NoError(t, f.checkRunBeforeWrongQueueTime(t, 14)) })
}

func TestJobIsAdoptedAmongManyAfterItsWrongQueueTimeHasPassed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		knownbug.ExpectFailure(t, "K14", f.checkRunBeforeWrongQueueTime(t, 40))
	})
}

// checkRunBeforeSeatClockStep runs a job from a copy while the seats' clocks are an hour behind, corrects them, and resumes the job.
func (f *fixture) checkRunBeforeSeatClockStep(missingCount int) error {
	f.Log.SetClockOffset(-time.Hour)
	directory := f.createOldDirectory(missingCount)
	jobs := f.queueOffline(directory, 1, 1000)
	f.runProcess(f.copyDirectory(directory))
	f.Log.SetClockOffset(0)
	_, device := f.openProcess(directory)
	return f.checkSingleRun(f.resumeJobs(device, len(jobs))[0], uint64(missingCount+1))
}

func TestJobIsAdoptedAfterAForwardStepOfTheSeatClocks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) { require.NoError(t, f.checkRunBeforeSeatClockStep(14)) })
}

func TestJobIsAdoptedAmongManyAfterAForwardStepOfTheSeatClocks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) { knownbug.ExpectFailure(t, "N51-1", f.checkRunBeforeSeatClockStep(40)) })
}

// The seats' bound on the age of pruned entries is later than the job's queue time, and the job has its denials one by one.
func TestNewJobRunsJustAfterAPruneAtALongRoundTrip(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.runProcess(directory)
		f.runGatewayJobs(directory, 3)
		_, device := f.newLink(20, 400*time.Millisecond).openProcess(directory)
		f.Log.Prune()
		require.EqualValues(t, 5, f.runJob(device, f.newJob()).JobID.Sequence)
	})
}
