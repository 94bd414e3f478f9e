package certificate_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// newWarmVerifier has the valid certificate's signatures in its cache, which must not help a forgery.
func newWarmVerifier(t testing.TB) *certificate.Verifier {
	verifier := certificate.NewVerifier(consortium.Manifest)
	require.NoError(t, verifier.VerifyCertificate(newValidCertificate()))
	return verifier
}

func TestInvalidCertificatesAreRejected(t *testing.T) {
	verifier := newWarmVerifier(t)
	for name, invalid := range listInvalidCertificates() {
		require.ErrorContains(t, verifier.VerifyCertificate(invalid.certificate), invalid.expectedError, name)
	}
}

func TestCertificateOfAnotherConsortiumIsRejected(t *testing.T) {
	foreign := certify(otherConsortium, newRequest(42), record.StatusCertified, signVotes(otherConsortium, newRequest(42), 0, 2, 5))
	require.NoError(t, certificate.NewVerifier(otherConsortium.Manifest).VerifyCertificate(foreign))
	require.Equal(t, consortium.SigningKeys, otherConsortium.SigningKeys, "only the consortium ID tells the two apart")
	require.Error(t, newWarmVerifier(t).VerifyCertificate(foreign))
}

func TestEvidenceMustProveItsAccusation(t *testing.T) {
	verifier := newWarmVerifier(t)
	for _, evidence := range listValidEvidence() {
		require.NoError(t, verifier.VerifyEvidence(evidence), evidence.Kind)
		evidence.Accused = 4
		require.Error(t, verifier.VerifyEvidence(evidence), evidence.Kind)
	}
	for name, evidence := range listInvalidEvidence() {
		require.Error(t, verifier.VerifyEvidence(evidence), name)
	}
}

func TestEveryByteOfAnEntryIsCovered(t *testing.T) {
	vote := signVotes(consortium, newRequest(42), 1)[0].Vote
	entry := consortium.NewEntry(nil, &record.Assignment{Request: newRequest(42)}, consortium.NewVoteBatch(1, vote, vote))
	encoded := codec.Append(nil, entry)
	verifier := newWarmVerifier(t)
	verify := func() error {
		decoded := new(record.LedgerEntry)
		if err := codec.Decode(encoded, decoded); err != nil {
			return err
		}
		return verifier.VerifyEntry(decoded)
	}
	require.NoError(t, verify())
	for index := range encoded {
		encoded[index] ^= 1
		require.Error(t, verify(), "byte %d", index)
		encoded[index] ^= 1
	}
}

func TestVoteBatchHoldsOnlyItsOwnersWorkers(t *testing.T) {
	batch := consortium.NewVoteBatch(1, record.Vote{Worker: record.WorkerID{Owner: 2}})
	verifier := newWarmVerifier(t)
	require.ErrorContains(t, verifier.VerifyVoteBatch(batch), "another owner")
	vote := batch.ProveVote(consortium.Manifest.ID(), 0)
	require.ErrorContains(t, verifier.VerifyVote(&vote), "not in a batch of its worker's owner")
}

func TestVerifyInput(t *testing.T) {
	request := newRequest(42)
	require.NoError(t, certificate.VerifyInput(&request, sampleInput))
	require.ErrorContains(t, certificate.VerifyInput(&request, append([]byte{' '}, sampleInput[1:]...)), "SHA-256")
}

func BenchmarkVerifyCertificate(b *testing.B) {
	valid := newValidCertificate()
	b.Run("cold", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, certificate.NewVerifier(consortium.Manifest).VerifyCertificate(valid))
		}
	})
	b.Run("cached-signatures", func(b *testing.B) {
		verifier := newWarmVerifier(b)
		for b.Loop() {
			require.NoError(b, verifier.VerifyCertificate(valid))
		}
	})
}

func TestRememberedSignatureProvesOnlyItsOwnCheckpointAndSeat(t *testing.T) {
	verifier := certificate.NewVerifier(consortium.Manifest)
	valid := consortium.SignCheckpoint(record.Checkpoint{Height: 1, RecordCount: 1})
	require.NoError(t, verifier.VerifyCheckpoint(&valid))

	otherHeight := valid
	otherHeight.Checkpoint.Height++
	require.ErrorContains(t, verifier.VerifyCheckpoint(&otherHeight), "is invalid")

	otherSeat := valid
	otherSeat.Signatures = slices.Clone(valid.Signatures)
	otherSeat.Signatures[0].Signature = valid.Signatures[1].Signature
	require.ErrorContains(t, verifier.VerifyCheckpoint(&otherSeat), "is invalid")
}
