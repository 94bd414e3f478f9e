package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
)

// runGatewayJobs logs count jobs of the device in directory, without changing that.
func (f *fixture) runGatewayJobs(directory string, count int) {
	identity, err := client.LoadIdentity(directory, f.Manifest)
	require.NoError(f.t, err)
	gateway, err := f.newClient(client.Options{}).NewDevice(identity)
	require.NoError(f.t, err)
	require.NoError(f.t, gateway.SyncHead(f.t.Context()))
	f.finishLoad(f.startLoad([]*client.Device{gateway}, count, 0))
}

// createOldDirectory returns a directory that lacks the device's loggedCount jobs, which are a minute old.
func (f *fixture) createOldDirectory(loggedCount int) string {
	directory := f.createDirectory()
	f.runGatewayJobs(directory, loggedCount)
	time.Sleep(time.Minute)
	return directory
}

func (f *fixture) startOfflineJobs(directory string, jobs ...client.Job) {
	f.setAllDown(true)
	defer f.setAllDown(false)
	process, device := f.openProcess(directory)
	defer process.Close()
	for _, job := range jobs {
		f.startJob(device, job)
	}
}

func (f *fixture) requireResumedSequences(directory string, jobs []client.Job, expected ...uint64) {
	f.t.Helper()
	process, device := f.openProcess(directory)
	defer process.Close()
	var sequences []uint64
	for index, handle := range f.resumeJobs(device, len(jobs)) {
		sequences = append(sequences, f.collectJob(handle, jobs[index]).JobID.Sequence)
	}
	require.Equal(f.t, expected, sequences)
	requireEmptyOutbox(f.t.(*testing.T), directory)
}

func TestRestoredBacklogAdoptsItsRenumberedJobs(t *testing.T) {
	for _, offset := range []time.Duration{0, -time.Hour, time.Hour} {
		t.Run(fmt.Sprint("seat clocks ", offset), func(t *testing.T) {
			runOnBothPaths(t, func(_ *testing.T, f *fixture) {
				f.Log.SetClockOffset(offset)
				directory := f.createOldDirectory(40)
				jobs := f.queueOffline(directory, 3, 1000)
				f.runGatewayJobs(directory, 20)
				f.requireResumedSequences(f.copyDirectory(directory), jobs, 61, 62, 63)
				f.runGatewayJobs(directory, 2)
				time.Sleep(time.Hour)
				jobs = append(jobs, f.queueOffline(directory, 2, 1000)...)
				f.requireResumedSequences(directory, jobs, 61, 62, 63, 66, 67)
				f.requireCameraHead(67)
			})
		})
	}
}

func TestEqualJobsWithACaptureTimeAreAdoptedOnceEach(t *testing.T) {
	for _, captureAge := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(fmt.Sprint(captureAge), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				directory, job := f.createOldDirectory(3), f.newJob()
				job.CaptureTime = time.Now().Add(-captureAge)
				f.startOfflineJobs(directory, job, job)
				f.requireResumedSequences(f.copyDirectory(directory), []client.Job{job, job}, 4, 5)
				f.runGatewayJobs(directory, 1)
				time.Sleep(2 * time.Hour)
				f.startOfflineJobs(directory, job)
				f.requireResumedSequences(directory, []client.Job{job, job, job}, 4, 5, 7)
			})
		})
	}
}

func TestJobsWithTheCheckpointTimeOfAStallAreAdopted(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		directory := f.createOldDirectory(3)
		jobs := f.queueOffline(directory, 3, 1000)
		f.Log.SetClockOffset(-30 * time.Second)
		f.requireResumedSequences(f.copyDirectory(directory), jobs, 4, 5, 6)
		f.Log.SetClockOffset(0)
		f.requireResumedSequences(directory, jobs, 4, 5, 6)
	})
}

func TestJobThatAGapRenumberedIsAdopted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		job, _ := leaveGap(t, f, directory)
		f.requireResumedSequences(f.copyDirectory(directory), []client.Job{job}, 1)
		f.requireResumedSequences(directory, []client.Job{job}, 1)
	})
}

func TestSearchReadsOneJobIfNoneWasLoggedSinceTheQueueing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createOldDirectory(100)
		f.requireResumedSequences(directory, f.queueOffline(directory, 3, 1000), 101, 102, 103)
		require.EqualValues(t, 1, f.JobReadCount.Load())
	})
}

func TestSearchIsInconclusiveOnlyBeyondItsLimit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		early := f.copyDirectory(directory)
		earlyJobs := f.queueOffline(early, 2, 1000)
		time.Sleep(time.Minute)
		f.runGatewayJobs(directory, 1030)
		f.requireResumedSequences(directory, f.queueOffline(directory, 1, 1000), 1031)

		_, device := f.openProcess(early)
		for _, handle := range f.resumeJobs(device, len(earlyJobs)) {
			_, err := handle.Collect(f.newContext(time.Minute))
			require.ErrorIs(t, err, client.ErrInconclusive)
		}
		requireFailedInputs(t, device, earlyJobs...)
		f.requireSequences(1032, f.startJob(device, f.newJob()))
	})
}

