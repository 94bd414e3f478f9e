package dispatch_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/keptinput"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

// siteCluster has two workers of owner 0 that keep inputs.
type siteCluster struct {
	*cluster
	kept       keptInputs
	ownWorkers []*workertest.Worker
}

func startSiteCluster(t *testing.T) siteCluster {
	kept := keptInputs(t.TempDir())
	c := startCluster(t, 4, kept.configureWorker)
	return siteCluster{c, kept, []*workertest.Worker{c.workers[0], c.startSecondWorker(kept)}}
}

// killOwnWorkers returns once the log shows them as down.
func (c siteCluster) killOwnWorkers() {
	for index, w := range c.ownWorkers {
		w.Kill()
		c.waitUntil("worker is down", func() bool { return c.scheduler.ListWorkers(0)[index].State == payload.WorkerDown })
	}
}

// runDirectJob certifies a job whose input bypasses its relay.
func (c siteCluster) runDirectJob() (record.Digest, *record.Assignment) {
	input := workertest.GenerateInput(100_000)
	requestDigest, ack := c.assignJob(input, rivalReplicas)
	c.uploadToReplicas(requestDigest, ack, input)
	time.Sleep(time.Second)
	return requestDigest, ack
}

func runForEachOwnWorker(t *testing.T, run func(t *testing.T, c siteCluster, index int)) {
	for index := range 2 {
		workertest.RunSubtestInFakeTime(t, fmt.Sprint(index), func(t *testing.T) { run(t, startSiteCluster(t), index) })
	}
}

func TestInputIsKeptAlthoughAllSeatsRestartBeforeAWorkerReturns(t *testing.T) {
	runForEachOwnWorker(t, func(t *testing.T, c siteCluster, index int) {
		c.killOwnWorkers()
		_, ack := c.runDirectJob()
		for _, s := range c.seats {
			s.stop()
			s.restart().Resync()
		}
		c.ownWorkers[index].Start(t)
		require.NoError(t, c.kept.checkOneCopy(t, ack))
		time.Sleep(seatlink.RetentionTimeout)
		names, err := c.seats[0].fs.List("")
		require.NoError(t, err)
		require.Empty(t, names)
	})
}

func TestInputIsKeptAlthoughItsRelayCrashedWithItsSeat(t *testing.T) {
	runForEachOwnWorker(t, func(t *testing.T, c siteCluster, index int) {
		c.seats[0].stop()
		for _, w := range c.ownWorkers {
			w.Kill()
		}
		dispatcher := c.seats[0].restart()
		_, ack := c.runDirectJob()
		dispatcher.Resync()
		c.ownWorkers[index].Start(t)
		require.NoError(t, c.kept.checkOneCopy(t, ack))
	})
}

func TestInputIsKeptAlthoughTheReturningWorkerCrashesDuringItsPull(t *testing.T) {
	runForEachOwnWorker(t, func(t *testing.T, c siteCluster, index int) {
		c.killOwnWorkers()
		_, ack := c.runDirectJob()
		first := c.ownWorkers[index]
		first.Network.LimitReadRate(20_000)
		first.Start(t)
		workertest.WaitUntil(t, "worker pulls", func() bool { return first.GetStats().Pulls > 0 })
		time.Sleep(2500 * time.Millisecond)
		first.Kill()
		c.ownWorkers[1-index].Start(t)
		require.NoError(t, c.kept.checkOneCopy(t, ack))
	})
}

func TestInputIsKeptAlthoughTheReturningWorkerDrainsDuringItsPull(t *testing.T) {
	runForEachOwnWorker(t, func(t *testing.T, c siteCluster, index int) {
		c.killOwnWorkers()
		_, ack := c.runDirectJob()
		first := c.ownWorkers[index]
		first.Network.LimitReadRate(2_500) // The transfer outlasts the drain's timeout.
		first.Start(t)
		workertest.WaitUntil(t, "worker pulls", func() bool { return first.GetStats().Pulls > 0 })
		<-first.Drain()
		c.ownWorkers[1-index].Start(t)
		require.NoError(t, c.kept.checkOneCopy(t, ack))
	})
}

