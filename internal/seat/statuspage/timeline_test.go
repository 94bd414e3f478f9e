package statuspage

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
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
	f.slowest.addEntry(&record.LedgerEntry{Records: []record.Record{&record.Assignment{Request: record.Request{JobID: id}}, f.lastEntry.Records[0]}}, uint64(time.Now().UnixMilli()))
	require.Equal(t, "rejected", f.slowest.listJobs(func(record.Owner, uint32) bool { return true })[0].Label)
}

// readFailoverTimeline returns the timeline of a job whose outcome is at 20 ms. deliveryDelays has the time from then to each delivery,
// by worker index. Worker 0 is in the log, and is down from 1 to 2 s after the outcome.
func readFailoverTimeline(t *testing.T, deliveryDelays map[uint16]time.Duration) (actual timeline) {
	f := newFixture(t)
	f.appendForgedJob()
	outcomeTime := time.UnixMilli(int64(f.lastEntry.Checkpoint.WallTimeMs))
	f.config.ListWorkers = func(owner record.Owner) (workers []scheduler.Worker) {
		for index, name := range []string{"paused", "uninvolved", "successor"} {
			worker := scheduler.Worker{Name: name, State: payload.WorkerUp}
			worker.Endpoint = record.Endpoint{Worker: record.WorkerID{Owner: owner, Index: uint16(index)}, Address: name, TLSKey: record.PublicKey{1}}
			workers = append(workers, worker)
		}
		return workers
	}
	f.config.FetchEvents = func(_ context.Context, endpoint record.Endpoint, _ record.Digest) []jobtrace.Event {
		if delay, found := deliveryDelays[endpoint.Worker.Index]; found {
			return []jobtrace.Event{{Kind: jobtrace.Delivered, Time: outcomeTime.Add(delay)}}
		}
		return nil
	}
	f.outages.addSample(outcomeTime.UnixMilli()+1000, []string{"owner0/paused"})
	f.outages.addSample(outcomeTime.UnixMilli()+2000, []string{"owner0/paused"})
	require.NoError(t, json.Unmarshal(f.sendRequest(timelinePath, "operator").Body.Bytes(), &actual))
	return actual
}

func TestWaitEndsWithTheDeliveryOfTheRelayThatTookOver(t *testing.T) {
	// The paused relay records its delivery after the pause, or before it and without sending it.
	for _, pausedDelay := range []time.Duration{3 * time.Second, 10 * time.Millisecond} {
		actual := readFailoverTimeline(t, map[uint16]time.Duration{0: pausedDelay, 2: 500 * time.Millisecond})
		require.EqualValues(t, 20+500, *actual.WaitMs, "pausedDelay %v", pausedDelay)
		require.Equal(t, []workerTiming{{Worker: "owner0/paused"}, {Worker: "owner0/successor"}}, actual.OwnWorkers)
	}
	require.EqualValues(t, 20+10, *readFailoverTimeline(t, map[uint16]time.Duration{0: 10 * time.Millisecond, 2: time.Minute}).WaitMs)
}

// The device has left its relay for a rival's seat, which this seat cannot ask. So the wait ends at the outcome, as documented.
func TestWaitIgnoresTheDeliveryOfARelayAfterItsOutage(t *testing.T) {
	require.EqualValues(t, 20, *readFailoverTimeline(t, map[uint16]time.Duration{0: 3 * time.Second}).WaitMs)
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

func TestOutagesAreListedOnlyAroundTheirTime(t *testing.T) {
	var outages workerOutages
	for second := range int64(60) {
		outages.addSample(1000*second, map[int64][]string{10: {"a"}, 11: {"a", "b"}, 40: {"a"}}[second])
	}
	require.Empty(t, outages.listDuring(1000, 2000))
	require.Equal(t, []workerOutage{{"a", 10_000, 11_000}, {"b", 11_000, 11_000}}, outages.listDuring(8000, 8500))
	require.Empty(t, outages.listDuring(13_000, 30_000))
	outages.addSample(20_000+recentTime.Milliseconds(), nil)
	require.Equal(t, []workerOutage{{"a", 40_000, 40_000}}, outages.listDuring(0, 60_000))
}

// A relay that has lost only its seat is down in the log, and still relays.
func TestRelayThatIsDownInTheLogDoesNotHideALateReplica(t *testing.T) {
	f := newFixture(t)
	newInclusion := func(wallTimeMs uint64) record.Inclusion {
		return record.Inclusion{Checkpoint: &record.SignedCheckpoint{Checkpoint: record.Checkpoint{WallTimeMs: wallTimeMs}}}
	}
	job := &ledger.Job{Ack: &record.Ack{Record: &record.Assignment{Relay: &record.Endpoint{Worker: record.WorkerID{Owner: 2}}}, Inclusion: newInclusion(1000)}}
	f.outages.addSample(4000, []string{"owner2/0"})
	for _, wallTimeMs := range []uint64{2000, 3500, 4500} {
		extension := &record.Proven[*record.Extension]{Record: &record.Extension{Reason: record.ReasonOverdue}, Inclusion: newInclusion(wallTimeMs)}
		require.Equal(t, []string{"owner5/0"}, f.describeCauses(job, extension, []record.WorkerID{{Owner: 5}}), "extension at %d ms", wallTimeMs)
	}
}

// A relay hedges at once for a doubtful owner, with the reason "overdue". The record does not say so, or name that owner.
func TestHedgeForADoubtfulOwnerBlamesNoTimelyReplica(t *testing.T) {
	newInclusion := func(clockMs uint64) record.Inclusion {
		return record.Inclusion{Checkpoint: &record.SignedCheckpoint{Checkpoint: record.Checkpoint{Height: clockMs, ClockMs: clockMs}}}
	}
	job := &ledger.Job{Ack: &record.Ack{Record: &record.Assignment{Request: record.Request{CostMs: 1000}}, Inclusion: newInclusion(0)}, Certificate: new(record.Certificate)}
	job.Certificate.Outcome.Record = &record.Outcome{Status: record.StatusCertified}
	job.Extensions = []record.Proven[*record.Extension]{{Record: &record.Extension{Reason: record.ReasonOverdue, Replicas: make([]record.Endpoint, 1)}, Inclusion: newInclusion(40)}}
	var votes []loggedVote
	for _, owner := range []record.Owner{1, 2, 3} {
		job.Ack.Record.Replicas = append(job.Ack.Record.Replicas, record.Endpoint{Worker: record.WorkerID{Owner: owner}})
		votes = append(votes, loggedVote{Vote: record.Vote{Worker: record.WorkerID{Owner: owner}}, inclusion: newInclusion(1000)})
	}
	var violation error
	if causes := findExtensionCauses(job, votes, []record.Owner{1, 2, 3})[0]; len(causes) > 0 {
		violation = fmt.Errorf("the causes are %v, although every replica voted within the cost", causes)
	}
	knownbug.ExpectFailure(t, "PG3", violation)
}
