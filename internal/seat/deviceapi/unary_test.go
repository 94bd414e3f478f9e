package deviceapi_test

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

type httpResult struct {
	status int
	header http.Header
	body   string
}

// callHTTP sends body as JSON, or a GET request if body is empty.
func (f *fixture) callHTTP(path, token, body string) httpResult {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.baseURL+path, strings.NewReader(body))
	require.NoError(f.t, err)
	if body != "" {
		request.Header.Set("Content-Type", "application/json")
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := f.http.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return httpResult{response.StatusCode, response.Header, string(content)}
}

func (f *fixture) submitJSON(query deviceprotocol.Query) httpResult {
	body, err := json.Marshal(map[string][]byte{"request": codec.Append(nil, query.Request), "signature": query.Signature[:]})
	require.NoError(f.t, err)
	return f.callHTTP(devicev1connect.DeviceServiceSubmitProcedure, "", string(body))
}

func TestJobOverJSON(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const path = "/v1/certificates/owner0/camera/1"
		submission, token := f.buildSubmission(nil, "MSKU1234565"), f.formatToken(f.device, 0)
		require.Equal(t, http.StatusNotFound, f.callHTTP(path, token, "").status)
		submitted := f.submitJSON(submission)
		require.Equal(t, http.StatusOK, submitted.status)
		require.Contains(t, submitted.body, f.Workers[0].Endpoint.Address)

		open := f.callHTTP(path+"?wait_ms=100", token, "")
		require.Equal(t, http.StatusServiceUnavailable, open.status)
		require.Equal(t, "1", open.header.Get("Retry-After"))
		require.Equal(t, http.StatusBadRequest, f.callHTTP(path+"?wait_ms=soon", token, "").status)
		require.Equal(t, http.StatusUnauthorized, f.callHTTP(path, "", "").status)

		f.uploadInput(submission.Request)
		file := f.callHTTP(path+"?wait_ms=5000", token, "")
		require.Equal(t, http.StatusOK, file.status)
		proof, err := certificate.Unmarshal(f.Manifest, []byte(file.body))
		require.NoError(t, err)
		require.NoError(t, certificate.NewVerifier(f.Manifest).VerifyCertificate(proof))
		require.Equal(t, *submission.Request, proof.Request)
		require.Contains(t, f.callHTTP(devicev1connect.DeviceServiceGetJobProcedure, token, `{"jobId": "owner0/camera/1"}`).body, `"certified"`)
		f.requireSubscriptionCount(0)
	})
}

func TestRefusalCarriesRetryAfter(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Seats[0].SetFaults(deviceapitest.Faults{Verdict: intake.Verdict{Code: intake.Refused, RetryAfter: 1500 * time.Millisecond, Reason: "no capacity"}})
		refused := f.submitJSON(f.buildSubmission(nil, ""))
		require.Equal(t, http.StatusServiceUnavailable, refused.status)
		require.Equal(t, []string{"2", "1500"}, []string{refused.header.Get("Retry-After"), refused.header.Get("Retry-After-Ms")})
		require.Contains(t, refused.body, "no capacity")

		f.Seats[0].SetFaults(deviceapitest.Faults{Verdict: intake.Verdict{Code: intake.Pending}})
		require.NotEmpty(t, f.submitJSON(f.buildSubmission(nil, "")).header.Get("Retry-After"))
	})
}

func TestUnarySubmitAnswersEachCase(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first, other := f.buildSubmission(nil, "first"), f.buildSubmission(nil, "other")
		afterOther, unsigned := f.buildSubmission(other.Request, ""), first
		unsigned.Signature[0] ^= 1
		for _, query := range []deviceprotocol.Query{first, first, other} {
			response, err := f.submit(query)
			require.NoError(t, err)
			require.Equal(t, query == other, response.GetConflict())
			require.Equal(t, "first", response.GetJob().GetReference())
		}
		for _, query := range []deviceprotocol.Query{afterOther, f.buildSubmission(afterOther.Request, "")} {
			var failure *connect.Error
			_, err := f.submit(query)
			require.ErrorAs(t, err, &failure)
			require.Equal(t, "2", failure.Meta().Get("Tallyport-Expected-Sequence"))
		}
		for expected, query := range map[string]deviceprotocol.Query{
			"failed_precondition: the previous digest":  afterOther,
			"failed_precondition: earlier requests are": f.buildSubmission(afterOther.Request, ""),
			"unauthenticated":                           unsigned,
		} {
			_, err := f.submit(query)
			require.ErrorContains(t, err, expected)
		}
		for _, request := range [][]byte{{1}, codec.Append(nil, first.Request)} {
			_, err := f.rpc.Submit(t.Context(), &devicev1.SubmitRequest{Request: request})
			require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
		}
	})
}

func TestUnaryReadsNeedTokenOfSameOwner(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.submit(f.buildSubmission(nil, "MSKU1234565"))
		require.NoError(t, err)
		reader, rival, revoked := f.enroll(0, record.RoleReader, "analyst"), f.enroll(1, record.RoleReader, "analyst"), f.enroll(0, record.RoleReader, "former")
		f.Log.SetKey(revoked.principal, record.PublicKey{})
		const allowed, denied, unauthenticated = 0, connect.CodePermissionDenied, connect.CodeUnauthenticated
		for token, expected := range map[string][3]connect.Code{
			f.formatToken(reader, 0):   {allowed, allowed, allowed},
			f.formatToken(f.device, 0): {allowed, allowed, denied},
			f.formatToken(rival, 0):    {denied, denied, allowed},
			f.formatToken(reader, 1):   {unauthenticated, unauthenticated, unauthenticated},
			f.formatToken(revoked, 0):  {unauthenticated, unauthenticated, unauthenticated},
			"owner0/reader/analyst":    {unauthenticated, unauthenticated, unauthenticated},
		} {
			_, jobError := f.rpc.GetJob(f.newContext(token), &devicev1.GetJobRequest{JobId: "owner0/camera/1"})
			_, headError := f.rpc.GetDeviceHead(f.newContext(token), &devicev1.GetDeviceHeadRequest{Device: "owner0/camera"})
			found, findError := f.rpc.FindJobs(f.newContext(token), &devicev1.FindJobsRequest{Reference: "MSKU1234565"})
			var codes [3]connect.Code
			for index, err := range []error{jobError, headError, findError} {
				if err != nil {
					codes[index] = connect.CodeOf(err)
				}
			}
			require.Equal(t, expected, codes, token)
			require.Equal(t, token == f.formatToken(reader, 0), len(found.GetJobs()) > 0, token)
		}
	})
}

func TestSeatThatCatchesUpDeniesNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Seats[0].SetFaults(deviceapitest.Faults{CatchingUp: true})
		_, err := f.rpc.GetJob(f.newContext(f.formatToken(f.device, 0)), &devicev1.GetJobRequest{JobId: "owner0/camera/1"})
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
		require.Contains(t, f.callHTTP(devicev1connect.DeviceServiceGetStatusProcedure, "", "{}").body, "catching_up")
	})
}

func TestSeatServesGRPCWeb(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		response, err := devicev1connect.NewDeviceServiceClient(f.http, f.baseURL, connect.WithGRPCWeb()).GetStatus(t.Context(), &devicev1.GetStatusRequest{})
		require.NoError(t, err)
		require.True(t, response.GetStatus().GetReady())
	})
}
