package scheduler_test

import (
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
	result := c.apply(carrier, chain[0])
	require.Equal(t, []uint64{1, 2, 3}, listAssignedSequences(result))
	require.Equal(t, []scheduler.SkipReason{scheduler.SkipDuplicate}, listSkipReasons(result))

	// Any other request does not wait.
	require.Equal(t, []scheduler.SkipReason{scheduler.SkipGap}, listSkipReasons(c.apply(carrier, c.newChain(carrier, 2, false)[1])))

	// A waiting request expires with its batch, since its inputs may be gone then.
	require.Empty(t, c.apply(carrier, c.newChain(carrier, 2, true)[1]).Skips)
	require.Equal(t, []scheduler.SkipReason{scheduler.SkipStaleBatch}, listSkipReasons(c.applyBlocks(200)))
	require.Equal(t, []uint64{4}, listAssignedSequences(c.apply(carrier, c.newChain(carrier, 1, true)[0])))

	// An owner's list has a limit.
	const limit = 1024
	var flood payload.Payload
	batch := c.newChain(testRelay.Owner, 2, true)[1].RelayBatches[0]
	for range limit + 1 {
		flood.RelayBatches = append(flood.RelayBatches, batch)
	}
	require.Equal(t, []scheduler.SkipReason{scheduler.SkipGap}, listSkipReasons(c.apply(testRelay.Owner, flood)))
	require.Len(t, c.applyBlocks(200).Skips, limit)
}
