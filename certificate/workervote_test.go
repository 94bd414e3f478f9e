package certificate_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var jobKey = record.JobKey(sha256.Sum256([]byte("job key")))

func newRequestWithNonce() record.Request {
	request := newRequest(45)
	request.Nonce = record.Nonce{1, 2, 3, 15: 0xff}
	return request
}

// newRequestWithNamedInputs divides sampleInput after its first line.
func newRequestWithNamedInputs(t testing.TB) record.Request {
	request, lines := newRequestWithNonce(), bytes.SplitAfter(sampleInput, []byte("\n"))
	var err error
	request.NamedInputs, err = record.NewNamedInputs([]record.NamedInput{
		{Name: "header", Digest: sha256.Sum256(lines[0]), Bytes: uint32(len(lines[0]))}, {Name: "rows", Digest: sha256.Sum256(lines[1]), Bytes: uint32(len(lines[1]))},
	})
	require.NoError(t, err)
	return request
}

func newSealedRequest() record.Request {
	request, id := newRequestWithNonce(), consortium.Manifest.ID()
	fields := codec.Append(nil, &record.PrivateFields{Parameters: request.Parameters, Reference: request.Reference})
	request.Seal = record.Seal{KeyDigest: jobKey.ComputeDigest(id), Fields: string(jobKey.SealValue(id, record.SealedFields, fields, 64)), WrappedKeys: "\x00\xffwrapped"}
	request.Parameters, request.Reference = "", "blinded-5d41402a"
	return request
}

func signWorkerVote(signer *testconsortium.Consortium, owner record.Owner, request record.Request, output []byte) *record.CountedVote {
	return signer.NewCountedVote(record.Vote{RequestDigest: signer.Manifest.ID().Hash(&request), Worker: record.WorkerID{Owner: owner, Index: 10 + uint16(owner)}, Output: output})
}

// workerJob describes a certificate whose outcome five seats of signer sign, whatever votes it rests on.
type workerJob struct {
	signer  *testconsortium.Consortium
	request record.Request
	outcome record.Outcome
	votes   []*record.CountedVote
}

func newWorkerJob(signer *testconsortium.Consortium, request record.Request, output []byte) *workerJob {
	job := &workerJob{signer: signer, request: request, outcome: record.Outcome{
		JobID: request.JobID, RequestDigest: signer.Manifest.ID().Hash(&request), Status: record.StatusCertified, Output: output, Committee: signer.Manifest.GetCommittee(),
	}}
	for _, owner := range []record.Owner{0, 2, 5} {
		job.votes = append(job.votes, signWorkerVote(signer, owner, request, output))
	}
	return job
}

func (j *workerJob) certify() *record.Certificate {
	built, outcome := &record.Certificate{Request: j.request}, new(j.outcome)
	for _, vote := range j.votes {
		built.Votes = append(built.Votes, vote.NewSignedVote(outcome.Output))
		outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: vote.Worker, Height: 2})
	}
	entry := j.signer.NewEntry(j.signer.NewEntry(newEntryAt(j.signer.Manifest.GetBaseHeight())), &record.Assignment{Request: j.request}, outcome, &record.Assignment{Request: j.request})
	built.Outcome = record.Proven[*record.Outcome]{Record: outcome, Inclusion: entry.ProveRecord(j.signer.Manifest.ID(), 1)}
	return built
}

func (j *workerJob) marshal(t testing.TB, edits ...func(*workerJob)) []byte {
	for _, edit := range edits {
		edit(j)
	}
	data, err := certificate.Marshal(j.signer.Manifest, j.certify())
	require.NoError(t, err)
	return data
}

func newSealedJob() *workerJob {
	return newWorkerJob(consortium, newSealedRequest(), jobKey.SealValue(consortium.Manifest.ID(), record.SealedOutput, sampleOutput, 256))
}

func marshalOpenedJob(t testing.TB) []byte {
	opened := newSealedJob().certify()
	opened.JobKey = &jobKey
	data, err := certificate.Marshal(consortium.Manifest, opened)
	require.NoError(t, err)
	return data
}

