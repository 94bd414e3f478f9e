package relay

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

func TestDeliveriesStayWithinTheirLimitsForAnyNumberOfRuns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var messages []SendToSeat
		var expectedVotes, votes []payload.Vote
		var expectedHedges, hedges []payload.Hedge
		for index := range 1 + random.IntN(40) {
			message, maxCount := SendToSeat{}, []int{4, 12, 150}[random.IntN(3)]
			for run := range random.IntN(maxCount) {
				message.Votes = append(message.Votes, newVote(index, run))
			}
			for run := range random.IntN(maxCount) {
				message.Hedges = append(message.Hedges, payload.Hedge{RequestDigest: record.Digest{byte(index), byte(run)}})
			}
			messages, expectedVotes, expectedHedges = append(messages, message), append(expectedVotes, message.Votes...), append(expectedHedges, message.Hedges...)
		}
		for _, delivery := range BuildDeliveries(record.PublicKey{}, messages) {
			require.LessOrEqual(t, len(delivery.Votes), relayprotocol.MaxDeliveryItems)
			if votes = append(votes, delivery.Votes...); delivery.Batch != nil {
				require.LessOrEqual(t, len(delivery.Batch.Hedges), payload.MaxBatchHedges)
				hedges = append(hedges, delivery.Batch.Hedges...)
			}
		}
		require.Equal(t, expectedVotes, votes)
		require.Equal(t, expectedHedges, hedges)
	}
}

func newVote(jobIndex, runIndex int) (vote payload.Vote) {
	vote.RequestDigest = record.Digest{byte(jobIndex), byte(runIndex)}
	return vote
}
