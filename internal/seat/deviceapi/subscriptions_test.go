package deviceapi_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

const ownerSubscriptionLimit = 1 << 17

// sendCopies sends query under the tags from 0 to count-1. count is a multiple of a full batch.
func (s stream) sendCopies(query deviceprotocol.Query, count int) {
	batch := slices.Repeat([]deviceprotocol.Query{query}, deviceprotocol.MaxBatchQueries)
	for firstTag := 0; firstTag < count; firstTag += len(batch) {
		for index := range batch {
			batch[index].Tag = uint32(firstTag + index)
		}
		s.sendQueries(batch...)
	}
	synctest.Wait()
}

func TestReplayedRequestsTakeNoSubscriptionsOfTheirOwner(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		submission := f.buildSubmission(nil, "")
		f.Seats[0].SetFaults(deviceapitest.Faults{Verdict: intake.Verdict{Code: intake.Pending}})
		f.openStream().sendCopies(submission, ownerSubscriptionLimit)
		f.Seats[0].SetFaults(deviceapitest.Faults{})
		f.openStream().sendCopies(f.buildCollection(f.device, 0, submission.Request.JobID), 2048)
		f.requireSubscriptionCount(ownerSubscriptionLimit + 2048)
	})
}

func TestReplayedRequestsTakeNoLookupTimeOfTheirOwner(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device, replayed := f.openStream(), f.buildSubmission(nil, "")
		resent := f.buildSubmission(replayed.Request, "")
		device.sendQueries(replayed, resent)
		device.requireKinds(deviceprotocol.AnswerAck, deviceprotocol.AnswerAck)
		f.Seats[0].SetFaults(deviceapitest.Faults{LookupDelay: 90 * time.Millisecond})
		for rival := f.openStream(); f.Seats[0].API.GetStats().Refusals == 0; synctest.Wait() {
			rival.sendQueries(replayed)
			_, err := rival.Receive()
			require.NoError(t, err)
		}
		collection := f.buildCollection(f.device, 0, replayed.Request.JobID)
		device.sendQueries(resent, collection)
		// The two lookups run concurrently, so their answers have no order.
		kindsByTag := map[uint32][]deviceprotocol.AnswerKind{}
		for _, answer := range device.receiveAnswers(2) {
			kindsByTag[answer.Tag] = append(kindsByTag[answer.Tag], answer.Kind)
		}
		require.Equal(t, map[uint32][]deviceprotocol.AnswerKind{resent.Tag: {deviceprotocol.AnswerAck}, collection.Tag: {deviceprotocol.AnswerFullAck}}, kindsByTag)
	})
}

func TestConcurrentSlowLookupsLeaveABoundedDebt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.submit(f.buildSubmission(nil, ""))
		require.NoError(t, err)
		token, request := f.formatToken(f.device, 0), &devicev1.GetJobRequest{JobId: "owner0/camera/1"}
		f.Seats[0].SetFaults(deviceapitest.Faults{LookupDelay: 2 * time.Second})
		var readers sync.WaitGroup
		for range 200 {
			readers.Go(func() { _, _ = f.rpc.GetJob(f.newContext(token), request) })
		}
		readers.Wait()
		f.Seats[0].SetFaults(deviceapitest.Faults{})
		time.Sleep(3 * time.Second)
		_, err = f.rpc.GetJob(f.newContext(token), request)
		require.NoError(t, err)
	})
}

func TestOneKeyBlocksNoOtherAndLosesItsSubscriptionsWhenRevoked(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		stolen, stolenStream := f.enroll(0, record.RoleDevice, "stolen"), f.openStream()
		stolenStream.sendCopies(f.buildCollection(stolen, 0, record.JobID{Device: record.DeviceID{Name: "stolen"}, Sequence: 1}), ownerSubscriptionLimit+256)
		stolenStream.requireKinds(slices.Repeat([]deviceprotocol.AnswerKind{deviceprotocol.AnswerRefused}, 256)...)

		device, submission := f.openStream(), f.buildSubmission(nil, "")
		device.sendQueries(submission)
		device.requireKinds(deviceprotocol.AnswerAck)
		device.sendQueries(f.buildCollection(f.device, 0, submission.Request.JobID))
		device.requireKinds(deviceprotocol.AnswerFullAck)

		f.Log.SetKey(stolen.principal, record.PublicKey{})
		stolenStream.requireKinds(slices.Repeat([]deviceprotocol.AnswerKind{deviceprotocol.AnswerUnauthorized}, ownerSubscriptionLimit)...)
		f.requireSubscriptionCount(2)
	})
}

