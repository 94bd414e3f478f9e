package statuspage

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

const timelinePath = "/page/timeline?job_id=owner2/secret-device/1"

// fixture is a page over a ledger in memory. The token of an owner's reader is the owner's name.
type fixture struct {
	*Page
	t          *testing.T
	consortium *testconsortium.Consortium
	lastEntry  *record.LedgerEntry
}

func newFixture(t *testing.T) *fixture {
	consortium := testconsortium.New()
	store, err := ledger.Open(vfs.NewMem(), "ledger", consortium.Manifest, ledger.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return &fixture{t: t, consortium: consortium, Page: New(Config{
		Manifest: consortium.Manifest, Ledger: store, OperatorToken: "operator",
		GetStatus:   func() *devicev1.Status { return &devicev1.Status{Seat: "owner0"} },
		ListWorkers: func(record.Owner) []scheduler.Worker { return nil },
		FetchEvents: func(context.Context, record.Endpoint, record.Digest) []jobtrace.Event { return nil },
		AuthorizeReader: func(request *http.Request) (record.Principal, error) {
			owner, err := consortium.Manifest.FindOwner(request.Header.Get("Authorization")[len("Bearer "):])
			return record.Principal{Owner: owner}, err
		},
	})}
}

func (f *fixture) appendEntry(records ...record.Record) {
	f.lastEntry = f.consortium.NewEntry(f.lastEntry, records...)
	require.NoError(f.t, f.config.Ledger.Append(f.lastEntry))
	f.NotifyEntry(f.lastEntry)
}

// appendForgedJob logs a job of owner2 at heights 1 to 3, for which owner5 forges the output, and
// returns the evidence.
func (f *fixture) appendForgedJob() *record.Evidence {
	id := f.config.Manifest.ID()
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Owner: 2, Name: "secret-device"}, Sequence: 1}, Kernel: "cold-chain", Reference: "secret-reference"}
	digest := id.Hash(&request)
	createReplica := func(owner record.Owner) record.Endpoint {
		return record.Endpoint{Worker: record.WorkerID{Owner: owner}}
	}
	evidence := &record.Evidence{Kind: record.EvidenceForgedVote, Accused: 5}
	createVote := func(owner record.Owner, output string) *record.VoteBatch {
		batch := f.consortium.NewVoteBatch(owner, record.Vote{RequestDigest: digest, Worker: record.WorkerID{Owner: owner}, Output: []byte(output)})
		evidence.Votes = append(evidence.Votes, batch.ProveVote(id, 0))
		return batch
	}
	f.appendEntry(&record.Assignment{Request: request, EntrySeat: 4, Replicas: []record.Endpoint{createReplica(0), createReplica(1), createReplica(5)}})
	f.appendEntry(createVote(5, "secret-forged"), createVote(0, "secret-output"),
		&record.Extension{JobID: request.JobID, RequestDigest: digest, Reason: record.ReasonMismatch, Replicas: []record.Endpoint{createReplica(3)}},
		createVote(1, "secret-output"))
	f.appendEntry(createVote(3, "secret-output"), &record.Outcome{
		JobID: request.JobID, RequestDigest: digest, Status: record.StatusCertified, Output: []byte("secret-output"),
		Votes: []record.VoteReference{{Height: 2}, {Worker: record.WorkerID{Owner: 1}, Height: 2}, {Worker: record.WorkerID{Owner: 3}, Height: 3}},
	})
	return evidence
}

func (f *fixture) sendRequest(path, token string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	f.ServeHTTP(response, request)
	return response
}

