package client_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

// hookedFileSystem calls hook before each operation, which fails with the hook's error.
type hookedFileSystem struct {
	client.FileSystem
	hook func(operation, path string) error
}

func hookFileSystem(device *client.Device, hook func(operation, path string) error) {
	device.WrapFileSystem(func(inner client.FileSystem) client.FileSystem { return hookedFileSystem{inner, hook} })
}

func (s hookedFileSystem) runHooked(operation, path string, call func() error) error {
	if err := s.hook(operation, path); err != nil {
		return err
	}
	return call()
}

func (s hookedFileSystem) ReadFile(path string) ([]byte, error) {
	if err := s.hook("read", path); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

func (s hookedFileSystem) ReadDirectory(path string) ([]os.DirEntry, error) {
	if err := s.hook("list", path); err != nil {
		return nil, err
	}
	return os.ReadDir(path)
}

func (s hookedFileSystem) WriteFile(path string, content []byte) error {
	return s.runHooked("write", path, func() error { return s.FileSystem.WriteFile(path, content) })
}

func (s hookedFileSystem) Rename(oldPath, newPath string) error {
	return s.runHooked("rename", newPath, func() error { return s.FileSystem.Rename(oldPath, newPath) })
}

func (s hookedFileSystem) Link(oldPath, newPath string) error {
	return s.runHooked("link", newPath, func() error { return s.FileSystem.Link(oldPath, newPath) })
}

func (s hookedFileSystem) Remove(path string) error {
	return s.runHooked("remove", path, func() error { return s.FileSystem.Remove(path) })
}

func (s hookedFileSystem) SyncDirectory(path string) error {
	return s.runHooked("sync", path, func() error { return s.FileSystem.SyncDirectory(path) })
}

// stopProcess blocks the device's use of its directory until the result is called.
func stopProcess(t *testing.T, device *client.Device) (continueProcess func()) {
	continued := make(chan struct{})
	continueProcess = sync.OnceFunc(func() { close(continued) })
	t.Cleanup(continueProcess)
	hookFileSystem(device, func(string, string) error {
		<-continued
		return nil
	})
	return continueProcess
}

func (f *fixture) refuseAll() {
	f.setAllVerdicts(intake.Verdict{Code: intake.Refused, RetryAfter: time.Second})
}

func (f *fixture) setAllDown(isDown bool) {
	f.applyScenario(seatScenario{link: deviceapitest.Link{Down: isDown}}, 0, 1, 2, 3, 4, 5, 6)
	f.setRelayLinks(deviceapitest.Link{Down: isDown})
}

func (f *fixture) requireCameraHead(expected int) {
	f.t.Helper()
	time.Sleep(10 * time.Second)
	sequence, _ := f.Log.GetDeviceHead(newCameraJobID(1).Device)
	require.EqualValues(f.t, expected, sequence)
}

func (f *fixture) requireSequences(firstSequence int, jobs ...*trackedJob) {
	f.t.Helper()
	for index, tracked := range jobs {
		require.EqualValues(f.t, firstSequence+index, f.collectJob(tracked.handle, tracked.job).JobID.Sequence)
	}
}

func listOutboxFiles(t *testing.T, directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "outbox", pattern))
	require.NoError(t, err)
	return paths
}

func removeOutboxFiles(t *testing.T, directory, pattern string) {
	synctest.Wait()
	for _, path := range listOutboxFiles(t, directory, pattern) {
		require.NoError(t, os.Remove(path))
	}
}

func TestSyncedHeadLetsNoJobOvertakeAVoidOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.finishLoad(f.startLoad([]*client.Device{f.newCamera()}, 3, 0))
		f.refuseAll()
		device := f.newCamera()
		first := f.startJob(device, f.newJob())
		require.NoError(t, device.SyncHead(t.Context()))
		second := f.startJob(device, f.newJob())
		f.setAllVerdicts(intake.Verdict{})
		_, err := device.Resubmit(t.Context(), newCameraJobID(7), f.newJob())
		require.Equal(t, &client.GapError{JobID: newCameraJobID(7), Expected: 6}, err)
		f.requireSequences(4, first, second)
	})
}

func TestHeadOfAnotherProcessLetsNoJobOvertakeAVoidOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		_, informed := f.openProcess(directory)
		_, uninformed := f.openProcess(directory)
		f.finishLoad(f.startLoad([]*client.Device{informed}, 3, 0))
		removeOutboxFiles(t, directory, "state")
		f.refuseAll()
		first, second := f.startJob(uninformed, f.newJob()), f.startJob(informed, f.newJob())
		f.setAllVerdicts(intake.Verdict{})
		f.requireSequences(4, first, second)
	})
}

