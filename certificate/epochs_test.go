package certificate_test

import (
	"bytes"
	"encoding/base64"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// newEpochs returns epoch 0, epoch 1 with new keys of seat 2, and epoch 2 with a new owner of seat 5. Epoch n ends at height 3n + 3.
func newEpochs() (epochs []*testconsortium.Consortium) {
	epochs = append(epochs, testconsortium.New(testconsortium.SetFirstRulesVersion))
	for index, edit := range []func(*manifest.Definition){testconsortium.RotateSeatKeys(2, "rotated"), testconsortium.ReplaceOwner(5, "newcomer")} {
		next, _ := epochs[index].Enact(newEntryAt(uint64(3*index+2)), edit)
		epochs = append(epochs, next)
	}
	return epochs
}

func newEntryAt(height uint64) *record.LedgerEntry {
	if height == 0 {
		return nil
	}
	return &record.LedgerEntry{SignedCheckpoint: record.SignedCheckpoint{Checkpoint: record.Checkpoint{Height: height}}}
}

// marshalVotes returns the file of an outcome of signer's epoch. Each of voters supplies the vote of one of the seats 0, 2 and 5.
func marshalVotes(t testing.TB, signer *testconsortium.Consortium, voters ...*testconsortium.Consortium) []byte {
	var votes []record.SignedVote
	for index, seat := range []record.Owner{0, 2, 5} {
		votes = append(votes, signVotes(voters[index], newRequest(42), seat)...)
	}
	data, err := certificate.Marshal(signer.Manifest, certify(signer, newRequest(42), record.StatusCertified, votes))
	require.NoError(t, err)
	return data
}

// marshalConflict returns evidence of two votes of seat 3, from first and second.
func marshalConflict(t testing.TB, first, second *testconsortium.Consortium) []byte {
	votes := append(signVotes(first, newRequest(42), 3), signVote(second, 3, newRequest(42), []byte("{}")))
	data, err := certificate.MarshalEvidence(first.Manifest, &record.Evidence{Kind: record.EvidenceConflictingVotes, Accused: 3, Votes: votes})
	require.NoError(t, err)
	return data
}

// marshalUserKernelEvidence returns evidence of a forged vote for a job of kernel, in epoch. Only epoch 1 has the
// user's kernel "custom".
func marshalUserKernelEvidence(t testing.TB, epoch int, kernel string, hasJob bool) []byte {
	founding := testconsortium.New(testconsortium.SetFirstRulesVersion)
	added, _ := founding.Enact(newEntryAt(2), func(next *manifest.Definition) {
		next.Kernels = slices.Insert(next.Kernels, 1, manifest.Kernel{
			Name: "custom", Version: 1, MaxCostMs: 1000, MaxInputBytes: 1000, Digest: record.Digest{1}, MemoryMiB: 1, Vectors: []record.Digest{{2}, {3}},
		})
	})
	retired, _ := added.Enact(newEntryAt(5), func(next *manifest.Definition) { next.Kernels = founding.Manifest.Kernels })
	signer, request := []*testconsortium.Consortium{founding, added, retired}[epoch], newRequest(42)
	request.Kernel = kernel
	votes := append([]record.SignedVote{signVote(signer, 3, request, []byte("{}"))}, signVotes(signer, request, 0, 2, 5)...)
	evidence := &record.Evidence{Kind: record.EvidenceForgedVote, Accused: 3, Votes: votes}
	require.NoError(t, certificate.NewVerifier(signer.Manifest).VerifyEvidenceStatements(evidence))
	require.Equal(t, epoch == 0, certificate.NewVerifier(retired.Manifest).VerifyEvidence(evidence) == nil)
	if hasJob {
		evidence.Request = &request
	}
	data, err := certificate.MarshalEvidence(signer.Manifest, evidence)
	require.NoError(t, err)
	return data
}

func TestLaterUserKernelLeavesEarlierEvidenceValid(t *testing.T) {
	require.NoError(t, verifyFile(marshalUserKernelEvidence(t, 0, "cold-chain", false)))
}

func buildValidEpochFiles(t testing.TB) map[string][]byte {
	e := newEpochs()
	return map[string][]byte{
		"certificate-of-epoch-2":      marshalVotes(t, e[2], e[0], e[1], e[2]),
		"evidence-beside-user-kernel": marshalUserKernelEvidence(t, 1, "cold-chain", true),
		"evidence-of-epoch-1":         marshalConflict(t, e[1], e[1]),
	}
}

func buildInvalidEpochFiles(t testing.TB) map[string][]byte {
	e := newEpochs()
	valid, original := marshalVotes(t, e[1], e[1], e[1], e[1]), e[1].Manifest.GetProof()
	replaceProof := func(proof *record.EpochProof) []byte {
		encode := func(p *record.EpochProof) []byte { return base64.StdEncoding.AppendEncode(nil, codec.Append(nil, p)) }
		return bytes.Replace(valid, encode(original), encode(proof), 1)
	}
	// Five seats of epoch 0 log the amendment, whichever signatures it lacks.
	proveWithout := func(keys ...record.PublicKey) *record.EpochProof {
		signatures := slices.DeleteFunc(slices.Clone(original.Record.Signatures), func(s record.KeySignature) bool { return slices.Contains(keys, s.Key) })
		return e[0].NewEntry(newEntryAt(2), &record.SignedAmendment{Amendment: original.Record.Amendment, Signatures: signatures}).ProveEpoch(e[0].Manifest.ID())
	}
	owners := &e[1].Manifest.Owners
	require.NoError(t, verifyFile(replaceProof(proveWithout(owners[0].RootKey, owners[1].RootKey))))

	unlogged, unfinal := *original, proveWithout()
	unlogged.Inclusion = e[0].NewEntry(newEntryAt(2), testconsortium.Draft(e[0].Manifest)).ProveEpoch(e[0].Manifest.ID()).Inclusion
	unfinal.Checkpoint.Signatures = unfinal.Checkpoint.Signatures[:4]
	return map[string][]byte{
		"amendment-not-logged":         replaceProof(&unlogged),
		"amendment-four-seats":         replaceProof(unfinal),
		"amendment-four-root-keys":     replaceProof(proveWithout(owners[0].RootKey, owners[1].RootKey, owners[3].RootKey)),
		"amendment-without-its-owner":  replaceProof(proveWithout(owners[2].RootKey)),
		"amendment-without-new-key":    replaceProof(proveWithout(owners[2].SeatTLSKey)),
		"epoch-1-in-version-1":         bytes.Replace(valid, []byte(`"version": 2`), []byte(`"version": 1`), 1),
		"vote-of-retired-key":          marshalVotes(t, e[1], e[1], e[0], e[1]),
		"vote-of-later-epoch":          marshalVotes(t, e[1], e[2], e[1], e[1]),
		"evidence-of-user-kernel":      marshalUserKernelEvidence(t, 1, "custom", true),
		"evidence-of-retired-kernel":   marshalUserKernelEvidence(t, 2, "custom", true),
		"evidence-hides-user-kernel":   marshalUserKernelEvidence(t, 1, "custom", false),
		"evidence-votes-of-two-epochs": marshalConflict(t, e[1], e[0]),
	}
}

func TestRetiredKeysCannotExtendTheirEpoch(t *testing.T) {
	e := newEpochs()
	verifier := certificate.NewVerifier(e[0].Manifest)
	require.NoError(t, verifier.VerifyEntry(e[0].NewEntry(newEntryAt(2))))
	require.ErrorContains(t, verifier.VerifyEntry(e[0].NewEntry(newEntryAt(3))), "height 4 is outside epoch 0")
	require.ErrorContains(t, verifier.VerifyEntry(e[1].NewEntry(newEntryAt(2))), "height 3 is outside epoch 1")
	require.ErrorContains(t, verifier.VerifyEntry(e[0].NewEntry(newEntryAt(2), testconsortium.Draft(e[0].Manifest))), "already has another proof")
}

func TestUnknownEpochIsNotCached(t *testing.T) {
	e := newEpochs()
	verifier := certificate.NewVerifier(e[0].CopyFoundingManifest())
	proof := certify(e[1], newRequest(42), record.StatusCertified, signVotes(e[1], newRequest(42), 0, 2, 5))
	require.ErrorIs(t, verifier.VerifyCertificate(proof), certificate.UnknownEpochError{Epoch: 1})
	require.ErrorIs(t, verifier.VerifyCheckpoint(proof.Outcome.Checkpoint), certificate.UnknownEpochError{Epoch: 1})
	_, err := verifier.AddEpochProofs(certificate.EncodeEpochProofs(e[1].Manifest))
	require.NoError(t, err)
	require.NoError(t, verifier.VerifyCertificate(proof))
}

func FuzzEpochProof(f *testing.F) {
	e := newEpochs()
	valid := certificate.EncodeEpochProofs(e[1].Manifest)[0]
	f.Add([]byte(valid))
	f.Fuzz(func(t *testing.T, data []byte) {
		require.Equal(t, bytes.Equal(data, valid), certificate.NewVerifier(e[0].Manifest).AddEpochProof(1, data) == nil)
	})
}

// Five seat keys of epoch 0 can prove any draft that the owners signed, at any height. Only the first proof counts.
func TestStoredEpochProofsExcludeForgedOnes(t *testing.T) {
	e := newEpochs()
	retired := testconsortium.WrapManifest(e[0].CopyFoundingManifest())
	unusedDraft, _ := retired.Enact(newEntryAt(2))
	otherHeight := e[0].NewEntry(newEntryAt(1<<40), e[1].Manifest.GetProof().Record).ProveEpoch(e[0].Manifest.ID())
	enactedProofs := certificate.EncodeEpochProofs(e[1].Manifest)
	for _, forged := range []*record.EpochProof{unusedDraft.Manifest.GetProof(), otherHeight} {
		informed := certificate.NewVerifier(e[0].CopyFoundingManifest())
		_, err := informed.AddEpochProofs(enactedProofs)
		require.NoError(t, err)
		require.Error(t, informed.AddEpochProof(1, codec.Append(nil, forged)))
		require.NoError(t, informed.VerifyCertificate(certify(e[1], newRequest(42), record.StatusCertified, signVotes(e[1], newRequest(42), 0, 2, 5))))

		uninformed := certificate.NewVerifier(e[0].CopyFoundingManifest())
		require.NoError(t, uninformed.AddEpochProof(1, codec.Append(nil, forged)))
		_, err = uninformed.AddEpochProofs(enactedProofs)
		require.ErrorContains(t, err, "epoch 1 already has another proof")
	}
}

func TestEpochProofsDoNotCountTowardTheBodyLimit(t *testing.T) {
	c := testconsortium.NewLargeHistory(100)
	data := marshalVotes(t, c, c, c, c)
	require.Greater(t, len(data), 1<<20)
	founding := c.CopyFoundingManifest()
	decoded, err := certificate.Unmarshal(founding, data)
	require.NoError(t, err)
	require.NoError(t, certificate.NewVerifier(founding).VerifyCertificate(decoded))
	_, err = certificate.Unmarshal(founding, append(data, bytes.Repeat([]byte(" "), 1<<20)...))
	require.ErrorContains(t, err, "apart from its epoch proofs")
}