// newReleaseEpochs returns six epochs. Epoch 2 has new keys of seat 2, and epoch 4 a new owner of seat 6. The others change a kernel.
func newReleaseEpochs() []*testconsortium.Consortium {
	epochs := []*testconsortium.Consortium{testconsortium.New(testconsortium.SetFirstRulesVersion)}
	release := func(next *manifest.Definition) { next.Kernels[0].Version++ }
	for index, edit := range []func(*manifest.Definition){release, testconsortium.RotateSeatKeys(2, "rotated"), release, testconsortium.ReplaceOwner(6, "newcomer"), release} {
		next, _ := epochs[index].Enact(newEntryAt(uint64(3*index+2)), edit)
		epochs = append(epochs, next)
	}
	return epochs
}

// newForgery accuses owner 3 of voting for output.
func newForgery(signer *testconsortium.Consortium, output []byte) *record.Evidence {
	request := newRequestWithNonce()
	evidence := signer.NewForgery(signWorkerVote(signer, 3, request, output), newWorkerJob(signer, request, sampleOutput).certify().Outcome.Record)
	evidence.Request = &request
	return evidence
}

func marshalForgery(t testing.TB, signer *testconsortium.Consortium, output []byte, edits ...func(*record.Evidence)) []byte {
	evidence := newForgery(signer, output)
	for _, edit := range edits {
		edit(evidence)
	}
	data, err := certificate.MarshalEvidence(signer.Manifest, evidence)
	require.NoError(t, err)
	return data
}

func buildValidWorkerFiles(t testing.TB) map[string][]byte {
	e := newReleaseEpochs()
	return map[string][]byte{
		"worker-votes":              newWorkerJob(consortium, newRequestWithNonce(), sampleOutput).marshal(t),
		"worker-votes-no-nonce":     newWorkerJob(consortium, newRequest(42), sampleOutput).marshal(t),
		"worker-votes-named-inputs": newWorkerJob(consortium, newRequestWithNamedInputs(t), sampleOutput).marshal(t),
		"worker-votes-large-output": newWorkerJob(consortium, newRequestWithNonce(), []byte(`"`+strings.Repeat("a", record.MaxOutputBytes)+`"`)).marshal(t),
		"worker-votes-failure": newWorkerJob(consortium, newRequestWithNonce(), nil).marshal(t, func(j *workerJob) {
			j.outcome.Status, j.votes = record.StatusDeadlineExceeded, nil
		}),
		"sealed":                      newSealedJob().marshal(t),
		"sealed-and-opened":           marshalOpenedJob(t),
		"committee-of-epoch-0-in-1":   newWorkerJob(e[1], newRequestWithNonce(), sampleOutput).marshal(t),
		"committee-of-epoch-4-in-5":   newWorkerJob(e[5], newRequestWithNonce(), sampleOutput).marshal(t),
		"evidence-forgery":            marshalForgery(t, consortium, []byte{0xff, 0}),
		"evidence-forgery-in-epoch-2": marshalForgery(t, e[2], []byte("{}")),
	}
}

// replaceProofs gives a file other epoch proofs.
func replaceProofs(t testing.TB, data []byte, proofs ...*record.EpochProof) []byte {
	var fields map[string]any
	require.NoError(t, json.Unmarshal(data, &fields))
	delete(fields, "epoch_proofs")
	for _, proof := range proofs {
		known, _ := fields["epoch_proofs"].([][]byte)
		fields["epoch_proofs"] = append(known, codec.Append(nil, proof))
	}
	data, err := json.MarshalIndent(fields, "", "  ")
	require.NoError(t, err)
	return append(data, '\n')
}

func replaceText(t testing.TB, data []byte, old, replacement string) []byte {
	require.Contains(t, string(data), old)
	return bytes.Replace(data, []byte(old), []byte(replacement), 1)
}

