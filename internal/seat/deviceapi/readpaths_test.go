package deviceapi_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/feed"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/seat/statuspage"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// readPath is one way in which a reader's credential yields data of jobs.
type readPath struct {
	// servesGrants is false if the path refuses every scoped reader.
	servesGrants bool
	// read tries to get the job of request. It returns "" on success, and otherwise all that the seat said.
	read func(s *scopeServer, token string, request *record.Request) (denial string)
}

// readPaths has the RPCs by their names, and the other paths by the first argument of their registration.
var readPaths = map[string]readPath{
	"GetJob": {true, func(s *scopeServer, token string, request *record.Request) string {
		return s.callUnary(token, "GetJob", map[string]any{"jobId": s.formatID(request)}, "") +
			s.callUnary(token, "GetJob", map[string]any{"jobId": s.formatID(request), "waitMs": 5}, "")
	}},
	`"GET /v1/certificates/{job...}"`: {true, func(s *scopeServer, token string, request *record.Request) string {
		return s.sendHTTP(token, "/v1/certificates/"+s.formatID(request), nil, "") + s.sendHTTP(token, "/v1/certificates/"+s.formatID(request)+"?wait_ms=5", nil, "")
	}},
	"FindJobs": {true, func(s *scopeServer, token string, request *record.Request) string {
		return s.callUnary(token, "FindJobs", map[string]any{"reference": request.Reference}, `"`+s.formatID(request)+`"`)
	}},
	"GetInput":          {true, (*scopeServer).readInput},
	"WatchResults":      {true, (*scopeServer).readFeed},
	`"GET /v1/results"`: {true, (*scopeServer).readJSONFeed},
	"Exchange":          {false, (*scopeServer).collectJob},
	`"GET /page/jobs"`: {false, func(s *scopeServer, token string, _ *record.Request) string {
		return s.sendHTTP(token, "/page/jobs", nil, "")
	}},
	`"GET /page/timeline"`: {false, func(s *scopeServer, token string, request *record.Request) string {
		return s.sendHTTP(token, "/page/timeline?job_id="+s.formatID(request), nil, "")
	}},
	"GetDeviceHead": {false, func(s *scopeServer, token string, request *record.Request) string {
		return s.callUnary(token, "GetDeviceHead", map[string]any{"device": "owner0/" + request.JobID.Device.Name}, "")
	}},
}

// exemptPaths gives the reason why each other path needs no test of a grant.
var exemptPaths = map[string]string{
	"Submit":               "It needs a device's signature over the request.",
	"ListKernels":          "It is public, and names no job.",
	"GetStatus":            "It is public, and names no job.",
	`"GET /"`:              "It serves static files.",
	`"GET /page/overview"`: "It is public, and names no job.",

	"relayprotocol.DiscoveryProtocol":                    "It is public, and names no job.",
	"deviceprotocol.FrameProtocol":                       "It is another framing of Exchange.",
	"devicev1connect.NewDeviceServiceHandler(service{s}": "Its RPCs are listed by name.",
	"devicev1connect.NewFeedServiceHandler(service{s}":   "Its RPCs are listed by name.",
}

func TestEveryPathIsTestedWithAGrant(t *testing.T) {
	var actual []string
	protoregistry.GlobalFiles.RangeFilesByPackage("tallyport.device.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			methods := file.Services().Get(serviceIndex).Methods()
			for methodIndex := range methods.Len() {
				actual = append(actual, string(methods.Get(methodIndex).Name()))
			}
		}
		return true
	})
	for _, pattern := range []string{"*.go", "../statuspage/*.go"} {
		paths, err := filepath.Glob(pattern)
		require.NoError(t, err)
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			for _, match := range regexp.MustCompile(`\.Handle(?:Func)?\(\s*([^,]+),`).FindAllSubmatch(source, -1) {
				actual = append(actual, string(match[1]))
			}
		}
	}
	require.ElementsMatch(t, slices.AppendSeq(slices.Collect(maps.Keys(readPaths)), maps.Keys(exemptPaths)), actual, "add each new path to readPaths or exemptPaths")
}

// scopeServer serves the device API and the status page of owner 0 from a real ledger.
type scopeServer struct {
	*httptest.Server
	readerBackend
	t          *testing.T
	consortium *testconsortium.Consortium
	// keys maps the name of a reader to its enrolled key.
	keys map[string]record.PublicKey
	// requests holds the jobs of owner 0, oldest first.
	requests  []*record.Request
	endCursor string
}

func (s *scopeServer) GetPrincipalKey(principal record.Principal) (record.PublicKey, bool) {
	key, isKnown := s.keys[principal.Name]
	return key, isKnown
}

func (s *scopeServer) GetDeviceHead(record.DeviceID) (uint64, record.Digest) {
	return s.requests[len(s.requests)-1].JobID.Sequence, record.Digest{}
}

