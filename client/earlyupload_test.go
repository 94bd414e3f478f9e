package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

func (f *fixture) announceRelay(id record.JobID, relay record.Endpoint) {
	f.Seats[0].AnnounceRelay(id, relay)
	synctest.Wait()
}

// Each case acts between the submission and the ack, which names the worker of owner 0.
func TestEarlyUploadIsRepeatedUnlessTheAckConfirmsIt(t *testing.T) {
	for name, test := range map[string]struct {
		act func(f *fixture, id record.JobID, relay record.Endpoint)
		// expectedEarlyCount uploads start before the ack, and expectedCount in all.
		expectedEarlyCount, expectedCount uint64
	}{
		"confirmed": {func(f *fixture, id record.JobID, relay record.Endpoint) {
			f.announceRelay(id, relay)
			f.announceRelay(id, relay)
		}, 1, 1},
		"confirmed while in progress": {func(f *fixture, id record.JobID, relay record.Endpoint) {
			f.Network.SetLink(relay.Address, deviceapitest.Link{Delay: deviceapitest.CommitDelay})
			f.announceRelay(id, relay)
		}, 1, 1},
		"another relay": {func(f *fixture, id record.JobID, _ record.Endpoint) {
			f.announceRelay(id, f.Workers[6].Endpoint)
		}, 1, 2},
		"resent": {func(f *fixture, id record.JobID, relay record.Endpoint) {
			f.announceRelay(id, relay)
			refusal := intake.Verdict{Code: intake.Refused, RetryAfter: 50 * time.Millisecond}
			f.applyScenario(seatScenario{faults: faults{Verdict: refusal}}, 1, 2, 3, 4, 5, 6)
			f.Seats[0].API.Notify(id, refusal)
			time.Sleep(200 * time.Millisecond)
			require.EqualValues(f.t, 2, f.Seats[0].EarlyRequestCount.Load())
		}, 1, 2},
		"expired": {func(f *fixture, id record.JobID, relay record.Endpoint) {
			f.announceRelay(id, relay)
			time.Sleep(400 * time.Millisecond)
			require.EqualValues(f.t, 1, f.Seats[0].EarlyRequestCount.Load())
		}, 1, 2},
		"failed": {func(f *fixture, id record.JobID, relay record.Endpoint) {
			f.Network.SetLink(relay.Address, deviceapitest.Link{Down: true})
			f.announceRelay(id, relay)
			f.Network.SetLink(relay.Address, deviceapitest.Link{})
			time.Sleep(200 * time.Millisecond)
			require.EqualValues(f.t, 1, f.client.GetStats().FailedUploads)
		}, 1, 2},
		"outside the owner's networks": {func(f *fixture, id record.JobID, relay record.Endpoint) {
			relay.Address = "[::1]:7100"
			f.announceRelay(id, relay)
		}, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			for _, inputBytes := range []int{1000, 100_000} {
				synctest.Test(t, func(t *testing.T) {
					f := newFixture(t)
					f.Log.SetStalled(true)
					tracked := f.startJob(f.newDevice(f.client, 0, "camera"), f.newJobOfSize(inputBytes))
					synctest.Wait()
					test.act(f, tracked.handle.GetJobID(), f.Workers[0].Endpoint)
					require.Equal(t, test.expectedEarlyCount, f.client.GetStats().Uploads)
					f.Log.SetStalled(false)
					f.getEntrySeat(tracked)
					require.Equal(t, test.expectedCount, f.client.GetStats().Uploads)
					f.collectJob(tracked.handle, tracked.job)
					require.Equal(t, test.expectedCount, f.client.GetStats().Uploads)
				})
			}
		})
	}
}

func TestEarlyUploadIsRepeatedIfAnotherSeatLoggedTheRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Log.SetStalled(true)
		f.Seats[0].SetFaults(faults{Verdict: intake.Verdict{Code: intake.Pending}})
		tracked := f.startJob(f.newDevice(f.client, 0, "camera"), f.newJob())
		time.Sleep(300 * time.Millisecond)
		f.announceRelay(tracked.handle.GetJobID(), f.Workers[0].Endpoint)
		f.Log.SetStalled(false)
		require.NotZero(t, f.getEntrySeat(tracked))
		require.EqualValues(t, 2, f.client.GetStats().Uploads)
		f.collectJob(tracked.handle, tracked.job)
	})
}

func TestRelayFromAnotherSeatOrForADirectUploadIsIgnored(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		announcing := rewriteKind(deviceprotocol.AnswerAck, func(ack answer) []answer {
			return []answer{{Kind: deviceprotocol.AnswerRelay, Tag: ack.Tag, Relay: &f.Workers[6].Endpoint}, ack}
		})
		f.applyScenario(seatScenario{faults: announcing}, 0, 1, 2, 3, 4, 5, 6)
		direct := f.newClient(client.Options{DirectUpload: true})
		f.runJob(f.newDevice(direct, 0, "gate"), f.newJob())
		require.EqualValues(t, record.VoteQuorum, direct.GetStats().Uploads)

		f.Network.SetLink(f.Seats[0].Address, deviceapitest.Link{Down: true})
		f.runJob(f.newDevice(f.client, 0, "camera"), f.newJob())
		require.EqualValues(t, 1, f.client.GetStats().Uploads)
		for _, seat := range f.Seats {
			require.Zero(t, seat.EarlyRequestCount.Load())
		}
	})
}
