package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const backlogCount = 30_000

// drainBacklog delivers what queueEntries queues, for 20 s of log time with a commit every 2 ms and four blocks in flight.
// It fails if the log restricts the seat or defers an entry.
func drainBacklog(t *testing.T, queueEntries func(record.ConsortiumID, *mempool.Mempool)) *scheduler.Scheduler {
	consortium := testconsortium.New(func(definition *manifest.Definition) { definition.Owners[0].MaxDevices = backlogCount })
	state, pool := NewState(consortium.Manifest), mempool.New(consortium.Manifest, 0, consortium.SigningKeys[0], func() {})
	queueEntries(consortium.Manifest.ID(), pool)
	var monitor wasteMonitor
	applied, payloads := state.executor.GetScheduler(), make([][]byte, 4)
	for clockMs := uint64(0); clockMs < 20_000; clockMs += 2 {
		commit := &consensus.Commit{ClockMs: clockMs, Blocks: []*consensus.Block{{Payload: payloads[0]}}}
		payloads = append(payloads[1:], pool.TakePayload(consensus.MaxPayloadBytes, false))
		deferrals := state.Apply(commit).Result.Deferrals
		monitor.addCommit(commit, deferrals, new(applied.GetStats().JunkEntries), func(record.Owner, time.Duration) {
			t.Fatalf("the seat is restricted at %d ms", clockMs)
		})
		pool.ApplyCommit(commit, deferrals, applied.GetBudget(0))
	}
	require.Zero(t, applied.GetStats().Deferrals[0])
	return applied
}

func TestBulkRevocationStaysWithinTheBudget(t *testing.T) {
	var enrollments, revocations []payload.Enrollment
	for index := range backlogCount {
		principal := record.Principal{Role: record.RoleDevice, Name: fmt.Sprintf("%064d", index)}
		enrollments = append(enrollments, payload.Enrollment{Enrollment: record.Enrollment{Principal: principal, Key: record.PublicKey{1}}})
		revocations = append(revocations, payload.Enrollment{Enrollment: record.Enrollment{Principal: principal}, Revision: 1})
	}
	state := drainBacklog(t, func(_ record.ConsortiumID, pool *mempool.Mempool) {
		pool.QueueEnrollments(slices.Concat(enrollments, revocations))
	})
	for _, revocation := range revocations {
		require.EqualValues(t, 2, state.GetRevision(revocation.Principal))
	}
}

func TestBacklogOfLateVotesStaysWithinTheBudget(t *testing.T) {
	key := testconsortium.DeriveWorkerKey(record.WorkerID{})
	state := drainBacklog(t, func(id record.ConsortiumID, pool *mempool.Mempool) {
		vote := payload.SignVote(id, key, record.Vote{Output: make([]byte, record.MaxOutputBytes)})
		pool.QueueEnrollments([]payload.Enrollment{{Enrollment: record.Enrollment{Principal: record.Principal{Role: record.RoleWorker, Name: "worker"}, Key: vote.Key}}})
		pool.QueueWorkerStatus(payload.WorkerStatus{Address: "127.0.0.1:7100", Slots: 1, State: payload.WorkerUp, Key: vote.Key})
		pool.QueueReports(slices.Repeat([]payload.Vote{vote}, backlogCount), nil, nil)
	})
	require.EqualValues(t, backlogCount, state.GetStats().IgnoredVotes)
}
