package client_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestJobIsAckedThenCertifiedThroughOwnSeat(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		job := f.newJob()
		job.Cost, job.Reference, job.Parameters, job.CaptureTime = 0, "MSKU1234565", "max_c=8", time.UnixMilli(1234)
		tracked := f.startJob(f.newDevice(f.client, 3, "camera"), job)
		result := f.collectJob(tracked.handle, job)

		request := result.Certificate.Request
		require.Equal(t, "owner3/camera/1", f.Manifest.FormatJobID(result.JobID))
		require.Equal(t, kernel.EstimateCostMs(job.Kernel, job.Input), request.CostMs)
		require.Equal(t, []any{"MSKU1234565", "max_c=8", uint64(1234)}, []any{request.Reference, request.Parameters, request.CaptureTimeMs})
		require.Equal(t, []string{"owner3", "owner4", "owner5"}, result.ListOwners(f.Manifest))
		require.Equal(t, record.Owner(3), f.getEntrySeat(tracked))
		_, ackDelay := tracked.listEvents(client.EventAck)
		_, outcomeDelay := tracked.listEvents(client.EventOutcome)
		require.Less(t, ackDelay, outcomeDelay)
		require.Equal(t, client.Stats{Submissions: 1, Acks: 1, Uploads: 1}, f.client.GetStats())
		require.Zero(t, f.Seats[3].API.GetStats().OpenSubscriptions)
	})
}

func TestConcurrentCallersKeepSubmissionOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const callerCount, jobsPerCaller = 8, 150
		device := f.newDevice(f.client, 0, "gateway")
		var handles [callerCount][jobsPerCaller]*client.Handle
		var errs [callerCount][jobsPerCaller]error
		buildJob := func(caller, index int) client.Job {
			return client.Job{Kernel: "cold-chain", Cost: client.ZeroCost, Input: fmt.Append(nil, caller, index)}
		}
		var callers sync.WaitGroup
		for caller := range callerCount {
			callers.Go(func() {
				for index := range jobsPerCaller {
					handles[caller][index], errs[caller][index] = device.Start(buildJob(caller, index))
				}
			})
		}
		callers.Wait()
		for caller := range callerCount {
			var previous uint64
			for index, handle := range handles[caller] {
				require.NoError(t, errs[caller][index])
				sequence := f.collectJob(handle, buildJob(caller, index)).JobID.Sequence
				require.Greater(t, sequence, previous)
				previous = sequence
			}
		}
		require.EqualValues(t, callerCount*jobsPerCaller, f.client.GetStats().Submissions)
	})
}

func TestInvalidJobUsesNoSequence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device := f.newDevice(f.client, 0, "camera")
		for expected, job := range map[string]client.Job{
			`kernel "face-match" is not in the manifest, which has damage-check`: {Kernel: "face-match"},
			"version 9 is not in the manifest":                                   {Kernel: "cold-chain", KernelVersion: 9},
			"input has 16777217 bytes":                                           {Kernel: "cold-chain", Input: make([]byte, 16<<20+1)},
			"cost is 1h0m0s":                                                     {Kernel: "cold-chain", Cost: time.Hour},
			"cost is -1s":                                                        {Kernel: "cold-chain", Cost: -time.Second},
			"reference has length 129":                                           {Kernel: "cold-chain", Reference: strings.Repeat("x", 129)},
			"parameters is not valid UTF-8":                                      {Kernel: "cold-chain", Parameters: "\xff"},
			"before 1970":                                                        {Kernel: "cold-chain", CaptureTime: time.Unix(-1, 0)},
		} {
			_, err := device.Start(job)
			require.ErrorIs(t, err, client.ErrInvalidJob)
			require.ErrorContains(t, err, expected)
		}
		require.EqualValues(t, 1, f.runJob(device, f.newJob()).JobID.Sequence)
	})
}

func TestNewDeviceRejectsUnusableIdentities(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		identity := f.newDevice(f.client, 0, "camera").GetIdentity()
		_, err := f.client.NewDevice(identity)
		require.ErrorContains(t, err, "already open")
		_, err = f.client.NewDevice(f.enroll(0, record.RoleReader, "analyst"))
		require.ErrorIs(t, err, client.ErrUnauthorized)
		_, err = f.client.NewDevice(client.Identity{Principal: identity.Principal})
		require.ErrorContains(t, err, "key has 0 bytes")
		identity.Principal.Owner = record.OwnerCount
		_, err = f.client.NewDevice(identity)
		require.ErrorContains(t, err, "owner is 7")
	})
}

func TestUnenrolledDeviceFailsAndWorksOnceEnrolled(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device := f.newDevice(f.client, 0, "camera")
		identity := device.GetIdentity()
		f.Log.SetKey(identity.Principal, record.PublicKey{})
		for _, downCount := range []int{0, 2, 3} {
			for _, seat := range f.Seats[record.OwnerCount-downCount:] {
				f.Network.SetLink(seat.Address, deviceapitest.Link{Down: true})
			}
			_, err := device.Run(f.newContext(time.Minute), f.newJob())
			if downCount <= record.MaxFaultyOwners {
				require.ErrorIs(t, err, client.ErrUnauthorized)
			} else {
				require.ErrorAs(t, err, new(*client.RefusedError), "four seats may be two liars and two that lag")
			}
		}
		f.Log.SetKey(identity.Principal, identity.GetPublicKey())
		require.EqualValues(t, 4, f.runJob(device, f.newJob()).JobID.Sequence)
	})
}