func TestRevocationEndsALongPoll(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.submit(f.buildSubmission(nil, ""))
		require.NoError(t, err)
		startTime := time.Now()
		time.AfterFunc(time.Second, func() { f.Log.SetKey(f.device.principal, record.PublicKey{}) })
		_, err = f.rpc.GetJob(f.newContext(f.formatToken(f.device, 0)), &devicev1.GetJobRequest{JobId: "owner0/camera/1", WaitMs: 30_000})
		require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}

func TestSubscriptionsGetTheRecordsOfSkippedHeights(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		acked, unacked, first := f.openStream(), f.openStream(), f.buildSubmission(nil, "")
		second := f.buildSubmission(first.Request, "")
		acked.sendQueries(first)
		acked.requireKinds(deviceprotocol.AnswerAck)
		f.Log.AddReplica(first.Request.JobID, 5, record.ReasonOverdue)
		acked.requireKinds(deviceprotocol.AnswerExtension)
		unacked.sendQueries(f.buildCollection(f.device, 0, second.Request.JobID))
		f.openStream().sendQueries(f.buildCollection(f.device, 0, record.JobID{Device: first.Request.JobID.Device, Sequence: 3}))

		f.Seats[0].SetFaults(deviceapitest.Faults{SkipsEntries: true})
		_, _ = f.submit(second) // The log takes it, and the ack is skipped.
		f.Log.AddReplica(first.Request.JobID, 6, record.ReasonOverdue)
		f.uploadInput(first.Request)
		f.uploadInput(second.Request)
		time.Sleep(time.Second)
		f.Seats[0].SetFaults(deviceapitest.Faults{})
		f.enroll(1, record.RoleDevice, "other")

		f.requireSubscriptionCount(1)
		acked.requireKinds(deviceprotocol.AnswerExtension, deviceprotocol.AnswerOutcome)
		unacked.requireKinds(deviceprotocol.AnswerFullAck, deviceprotocol.AnswerOutcome)
	})
}

func TestSubscriptionWaitsForTheBackfillUntilATimeout(t *testing.T) {
	for backfillDuration, expected := range map[time.Duration]deviceprotocol.AnswerKind{5 * time.Second: deviceprotocol.AnswerOutcome, time.Minute: deviceprotocol.AnswerUnknown} {
		t.Run(backfillDuration.String(), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				opened, submission := f.openStream(), f.buildSubmission(nil, "")
				opened.sendQueries(submission)
				opened.requireKinds(deviceprotocol.AnswerAck)
				f.Seats[0].SetFaults(deviceapitest.Faults{SkipsEntries: true})
				f.uploadInput(submission.Request)
				time.Sleep(time.Second)
				f.Seats[0].SetFaults(deviceapitest.Faults{HasGap: true})
				f.enroll(1, record.RoleDevice, "other")
				time.Sleep(backfillDuration)
				f.Seats[0].SetFaults(deviceapitest.Faults{})
				time.Sleep(time.Second)
				f.requireSubscriptionCount(0)
				opened.requireKinds(expected)
			})
		})
	}
}

func TestSubscriptionToAPrunedJobEnds(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		opened, submission := f.openStream(), f.buildSubmission(nil, "")
		opened.sendQueries(submission)
		opened.requireKinds(deviceprotocol.AnswerAck)
		f.Log.Prune()
		for _, awaitsFinality := range []bool{false, true} {
			if awaitsFinality {
				f.Enroll(1, record.RoleDevice, "other")
			}
			opened.sendQueries(submission, f.buildCollection(f.device, 0, submission.Request.JobID))
			time.Sleep(time.Second)
			f.requireSubscriptionCount(0)
			opened.requireKinds(deviceprotocol.AnswerArchived, deviceprotocol.AnswerArchived)
		}
	})
}

func TestLongPollHasOneDeadline(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		startTime := time.Now()
		time.AfterFunc(25*time.Second, func() { _, _ = f.submit(f.buildSubmission(nil, "")) })
		_, err := f.rpc.GetJob(f.newContext(f.formatToken(f.device, 0)), &devicev1.GetJobRequest{JobId: "owner0/camera/1", WaitMs: 30_000})
		require.NoError(t, err)
		require.Equal(t, 30*time.Second, time.Since(startTime))
	})
}

func TestRevokedKeyLeavesItsOwnersCountWithoutReadingItsAnswers(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		id := f.buildSubmission(nil, "").Request.JobID
		f.openStream().sendCopies(f.buildCollection(f.device, 0, id), 256)
		for name, key := range map[string]record.PublicKey{"revoked": {}, "replaced": record.GetPublicKey(f.device.key)} {
			stolen := f.enroll(0, record.RoleDevice, name)
			f.openStream().sendCopies(f.buildCollection(stolen, 0, id), 8192)
			f.Log.SetKey(stolen.principal, key)
			f.enroll(0, record.RoleDevice, f.device.principal.Name) // Its key stays the same.
			f.requireSubscriptionCount(256)
		}
	})
}
