package client_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// startBusySender starts a process that always has an open job, and so never releases the sender role.
func (f *fixture) startBusySender(directory string) {
	_, device := f.openProcess(directory)
	ctx, cancel := context.WithCancel(f.t.Context())
	isDone := make(chan struct{})
	f.t.Cleanup(func() {
		cancel()
		<-isDone
	})
	job := f.newJob()
	job.Cost = 2 * time.Second
	go func() {
		defer close(isDone)
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			_, _ = device.Start(job) // The test needs no outcome of these jobs.
		}
	}()
	time.Sleep(100 * time.Millisecond)
}

func getReportPath(directory string, handle *client.Handle) string {
	return filepath.Join(directory, "outbox", handle.GetName()+".report")
}

func TestJobReturnsAfterTheLossOfItsFinalReport(t *testing.T) {
	for name, test := range map[string]struct {
		loseReport   func(path string, earlierContent []byte) error
		needsNetwork bool
	}{
		"deleted":   {func(path string, _ []byte) error { return os.Remove(path) }, false},
		"truncated": {func(path string, _ []byte) error { return os.Truncate(path, 10) }, false},
		"replaced":  {func(path string, earlierContent []byte) error { return os.WriteFile(path, earlierContent, 0o600) }, false},
		// Each write then fails, as on a full disk.
		"unwritable": {func(path string, _ []byte) error {
			if err := os.Remove(path); err != nil {
				return err
			}
			return os.Mkdir(path, 0o700)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothPaths(t, func(t *testing.T, f *fixture) {
				directory, job := f.createDirectory(), f.newJob()
				f.runProcess(directory)
				f.startBusySender(directory)
				device, dialCount := f.openCountingProcess(directory)
				job.Cost = 2 * time.Second
				handle := f.startJob(device, job).handle
				_, err := handle.WaitAck(f.newContext(time.Minute))
				require.NoError(t, err)
				continueProcess := stopProcess(t, device)
				earlierContent, err := os.ReadFile(getReportPath(directory, handle))
				require.NoError(t, err)
				time.Sleep(5 * time.Second)
				require.NoError(t, test.loseReport(getReportPath(directory, handle), earlierContent))
				continueProcess()
				result, err := handle.Collect(f.newContext(5 * time.Second))
				f.requireCertified(job, result, err)
				require.Equal(t, test.needsNetwork, dialCount.Load() > 0)
			})
		})
	}
}

func TestJobReturnsAfterTheLossOfAnEarlierSendersReport(t *testing.T) {
	runOnBothPaths(t, func(t *testing.T, f *fixture) {
		directory, job := f.createDirectory(), f.newJob()
		f.runProcess(directory)
		earlierSender, _, _ := f.startLongJob(directory)
		_, device := f.openProcess(directory)
		handle := f.startJob(device, job).handle
		continueProcess := stopProcess(t, device)
		time.Sleep(5 * time.Second)
		earlierSender.Close()
		f.startBusySender(directory)
		require.NoError(t, os.Remove(getReportPath(directory, handle)))
		continueProcess()
		result, err := handle.Collect(f.newContext(5 * time.Second))
		f.requireCertified(job, result, err)
	})
}

func TestReportOfALaterEpochIsVerifiedWithTheDirectorysProofs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		_, device := f.openProcess(directory)
		f.setAllDown(true)
		_, sender, _ := f.startLongJob(directory)
		stopProcess(t, sender)
		handle := f.startJob(device, f.newJob()).handle
		stored, err := device.ListOpenJobs()
		require.NoError(t, err)

		founding := testconsortium.New()
		next, last := founding.Enact(founding.NewEntry(nil), func(*manifest.Definition) {})
		assignment := &record.Assignment{Request: *stored[1].Request}
		require.NoError(t, config.WriteEpochFile(directory, next.Manifest))
		handle.WriteAckReport(&record.Ack{Record: assignment, Inclusion: next.NewEntry(last, assignment).ProveRecord(f.Manifest.ID(), 0)})
		_, err = handle.WaitAck(f.newContext(time.Second))
		require.NoError(t, err)
	})
}

func TestUnwritableReportDoesNotInterruptAnUpload(t *testing.T) {
	runOnBothPaths(t, func(t *testing.T, f *fixture) {
		directory, link := f.createDirectory(), f.newLink(congestedMbitPerSecond, 0)
		f.runProcess(directory)
		sender, err := link.newClient(client.Options{}).OpenDevice(t.Context(), directory)
		require.NoError(t, err)
		upload := f.startJob(sender, f.newJobOfSize(largeInputBytes)) // It takes 12 s.
		time.Sleep(100 * time.Millisecond)
		device, dialCount := f.openCountingProcess(directory)
		waiting := f.startJob(device, f.newJob())
		require.NoError(t, os.RemoveAll(getReportPath(directory, waiting.handle)))
		require.NoError(t, os.Mkdir(getReportPath(directory, waiting.handle), 0o700))
		time.Sleep(6 * time.Second)
		require.Zero(t, dialCount.Load(), "the waiting process has taken the sender role")
		f.finishLoad([]*trackedJob{upload, waiting})
	})
}
