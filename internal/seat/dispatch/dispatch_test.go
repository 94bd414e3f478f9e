package dispatch_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/dispatch"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

// replaceRunner returns an edit that gives the worker of owner 2 another kernel.
func replaceRunner(runner workertest.RunnerFunc) func(*workertest.Worker) {
	return func(w *workertest.Worker) {
		if w.Worker.Owner == 2 {
			w.Options.Runner = runner
		}
	}
}

func runUntilCanceled(ctx context.Context, _ kernel.Job) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestJobsAreCertifiedAndForgotten(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 3)
		for _, inputBytes := range []int{1000, 25_000, 2_000_000} {
			c.requireCertified(c.submitJob(inputBytes))
		}
		for index, w := range c.workers {
			workertest.WaitUntil(t, "tasks have ended", func() bool { return w.GetStats().OpenTasks == 0 })
			require.EqualValues(t, 3, c.seats[index].getDispatcher().GetStats().Votes)
		}
	})
}

func TestRunMovesToAnotherOwner(t *testing.T) {
	for name, fail := range map[string]func(*workertest.Worker){
		"killed":  (*workertest.Worker).Kill,
		"cut off": func(w *workertest.Worker) { w.Network.PauseAfter(0) },
	} {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) {
			c := startCluster(t, 4, replaceRunner(runUntilCanceled))
			requestDigest := c.submitJob(100_000)
			workertest.WaitUntil(t, "run has started", func() bool { return c.workers[2].GetStats().ActiveRuns == 1 })
			fail(c.workers[2])
			require.ElementsMatch(t, []record.Owner{0, 1, 3}, c.requireCertified(requestDigest))
			c.waitForState(2, payload.WorkerDown)

			c.workers[2].Network.Resume()
			if name == "killed" {
				c.workers[2].Start(t)
			}
			c.waitForState(2, payload.WorkerUp)
			workertest.WaitUntil(t, "stale run has stopped", func() bool { return c.workers[2].GetStats().ActiveRuns == 0 })
		})
	}
}

func TestJobThatEndsWithoutItsRelayIsCounted(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		release := make(chan struct{})
		c := startCluster(t, 4, replaceRunner(func(ctx context.Context, job kernel.Job) ([]byte, error) {
			<-release
			return workertest.HashInput(ctx, job)
		}))
		requestDigest := c.submitJob(1000)
		time.Sleep(100 * time.Millisecond)
		c.workers[0].Kill()
		c.waitForState(0, payload.WorkerDown)
		close(release)
		c.requireCertified(requestDigest)
		direct := &scheduler.Job{Request: &c.head, Replicas: []record.Endpoint{c.workers[1].Endpoint, c.workers[2].Endpoint}}
		time.Sleep(100 * time.Millisecond)
		for index, expectedCount := range []uint64{2, 0} {
			dispatcher := c.seats[index].getDispatcher()
			dispatcher.Publish(&scheduler.Result{EndedTasks: []scheduler.Task{{Job: direct, Worker: direct.Replicas[0].Worker}, {Job: direct, Worker: direct.Replicas[1].Worker}}})
			require.Equal(t, expectedCount, dispatcher.GetStats().JobsWithoutRelay)
		}
	})
}

func TestDeclineMovesRun(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 4, replaceRunner(func(context.Context, kernel.Job) ([]byte, error) { return nil, errors.New("offline") }))
		require.ElementsMatch(t, []record.Owner{0, 1, 3}, c.requireCertified(c.submitJob(1000)))
		require.EqualValues(t, 1, c.seats[2].getDispatcher().GetStats().Declines)
	})
}

func TestVoteSurvivesSeatRestart(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 3)
		s := c.seats[2]
		s.update(func(s *seat) { s.frozen = true })
		requestDigest := c.submitJob(1000)
		workertest.WaitUntil(t, "seat has the vote", func() bool { return s.getDispatcher().GetStats().Votes == 1 })
		s.stop()
		dispatcher := s.restart()
		workertest.WaitUntil(t, "worker is refused before Resync", func() bool { return dispatcher.GetStats().RefusedConnections > 0 })
		dispatcher.Resync()
		c.requireCertified(requestDigest)
		require.EqualValues(t, 1, c.workers[2].GetStats().RunsStarted)
	})
}

