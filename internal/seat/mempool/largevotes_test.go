package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

var largeOutput = make([]byte, record.MaxDeclaredOutputBytes)

// commitPayload delivers the next payload at clockMs, after which each held vote has need.
func commitPayload(t *testing.T, pool *Mempool, clockMs uint64, need scheduler.OutputNeed) []payload.Vote {
	encoded := pool.TakePayload(consensus.MaxPayloadBytes, false)
	pool.ApplyCommit(&consensus.Commit{ClockMs: clockMs, Blocks: []*consensus.Block{{Payload: encoded}}}, nil, fullBudget)
	pool.ReviewLargeVotes(func(*payload.Vote, record.Digest) scheduler.OutputNeed { return need })
	entries, err := payload.Decode(encoded)
	require.NoError(t, err)
	return entries.Votes
}

func TestLargeOutputIsProposedOnlyOnceTheLogNeedsIt(t *testing.T) {
	pool, vote := newMempool(new(int)), signVote(1, largeOutput)
	pool.QueueReports([]payload.Vote{vote}, nil, nil)
	proposed := commitPayload(t, pool, 1, scheduler.OutputOfUnknownJob)
	require.Empty(t, proposed[0].Output)
	require.True(t, proposed[0].Verify(consortium.Manifest.ID()))
	pool.QueueReports([]payload.Vote{vote}, nil, nil)
	require.Equal(t, proposed, commitPayload(t, pool, 5000, scheduler.OutputMayBeNeeded))
	require.Empty(t, commitPayload(t, pool, 5001, scheduler.OutputNeeded))
	require.Equal(t, []payload.Vote{vote}, commitPayload(t, pool, 5002, scheduler.OutputNeeded))
	require.Empty(t, commitPayload(t, pool, 5003, scheduler.OutputNeeded))

	for _, need := range []scheduler.OutputNeed{scheduler.OutputNotNeeded, scheduler.OutputOfUnknownJob} {
		pool.QueueReports([]payload.Vote{vote}, nil, nil)
		commitPayload(t, pool, pool.clockMs+unknownJobTimeoutMs, need)
		require.Empty(t, pool.queues.largeVotes[0].votes)
	}
}

func TestFloodOfLargeVotesDelaysOnlyItsSender(t *testing.T) {
	const rival, durationMs = record.Owner(3), 1000
	pool := newMempool(new(int))
	newVote := func(source record.Owner, index int, output []byte) payload.Vote {
		digest := record.Digest{byte(source), byte(index), byte(index >> 8)}
		return payload.Vote{Vote: record.Vote{RequestDigest: digest, Output: output}, Signature: record.Signature{0: digest[0], 1: digest[1], 2: digest[2]}}
	}
	for index := range 1000 {
		pool.QueueRelayed(rival, nil, []payload.Vote{newVote(rival, index, largeOutput)})
	}
	require.Equal(t, maxHeldOutputBytes, pool.queues.largeVotes[rival].outputBytes)

	var largeCounts [record.OwnerCount]int
	for clockMs := uint64(0); clockMs < durationMs; clockMs += 10 {
		small := newVote(0, 0, []byte("{}"))
		pool.QueueRelayed(0, nil, []payload.Vote{newVote(0, int(clockMs), largeOutput), small})
		proposed := commitPayload(t, pool, clockMs+10, scheduler.OutputNeeded)
		require.Contains(t, proposed, small)
		for _, vote := range proposed {
			if vote.IsLarge() {
				largeCounts[vote.RequestDigest[0]]++
			}
		}
	}
	require.Equal(t, durationMs/10-1, largeCounts[0])
	require.InDelta(t, (durationMs+outputBurstMs)*budget.OutputBytesPerMs/len(largeOutput), largeCounts[rival], 2)
}
