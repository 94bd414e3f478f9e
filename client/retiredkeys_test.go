package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// newClientWithRetiredKeys returns a client that knows of an epoch in which keyCount of the fixture's signing keys are retired.
func (f *fixture) newClientWithRetiredKeys(keyCount int) *client.Client {
	founding := testconsortium.New()
	founding.Enact(&record.LedgerEntry{SignedCheckpoint: record.SignedCheckpoint{Checkpoint: record.Checkpoint{Height: 1 << 20}}}, func(d *manifest.Definition) {
		for seat := range keyCount {
			d.Owners[seat].SeatSigningKey = record.GetPublicKey(testconsortium.DeriveKey(fmt.Sprint("rotated ", seat)))
		}
	})
	created := client.New(founding.Manifest, client.Options{Dialer: f.Network})
	f.t.Cleanup(created.Close)
	return created
}

// A job that only the first seats have may be one that they forged.
func TestReadUnderRetiredKeysNeedsThreeSeats(t *testing.T) {
	for name, test := range map[string]struct {
		retiredKeyCount, holderCount int
		otherSeats                   faults
		// expectedError is nil if the job must be returned.
		expectedError error
		isComplete    bool
	}{
		"one seat against six":          {3, 1, faults{LacksJobs: true}, client.ErrNotFound, true},
		"two seats against five":        {7, 2, faults{LacksJobs: true}, client.ErrNotFound, true},
		"three seats":                   {7, 3, faults{LacksJobs: true}, nil, true},
		"five seats have pruned":        {3, 2, faults{ClaimsPruned: true}, client.ErrArchived, false},
		"five seats cannot tell":        {3, 2, faults{CatchingUp: true}, client.ErrInconclusive, false},
		"two retired keys cannot forge": {2, 1, faults{LacksJobs: true}, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				job := f.newJob()
				job.Reference = "box"
				id := f.runJob(f.newDevice(f.client, 0, "camera"), job).JobID
				reader, amended := f.enroll(0, record.RoleReader, "analyst"), f.newClientWithRetiredKeys(test.retiredKeyCount)
				for _, seat := range f.Seats[test.holderCount:] {
					seat.SetFaults(test.otherSeats)
				}
				state, err := amended.GetJob(f.newContext(time.Minute), reader, id, client.ReadOptions{})
				require.ErrorIs(t, err, test.expectedError)
				states, err := amended.FindJobs(f.newContext(time.Minute), reader, job.Reference, 0)
				require.Equal(t, test.isComplete, err == nil, "FindJobs: %v", err)
				if test.expectedError == nil {
					f.requireCertified(job, state.Result, nil)
					require.Len(t, states, 1)
				} else {
					require.Empty(t, states)
				}

				state, err = amended.GetJob(f.newContext(time.Minute), reader, id, client.ReadOptions{Seat: new(record.Owner(0))})
				require.NoError(t, err)
				f.requireCertified(job, state.Result, nil)
			})
		})
	}
}

func TestOutcomeUnderRetiredKeysNeedsThreeSeats(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		id := f.runJob(f.newDevice(f.client, 0, "camera"), f.newJob()).JobID
		for _, seat := range f.Seats[record.MaxFaultyOwners:] {
			seat.SetFaults(faults{LacksOutcomes: true})
		}
		state, err := f.newClientWithRetiredKeys(3).GetJob(f.newContext(time.Minute), f.enroll(0, record.RoleReader, "analyst"), id, client.ReadOptions{})
		require.NoError(t, err)
		require.Nil(t, state.Result)
	})
}

func TestHeadUnderRetiredKeysNeedsThreeSeats(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.runJob(f.newCamera(), f.newJob())
		f.applyScenario(seatScenario{faults: faults{LacksJobs: true}}, 2, 3, 4, 5, 6)
		device := f.newDevice(f.newClientWithRetiredKeys(3), cameraPrincipal.Owner, cameraPrincipal.Name)
		_, err := device.Resubmit(f.newContext(time.Minute), newCameraJobID(5), f.newJob())
		var gap *client.GapError
		require.ErrorAs(t, err, &gap)
		require.EqualValues(t, 1, gap.Expected)
	})
}
