package client_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

// startBeforeConnection starts a job in a process whose connections wait for the call of connect.
func (f *fixture) startBeforeConnection(directory string) (_ *trackedJob, connect func()) {
	device, connect := f.openBeforeConnection(directory)
	return f.startJob(device, f.newJob()), connect
}

func (f *fixture) openBeforeConnection(directory string) (_ *client.Device, connect func()) {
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
	return device, func() { close(gate) }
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

// runWithClockFaults calls test with each way in which the stored times of a directory's jobs can become wrong or unknown.
func runWithClockFaults(t *testing.T, test func(t *testing.T, f *fixture, applyFault func(directory string))) {
	for name, fault := range map[string]func(*fixture, *client.Device) error{
		"none":                    func(*fixture, *client.Device) error { return nil },
		"reboot":                  func(_ *fixture, d *client.Device) error { return d.SimulateReboot() },
		"wall clock set back":     func(_ *fixture, d *client.Device) error { return d.ShiftQueueTimes(0, 2*time.Hour) },
		"wall clock was ahead":    func(_ *fixture, d *client.Device) error { return d.ShiftQueueTimes(0, time.Hour) },
		"wall clock was behind":   func(_ *fixture, d *client.Device) error { return d.ShiftQueueTimes(0, -time.Hour) },
		"uptime restored":         func(_ *fixture, d *client.Device) error { return d.ShiftQueueTimes(time.Hour, 0) },
		"uptime below queue time": func(_ *fixture, d *client.Device) error { return d.ShiftQueueTimes(2*time.Hour, 2*time.Hour) },
		"seat clocks advanced":    func(f *fixture, _ *client.Device) error { f.Log.SetClockOffset(2 * time.Hour); return nil },
		"seat clocks set back":    func(f *fixture, _ *client.Device) error { f.Log.SetClockOffset(-2 * time.Hour); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				test(t, f, func(directory string) {
					time.Sleep(time.Hour)
					process, device := f.openProcess(directory)
					defer process.Close()
					require.NoError(t, fault(f, device))
				})
			})
		})
	}
}

func TestJobIsAdoptedAmongManyWhateverTheClocksDo(t *testing.T) {
	runWithClockFaults(t, func(_ *testing.T, f *fixture, applyFault func(string)) {
		directory := f.createOldDirectory(40)
		jobs := f.queueOffline(directory, 1, 1000)
		f.requireResumedSequences(f.copyDirectory(directory), jobs, 41)
		f.runGatewayJobs(directory, 20)
		applyFault(directory)
		f.requireResumedSequences(directory, jobs, 41)
	})
}

func TestUnsentJobRunsWhateverTheClocksDo(t *testing.T) {
	runWithClockFaults(t, func(_ *testing.T, f *fixture, applyFault func(string)) {
		directory := f.createOldDirectory(40)
		jobs := f.queueOffline(directory, 1, 1000)
		applyFault(directory)
		f.requireResumedSequences(directory, jobs, 41)
	})
}

func TestArchivedJobDoesNotRunAgainWhateverTheClocksDo(t *testing.T) {
	runWithClockFaults(t, func(t *testing.T, f *fixture, applyFault func(string)) {
		directory := f.createDirectory()
		f.queueOffline(directory, 1, 1000)
		f.runProcess(f.copyDirectory(directory))
		f.Log.Prune()
		applyFault(directory)
		require.ErrorIs(t, f.collectResumedJob(directory), client.ErrInconclusive)
		f.requireCameraHead(2)
	})
}

func TestUnsentJobRunsBelowAnArchivedHeadAfterItsWallClockIsSetBack(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory, jobs := f.queueBelowArchivedHead()
		_, device := f.openProcess(directory)
		require.NoError(t, device.ShiftQueueTimes(0, time.Hour))
		time.Sleep(time.Minute)
		f.requireResumedJobsRunOnce(directory, jobs)
	})
}

func TestEqualJobOfAnotherDirectoryIsNotAdopted(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		directory, job := f.createDirectory(), f.newJob()
		job.CaptureTime = time.Now()
		_, other := f.openProcess(f.copyDirectory(directory))
		f.startOfflineJobs(directory, job)
		f.runJob(other, job)
		f.requireResumedSequences(directory, []client.Job{job}, 2)
	})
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

func TestNewBacklogAdoptsTheRunsOfACopy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createOldDirectory(3)
		device, connect := f.openBeforeConnection(directory)
		jobs := f.startLoad([]*client.Device{device}, 40, 0)
		process, copied := f.openProcess(f.copyDirectory(directory))
		f.collectJob(f.resumeJobs(copied, len(jobs))[len(jobs)-1], jobs[len(jobs)-1].job)
		process.Close()
		connect()
		f.requireSequences(4, jobs...)
		require.Less(t, time.Since(jobs[0].startedAt), 2*time.Second, "the jobs are no longer new")
	})
}

