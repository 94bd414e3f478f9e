package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/dispatch"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

// creditTaskCount is the number of early tasks that a full credit pays for in a small fleet.
const creditTaskCount = 8

var workerStatus = seatlink.Status{Address: "127.0.0.1:9", Slots: 32, KernelRevision: kernel.Revision}

// earlyFixture is seat 0 of four owners with two workers each. The test acts as that seat's first
// worker, and causes each commit and each tick.
type earlyFixture struct {
	*seat
	t    *testing.T
	conn *transport.Conn
}

func newEarlyFixture(t *testing.T) *earlyFixture {
	c := newCluster(t)
	for owner := range record.Owner(4) {
		s := &seat{cluster: c, owner: owner}
		s.dispatcher = dispatch.New(dispatch.Config{Manifest: consortium.Manifest, Owner: owner, Backend: s})
		s.enrollKey(record.RoleDevice, deviceID.Name, record.GetPublicKey(deviceKey))
		for index := range uint16(2) {
			id := record.WorkerID{Owner: owner, Index: index}
			s.enrollKey(record.RoleWorker, fmt.Sprint("w", index), record.GetPublicKey(testconsortium.DeriveKey(fmt.Sprint(id))))
			s.QueueWorkerStatus(payload.WorkerStatus{Worker: id, Address: workerStatus.Address, Slots: workerStatus.Slots, State: payload.WorkerUp})
		}
		c.seats = append(c.seats, s)
	}
	c.commitBlocks()
	f, server := &earlyFixture{seat: c.seats[0], t: t}, transport.NewServer(consortium.TLSKeys[0])
	server.Handle(dispatch.Protocol, f.dispatcher.ServeConn)
	f.address = workertest.Serve(t, server)
	f.dispatcher.Resync()
	f.connectWorker()
	return f
}

// connectWorker returns the snapshot.
func (f *earlyFixture) connectWorker() *seatlink.Update {
	conn, answer := dialSeat(f.t, f.seat, testconsortium.DeriveKey(fmt.Sprint(record.WorkerID{})), &workerStatus)
	f.conn = conn
	return answer.(*seatlink.Update)
}

func (f *earlyFixture) receiveUpdate() *seatlink.Update {
	require.NoError(f.t, f.conn.SetReadDeadline(time.Now().Add(workertest.Timeout)))
	message, err := seatlink.ReceiveFromSeat(f.conn)
	require.NoError(f.t, err)
	return message.(*seatlink.Update)
}

// sendReports returns once the seat has handled one report of each of kinds.
func (f *earlyFixture) sendReports(requestDigest record.Digest, kinds ...seatlink.ReportKind) {
	droppedCount := f.dispatcher.GetStats().DroppedReports
	for _, kind := range kinds {
		report := signReport(testconsortium.DeriveKey(fmt.Sprint(record.WorkerID{})), record.Vote{RequestDigest: requestDigest})
		report.Kind = kind
		seatlink.Send(f.conn, &report, 0)
	}
	seatlink.Send(f.conn, &seatlink.Report{Kind: seatlink.ReportDecline}, 0)
	workertest.WaitUntil(f.t, "report on no task is dropped", func() bool { return f.dispatcher.GetStats().DroppedReports > droppedCount })
}

func (f *earlyFixture) countReports() uint64 {
	stats := f.dispatcher.GetStats()
	return stats.Votes + stats.Declines + stats.InputReports
}

// newSubmissions returns the first count requests of deviceOwner's device, for the first workers of owners 0 to 2.
func newSubmissions(deviceOwner record.Owner, count int) (submissions []payload.Submission) {
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Owner: deviceOwner, Name: deviceID.Name}}, Kernel: "damage-check", KernelVersion: 1, CostMs: 50}
	for range count {
		request.JobID.Sequence++
		submission := payload.Submission{SignedRequest: record.SignedRequest{Request: request}, DeviceKey: record.GetPublicKey(deviceKey), HeadStartMs: 20}
		submission.Proposal.Replicas = []record.WorkerID{{Owner: 0}, {Owner: 1}, {Owner: 2}}
		submissions, request.PreviousDigest = append(submissions, submission), consortium.Manifest.ID().Hash(&request)
	}
	return submissions
}

func (f *earlyFixture) startEarly(author record.Owner, submissions ...payload.Submission) []*scheduler.Job {
	return f.dispatcher.StartEarly(author, payload.NewVerified(consortium.Manifest, author, &payload.Payload{Submissions: submissions}, nil))
}

// startTask returns the early task that the worker gets for a submission in a block of seat 0.
func (f *earlyFixture) startTask(submission payload.Submission) seatlink.Task {
	require.Len(f.t, f.startEarly(0, submission), 1)
	return f.receiveUpdate().Tasks[0]
}