// failAfterCommit fails the given operations from the next rename of the state file until the result is called.
func failAfterCommit(device *client.Device, operations string) (repair func()) {
	var isCommitted, isRepaired atomic.Bool
	hookFileSystem(device, func(operation, path string) error {
		if isCommitted.Load() && !isRepaired.Load() && strings.Contains(operations, operation) {
			return syscall.EIO
		}
		isCommitted.CompareAndSwap(false, operation == "rename" && filepath.Base(path) == "state")
		return nil
	})
	return func() { isRepaired.Store(true) }
}

func TestFailedSyncStartsNoJob(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		_, device := f.openProcess(f.createDirectory())
		failed := f.newJob()
		name := f.failJob(device, failed)
		for _, start := range []func() (*client.Handle, error){
			func() (*client.Handle, error) { return device.Start(f.newJob()) },
			func() (*client.Handle, error) { return device.Retry(name, nil) },
		} {
			synctest.Wait()
			repair := failAfterCommit(device, "sync write")
			handle, err := start()
			require.ErrorIs(t, err, syscall.EIO)
			require.Nil(t, handle)
			repair()
			f.resumeJobs(device, 0)
			requireFailedInputs(t, device, failed)
		}
		f.requireCameraHead(1)
	})
}

func TestJobThatCannotBeRolledBackWaitsForItsSync(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, device := f.openProcess(f.createDirectory())
		f.runJob(device, f.newJob())
		synctest.Wait()
		repair, job := failAfterCommit(device, "sync write rename"), f.newJob()
		handle, err := device.Submit(f.newContext(10*time.Second), job)
		require.ErrorAs(t, err, new(*client.RefusedError))
		require.ErrorContains(t, err, "cannot sync the outbox")
		f.requireCameraHead(1)
		repair()
		f.collectJob(handle, job)
		f.requireCameraHead(2)
	})
}

func (f *fixture) requireResumedJobIsArchived(directory string) {
	f.t.Helper()
	f.Log.Prune()
	require.ErrorIs(f.t, f.collectResumedJob(directory), client.ErrArchived)
}

func TestArchivedJobDoesNotRunAgainWithoutItsUnsyncedFiles(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		process, device := f.openProcess(directory)
		f.getEntrySeat(f.startJob(device, f.newJob()))
		process.Close()
		removeOutboxFiles(t, directory, "*.report")
		gateway, err := f.client.NewDevice(device.GetIdentity())
		require.NoError(t, err)
		f.runJob(gateway, f.newJob())
		f.requireResumedJobIsArchived(directory)
	})
}

// A rollback of the file system restores the outbox's files, and also keeps the input's inode and change time.
func TestArchivedJobDoesNotRunAgainAfterAFileSystemRollback(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.queueOffline(directory, 1, 1000)
		f.runProcess(f.copyDirectory(directory)) // The copy takes the writes that the rollback discards.
		f.Log.Prune()
		time.Sleep(time.Hour)
		require.ErrorIs(t, f.collectResumedJob(directory), client.ErrInconclusive)
		f.requireCameraHead(2)
	})
}

func TestJobDoesNotRunAgainAfterARollbackOfItsRenumbering(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.runProcess(f.copyDirectory(directory))
		f.Log.Prune()
		f.queueOffline(directory, 1, 1000)
		require.NoError(t, f.collectResumedJob(f.copyDirectory(directory)))
		require.NoError(t, f.collectResumedJob(directory))
		f.requireCameraHead(2)
	})
}

func (f *fixture) collectResumedJob(directory string) error {
	_, device := f.openProcess(directory)
	_, err := f.resumeJobs(device, 1)[0].Collect(f.newContext(time.Minute))
	return err
}

func TestArchivedIDOfACopyIsConclusiveOnlyIfTheHeadShowsItsRequest(t *testing.T) {
	for _, hasRun := range []bool{false, true} {
		t.Run(fmt.Sprint(hasRun), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				directory := f.createDirectory()
				empty := f.copyDirectory(directory)
				f.queueOffline(directory, 1, 1000)
				copied := f.copyDirectory(directory)
				if hasRun {
					require.NoError(t, f.collectResumedJob(directory))
				} else {
					f.runProcess(empty)
					f.runProcess(empty)
				}
				f.Log.Prune()
				err := f.collectResumedJob(copied)
				require.ErrorIs(t, err, client.ErrArchived)
				require.Equal(t, !hasRun, errors.Is(err, client.ErrInconclusive))
			})
		})
	}
}