func TestSearchContinuesInTheNextProcess(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		job := f.queueOffline(directory, 1, 1000)[0]
		f.runGatewayJobs(directory, 200)
		f.applyScenario(seatScenario{faults: faults{LookupDelay: 100 * time.Millisecond}}, 0, 1, 2, 3, 4, 5, 6)
		for processCount := 1; ; processCount++ {
			require.Less(t, processCount, 50)
			process, device := f.openProcess(directory)
			result, err := f.resumeJobs(device, 1)[0].Collect(f.newContext(1500 * time.Millisecond))
			if process.Close(); err == nil {
				f.requireCertified(job, result, err)
				require.EqualValues(t, 201, result.JobID.Sequence)
				require.Greater(t, processCount, 1)
				time.Sleep(time.Second) // The seats' lookups end.
				return
			} else if processCount == 1 {
				require.ErrorContains(t, err, "earlier run")
			}
		}
	})
}

func TestRunningProcessAdoptsTheRenumberedJobOfACopy(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		directory := f.createOldDirectory(3)
		f.setAllDown(true)
		process, device := f.openProcess(directory)
		defer process.Close()
		tracked, copyDone := f.startJob(device, f.newJob()), make(chan struct{})
		copied := f.copyDirectory(directory)
		hookFileSystem(device, func(string, string) error {
			<-copyDone
			return nil
		})
		f.setAllDown(false)
		f.requireResumedSequences(copied, []client.Job{tracked.job}, 4)
		time.Sleep(time.Minute)
		close(copyDone)
		f.requireSequences(4, tracked)
	})
}

func TestSecondProcessDoesNotRenumberAJobThatMayHaveRun(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.queueOffline(directory, 1, 1000)
		f.runProcess(f.copyDirectory(directory))
		f.Log.Prune()
		time.Sleep(time.Hour)
		_, first := f.openProcess(directory)
		f.setAllVerdicts(intake.Verdict{Code: intake.Refused, RetryAfter: time.Minute})
		handle := f.resumeJobs(first, 1)[0]
		time.Sleep(100 * time.Millisecond)
		f.setAllVerdicts(intake.Verdict{})
		require.EqualValues(t, 3, f.runProcess(directory))
		_, err := handle.Collect(f.newContext(time.Minute))
		require.ErrorIs(t, err, client.ErrInconclusive)
		f.requireCameraHead(3)
	})
}

func TestSearchLeavesASeatThatDelaysItsReads(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Second, time.Minute} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				directory := f.createDirectory()
				jobs := f.queueOffline(directory, 1, 1000)
				f.runGatewayJobs(directory, 200)
				f.applyScenario(seatScenario{faults: faults{LookupDelay: 10 * time.Millisecond}}, 0, 1, 2, 3, 4, 5, 6)
				_, device := f.openProcess(directory)
				handle := f.resumeJobs(device, 1)[0]
				for f.JobReadCount.Load() < 12 {
					time.Sleep(time.Millisecond)
				}
				f.applyScenario(seatScenario{faults: faults{LookupDelay: delay}}, cameraPrincipal.Owner)
				result, err := handle.Collect(f.newContext(30 * time.Second))
				f.requireCertified(jobs[0], result, err)
				time.Sleep(2 * delay) // The seat's lookups end.
			})
		})
	}
}

func TestRetryOnALostStateDoesNotAdoptItsFailedRun(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		directory, job := f.createDirectory(), f.newJob()
		process, device := f.openProcess(directory)
		f.runJob(device, f.newJob())
		name := f.failJob(device, job)
		process.Close()
		require.NoError(t, os.Remove(listOutboxFiles(t, directory, "state")[0]))
		f.setAllDown(true)
		process, device = f.openProcess(directory)
		_, err := device.Retry(name, nil)
		require.NoError(t, err)
		process.Close()
		f.setAllDown(false)
		f.requireResumedSequences(directory, []client.Job{job}, 3)
	})
}

func TestRetriesOnALostStateAdoptNoFailedRun(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		directory, jobs := f.createDirectory(), []client.Job{f.newJob(), f.newJob()}
		process, device := f.openProcess(directory)
		f.runJob(device, f.newJob())
		f.Log.SetClockOffset(time.Minute) // The failed runs then seem no older than their retries.
		names := []string{f.failJob(device, jobs[0]), f.failJob(device, jobs[1])}
		f.Log.SetClockOffset(0)
		process.Close()
		require.NoError(t, os.Remove(listOutboxFiles(t, directory, "state")[0]))
		f.setAllDown(true)
		process, device = f.openProcess(directory)
		for _, name := range names {
			_, err := device.Retry(name, nil)
			require.NoError(t, err)
		}
		process.Close()
		f.setAllDown(false)
		f.requireResumedSequences(directory, jobs, 4, 5)
	})
}

