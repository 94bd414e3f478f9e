package payload_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const author = 3

var consortium = testconsortium.New()

func newPayload(submissionCount int) *payload.Payload {
	worker, key, id := record.WorkerID{Owner: author, Index: 1}, testconsortium.DeriveKey("device"), consortium.Manifest.ID()
	entries := &payload.Payload{
		Enrollments:    []payload.Enrollment{{Enrollment: record.Enrollment{Principal: record.Principal{Owner: author, Role: record.RoleDevice, Name: "d"}}, Revision: 2}},
		WorkerStatuses: []payload.WorkerStatus{{Worker: worker, Address: "127.0.0.1:1", Slots: 4, State: payload.WorkerUp}},
		Votes:          signVotes(3),
		Declines:       []payload.Decline{{Worker: worker}},
		InputReports:   []payload.InputReport{{State: payload.InputPresent}},
		Evidence:       []record.Evidence{{Kind: record.EvidenceConflictingBlocks}},
	}
	for index := range submissionCount {
		request := record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "d"}, Sequence: uint64(index)}, Kernel: "k"}
		entries.Submissions = append(entries.Submissions, payload.Submission{
			SignedRequest: record.SignedRequest{Request: request, Signature: id.Sign(key, &record.Submission{RequestDigest: id.Hash(&request), EntrySeat: author})},
			DeviceKey:     record.GetPublicKey(key), Proposal: placement.Proposal{Replicas: []record.WorkerID{worker}},
		})
	}
	return entries
}

func parsePayload(entries *payload.Payload) *payload.Parsed {
	return payload.Parse(consortium.Manifest, author, entries.Append(nil))
}

func TestEmptyPayloadHasNoBytes(t *testing.T) {
	require.Empty(t, new(payload.Payload).Append(nil))
	decoded, err := payload.Decode(nil)
	require.NoError(t, err)
	require.True(t, decoded.IsEmpty())
}

func TestOneBadSignatureFailsAllSubmissions(t *testing.T) {
	for _, submissionCount := range []int{1, 2, 513} {
		entries := newPayload(submissionCount)
		require.True(t, parsePayload(entries).VerifySubmissions())
		require.False(t, payload.Parse(consortium.Manifest, author+1, entries.Append(nil)).VerifySubmissions(), "another entry seat")
		for _, index := range []int{0, submissionCount / 2, submissionCount - 1} {
			entries.Submissions[index].Request.CostMs++
			require.False(t, parsePayload(entries).VerifySubmissions())
			entries.Submissions[index].Request.CostMs--
		}
	}
}

// signVotes returns matching votes of distinct workers.
func signVotes(count int) (votes []payload.Vote) {
	for index := range count {
		worker := record.WorkerID{Owner: record.Owner(index % record.OwnerCount), Index: uint16(index)}
		votes = append(votes, payload.SignVote(consortium.Manifest.ID(), testconsortium.DeriveWorkerKey(worker), record.Vote{Worker: worker, Output: []byte("{}")}))
	}
	return votes
}

func TestOneBadVoteFailsAllVotes(t *testing.T) {
	id, votes := consortium.Manifest.ID(), signVotes(100)
	require.True(t, parsePayload(&payload.Payload{Votes: votes}).VerifyVotes())
	resign := func(v *payload.Vote, sign func(ed25519.PrivateKey, []byte) record.Signature, revisionOffset uint16) {
		signed := v.GetWorkerVote(id)
		signed.KernelRevision -= revisionOffset
		v.Signature = sign(testconsortium.DeriveWorkerKey(v.Worker), id.AppendLayout(nil, &signed))
	}
	for name, edit := range map[string]func(*payload.Vote){
		"output":      func(v *payload.Vote) { v.Output = nil },
		"request":     func(v *payload.Vote) { v.RequestDigest[0]++ },
		"signature":   func(v *payload.Vote) { v.Signature[0]++ },
		"key":         func(v *payload.Vote) { v.Key = votes[1].Key },
		"invalid key": func(v *payload.Vote) { v.Key = record.PublicKey{1} },
		"worker":      func(v *payload.Vote) { v.Worker.Index++ },
		"torsion":     func(v *payload.Vote) { resign(v, testconsortium.SignWithTorsion, 0) },
		"earlier kernels": func(v *payload.Vote) {
			resign(v, func(key ed25519.PrivateKey, layout []byte) record.Signature { return signature.Sign(key, layout) }, 1)
		},
	} {
		for _, index := range []int{0, 50, 99} {
			edited := slices.Clone(votes)
			edit(&edited[index])
			require.False(t, parsePayload(&payload.Payload{Votes: edited}).VerifyVotes(), name)
		}
	}
}

func TestMatchingVotesShareTheirOutput(t *testing.T) {
	votes := signVotes(3)
	for index := range votes {
		votes[index].Output = make([]byte, record.MaxOutputBytes)
	}
	encoded := (&payload.Payload{Votes: votes}).Append(nil)
	require.Less(t, len(encoded), 2*record.MaxOutputBytes)
	decoded, err := payload.Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, votes, decoded.Votes)
}

func FuzzDecode(f *testing.F) {
	f.Add(newPayload(2).Append(nil))
	f.Add((&payload.Payload{InputReports: []payload.InputReport{{}, {State: payload.InputPresent}}}).Append(nil))
	f.Add(append([]byte{2}, (&payload.Payload{Declines: []payload.Decline{{}}}).Append(nil)[1:]...))
	f.Add([]byte{2})
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed := payload.Parse(consortium.Manifest, author, data)
		decoded, err := parsed.GetPayload()
		_, storedErr := payload.DecodeStored(data)
		require.True(t, storedErr == nil || err != nil)
		votesValid, submissionsValid := parsed.VerifyVotes(), parsed.VerifySubmissions()
		if err != nil {
			require.False(t, votesValid || submissionsValid)
		} else if !decoded.IsEmpty() {
			require.Equal(t, data, decoded.Append(nil))
			require.Len(t, parsed.GetRequestDigests(), len(decoded.Submissions))
		}
	})
}
