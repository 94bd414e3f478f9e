package certificate_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/merkle"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// directJob describes a certificate whose triple seats endorse, whatever votes it has.
type directJob struct {
	signer *testconsortium.Consortium
	triple record.Triple
	seats  []record.Owner
}

func newDirectJob(signer *testconsortium.Consortium) *directJob {
	logged := newWorkerJob(signer, newRequestWithNonce(), sampleOutput)
	job := &directJob{signer: signer, seats: []record.Owner{0, 1, 3, 4, 6}, triple: record.Triple{
		Committee: logged.outcome.Committee, RequestDigest: logged.outcome.RequestDigest, Output: sampleOutput,
		AckHeight: signer.Manifest.GetBaseHeight() + 1, AckWallTimeMs: 1_798_761_601_000,
	}}
	for index, vote := range logged.votes {
		job.triple.Votes[index] = vote.DelegatedVote
	}
	return job
}

// certify gives each seat a batch of another size.
func (j *directJob) certify() *record.Certificate {
	m := j.signer.Manifest
	var endorsements []record.Endorsement
	for index, seat := range j.seats {
		tree := merkle.NewTree(append(make([]record.Digest, index), m.ID().HashLeaf(&j.triple)))
		header := record.VoteBatchHeader{Epoch: m.Epoch, Owner: seat, VoteCount: uint32(index + 1), VotesRoot: tree.Root()}
		batch := &record.SignedVoteBatchHeader{Header: header, Signature: m.ID().Sign(j.signer.SigningKeys[seat], &header)}
		endorsements = append(endorsements, record.Endorsement{Batch: batch, Index: uint32(index), Path: tree.Path(index)})
	}
	return record.NewDirectCertificate(new(newRequestWithNonce()), &j.triple, endorsements)
}

func (j *directJob) marshal(t testing.TB, edit func(*directJob)) []byte {
	edit(j)
	data, err := certificate.Marshal(j.signer.Manifest, j.certify())
	require.NoError(t, err)
	return data
}

func newEpochWithRotatedKey() *testconsortium.Consortium { return newReleaseEpochs()[5] }

func buildValidDirectFiles(t testing.TB) map[string][]byte {
	return map[string][]byte{
		"direct":            newDirectJob(consortium).marshal(t, func(*directJob) {}),
		"direct-in-epoch-5": newDirectJob(newEpochWithRotatedKey()).marshal(t, func(*directJob) {}),
	}
}

func buildInvalidDirectFiles(t testing.TB) map[string][]byte {
	files := map[string][]byte{
		"direct-of-version-3":       bytes.Replace(buildValidDirectFiles(t)["direct"], []byte(`"version": 4`), []byte(`"version": 3`), 1),
		"direct-below-its-epoch":    newDirectJob(newEpochWithRotatedKey()).marshal(t, func(j *directJob) { j.triple.AckHeight = 1 }),
		"direct-of-other-committee": newDirectJob(newEpochWithRotatedKey()).marshal(t, func(j *directJob) { j.triple.Committee.Epoch = 0 }),
	}
	for name, edit := range map[string]func(*directJob){
		"direct-with-four-seats":       func(j *directJob) { j.seats = j.seats[1:] },
		"direct-with-repeated-seat":    func(j *directJob) { j.seats[1] = j.seats[0] },
		"direct-with-unordered-seats":  func(j *directJob) { slices.Reverse(j.seats) },
		"direct-with-repeated-voter":   func(j *directJob) { j.triple.Votes[1] = j.triple.Votes[0] },
		"direct-with-false-vote":       func(j *directJob) { j.triple.Votes[2].Signature[0]++ },
		"direct-with-false-delegation": func(j *directJob) { j.triple.Votes[2].DelegationSignature[0]++ },
		"direct-with-other-output":     func(j *directJob) { j.triple.Output = []byte("{}") },
	} {
		files[name] = newDirectJob(consortium).marshal(t, edit)
	}
	return files
}

func TestDirectCertificateHasNothingThatItsEndorsementsDoNotCover(t *testing.T) {
	verifier := certificate.NewVerifier(consortium.Manifest)
	require.NoError(t, verifier.VerifyCertificate(newDirectJob(consortium).certify()))
	for name, edit := range map[string]func(*record.Certificate){
		"vote height":  func(c *record.Certificate) { c.Outcome.Record.Votes[1].Height = 1 },
		"index":        func(c *record.Certificate) { c.Outcome.Index = 1 },
		"log clock":    func(c *record.Certificate) { c.Outcome.Checkpoint.Checkpoint.ClockMs = 1 },
		"ack height":   func(c *record.Certificate) { c.Outcome.Checkpoint.Checkpoint.Height++ },
		"wall time":    func(c *record.Certificate) { c.Outcome.Checkpoint.Checkpoint.WallTimeMs++ },
		"four seats":   func(c *record.Certificate) { c.Endorsements = c.Endorsements[1:] },
		"no batch":     func(c *record.Certificate) { c.Endorsements[2].Batch = nil },
		"unknown seat": func(c *record.Certificate) { c.Endorsements[4].Batch.Header.Owner = 7 },
		"failure": func(c *record.Certificate) {
			c.Votes, c.Outcome.Record.Votes, c.Outcome.Record.Output, c.Outcome.Record.Status = nil, nil, nil, record.StatusNoAgreement
		},
	} {
		edited := newDirectJob(consortium).certify()
		edit(edited)
		require.Error(t, verifier.VerifyCertificate(edited), name)
	}
}
