package worker_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/worker"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestStartedRunIsDemotedByItsTask(t *testing.T) {
	t.Parallel()
	m, started, _ := startGatedWorker(t)
	d := newDevice(t)
	early := submitJob(d, 6, m)
	<-started
	ordinary := submitJob(d, 1, m)
	require.Zero(t, m.GetStats().Suspensions)
	early.Background = true
	m.sendTask(early, true)
	require.Equal(t, ordinary.Request, <-started)
	require.EqualValues(t, 1, m.GetStats().Suspensions)
}

func TestRunWithALateInputIsSuspendedAndResumed(t *testing.T) {
	t.Parallel()
	const lateOwner = 6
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
	var late []*job
	for range 3 {
		j := newJob(lateOwner, inlineBytes, nil, m)
		// The first run uses up its owner's promotions for the rest of the test.
		j.Request.CostMs = 1 << 20
		late = append(late, j.assignTo(m))
	}
	for _, j := range late {
		m.waitForReport(j, seatlink.ReportHold)
		d.requireUpload(j, m)
	}
	// Each of these is its owner's first run, so it is an ordinary one even if its upload is slow.
	first, second := submitJob(d, 1, m), submitJob(d, 2, m)
	stats := m.GetStats()
	require.Equal(t, []uint64{5, 2}, []uint64{stats.RunsStarted, stats.Suspensions})
	require.Equal(t, 3, stats.ActiveRuns)

	m.endTask(late[2])
	workertest.WaitUntil(t, "the suspended run is canceled", func() bool { return m.GetStats().RunsCanceled == 1 })
	close(releases[1])
	close(releases[2])
	close(releases[lateOwner])
	for _, j := range []*job{first, second, late[0], late[1]} {
		j.requireOutputs(m)
	}
	stats = m.GetStats()
	require.EqualValues(t, 5, stats.RunsStarted, "a suspended run does not start again")
	require.Zero(t, stats.ActiveRuns)
}