func newScopeServer(t *testing.T) *scopeServer {
	c := testconsortium.New()
	stored, err := ledger.Open(vfs.NewMem(), "ledger", c.Manifest, ledger.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	s := &scopeServer{readerBackend: readerBackend{status: &devicev1.Status{Ready: true}}, t: t, consortium: c, keys: map[string]record.PublicKey{}}
	for entry := range ledgertest.GenerateEntries(c, ledgertest.Options{JobCount: 400, JobsPerEntry: 5, DeviceCount: 21, MaxCostMs: 50, ReferenceCount: 2}) {
		require.NoError(t, stored.Append(entry))
		for _, item := range entry.Records {
			if assignment, ok := item.(*record.Assignment); ok && assignment.Request.JobID.Device.Owner == 0 {
				s.requests = append(s.requests, &assignment.Request)
			}
		}
	}
	s.endCursor = feed.FormatCursor(c.Manifest.ID(), feed.Position{Height: stored.GetLastHeight() + 1})
	api := deviceapi.New(deviceapi.Config{
		Manifest: c.Manifest, Backend: s, Ledger: stored, Outcomes: ledger.NewOutcomeReader(stored),
		FetchInput: func(context.Context, record.Digest, int) ([]byte, error) { return testInput, nil },
	})
	mux := http.NewServeMux()
	mux.Handle("/", api)
	mux.Handle("/page/", statuspage.New(statuspage.Config{
		Manifest: c.Manifest, Ledger: stored, OperatorToken: "operator", GetStatus: s.GetStatus, AuthorizeReader: api.AuthorizeReader,
		ListWorkers: func(record.Owner) []scheduler.Worker { return nil },
		FetchEvents: func(context.Context, record.Endpoint, record.Digest) []jobtrace.Event { return nil },
	}))
	s.Server = httptest.NewUnstartedServer(mux)
	s.EnableHTTP2 = true
	t.Cleanup(s.Close)
	return s
}

// formatToken returns the token that readerKey signs for the reader name.
func (s *scopeServer) formatToken(name string, grant *record.Grant) string {
	m, principal := s.consortium.Manifest, record.Principal{Role: record.RoleReader, Name: name}
	return deviceprotocol.AppendGrant(deviceprotocol.FormatToken(m, principal, m.ID().Sign(readerKey, &record.ReadAuthorization{Principal: principal})), grant)
}

// enrollGrant must precede StartTLS. It returns the reader's token.
func (s *scopeServer) enrollGrant(name string, grant record.Grant) string {
	s.keys[name] = grant.ComputeCommitment(s.consortium.Manifest.ID())
	return s.formatToken(name, &grant)
}

func (s *scopeServer) formatID(request *record.Request) string {
	return s.consortium.Manifest.FormatJobID(request.JobID)
}

func (s *scopeServer) openHTTP(token, path string, body []byte) *http.Response {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.URL+path, bytes.NewReader(body))
	require.NoError(s.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	response, err := s.Client().Do(request)
	require.NoError(s.t, err)
	return response
}

// sendHTTP returns "" if the response is a success that contains expected, and otherwise the response.
func (s *scopeServer) sendHTTP(token, path string, body []byte, expected string) string {
	response := s.openHTTP(token, path, body)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	if response.StatusCode == http.StatusOK && bytes.Contains(content, []byte(expected)) {
		return ""
	}
	response.Header.Del("Date")
	return fmt.Sprint(response.Status, response.Header, string(content))
}

func (s *scopeServer) callUnary(token, method string, message map[string]any, expected string) string {
	body, err := json.Marshal(message)
	require.NoError(s.t, err)
	return s.sendHTTP(token, "/"+devicev1connect.DeviceServiceName+"/"+method, body, expected)
}

func (s *scopeServer) newContext(token string) (context.Context, context.CancelFunc) {
	ctx, call := connect.NewClientContext(s.t.Context())
	call.RequestHeader().Set("Authorization", "Bearer "+token)
	return context.WithCancel(ctx)
}

func (s *scopeServer) newRPCClient() devicev1connect.DeviceServiceClient {
	return devicev1connect.NewDeviceServiceClient(s.Client(), s.URL)
}

func (s *scopeServer) readInput(token string, request *record.Request) string {
	ctx, cancel := s.newContext(token)
	defer cancel()
	message := &devicev1.GetInputRequest{InputSha256: request.InputDigest.String(), InputBytes: 1, JobId: s.formatID(request)}
	stream, err := s.newRPCClient().GetInput(ctx, message)
	require.NoError(s.t, err)
	chunkCount := 0
	for stream.Receive() {
		chunkCount++
	}
	if chunkCount > 0 {
		return ""
	}
	return fmt.Sprint(stream.Err())
}

// scanFeed calls receive until the feed has shown request, has reached the end of the ledger, or has failed.
func (s *scopeServer) scanFeed(request *record.Request, receive func() (cursor string, jobIDs []string, err error)) string {
	for {
		switch cursor, jobIDs, err := receive(); {
		case err != nil:
			return err.Error()
		case slices.Contains(jobIDs, s.formatID(request)):
			return ""
		case cursor == s.endCursor:
			return "the feed lacks the job"
		}
	}
}

func (s *scopeServer) readFeed(token string, request *record.Request) string {
	ctx, cancel := s.newContext(token)
	defer cancel()
	stream, err := devicev1connect.NewFeedServiceClient(s.Client(), s.URL).WatchResults(ctx, &devicev1.WatchResultsRequest{Reference: request.Reference})
	require.NoError(s.t, err)
	return s.scanFeed(request, func() (_ string, jobIDs []string, _ error) {
		stream.Receive()
		for _, result := range stream.Msg().GetResults() {
			jobIDs = append(jobIDs, result.GetJobId())
		}
		return stream.Msg().GetCursor(), jobIDs, stream.Err()
	})
}

func (s *scopeServer) readJSONFeed(token string, request *record.Request) string {
	response := s.openHTTP(token, "/v1/results", nil)
	defer response.Body.Close()
	decoder := json.NewDecoder(response.Body)
	return s.scanFeed(request, func() (_ string, jobIDs []string, err error) {
		var line struct {
			Cursor  string
			Results []struct{ JobID string }
		}
		err = decoder.Decode(&line)
		for _, result := range line.Results {
			jobIDs = append(jobIDs, result.JobID)
		}
		return line.Cursor, jobIDs, err
	})
}

func (s *scopeServer) collectJob(scopedToken string, request *record.Request) string {
	ctx, cancel := s.newContext(scopedToken)
	defer cancel()
	token, grant, err := deviceprotocol.CutGrant(scopedToken)
	require.NoError(s.t, err)
	query := deviceprotocol.Query{Kind: deviceprotocol.QueryCollect, JobID: request.JobID, Grant: grant}
	query.Principal, query.Signature, err = deviceprotocol.ParseToken(s.consortium.Manifest, token)
	require.NoError(s.t, err)
	opened, err := s.newRPCClient().Exchange(ctx)
	require.NoError(s.t, err)
	defer func() { _, _ = opened.CloseRequest(), opened.CloseResponse() }()
	require.NoError(s.t, opened.Send(&devicev1.ExchangeRequest{Queries: codec.Append(nil, &deviceprotocol.QueryBatch{query})}))
	if answer := (stream{opened, s.t}).receiveAnswers(1)[0]; answer.Ack == nil {
		return fmt.Sprint(answer)
	}
	return ""
}

// newGrant covers the kernel and the reference of request for an hour.
func newGrant(request *record.Request) record.Grant {
	return record.Grant{
		ReaderKey: record.GetPublicKey(readerKey), Kernels: []string{request.Kernel}, References: []string{request.Reference},
		IncludesInputs: true, ExpiryMs: uint64(time.Now().Add(time.Hour).UnixMilli()),
	}
}

func (s *scopeServer) findRequest(match func(*record.Request) bool) *record.Request {
	index := slices.IndexFunc(s.requests, match)
	require.GreaterOrEqual(s.t, index, 0)
	return s.requests[index]
}

func (s *scopeServer) findCovered() *record.Request {
	return s.findRequest(func(request *record.Request) bool { return request.Kernel == "plate-read" })
}

func TestEveryReadPathEnforcesTheGrant(t *testing.T) {
	for name, path := range readPaths {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScopeServer(t)
			covered := s.findCovered()
			grant := newGrant(covered)
			widened, expired := grant, grant
			widened.Kernels, expired.ExpiryMs = nil, 1
			s.keys["full"], s.keys["revoked"] = record.GetPublicKey(readerKey), record.PublicKey{}
			fullToken, scopedToken := s.formatToken("full", nil), s.enrollGrant("scoped", grant)
			invalidTokens := map[string]string{
				"omitted grant": s.formatToken("scoped", nil), "widened grant": s.formatToken("scoped", &widened), "expired grant": s.enrollGrant("expired", expired),
				"revoked grant": s.formatToken("revoked", &grant), "unknown grant": s.formatToken("unknown", &grant),
			}
			foreign := grant
			foreign.ReaderKey = record.GetPublicKey(testconsortium.DeriveKey("other"))
			invalidTokens["another key's grant"] = s.enrollGrant("foreign", foreign)
			s.StartTLS()

			require.Empty(t, path.read(s, fullToken, covered))
			require.Equal(t, path.servesGrants, path.read(s, scopedToken, covered) == "")
			for cause, token := range invalidTokens {
				require.NotEmpty(t, path.read(s, token, covered), cause)
			}
			for _, excluded := range []*record.Request{
				s.findRequest(func(r *record.Request) bool { return r.Kernel != covered.Kernel && r.Reference == covered.Reference }),
				s.findRequest(func(r *record.Request) bool { return r.Kernel == covered.Kernel && r.Reference != covered.Reference }),
			} {
				require.Empty(t, path.read(s, fullToken, excluded))
				absent := *excluded
				if absent.JobID.Sequence += 1000; absent.Reference != covered.Reference {
					absent.Reference = "unused"
				}
				denial := path.read(s, scopedToken, excluded)
				require.NotEmpty(t, denial)
				require.Equal(t, path.read(s, scopedToken, &absent), denial)
			}
		})
	}
}