func TestArchivedJobDoesNotRunAgainFromACopyThatPredatesItsSending(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.queueOffline(directory, 1, 1000)
		old := f.copyDirectory(directory)
		f.runProcess(directory)
		f.requireResumedJobIsArchived(old)
	})
}

func TestArchivedJobThatAnotherProcessSentDoesNotRunAgain(t *testing.T) {
	for _, hasReport := range []bool{true, false} {
		t.Run(fmt.Sprint("report ", hasReport), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				directory := f.createDirectory()
				_, device := f.openProcess(directory)
				f.setAllVerdicts(intake.Verdict{Code: intake.Refused, RetryAfter: time.Minute})
				waiting := f.startJob(device, f.newJob())
				time.Sleep(100 * time.Millisecond)
				continueProcess := stopProcess(t, device)
				time.Sleep(100 * time.Millisecond)
				f.setAllVerdicts(intake.Verdict{})
				f.runProcess(directory)
				if f.Log.Prune(); !hasReport {
					removeOutboxFiles(t, directory, "*.report")
				}
				continueProcess()
				if result, err := waiting.handle.Collect(f.newContext(time.Minute)); hasReport && err == nil {
					f.requireCertified(waiting.job, result, err)
				} else {
					require.ErrorIs(t, err, client.ErrArchived)
				}
				f.requireCameraHead(2)
			})
		})
	}
}

func TestNewJobsOfTwoProcessesRunOnAnOldCopyAfterPruning(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.runProcess(directory)
		old := f.copyDirectory(directory)
		for range 4 {
			f.runProcess(directory)
		}
		f.Log.Prune()
		_, first := f.openProcess(old)
		_, second := f.openProcess(old)
		f.setAllVerdicts(intake.Verdict{Code: intake.Refused, RetryAfter: time.Minute})
		waiting := f.startJob(first, f.newJob())
		time.Sleep(100 * time.Millisecond)
		f.setAllVerdicts(intake.Verdict{})
		f.requireSequences(6, waiting, f.startJob(second, f.newJob()))
	})
}

func TestRevocationLeavesAckedJobInTheOutbox(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, device := f.openProcess(f.createDirectory())
		tracked := f.startJob(device, f.newJob())
		f.getEntrySeat(tracked)
		f.Log.SetKey(cameraPrincipal, record.PublicKey{})
		_, err := tracked.handle.Collect(f.newContext(time.Minute))
		require.ErrorIs(t, err, client.ErrUnauthorized)
		requireFailedInputs(t, device)
		_, err = f.resumeJobs(device, 1)[0].Collect(f.newContext(time.Minute))
		require.ErrorIs(t, err, client.ErrUnauthorized)

		f.Log.SetKey(cameraPrincipal, device.GetIdentity().GetPublicKey())
		f.collectJob(f.resumeJobs(device, 1)[0], tracked.job)
		f.requireCameraHead(1)
	})
}

func TestRequestRunsOnceTheDeviceIsEnrolled(t *testing.T) {
	for name, finish := range map[string]func(*fixture, *client.Device, client.Job){
		"late Resume": func(f *fixture, device *client.Device, _ client.Job) {
			time.Sleep(time.Minute)
			events := make(chan client.Event, 1)
			_, err := device.Resume(f.t.Context(), func(event client.Event) { events <- event })
			require.NoError(f.t, err)
			synctest.Wait()
			require.Len(f.t, events, 1)
			require.Equal(f.t, client.EventOutcome, (<-events).Kind)
		},
		"no call":  func(*fixture, *client.Device, client.Job) {},
		"Resume":   func(f *fixture, device *client.Device, job client.Job) { f.collectJob(f.resumeJobs(device, 1)[0], job) },
		"Resubmit": func(f *fixture, device *client.Device, job client.Job) { f.resubmitJob(device, 1, job) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				device, job := f.newCamera(), f.newJob()
				f.Log.SetKey(cameraPrincipal, record.PublicKey{})
				_, err := device.Submit(f.newContext(time.Minute), job)
				require.ErrorIs(t, err, client.ErrUnauthorized)
				time.Sleep(time.Minute)
				f.Log.SetKey(cameraPrincipal, device.GetIdentity().GetPublicKey())
				finish(f, device, job)
				f.requireCameraHead(1)
			})
		})
	}
}

func TestLostStateIsRestoredWithTheRequestsOfOtherProcesses(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		firstProcess, first := f.openProcess(directory)
		_, second := f.openProcess(directory)
		f.setAllDown(true)
		abandoned, waiting := f.startJob(first, f.newJob()), f.startJob(second, f.newJob())
		removeOutboxFiles(t, directory, "state")
		firstProcess.Close()
		time.Sleep(time.Second)
		f.setAllDown(false)
		f.requireSequences(2, waiting)
		f.collectJob(f.resumeJobs(second, 1)[0], abandoned.job)
	})
}

