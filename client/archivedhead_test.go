package client_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

// queueBelowArchivedHead returns a directory with 3 unsent jobs of a device whose archived head is 5.
func (f *fixture) queueBelowArchivedHead() (directory string, jobs []client.Job) {
	f.finishLoad(f.startLoad([]*client.Device{f.newCamera()}, 5, 0))
	f.Log.Prune()
	directory = f.createDirectory()
	return directory, f.queueOffline(directory, 3, 1000)
}

func (f *fixture) requireResumedJobsRunOnce(directory string, jobs []client.Job) {
	_, device := f.openProcess(directory)
	for index, handle := range f.resumeJobs(device, len(jobs)) {
		require.EqualValues(f.t, 6+index, f.collectJob(handle, jobs[index]).JobID.Sequence)
	}
	f.requireCameraHead(5 + len(jobs))
}

// downgradeDirectory leaves the files that 06d8b20 would have written.
func (f *fixture) downgradeDirectory(t *testing.T, directory string) {
	f.setAllDown(true)
	defer f.setAllDown(false)
	process, device := f.openProcess(directory)
	process.Close()
	require.NoError(t, device.WriteEarlierState(1))
	for _, path := range listOutboxFiles(t, directory, "*.report") {
		require.NoError(t, os.Rename(path, strings.TrimSuffix(path, ".report")+".progress"))
	}
}

func TestUnsentJobsRunAfterAResumeWithoutAQuorum(t *testing.T) {
	for _, liveCount := range []record.Owner{1, 2, 4} {
		t.Run(fmt.Sprint(liveCount), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				directory, jobs := f.queueBelowArchivedHead()
				for seat := liveCount; seat < record.OwnerCount; seat++ {
					f.applyScenario(seatScenario{link: deviceapitest.Link{Down: true}}, seat)
				}
				for range 2 {
					process, device := f.openProcess(directory)
					f.resumeJobs(device, len(jobs))
					time.Sleep(time.Second)
					jobs = append(jobs, f.startJob(device, f.newJob()).job)
					time.Sleep(2 * time.Second)
					process.Close()
				}
				f.setAllDown(false)
				f.requireResumedJobsRunOnce(directory, jobs)
			})
		})
	}
}

func TestUnsentJobsRunFromACopy(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		directory, jobs := f.queueBelowArchivedHead()
		time.Sleep(time.Hour)
		f.requireResumedJobsRunOnce(f.copyDirectory(directory), jobs)
	})
}

func TestJobsOfUnknownAgeBelowAnArchivedHeadNeedARetry(t *testing.T) {
	for name, forgetAge := range map[string]func(*client.Device) error{
		"reboot":    (*client.Device).SimulateReboot,
		"version 1": func(device *client.Device) error { return device.WriteEarlierState(1) },
		"version 2": func(device *client.Device) error { return device.WriteEarlierState(2) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				directory, jobs := f.queueBelowArchivedHead()
				_, device := f.openProcess(directory)
				require.NoError(t, forgetAge(device))
				handles := f.resumeJobs(device, len(jobs))
				for _, handle := range handles {
					_, err := handle.Collect(f.newContext(time.Minute))
					require.ErrorIs(t, err, client.ErrInconclusive)
					require.ErrorIs(t, err, client.ErrArchived)
				}
				requireFailedInputs(t, device, jobs...)
				f.requireCameraHead(5)
				for index, handle := range handles {
					retried, err := device.Retry(handle.GetName(), nil)
					require.NoError(t, err)
					require.EqualValues(t, 6+index, f.collectJob(retried, jobs[index]).JobID.Sequence)
				}
			})
		})
	}
}

// logJobWithoutStoringItsAck sends the only job of directory, and then moves the device's head past it.
func (f *fixture) logJobWithoutStoringItsAck(t *testing.T, directory string) {
	process, device := f.openProcess(directory)
	_, err := f.resumeJobs(device, 1)[0].WaitAck(f.newContext(time.Minute))
	require.NoError(t, err)
	process.Close()
	removeOutboxFiles(t, directory, "*.report")
	gateway, err := f.client.NewDevice(device.GetIdentity())
	require.NoError(t, err)
	f.runJob(gateway, f.newJob())
}

func TestJobOfVersion1DoesNotRunAgainOnceItIsSent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.queueOffline(directory, 1, 1000)
		f.downgradeDirectory(t, directory)
		f.logJobWithoutStoringItsAck(t, directory)
		f.requireResumedJobIsArchived(directory)
	})
}

func TestNewJobFollowsTheHeadOfVersion1(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory, slow := f.createDirectory(), f.newJob()
		process, device := f.openProcess(directory)
		slow.Cost = 2 * time.Second
		f.getEntrySeat(f.startJob(device, slow))
		f.runProcess(directory)
		f.runProcess(directory)
		process.Close()
		f.downgradeDirectory(t, directory)
		f.setAllDown(true)
		_, device = f.openProcess(directory)
		f.resumeJobs(device, 1)
		require.EqualValues(t, 4, f.startJob(device, f.newJob()).handle.GetJobID().Sequence)
	})
}

func TestDirectoryOfARunningEarlierReleaseIsNotConverted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.queueOffline(directory, 1, 1000)
		_, device := f.openProcess(directory)
		f.downgradeDirectory(t, directory)
		input, err := os.Open(listOutboxFiles(t, directory, "*.input")[0])
		require.NoError(t, err)
		require.NoError(t, syscall.Flock(int(input.Fd()), syscall.LOCK_EX))
		_, err = device.Start(f.newJob())
		require.ErrorContains(t, err, "earlier release")
		state, err := os.ReadFile(listOutboxFiles(t, directory, "state")[0])
		require.NoError(t, err)
		require.EqualValues(t, 1, state[0])
		require.NoError(t, input.Close())
		f.requireSequences(2, f.startJob(device, f.newJob()))
	})
}
