package client_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var cameraPrincipal = record.Principal{Owner: 2, Role: record.RoleDevice, Name: "camera"}

func (f *fixture) createDirectory() string {
	directory := filepath.Join(f.t.TempDir(), "device")
	identity, err := client.CreateIdentity(directory, f.Manifest, cameraPrincipal)
	require.NoError(f.t, err)
	f.Log.SetKey(identity.Principal, identity.GetPublicKey())
	return directory
}

// openProcess stands for a process: each Client has its own file locks.
func (f *fixture) openProcess(directory string) (*client.Client, *client.Device) {
	process := f.newClient(client.Options{})
	device, err := process.OpenDevice(f.t.Context(), directory)
	require.NoError(f.t, err)
	return process, device
}

// runProcess runs one job in a process of its own, and returns its sequence.
func (f *fixture) runProcess(directory string) uint64 {
	process, device := f.openProcess(directory)
	defer process.Close()
	return f.runJob(device, f.newJob()).JobID.Sequence
}

func (f *fixture) setAllVerdicts(verdict intake.Verdict) {
	f.applyScenario(seatScenario{faults: faults{Verdict: verdict}}, 0, 1, 2, 3, 4, 5, 6)
}

// abandonJob leaves a signed request that no seat has logged in directory.
func (f *fixture) abandonJob(directory string) client.Job {
	process, device := f.openProcess(directory)
	defer process.Close()
	f.setAllVerdicts(intake.Verdict{Code: intake.Refused, RetryAfter: time.Second})
	defer f.setAllVerdicts(intake.Verdict{})
	job := f.newJob()
	_, err := device.Submit(f.newContext(100*time.Millisecond), job)
	require.ErrorAs(f.t, err, new(*client.RefusedError))
	return job
}

func (f *fixture) copyDirectory(directory string) string {
	duplicate := f.t.TempDir()
	require.NoError(f.t, os.CopyFS(duplicate, os.DirFS(directory)))
	require.NoError(f.t, os.Chmod(filepath.Join(duplicate, "key.pem"), 0o600))
	return duplicate
}

func requireEmptyOutbox(t *testing.T, directory string) {
	synctest.Wait()
	files, err := os.ReadDir(filepath.Join(directory, "outbox"))
	require.NoError(t, err)
	require.Len(t, files, 1)
}

func TestIdentityDirectory(t *testing.T) {
	m, directory := testconsortium.New().Manifest, t.TempDir()
	_, err := client.LoadIdentity(directory, m)
	require.ErrorContains(t, err, "is not a device or reader directory")
	_, err = client.CreateIdentity(directory, m, record.Principal{Role: record.RoleDevice, Name: "../x"})
	require.ErrorContains(t, err, "must be 1 to 64")

	created, err := client.CreateIdentity(directory, m, cameraPrincipal)
	require.NoError(t, err)
	_, err = client.CreateIdentity(directory, m, record.Principal{Role: record.RoleReader, Name: "other"})
	require.ErrorIs(t, err, os.ErrExist)
	loaded, err := client.LoadIdentity(directory, m)
	require.NoError(t, err)
	require.Equal(t, created, loaded)

	_, err = client.LoadIdentity(directory, testconsortium.New(func(definition *manifest.Definition) { definition.Name = "other" }).Manifest)
	require.ErrorContains(t, err, "belongs to consortium")
}

func TestProcessesShareOneDirectory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const processCount = 6
		directory := f.createDirectory()
		var jobs [processCount]client.Job
		var results [processCount]*client.Result
		var errs [processCount]error
		var processes sync.WaitGroup
		for index := range processCount {
			_, device := f.openProcess(directory)
			jobs[index] = f.newJob()
			ctx := f.newContext(time.Minute)
			processes.Go(func() { results[index], errs[index] = device.Run(ctx, jobs[index]) })
		}
		processes.Wait()
		sequences := map[uint64]bool{}
		for index, result := range results {
			f.requireCertified(jobs[index], result, errs[index])
			sequences[result.JobID.Sequence] = true
		}
		require.Len(t, sequences, processCount)
		time.Sleep(time.Second)
		require.EqualValues(t, processCount+1, f.runProcess(directory))
		requireEmptyOutbox(t, directory)
	})
}

