package statuspage

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

func TestNewcomersJobIDDoesNotOpenItsPredecessorsJob(t *testing.T) {
	f := newFixture(t)
	f.appendForgedJob()
	f.consortium.Enact(f.lastEntry, testconsortium.ReplaceOwner(2, "rail"))
	require.Equal(t, http.StatusOK, f.sendRequest(timelinePath, "operator").Code)
	require.Equal(t, http.StatusNotFound, f.sendRequest("/page/timeline?job_id=rail/secret-device/1", "operator").Code)
}

func TestRejectedJobIsListedAsRejected(t *testing.T) {
	f := newFixture(t)
	id := record.JobID{Device: record.DeviceID{Name: "gate"}, Sequence: 1}
	f.appendEntry(&record.Outcome{JobID: id, Status: record.StatusCertified, Output: []byte(`{"error":{"code":"unsupported_format"}}`)})
	require.Contains(t, f.sendRequest("/page/jobs", "operator").Body.String(), `"label":"rejected"`)
}

// observedResponse calls onWrite where a client that stops reading would block the handler.
type observedResponse struct {
	http.ResponseWriter
	onWrite func()
}

func (r observedResponse) Write(data []byte) (int, error) {
	r.onWrite()
	return len(data), nil
}

func TestUnreadResponseBlocksNoOtherJobRead(t *testing.T) {
	f := newFixture(t)
	f.appendForgedJob()
	request, isFree := httptest.NewRequest(http.MethodGet, timelinePath, nil), false
	request.Header.Set("Authorization", "Bearer operator")
	f.ServeHTTP(observedResponse{httptest.NewRecorder(), func() { isFree = f.jobReads.TryAcquire(1) }}, request)
	require.True(t, isFree)
}
