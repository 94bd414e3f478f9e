package dispatch_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

// outage describes when the first worker of the device's owner is down, during a job that uploads to its replicas.
type outage struct {
	isBeforeAssignment, hasSecondWorker bool
	// duration counts from the job's end. Zero means that the worker does not return.
	duration time.Duration
}

// runJobDuringOutage returns an error unless a worker has kept the input.
func runJobDuringOutage(t *testing.T, fault outage) error {
	directory := t.TempDir()
	keepInputs := func(w *workertest.Worker) {
		w.Config.KeptInputs = config.KeptInputs{Directory: filepath.Join(directory, w.TLSKey.String()), Retention: config.Duration{Duration: time.Hour}, MaxMiB: 10}
	}
	c := startCluster(t, 4, keepInputs)
	killRelay := func() {
		c.workers[0].Kill()
		c.waitForState(0, payload.WorkerDown)
	}
	if fault.isBeforeAssignment {
		killRelay()
	}
	input := workertest.GenerateInput(100_000)
	requestDigest, ack := c.assignJob(input, []record.WorkerID{{Owner: 1}, {Owner: 2}, {Owner: 3}})
	require.Equal(t, fault.isBeforeAssignment, ack.Relay == nil)
	killRelay()
	if fault.hasSecondWorker {
		second := workertest.NewWorker(t, consortium.Manifest, record.WorkerID{Index: 1}, c.seats[0].address)
		keepInputs(second)
		c.seats[0].enrollKey(record.RoleWorker, second.Config.Name, second.TLSKey)
		second.Start(t)
		workertest.WaitUntil(t, "second worker is ready", func() bool { return second.GetStats().Ready })
	}
	for _, replica := range ack.Replicas {
		c.uploadInput(replica, requestDigest, input)
	}
	c.requireCertified(requestDigest)
	if time.Sleep(fault.duration); fault.duration > 0 {
		c.workers[0].Start(t)
	}
	time.Sleep(5 * time.Second)
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*", ack.Request.InputDigest.String()))
	require.NoError(t, err)
	if len(paths) != 1 {
		return fmt.Errorf("%d workers have kept the input, expected 1", len(paths))
	}
	return nil
}

func TestInputIsKeptAlthoughItsRelayWasDown(t *testing.T) {
	for name, fault := range map[string]outage{
		"relay restarts":            {duration: 20 * time.Second},
		"relay is replaced":         {hasSecondWorker: true},
		"no relay, worker restarts": {isBeforeAssignment: true, duration: 20 * time.Second},
		"no relay, second worker":   {isBeforeAssignment: true, hasSecondWorker: true},
	} {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) { require.NoError(t, runJobDuringOutage(t, fault)) })
	}
}

func TestInputIsKeptAlthoughAllOwnWorkersAreDownForAMinute(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "K10", runJobDuringOutage(t, outage{duration: 61 * time.Second}))
	})
}