func TestSnapshotOfASeatThatHasNotCaughtUpEndsNoTask(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 3, replaceRunner(runUntilCanceled))
		stale := startCluster(t, 3)
		c.submitJob(1000)
		s := c.seats[0]
		s.stop()
		// The restarted seat has the same workers, but a state without the job.
		recovering := &seat{cluster: stale, owner: s.owner, address: s.address}
		recovering.restart().ResendTasks()
		time.Sleep(time.Second)
		recovering.stop()
		s.restart().Resync()
		time.Sleep(100 * time.Millisecond)
		require.Zero(t, recovering.getDispatcher().GetStats().Connections)
		require.EqualValues(t, 1000, c.workers[0].GetStats().InputMemoryBytes)
		require.Zero(t, c.workers[0].GetStats().Pulls)
	})
}

func TestWorkerThatDiedWithItsSeatGoesDown(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.seats[0].stop()
		c.workers[0].Kill()
		c.waitForState(0, payload.WorkerUp)
		c.seats[0].restart().Resync()
		c.waitForState(0, payload.WorkerDown)
	})
}

func TestLostStatusIsQueuedAgain(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 1)
		s := c.seats[0]
		s.update(func(s *seat) { s.frozen = true })
		c.workers[0].Kill()
		workertest.WaitUntil(t, "status is queued and lost", func() (lost bool) {
			s.update(func(s *seat) {
				if lost = len(s.entries.WorkerStatuses) > 0; lost {
					s.entries, s.frozen = payload.Payload{}, false
				}
			})
			return lost
		})
		c.waitForState(0, payload.WorkerDown)
	})
}

func TestDrainFailsNoJob(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		release := make(chan struct{})
		c := startCluster(t, 4, replaceRunner(func(ctx context.Context, job kernel.Job) ([]byte, error) {
			<-release
			return workertest.HashInput(ctx, job)
		}))
		before := c.submitJob(1000)
		stopped := c.workers[2].Drain()
		c.waitForState(2, payload.WorkerDraining)
		require.ElementsMatch(t, []record.Owner{0, 1, 3}, c.requireCertified(c.submitJob(1000)))
		close(release)
		require.ElementsMatch(t, []record.Owner{0, 1, 2}, c.requireCertified(before))
		<-stopped
		c.waitForState(2, payload.WorkerDown)
	})
}

func TestRevokedWorkerLosesItsLink(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.seats[0].enrollKey(record.RoleWorker, c.workers[0].Config.Name, record.PublicKey{})
		workertest.WaitUntil(t, "worker is refused", func() bool {
			stats := c.seats[0].getDispatcher().GetStats()
			return stats.ConnectedWorkers == 0 && !c.workers[0].GetStats().Ready
		})
	})
}

func TestRevokedWorkerLosesItsLinkBeforeTheNextTick(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, record.OwnerCount)
		for index, s := range c.seats {
			time.Sleep(3*time.Second + 17*time.Millisecond)
			require.Equal(t, 1, s.getDispatcher().GetStats().ConnectedWorkers)
			s.enrollKey(record.RoleWorker, c.workers[index].Config.Name, record.PublicKey{})
			time.Sleep(20 * time.Millisecond)
			require.Zero(t, s.getDispatcher().GetStats().ConnectedWorkers)
		}
	})
}

// dialSeat sends status with key, and returns the seat's answer.
func dialSeat(t *testing.T, s *seat, key ed25519.PrivateKey, status seatlink.Message) (*transport.Conn, seatlink.Message) {
	conn, err := transport.Dial(t.Context(), workertest.GetNetwork(t), s.address, dispatch.Protocol, key, consortium.Manifest.Owners[s.owner].SeatTLSKey)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	conn.EnableKeepalive(seatlink.KeepaliveInterval, 0)
	seatlink.Send(conn, status, 0)
	answer, err := seatlink.ReceiveFromSeat(conn)
	require.NoError(t, err)
	return conn, answer
}

func TestRefusalNamesItsCause(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 2)
		enrolledKey, valid := c.workers[0].Config.Key, &seatlink.Status{Address: "127.0.0.1:9", Slots: 1, KernelRevision: kernel.Revision}
		for _, test := range []struct {
			key     ed25519.PrivateKey
			message seatlink.Message
			reason  string
		}{
			{nil, valid, "not enrolled"},
			{deviceKey, valid, "not enrolled"},
			{c.workers[1].Config.Key, valid, "not enrolled"},
			{enrolledKey, &seatlink.Status{Address: "[::1]:9", Slots: 1}, "networks"},
			{enrolledKey, &seatlink.Status{Address: valid.Address}, "slots"},
			{enrolledKey, &seatlink.Status{Address: valid.Address, Slots: 1, KernelRevision: 1}, "worker 0 has kernel revision 1"},
			{enrolledKey, &seatlink.Status{Address: valid.Address, Slots: 1, KernelRevision: kernel.Revision + 1}, "must run the same release"},
			{enrolledKey, &seatlink.Report{Kind: seatlink.ReportDecline}, "first message"},
		} {
			_, answer := dialSeat(t, c.seats[0], test.key, test.message)
			require.IsType(t, new(seatlink.Refusal), answer)
			require.Contains(t, answer.(*seatlink.Refusal).Reason, test.reason)
		}
	})
}

