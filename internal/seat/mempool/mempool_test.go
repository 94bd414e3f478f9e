package mempool

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	maxBytes      = 8192
	workerAddress = "127.0.0.1:7100"
)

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

func signVote(index byte, output []byte) payload.Vote {
	return payload.SignVote(consortium.Manifest.ID(), testconsortium.DeriveWorkerKey(record.WorkerID{}), record.Vote{RequestDigest: record.Digest{index}, Output: output})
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
	var expected, taken []payload.Vote
	for index := range byte(50) {
		expected = append(expected, signVote(index, make([]byte, record.MaxOutputBytes)))
		pool.QueueReports(expected[index:], nil, nil)
	}
	require.Equal(t, 1, notificationCount)
	for payloadCount := 1; len(taken) < len(expected); payloadCount++ {
		require.Equal(t, payloadCount, notificationCount, "each payload that leaves entries behind asks for another block")
		taken = append(taken, takeEntries(t, pool, false).Votes...)
	}
	require.Equal(t, expected, taken)
	require.Nil(t, pool.TakePayload(maxBytes, false))
}

func TestRequestsWaitForBacklogAndBudget(t *testing.T) {
	pool := newMempool(new(int))
	pool.QueueSubmissions([]Submission{newSubmission(1)})
	pool.QueueReports(nil, []payload.Decline{{}}, nil)
	require.Equal(t, &payload.Payload{Declines: []payload.Decline{{}}}, takeEntries(t, pool, true))
	pool.ApplyCommit(&consensus.Commit{}, nil, scheduler.Budget{Votes: true, SpentRequestUnits: budget.RequestCapacityUnits})
	require.True(t, takeEntries(t, pool, false).IsEmpty())
	pool.ApplyCommit(&consensus.Commit{}, nil, fullBudget)
	require.Len(t, takeEntries(t, pool, false).Submissions, 1)
}

// newCommit delivers encoded in a block of owner 0.
func newCommit(clockMs uint64, encoded []byte) *consensus.Commit {
	return &consensus.Commit{ClockMs: clockMs, Blocks: []*consensus.Block{{Payload: encoded}}}
}

// deferPayload delivers encoded, and defers all its entries.
func deferPayload(t *testing.T, pool *Mempool, encoded []byte) (needsReports bool) {
	entries, err := payload.Decode(encoded)
	require.NoError(t, err)
	return pool.ApplyCommit(newCommit(0, encoded), []scheduler.Deferral{
		{Author: 0, Entries: entries},
		{Author: 1, Entries: &payload.Payload{Submissions: []payload.Submission{newSubmission(9).Submission}}},
	}, fullBudget)
}

func TestDeferredEntriesComeFirstButYieldToANewerStatus(t *testing.T) {
	pool := newMempool(new(int))
	pool.QueueSubmissions([]Submission{newSubmission(1)})
	pool.QueueWorkerStatus(payload.WorkerStatus{State: payload.WorkerDown})
	encoded := pool.TakePayload(maxBytes, false)
	pool.QueueSubmissions([]Submission{newSubmission(2)})
	pool.QueueWorkerStatus(payload.WorkerStatus{State: payload.WorkerUp, Address: workerAddress})
	pool.QueueWorkerStatus(payload.WorkerStatus{State: payload.WorkerDraining, Address: workerAddress})
	deferPayload(t, pool, encoded)
	require.Equal(t, &payload.Payload{
		Submissions:    []payload.Submission{newSubmission(1).Submission, newSubmission(2).Submission},
		WorkerStatuses: []payload.WorkerStatus{{State: payload.WorkerDraining, Address: workerAddress}},
	}, takeEntries(t, pool, false))
}

func TestOnlyTheBuiltBytesCountAsVerified(t *testing.T) {
	pool := newMempool(new(int))
	pool.QueueSubmissions([]Submission{newSubmission(1)})
	encoded := pool.TakePayload(maxBytes, false)
	require.NotNil(t, pool.FindOwnPayload(encoded))
	require.Nil(t, pool.FindOwnPayload(encoded[1:]))
}

func startEpoch(pool *Mempool, edit func(*manifest.Definition)) {
	next, _ := testconsortium.New().Enact(nil, edit)
	pool.StartEpoch(next.Manifest, next.SigningKeys[0])
}

var readerEnrollments = []payload.Enrollment{{Enrollment: record.Enrollment{Principal: record.Principal{Role: record.RoleReader, Name: "reader"}}}}

// The holder of a leaked key can exceed its owner's budget, so that the log defers its entries to the real seat.
func TestDeferredEntriesOfAnotherProcessAreNeverProposed(t *testing.T) {
	pool := newMempool(new(int))
	forged := (&payload.Payload{
		Votes:       []payload.Vote{signVote(0, []byte("forged"))},
		Enrollments: readerEnrollments, Submissions: []payload.Submission{newSubmission(1).Submission},
		WorkerStatuses: []payload.WorkerStatus{{}}, Declines: []payload.Decline{{}}, InputReports: []payload.InputReport{{}},
		Evidence: []record.Evidence{{Kind: record.EvidenceConflictingBlocks}},
	}).Append(nil)
	needsReports := deferPayload(t, pool, forged)
	require.Nil(t, pool.TakePayload(maxBytes, false))
	require.True(t, needsReports, "the votes may be those of an earlier process")
	require.False(t, deferPayload(t, pool, forged), "requests are spaced")
	startEpoch(pool, testconsortium.RotateSeatKeys(0, "rotated"))
	require.Nil(t, pool.TakePayload(maxBytes, false))
	require.True(t, pool.ApplyCommit(newCommit(reportRequestIntervalMs, nil), nil, fullBudget))
}

