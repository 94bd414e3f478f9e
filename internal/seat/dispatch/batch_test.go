package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

// commitRelayed commits submission in a batch of the first worker of its owner, and returns the request digest.
func (f *manualSeat) commitRelayed(submission payload.Submission) record.Digest {
	relay := record.WorkerID{Owner: submission.Request.JobID.Device.Owner}
	batch := payload.RelayBatch{
		Relay: relay, Key: record.GetPublicKey(testconsortium.DeriveKey(fmt.Sprint(relay))), ExpiryMs: 2000, Submissions: []payload.Submission{submission},
	}
	f.update(func(s *seat) { s.entries.RelayBatches = []payload.RelayBatch{batch} })
	f.cluster.commitBlocks()
	return consortium.Manifest.ID().Hash(&submission.Request)
}

func (f *manualSeat) commitVotes(requestDigest record.Digest) {
	for owner := range record.Owner(record.VoteQuorum) {
		worker := record.WorkerID{Owner: owner}
		vote := payload.SignVote(consortium.Manifest.ID(), testconsortium.DeriveKey(fmt.Sprint(worker)), record.Vote{RequestDigest: requestDigest, Worker: worker})
		f.QueueReports([]payload.Vote{vote}, nil, nil)
	}
	f.cluster.commitBlocks()
}

func TestBoundRunsGetTheirConfirmationsAndEndsInOneFrame(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		f, submissions, startTime := newManualSeat(t), newSubmissions(1, 2), time.Now()
		first, second := f.commitRelayed(submissions[0]), f.commitRelayed(submissions[1])
		f.commitVotes(first)
		update := f.receiveUpdate()
		require.Equal(t, seatlink.BatchDelay, time.Since(startTime))
		expected := seatlink.Confirmation{RequestDigest: first, Relay: record.WorkerID{Owner: 1}, Replicas: [3]record.WorkerID(submissions[0].Proposal.Replicas)}
		require.Len(t, update.Confirmations, 2)
		require.Equal(t, expected, update.Confirmations[0])
		require.Empty(t, update.Tasks)
		require.Equal(t, []record.Digest{first}, update.Ended)

		f.sendReports(second, seatlink.ReportOutput)
		require.EqualValues(t, 1, f.countReports(), "a vote reaches the log without the relay")
	})
}

func TestConfirmedTaskIsSentOnceOnRequest(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		f, submissions := newManualSeat(t), newSubmissions(1, 2)
		submissions[1].Request.InputBytes = 100_000
		ended, open := f.commitRelayed(submissions[0]), f.commitRelayed(submissions[1])
		f.commitVotes(ended)
		f.receiveUpdate()
		seatlink.Send(f.conn, &seatlink.TaskRequest{RequestDigests: []record.Digest{ended, open, open, {1}}}, 0)
		tasks := f.receiveUpdate().Tasks
		require.Len(t, tasks, 1)
		require.Equal(t, []any{open, true, true, record.GetPublicKey(deviceKey)}, []any{tasks[0].RequestDigest, tasks[0].Runs, tasks[0].Assigned, *tasks[0].DeviceKey})
	})
}

func TestTaskThatARunWaitsForIsSentAtOnce(t *testing.T) {
	for name, commit := range map[string]func(*manualSeat, payload.Submission){
		"submitted at a seat": func(f *manualSeat, submission payload.Submission) { f.commitSubmissions(1, submission) },
		"repaired": func(f *manualSeat, submission payload.Submission) {
			submission.Proposal.Replicas[2].Index = 9
			f.commitRelayed(submission)
		},
		"extended": func(f *manualSeat, submission payload.Submission) {
			decline := payload.Decline{RequestDigest: f.commitRelayed(submission), Worker: record.WorkerID{Owner: 2}}
			f.cluster.seats[2].QueueReports(nil, []payload.Decline{decline}, nil)
			f.cluster.commitBlocks()
		},
	} {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) {
			f, startTime := newManualSeat(t), time.Now()
			commit(f, newSubmissions(1, 1)[0])
			require.Len(t, f.receiveUpdate().Tasks, 1)
			require.Zero(t, time.Since(startTime))
		})
	}
}
