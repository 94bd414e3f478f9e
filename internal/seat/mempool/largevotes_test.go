package mempool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

func TestFloodOfLargeVotesDelaysOnlyItsSender(t *testing.T) {
	const rival, durationMs = record.Owner(3), 1000
	pool, output := newMempool(new(int)), make([]byte, record.MaxDeclaredOutputBytes)
	newVote := func(index int, output []byte) payload.Vote {
		return payload.Vote{Vote: record.Vote{RequestDigest: record.Digest{byte(index), byte(index >> 8)}, Output: output}}
	}
	for index := range 1000 {
		pool.QueueRelayed(rival, nil, []payload.Vote{newVote(index+1, output)})
	}
	require.Equal(t, maxQueuedOutputBytes, pool.queues.largeVotes[rival].outputBytes)

	var rivalCount int
	for clockMs := uint64(0); clockMs < durationMs; clockMs += 10 {
		own := []payload.Vote{newVote(0, []byte("{}")), newVote(0, output), newVote(0, output), newVote(0, output)}
		pool.QueueRelayed(0, nil, slices.Concat(own[1:], own[:1]))
		encoded := pool.TakePayload(consensus.MaxPayloadBytes, false)
		entries, err := payload.Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, own, entries.Votes[:len(own)])
		require.Less(t, len(encoded), (len(entries.Votes)-len(own)+1)*len(output)+2000, "three matching votes share their output")
		rivalCount += len(entries.Votes) - len(own)
		pool.ApplyCommit(&consensus.Commit{ClockMs: clockMs + 10, Blocks: []*consensus.Block{{Payload: encoded}}}, nil, fullBudget)
	}
	require.InDelta(t, (durationMs+outputBurstMs)*budget.OutputBytesPerMs/len(output), rivalCount, 2)
}
