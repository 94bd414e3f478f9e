package client_test

import (
	"context"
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