func TestRevocationEndsOpenJob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device := f.newDevice(f.client, 0, "camera")
		handle, err := device.Submit(f.newContext(time.Minute), f.newJob())
		require.NoError(t, err)
		f.Log.SetKey(device.GetIdentity().Principal, record.PublicKey{})
		_, err = handle.Collect(f.newContext(time.Minute))
		require.ErrorIs(t, err, client.ErrUnauthorized)
	})
}

func TestCollectTimeoutAfterAckIsNoRefusal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		job := f.newJob()
		handle, err := f.newDevice(f.client, 0, "camera").Submit(f.newContext(time.Minute), job)
		require.NoError(t, err)
		_, err = handle.Collect(f.newContext(time.Millisecond))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotErrorAs(t, err, new(*client.RefusedError))
		f.collectJob(handle, job)
	})
}

func TestCloseEndsOpenJobs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device := f.newDevice(f.client, 0, "camera")
		acked := f.startJob(device, f.newJob())
		f.getEntrySeat(acked)
		unacked := f.startJob(device, f.newJob())
		f.client.Close()
		for _, tracked := range []*trackedJob{acked, unacked} {
			events, _ := tracked.listEvents(client.EventError)
			require.Len(t, events, 1)
			_, err := tracked.handle.Collect(t.Context())
			require.ErrorIs(t, err, client.ErrClosed)
		}
		_, err := device.Start(f.newJob())
		require.ErrorIs(t, err, client.ErrClosed)
	})
}

func TestIdleStreamClosesAndReopens(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device := f.newDevice(f.client, 0, "camera")
		f.runJob(device, f.newJob())
		time.Sleep(4*time.Minute + time.Second)
		require.Zero(t, f.Seats[0].API.GetStats().OpenStreams)
		require.Equal(t, record.Owner(0), f.getEntrySeat(f.startJob(device, f.newJob())))
	})
}

func TestLargeUploadReportsProgress(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		job := f.newJob()
		job.Input = bytes.Repeat(job.Input, 200_000)
		tracked := f.startJob(f.newDevice(f.client, 0, "camera"), job)
		f.collectJob(tracked.handle, job)
		events, _ := tracked.listEvents(client.EventUpload)
		require.NotEmpty(t, events)
		require.Equal(t, len(job.Input), events[len(events)-1].UploadedBytes)
		require.EqualValues(t, 1, f.client.GetStats().Uploads)
	})
}

func TestDirectUploadSendsToEachReplica(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		job := f.newJob()
		f.runJob(f.newDevice(f.newClient(client.Options{DirectUpload: true}), 0, "camera"), job)
		for _, worker := range f.Workers[:record.VoteQuorum] {
			require.EqualValues(t, len(job.Input), worker.ReceivedBytes.Load())
		}
	})
}

func TestFailingRelayLeadsToDirectUpload(t *testing.T) {
	for name, scenario := range map[string]struct {
		breakRelay func(f *fixture)
		maxDelay   time.Duration
	}{
		"down":        {func(f *fixture) { f.Network.SetLink(f.Workers[0].Endpoint.Address, deviceapitest.Link{Down: true}) }, 100 * time.Millisecond},
		"paused":      {func(f *fixture) { f.Network.SetLink(f.Workers[0].Endpoint.Address, deviceapitest.Link{Paused: true}) }, 150 * time.Millisecond},
		"withholding": {func(f *fixture) { f.Workers[0].Withholding.Store(true) }, 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				device := f.newDevice(f.client, 0, "camera")
				f.runJob(device, f.newJob())
				scenario.breakRelay(f)
				tracked := f.startJob(device, f.newJob())
				f.getEntrySeat(tracked)
				f.Log.AddReplica(tracked.handle.GetJobID(), 5, record.ReasonOverdue)
				require.Less(t, f.finishLoad([]*trackedJob{tracked})[0], scenario.maxDelay)
			})
		})
	}
}

func TestReplicaThatNeverVotesGetsInputOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Workers[1].Withholding.Store(true)
		tracked := f.startJob(f.newDevice(f.client, 0, "camera"), f.newJob())
		inputBytes := len(tracked.job.Input)
		time.Sleep(10 * time.Second)
		require.EqualValues(t, inputBytes, f.Workers[1].ReceivedBytes.Load())

		// An extension that names the worker again shows that it has declined.
		f.Log.AddReplica(tracked.handle.GetJobID(), 1, record.ReasonOverdue)
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 2*inputBytes, f.Workers[1].ReceivedBytes.Load())

		f.Log.AddReplica(tracked.handle.GetJobID(), 6, record.ReasonOverdue)
		require.Equal(t, []string{"owner0", "owner2", "owner6"}, f.collectJob(tracked.handle, tracked.job).ListOwners(f.Manifest))
	})
}

func TestSharedVerifierMustBelongToConsortium(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		other := testconsortium.New(func(definition *manifest.Definition) { definition.Name = "other" })
		shared := certificate.NewVerifier(f.Manifest)
		for index, verifier := range []*certificate.Verifier{shared, shared, certificate.NewVerifier(other.Manifest)} {
			created := f.newClient(client.Options{Verifier: verifier})
			f.runJob(f.newDevice(created, record.Owner(index), "camera"), f.newJob())
			require.Zero(t, created.GetStats().InvalidProofs)
		}
	})
}
