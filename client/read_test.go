package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestGetJob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device, job, ctx := f.newCamera(), f.newJob(), f.newContext(time.Minute)
		job.Cost = 2 * time.Second
		_, err := device.Submit(ctx, job)
		require.NoError(t, err)
		reader, id := f.enroll(cameraPrincipal.Owner, record.RoleReader, "analyst"), newCameraJobID(1)

		state, err := f.client.GetJob(ctx, reader, id, client.ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, id, state.Ack.Record.Request.JobID)
		require.Nil(t, state.Result)

		f.applyScenario(seatScenario{link: deviceapitest.Link{Paused: true}}, cameraPrincipal.Owner)
		f.applyScenario(seatScenario{link: deviceapitest.Link{Down: true}}, 3)
		state, err = f.client.GetJob(ctx, reader, id, client.ReadOptions{Wait: true})
		require.NoError(t, err)
		f.requireCertified(job, state.Result, nil)

		_, err = f.client.GetJob(ctx, reader, id, client.ReadOptions{Seat: new(record.Owner(6))})
		require.NoError(t, err)
		_, err = f.client.GetJob(ctx, reader, id, client.ReadOptions{Seat: new(record.Owner(3))})
		require.ErrorContains(t, err, "seat owner3")
		_, err = f.client.GetJob(ctx, reader, newCameraJobID(2), client.ReadOptions{})
		require.ErrorIs(t, err, client.ErrNotFound)
		_, err = f.client.GetJob(ctx, f.enroll(0, record.RoleReader, "rival"), id, client.ReadOptions{})
		require.ErrorIs(t, err, client.ErrUnauthorized)

		f.applyScenario(seatScenario{link: deviceapitest.Link{Down: true}}, 0, 1, 4, 5, 6)
		_, err = f.client.GetJob(f.newContext(8*time.Second), reader, id, client.ReadOptions{})
		require.ErrorAs(t, err, new(*client.RefusedError))
	})
}

func TestFindJobs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device, rival, ctx := f.newCamera(), f.newDevice(f.client, 0, "camera"), f.newContext(time.Minute)
		for _, reference := range []string{"MSKU1234565", "other", "MSKU1234565"} {
			job := f.newJob()
			job.Reference = reference
			f.runJob(device, job)
			f.runJob(rival, job)
		}
		reader := f.enroll(cameraPrincipal.Owner, record.RoleReader, "analyst")
		states, err := f.client.FindJobs(ctx, reader, "MSKU1234565", 0)
		require.NoError(t, err)
		require.Len(t, states, 2)
		require.Equal(t, []record.JobID{newCameraJobID(3), newCameraJobID(1)}, []record.JobID{states[0].Result.JobID, states[1].Result.JobID})

		states, err = f.client.FindJobs(ctx, reader, "none", 0)
		require.NoError(t, err)
		require.Empty(t, states)
		_, err = f.client.FindJobs(ctx, device.GetIdentity(), "MSKU1234565", 0)
		require.ErrorIs(t, err, client.ErrUnauthorized)
		_, err = f.client.FindJobs(ctx, reader, "", 0)
		require.ErrorContains(t, err, "must be 1 to 128 bytes")
	})
}

func TestGetStatus(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.runJob(f.newCamera(), f.newJob())
		f.applyScenario(seatScenario{link: deviceapitest.Link{Paused: true}}, 0)
		f.applyScenario(seatScenario{faults: faults{CatchingUp: true}}, 6)
		status, err := f.client.GetStatus(t.Context())
		require.NoError(t, err)
		require.True(t, status.Ready)
		require.Equal(t, f.Log.GetLastHeight(), status.Height)
		require.Len(t, status.Owners, record.OwnerCount)
		require.False(t, status.Owners[0].Reachable)
		require.EqualValues(t, 1, status.Owners[0].WorkersUp)
		require.Equal(t, "catching_up", status.Owners[6].Phase)

		status, err = f.client.GetSeatStatus(t.Context(), 6)
		require.NoError(t, err)
		require.Equal(t, []string{"owner1"}, status.WaitingFor)
		_, err = f.client.GetSeatStatus(t.Context(), 0)
		require.ErrorContains(t, err, "no seat answered")
	})
}
