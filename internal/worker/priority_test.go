package worker_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/worker"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestStartedRunIsDemotedByItsTask(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		m, started, _ := startGatedWorker(t)
		d := newDevice(t)
		early := submitJob(d, 6, m)
		<-started
		guaranteed := submitJob(d, 1, m)
		require.Zero(t, m.GetStats().Suspensions)
		early.Class = priority.BestEffort
		m.sendTask(early, true)
		require.Equal(t, guaranteed.Request, <-started)
		require.EqualValues(t, 1, m.GetStats().Suspensions)
	})
}

func TestBestEffortRunIsSuspendedAndResumed(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		const floodingOwner = 6
		var releases [record.OwnerCount]chan struct{}
		for owner := range releases {
			releases[owner] = make(chan struct{})
		}
		m := startFleet(t, 1, func(_ int, m *member) {
			m.Config.Slots = 3
			m.Options.Runner = workertest.RunnerFunc(func(ctx context.Context, job kernel.Job) ([]byte, error) {
				select {
				case <-releases[worker.GetRequest(ctx).JobID.Device.Owner]:
				case <-ctx.Done():
				}
				if err := work.Yield(ctx); err != nil {
					return nil, err
				}
				return workertest.HashInput(ctx, job)
			})
		})[0]
		d := newDevice(t)
		var flood []*job
		for range 3 {
			j := newJob(floodingOwner, inlineBytes, nil, m)
			j.Class = priority.BestEffort
			flood = append(flood, j.assignTo(m))
		}
		for _, j := range flood {
			d.requireUpload(j, m)
		}
		first, second := submitJob(d, 1, m), submitJob(d, 2, m)
		stats := m.GetStats()
		require.Equal(t, []uint64{5, 2}, []uint64{stats.RunsStarted, stats.Suspensions})
		require.Equal(t, 3, stats.ActiveRuns)

		m.endTask(flood[2])
		workertest.WaitUntil(t, "the suspended run is canceled", func() bool { return m.GetStats().RunsCanceled == 1 })
		close(releases[1])
		close(releases[2])
		close(releases[floodingOwner])
		for _, j := range []*job{first, second, flood[0], flood[1]} {
			j.requireOutputs(m)
		}
		stats = m.GetStats()
		require.EqualValues(t, 5, stats.RunsStarted, "a suspended run does not start again")
		require.Zero(t, stats.ActiveRuns)
	})
}