func buildInvalidWorkerFiles(t testing.TB) map[string][]byte {
	e, id, request := newReleaseEpochs(), consortium.Manifest.ID(), newRequestWithNonce()
	marshal := func(edit func(*workerJob)) []byte {
		return newWorkerJob(consortium, request, sampleOutput).marshal(t, edit)
	}
	resign := func(sign func(vote *record.CountedVote, layout []byte)) []byte {
		return marshal(func(j *workerJob) { sign(j.votes[1], id.AppendLayout(nil, &j.votes[1].WorkerVote)) })
	}
	workerKey := testconsortium.DeriveWorkerKey(record.WorkerID{Owner: 2, Index: 12})
	late, proofs := newWorkerJob(e[5], request, sampleOutput).marshal(t), e[5].Manifest.ListProofs()
	require.NoError(t, verifyFile(replaceProofs(t, late, proofs[1], proofs[3])))
	opened, jobKeyText := marshalOpenedJob(t), hex.EncodeToString(jobKey[:])
	return map[string][]byte{
		"worker-two-votes":             marshal(func(j *workerJob) { j.votes = j.votes[:2] }),
		"worker-votes-2-owners":        marshal(func(j *workerJob) { j.votes[2] = j.votes[1] }),
		"worker-vote-for-other-output": marshal(func(j *workerJob) { j.votes[1] = signWorkerVote(consortium, 2, request, []byte("{}")) }),
		"worker-vote-copied-from-rival": marshal(func(j *workerJob) {
			j.votes[1].Commitment = j.votes[0].Commitment
			j.votes[1].Signature = id.Sign(workerKey, &j.votes[1].WorkerVote)
		}),
		"worker-vote-cofactored": resign(func(v *record.CountedVote, layout []byte) {
			v.Signature = testconsortium.SignWithTorsion(workerKey, layout)
		}),
		"worker-vote-small-order-r": resign(func(v *record.CountedVote, layout []byte) {
			v.Signature = testconsortium.SignWithIdentity(workerKey, layout)
		}),
		// Under the identity as the key, R = B and S = 1 satisfy the equation for every message.
		"worker-key-of-small-order": resign(func(v *record.CountedVote, _ []byte) {
			v.Key, v.Signature = record.PublicKey{1}, record.Signature(slices.Concat([]byte{0x58}, bytes.Repeat([]byte{0x66}, 31), []byte{1}, make([]byte, 31)))
			v.DelegationSignature = id.Sign(consortium.SigningKeys[2], new(v.GetDelegation()))
		}),
		"delegation-by-rival": marshal(func(j *workerJob) {
			j.votes[1].DelegationSignature = id.Sign(consortium.SigningKeys[3], new(j.votes[1].GetDelegation()))
		}),
		"delegation-by-retired-key":   newWorkerJob(e[2], request, sampleOutput).marshal(t, func(j *workerJob) { j.votes[1] = signWorkerVote(e[1], 2, request, sampleOutput) }),
		"committee-of-another-size":   marshal(func(j *workerJob) { j.outcome.Committee.OwnerCount = 10 }),
		"committee-with-other-quorum": marshal(func(j *workerJob) { j.outcome.Committee.Quorum = 4 }),
		"committee-of-later-epoch":    newWorkerJob(e[1], request, sampleOutput).marshal(t, func(j *workerJob) { j.outcome.Committee.Epoch = 1 }),
		// All signatures of this file are under keys that epoch 4 has kept.
		"committee-proof-omitted":     replaceProofs(t, late, proofs[1]),
		"committee-proofs-reversed":   replaceProofs(t, late, proofs[3], proofs[1]),
		"committee-proof-of-release":  replaceProofs(t, late, proofs[0], proofs[1], proofs[3]),
		"committee-proof-too-late":    replaceProofs(t, newWorkerJob(e[3], request, sampleOutput).marshal(t), proofs[1], proofs[3]),
		"named-input-renamed":         replaceText(t, newWorkerJob(consortium, newRequestWithNamedInputs(t), sampleOutput).marshal(t), `"rows"`, `"left"`),
		"nonce-of-zeros":              replaceText(t, newWorkerJob(consortium, newRequest(42), sampleOutput).marshal(t), `"kernel":`, `"nonce": "`+strings.Repeat("0", 32)+`", "kernel":`),
		"nonce-in-version-1":          marshalCertificate(t, certify(consortium, request, record.StatusCertified, signVotes(consortium, request, 0, 2, 5))),
		"sealed-with-other-output":    replaceText(t, opened, `\"readings\":1`, `\"readings\":2`),
		"sealed-with-other-reference": replaceText(t, opened, "MSKU1234565", "MSKU7654321"),
		"sealed-with-other-key":       replaceText(t, opened, jobKeyText, strings.Repeat("1", len(jobKeyText))),
		"sealed-text-without-key":     replaceText(t, opened, `"job_key": "`+jobKeyText+`",`, ""),
		"evidence-forgery-no-job":     marshalForgery(t, consortium, []byte("{}"), func(e *record.Evidence) { e.Request = nil }),
		"evidence-forgery-of-released-kernel": marshalForgery(t, consortium, nil, func(e *record.Evidence) {
			released := newRequestWithNonce()
			released.Kernel = "released"
			*e = *consortium.NewForgery(signWorkerVote(consortium, 3, released, []byte("{}")), newWorkerJob(consortium, released, sampleOutput).certify().Outcome.Record)
			e.Request = &released
		}),
		"evidence-forgery-matches":  marshalForgery(t, consortium, sampleOutput),
		"evidence-forgery-by-rival": marshalForgery(t, consortium, []byte("{}"), func(e *record.Evidence) { e.Accused = 4 }),
		"evidence-forgery-not-counted": marshalForgery(t, consortium, sampleOutput, func(e *record.Evidence) {
			e.Forgery.Vote.Record = signWorkerVote(consortium, 3, request, []byte("{}"))
		}),
		"evidence-forgery-of-two-epochs": marshalForgery(t, e[1], []byte("{}"), func(evidence *record.Evidence) {
			evidence.Forgery.Outcome = newForgery(e[0], nil).Forgery.Outcome
		}),
	}
}

