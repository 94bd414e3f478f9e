package engine

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
)

type prefetchRecorder struct {
	Application
	rounds []uint64
}

func (r *prefetchRecorder) PrefetchPayload(block *consensus.Block) {
	r.rounds = append(r.rounds, block.Header.Round)
}

func TestPrefetchesStayNearTheApplier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const startRound = 100
		var p prefetcher
		recorder := new(prefetchRecorder)
		p.initialize(recorder, startRound)
		for index := range uint64(3 * lookaheadRounds) {
			block := &consensus.Block{Payload: []byte{1}}
			block.Header.Round = startRound + 1 + index
			p.queueBlock(block)
		}
		go func() { _ = p.runAuthor(t.Context(), 0) }()
		synctest.Wait()
		require.Len(t, recorder.rounds, lookaheadRounds)

		p.setAppliedRound(startRound + 5)
		synctest.Wait()
		require.Len(t, recorder.rounds, lookaheadRounds+5)
	})
}
