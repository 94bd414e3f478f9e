package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

// Seats that have pruned old heights are asked for a job that is applied but not yet final.
func TestJobAwaitingFinalityIsNotArchived(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device := f.newCamera()
		f.runJob(device, f.newJob())
		f.Log.Prune()
		f.Log.SetStalled(true)
		job := f.newJob()
		handle, err := device.Start(job)
		require.NoError(t, err)
		time.Sleep(20 * time.Millisecond)
		time.AfterFunc(800*time.Millisecond, func() { f.Log.SetStalled(false) })

		_, readErr := f.client.GetJob(f.newContext(time.Minute), device.GetIdentity(), handle.GetJobID(), client.ReadOptions{Wait: true})
		f.collectJob(handle, job)
		require.NoError(t, readErr)
	})
}

const testReference = "MSKU1234565"

var (
	seatDown   = seatScenario{link: deviceapitest.Link{Down: true}}
	seatPaused = seatScenario{link: deviceapitest.Link{Paused: true}}
	// seatDistant has a round trip of 2 s.
	seatDistant = seatScenario{link: deviceapitest.Link{Delay: time.Second}}
)

// runReferencedJobs certifies the camera's first jobs, and returns them with a reader of its owner.
func (f *fixture) runReferencedJobs(count int) (jobs []client.Job, reader client.Identity) {
	reader = f.enroll(cameraPrincipal.Owner, record.RoleReader, "analyst")
	for device := f.newCamera(); len(jobs) < count; {
		job := f.newJob()
		job.Reference = testReference
		f.runJob(device, job)
		jobs = append(jobs, job)
	}
	return jobs, reader
}

// Two liars and the two honest seats that did not sign deny a job. The three honest signers are at first
// unreachable, and then much slower than the others.
func TestFourDenialsProveNothing(t *testing.T) {
	for name, denial := range map[string]faults{
		"not found": {LacksJobs: true}, "archived": {ClaimsPruned: true}, "unauthorized": {LacksKeys: true, Verdict: intake.Verdict{Code: intake.Unauthorized}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				jobs, reader := f.runReferencedJobs(2)
				f.applyScenario(seatScenario{faults: denial}, 0, 1, 2, 3)
				f.applyScenario(seatDown, 4, 5, 6)
				_, err := f.client.GetJob(f.newContext(time.Minute), reader, newCameraJobID(2), client.ReadOptions{})
				require.ErrorIs(t, err, client.ErrInconclusive)
				require.ErrorContains(t, err, "cannot tell: 4 of 7 seats")
				_, err = f.newCamera().Resubmit(f.newContext(time.Minute), newCameraJobID(2), jobs[1])
				require.ErrorIs(t, err, client.ErrInconclusive)
				_, err = f.newCamera().Resubmit(f.newContext(time.Minute), newCameraJobID(1), jobs[0])
				require.ErrorAs(t, err, new(*client.RefusedError))
				_, err = f.client.FindJobs(f.newContext(time.Minute), reader, testReference, 0)
				require.Error(t, err)
				require.NotErrorIs(t, err, client.ErrUnauthorized)

				f.applyScenario(seatDistant, 4, 5, 6)
				state, err := f.client.GetJob(f.newContext(time.Minute), reader, newCameraJobID(2), client.ReadOptions{})
				require.NoError(t, err)
				f.requireCertified(jobs[1], state.Result, nil)
				f.resubmitJob(f.newCamera(), 2, jobs[1])
				states, _ := f.client.FindJobs(f.newContext(time.Minute), reader, testReference, 0)
				require.Len(t, states, 2)
			})
		})
	}
}

// requireDefiniteAnswers reads with new clients, whose connections are not yet open.
func (f *fixture) requireDefiniteAnswers(jobs []client.Job, reader client.Identity) {
	t, ctx := f.t, f.newContext(5*time.Minute)
	newClient := func() *client.Client { return f.newClient(client.Options{}) }
	state, err := newClient().GetJob(ctx, reader, newCameraJobID(1), client.ReadOptions{})
	require.NoError(t, err)
	f.requireCertified(jobs[0], state.Result, nil)
	state, err = newClient().GetJob(ctx, reader, newCameraJobID(3), client.ReadOptions{})
	require.NoError(t, err)
	require.Equal(t, &client.JobState{Ack: state.Ack}, state, "the job is open")
	_, err = newClient().GetJob(ctx, reader, newCameraJobID(4), client.ReadOptions{Wait: true})
	require.ErrorIs(t, err, client.ErrNotFound)
	require.ErrorContains(t, err, "next sequence is 4")
	states, err := newClient().FindJobs(ctx, reader, testReference, 0)
	require.NoError(t, err)
	require.Len(t, states, 2)
	_, err = f.newCamera().Resubmit(ctx, newCameraJobID(9), jobs[0])
	require.Equal(t, &client.GapError{JobID: newCameraJobID(9), Expected: 4}, err)
	reader.Principal.Name = "unenrolled"
	_, err = newClient().FindJobs(ctx, reader, testReference, 0)
	require.ErrorIs(t, err, client.ErrUnauthorized)
	reader.Principal.Role = record.RoleDevice
	unenrolled, err := newClient().NewDevice(reader)
	require.NoError(t, err)
	_, err = unenrolled.Run(ctx, f.newJob())
	require.ErrorIs(t, err, client.ErrUnauthorized)
	status, err := newClient().GetStatus(ctx)
	require.NoError(t, err)
	require.True(t, status.Ready)
	require.NoError(t, ctx.Err())
}

