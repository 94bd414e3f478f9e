package deviceapi_test

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/feed"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// feedServer serves a real ledger, in which owner 0 has the devices camera-0 and camera-7. The latter is reserved.
type feedServer struct {
	*httptest.Server
	consortium *testconsortium.Consortium
	token      string
	// expectedIDs lists the outcomes of camera-0.
	expectedIDs []string
}

func startFeedServer(t *testing.T) *feedServer {
	c := testconsortium.New()
	stored, err := ledger.Open(vfs.NewMem(), "ledger", c.Manifest, ledger.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	principal := record.Principal{Role: record.RoleReader, Name: "analyst"}
	s := &feedServer{consortium: c, token: deviceprotocol.FormatToken(c.Manifest, principal, c.Manifest.ID().Sign(readerKey, &record.ReadAuthorization{Principal: principal}))}
	for entry := range ledgertest.GenerateEntries(c, ledgertest.Options{JobCount: 200, DeviceCount: 8, MaxCostMs: 50}) {
		require.NoError(t, stored.Append(entry))
		for _, item := range entry.Records {
			if outcome, ok := item.(*record.Outcome); ok && outcome.JobID.Device == ledgertest.GetDeviceID(0) {
				s.expectedIDs = append(s.expectedIDs, c.Manifest.FormatJobID(outcome.JobID))
			}
		}
	}
	s.Server = httptest.NewUnstartedServer(deviceapi.New(deviceapi.Config{
		Manifest: c.Manifest, Backend: readerBackend{status: &devicev1.Status{Ready: true}}, Ledger: stored, Outcomes: ledger.NewOutcomeReader(stored),
		IsDeviceReserved: func(device record.DeviceID) bool { return device == ledgertest.GetDeviceID(7) },
	}))
	s.EnableHTTP2 = true
	s.StartTLS()
	t.Cleanup(s.Close)
	return s
}

// getResults returns the status and body of GET /v1/results.
func (s *feedServer) getResults(ctx context.Context, t *testing.T, query, token string) (int, io.Reader) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.URL+"/v1/results?"+query, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := s.Client().Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	return response.StatusCode, response.Body
}

// requireResults requires that the results of response start expectedIDs, and returns the other IDs.
func (s *feedServer) requireResults(t *testing.T, expectedIDs []string, response *devicev1.WatchResultsResponse) []string {
	if len(response.GetResults()) == 0 {
		return expectedIDs
	}
	certificates, err := feed.DecodeProofs(s.consortium.Manifest.ID(), response.GetProofs())
	require.NoError(t, err)
	require.Len(t, certificates, len(response.GetResults()))
	for index, result := range response.GetResults() {
		require.Equal(t, expectedIDs[index], result.GetJobId())
		require.NoError(t, certificate.NewVerifier(s.consortium.Manifest).VerifyCertificate(certificates[index]))
		require.Equal(t, string(certificates[index].Outcome.Record.Output), result.GetOutput())
	}
	return expectedIDs[len(certificates):]
}

func TestFeedCursorOfJSONContinuesInGRPC(t *testing.T) {
	s := startFeedServer(t)
	status, body := s.getResults(t.Context(), t, "", s.token)
	require.Equal(t, http.StatusOK, status)
	line, err := bufio.NewReader(body).ReadBytes('\n')
	require.NoError(t, err)
	var response devicev1.WatchResultsResponse
	require.NoError(t, protojson.Unmarshal(line, &response))
	require.Empty(t, s.requireResults(t, s.expectedIDs, &response))

	ctx, call := connect.NewClientContext(t.Context())
	call.RequestHeader().Set("Authorization", "Bearer "+s.token)
	request := &devicev1.WatchResultsRequest{Cursor: response.GetResults()[4].GetCursor(), Device: "camera-0"}
	stream, err := devicev1connect.NewFeedServiceClient(s.Client(), s.URL, connect.WithGRPC()).WatchResults(ctx, request)
	require.NoError(t, err)
	for remainingIDs := s.expectedIDs[5:]; len(remainingIDs) > 0; remainingIDs = s.requireResults(t, remainingIDs, stream.Msg()) {
		require.True(t, stream.Receive(), "%v", stream.Err())
	}
}

func TestFeedRejectsInvalidCallsAndTooManyStreams(t *testing.T) {
	s := startFeedServer(t)
	status, _ := s.getResults(t.Context(), t, "", s.token[:len(s.token)-128]+"0"+s.token[len(s.token)-128:len(s.token)-1])
	require.Equal(t, http.StatusUnauthorized, status)
	for _, query := range []string{"cursor=1", "kernel=a+b", "device=owner0/camera-0", "reference=%ff", "kernal=plate-read", "kernel=a&kernel=b", "%"} {
		status, _ := s.getResults(t.Context(), t, query, s.token)
		require.Equal(t, http.StatusBadRequest, status, query)
	}
	ctx, cancel := context.WithCancel(t.Context())
	for range 32 {
		status, _ = s.getResults(ctx, t, "cursor=latest", s.token)
		require.Equal(t, http.StatusOK, status)
	}
	status, _ = s.getResults(ctx, t, "cursor=latest", s.token)
	require.Equal(t, http.StatusServiceUnavailable, status)
	for cancel(); status != http.StatusOK; {
		status, _ = s.getResults(t.Context(), t, "cursor=latest", s.token)
	}
}
