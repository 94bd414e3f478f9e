package payload_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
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
		Votes:          consortium.NewVoteBatch(author, record.Vote{Worker: worker, Output: []byte("{}")}),
		Declines:       []payload.Decline{{Worker: worker}},
		InputReports:   []payload.InputReport{{DurationMs: 500}},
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

func TestVerifyVotes(t *testing.T) {
	require.True(t, parsePayload(newPayload(0)).VerifyVotes())
	for name, edit := range map[string]func(*payload.Payload){
		"output":    func(p *payload.Payload) { p.Votes.Votes[0].Output = nil },
		"signature": func(p *payload.Payload) { p.Votes.Signature[0]++ },
		"no votes":  func(p *payload.Payload) { p.Votes = consortium.NewVoteBatch(author) },
		"signer":    func(p *payload.Payload) { p.Votes = consortium.NewVoteBatch(0, record.Vote{}) },
		"worker":    func(p *payload.Payload) { p.Votes = consortium.NewVoteBatch(author, record.Vote{}) },
	} {
		entries := newPayload(0)
		edit(entries)
		require.False(t, parsePayload(entries).VerifyVotes(), name)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(newPayload(2).Append(nil))
	f.Add((&payload.Payload{InputReports: []payload.InputReport{{}, {State: payload.InputPresent}}}).Append(nil))
	f.Add(append([]byte{2}, (&payload.Payload{Declines: []payload.Decline{{}}}).Append(nil)[1:]...))
	f.Add([]byte{2})
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed := payload.Parse(consortium.Manifest, author, data)
		decoded, err := parsed.GetPayload()
		votesValid, submissionsValid := parsed.VerifyVotes(), parsed.VerifySubmissions()
		if err != nil {
			require.False(t, votesValid || submissionsValid)
		} else if !decoded.IsEmpty() {
			require.Equal(t, data, decoded.Append(nil))
			require.Len(t, parsed.GetRequestDigests(), len(decoded.Submissions))
		}
	})
}
