package statuspage

import (
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

func newCheckpoint(height uint64, wallTime time.Time) record.Checkpoint {
	return record.Checkpoint{Height: height, WallTimeMs: uint64(wallTime.UnixMilli())}
}

func TestFinalTimeIsLocalUnlessThisSeatWasBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := roundDriver{Page: New(Config{}), roundsPerStep: 1}
		requireFinalTime := func(checkpoint record.Checkpoint, expected time.Time) {
			d.NotifyEntry(&record.LedgerEntry{SignedCheckpoint: record.SignedCheckpoint{Checkpoint: checkpoint}})
			unixMs, _ := d.findFinalTime(&checkpoint)
			require.Equal(t, expected.UnixMilli(), unixMs, "height %d", checkpoint.Height)
		}
		replayedAt := time.Now().Add(-time.Hour)
		d.runFor(time.Second)
		requireFinalTime(newCheckpoint(1, replayedAt), replayedAt)

		committedAt := time.Now()
		d.runFor(20*time.Second, 4, 5, 6)
		requireFinalTime(newCheckpoint(2, committedAt), time.Now())

		committedAt = time.Now().Add(time.Second)
		time.Sleep(3 * time.Second)
		requireFinalTime(newCheckpoint(3, committedAt), committedAt)
		d.ObserveProgress(Progress{Lateness: 3 * time.Second})
		d.runFor(time.Second)
		requireFinalTime(newCheckpoint(4, committedAt), committedAt)
		requireFinalTime(newCheckpoint(5, time.Now().Add(-10*time.Millisecond)), time.Now())
	})
}

func TestWaitRunsFromCaptureToDelivery(t *testing.T) {
	for name, test := range map[string]struct {
		captureMs   uint64
		isEstimated bool
		steps       map[jobtrace.Kind]int64
		expected    string
	}{
		"relayed":           {500, false, map[jobtrace.Kind]int64{jobtrace.Admitted: 900, jobtrace.Delivered: 1253}, "753: capture 0 admitted 400 assignment 500 outcome 700 delivered 753"},
		"delivered by peer": {500, false, nil, "700: capture 0 assignment 500 outcome 700"},
		"clock ahead":       {9000, false, map[jobtrace.Kind]int64{jobtrace.Admitted: 900, jobtrace.Delivered: 1199}, "300: admitted 0 assignment 100 outcome 300 delivered 300"},
		"stale checkpoint":  {1100, true, nil, "100: capture 0 assignment 0 outcome 100"},
	} {
		result := timeline{IsEstimated: test.isEstimated, Events: []event{{Kind: "assignment", Height: 1, unixMs: 1000}, {Kind: "outcome", Height: 2, unixMs: 1200}}}
		for kind, unixMs := range test.steps {
			result.Events = append(result.Events, convertSteps("relay", []jobtrace.Event{{Kind: kind, Time: time.UnixMilli(unixMs)}})...)
		}
		result.arrangeEvents(test.captureMs)
		actual := fmt.Sprint(*result.WaitMs, ":")
		for _, current := range result.Events {
			actual += fmt.Sprint(" ", current.Kind, " ", current.OffsetMs)
		}
		require.Equal(t, test.expected, actual, name)
	}
}

func TestRelayStepsNameTheirOwners(t *testing.T) {
	var actual []string
	for _, converted := range newFixture(t).convertRelaySteps("relay", 0, []jobtrace.Event{
		{Kind: jobtrace.Admitted}, {Kind: jobtrace.OfferRefused, Value: 4}, {Kind: jobtrace.Bound, Value: 3}, {Kind: jobtrace.Bound},
		{Kind: jobtrace.SentToCarrier, Value: 1}, {Kind: jobtrace.Bound, Value: 4}, {Kind: jobtrace.VoteReceived, Value: 6},
	}) {
		actual = append(actual, converted.Kind+" "+converted.Workers[0])
	}
	require.Equal(t, []string{"offer_refused owner4", "bound relay", "released relay", "sent_to_carrier owner1", "hedged relay", "vote_received owner6"}, actual)
}

