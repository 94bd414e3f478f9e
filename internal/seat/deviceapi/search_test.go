package deviceapi_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// readerBackend knows one key for every principal, and no device's head.
type readerBackend struct {
	deviceapi.Backend
	status *devicev1.Status
}

var readerKey = testconsortium.DeriveKey("reader")

func (readerBackend) GetPrincipalKey(record.Principal) (record.PublicKey, bool) {
	return record.GetPublicKey(readerKey), true
}
func (readerBackend) GetDeviceHead(record.DeviceID) (uint64, record.Digest) {
	return 0, record.Digest{}
}
func (b readerBackend) GetStatus() *devicev1.Status { return b.status }

// newReaderCall returns a function that makes one JSON call as a reader of owner.
func newReaderCall(c *testconsortium.Consortium, stored *ledger.Ledger, status *devicev1.Status, owner record.Owner) func(procedure, body string) *httptest.ResponseRecorder {
	return newServerCall(c, deviceapi.New(deviceapi.Config{Manifest: c.Manifest, Backend: readerBackend{status: status}, Ledger: stored}), owner)
}

func newServerCall(c *testconsortium.Consortium, server *deviceapi.Server, owner record.Owner) func(procedure, body string) *httptest.ResponseRecorder {
	principal := record.Principal{Owner: owner, Role: record.RoleReader, Name: "analyst"}
	token := deviceprotocol.FormatToken(c.Manifest, principal, c.Manifest.ID().Sign(readerKey, &record.ReadAuthorization{Principal: principal}))
	return func(procedure, body string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(http.MethodPost, procedure, strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Authorization", "Bearer "+token)
		server.ServeHTTP(response, request)
		return response
	}
}

func TestSeatThatLacksHeightsRefusesASearch(t *testing.T) {
	c := testconsortium.New()
	entries := slices.Collect(ledgertest.GenerateEntries(c, ledgertest.Options{JobCount: 30, MaxCostMs: 60}))
	request := entries[0].Records[0].(*record.Assignment).Request
	stored, err := ledger.Open(vfs.NewMem(), "ledger", c.Manifest, ledger.Options{})
	require.NoError(t, err)
	defer stored.Close()
	require.NoError(t, stored.Append(entries[len(entries)-1]))
	callSeat := newReaderCall(c, stored, &devicev1.Status{Phase: "catching_up"}, request.JobID.Device.Owner)
	require.Equal(t, http.StatusServiceUnavailable, callSeat(devicev1connect.DeviceServiceGetJobProcedure, `{"jobId":"`+c.Manifest.FormatJobID(request.JobID)+`"}`).Code)
	response := callSeat(devicev1connect.DeviceServiceFindJobsProcedure, `{"reference":"`+request.Reference+`"}`)
	require.Equal(t, http.StatusServiceUnavailable, response.Code, "gaps %v, body %s", stored.ListGaps(), response.Body)

	callSeat = newReaderCall(c, stored, &devicev1.Status{Ready: true}, request.JobID.Device.Owner)
	search := func(fields string) *httptest.ResponseRecorder {
		return callSeat(devicev1connect.DeviceServiceFindJobsProcedure, `{"reference":"`+request.Reference+`"`+fields+`}`)
	}
	require.Equal(t, http.StatusServiceUnavailable, search("").Code, "a ready seat with a gap")
	require.JSONEq(t, `{"incomplete":true}`, search(`,"allowIncomplete":true`).Body.String())
	require.NoError(t, stored.Backfill(entries))
	require.Contains(t, search("").Body.String(), c.Manifest.FormatJobID(request.JobID))
}

// runInChildProcess calls test in a process that runs no other test.
func runInChildProcess(t *testing.T, test func(t *testing.T)) {
	const childVariable = "TALLYPORT_TEST_IS_CHILD"
	if os.Getenv(childVariable) != "" {
		test(t)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
}

// MemStats.HeapSys is the peak of the whole process, so other tests must not contribute to it.
func TestSearchesStayWithinTheLookupLimit(t *testing.T) {
	runInChildProcess(t, checkConcurrentSearches)
}

func checkConcurrentSearches(t *testing.T) {
	const callCount = 8
	c := testconsortium.New()
	stored, err := ledger.Open(vfs.Default, t.TempDir(), c.Manifest, ledger.Options{})
	require.NoError(t, err)
	defer stored.Close()
	for entry := range ledgertest.GenerateEntries(c, ledgertest.Options{JobCount: 400_000, HasUnsignedWorkerVotes: true, JobsPerEntry: 300, ReferenceCount: 43, MaxCostMs: 60}) {
		require.NoError(t, stored.Append(entry))
	}
	require.NoError(t, stored.Sync())
	reference := ledgertest.FormatReference(1)
	observed := &observedLedger{Ledger: stored, t: t, baseBytes: measureHeapBytes()}
	callSeat := newServerCall(c, deviceapi.New(deviceapi.Config{Manifest: c.Manifest, Backend: readerBackend{status: &devicev1.Status{Ready: true}}, Ledger: observed}), 0)
	var calls sync.WaitGroup
	var successCount atomic.Int32
	for range callCount {
		calls.Go(func() {
			response := callSeat(devicev1connect.DeviceServiceFindJobsProcedure, `{"limit":1000,"reference":"`+reference+`"}`)
			if response.Code != http.StatusServiceUnavailable && assert.Equal(t, 1000, strings.Count(response.Body.String(), `"jobId"`)) {
				successCount.Add(1)
			}
		})
	}
	calls.Wait()
	require.Positive(t, successCount.Load())
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	require.Less(t, stats.HeapSys, uint64(1<<30), "peak heap size")
}

// observedLedger requires that searches do not overlap, and that their results retain no entries.
type observedLedger struct {
	*ledger.Ledger
	t           *testing.T
	baseBytes   int64
	searchCount atomic.Int32
}

func (l *observedLedger) FindByReference(owner record.Owner, reference string, limit int, match func(*record.Request) bool) ([]*record.Ack, []ledger.Range, error) {
	defer l.searchCount.Add(-1)
	assert.EqualValues(l.t, 1, l.searchCount.Add(1))
	acks, gaps, err := l.Ledger.FindByReference(owner, reference, limit, match)
	retainedBytes := measureHeapBytes() - l.baseBytes
	l.t.Logf("%d acks and the caches retain %d MiB", len(acks), retainedBytes>>20)
	assert.Less(l.t, retainedBytes, int64(64<<20))
	return acks, gaps, err
}

func measureHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestSearchStatesTruncationAndPrunedHeight(t *testing.T) {
	c, disk := testconsortium.New(), vfs.NewMem()
	stored, err := ledger.Open(disk, "ledger", c.Manifest, ledger.Options{})
	require.NoError(t, err)
	defer stored.Close()
	for entry := range ledgertest.GenerateEntries(c, ledgertest.Options{JobCount: 100, ReferenceCount: 3, MaxCostMs: 60}) {
		require.NoError(t, stored.Append(entry))
	}
	callSeat := newReaderCall(c, stored, &devicev1.Status{Ready: true}, 0)
	search := func(limit int) *devicev1.FindJobsResponse {
		body := callSeat(devicev1connect.DeviceServiceFindJobsProcedure, fmt.Sprintf(`{"reference":%q,"limit":%d}`, ledgertest.FormatReference(1), limit)).Body
		response := new(devicev1.FindJobsResponse)
		require.NoError(t, protojson.Unmarshal(body.Bytes(), response))
		return response
	}
	jobCount := len(search(0).GetJobs())
	require.Greater(t, jobCount, 1)
	require.False(t, search(jobCount).GetTruncated())
	require.True(t, search(jobCount-1).GetTruncated())

	require.NoError(t, stored.Seal())
	_, err = stored.Archive(t.Context(), disk, "archive")
	require.NoError(t, err)
	_, err = stored.Prune(t.Context(), disk, "archive", 0)
	require.NoError(t, err)
	require.Equal(t, stored.GetLastHeight(), search(0).GetPrunedHeight())
}

// partlyPrunedLedger has the assignments of all jobs, but has pruned the outcomes of prunedJobs.
type partlyPrunedLedger struct {
	*ledger.Ledger
	prunedJobs map[record.JobID]bool
}

func (l partlyPrunedLedger) FindJob(id record.JobID) (*ledger.Job, error) {
	if l.prunedJobs[id] {
		return nil, ledger.ErrPruned
	}
	return l.Ledger.FindJob(id)
}

func TestPrunedJobsDoNotCountTowardASearchLimit(t *testing.T) {
	c := testconsortium.New()
	stored, err := ledger.Open(vfs.NewMem(), "ledger", c.Manifest, ledger.Options{})
	require.NoError(t, err)
	defer stored.Close()
	require.NoError(t, stored.Backfill(slices.Collect(ledgertest.GenerateEntries(c, ledgertest.Options{JobCount: 10, DeviceCount: 1, ReferenceCount: 1, MaxCostMs: 60}))))
	prunedJobs := map[record.JobID]bool{}
	for _, sequence := range []uint64{1, 5, 6, 7, 8, 9, 10} {
		prunedJobs[record.JobID{Device: ledgertest.GetDeviceID(0), Sequence: sequence}] = true
	}
	for limit, isTruncated := range map[int]bool{2: true, 3: false} {
		server := deviceapi.New(deviceapi.Config{Manifest: c.Manifest, Backend: readerBackend{status: &devicev1.Status{Ready: true}}, Ledger: partlyPrunedLedger{stored, prunedJobs}})
		body := newServerCall(c, server, 0)(devicev1connect.DeviceServiceFindJobsProcedure, fmt.Sprintf(`{"reference":%q,"limit":%d}`, ledgertest.FormatReference(1), limit)).Body
		response := new(devicev1.FindJobsResponse)
		require.NoError(t, protojson.Unmarshal(body.Bytes(), response))
		require.Len(t, response.GetJobs(), limit)
		require.Equal(t, isTruncated, response.GetTruncated())
	}
}

// refilledLedger closes its gaps as soon as a search has read the entries.
type refilledLedger struct {
	*ledger.Ledger
	entries []*record.LedgerEntry
}

func (l refilledLedger) FindByReference(owner record.Owner, reference string, limit int, match func(*record.Request) bool) ([]*record.Ack, []ledger.Range, error) {
	acks, gaps, err := l.Ledger.FindByReference(owner, reference, limit, match)
	return acks, gaps, errors.Join(err, l.Backfill(l.entries))
}

func TestSearchFlagsAGapThatOpensAndClosesWhileItRuns(t *testing.T) {
	c, directory := testconsortium.New(), t.TempDir()
	entries := slices.Collect(ledgertest.GenerateEntries(c, ledgertest.Options{JobCount: 30, MaxCostMs: 60}))
	request := entries[0].Records[0].(*record.Assignment).Request
	stored, err := ledger.Open(vfs.Default, directory, c.Manifest, ledger.Options{})
	require.NoError(t, err)
	defer stored.Close()
	require.NoError(t, stored.Backfill(entries))
	paths, err := filepath.Glob(filepath.Join(directory, "*.segment"))
	require.NoError(t, errors.Join(err, os.Remove(paths[0])))
	server := deviceapi.New(deviceapi.Config{Manifest: c.Manifest, Backend: readerBackend{status: &devicev1.Status{Ready: true}}, Ledger: refilledLedger{stored, entries}})
	response := newServerCall(c, server, request.JobID.Device.Owner)(devicev1connect.DeviceServiceFindJobsProcedure, `{"allowIncomplete":true,"reference":"`+request.Reference+`"}`)
	require.JSONEq(t, `{"incomplete":true}`, response.Body.String())
}

// restoredLedger has ackCount assignments with each reference, and has pruned all their outcomes.
type restoredLedger struct {
	deviceapi.Ledger
	ackCount     int
	prunedHeight uint64
}

func (l restoredLedger) FindByReference(_ record.Owner, _ string, limit int, _ func(*record.Request) bool) ([]*record.Ack, []ledger.Range, error) {
	return slices.Repeat([]*record.Ack{{Inclusion: record.Inclusion{Checkpoint: new(record.SignedCheckpoint)}, Record: new(record.Assignment)}}, min(limit, l.ackCount)), nil, nil
}
func (restoredLedger) FindJob(record.JobID) (*ledger.Job, error) { return nil, ledger.ErrPruned }
func (restoredLedger) ListGaps() []ledger.Range                  { return nil }
func (restoredLedger) GetLastHeight() uint64                     { return 0 }
func (l restoredLedger) ListPruned() []ledger.Range {
	return []ledger.Range{{First: l.prunedHeight, Last: l.prunedHeight}}
}

// A client takes an empty list that is truncated for no answer.
func TestSearchOfManyPrunedJobsStatesOnlyThePrunedHeight(t *testing.T) {
	c := testconsortium.New()
	stored := restoredLedger{ackCount: 10 * deviceprotocol.MaxFindLimit, prunedHeight: 9}
	server := deviceapi.New(deviceapi.Config{Manifest: c.Manifest, Backend: readerBackend{status: &devicev1.Status{Ready: true}}, Ledger: stored})
	require.JSONEq(t, `{"prunedHeight":"9"}`, newServerCall(c, server, 0)(devicev1connect.DeviceServiceFindJobsProcedure, `{"reference":"R"}`).Body.String())
}
