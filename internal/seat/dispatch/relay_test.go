package dispatch_test

import (
	"fmt"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

// outage describes when the first worker of the device's owner is down, during a job that uploads to its replicas.
type outage struct {
	isBeforeAssignment, hasSecondWorker bool
	// duration counts from the job's end. Zero means that the worker does not return.
	duration time.Duration
}

// keptInputs is the parent of each worker's kept_inputs.directory.
type keptInputs string

func (k keptInputs) configureWorker(w *workertest.Worker) {
	w.Config.KeptInputs = config.KeptInputs{Directory: filepath.Join(string(k), w.TLSKey.String()), Retention: config.Duration{Duration: time.Hour}, MaxMiB: 10}
}

// checkOneCopy waits for the pulls, and returns an error unless exactly one worker has kept the input of ack.
func (k keptInputs) checkOneCopy(t *testing.T, ack *record.Assignment) error {
	time.Sleep(5 * time.Second)
	paths, err := filepath.Glob(filepath.Join(string(k), "*", "*", ack.Request.InputDigest.String()))
	require.NoError(t, err)
	if len(paths) != 1 {
		return fmt.Errorf("%d workers have kept the input, expected 1", len(paths))
	}
	return nil
}

var rivalReplicas = []record.WorkerID{{Owner: 1}, {Owner: 2}, {Owner: 3}}

func (c *cluster) startSecondWorker(kept keptInputs) *workertest.Worker {
	second := workertest.NewWorker(c.t, consortium.Manifest, record.WorkerID{Index: 1}, c.seats[0].address)
	kept.configureWorker(second)
	c.seats[0].enrollKey(record.RoleWorker, second.Config.Name, second.TLSKey)
	second.Start(c.t)
	workertest.WaitUntil(c.t, "second worker is ready", func() bool { return second.GetStats().Ready })
	return second
}

func (c *cluster) uploadToReplicas(requestDigest record.Digest, ack *record.Assignment, input []byte) {
	for _, replica := range ack.Replicas {
		c.uploadInput(replica, requestDigest, input)
	}
	c.requireCertified(requestDigest)
}

// runJobDuringOutage returns an error unless a worker has kept the input.
func runJobDuringOutage(t *testing.T, fault outage) error {
	kept := keptInputs(t.TempDir())
	c := startCluster(t, 4, kept.configureWorker)
	killRelay := func() {
		c.workers[0].Kill()
		c.waitForState(0, payload.WorkerDown)
	}
	if fault.isBeforeAssignment {
		killRelay()
	}
	input := workertest.GenerateInput(100_000)
	requestDigest, ack := c.assignJob(input, rivalReplicas)
	require.Equal(t, fault.isBeforeAssignment, ack.Relay == nil)
	killRelay()
	if fault.hasSecondWorker {
		c.startSecondWorker(kept)
	}
	c.uploadToReplicas(requestDigest, ack, input)
	if time.Sleep(fault.duration); fault.duration > 0 {
		c.workers[0].Start(t)
	}
	return kept.checkOneCopy(t, ack)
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

func TestInputIsKeptByWhicheverWorkerReturns(t *testing.T) {
	for _, returningIndexes := range [][]int{{0}, {1}, {0, 1}, {1, 0}} {
		workertest.RunSubtestInFakeTime(t, fmt.Sprint(returningIndexes), func(t *testing.T) {
			kept := keptInputs(t.TempDir())
			c := startCluster(t, 4, kept.configureWorker)
			workers := []*workertest.Worker{c.workers[0], c.startSecondWorker(kept)}
			for index, w := range workers {
				w.Kill()
				c.waitUntil("worker is down", func() bool { return c.scheduler.ListWorkers(0)[index].State == payload.WorkerDown })
			}
			input := workertest.GenerateInput(100_000)
			requestDigest, ack := c.assignJob(input, rivalReplicas)
			c.uploadToReplicas(requestDigest, ack, input)
			time.Sleep(20 * time.Second)
			for _, index := range returningIndexes {
				workers[index].Start(t)
			}
			require.NoError(t, kept.checkOneCopy(t, ack))
		})
	}
}

func TestInputIsKeptAlthoughItsSeatWasDown(t *testing.T) { requireInputKeptAfterReplay(t, false) }

func TestInputIsKeptAlthoughItsSeatStartsWithAnEmptyLedger(t *testing.T) {
	requireInputKeptAfterReplay(t, true)
}

func requireInputKeptAfterReplay(t *testing.T, hasEmptyLedger bool) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		kept := keptInputs(t.TempDir())
		c := startCluster(t, 4, kept.configureWorker)
		c.seats[0].stop()
		c.seats[0].hasEmptyLedger = hasEmptyLedger
		dispatcher := c.seats[0].restart() // Until Resync, it gets the commits as in a replay.
		input := workertest.GenerateInput(100_000)
		requestDigest, ack := c.assignJob(input, rivalReplicas)
		c.uploadToReplicas(requestDigest, ack, input)
		time.Sleep(20 * time.Second)
		dispatcher.Resync()
		require.NoError(t, kept.checkOneCopy(t, ack))
	})
}

func TestRelayPullsNoInputThatItKeptBeforeTheReplay(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		kept := keptInputs(t.TempDir())
		c := startCluster(t, 4, kept.configureWorker)
		input := workertest.GenerateInput(100_000)
		requestDigest, ack := c.assignJob(input, rivalReplicas)
		c.uploadInput(*ack.Relay, requestDigest, input)
		c.requireCertified(requestDigest)
		time.Sleep(time.Second)
		c.seats[0].stop()
		dispatcher := c.seats[0].restart()
		job := &scheduler.Job{Request: &ack.Request, RequestDigest: requestDigest, Relay: ack.Relay, Replicas: ack.Replicas}
		records := []record.Record{&record.Outcome{JobID: ack.Request.JobID, RequestDigest: requestDigest, Status: record.StatusCertified}}
		dispatcher.Publish(&scheduler.Result{Height: math.MaxUint64, Records: records, EndedTasks: []scheduler.Task{{Job: job, Worker: ack.Replicas[0].Worker}}})
		dispatcher.Resync()
		require.NoError(t, kept.checkOneCopy(t, ack))
		require.EqualValues(t, 1, dispatcher.GetStats().Tasks)
		require.Zero(t, c.workers[0].GetStats().Pulls)
	})
}

// Replicas free an input after 30 s without a pull, although the seat keeps its task's end for 60 s.
func TestInputIsKeptAlthoughAllOwnWorkersAreDownFor45Seconds(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "K10", runJobDuringOutage(t, outage{duration: 45 * time.Second}))
	})
}

func TestInputIsKeptAlthoughAllOwnWorkersAreDownForAMinute(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "K10", runJobDuringOutage(t, outage{duration: 61 * time.Second}))
	})
}