func TestInputIsKeptAlthoughTheReturningWorkerAndItsSeatCrashDuringThePull(t *testing.T) {
	runForEachOwnWorker(t, func(t *testing.T, c siteCluster, index int) {
		c.killOwnWorkers()
		_, ack := c.runDirectJob()
		first := c.ownWorkers[index]
		first.Network.LimitReadRate(20_000)
		first.Start(t)
		workertest.WaitUntil(t, "worker pulls", func() bool { return first.GetStats().Pulls > 0 })
		time.Sleep(2500 * time.Millisecond)
		c.seats[0].stop()
		first.Kill()
		c.seats[0].restart().Resync()
		c.ownWorkers[1-index].Start(t)
		require.NoError(t, c.kept.checkOneCopy(t, ack))
	})
}

func TestDrainWaitsForAnUnansweredPull(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startSiteCluster(t)
		c.killOwnWorkers()
		_, ack := c.runDirectJob()
		for _, replica := range c.workers[1:] {
			replica.Network.PauseAfter(1)
		}
		relay := c.ownWorkers[0]
		relay.Start(t)
		workertest.WaitUntil(t, "relay pulls", func() bool { return relay.GetStats().Pulls > 0 })
		stopped := relay.Drain()
		time.Sleep(5 * time.Second)
		for _, replica := range c.workers[1:] {
			replica.Network.Resume()
		}
		<-stopped
		require.NoError(t, c.kept.checkOneCopy(t, ack))
	})
}

func TestReplicaServesAnEndedJobOnlyToWorkersOfItsOwner(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startSiteCluster(t)
		c.killOwnWorkers()
		requestDigest, ack := c.runDirectJob()
		rivalID := record.WorkerID{Owner: 2, Index: 1}
		rival := workertest.NewWorker(t, consortium.Manifest, rivalID, c.seats[2].address)
		c.seats[2].enrollKey(record.RoleWorker, rival.Config.Name, rival.TLSKey)
		rival.Start(t)
		workertest.WaitUntil(t, "rival is ready", func() bool { return rival.GetStats().Ready })
		for _, id := range []record.WorkerID{rivalID, {Owner: 3}, {Index: 9}} {
			node := upload.NewNode(upload.NodeOptions{ClientOptions: upload.ClientOptions{Network: workertest.GetNetwork(t)}, Key: workertest.DeriveWorkerKey(id)})
			results := make(chan error, 1)
			pullInput := func() error {
				node.Pull(&ack.Replicas[0], requestDigest, func(err error) { results <- err })
				return <-results
			}
			require.Error(t, pullInput(), id)
			time.Sleep(time.Second)
			require.ErrorIs(t, pullInput(), upload.ErrUnknownJob, id)
			node.Close()
		}
		require.Zero(t, c.workers[1].GetStats().Pushes)
		c.ownWorkers[0].Start(t)
		require.NoError(t, c.kept.checkOneCopy(t, ack))
	})
}

func TestInputIsNotDeniedBeforeAWorkerKnowsOfItsJob(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startSiteCluster(t)
		queryInput := func(inputDigest record.Digest) error {
			_, err := c.seats[0].getDispatcher().GuardInputQuery(inputDigest, func() ([]byte, error) { return nil, keptinput.ErrNotKept })
			return err
		}
		c.killOwnWorkers()
		_, expiredAck := c.runDirectJob()
		time.Sleep(time.Minute)
		_, ack := c.runDirectJob()
		require.ErrorIs(t, queryInput(expiredAck.Request.InputDigest), keptinput.ErrNotKept)
		require.ErrorContains(t, queryInput(ack.Request.InputDigest), "may still pull")
		c.ownWorkers[0].Start(t)
		require.NoError(t, c.kept.checkOneCopy(t, ack))
		require.ErrorIs(t, queryInput(ack.Request.InputDigest), keptinput.ErrNotKept, "the workers' answer")
	})
}

// requirePendingAfterTaskEnd publishes the end of one replica's task of a job whose relay is down, with or without its outcome.
func requirePendingAfterTaskEnd(t *testing.T, replicaIndex int, hasOutcome bool) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startSiteCluster(t)
		_, ack := c.runDirectJob()
		c.killOwnWorkers()
		time.Sleep(time.Second)
		request := ack.Request
		request.InputDigest = record.Digest{1}
		job := &scheduler.Job{Request: &request, RequestDigest: record.Digest{2}, Relay: &c.ownWorkers[0].Endpoint, Replicas: ack.Replicas}
		result := &scheduler.Result{EndedTasks: []scheduler.Task{{Job: job, Worker: job.Replicas[replicaIndex].Worker}}}
		if hasOutcome {
			result.Records = []record.Record{&record.Outcome{JobID: request.JobID, RequestDigest: job.RequestDigest, Status: record.StatusCertified}}
		}
		dispatcher := c.seats[0].getDispatcher()
		dispatcher.Publish(result)
		_, err := dispatcher.GuardInputQuery(job.Request.InputDigest, func() ([]byte, error) { return nil, keptinput.ErrNotKept })
		require.ErrorContains(t, err, "may still pull")
	})
}