func TestTimelineIsInLogOrder(t *testing.T) {
	f := newFixture(t)
	f.appendForgedJob()
	var actual timeline
	require.NoError(t, json.Unmarshal(f.sendRequest(timelinePath, "owner2").Body.Bytes(), &actual))
	require.False(t, actual.Incomplete)
	require.Equal(t, []event{
		{Kind: "assignment", Height: 1, Detail: "entered at owner4", Workers: []string{"owner0/0", "owner1/0", "owner5/0"}},
		{Kind: "vote", Height: 2, OffsetMs: 10, Detail: "contradicts", Workers: []string{"owner5/0"}, Output: "secret-forged"},
		{Kind: "vote", Height: 2, OffsetMs: 10, Detail: "agrees", Workers: []string{"owner0/0"}},
		{Kind: "extension", Height: 2, OffsetMs: 10, Detail: "mismatch", Workers: []string{"owner3/0"}, Causes: []string{"owner5/0"}},
		{Kind: "vote", Height: 2, OffsetMs: 10, Detail: "agrees", Workers: []string{"owner1/0"}},
		{Kind: "vote", Height: 3, OffsetMs: 20, Detail: "agrees", Workers: []string{"owner3/0"}},
		{Kind: "outcome", Height: 3, OffsetMs: 20, Detail: "certified", Output: "secret-output"},
	}, actual.Events)

	f.lastEntry = f.consortium.NewEntry(f.lastEntry) // Leaves a gap within the window of late votes.
	f.appendEntry()
	require.Contains(t, f.sendRequest(timelinePath, "owner2").Body.String(), `"incomplete":true`)
}

func TestJobsNeedACredentialOfTheirOwner(t *testing.T) {
	f := newFixture(t)
	f.appendEntry(f.appendForgedJob())
	for _, test := range []struct {
		path, token string
		code        int
		showsJob    bool
	}{
		{timelinePath, "operator", http.StatusOK, true},
		{timelinePath, "owner2", http.StatusOK, true},
		{timelinePath, "owner3", http.StatusForbidden, false},
		{timelinePath + "0", "owner3", http.StatusForbidden, false},
		{timelinePath + "0", "owner2", http.StatusNotFound, false},
		{timelinePath, "", http.StatusUnauthorized, false},
		{"/page/timeline?job_id=x", "owner2", http.StatusBadRequest, false},
		{"/page/timeline?evidence=4-0", "owner2", http.StatusOK, true},
		{"/page/timeline?evidence=4-0", "owner3", http.StatusForbidden, false},
		{"/page/timeline?evidence=4-1", "owner2", http.StatusBadRequest, false},
		{"/page/timeline?evidence=1-0", "owner2", http.StatusBadRequest, false},
		{"/page/jobs", "operator", http.StatusOK, true},
		{"/page/jobs", "owner2", http.StatusOK, true},
		{"/page/jobs", "owner3", http.StatusOK, false},
		{"/page/jobs", "operator2", http.StatusUnauthorized, false},
		{"/page/overview?range=5m", "", http.StatusOK, false},
		{"/page/overview?range=1y", "", http.StatusBadRequest, false},
		{"/", "", http.StatusOK, false},
	} {
		response := f.sendRequest(test.path, test.token)
		require.Equal(t, test.code, response.Code, "%+v", test)
		require.Equal(t, test.showsJob, strings.Contains(response.Body.String(), "secret"), "%+v", test)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'")
	}
}

func TestAffectedJobStaysFindable(t *testing.T) {
	f := newFixture(t)
	evidence := f.appendForgedJob()
	for sequence := range uint64(1100) {
		f.appendEntry(&record.Outcome{JobID: record.JobID{Device: record.DeviceID{Owner: 2, Name: "other"}, Sequence: sequence + 1}, Status: record.StatusDeadlineExceeded})
	}
	f.appendEntry(evidence)
	require.Contains(t, f.sendRequest("/page/overview?range=5m", "").Body.String(), `"job_key":"1104-0"`)
	require.Contains(t, f.sendRequest("/page/timeline?evidence=1104-0", "owner2").Body.String(), `"job_id":"owner2/secret-device/1"`)
	listed := f.sendRequest("/page/jobs", "owner2").Body.String()
	require.Contains(t, listed, `"job_id":"owner2/secret-device/1","label":"mismatch"`)
	require.Equal(t, maxJobsPerLabel, strings.Count(listed, "deadline_exceeded"))
}