func TestFiveHonestSeatsGiveDefiniteAnswers(t *testing.T) {
	for name, faulty := range map[string]seatScenario{
		"down": seatDown, "paused": seatPaused, "catching up": {faults: faults{CatchingUp: true}}, "not found": {faults: faults{LacksJobs: true}},
		"archived": {faults: faults{ClaimsPruned: true, StatedHead: 1000}}, "unauthorized": {faults: faults{LacksKeys: true}}, "open": {faults: faults{LacksOutcomes: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				jobs, reader := f.runReferencedJobs(2)
				f.Log.SetRunDelay(time.Hour)
				_, err := f.newDevice(f.client, cameraPrincipal.Owner, cameraPrincipal.Name).Submit(f.newContext(time.Minute), f.newJob())
				require.NoError(t, err)
				f.client.Close()
				f.applyScenario(faulty, 0, 1)
				f.requireDefiniteAnswers(jobs, reader)
				f.applyScenario(seatDistant, 2, 3, 4, 5, 6)
				f.requireDefiniteAnswers(jobs, reader)
			})
		})
	}
}

func TestEndedJobIsNeverReportedAsOpen(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, reader := f.runReferencedJobs(1)
		f.applyScenario(seatScenario{faults: faults{LacksOutcomes: true}}, 0, 1, 2, 3)
		f.applyScenario(seatScenario{faults: faults{LacksOutcomes: true, Stalled: true}}, 4)
		f.applyScenario(seatPaused, 5, 6)
		state, err := f.client.GetJob(t.Context(), reader, newCameraJobID(1), client.ReadOptions{})
		require.NoError(t, err)
		require.True(t, state.MayHaveOutcome)
		states, err := f.client.FindJobs(t.Context(), reader, testReference, 0)
		require.ErrorIs(t, err, client.ErrInconclusive)
		require.True(t, states[0].MayHaveOutcome)

		f.applyScenario(seatScenario{faults: faults{ClaimsPruned: true}}, 2, 3, 4, 5, 6)
		for _, wait := range []bool{false, true} {
			_, err = f.client.GetJob(t.Context(), reader, newCameraJobID(1), client.ReadOptions{Wait: wait})
			require.ErrorIs(t, err, client.ErrArchived, "two liars show only the ack of an archived job")
		}
	})
}

func TestSearchReportsPrunedHeights(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.runReferencedJobs(2)
		f.Log.Prune()
		prunedHeight := f.Log.GetLastHeight()
		_, reader := f.runReferencedJobs(1)
		f.applyScenario(seatScenario{faults: faults{ClaimsPruned: true}}, 0, 1)
		states, err := f.client.FindJobs(t.Context(), reader, testReference, 0)
		require.Equal(t, &client.IncompleteError{ThroughHeight: prunedHeight}, err)
		require.Len(t, states, 1)

		states, err = f.client.FindJobs(t.Context(), reader, testReference, 1)
		require.NoError(t, err, "the newest job is above the pruned heights")
		require.Len(t, states, 1)
	})
}

func TestTwoPruningClaimsAreInconclusive(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, reader := f.runReferencedJobs(1)
		f.applyScenario(seatScenario{faults: faults{ClaimsPruned: true}}, 0, 1)
		f.applyScenario(seatDown, 5, 6)
		states, err := f.client.FindJobs(t.Context(), reader, testReference, 0)
		require.ErrorIs(t, err, client.ErrInconclusive)
		require.Len(t, states, 1)
	})
}

func TestSearchReportsAListThatExceedsOneResponse(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const jobCount, extensionCount = 30, 500
		_, reader := f.runReferencedJobs(jobCount)
		for index := range uint64(jobCount * extensionCount) {
			f.Log.AddReplica(newCameraJobID(1+index%jobCount), 6, record.ReasonOverdue)
		}
		states, err := f.client.FindJobs(t.Context(), reader, testReference, 0)
		require.NotEmpty(t, states)
		require.Less(t, len(states), jobCount)
		require.Equal(t, newCameraJobID(jobCount), states[0].Result.JobID)
		require.Equal(t, &client.IncompleteError{ThroughHeight: states[len(states)-1].Ack.Checkpoint.Checkpoint.Height}, err)
	})
}