func TestRefusedRequestOfLiveProcessDoesNotBlockAnother(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		_, first := f.openProcess(directory)
		f.setAllVerdicts(intake.Verdict{Code: intake.Refused, RetryAfter: time.Minute})
		waiting := f.startJob(first, f.newJob())
		time.Sleep(100 * time.Millisecond)
		f.setAllVerdicts(intake.Verdict{})

		startedAt := time.Now()
		require.EqualValues(t, 2, f.runProcess(directory))
		require.Less(t, time.Since(startedAt), time.Second)
		require.EqualValues(t, 1, f.collectJob(waiting.handle, waiting.job).JobID.Sequence)
	})
}

func TestAbandonedRequestIsFinishedByNextProcess(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		abandoned := f.abandonJob(directory)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "outbox", ".tmp-torn"), []byte("x"), 0o600))
		_, device := f.openProcess(directory)
		require.EqualValues(t, 2, f.runJob(device, f.newJob()).JobID.Sequence)

		handles, err := device.Resume(t.Context(), nil)
		require.NoError(t, err)
		require.Len(t, handles, 1)
		require.EqualValues(t, 1, f.collectJob(handles[0], abandoned).JobID.Sequence)
		requireEmptyOutbox(t, directory)
	})
}

func TestResumeUploadsInputOfAckedJob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory, job := f.createDirectory(), f.newJob()
		process, device := f.openProcess(directory)
		f.Workers[2].Withholding.Store(true)
		_, err := device.Submit(f.newContext(time.Minute), job)
		require.NoError(t, err)
		_, second := f.openProcess(directory)
		handles, err := second.Resume(t.Context(), nil)
		require.NoError(t, err)
		require.Empty(t, handles, "the job's process is alive")

		synctest.Wait()
		process.Close()
		f.Workers[2].Withholding.Store(false)
		handles, err = second.Resume(t.Context(), nil)
		require.NoError(t, err)
		require.Len(t, handles, 1)
		f.collectJob(handles[0], job)
	})
}

func TestDamagedDirectoryContinuesFromProvenHead(t *testing.T) {
	for name, damage := range map[string]func(outbox string) error{
		"no outbox": os.RemoveAll,
		"corrupt state": func(outbox string) error {
			return os.WriteFile(filepath.Join(outbox, "state"), make([]byte, 100), 0o600)
		},
		"empty state": func(outbox string) error { return os.Truncate(filepath.Join(outbox, "state"), 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				directory := f.createDirectory()
				f.runProcess(directory)
				f.runProcess(directory)
				require.NoError(t, damage(filepath.Join(directory, "outbox")))
				f.applyScenario(seatScenario{faults: faults{StatedHead: 1000}}, 2, 3)
				require.EqualValues(t, 3, f.runProcess(directory))
			})
		})
	}
}

func TestLostInputStillTakesItsSequence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.abandonJob(directory)
		inputs, err := filepath.Glob(filepath.Join(directory, "outbox", "*.input"))
		require.NoError(t, err)
		require.NoError(t, os.Remove(inputs[0]))
		require.EqualValues(t, 2, f.runProcess(directory))
	})
}

func TestOldCopyRenumbersItsOutboxInOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.runProcess(directory)
		old := f.copyDirectory(directory)
		abandoned := f.abandonJob(old)
		for range 3 {
			f.runProcess(directory)
		}

		// The delay lets all three jobs be signed before the conflict is known.
		f.applyScenario(seatScenario{link: deviceapitest.Link{Delay: 20 * time.Millisecond}}, 0, 1, 2, 3, 4, 5, 6)
		_, first := f.openProcess(old)
		_, second := f.openProcess(old)
		jobs := []*trackedJob{f.startJob(first, f.newJob()), f.startJob(second, f.newJob()), f.startJob(first, f.newJob())}
		for index, tracked := range jobs {
			require.EqualValues(t, 6+index, f.collectJob(tracked.handle, tracked.job).JobID.Sequence)
			events, _ := tracked.listEvents(client.EventRenumbered)
			require.Len(t, events, 1)
		}
		handles, err := first.Resume(t.Context(), nil)
		require.NoError(t, err)
		require.EqualValues(t, 5, f.collectJob(handles[0], abandoned).JobID.Sequence)
	})
}

