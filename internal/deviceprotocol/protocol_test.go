package deviceprotocol_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	consortium = testconsortium.New()
	longName   = strings.Repeat("n", record.MaxNameBytes)
	// largestRequest has every field at its limit.
	largestRequest = record.Request{
		JobID: record.JobID{Device: record.DeviceID{Name: longName}, Sequence: 1}, Kernel: longName,
		Parameters: strings.Repeat("p", record.MaxParametersBytes), Reference: strings.Repeat("r", record.MaxReferenceBytes),
	}
	samplePrincipal = record.Principal{Owner: 1, Role: record.RoleReader, Name: "analyst"}
)

// buildAnswers returns an answer of each kind about largestRequest.
func buildAnswers() deviceprotocol.AnswerBatch {
	id := consortium.Manifest.ID()
	digest, endpoint := id.Hash(&largestRequest), record.Endpoint{Address: "127.0.0.1:1"}
	assignment := &record.Assignment{Request: largestRequest, EntrySeat: 2, Repaired: true, Relay: &endpoint, Replicas: []record.Endpoint{endpoint}}
	extension := &record.Extension{JobID: largestRequest.JobID, RequestDigest: digest, Reason: record.ReasonOverdue, Replicas: assignment.Replicas}
	outcome := &record.Outcome{JobID: largestRequest.JobID, RequestDigest: digest, Status: record.StatusCertified, Output: []byte("{}")}
	proof := &record.Certificate{Request: largestRequest}
	for owner := range record.Owner(record.VoteQuorum) {
		vote := record.Vote{RequestDigest: digest, Worker: record.WorkerID{Owner: owner, Index: 4}, Output: outcome.Output}
		outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: vote.Worker, Height: 1})
		proof.Votes = append(proof.Votes, consortium.NewVoteBatch(owner, vote).ProveVote(id, 0))
	}
	entry := consortium.NewEntry(nil, assignment, extension, outcome)
	ack := &record.Ack{Record: assignment, Inclusion: entry.ProveRecord(id, 0)}
	proof.Outcome = record.Proven[*record.Outcome]{Record: outcome, Inclusion: entry.ProveRecord(id, 2)}
	return deviceprotocol.AnswerBatch{
		{Kind: deviceprotocol.AnswerOutcome, Tag: 1, Certificate: proof},
		{Kind: deviceprotocol.AnswerAck, Tag: 2, Ack: ack},
		{Kind: deviceprotocol.AnswerFullAck, Ack: ack},
		{Kind: deviceprotocol.AnswerConflict, Ack: ack},
		{Kind: deviceprotocol.AnswerWrongPrevious, Ack: ack},
		{Kind: deviceprotocol.AnswerExtension, Extension: &record.Proven[*record.Extension]{Record: extension, Inclusion: entry.ProveRecord(id, 1)}},
		{Kind: deviceprotocol.AnswerRefused, RetryAfterMs: 5, Reason: "busy"},
		{Kind: deviceprotocol.AnswerGap, Sequence: 9},
		{Kind: deviceprotocol.AnswerUnauthorized, Reason: "revoked"},
		{Kind: deviceprotocol.AnswerArchived},
		{Kind: deviceprotocol.AnswerUnknown},
		{Kind: deviceprotocol.AnswerRelay, Tag: 3, Relay: &endpoint},
	}
}

func buildQueries() deviceprotocol.QueryBatch {
	return deviceprotocol.QueryBatch{
		{Kind: deviceprotocol.QuerySubmit, Tag: 1, Request: &largestRequest, Signature: record.Signature{1}},
		{Kind: deviceprotocol.QueryCollect, Tag: 2, JobID: largestRequest.JobID, AckHeight: 3, Principal: samplePrincipal, Signature: record.Signature{2}},
		{Kind: deviceprotocol.QueryCancel, Tag: 3},
		{Kind: deviceprotocol.QuerySubmitEarly, Tag: 4, Request: &largestRequest, Signature: record.Signature{3}},
	}
}