func TestRetriesOfTheJobsAfterARestoredHeadRunAgain(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		directory, jobs := f.createDirectory(), []client.Job{f.newJob(), f.newJob()}
		f.runProcess(directory)
		statePath := listOutboxFiles(t, directory, "state")[0]
		state, err := os.ReadFile(statePath)
		require.NoError(t, err)
		process, device := f.openProcess(directory)
		names := []string{f.failJob(device, jobs[0]), f.failJob(device, jobs[1])}
		process.Close()
		require.NoError(t, os.WriteFile(statePath, state, 0o600))
		f.setAllDown(true)
		process, device = f.openProcess(directory)
		for _, name := range names {
			_, err := device.Retry(name, nil)
			require.NoError(t, err)
		}
		process.Close()
		f.setAllDown(false)
		f.requireResumedSequences(directory, jobs, 4, 5)
	})
}

func TestRetryAdoptsNoFailedRunAfterAnInterruptedSearch(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		directory, jobs := f.createDirectory(), []client.Job{f.newJob(), f.newJob()}
		f.runProcess(directory)
		process, device := f.openProcess(directory)
		names := []string{f.failJob(device, jobs[0]), f.failJob(device, jobs[1])}
		process.Close()
		f.runGatewayJobs(directory, 100)
		require.NoError(t, os.Remove(listOutboxFiles(t, directory, "state")[0]))
		retryOffline := func(name string) {
			f.setAllDown(true)
			defer f.setAllDown(false)
			process, device := f.openProcess(directory)
			defer process.Close()
			_, err := device.Retry(name, nil)
			require.NoError(t, err)
		}
		f.Log.SetClockOffset(-2 * time.Second) // The search starts before the gateway's jobs.
		retryOffline(names[0])
		f.applyScenario(seatScenario{faults: faults{LookupDelay: 100 * time.Millisecond}}, 0, 1, 2, 3, 4, 5, 6)
		process, device = f.openProcess(directory)
		f.resumeJobs(device, 1)
		for f.JobReadCount.Load() < 30 {
			time.Sleep(time.Millisecond)
		}
		process.Close()
		retryOffline(names[1])
		f.requireResumedSequences(directory, jobs, 104, 105)
	})
}

func TestRunOfASuccessorWithoutAnInputBlocksNoJob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createOldDirectory(3)
		jobs := f.queueOffline(directory, 1, 1000)
		firstFiles := listOutboxFiles(t, directory, "*")
		successor := f.newJob()
		successor.CaptureTime = time.Now()
		f.startOfflineJobs(directory, successor)
		other := f.copyDirectory(directory)
		require.NoError(t, os.RemoveAll(filepath.Join(other, "outbox")))
		process, device := f.openProcess(other)
		f.runJob(device, successor)
		process.Close()
		for _, path := range listOutboxFiles(t, directory, "*.*") {
			if !slices.Contains(firstFiles, path) {
				require.NoError(t, os.Remove(path))
			}
		}
		_, device = f.openProcess(directory)
		handles, err := device.Resume(t.Context(), nil)
		require.NoError(t, err)
		require.EqualValues(t, 5, f.collectJob(handles[0], jobs[0]).JobID.Sequence)
	})
}

func TestJobIsAdoptedAlthoughTheCopySkippedItsPredecessor(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createOldDirectory(1)
		f.Log.Prune()
		f.runGatewayJobs(directory, 3)
		time.Sleep(time.Minute)
		jobs := f.queueOffline(directory, 3, 1000)
		copied := f.copyDirectory(directory)
		process, device := f.openProcess(copied)
		open, err := device.ListOpenJobs()
		require.NoError(t, err)
		require.NoError(t, os.Remove(open[0].InputPath))
		handles := f.resumeJobs(device, len(jobs))
		_, err = handles[0].Collect(f.newContext(time.Minute))
		require.ErrorIs(t, err, client.ErrInvalidJob)
		f.collectJob(handles[1], jobs[1])
		f.collectJob(handles[2], jobs[2])
		process.Close()
		f.requireResumedSequences(directory, jobs, 7, 5, 6)
		f.requireCameraHead(7)
	})
}

func TestJobRunsAlthoughItsCaptureTimePrecedesManyJobs(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		directory, job := f.createOldDirectory(1030), f.newJob()
		job.CaptureTime = time.Now().Add(-time.Hour)
		f.startOfflineJobs(directory, job)
		f.requireResumedSequences(directory, []client.Job{job}, 1031)
	})
}