func TestArchivedHeadIsTakenFromThreeSeats(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.runProcess(directory)
		old := f.copyDirectory(directory)
		f.runProcess(directory)
		f.runProcess(directory)
		f.Log.Prune()
		f.applyScenario(seatScenario{faults: faults{StatedHead: 1000}}, 2, 3)
		require.EqualValues(t, 4, f.runProcess(old))

		_, device := f.openProcess(old)
		_, err := device.Resubmit(f.newContext(time.Minute), newCameraJobID(2), f.newJob())
		require.ErrorIs(t, err, client.ErrArchived)
	})
}

func TestResumedJobThatWasArchivedDoesNotRunAgain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		abandoned := f.abandonJob(directory)
		old := f.copyDirectory(directory)
		f.runProcess(directory)
		f.Log.Prune()

		_, device := f.openProcess(old)
		handles, err := device.Resume(t.Context(), nil)
		require.NoError(t, err)
		_, err = handles[0].Collect(f.newContext(time.Minute))
		require.ErrorIs(t, err, client.ErrArchived)
		requireFailedInputs(t, device, abandoned)
		require.EqualValues(t, 3, f.runJob(device, f.newJob()).JobID.Sequence)
	})
}

// A device that lost its state queues a job while offline, and a later process resumes it.
func TestResumedJobThatNeverRanIsNotDropped(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		identity, err := client.CreateIdentity(directory, f.Manifest, cameraPrincipal)
		require.NoError(t, err)
		f.Log.SetKey(identity.Principal, identity.GetPublicKey())
		earlier, err := f.client.NewDevice(identity)
		require.NoError(t, err)
		f.runJob(earlier, f.newJob())
		f.Log.Prune()

		f.applyScenario(seatScenario{link: deviceapitest.Link{Down: true}}, 0, 1, 2, 3, 4, 5, 6)
		offline := f.newClient(client.Options{})
		device, err := offline.OpenDevice(t.Context(), directory)
		require.NoError(t, err)
		job := f.newJob()
		_, err = device.Start(job)
		require.NoError(t, err)
		offline.Close()

		f.applyScenario(seatScenario{}, 0, 1, 2, 3, 4, 5, 6)
		device, err = f.newClient(client.Options{}).OpenDevice(t.Context(), directory)
		require.NoError(t, err)
		handles, err := device.Resume(t.Context(), nil)
		require.NoError(t, err)
		require.Len(t, handles, 1)
		f.collectJob(handles[0], job)
	})
}

// The restored directory's head is far behind, so the seats' head cannot show what became of its requests.
func TestJobsQueuedOfflineOnAnOldCopyRunAfterPruning(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.runProcess(directory)
		old := f.copyDirectory(directory)
		for range 5 {
			f.runProcess(directory)
		}
		f.Log.Prune()
		jobs := f.queueOffline(old, 3, 1000)
		_, device := f.openProcess(old)
		for index, handle := range f.resumeJobs(device, len(jobs)) {
			require.EqualValues(t, 7+index, f.collectJob(handle, jobs[index]).JobID.Sequence)
		}
	})
}

// queueOffline leaves count jobs in directory that no seat has seen.
func (f *fixture) queueOffline(directory string, count, inputBytes int) (jobs []client.Job) {
	f.setAllDown(true)
	defer f.setAllDown(false)
	process, device := f.openProcess(directory)
	defer process.Close()
	for range count {
		jobs = append(jobs, f.startJob(device, f.newJobOfSize(inputBytes)).job)
	}
	return jobs
}

func (f *fixture) resumeJobs(device *client.Device, expectedCount int) []*client.Handle {
	handles, err := device.Resume(f.t.Context(), nil)
	require.NoError(f.t, err)
	require.Len(f.t, handles, expectedCount)
	return handles
}