func TestTimelineNamesWorkersAndTimesOnlyItsOwn(t *testing.T) {
	f := newFixture(t)
	f.config.Owner = 3
	f.config.FetchEvents = func(context.Context, record.Endpoint, record.Digest) (events []jobtrace.Event) {
		// The worker waits 100 ms for the order to run, which is no queueing.
		for kind, offsetMs := range map[jobtrace.Kind]int64{
			jobtrace.TaskReceived: 0, jobtrace.InputReceived: 7, jobtrace.RunQueued: 107, jobtrace.RunStarted: 115, jobtrace.RunEnded: 124, jobtrace.TaskEnded: 130,
		} {
			events = append(events, jobtrace.Event{Kind: kind, Time: time.UnixMilli(offsetMs)})
		}
		return events
	}
	f.config.ListWorkers = func(record.Owner) []scheduler.Worker { return []scheduler.Worker{{Name: "gate-1"}} }
	f.appendForgedJob()
	body := f.sendRequest(timelinePath, "operator").Body.String()
	require.Contains(t, body, `["owner0/gate-1","owner1/gate-1","owner5/gate-1"]`)
	require.Contains(t, body, `"own_workers":[{"worker":"owner3/gate-1","timing":{"input_ms":7,"queue_ms":8,"compute_ms":9,"finished_stage_count":3}}]`)
}

func TestOverviewFollowsEvidence(t *testing.T) {
	f := newFixture(t)
	readOverview := func() string { return f.sendRequest("/page/overview?range=24h", "").Body.String() }
	evidence := f.appendForgedJob()
	require.Contains(t, readOverview(), `"evidence":[]`)
	f.appendEntry(evidence)
	require.Contains(t, readOverview(), `"evidence":[{"kind":"forged_vote","accused":"owner5","height":4,`)

	require.NoError(t, f.config.Ledger.Close())
	f.NotifyEntry(f.lastEntry)
	require.Regexp(t, `"seat":"owner0".*"evidence_error":".*closed`, readOverview())
}

func TestHistoryIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counters := Counters{IsCurrent: true}
		page := New(Config{ListWorkers: func(record.Owner) []scheduler.Worker { return nil }, GetCounters: func() Counters {
			counters.Certified += 50
			counters.JobDuration.Observe(100 * time.Millisecond)
			return counters
		}})
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Hour)
		defer cancel()
		page.Run(ctx)
		for name, expectedCount := range map[string]int{"5m": 300, "24h": 1440} {
			points := page.histories[name].listPoints()
			require.Len(t, points, expectedCount)
			newest := points[len(points)-1]
			require.WithinDuration(t, time.Now(), time.UnixMilli(newest.TimeMs), time.Minute)
			require.Equal(t, 50.0, *newest.CertifiedPerSecond)
			require.InDelta(t, 100, *newest.JobP50Ms, 25)
			require.Nil(t, newest.AckP50Ms)
		}
	})
}

func TestHistorySkipsCatchUpAndCounterResets(t *testing.T) {
	h := newHistories()["5m"]
	for second, counters := range []Counters{
		{IsCurrent: true}, {IsCurrent: true, Certified: 10}, {Certified: 5000},
		{IsCurrent: true, Certified: 9000}, {IsCurrent: true, Certified: 9020}, {IsCurrent: true, Certified: 1}, {IsCurrent: true, Certified: 31},
	} {
		h.addSample(time.Unix(int64(second), 0), &counters)
	}
	var rates []*float64
	for _, current := range h.listPoints() {
		rates = append(rates, current.CertifiedPerSecond)
	}
	require.Equal(t, []*float64{new(10.0), nil, new(20.0), nil, new(30.0)}, rates)
}
