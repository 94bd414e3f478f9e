package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// newAmendedClient returns a client that knows of epoch 1, while the fixture's seats go on signing in epoch 0.
func (f *fixture) newAmendedClient() *client.Client {
	founding := testconsortium.New()
	founding.Enact(&record.LedgerEntry{SignedCheckpoint: record.SignedCheckpoint{Checkpoint: record.Checkpoint{Height: 1 << 20}}})
	created := client.New(founding.Manifest, client.Options{Dialer: f.Network})
	f.t.Cleanup(created.Close)
	return created
}

func TestProofOfAnEndedEpochNeedsThreeSeats(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, seat := range f.Seats[record.MaxFaultyOwners:] {
			seat.SetFaults(deviceapitest.Faults{RewriteAnswers: func([]deviceprotocol.Answer) []deviceprotocol.Answer { return nil }})
		}
		f.runJob(f.newDevice(f.client, 0, "control"), f.newJob())

		job := f.newJob()
		handle, err := f.newDevice(f.newAmendedClient(), 0, "camera").Submit(f.newContext(10*time.Second), job)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		f.Seats[record.MaxFaultyOwners].SetFaults(deviceapitest.Faults{})
		f.collectJob(handle, job)
	})
}

// forgeCertificate returns a certificate of request with the output "forged", under the keys of epoch 0.
func (f *fixture) forgeCertificate(request record.Request) *record.Certificate {
	id := f.Manifest.ID()
	outcome := &record.Outcome{JobID: request.JobID, RequestDigest: id.Hash(&request), Status: record.StatusCertified, Output: []byte("forged")}
	forged := &record.Certificate{Request: request}
	for owner := range record.Owner(record.VoteQuorum) {
		vote := record.Vote{RequestDigest: outcome.RequestDigest, Worker: record.WorkerID{Owner: owner}, Output: outcome.Output}
		forged.Votes = append(forged.Votes, f.NewVoteBatch(owner, vote).ProveVote(id, 0))
		outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: vote.Worker, Height: 1})
	}
	forged.Outcome = record.Proven[*record.Outcome]{Record: outcome, Inclusion: f.NewEntry(nil, outcome).ProveRecord(id, 0)}
	return forged
}

func TestOldAckOfThreeSeatsDoesNotConfirmAForgedOutcome(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// The third seat that sends the ack is the only Byzantine one.
		var byzantineSeat atomic.Pointer[deviceapitest.Seat]
		var ackCount atomic.Int32
		for _, seat := range f.Seats {
			var hasAcked atomic.Bool
			seat.SetFaults(deviceapitest.Faults{RewriteAnswers: func(answers []deviceprotocol.Answer) []deviceprotocol.Answer {
				for index, answer := range answers {
					if answer.Ack != nil && !hasAcked.Swap(true) && ackCount.Add(1) == record.VoteQuorum {
						byzantineSeat.Store(seat)
					}
					if answer.Kind == deviceprotocol.AnswerOutcome && byzantineSeat.Load() == seat {
						logged, _ := f.Log.FindJob(record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: 1})
						answers[index].Certificate = f.forgeCertificate(logged.Ack.Record.Request)
					}
				}
				return answers
			}})
		}
		f.runJob(f.newDevice(f.newAmendedClient(), 0, "camera"), f.newJob())
		require.NotNil(t, byzantineSeat.Load())
	})
}

func TestUnknownKernelIsRefusedWhileNoSeatAnswers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device, job := f.newCamera(), client.Job{Kernel: "added-later"}
		_, err := device.Submit(f.newContext(time.Minute), job)
		require.ErrorIs(t, err, client.ErrInvalidJob)
		f.setAllDown(true)
		_, err = device.Submit(f.newContext(time.Minute), job)
		require.ErrorAs(t, err, new(*client.RefusedError))
		require.ErrorContains(t, err, job.Kernel)
	})
}
