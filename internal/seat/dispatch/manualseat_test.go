package dispatch_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/seat/dispatch"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

var workerStatus = seatlink.Status{Address: "127.0.0.1:9", Slots: 32, KernelRevision: kernel.Revision}

// manualSeat is seat 0 of four owners with two workers each. The test acts as that seat's first
// worker, and causes each commit and each tick.
type manualSeat struct {
	*seat
	t    *testing.T
	conn *transport.Conn
}

func newManualSeat(t *testing.T) *manualSeat {
	c := newCluster(t)
	for owner := range record.Owner(4) {
		s := &seat{cluster: c, owner: owner}
		s.dispatcher = dispatch.New(dispatch.Config{Manifest: consortium.Manifest, Owner: owner, Backend: s})
		s.enrollKey(record.RoleDevice, deviceID.Name, record.GetPublicKey(deviceKey))
		for index := range uint16(2) {
			id := record.WorkerID{Owner: owner, Index: index}
			key := record.GetPublicKey(testconsortium.DeriveKey(fmt.Sprint(id)))
			s.enrollKey(record.RoleWorker, fmt.Sprint("w", index), key)
			s.QueueWorkerStatus(payload.WorkerStatus{Worker: id, Address: workerStatus.Address, Slots: workerStatus.Slots, State: payload.WorkerUp, Key: key})
		}
		c.seats = append(c.seats, s)
	}
	c.commitBlocks()
	f, server := &manualSeat{seat: c.seats[0], t: t}, transport.NewServer(consortium.TLSKeys[0])
	server.Handle(dispatch.Protocol, f.dispatcher.ServeConn)
	f.address = workertest.Serve(t, server)
	f.dispatcher.Resync()
	f.connectWorker()
	return f
}

// connectWorker returns the snapshot.
func (f *manualSeat) connectWorker() *seatlink.Update {
	conn, answer := dialSeat(f.t, f.seat, testconsortium.DeriveKey(fmt.Sprint(record.WorkerID{})), &workerStatus)
	f.conn = conn
	return answer.(*seatlink.Update)
}

func (f *manualSeat) receiveUpdate() *seatlink.Update {
	require.NoError(f.t, f.conn.SetReadDeadline(time.Now().Add(workertest.Timeout)))
	message, err := seatlink.ReceiveFromSeat(f.conn)
	require.NoError(f.t, err)
	return message.(*seatlink.Update)
}

// sendReports returns once the seat has handled one report of each of kinds.
func (f *manualSeat) sendReports(requestDigest record.Digest, kinds ...seatlink.ReportKind) {
	droppedCount := f.dispatcher.GetStats().DroppedReports
	for _, kind := range kinds {
		report := signReport(testconsortium.DeriveKey(fmt.Sprint(record.WorkerID{})), record.Vote{RequestDigest: requestDigest})
		report.Kind = kind
		seatlink.Send(f.conn, &report, 0)
	}
	seatlink.Send(f.conn, &seatlink.Report{Kind: seatlink.ReportDecline}, 0)
	workertest.WaitUntil(f.t, "report on no task is dropped", func() bool { return f.dispatcher.GetStats().DroppedReports > droppedCount })
}

func (f *manualSeat) countReports() uint64 {
	stats := f.dispatcher.GetStats()
	return stats.Votes + stats.Declines + stats.InputReports
}

// newSubmissions returns the first count requests of deviceOwner's device, for the first workers of owners 0 to 2.
func newSubmissions(deviceOwner record.Owner, count int) (submissions []payload.Submission) {
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Owner: deviceOwner, Name: deviceID.Name}}, Kernel: "damage-check", KernelVersion: 1, CostMs: 50}
	for range count {
		request.JobID.Sequence++
		submission := payload.Submission{SignedRequest: record.SignedRequest{Request: request}, DeviceKey: record.GetPublicKey(deviceKey)}
		submission.Proposal.Replicas = []record.WorkerID{{Owner: 0}, {Owner: 1}, {Owner: 2}}
		submissions, request.PreviousDigest = append(submissions, submission), consortium.Manifest.ID().Hash(&request)
	}
	return submissions
}

func (f *manualSeat) commitSubmissions(author record.Owner, submissions ...payload.Submission) {
	f.cluster.seats[author].update(func(s *seat) { s.entries.Submissions = submissions })
	f.cluster.commitBlocks()
}

func TestReportsBeforeTheAssignmentAreDropped(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		f, submission := newManualSeat(t), newSubmissions(0, 1)[0]
		requestDigest := consortium.Manifest.ID().Hash(&submission.Request)
		f.sendReports(requestDigest, seatlink.ReportInput, seatlink.ReportDecline, seatlink.ReportOutput)
		synctest.Wait()
		require.Zero(t, f.countReports())
		f.commitSubmissions(0, submission)
		require.Equal(t, requestDigest, f.receiveUpdate().Tasks[0].RequestDigest)
		f.sendReports(requestDigest, seatlink.ReportOutput)
		require.EqualValues(t, 1, f.countReports())
	})
}
