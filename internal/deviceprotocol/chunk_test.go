package deviceprotocol

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

func TestBatchesOfTheLargestItemsFitTheirMessages(t *testing.T) {
	var inputs []record.NamedInput
	for index := range record.MaxNamedInputs {
		inputs = append(inputs, record.NamedInput{Name: fmt.Sprintf("%064d", index)})
	}
	named, err := record.NewNamedInputs(inputs)
	require.NoError(t, err)
	name := strings.Repeat("a", record.MaxNameBytes)
	request := record.Request{
		JobID: record.JobID{Device: record.DeviceID{Name: name}}, Kernel: name, Nonce: record.Nonce{1}, NamedInputs: named,
		Parameters: strings.Repeat("a", record.MaxParametersBytes), Reference: strings.Repeat("a", record.MaxReferenceBytes),
	}
	var count int
	for chunk := range ChunkQueries(slices.Repeat([]Query{{Kind: QuerySubmit, Request: &request}}, 1000), func(query *Query) *record.Request { return query.Request }) {
		require.LessOrEqual(t, len(codec.Append(nil, (*QueryBatch)(&chunk))), MaxQueryBatchBytes)
		count += len(chunk)
	}
	require.Equal(t, 1000, count)

	inclusion := record.Inclusion{Checkpoint: &record.SignedCheckpoint{Signatures: make([]record.SeatSignature, record.OwnerCount)}, Path: make([]record.Digest, 32)}
	endpoint := record.Endpoint{Address: strings.Repeat("a", record.MaxAddressBytes)}
	assignment := &record.Assignment{Request: request, Relay: &endpoint, Replicas: slices.Repeat([]record.Endpoint{endpoint}, record.OwnerCount)}
	require.Less(t, len(codec.Append(nil, &AnswerBatch{{Kind: AnswerFullAck, Ack: &record.Ack{Record: assignment, Inclusion: inclusion}}})), maxAnswerBytes)

	outcome := &record.Outcome{Status: record.StatusCertified, Committee: record.Committee{OwnerCount: 7, Quorum: 5, VoteQuorum: 3}, Output: make([]byte, record.MaxDeclaredOutputBytes)}
	answer := Answer{Kind: AnswerOutcome, Certificate: &record.Certificate{Outcome: record.Proven[*record.Outcome]{Record: outcome, Inclusion: inclusion}}}
	for chunk := range ChunkAnswers(slices.Repeat([]Answer{answer}, 1000), 256<<10) {
		require.LessOrEqual(t, len(codec.Append(nil, (*AnswerBatch)(&chunk))), 256<<10)
		count -= len(chunk)
	}
	require.Zero(t, count)
}

// A device on the slowest link needs 4 s for such a batch, and asks the seats for copies after 10 s without a whole one.
func TestBatchHasAtMostTheBytesOfOneLargestOutput(t *testing.T) {
	for outputBytes, expectedCount := range map[int]int{record.MaxDeclaredOutputBytes: 1, record.MaxDeclaredOutputBytes / 4: 4, record.MaxOutputBytes: 32} {
		outcome := record.Proven[*record.Outcome]{Record: &record.Outcome{Output: make([]byte, outputBytes)}}
		batches := slices.Collect(ChunkAnswers(slices.Repeat([]Answer{{Kind: AnswerOutcome, Certificate: &record.Certificate{Outcome: outcome}}}, 32), 1<<20))
		require.Len(t, batches, 32/expectedCount)
	}
}