func (f *earlyFixture) commitSubmissions(author record.Owner, submissions ...payload.Submission) {
	f.cluster.seats[author].update(func(s *seat) { s.entries.Submissions = submissions })
	f.cluster.commitBlocks()
}

func (f *earlyFixture) stopFirstWorker(owner record.Owner) {
	f.cluster.seats[owner].QueueWorkerStatus(payload.WorkerStatus{Worker: record.WorkerID{Owner: owner}})
	f.cluster.commitBlocks()
}

func TestEarlyTaskIsSentOnceAndItsReportsWaitForTheAssignment(t *testing.T) {
	for name, kind := range map[string]seatlink.ReportKind{"output": seatlink.ReportOutput, "decline": seatlink.ReportDecline, "input": seatlink.ReportInput} {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) {
			f, submission := newEarlyFixture(t), newSubmissions(0, 1)[0]
			task := f.startTask(submission)
			require.True(t, task.Runs)
			require.Empty(t, f.startEarly(0, submission), "the request is in a second block")
			f.sendReports(task.RequestDigest, kind)
			require.Zero(t, f.countReports())

			updateCount := f.dispatcher.GetStats().Updates
			f.commitSubmissions(0, submission)
			require.Equal(t, task.Replicas, f.cluster.acks[task.RequestDigest].Replicas)
			require.EqualValues(t, 1, f.countReports())
			require.Equal(t, updateCount, f.dispatcher.GetStats().Updates)
			require.Empty(t, f.startEarly(0, submission), "the sequence is logged")
		})
	}
}

func TestRepairOfAnotherReplicaUpdatesEarlyTask(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		f, submission := newEarlyFixture(t), newSubmissions(0, 1)[0]
		task := f.startTask(submission)
		f.sendReports(task.RequestDigest, seatlink.ReportOutput)
		f.stopFirstWorker(2)
		f.commitSubmissions(0, submission)
		update := f.receiveUpdate()
		require.Empty(t, update.Ended)
		require.Equal(t, record.WorkerID{Owner: 2, Index: 1}, update.Tasks[0].Replicas[2].Worker)
		f.sendReports(task.RequestDigest, seatlink.ReportOutput)
		require.EqualValues(t, 1, f.countReports())
	})
}

func TestUnassignedEarlyTaskIsCanceled(t *testing.T) {
	submissions := newSubmissions(0, 2)
	for name, decide := range map[string]func(*earlyFixture){
		"repaired": func(f *earlyFixture) {
			f.stopFirstWorker(0)
			f.commitSubmissions(0, submissions...)
		},
		"skipped": func(f *earlyFixture) {
			f.commitSubmissions(1, submissions[1])
			require.Zero(f.t, f.dispatcher.GetStats().CanceledEarlyTasks, "the skip is of another seat's copy")
			f.commitSubmissions(0, submissions[1])
		},
		"never delivered": func(f *earlyFixture) {
			var age time.Duration
			for interval := time.Duration(0); f.dispatcher.GetStats().CanceledEarlyTasks == 0 && age < time.Minute; interval = f.dispatcher.AdvanceTick() {
				age += interval
			}
			require.Equal(f.t, scheduler.EarlyStartTimeoutMs*time.Millisecond, age)
		},
	} {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) {
			f := newEarlyFixture(t)
			for range 100 {
				f.dispatcher.AdvanceTick() // Until the seat is idle.
			}
			task := f.startTask(submissions[1])
			f.sendReports(task.RequestDigest, seatlink.ReportOutput)
			decide(f)
			require.EqualValues(t, 1, f.dispatcher.GetStats().CanceledEarlyTasks)
			require.Equal(t, []record.Digest{task.RequestDigest}, f.receiveUpdate().Ended)
			f.sendReports(task.RequestDigest, seatlink.ReportOutput)
			require.Zero(t, f.countReports())
		})
	}
}

var snapshotCauses = map[string]func(*earlyFixture) *seatlink.Update{
	"reconnect": (*earlyFixture).connectWorker,
	"resync": func(f *earlyFixture) *seatlink.Update {
		f.dispatcher.Resync()
		return f.receiveUpdate()
	},
}

func TestSnapshotKeepsEarlyTaskAndItsReports(t *testing.T) {
	for name, getSnapshot := range snapshotCauses {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) {
			f, submission := newEarlyFixture(t), newSubmissions(0, 1)[0]
			task := f.startTask(submission)
			f.sendReports(task.RequestDigest, seatlink.ReportInput)
			snapshot := getSnapshot(f)
			require.True(t, snapshot.Snapshot)
			task.Assigned = false
			require.Equal(t, []seatlink.Task{task}, snapshot.Tasks)
			f.sendReports(task.RequestDigest, seatlink.ReportOutput)
			require.Zero(t, f.countReports())
			f.commitSubmissions(0, submission)
			require.EqualValues(t, 2, f.countReports())
			require.Zero(t, f.dispatcher.GetStats().CanceledEarlyTasks)
		})
	}
}