func TestRestoredAnswersEqualTheOriginals(t *testing.T) {
	expected := buildAnswers()
	var decoded deviceprotocol.AnswerBatch
	require.NoError(t, codec.Decode(codec.Append(nil, &expected), &decoded))
	for index := range decoded {
		decoded[index].Restore(&largestRequest, consortium.Manifest.ID().Hash(&largestRequest))
	}
	require.Equal(t, expected, decoded)
	require.NoError(t, certificate.NewVerifier(consortium.Manifest).VerifyCertificate(decoded[0].Certificate))
}

func TestEarlyKindsHaveTheirDocumentedBytes(t *testing.T) {
	queries := buildQueries()[3:]
	expected := append(codec.Append([]byte{0, 1, 4, 0, 0, 0, 4}, &largestRequest), queries[0].Signature[:]...)
	require.Equal(t, expected, codec.Append(nil, &queries))

	answers := buildAnswers()[11:]
	require.Equal(t, codec.Append([]byte{0, 1, 12, 0, 0, 0, 3}, answers[0].Relay), codec.Append(nil, &answers))
	require.False(t, answers[0].Kind.IsFinal())
}

func TestBatchHoldsEachSignatureOnceAndNoRequest(t *testing.T) {
	answers := slices.Repeat(buildAnswers()[:2], 10)
	encoded := string(codec.Append(nil, &answers))
	proof := answers[0].Certificate
	require.Equal(t, 1, strings.Count(encoded, string(proof.Outcome.Checkpoint.Signatures[0].Signature[:])))
	require.Equal(t, 1, strings.Count(encoded, string(proof.Votes[0].Batch.Signature[:])))
	require.NotContains(t, encoded, longName)
}

func TestFullQueryBatchFitsItsLimit(t *testing.T) {
	queries := slices.Repeat(buildQueries()[:1], deviceprotocol.MaxBatchQueries)
	require.LessOrEqual(t, len(codec.Append(nil, &queries)), deviceprotocol.MaxQueryBatchBytes)
}

func TestOutcomeWithMoreVotesThanReferencesIsRejected(t *testing.T) {
	answers := buildAnswers()[:1]
	answers[0].Certificate.Outcome.Record.Votes = nil
	require.ErrorContains(t, codec.Decode(codec.Append(nil, &answers), new(deviceprotocol.AnswerBatch)), "has 3 votes")
}

func FuzzAnswerBatch(f *testing.F) {
	f.Add(codec.Append(nil, new(buildAnswers())))
	f.Fuzz(func(t *testing.T, data []byte) {
		var answers deviceprotocol.AnswerBatch
		if codec.Decode(data, &answers) == nil {
			for index := range answers {
				answers[index].Restore(&largestRequest, record.Digest{})
			}
			require.Equal(t, data, codec.Append(nil, &answers))
		}
	})
}

func FuzzQueryBatch(f *testing.F) {
	f.Add(codec.Append(nil, new(buildQueries())))
	f.Fuzz(func(t *testing.T, data []byte) {
		var queries deviceprotocol.QueryBatch
		if codec.Decode(data, &queries) == nil {
			require.Equal(t, data, codec.Append(nil, &queries))
		}
	})
}

func FuzzScopedToken(f *testing.F) {
	f.Add(deviceprotocol.AppendGrant("owner1/reader/customs/00", &record.Grant{Kernels: []string{"plate-read"}, References: []string{"a/b"}}))
	f.Add("owner1/reader/customs/00/")
	f.Fuzz(func(t *testing.T, scopedToken string) {
		// Base64 ignores line breaks, which no HTTP header has.
		if token, grant, err := deviceprotocol.CutGrant(scopedToken); err == nil && !strings.ContainsAny(scopedToken, "\r\n") {
			require.Equal(t, scopedToken, deviceprotocol.AppendGrant(token, grant))
		}
	})
}

func FuzzToken(f *testing.F) {
	f.Add(deviceprotocol.FormatToken(consortium.Manifest, samplePrincipal, record.Signature{7}))
	f.Add("owner1/device//")
	f.Fuzz(func(t *testing.T, token string) {
		if principal, signature, err := deviceprotocol.ParseToken(consortium.Manifest, token); err == nil {
			require.Equal(t, token, deviceprotocol.FormatToken(consortium.Manifest, principal, signature))
		}
	})
}