// buildWorkerLayouts returns the intermediate values of verifying valid/sealed-and-opened.json.
func buildWorkerLayouts(t testing.TB) []byte {
	id, valid := consortium.Manifest.ID(), newSealedJob().certify()
	vote, outcome := valid.Votes[1].Delegated, valid.Outcome.Record
	encode := func(value record.Layout) string { return hex.EncodeToString(id.AppendLayout(nil, value)) }
	data, err := json.MarshalIndent(map[string]any{
		"request_layout":           encode(&valid.Request),
		"request_digest":           outcome.RequestDigest,
		"vote_1_commitment_layout": encode(&record.OutputCommitment{RequestDigest: outcome.RequestDigest, Owner: vote.Worker.Owner, OutputDigest: sha256.Sum256(outcome.Output)}),
		"vote_1_layout":            encode(&vote.WorkerVote),
		"vote_1_delegation_layout": encode(new(vote.GetDelegation())),
		"outcome_layout":           encode(outcome),
		"outcome_leaf_hash":        id.HashRecord(outcome),
	}, "", "  ")
	require.NoError(t, err)
	return append(data, '\n')
}

func TestReleaseEnlargesNoLaterCertificate(t *testing.T) {
	e := newReleaseEpochs()
	var proofCounts []int
	for _, signer := range e {
		var file struct {
			Proofs []string `json:"epoch_proofs"`
		}
		require.NoError(t, json.Unmarshal(newWorkerJob(signer, newRequestWithNonce(), sampleOutput).marshal(t), &file))
		proofCounts = append(proofCounts, len(file.Proofs))
	}
	require.Equal(t, []int{0, 0, 1, 1, 2, 2}, proofCounts)
}