func TestWorkerOfTheFirstReleaseGetsARefusal(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 1)
		seatKey := consortium.Manifest.Owners[0].SeatTLSKey
		conn, err := transport.Dial(t.Context(), workertest.GetNetwork(t), c.seats[0].address, "tallyport-worker/1", c.workers[0].Config.Key, seatKey)
		require.NoError(t, err)
		defer conn.Close()
		seatlink.Send(conn, &seatlink.Status{Address: "127.0.0.1:9", Slots: 1}, 0)
		answer, err := seatlink.ReceiveFromSeat(conn)
		require.NoError(t, err)
		require.IsType(t, new(seatlink.Refusal), answer)
		require.Contains(t, answer.(*seatlink.Refusal).Reason, "the worker has rules version 1")
	})
}

func TestWorkerReportsOnceAndOnlyOnItsTasks(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 3, replaceRunner(runUntilCanceled))
		requestDigest := c.submitJob(1000)
		s, w := c.seats[2], c.workers[2]
		s.update(func(s *seat) { s.frozen = true })
		w.Kill()
		conn, answer := dialSeat(t, s, w.Config.Key, &seatlink.Status{Address: w.Address, Slots: 4, KernelRevision: kernel.Revision})
		require.Equal(t, requestDigest, answer.(*seatlink.Update).Tasks[0].RequestDigest)
		first := record.Vote{RequestDigest: requestDigest, Worker: w.Worker, Output: []byte("first")}
		for _, report := range []seatlink.Report{
			signReport(w.Config.Key, record.Vote{RequestDigest: record.Digest{1}, Worker: w.Worker}),
			{Kind: seatlink.ReportInput, RequestDigest: requestDigest},
			{Kind: seatlink.ReportInput, RequestDigest: requestDigest, InputState: payload.InputPresent},
			signReport(w.Config.Key, first),
			signReport(w.Config.Key, record.Vote{RequestDigest: requestDigest, Worker: w.Worker, Output: []byte("second")}),
			{Kind: seatlink.ReportDecline, RequestDigest: requestDigest},
		} {
			seatlink.Send(conn, &report, 0)
		}
		workertest.WaitUntil(t, "reports are dropped", func() bool { return s.getDispatcher().GetStats().DroppedReports == 4 })
		s.update(func(s *seat) {
			require.Equal(t, []payload.Vote{payload.SignVote(consortium.Manifest.ID(), w.Config.Key, first)}, s.votes)
		})
		seatlink.Send(conn, &seatlink.Report{Kind: seatlink.ReportOutput, RequestDigest: requestDigest}, 0)
		workertest.WaitUntil(t, "an invalid signature closes the link", func() bool { return s.getDispatcher().GetStats().ConnectedWorkers == 0 })
		require.EqualValues(t, 4, s.getDispatcher().GetStats().DroppedReports)
	})
}

func TestWorkersConnectToEachOtherBeforeAnyJob(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, record.OwnerCount)
		for _, w := range c.workers {
			c.waitUntil("a worker has both connections to each other", func() bool { return w.GetStats().Connections == 2*(record.OwnerCount-1) })
		}
	})
}

func TestSecondWorkerWithOneKeyIsRefusedUntilTheFirstStops(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 3)
		first, dispatcher := c.workers[0], c.seats[0].getDispatcher()
		_, answer := dialSeat(t, c.seats[0], first.Config.Key, &workerStatus)
		require.Contains(t, answer.(*seatlink.Refusal).Reason, "another running worker has the same key: w0")

		second := workertest.NewWorker(t, consortium.Manifest, first.Worker, c.seats[0].address)
		second.Start(t)
		workertest.WaitUntil(t, "second worker has dialed again", func() bool { return dispatcher.GetStats().RefusedConnections > 3 })
		c.requireCertified(c.submitJob(100_000))
		require.EqualValues(t, 1, dispatcher.GetStats().Connections)
		require.False(t, second.GetStats().Ready)
		first.Kill()
		workertest.WaitUntil(t, "second worker has taken over", func() bool { return second.GetStats().Ready })
	})
}