func TestExtensionCauses(t *testing.T) {
	listEndpoints := func(owners ...record.Owner) (endpoints []record.Endpoint) {
		for _, owner := range owners {
			endpoints = append(endpoints, record.Endpoint{Worker: record.WorkerID{Owner: owner}})
		}
		return endpoints
	}
	newInclusion := func(height uint64) record.Inclusion {
		return record.Inclusion{Checkpoint: &record.SignedCheckpoint{Checkpoint: record.Checkpoint{Height: height, ClockMs: height}}}
	}
	const declined, overdue, shadow = record.ReasonDeclined, record.ReasonOverdue, record.ReasonShadow
	// Owners 1 to 3 are assigned. The extensions add owners 4, 5 and 6 at heights 10, 20 and 30. A height takes 1 ms.
	for name, test := range map[string]struct {
		reasons     []record.ExtensionReason
		voteHeights map[record.Owner]uint64
		expected    string
		costMs      uint32
		relayVoters []record.Owner
	}{
		"decline before any vote":    {[]record.ExtensionReason{declined}, map[record.Owner]uint64{1: 11, 3: 12, 4: 13}, "[[2]]", 0, nil},
		"late run that still votes":  {[]record.ExtensionReason{overdue}, map[record.Owner]uint64{1: 5, 2: 11, 3: 6}, "[[2]]", 0, nil},
		"replaced before it is due":  {[]record.ExtensionReason{overdue}, map[record.Owner]uint64{1: 51, 3: 51, 4: 60}, "[[2]]", 50, nil},
		"a late input":               {[]record.ExtensionReason{overdue}, map[record.Owner]uint64{1: 51, 3: 51, 4: 60}, "[[1 2 3]]", 5, nil},
		"all are late":               {[]record.ExtensionReason{overdue}, map[record.Owner]uint64{1: 11, 2: 11, 3: 12}, "[[1 2 3]]", 0, nil},
		"a relay held two votes":     {[]record.ExtensionReason{overdue}, map[record.Owner]uint64{1: 11, 3: 11, 4: 11}, "[[2]]", 5, []record.Owner{3, 1, 4}},
		"a relay got the late vote":  {[]record.ExtensionReason{overdue}, map[record.Owner]uint64{1: 11, 2: 11, 3: 11}, "[[1]]", 5, []record.Owner{3, 2, 1}},
		"the replacement is late":    {[]record.ExtensionReason{overdue, overdue}, map[record.Owner]uint64{1: 5, 3: 6, 5: 21}, "[[2] [4]]", 0, nil},
		"two declines in some order": {[]record.ExtensionReason{declined, declined}, map[record.Owner]uint64{1: 21, 4: 21, 5: 22}, "[[2 3] [2 3]]", 0, nil},
		"a hedge after a stop":       {[]record.ExtensionReason{record.ReasonWorkerDown, overdue}, map[record.Owner]uint64{1: 51, 3: 51, 5: 70}, "[[2] [2]]", 50, nil},
		"two hedges for one run":     {[]record.ExtensionReason{overdue, overdue}, map[record.Owner]uint64{1: 5, 2: 72, 3: 6, 4: 71, 5: 70}, "[[2] [2]]", 50, nil},
		"a hedge after a decline":    {[]record.ExtensionReason{declined, overdue}, map[record.Owner]uint64{1: 51, 4: 60, 5: 70}, "[[2 3] [2 3]]", 50, nil},
		"nobody waits for a shadow":  {[]record.ExtensionReason{shadow, overdue}, map[record.Owner]uint64{1: 15, 3: 16}, "[[] [2]]", 0, nil},
	} {
		job := &ledger.Job{Ack: &record.Ack{Record: &record.Assignment{Request: record.Request{CostMs: test.costMs}, Replicas: listEndpoints(1, 2, 3)}, Inclusion: newInclusion(0)}}
		job.Certificate = new(record.Certificate)
		job.Certificate.Outcome.Record = &record.Outcome{Status: record.StatusCertified}
		for index, reason := range test.reasons {
			extension := &record.Extension{Reason: reason, Replicas: listEndpoints(record.Owner(4 + index))}
			job.Extensions = append(job.Extensions, record.Proven[*record.Extension]{Record: extension, Inclusion: newInclusion(uint64(10 * (index + 1)))})
		}
		var votes []loggedVote
		for owner, height := range test.voteHeights {
			votes = append(votes, loggedVote{Vote: record.Vote{Worker: record.WorkerID{Owner: owner}}, inclusion: newInclusion(height)})
		}
		var actual [][]int
		for _, causes := range findExtensionCauses(job, votes, test.relayVoters) {
			owners := []int{}
			for _, worker := range causes {
				owners = append(owners, int(worker.Owner))
			}
			actual = append(actual, owners)
		}
		require.Equal(t, test.expected, fmt.Sprint(actual), name)
	}
}

func TestSlowestJobsSurviveWrongClocksAndExpire(t *testing.T) {
	f, height, now := newFixture(t), uint64(0), time.Now()
	addJob := func(device string, age, sinceCapture, sinceAssignment, cost time.Duration) {
		end, id := now.Add(-age), record.JobID{Device: record.DeviceID{Owner: 2, Name: device}, Sequence: height + 1}
		request := record.Request{JobID: id, CaptureTimeMs: uint64(end.Add(-sinceCapture).UnixMilli()), CostMs: uint32(cost.Milliseconds())}
		for index, item := range []record.Record{&record.Assignment{Request: request}, &record.Outcome{JobID: id, Status: record.StatusCertified}} {
			height++
			checkpoint := newCheckpoint(height, end.Add(-sinceAssignment*time.Duration(1-index)))
			f.NotifyEntry(&record.LedgerEntry{SignedCheckpoint: record.SignedCheckpoint{Checkpoint: checkpoint}, Records: []record.Record{item}})
		}
	}
	addJob("expired", 6*time.Minute, time.Minute, 30*time.Second, 0)
	addJob("refused", 4*time.Minute, 20*time.Second, 50*time.Millisecond, 0)
	addJob("hedged", 2*time.Minute, time.Second, time.Second, 0)
	addJob("costly", time.Minute, 2*time.Second, 2*time.Second, 2*time.Second)
	for index := range 100 {
		addJob("wrong-clock", 0, 24*time.Hour, 60*time.Millisecond, 0)
		addJob(fmt.Sprint("gate-", index), 0, 110*time.Millisecond, 100*time.Millisecond, 0)
	}
	var lists struct{ Slowest []slowJob }
	require.NoError(t, json.Unmarshal(f.sendRequest("/page/jobs", "owner2").Body.Bytes(), &lists))
	require.Len(t, lists.Slowest, 7)
	for index, expected := range []string{"owner2/wrong-clock/", "owner2/refused/", "owner2/hedged/", "owner2/gate-", "owner2/gate-", "owner2/gate-", "owner2/gate-"} {
		require.Contains(t, lists.Slowest[index].JobID, expected)
	}
	require.Equal(t, []int64{20_000, 50}, []int64{lists.Slowest[1].SinceCaptureMs, lists.Slowest[1].SinceAssignmentMs})
	require.Empty(t, f.slowest.open)
	require.NotContains(t, f.sendRequest("/page/jobs", "owner3").Body.String(), "owner2")
}
