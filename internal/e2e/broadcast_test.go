package e2e

import (
	"crypto/sha256"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/audit"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// submitToSeat sends request to one seat, without the SDK.
func (c *testCluster) submitToSeat(identity client.Identity, request *record.Request, entrySeat record.Owner) (*devicev1.SubmitResponse, error) {
	id, owner := c.Manifest.ID(), &c.Manifest.Owners[entrySeat]
	httpTransport := &http.Transport{TLSClientConfig: transport.NewClientTLSConfig(nil, owner.SeatTLSKey)}
	defer httpTransport.CloseIdleConnections()
	service := devicev1connect.NewDeviceServiceClient(&http.Client{Transport: httpTransport}, "https://"+owner.SeatAddress)
	signature := id.Sign(identity.Key, &record.Submission{RequestDigest: id.Hash(request), EntrySeat: entrySeat})
	return service.Submit(c.ctx, &devicev1.SubmitRequest{Request: codec.Append(nil, request), Signature: signature[:]})
}

func TestOneIDSentToAllSeatsYieldsOneAssignment(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	device, identity := c.enrollDevice(4, "camera")
	previous := c.runJob(device, 1)
	job := newJob(2)
	request := &record.Request{
		JobID: record.JobID{Device: previous.JobID.Device, Sequence: 2}, PreviousDigest: previous.Certificate.Outcome.Record.RequestDigest,
		Kernel: job.Kernel, KernelVersion: kernel.Version, CostMs: kernel.MinCostMs, InputDigest: sha256.Sum256(job.Input), InputBytes: uint32(len(job.Input)),
	}
	for entrySeat := range record.Owner(record.OwnerCount) {
		c.fetchJob(identity, previous.JobID, entrySeat)
	}
	failures := runConcurrently(record.OwnerCount, func(entrySeat int) error {
		_, err := c.submitToSeat(identity, request, record.Owner(entrySeat))
		return err
	})
	require.Equal(t, make([]error, record.OwnerCount), failures)

	handle, err := device.Resubmit(c.ctx, request.JobID, job)
	require.NoError(t, err)
	result, err := handle.Collect(c.ctx)
	require.NoError(t, err)
	requireCorrect(t, job, result)

	other := *request
	other.Reference = "other content"
	expected := c.fetchJob(identity, request.JobID, 0).Ack.Record
	for entrySeat := range record.Owner(record.OwnerCount) {
		require.Equal(t, expected, c.fetchJob(identity, request.JobID, entrySeat).Ack.Record)
		response, err := c.submitToSeat(identity, &other, entrySeat)
		require.NoError(t, err)
		require.True(t, response.Conflict)
	}

	require.NoError(t, c.Terminate(testTimeout, "seat:0"))
	report, err := audit.Verify(c.ctx, audit.Source{Directory: seat.GetLedgerDirectory(c.GetDataDirectory(0)), Manifest: c.Manifest})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, uint64(2), report.JobCount)
}
