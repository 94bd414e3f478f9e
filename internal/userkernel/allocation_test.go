package userkernel

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/record"
)

// newGatedPool returns a pool whose processes load only while the file at gatePath exists.
func newGatedPool(t *testing.T) (pool *Pool, gatePath string) {
	directory := t.TempDir()
	pool, gatePath = newShellPool(t, config.KernelHost{AllowedPaths: []string{directory}}), writeFile(t, directory, "gate", "")
	pool.spec.Command = []string{"sh", "-c", `until [ -e "$0" ]; do sleep 0.01; done; exec sh kernel.sh`, gatePath}
	return pool, gatePath
}

func (p *Pool) waitForCounts(t *testing.T, idleCount, loadCount, waiterCount int) {
	t.Helper()
	require.Eventually(t, func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return len(p.idle) == idleCount && p.loadCount == loadCount && len(p.waiters) == waiterCount
	}, testTimeout, time.Millisecond)
}

func (p *Pool) takeIdleProcess() *process {
	instance, _ := p.acquireProcess(context.Background(), false, p.bundle.MemoryMiB)
	return instance
}

func startRun(ctx context.Context, pool *Pool) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := pool.runScript(ctx, "")
		result <- err
	}()
	return result
}

func TestRunTakesTheFirstFreeProcess(t *testing.T) {
	pool, gatePath := newGatedPool(t)
	release, first := startBlockedRun(t.Context(), t, pool)
	require.NoError(t, os.Remove(gatePath))
	var gate work.Gate
	suspended := startRun(work.WithGate(t.Context(), &gate), pool)
	pool.waitForCounts(t, 0, 1, 1)
	gate.Suspend()
	pool.waitForCounts(t, 0, 1, 0)
	second := startRun(t.Context(), pool)
	pool.waitForCounts(t, 0, 1, 1)
	require.NoError(t, release.Close())
	require.NoError(t, <-first)
	require.NoError(t, <-second)
	gate.Resume()
	require.NoError(t, <-suspended)
	pool.waitForCounts(t, 1, 1, 0)
	writeFile(t, filepath.Dir(gatePath), "gate", "")
	pool.waitForCounts(t, 2, 0, 0)
}

func TestWaitEndsWithItsContextOrThePool(t *testing.T) {
	pool, gatePath := newGatedPool(t)
	require.NoError(t, os.Remove(gatePath))
	ctx, cancel := context.WithCancel(t.Context())
	canceled, closed := startRun(ctx, pool), startRun(t.Context(), pool)
	pool.waitForCounts(t, 0, 2, 2)
	cancel()
	require.ErrorIs(t, <-canceled, context.Canceled)
	pool.Close()
	require.ErrorIs(t, <-closed, errPoolClosed)
	require.ErrorIs(t, <-startRun(t.Context(), pool), errPoolClosed)
}

func TestCrashedProcessIsReplacedWithoutARun(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{})
	_, err := pool.runScript(t.Context(), "exit 1")
	require.Equal(t, record.StatusKernelCrashed, GetFaultStatus(err))
	pool.waitForCounts(t, 1, 0, 0)

	// The next run is not blamed if the replacement is killed while it is idle.
	spare := pool.idle[0].group
	spare.SendSignal(syscall.SIGKILL)
	require.Eventually(t, spare.HasExited, testTimeout, time.Millisecond)
	fetchProcessID(t, pool, reportProcessID)
}

func TestEveryRunGetsItsOwnResultAmongCrashes(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{})
	const concurrency = 6
	var runs errgroup.Group
	runs.SetLimit(concurrency)
	statuses := make([]record.Status, 60)
	for index := range statuses {
		runs.Go(func() error {
			_, err := pool.runScript(t.Context(), []string{"exit 1", "", ""}[index%3])
			if statuses[index] = GetFaultStatus(err); statuses[index] != 0 {
				return nil
			}
			return err
		})
	}
	require.NoError(t, runs.Wait())
	for index, status := range statuses {
		require.Equal(t, index%3 == 0, status == record.StatusKernelCrashed, index)
	}
}

func TestOldestIdleProcessesAreReclaimedDownToTheLimit(t *testing.T) {
	pools := []*Pool{newShellPool(t, config.KernelHost{}), newShellPool(t, config.KernelHost{})}
	var instances []*process
	for index := range 6 {
		instances = append(instances, pools[index%2].takeIdleProcess())
	}
	var cutoff time.Time
	for index, instance := range instances {
		if instance.residentBytes = 100; index == 3 {
			cutoff = time.Now()
		}
		instance.pool.releaseProcess(instance)
	}
	reclaimIdleProcesses(pools, cutoff, 100)
	require.Equal(t, [][]*process{{instances[2], instances[4]}, {instances[3], instances[5]}}, [][]*process{pools[0].idle, pools[1].idle})
	reclaimIdleProcesses(pools, time.Now(), 0)
	require.Equal(t, [][]*process{{instances[4]}, {instances[5]}}, [][]*process{pools[0].idle, pools[1].idle})
}

func TestDeniedAccessNamesItsCause(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{AllowedPaths: []string{"/missing/model"}})
	pool.bundle.MemoryMiB = 512
	_, err := pool.runScript(t.Context(), "python3 -c 'import multiprocessing; multiprocessing.Pool(2)' || exit")
	require.ErrorContains(t, err, "/dev/shm, which the pools and locks of Python's multiprocessing need")
	_, err = pool.runScript(t.Context(), "exit 1")
	require.ErrorContains(t, err, "an allowed path is missing: stat /missing/model")
}
