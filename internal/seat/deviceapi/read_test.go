package deviceapi_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// The seat may have signed the checkpoint, and a liar may have completed it for the device alone.
func TestSeatDeniesNoRecordThatAwaitsFinality(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		token, first := f.formatToken(f.enroll(0, record.RoleReader, "analyst"), 0), f.buildSubmission(nil, "")
		_, err := f.submit(first)
		require.NoError(t, err)
		f.Log.Prune()
		f.Log.SetStalled(true)
		_, submitError := f.submit(f.buildSubmission(first.Request, "second"))
		_, wrongPreviousError := f.submit(f.buildSubmission(f.buildSubmission(first.Request, "other").Request, ""))
		_, jobError := f.rpc.GetJob(f.newContext(token), &devicev1.GetJobRequest{JobId: "owner0/camera/2"})
		_, findError := f.rpc.FindJobs(f.newContext(token), &devicev1.FindJobsRequest{Reference: "second"})
		for _, err := range []error{submitError, wrongPreviousError, jobError, findError} {
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "%v", err)
		}

		time.AfterFunc(500*time.Millisecond, func() { f.Log.SetStalled(false) })
		found, err := f.rpc.FindJobs(f.newContext(token), &devicev1.FindJobsRequest{Reference: "second"})
		require.NoError(t, err)
		require.Len(t, found.GetJobs(), 1)
		_, err = f.rpc.GetJob(f.newContext(token), &devicev1.GetJobRequest{JobId: "owner0/camera/1"})
		require.Equal(t, connect.CodeOutOfRange, connect.CodeOf(err))
	})
}

func TestStalledSeatServesProofsAndDeniesNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		token := f.formatToken(f.enroll(0, record.RoleReader, "analyst"), 0)
		_, err := f.submit(f.buildSubmission(nil, ""))
		require.NoError(t, err)
		f.Seats[0].SetFaults(deviceapitest.Faults{Stalled: true})
		response, err := f.rpc.GetJob(f.newContext(token), &devicev1.GetJobRequest{JobId: "owner0/camera/1"})
		require.NoError(t, err)
		require.True(t, response.GetMayHaveOutcome())

		_, jobError := f.rpc.GetJob(f.newContext(token), &devicev1.GetJobRequest{JobId: "owner0/camera/2"})
		_, findError := f.rpc.FindJobs(f.newContext(token), &devicev1.FindJobsRequest{Reference: "none"})
		_, tokenError := f.rpc.GetJob(f.newContext(f.formatToken(f.device, 1)), &devicev1.GetJobRequest{JobId: "owner0/camera/1"})
		for _, err := range []error{jobError, findError, tokenError} {
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "%v", err)
		}
	})
}

// replayingBackend catches up after staleCallCount calls. Only then does it have the device's first job,
// and with lacksKey, the reader's key.
type replayingBackend struct {
	readerBackend
	lacksKey       bool
	staleCallCount int
}

func (b *replayingBackend) isStale() bool {
	b.staleCallCount--
	return b.staleCallCount >= 0
}

func (b *replayingBackend) GetStatus() *devicev1.Status { return &devicev1.Status{Ready: !b.isStale()} }

func (b *replayingBackend) GetPrincipalKey(principal record.Principal) (record.PublicKey, bool) {
	if b.isStale() && b.lacksKey {
		return record.PublicKey{}, false
	}
	return b.readerBackend.GetPrincipalKey(principal)
}

func (b *replayingBackend) GetDeviceHead(record.DeviceID) (uint64, record.Digest) {
	if b.isStale() {
		return 0, record.Digest{}
	}
	return 1, record.Digest{1}
}

func TestSeatThatBecomesReadyDuringAReadDeniesNothing(t *testing.T) {
	c := testconsortium.New()
	stored, err := ledger.Open(vfs.NewMem(), "ledger", c.Manifest, ledger.Options{})
	require.NoError(t, err)
	defer stored.Close()
	for staleCallCount := range 6 {
		for _, lacksKey := range []bool{false, true} {
			server := deviceapi.New(deviceapi.Config{Manifest: c.Manifest, Backend: &replayingBackend{lacksKey: lacksKey, staleCallCount: staleCallCount}, Ledger: stored})
			response := newServerCall(c, server, 0)(devicev1connect.DeviceServiceGetJobProcedure, `{"jobId":"owner0/camera/1"}`)
			require.Equal(t, http.StatusServiceUnavailable, response.Code, "ready after %d calls: %s", staleCallCount, response.Body)
		}
	}
}

func TestConflictReportsTheStatusOfTheLoggedJob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		logged := f.buildSubmission(nil, "")
		_, err := f.submit(logged)
		require.NoError(t, err)
		requireStatus := func(expected string) {
			response, err := f.submit(f.buildSubmission(nil, "other"))
			require.NoError(t, err)
			require.True(t, response.GetConflict())
			require.Equal(t, expected, response.GetJob().GetStatus())
		}
		requireStatus("open")
		f.uploadInput(logged.Request)
		time.Sleep(time.Second)
		requireStatus("certified")
		f.Seats[0].SetFaults(deviceapitest.Faults{Stalled: true, LacksOutcomes: true})
		requireStatus("")
	})
}

func TestStoppingSeatRefusesWithRetryAfter(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, stopSeat := context.WithCancel(t.Context())
		stopSeat()
		request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, devicev1connect.DeviceServiceGetJobProcedure, strings.NewReader("{}")), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/json")
		f.Seats[0].API.ServeHTTP(response, request)
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
		require.NotEmpty(t, response.Header().Get("Retry-After"))
	})
}
