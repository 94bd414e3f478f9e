package client_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/record"
)

// runOnBothPaths runs test through the seats, and through relays.
func runOnBothPaths(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Run("seats", func(t *testing.T) { runWithFixture(t, test) })
	t.Run("relays", func(t *testing.T) { runWithRelaysOf(t, cameraPrincipal.Owner, test) })
}

// openCountingProcess also returns the number of connections that the process has dialed.
func (f *fixture) openCountingProcess(directory string) (*client.Device, *atomic.Int32) {
	dialCount := new(atomic.Int32)
	device, err := f.newClientOf(f.CopyFoundingManifest(), dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
		dialCount.Add(1)
		return f.Network.Dial(ctx, address)
	})).OpenDevice(f.t.Context(), directory)
	require.NoError(f.t, err)
	return device, dialCount
}

// startLongJob makes a new process the sender for 2 s or more.
func (f *fixture) startLongJob(directory string) (*client.Client, *client.Device, *trackedJob) {
	process, device := f.openProcess(directory)
	job := f.newJob()
	job.Cost = 2 * time.Second
	return process, device, f.startJob(device, job)
}

func TestOtherProcessGetsAllEventsWithoutANetwork(t *testing.T) {
	runOnBothPaths(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.runProcess(directory)
		f.runGatewayJobs(directory, 2)
		f.refuseAll()
		_, sender := f.newLink(8, 20*time.Millisecond).openProcess(directory)
		first := f.startJob(sender, f.newJob())
		device, dialCount := f.openCountingProcess(directory)
		tracked := f.startJob(device, f.newJobOfSize(500_000))
		_, err := tracked.handle.WaitAck(f.newContext(2 * time.Second))
		_, expected := first.handle.WaitAck(f.newContext(0))
		require.EqualError(t, err, expected.Error())

		f.setAllDown(false)
		f.requireSequences(5, tracked)
		f.requireSequences(4, first)
		for _, kind := range []client.EventKind{client.EventRefusal, client.EventRenumbered, client.EventUpload, client.EventAck, client.EventOutcome} {
			events, _ := tracked.listEvents(kind)
			require.NotEmpty(t, events, "kind %d", kind)
		}
		require.Zero(t, dialCount.Load())
		time.Sleep(time.Second)
		requireEmptyOutbox(t, directory)
	})
}

func TestOtherProcessLearnsThatTheDeviceIsUnauthorized(t *testing.T) {
	runOnBothPaths(t, func(t *testing.T, f *fixture) {
		directory, job := f.createDirectory(), f.newJob()
		f.runProcess(directory)
		f.Log.SetKey(cameraPrincipal, record.PublicKey{})
		_, sender, _ := f.startLongJob(directory)
		device, dialCount := f.openCountingProcess(directory)
		_, err := device.Run(f.newContext(time.Minute), job)
		require.ErrorIs(t, err, client.ErrUnauthorized)
		require.Zero(t, dialCount.Load())
		f.Log.SetKey(cameraPrincipal, sender.GetIdentity().GetPublicKey())
		require.EqualValues(t, 3, f.collectJob(f.resumeJobs(device, 1)[0], job).JobID.Sequence)
	})
}

func TestOneOtherProcessTakesOverInBoundedTime(t *testing.T) {
	for name, maxDelay := range map[string]time.Duration{"exit": 500 * time.Millisecond, "stop": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runOnBothPaths(t, func(t *testing.T, f *fixture) {
				directory := f.createDirectory()
				f.runProcess(directory)
				process, sender, long := f.startLongJob(directory)
				f.getEntrySeat(long)
				continueProcess := func() {}
				if name == "stop" {
					continueProcess = stopProcess(t, sender)
				} else {
					process.Close()
				}
				var jobs []*trackedJob
				var dialCounts []*atomic.Int32
				for range 8 {
					device, dialCount := f.openCountingProcess(directory)
					jobs, dialCounts = append(jobs, f.startJob(device, f.newJob())), append(dialCounts, dialCount)
				}
				time.Sleep(maxDelay + testCost) // After its own Collect, the sender would pass its role on.
				require.Less(t, slices.Max(f.finishLoad(jobs)), maxDelay)
				require.Len(t, slices.DeleteFunc(dialCounts, func(count *atomic.Int32) bool { return count.Load() == 0 }), 1)
				if continueProcess(); name == "stop" {
					f.requireSequences(2, long)
				}
				f.requireCameraHead(10)
			})
		})
	}
}

// Without the sender file, no process sees another's heartbeat or loses its role.
func TestSeveralSendersRunEachJobOnce(t *testing.T) {
	runOnBothPaths(t, func(t *testing.T, f *fixture) {
		directory := f.createOldDirectory(3)
		require.NoError(t, os.Mkdir(filepath.Join(directory, "sender"), 0o700))
		f.setAllDown(true)
		var jobs []*trackedJob
		var processes []*client.Client
		var devices []*client.Device
		for range 3 {
			process, device := f.openProcess(directory)
			processes, devices = append(processes, process), append(devices, device)
		}
		for index := range 9 {
			jobs = append(jobs, f.startJob(devices[index%len(devices)], f.newJobOfSize(100_000)))
			time.Sleep(2 * time.Second)
		}
		f.setAllDown(false)
		f.requireSequences(4, jobs...)
		for _, process := range processes {
			require.NotZero(t, process.GetStats().Submissions)
		}
		f.requireCameraHead(12)
	})
}

func TestForgedReportIsIgnored(t *testing.T) {
	runOnBothPaths(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.runProcess(directory)
		f.startLongJob(directory)
		_, device := f.openProcess(directory)
		tracked := f.startJob(device, f.newJob())
		continueProcess := stopProcess(t, device)
		time.Sleep(time.Second)
		output := f.fetchCameraResult(device, 3).Output
		_, editor := f.openProcess(directory)
		require.NoError(t, editor.RewriteFile(filepath.Join(directory, "outbox", tracked.handle.GetName()+".report"), func(content []byte) []byte {
			require.Contains(t, string(content), string(output))
			return bytes.Replace(content, output, bytes.Repeat([]byte("0"), len(output)), 1)
		}))
		continueProcess()
		f.requireSequences(3, tracked)
	})
}
