package client_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
)

func TestUploadContinuesWhenTheSecondSenderExits(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		link, directory := f.newLink(2, 20*time.Millisecond), f.createDirectory()
		_, first := link.openProcess(directory)
		process, second := link.openProcess(directory)
		tracked := f.startSizedLoad([]int{5_300_000}, time.Second, first)[0]
		// A blocked read keeps the first process from writing its heartbeat, so that it seems to be stopped.
		blockOnce := sync.OnceFunc(func() { time.Sleep(5 * time.Second) })
		hookFileSystem(first, func(string, string) error {
			blockOnce()
			return nil
		})
		f.startJob(second, f.newJob())
		f.resumeJobs(first, 0)
		require.NotZero(t, process.GetStats().Uploads)
		process.Close()
		f.collectJob(tracked.handle, tracked.job)
	})
}

func TestUploadContinuesWhenAClientOfAnotherDirectoryExits(t *testing.T) {
	runWithDeadline(t, func(_ *testing.T, f *fixture) {
		link, directory := f.newLink(2, 20*time.Millisecond), f.createDirectory()
		_, first := link.openProcess(directory)
		tracked := f.startSizedLoad([]int{5_300_000}, 2*time.Second, first)[0]
		process, second := link.openProcess(f.copyDirectory(directory))
		f.resumeJobs(second, 1)
		time.Sleep(2 * time.Second)
		process.Close()
		f.collectJob(tracked.handle, tracked.job)
	})
}

func TestStoppedLockHolderIsDetectedBesideABusyProcess(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory, job := f.createDirectory(), f.newJob()
		f.runProcess(directory)
		_, busy := f.openProcess(directory)
		_, waiting := f.openProcess(directory)
		f.setAllDown(true)
		lockOutbox(t, directory)
		hookFileSystem(busy, func(operation, _ string) error {
			if operation == "write" {
				time.Sleep(317 * time.Millisecond)
			}
			return nil
		})
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() { f.startLoad([]*client.Device{busy}, 30, 10*time.Millisecond) })
		time.Sleep(3 * time.Second)
		startedAt := time.Now()
		f.startJob(waiting, job)
		require.Less(t, time.Since(startedAt), 2*time.Second)
	})
}

func TestAnotherProcessReadsAnInputOnlyIfTheSenderIsStopped(t *testing.T) {
	for expectedCount, name := range []string{"running", "stopped"} {
		t.Run(name, func(t *testing.T) {
			runWithDeadline(t, func(t *testing.T, f *fixture) {
				directory := f.createDirectory()
				_, first := f.openProcess(directory)
				f.setWorkerLinks(deviceapitest.Link{Paused: true})
				jobs := []*trackedJob{f.startJob(first, f.newJob())}
				inputName := jobs[0].handle.GetName() + ".input"
				var readCount atomic.Int32
				for range 4 {
					_, device := f.openProcess(directory)
					hookFileSystem(device, func(operation, path string) error {
						if operation == "read" && filepath.Base(path) == inputName {
							readCount.Add(1)
						}
						return nil
					})
					jobs = append(jobs, f.startJob(device, f.newJob()))
				}
				// Once jobs end, a sender whose own has ended passes the role on, and the next one reads the input too.
				countWhilePaused := make(chan int32, 1)
				time.AfterFunc(5*time.Second, func() {
					countWhilePaused <- readCount.Load()
					f.setWorkerLinks(deviceapitest.Link{})
				})
				if expectedCount > 0 {
					blockOnce := sync.OnceFunc(func() { time.Sleep(5 * time.Second) })
					hookFileSystem(first, func(string, string) error {
						blockOnce()
						return nil
					})
					_, err := first.ListOpenJobs()
					require.NoError(t, err)
				}
				require.EqualValues(t, expectedCount, <-countWhilePaused)
				f.finishLoad(jobs)
			})
		})
	}
}

// droppingSocket discards its writes while isDropping is set.
type droppingSocket struct {
	net.Conn
	isDropping *atomic.Bool
}

func (s droppingSocket) Write(data []byte) (int, error) {
	if s.isDropping.Load() {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

func TestSenderWithoutANetworkIsReplaced(t *testing.T) {
	for name, maxDelay := range map[string]time.Duration{"never connected": 3 * time.Second, "silent connections": 15 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runWithDeadline(t, func(t *testing.T, f *fixture) {
				var isOffline atomic.Bool
				directory := f.createDirectory()
				f.runProcess(directory)
				first, err := f.newClientOf(f.CopyFoundingManifest(), dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
					if isOffline.Load() {
						return nil, syscall.ENETUNREACH
					}
					socket, err := f.Network.Dial(ctx, address)
					return droppingSocket{socket, &isOffline}, err
				})).OpenDevice(t.Context(), directory)
				require.NoError(t, err)
				if name == "silent connections" {
					f.runJob(first, f.newJob())
				}
				isOffline.Store(true)
				tracked := f.startJob(first, f.newJob())
				time.Sleep(time.Second)
				_, second := f.openProcess(directory)
				startedAt := time.Now()
				f.runJob(second, f.newJob())
				require.Less(t, time.Since(startedAt), maxDelay)
				isOffline.Store(false)
				f.collectJob(tracked.handle, tracked.job)
			})
		})
	}
}

func TestStartOutlastsRepeatedAborts(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		_, device := f.openProcess(f.createDirectory())
		var abortCount atomic.Int32
		hookFileSystem(device, func(operation, path string) error {
			if operation == "write" && strings.Contains(path, ".staging-") && abortCount.Add(1) <= 20 {
				return os.Remove(path)
			}
			return nil
		})
		f.runJob(device, f.newJob())
	})
}

// lockOutbox takes the directory's flock as a stopped process would hold it.
func lockOutbox(t *testing.T, directory string) *os.File {
	lock, err := os.Open(filepath.Join(directory, "outbox"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = lock.Close() })
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	return lock
}

func TestLockOfALaterHolderIsNotBypassed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.runProcess(directory)
		_, waiting := f.openProcess(directory)
		_, other := f.openProcess(directory)
		lock := lockOutbox(t, directory)
		f.resumeJobs(waiting, 0)
		require.NoError(t, lock.Close())
		f.resumeJobs(other, 0)
		lock = lockOutbox(t, directory)
		const holdTime = 500 * time.Millisecond
		time.AfterFunc(holdTime, func() { _ = lock.Close() })
		startedAt := time.Now()
		f.resumeJobs(waiting, 0)
		require.GreaterOrEqual(t, time.Since(startedAt), holdTime)
	})
}

func TestResumeReturnsMoreJobsThanAnOutboxHolds(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		const roundCount, jobsPerRound = 33, 32
		directory := f.createDirectory()
		_, gateway := f.openProcess(directory)
		for range roundCount {
			f.queueOffline(directory, jobsPerRound, 10)
			f.runJob(gateway, f.newJob())
			time.Sleep(time.Second)
		}
		f.resumeJobs(gateway, roundCount*jobsPerRound)
		f.resumeJobs(gateway, 0)
	})
}