// leaveGap leaves a job with sequence 2 in directory, and returns a copy that also has its lost predecessor.
func leaveGap(t *testing.T, f *fixture, directory string) (job client.Job, complete string) {
	firstProcess, first := f.openProcess(directory)
	secondProcess, second := f.openProcess(directory)
	f.setAllDown(true)
	defer f.setAllDown(false)
	lost, waiting := f.startJob(first, f.newJob()), f.startJob(second, f.newJob())
	synctest.Wait()
	complete = f.copyDirectory(directory)
	removeOutboxFiles(t, directory, "state")
	removeOutboxFiles(t, directory, lost.handle.GetName()+".*")
	firstProcess.Close()
	f.resumeJobs(second, 0)
	secondProcess.Close()
	return waiting.job, complete
}

func TestRequestBehindAGapIsRenumbered(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		job, _ := leaveGap(t, f, directory)
		_, device := f.openProcess(directory)
		f.requireSequences(2, f.startJob(device, f.newJob()))
		require.EqualValues(t, 1, f.collectJob(f.resumeJobs(device, 1)[0], job).JobID.Sequence)
	})
}

func TestRequestBehindAGapRunsOnceIfTheGapClosesLate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		job, complete := leaveGap(t, f, directory)
		process, device := f.openProcess(directory)
		hookFileSystem(device, func(operation, _ string) error {
			if operation == "rename" {
				f.refuseAll()
			}
			return nil
		})
		handle := f.resumeJobs(device, 1)[0]
		time.Sleep(time.Second)
		require.EqualValues(t, 1, handle.GetJobID().Sequence)
		process.Close()

		f.setAllVerdicts(intake.Verdict{})
		require.EqualValues(t, 3, f.runProcess(complete))
		_, device = f.openProcess(directory)
		require.EqualValues(t, 2, f.collectJob(f.resumeJobs(device, 1)[0], job).JobID.Sequence)
		f.requireCameraHead(3)
	})
}

func TestHandleOfRefusedResubmitEndsLikeTheCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		job := f.newJob()
		original := f.runJob(f.newCamera(), job)
		resubmit := func(job client.Job) (last client.Event) {
			events := make(chan client.Event, 100)
			job.Observer = func(event client.Event) { events <- event }
			f.setAllDown(true)
			handle, err := f.newCamera().Resubmit(f.newContext(time.Second), original.JobID, job)
			require.ErrorAs(t, err, new(*client.RefusedError))
			f.setAllDown(false)
			<-handle.Done()
			for synctest.Wait(); len(events) > 0; {
				last = <-events
			}
			return last
		}
		require.Equal(t, original, resubmit(job).Result)
		require.ErrorAs(t, resubmit(f.newJob()).Err, new(*client.ConflictError))
	})
}

func TestResubmitOfArchivedIDOnAnOldCopyStoresNoFailedJob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory, job := f.createDirectory(), f.newJob()
		f.runProcess(directory)
		_, old := f.openProcess(f.copyDirectory(directory))
		_, device := f.openProcess(directory)
		id := f.runJob(device, job).JobID
		f.Log.Prune()
		_, err := old.Resubmit(f.newContext(time.Minute), id, job)
		require.ErrorIs(t, err, client.ErrArchived)
		requireFailedInputs(t, old)
	})
}

func TestProcessThatIsStoppedAtAnyOperationBlocksNoOther(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory, jobCount := f.createDirectory(), 0
		for stopIndex, wasStopped := int64(1), true; wasStopped; stopIndex++ {
			process, device := f.openProcess(directory)
			var operationCount atomic.Int64
			continued := make(chan struct{})
			continueProcess := sync.OnceFunc(func() { close(continued) })
			t.Cleanup(continueProcess)
			hookFileSystem(device, func(string, string) error {
				if operationCount.Add(1) >= stopIndex {
					<-continued
				}
				return nil
			})
			job, errs := f.newJob(), make(chan error, 1)
			go func() {
				_, err := device.Run(t.Context(), job)
				errs <- err
			}()
			time.Sleep(time.Second)
			wasStopped = operationCount.Load() >= stopIndex
			startedAt := time.Now()
			f.runProcess(directory)
			require.Less(t, time.Since(startedAt), 2*time.Second)
			abandoned := f.abandonJob(directory)
			continueProcess()
			require.NoError(t, <-errs)
			synctest.Wait()
			process.Close()

			process, device = f.openProcess(directory)
			handles, err := device.Resume(t.Context(), nil)
			require.NoError(t, err)
			for _, handle := range handles {
				f.collectJob(handle, abandoned)
			}
			requireFailedInputs(t, device)
			process.Close()
			jobCount += 3
			f.requireCameraHead(jobCount)
		}
	})
}