func TestEarlyTaskThatASnapshotShowsAssignedDoesNotTimeOut(t *testing.T) {
	for name, getSnapshot := range snapshotCauses {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) {
			f, submission := newEarlyFixture(t), newSubmissions(0, 1)[0]
			task := f.startTask(submission)
			// The seat skips this commit, as when it installs a peer's snapshot.
			f.cluster.mutex.Lock()
			entries := payload.NewVerified(consortium.Manifest, 0, &payload.Payload{Submissions: []payload.Submission{submission}}, nil)
			f.cluster.scheduler.Apply(scheduler.Commit{Height: f.cluster.height, ClockMs: 1000, Blocks: []scheduler.Block{{Payload: entries}}})
			f.cluster.mutex.Unlock()
			require.Len(t, getSnapshot(f).Tasks, 1)
			for range 10 {
				f.dispatcher.AdvanceTick()
			}
			f.sendReports(task.RequestDigest, seatlink.ReportOutput)
			require.EqualValues(t, 1, f.countReports())
		})
	}
}

func TestOneWorkerGetsFewUnconfirmedTasksOfARival(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		const workerTaskCount = 6
		f, submissions := newEarlyFixture(t), newSubmissions(1, 100)
		require.Len(t, f.startEarly(1, submissions...), workerTaskCount)
		require.Len(t, f.startEarly(2, newSubmissions(2, 100)...), workerTaskCount)
		require.Len(t, f.startEarly(0, newSubmissions(0, 100)...), 2*int(workerStatus.Slots), "the own seat is limited only by its slots")
		f.connectWorker()
		require.Empty(t, f.startEarly(1, submissions...), "the tasks outlast the link")
		f.commitSubmissions(1, submissions[:2]...)
		require.Len(t, f.startEarly(1, submissions...), 2)
	})
}

func TestTimeoutSuspendsAnAuthorUntilTheLogAssignsItsRequest(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		f, submissions := newEarlyFixture(t), newSubmissions(1, 3)
		require.Len(t, f.startEarly(1, submissions[0]), 1)
		for range 100 {
			f.dispatcher.AdvanceTick()
		}
		require.Empty(t, f.startEarly(1, submissions[1]))
		require.Len(t, f.startEarly(2, newSubmissions(2, 1)...), 1)
		f.commitSubmissions(2, submissions[0])
		require.Empty(t, f.startEarly(1, submissions[1]), "another seat logged the request")
		f.commitSubmissions(1, submissions[1])
		require.Len(t, f.startEarly(1, submissions[2]), 1)
	})
}

// spreadSubmissions proposes the two workers of owner 0 in turn.
func spreadSubmissions(submissions []payload.Submission) []payload.Submission {
	for index := range submissions {
		submissions[index].Proposal.Replicas[0].Index = uint16(index % 2)
	}
	return submissions
}

func TestCreditBoundsEachAuthorsUnconfirmedTasks(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		f, submissions := newEarlyFixture(t), spreadSubmissions(newSubmissions(1, 100))
		dialSeat(t, f.seat, testconsortium.DeriveKey(fmt.Sprint(record.WorkerID{Index: 1})), &workerStatus)
		require.Empty(t, f.startEarly(2, submissions...), "the device is another owner's")
		require.Len(t, f.startEarly(1, submissions...), creditTaskCount)
		f.dispatcher.AdvanceTick()
		require.Empty(t, f.startEarly(1, submissions...), "open tasks hold their credit")
		require.Len(t, f.startEarly(2, spreadSubmissions(newSubmissions(2, 100))...), creditTaskCount)

		f.commitSubmissions(1, submissions[:creditTaskCount]...)
		require.Len(t, f.startEarly(1, submissions...), creditTaskCount, "confirmed tasks return their credit")

		// Without its predecessors, each of these requests is skipped.
		skipped := submissions[creditTaskCount+1:]
		f.commitSubmissions(1, skipped...)
		require.Empty(t, f.startEarly(1, skipped...), "canceled tasks do not")
		for range 3 {
			f.dispatcher.AdvanceTick()
			require.Len(t, f.startEarly(1, skipped...), 1)
			f.commitSubmissions(1, skipped...)
		}
		for range 3 * creditTaskCount {
			f.dispatcher.AdvanceTick()
		}
		f.commitSubmissions(1, submissions[creditTaskCount]) // Its task has timed out, which suspended the author.
		require.Len(t, f.startEarly(1, skipped...), creditTaskCount)
	})
}