func TestCertificateOfSkippedEpochsVerifiesWithAnyKnownEpochs(t *testing.T) {
	e := newReleaseEpochs()
	data := newWorkerJob(e[5], newRequestWithNonce(), sampleOutput).marshal(t)
	for knownEpoch, known := range e {
		m := consortium.CopyFoundingManifest()
		_, err := certificate.NewVerifier(m).AddEpochProofs(certificate.EncodeEpochProofs(known.Manifest))
		require.NoError(t, err)
		decoded, err := certificate.Unmarshal(m, data)
		require.NoError(t, err)
		require.NoError(t, certificate.NewVerifier(m).VerifyCertificate(decoded))
		named, err := certificate.FindManifest(m, decoded)
		require.NoError(t, err)
		require.Equal(t, "newcomer", named.Owners[6].Name)
		require.EqualValues(t, knownEpoch, m.GetLatest().Epoch, "a skipped epoch must not become known")
		again, err := certificate.Marshal(m, decoded)
		require.NoError(t, err)
		require.Equal(t, string(data), string(again))
	}
}

func TestRetiredCommitteeCannotSignALaterEpochForAnInformedVerifier(t *testing.T) {
	e := newReleaseEpochs()
	skipped, err := consortium.CopyFoundingManifest().SkipToEpoch(9, record.Digest{})
	require.NoError(t, err)
	data := newWorkerJob(testconsortium.WrapManifest(skipped), newRequestWithNonce(), sampleOutput).marshal(t)
	_, err = certificate.Unmarshal(e[5].Manifest, data)
	require.ErrorContains(t, err, "are those of epoch 4")
}

func TestOnlyAFileMaySkipEpochs(t *testing.T) {
	built := newWorkerJob(newReleaseEpochs()[1], newRequestWithNonce(), sampleOutput).certify()
	require.ErrorIs(t, certificate.NewVerifier(consortium.CopyFoundingManifest()).VerifyCertificate(built), certificate.UnknownEpochError{Epoch: 1})
}

func TestSealedJobOpensOnlyWithItsKey(t *testing.T) {
	id, sealed := consortium.Manifest.ID(), newSealedJob().certify()
	opening, err := certificate.Open(id, sealed)
	require.NoError(t, err)
	require.Zero(t, opening)
	require.NotContains(t, string(newSealedJob().marshal(t)), "MSKU")

	sealed.JobKey = &jobKey
	opening, err = certificate.Open(id, sealed)
	require.NoError(t, err)
	plain := newRequestWithNonce()
	require.Equal(t, record.Opening{PrivateFields: record.PrivateFields{Parameters: plain.Parameters, Reference: plain.Reference}, Output: sampleOutput}, opening)

	sealed.JobKey = &record.JobKey{1}
	require.ErrorContains(t, certificate.NewVerifier(consortium.Manifest).VerifyCertificate(sealed), "not that of the request")
	unsealedOutput := newWorkerJob(consortium, newSealedRequest(), bytes.Repeat(sampleOutput, 2)).certify()
	unsealedOutput.JobKey = &jobKey
	require.ErrorContains(t, certificate.NewVerifier(consortium.Manifest).VerifyCertificate(unsealedOutput), "sealed output")
}

func TestEachNamedInputVerifiesAlone(t *testing.T) {
	request, lines := newRequestWithNamedInputs(t), bytes.SplitAfter(sampleInput, []byte("\n"))
	require.NoError(t, certificate.VerifyInput(&request, sampleInput))
	name, err := certificate.VerifyNamedInput(&request, lines[1])
	require.NoError(t, err)
	require.Equal(t, "rows", name)
	_, err = certificate.VerifyNamedInput(&request, lines[1][1:])
	require.Error(t, err)
	request.InputBytes++
	require.ErrorContains(t, codec.Validate(&request), "named inputs have")
}

func TestLargestOutputFitsItsFile(t *testing.T) {
	require.NoError(t, verifyFile(newWorkerJob(consortium, newRequestWithNonce(), make([]byte, record.MaxLoggedOutputBytes)).marshal(t)))
}