func TestOpenJobsHoldNoDescriptors(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.queueOffline(directory, 20, 100)
		f.setAllDown(true)
		_, device := f.openProcess(directory)
		f.resumeJobs(device, 20)
		f.startLoad([]*client.Device{device}, 20, 0)
		synctest.Wait()
		descriptors, err := filepath.Glob("/proc/self/fd/*")
		require.NoError(t, err)
		openCount := 0
		for _, descriptor := range descriptors {
			if target, _ := os.Readlink(descriptor); strings.HasPrefix(target, directory) {
				openCount++
			}
		}
		require.Equal(t, 1, openCount)
	})
}

func TestUnreadableInputIsNotLost(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		directory, savedPath := f.createDirectory(), filepath.Join(t.TempDir(), "input")
		job := f.queueOffline(directory, 1, 1000)[0]
		inputPath := listOutboxFiles(t, directory, "*.input")[0]
		require.NoError(t, os.Rename(inputPath, savedPath))
		require.NoError(t, os.Symlink(inputPath, inputPath))
		_, device := f.openProcess(directory)
		_, err := device.Resume(t.Context(), nil)
		require.ErrorIs(t, err, syscall.ELOOP)
		f.requireCameraHead(0)

		f.requireSequences(2, f.startJob(device, f.newJob()))
		require.NoError(t, os.Rename(savedPath, inputPath))
		f.collectJob(f.resumeJobs(device, 1)[0], job)
	})
}

func TestFailedJobIsResumedOnceOnAFullDisk(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		job := f.abandonJob(directory)
		f.setAllWithholding(true)
		_, device := f.openProcess(directory)
		var hasSpace atomic.Bool
		hookFileSystem(device, func(operation, _ string) error {
			if operation == "write" && !hasSpace.Load() {
				return syscall.ENOSPC
			}
			return nil
		})
		handle := f.resumeJobs(device, 1)[0]
		f.collectFailure(handle)
		_, err := device.GetFailedJob(handle.GetName())
		require.ErrorIs(t, err, syscall.ENOSPC)
		f.resumeJobs(device, 0)
		hasSpace.Store(true)
		requireFailedInputs(t, device, job)
	})
}

func TestGapBelowTheProvenHeadIsARefusal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device := f.newCamera()
		f.runJob(device, f.newJob())
		f.applyScenario(seatScenario{faults: faults{LacksJobs: true, Verdict: intake.Verdict{Code: intake.Gap, Sequence: 1}}, link: deviceapitest.Link{Delay: time.Millisecond}}, 0, 1, 2, 3, 4, 5, 6)
		handle, err := device.Submit(f.newContext(5*time.Second), f.newJob())
		require.ErrorContains(t, err, "the seats expect sequence 1")
		require.EqualValues(t, 2, handle.GetJobID().Sequence)
	})
}

func TestResumeRepeatsAFailedReadOfAnInput(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		directory := f.createDirectory()
		job := f.abandonJob(directory)
		_, device := f.openProcess(directory)
		var hasFailed atomic.Bool
		hookFileSystem(device, func(operation, path string) error {
			if operation == "read" && filepath.Ext(path) == ".input" && !hasFailed.Swap(true) {
				return syscall.EIO
			}
			return nil
		})
		f.collectJob(f.resumeJobs(device, 1)[0], job)
	})
}

// A slow listing delays the write of the job's report until after the denial.
func TestUnauthorizedRequestKeepsItsClaim(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, device := f.openProcess(f.createDirectory())
		f.runJob(device, f.newJob())
		f.Log.SetKey(cameraPrincipal, record.PublicKey{})
		f.applyScenario(seatScenario{link: deviceapitest.Link{Delay: 5 * time.Millisecond}}, 0, 1, 2, 3, 4, 5, 6)
		f.startJob(device, f.newJob())
		hookFileSystem(device, func(string, string) error {
			time.Sleep(time.Second)
			return nil
		})
		requireFailedInputs(t, device)
		f.resumeJobs(device, 1)
	})
}

func TestUnreadableEpochFileIsNotCalledCorrupt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		require.NoError(t, os.Mkdir(filepath.Join(directory, "epochs.json"), 0o700))
		_, err := client.LoadIdentity(directory, f.Manifest)
		require.ErrorIs(t, err, syscall.EISDIR)
		require.NotContains(t, err.Error(), "delete")
	})
}