func TestOwnDeferredEntriesSurviveAnAmendment(t *testing.T) {
	for _, isInFlight := range []bool{false, true} {
		pool, votes := newMempool(new(int)), []payload.Vote{signVote(0, []byte("output"))}
		pool.QueueReports(votes, nil, nil)
		pool.QueueEnrollments(readerEnrollments)
		require.False(t, deferPayload(t, pool, pool.TakePayload(maxBytes, false)))
		if isInFlight {
			require.NotNil(t, pool.TakePayload(maxBytes, false))
			pool.QueueReports(nil, []payload.Decline{{}}, nil)
			pool.ApplyCommit(newCommit(0, pool.TakePayload(maxBytes, false)), nil, fullBudget)
		}
		startEpoch(pool, testconsortium.RotateSeatKeys(1, "rotated"))
		entries, err := payload.Decode(pool.TakePayload(maxBytes, false))
		require.NoError(t, err)
		require.Equal(t, readerEnrollments, entries.Enrollments)
		require.Equal(t, votes, entries.Votes)
		require.Empty(t, entries.Declines)
	}
}

func TestRotationKeepsEnrollmentsAndRequestsTheVotesAgain(t *testing.T) {
	pool := newMempool(new(int))
	pool.QueueReports([]payload.Vote{signVote(0, nil)}, nil, nil)
	pool.QueueEnrollments(readerEnrollments)
	deferPayload(t, pool, pool.TakePayload(maxBytes, false))
	startEpoch(pool, testconsortium.RotateSeatKeys(0, "rotated"))
	entries := takeEntries(t, pool, false)
	require.Equal(t, readerEnrollments, entries.Enrollments)
	require.Nil(t, entries.Votes)
	require.True(t, pool.ApplyCommit(newCommit(0, nil), nil, fullBudget))
}

func TestRotatedKeyDelegatesOnlyToWorkersThatAreQueuedAgain(t *testing.T) {
	pool := newMempool(new(int))
	queueStatus := func(index uint16) {
		pool.QueueWorkerStatus(payload.WorkerStatus{Worker: record.WorkerID{Index: index}, State: payload.WorkerUp, Address: workerAddress, Key: record.PublicKey{1}})
	}
	queueStatus(0)
	require.NotNil(t, pool.TakePayload(maxBytes, false))
	queueStatus(1)
	startEpoch(pool, testconsortium.RotateSeatKeys(0, "rotated"))
	queueStatus(2)
	statuses := takeEntries(t, pool, false).WorkerStatuses
	require.Len(t, statuses, 1)
	require.True(t, pool.manifest.VerifySeatSignature(0, &record.Delegation{Worker: record.WorkerID{Index: 2}, Key: record.PublicKey{1}}, statuses[0].Delegation))
}

func TestStatusOutsideTheEpochsNetworksIsNeverProposed(t *testing.T) {
	pool := newMempool(new(int))
	queueStatus := func(index uint16, state payload.WorkerState) {
		pool.QueueWorkerStatus(payload.WorkerStatus{Worker: record.WorkerID{Index: index}, State: state, Address: workerAddress})
	}
	queueStatus(0, payload.WorkerUp)
	require.NotNil(t, pool.TakePayload(maxBytes, false))
	queueStatus(1, payload.WorkerDraining)
	queueStatus(2, payload.WorkerDown)
	startEpoch(pool, func(next *manifest.Definition) {
		next.Owners[0].WorkerNetworks = []netip.Prefix{netip.MustParsePrefix("127.9.0.0/16")}
	})
	queueStatus(3, payload.WorkerUp)
	statuses := takeEntries(t, pool, false).WorkerStatuses
	require.Len(t, statuses, 1)
	require.Equal(t, payload.WorkerDown, statuses[0].State)
}

func TestLostPayloadReleasesItsBudgetAndIsRepeated(t *testing.T) {
	pool, lastUnit := newMempool(new(int)), scheduler.Budget{SpentVoteUnits: budget.VoteCapacityUnits - 1}
	pool.ApplyCommit(newCommit(0, nil), nil, lastUnit)
	pool.QueueReports([]payload.Vote{signVote(0, nil), signVote(1, nil)}, nil, nil)
	pool.QueueEnrollments(readerEnrollments)
	require.Len(t, takeEntries(t, pool, false).Votes, 1)
	require.False(t, pool.ApplyCommit(newCommit(deliveryTimeoutMs-1, nil), nil, lastUnit))
	require.Nil(t, pool.TakePayload(maxBytes, false))
	require.True(t, pool.ApplyCommit(newCommit(deliveryTimeoutMs, nil), nil, lastUnit))
	entries := takeEntries(t, pool, false)
	require.Len(t, entries.Votes, 1)
	require.Equal(t, readerEnrollments, entries.Enrollments)
}

func TestSubmissionsDoNotStarveEnrollments(t *testing.T) {
	pool := newMempool(new(int))
	pool.QueueSubmissions([]Submission{newSubmission(1)})
	pool.QueueEnrollments(readerEnrollments)
	pool.ApplyCommit(newCommit(0, nil), nil, scheduler.Budget{SpentRequestUnits: budget.RequestCapacityUnits - 1})
	require.Equal(t, readerEnrollments, takeEntries(t, pool, false).Enrollments)
}

func TestOneAmendmentIsInFlight(t *testing.T) {
	pool, draft := newMempool(new(int)), testconsortium.Draft(consortium.Manifest)
	pool.QueueAmendment(draft)
	encoded := pool.TakePayload(maxBytes, false)
	require.NotNil(t, encoded)
	pool.QueueAmendment(draft)
	require.Nil(t, pool.TakePayload(maxBytes, false))
	pool.ApplyCommit(newCommit(0, encoded), nil, fullBudget)
	require.Equal(t, encoded, pool.TakePayload(maxBytes, false))
}