func TestInputIsNotDeniedWhileTheFirstReplicaStillRuns(t *testing.T) {
	requirePendingAfterTaskEnd(t, 1, true)
}

func TestLateEndOfTheFirstReplicaFindsAnotherRelay(t *testing.T) {
	requirePendingAfterTaskEnd(t, 0, false)
}

func TestDamagedPendingEndFileIsDiscarded(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startSiteCluster(t)
		s := c.seats[0]
		s.stop()
		require.NoError(t, durable.ReplaceFile(s.fs, "pending-ends", strings.NewReader("\x01\x05truncated")))
		s.restart().Resync()
		synctest.Wait()
		names, err := s.fs.List("")
		require.NoError(t, err)
		require.Empty(t, names)
		_, ack := c.runDirectJob()
		require.NoError(t, c.kept.checkOneCopy(t, ack))
		time.Sleep(seatlink.RetentionTimeout)
		names, err = s.fs.List("")
		require.NoError(t, err)
		require.Empty(t, names)
	})
}

// startSlowPull certifies a job whose input bypasses its relay, and returns while that relay pulls over a slow link.
func (c siteCluster) startSlowPull() (*workertest.Worker, *record.Assignment) {
	input := workertest.GenerateInput(100_000)
	requestDigest, ack := c.assignJob(input, rivalReplicas)
	relay := c.ownWorkers[ack.Relay.Worker.Index]
	relay.Network.LimitReadRate(20_000)
	c.uploadToReplicas(requestDigest, ack, input)
	workertest.WaitUntil(c.t, "relay pulls", func() bool { return relay.GetStats().Pulls > 0 })
	return relay, ack
}

func TestInputIsKeptAlthoughItsRelayCrashesAfterTheJob(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startSiteCluster(t)
		relay, ack := c.startSlowPull()
		relay.Kill()
		require.NoError(t, c.kept.checkOneCopy(t, ack))
	})
}

func TestInputIsKeptOverASlowLinkAlthoughItsRelayCrashesAfterTheJob(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startSiteCluster(t)
		for _, w := range c.ownWorkers {
			w.Network.LimitReadRate(20_000)
		}
		_, ack := c.runDirectJob()
		c.ownWorkers[ack.Relay.Worker.Index].Kill()
		time.Sleep(20 * time.Second)
		require.NoError(t, c.kept.checkOneCopy(t, ack))
	})
}

func TestNoWorkerPullsAnInputThatACrashedRelayHasReported(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startSiteCluster(t)
		_, directAck := c.runDirectJob()
		input := workertest.GenerateInput(200_000)
		requestDigest, relayedAck := c.assignJob(input, rivalReplicas)
		c.uploadInput(*relayedAck.Relay, requestDigest, input)
		c.requireCertified(requestDigest)
		time.Sleep(time.Second)
		for _, w := range c.ownWorkers {
			w.Kill()
		}
		c.ownWorkers[0].Start(t)
		require.NoError(t, c.kept.checkOneCopy(t, directAck))
		require.NoError(t, c.kept.checkOneCopy(t, relayedAck))
		require.Zero(t, c.ownWorkers[0].GetStats().Pulls)
	})
}

func TestInputIsKeptAlthoughItsRelayAndSeatCrashAfterTheJob(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startSiteCluster(t)
		relay, ack := c.startSlowPull()
		c.seats[0].stop()
		relay.Kill()
		c.seats[0].restart().Resync()
		time.Sleep(20 * time.Second)
		knownbug.ExpectFailure(t, "K10", c.kept.checkOneCopy(t, ack))
	})
}

func TestInputIsKeptAlthoughItsSeatReturnsByASnapshot(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startSiteCluster(t)
		c.seats[0].stop()
		_, ack := c.runDirectJob()
		dispatcher := c.seats[0].restart() // It gets the state after the job, and none of the job's commits.
		dispatcher.ResendTasks()
		dispatcher.Resync()
		knownbug.ExpectFailure(t, "K10", c.kept.checkOneCopy(t, ack))
	})
}
