package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const maxBytes = 8192

var (
	consortium = testconsortium.New()
	fullBudget = scheduler.Budget{Requests: true, Votes: true}
)

func newMempool(notificationCount *int) *Mempool {
	return New(consortium.Manifest, 0, consortium.SigningKeys[0], func() { *notificationCount++ })
}

func newSubmission(sequence uint64) Submission {
	var submission Submission
	submission.Request = record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: sequence}, Kernel: "cold-chain"}
	return submission
}

func takeEntries(t *testing.T, pool *Mempool, backlogged bool) *payload.Payload {
	encoded := pool.TakePayload(maxBytes, backlogged)
	require.LessOrEqual(t, len(encoded), maxBytes)
	parsed := payload.Parse(consortium.Manifest, 0, encoded)
	require.True(t, parsed.VerifyVotes())
	entries, err := parsed.GetPayload()
	require.NoError(t, err)
	return entries
}

func TestVotesLeaveInOrderWithinTheSizeLimit(t *testing.T) {
	notificationCount := 0
	pool := newMempool(&notificationCount)
	var expected, taken []record.Vote
	for index := range byte(50) {
		expected = append(expected, record.Vote{RequestDigest: record.Digest{index}, Output: make([]byte, record.MaxOutputBytes)})
		pool.QueueReports(expected[index:], nil, nil)
	}
	require.Equal(t, 1, notificationCount)
	for payloadCount := 1; len(taken) < len(expected); payloadCount++ {
		require.Equal(t, payloadCount, notificationCount, "each payload that leaves entries behind asks for another block")
		taken = append(taken, takeEntries(t, pool, false).Votes.Votes...)
	}
	require.Equal(t, expected, taken)
	require.Nil(t, pool.TakePayload(maxBytes, false))
}

func TestRequestsWaitForBacklogAndBudget(t *testing.T) {
	pool := newMempool(new(int))
	pool.QueueSubmissions([]Submission{newSubmission(1)})
	pool.QueueReports(nil, []payload.Decline{{}}, nil)
	require.Equal(t, &payload.Payload{Declines: []payload.Decline{{}}}, takeEntries(t, pool, true))
	pool.ApplyResult(consortium.Manifest, &scheduler.Result{}, scheduler.Budget{Votes: true})
	require.True(t, takeEntries(t, pool, false).IsEmpty())
	pool.ApplyResult(consortium.Manifest, &scheduler.Result{}, fullBudget)
	require.Len(t, takeEntries(t, pool, false).Submissions, 1)
}

func TestDeferredEntriesComeFirstButYieldToANewerStatus(t *testing.T) {
	pool := newMempool(new(int))
	pool.QueueSubmissions([]Submission{newSubmission(2)})
	pool.QueueWorkerStatus(payload.WorkerStatus{State: payload.WorkerUp})
	pool.QueueWorkerStatus(payload.WorkerStatus{State: payload.WorkerDraining})
	pool.ApplyResult(consortium.Manifest, &scheduler.Result{Deferrals: []scheduler.Deferral{
		{Author: 0, Entries: &payload.Payload{Submissions: []payload.Submission{newSubmission(1).Submission}, WorkerStatuses: []payload.WorkerStatus{{State: payload.WorkerDown}}}},
		{Author: 1, Entries: &payload.Payload{Submissions: []payload.Submission{newSubmission(9).Submission}}},
	}}, fullBudget)
	require.Equal(t, &payload.Payload{
		Submissions:    []payload.Submission{newSubmission(1).Submission, newSubmission(2).Submission},
		WorkerStatuses: []payload.WorkerStatus{{State: payload.WorkerDraining}},
	}, takeEntries(t, pool, false))
}

func TestOnlyTheBuiltBytesCountAsVerified(t *testing.T) {
	pool := newMempool(new(int))
	pool.QueueSubmissions([]Submission{newSubmission(1)})
	encoded := pool.TakePayload(maxBytes, false)
	require.NotNil(t, pool.FindOwnPayload(encoded))
	require.Nil(t, pool.FindOwnPayload(encoded[1:]))
}

// The holder of a leaked key can exceed its owner's budget, so that the log defers its entries to the real seat.
func TestNewKeySignsNoEntryThatWasDeferredUnderTheRetiredKey(t *testing.T) {
	deferred := &scheduler.Result{Deferrals: []scheduler.Deferral{{Entries: &payload.Payload{
		Votes:       consortium.NewVoteBatch(0, record.Vote{Output: []byte("forged")}),
		Enrollments: []payload.Enrollment{{Enrollment: record.Enrollment{Principal: record.Principal{Role: record.RoleReader, Name: "forged"}}}},
		Submissions: []payload.Submission{newSubmission(1).Submission},
	}}}}
	startEpoch := func(pool *Mempool, edits ...func(*manifest.Definition)) {
		next, _ := testconsortium.New().Enact(nil, edits...)
		pool.StartEpoch(next.Manifest, next.SigningKeys[0])
	}
	rotate := func(pool *Mempool) { startEpoch(pool, testconsortium.RotateSeatKeys(0, "rotated")) }
	keepKey := func(pool *Mempool) { startEpoch(pool, testconsortium.RotateSeatKeys(1, "rotated")) }
	applyDeferral := func(pool *Mempool) { pool.ApplyResult(consortium.Manifest, deferred, fullBudget) }
	propose := func(pool *Mempool) { pool.TakePayload(maxBytes, false) }
	queueOwnEntries := func(pool *Mempool) {
		pool.queues.prependEntries(consortium.Manifest.ID(), deferred.Deferrals[0].Entries)
	}
	for name, test := range map[string]struct {
		steps  []func(*Mempool)
		isKept bool
	}{
		"queued":                       {[]func(*Mempool){applyDeferral, rotate}, false},
		"in flight":                    {[]func(*Mempool){applyDeferral, propose, rotate}, false},
		"queued for two epochs":        {[]func(*Mempool){applyDeferral, keepKey, rotate}, false},
		"result after the epoch's end": {[]func(*Mempool){rotate, applyDeferral}, false},
		"same key":                     {[]func(*Mempool){applyDeferral, propose, keepKey}, true},
		"no deferral":                  {[]func(*Mempool){queueOwnEntries, propose, rotate}, true},
	} {
		t.Run(name, func(t *testing.T) {
			pool := newMempool(new(int))
			for _, step := range test.steps {
				step(pool)
			}
			entries, err := payload.Decode(pool.TakePayload(maxBytes, false))
			require.NoError(t, err)
			require.Len(t, entries.Submissions, 1)
			require.Equal(t, test.isKept, entries.Votes != nil, "votes")
			require.Equal(t, test.isKept, len(entries.Enrollments) > 0, "enrollments")
		})
	}
}
