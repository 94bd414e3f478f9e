package operator_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

const testToken = "0123456789abcdef"

var (
	firstKey  = record.GetPublicKey(testconsortium.DeriveKey("first"))
	secondKey = record.GetPublicKey(testconsortium.DeriveKey("second"))
)

// fakeBackend serves one request at a time.
type fakeBackend struct {
	phase             operator.Phase
	keys              map[record.Principal]record.PublicKey
	ownersWithWorkers int
	timeSinceReady    time.Duration
}

func (b *fakeBackend) GetStatus() operator.Status {
	return operator.Status{Phase: b.phase, OwnersWithWorkers: b.ownersWithWorkers, TimeSinceReady: b.timeSinceReady}
}

func (b *fakeBackend) Enroll(_ context.Context, enrollments []record.Enrollment, checkKey operator.KeyCheck) error {
	for _, enrollment := range enrollments {
		key, known := b.keys[enrollment.Principal]
		if err := checkKey(enrollment, key, known); err != nil {
			return err
		}
	}
	for _, enrollment := range enrollments {
		b.keys[enrollment.Principal] = enrollment.Key
	}
	return nil
}

func newHandler() (http.Handler, *fakeBackend) {
	backend := &fakeBackend{operator.PhaseReady, map[record.Principal]record.PublicKey{}, record.VoteQuorum, time.Minute}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGauge(prometheus.GaugeOpts{Name: "test_gauge"}))
	return operator.NewHandler(operator.Config{
		Owner: 3, Address: "seat.example:7070", Token: testToken, Backend: backend, Gatherer: registry, Logger: slog.New(slog.DiscardHandler),
		StatusPage: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "page") }),
	}), backend
}

func startServer(t *testing.T) (address string, backend *fakeBackend) {
	handler, backend := newHandler()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String(), backend
}

func TestReadOnlyRoutes(t *testing.T) {
	handler, backend := newHandler()
	requireResponse := func(url string, expectedCode int, expectedText string) {
		t.Helper()
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, url, nil))
		require.Equal(t, expectedCode, recorder.Code, url)
		require.Contains(t, recorder.Body.String(), expectedText, url)
	}
	requireResponse("http://localhost:7070/readyz", http.StatusOK, "ready")
	requireResponse("http://127.0.0.1:7070/metrics", http.StatusOK, "test_gauge 0")
	requireResponse("http://[::1]:7070/v1/status", http.StatusOK, `"phase":"ready"`)
	requireResponse("http://seat.example:7070/", http.StatusOK, "page")
	requireResponse("http://other.example:7070/v1/status", http.StatusForbidden, "Host header")
	requireResponse("http://localhost.other.example/", http.StatusForbidden, "Host header")
	backend.ownersWithWorkers--
	requireResponse("http://localhost/readyz", http.StatusServiceUnavailable, "too_few_workers")
	backend.timeSinceReady = time.Second
	requireResponse("http://localhost/readyz", http.StatusOK, "ready")
	backend.phase = operator.PhaseRecovering
	requireResponse("http://localhost/readyz", http.StatusServiceUnavailable, "recovering")
	requireResponse("http://localhost/healthz", http.StatusOK, "ok")
}

func TestEnrollReplaceRevoke(t *testing.T) {
	address, backend := startServer(t)
	client, principal := operator.NewClient(address, testToken), record.Principal{Owner: 3, Role: record.RoleDevice, Name: "cam"}
	request := operator.EnrollRequest{Role: record.RoleDevice, Entries: []operator.Entry{{Name: "cam", Key: firstKey}}}
	requireEnrollment := func(expected operator.EnrollResponse) {
		t.Helper()
		response, err := client.Enroll(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, expected, response)
		require.Equal(t, map[record.Principal]record.PublicKey{principal: request.Entries[0].Key}, backend.keys)
	}
	requireEnrollment(operator.EnrollResponse{Changed: 1})
	requireEnrollment(operator.EnrollResponse{Unchanged: 1})

	request.Entries[0].Key = secondKey
	_, err := client.Enroll(t.Context(), request)
	require.ErrorContains(t, err, "device cam is revoked or has another key")
	require.Equal(t, firstKey, backend.keys[principal])
	request.Replace = true
	requireEnrollment(operator.EnrollResponse{Changed: 1})

	request.Entries[0].Key, request.Revoke = record.PublicKey{}, true
	requireEnrollment(operator.EnrollResponse{Changed: 1})
}

func TestInvalidEnrollmentChangesNothing(t *testing.T) {
	address, backend := startServer(t)
	valid := operator.Entry{Name: "valid", Key: firstKey}
	requireRejection := func(token string, request operator.EnrollRequest, expected string) {
		t.Helper()
		request.Role = record.RoleDevice
		_, err := operator.NewClient(address, token).Enroll(t.Context(), request)
		require.ErrorContains(t, err, expected)
		require.Empty(t, backend.keys)
	}
	for expected, entry := range map[string]operator.Entry{
		"key of identity: not a canonical": {Name: "identity", Key: record.PublicKey{1}},
		"entry keyless must have a key":    {Name: "keyless"},
		"name valid appears twice":         valid,
		`name "a/b" must be`:               {Name: "a/b", Key: secondKey},
	} {
		requireRejection(testToken, operator.EnrollRequest{Entries: []operator.Entry{valid, entry}}, expected)
	}
	requireRejection(testToken, operator.EnrollRequest{Entries: []operator.Entry{{Name: "typo"}}, Revoke: true}, "device typo is not enrolled")
	requireRejection("wrong", operator.EnrollRequest{Entries: []operator.Entry{valid}}, "status 401")
	requireRejection("", operator.EnrollRequest{Entries: []operator.Entry{valid}}, "status 401")
	backend.phase = operator.PhaseCatchingUp
	requireRejection(testToken, operator.EnrollRequest{Entries: []operator.Entry{valid}}, "phase catching_up")
}

func TestListLargerThanOneRequest(t *testing.T) {
	address, backend := startServer(t)
	request := operator.EnrollRequest{Role: record.RoleReader, Revoke: true}
	for index := range 230_000 {
		name := fmt.Sprintf("%0*d", record.MaxNameBytes, index)
		backend.keys[record.Principal{Owner: 3, Role: record.RoleReader, Name: name}] = firstKey
		request.Entries = append(request.Entries, operator.Entry{Name: name})
	}
	response, err := operator.NewClient(address, testToken).Enroll(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, operator.EnrollResponse{Changed: len(request.Entries)}, response)
}

func FuzzEnrollmentBody(f *testing.F) {
	f.Add(fmt.Sprintf(`{"role":"device","entries":[{"name":"cam","key":"%s"}]}`, firstKey))
	f.Add(`{"role":"worker","revoke":true,"entries":[{"name":"a"},null]}`)
	f.Fuzz(func(t *testing.T, body string) {
		handler, backend := newHandler()
		request, recorder := httptest.NewRequest(http.MethodPost, "http://localhost/v1/enrollments", strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+testToken)
		handler.ServeHTTP(recorder, request)
		require.Equal(t, recorder.Code == http.StatusOK, len(backend.keys) > 0)
	})
}
