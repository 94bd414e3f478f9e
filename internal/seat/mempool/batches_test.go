package mempool

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

func newBatch(owner record.Owner, sequence uint64, parameterBytes int) payload.RelayBatch {
	submission := newSubmission(sequence).Submission
	submission.Request.JobID.Device.Owner, submission.Request.Parameters = owner, strings.Repeat("p", parameterBytes)
	return payload.RelayBatch{Relay: record.WorkerID{Owner: owner}, Submissions: []payload.Submission{submission}}
}

func TestBatchesWaitBehindNoOtherOwnersBacklog(t *testing.T) {
	pool := newMempool(new(int))
	pool.QueueRelayed(1, slices.Repeat([]payload.RelayBatch{newBatch(1, 1, record.MaxParametersBytes)}, 2*maxQueuedRelayBatches), nil)
	takeEntries(t, pool, false)
	expected := []payload.RelayBatch{newBatch(2, 1, 0), newBatch(2, 2, 0), newBatch(2, 3, 0)}
	pool.QueueRelayed(2, expected, nil)
	taken := takeEntries(t, pool, false).RelayBatches
	require.Equal(t, expected, slices.DeleteFunc(taken, func(batch payload.RelayBatch) bool { return batch.Relay.Owner == 1 }))
}

func TestBudgetBoundsTheBytesOfRequestsInFlight(t *testing.T) {
	pool, byteCount := newMempool(new(int)), 0
	batch := newBatch(0, 1, record.MaxParametersBytes)
	batch.Submissions = slices.Repeat(batch.Submissions, payload.MaxBatchSubmissions)
	pool.QueueRelayed(0, slices.Repeat([]payload.RelayBatch{batch}, 1000), nil)
	for encoded := []byte{}; encoded != nil; byteCount += len(encoded) {
		encoded = pool.TakePayload(consensus.MaxPayloadBytes, false)
	}
	require.Less(t, byteCount, 8<<20)
}