// A gateway's link fails between its requests and their acks. Another one then moves the head, and the seats prune the first request.
func TestSentJobsOfAMemoryOutboxDoNotRunAgainAfterAPrune(t *testing.T) {
	for name, relayCount := range map[string]int{"seats": 0, "relays": 3} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.relays = f.StartRelays(cameraPrincipal.Owner, relayCount)
				device, isDown := f.newCameraWithOutage()
				f.runJob(device, f.newJob())
				f.Log.SetStalled(true)
				jobs := f.startLoad([]*client.Device{device}, 2, 50*time.Millisecond)
				isDown.Store(true)
				f.Log.SetStalled(false)
				unsent := f.startJob(device, f.newJob())
				f.requireCameraHead(3)
				f.runJob(f.newCamera(), f.newJob())
				f.Log.Prune()
				isDown.Store(false)
				for _, tracked := range jobs {
					_, err := tracked.handle.Collect(f.newContext(time.Minute))
					require.ErrorIs(t, err, client.ErrInconclusive)
					require.ErrorIs(t, err, client.ErrArchived)
				}
				f.requireSequences(5, unsent)
				f.requireCameraHead(5)
			})
		})
	}
}

func TestUnsentJobOfAMemoryOutboxRunsAfterAPrune(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		device, isDown := f.newCameraWithOutage()
		isDown.Store(true)
		tracked := f.startJob(device, f.newJob())
		time.Sleep(time.Minute)
		f.finishLoad(f.startLoad([]*client.Device{f.newCamera()}, 2, 0))
		f.Log.Prune()
		isDown.Store(false)
		f.requireSequences(3, tracked)
	})
}

// newCameraWithOutage returns a device without a directory, whose connections fail while isDown is true.
func (f *fixture) newCameraWithOutage() (_ *client.Device, isDown *atomic.Bool) {
	isDown = new(atomic.Bool)
	return f.newDevice(f.newClientOf(f.Manifest, dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := f.Network.Dial(ctx, address)
		return outageSocket{socket, isDown.Load}, err
	})), cameraPrincipal.Owner, cameraPrincipal.Name), isDown
}

// A gateway resubmits a device's first job, and gives it another ID only if the first was archived before the call.
func TestResubmitTellsItsOwnArchivedRequestFromAnEarlierOne(t *testing.T) {
	for name, laterJobCount := range map[string]int{"at the head": 0, "below the head": 1} {
		t.Run(name, func(t *testing.T) {
			runOnBothPaths(t, func(t *testing.T, f *fixture) {
				device, isDown := f.newCameraWithOutage()
				f.Log.SetStalled(true)
				job, ctx, resubmitError := f.newJob(), f.newContext(2*time.Minute), make(chan error, 1)
				go func() {
					_, err := device.Resubmit(ctx, newCameraJobID(1), job)
					resubmitError <- err
				}()
				time.Sleep(100 * time.Millisecond)
				isDown.Store(true)
				f.Log.SetStalled(false)
				time.Sleep(40 * time.Second)
				f.requireCameraHead(1)
				for range laterJobCount {
					f.runJob(f.newCamera(), f.newJob())
				}
				f.Log.Prune()
				isDown.Store(false)
				err := <-resubmitError
				require.ErrorIs(t, err, client.ErrArchived)
				require.ErrorIs(t, err, client.ErrInconclusive)
				for _, other := range []*client.Device{device, f.newCamera()} {
					_, err = other.Resubmit(ctx, newCameraJobID(1), f.newJob())
					require.ErrorIs(t, err, client.ErrArchived)
					require.NotErrorIs(t, err, client.ErrInconclusive)
				}
			})
		})
	}
}

// The request of a denied call stays in the outbox, and runs once the device is enrolled.
func TestResubmitRecognizesTheArchivedRequestOfADeniedCall(t *testing.T) {
	for name, isAckLost := range map[string]bool{"acked": false, "ack lost": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				device, isDown := f.newCameraWithOutage()
				job, ctx := f.newJob(), f.newContext(5*time.Minute)
				job.CaptureTime = time.Now()
				f.Log.SetKey(cameraPrincipal, record.PublicKey{})
				_, err := device.Resubmit(ctx, newCameraJobID(1), job)
				require.ErrorIs(t, err, client.ErrUnauthorized)
				f.Log.SetKey(cameraPrincipal, device.GetIdentity().GetPublicKey())
				f.Log.SetStalled(isAckLost)
				time.Sleep(10 * time.Second)
				isDown.Store(true)
				f.Log.SetStalled(false)
				time.Sleep(time.Minute)
				f.requireCameraHead(1)
				f.Log.Prune()
				isDown.Store(false)
				_, err = device.Resubmit(ctx, newCameraJobID(1), job)
				require.ErrorIs(t, err, client.ErrArchived)
				require.ErrorIs(t, err, client.ErrInconclusive)
			})
		})
	}
}

func TestResubmitThatWaitsForItsEnrollmentHasNotRun(t *testing.T) {
	runOnBothPaths(t, func(t *testing.T, f *fixture) {
		earlier := f.newCamera()
		f.runJob(earlier, f.newJob())
		f.runJob(earlier, f.newJob())
		device, job, ctx := f.newCamera(), f.newJob(), f.newContext(5*time.Minute)
		job.CaptureTime = time.Now()
		f.Log.SetKey(cameraPrincipal, record.PublicKey{})
		_, err := device.Resubmit(ctx, newCameraJobID(1), job)
		require.ErrorIs(t, err, client.ErrUnauthorized)
		time.Sleep(time.Minute)
		f.Log.Prune()
		f.Log.SetKey(cameraPrincipal, device.GetIdentity().GetPublicKey())
		_, err = device.Resubmit(ctx, newCameraJobID(1), job)
		require.ErrorIs(t, err, client.ErrArchived)
		require.NotErrorIs(t, err, client.ErrInconclusive)
	})
}
