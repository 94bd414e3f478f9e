package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
)

func TestPrefetchStaysCloseToDeliveries(t *testing.T) {
	var limiter prefetchLimiter
	large, small := &consensus.Block{Payload: make([]byte, 2*prefetchBurstBytes)}, &consensus.Block{Payload: make([]byte, 1000)}
	deliver := func(block *consensus.Block) { limiter.addCommit(&consensus.Commit{Blocks: []*consensus.Block{block}}) }
	for range 1000 {
		require.True(t, limiter.admitBlock(small).Requests)
		deliver(small)
	}
	require.True(t, limiter.admitBlock(large).Requests)
	deliver(small)
	require.Zero(t, limiter.admitBlock(large), "the first large block is still undelivered")

	deliver(large)
	require.True(t, limiter.admitBlock(large).Requests)
	require.True(t, limiter.admitBlock(large).Votes, "a delivery widens the limit")
	require.Zero(t, limiter.admitBlock(small))
}

// 5,000 jobs/s give blocks of 384 KiB if a round takes 100 ms.
func TestBusyAuthorIsCheckedAheadOfASlowLog(t *testing.T) {
	const undeliveredCount = 8
	var limiter prefetchLimiter
	block := &consensus.Block{Payload: make([]byte, 384<<10)}
	deliver := func() { limiter.addCommit(&consensus.Commit{Blocks: []*consensus.Block{block}}) }
	for range creditedCommitCount {
		limiter.admitBlock(block)
		deliver()
	}
	for range undeliveredCount {
		require.True(t, limiter.admitBlock(block).Votes)
	}
}
