package scheduler_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// newChain returns the next count requests of owner 0, each in a batch of its own for carrier.
func (c *cluster) newChain(carrier record.Owner, count int, isAhead bool) (chain []payload.Payload) {
	request := c.newRequest(testRelay.Owner)
	for range count {
		chain = append(chain, c.newRelayBatch(carrier, nil, func(batch *payload.RelayBatch) {
			batch.Submissions[0] = c.signRequest(testRelay.Owner, request, listFirstWorkers(1, 2, 3)...)
			batch.Submissions[0].IsAhead = isAhead
		}))
		request.JobID.Sequence, request.PreviousDigest = request.JobID.Sequence+1, c.Manifest.ID().Hash(&request)
	}
	return chain
}

// copyRelayBatch returns the submissions of entries in a batch for carrier that expires in lifetimeMs.
func (c *cluster) copyRelayBatch(entries payload.Payload, carrier record.Owner, lifetimeMs uint64) payload.Payload {
	return c.newRelayBatch(carrier, nil, func(batch *payload.RelayBatch) {
		batch.Submissions, batch.ExpiryMs = entries.RelayBatches[0].Submissions, c.clockMs+lifetimeMs
	})
}

func listAssignedSequences(result *scheduler.Result) (sequences []uint64) {
	for _, item := range result.Records {
		if assignment, isAssignment := item.(*record.Assignment); isAssignment {
			sequences = append(sequences, assignment.Request.JobID.Sequence)
		}
	}
	return sequences
}

func listSkipReasons(result *scheduler.Result) (reasons []scheduler.SkipReason) {
	for _, skip := range result.Skips {
		reasons = append(reasons, skip.Reason)
	}
	return reasons
}

func runWaitingRequests(t *testing.T, observe observer) {
	const carrier = 4
	c := newCluster(t, 14, 4, observe)

	// Requests that are ahead wait in any order, and a copy takes no second sequence.
	chain := c.newChain(carrier, 3, true)
	for _, index := range []int{2, 1, 2} {
		result := c.apply(carrier, chain[index])
		require.Empty(t, result.Records)
		require.Empty(t, result.Skips)
	}
	require.Empty(t, c.apply(carrier+1, c.copyRelayBatch(chain[2], carrier+1, 100)).Skips)
	result := c.apply(carrier, chain[0])
	require.Equal(t, []uint64{1, 2, 3}, listAssignedSequences(result))
	require.Equal(t, []scheduler.SkipReason{scheduler.SkipDuplicate}, listSkipReasons(result))

	// Any other request does not wait.
	require.Equal(t, []scheduler.SkipReason{scheduler.SkipGap}, listSkipReasons(c.apply(carrier, c.newChain(carrier, 2, false)[1])))

	// A waiting request expires with its batch, since its inputs may be gone then.
	require.Empty(t, c.apply(carrier, c.newChain(carrier, 2, true)[1]).Skips)
	require.Equal(t, []scheduler.SkipReason{scheduler.SkipStaleBatch}, listSkipReasons(c.applyBlocks(200)))
	require.Equal(t, []uint64{4}, listAssignedSequences(c.apply(carrier, c.newChain(carrier, 1, true)[0])))

	// A batch that expires too late would keep its entry for free.
	ahead := c.newChain(carrier, 2, true)[1]
	require.Equal(t, []scheduler.SkipReason{scheduler.SkipGap}, listSkipReasons(c.apply(carrier, c.copyRelayBatch(ahead, carrier, 6000))))

	// Copies through one carrier share one entry, which has the latest expiry.
	const limit = 1024
	copies := payload.Payload{RelayBatches: slices.Repeat(ahead.RelayBatches, limit+1)}
	require.Empty(t, c.apply(carrier, copies).Skips)
	require.Empty(t, c.apply(carrier, c.copyRelayBatch(ahead, carrier, 400)).Skips)
	require.Empty(t, c.applyBlocks(200).Skips)
	require.Equal(t, []scheduler.SkipReason{scheduler.SkipStaleBatch}, listSkipReasons(c.applyBlocks(400)))

	// An owner's list has a limit.
	var flood payload.Payload
	for _, entries := range c.newChain(testRelay.Owner, limit+2, true)[1:] {
		flood.RelayBatches = append(flood.RelayBatches, entries.RelayBatches...)
	}
	require.Equal(t, []scheduler.SkipReason{scheduler.SkipGap}, listSkipReasons(c.apply(testRelay.Owner, flood)))
	require.Len(t, c.applyBlocks(200).Skips, limit)
}
