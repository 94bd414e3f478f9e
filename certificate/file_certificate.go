package certificate

import (
	"cmp"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// workerVotesVersion is the version of a certificate file whose outcome has version 2, in any epoch.
const workerVotesVersion = 3

// certificateJSON states each fact once. The request digest is computed, and every vote takes that
// digest and the one output. V is the form of a vote in the file's version.
type certificateJSON[V any] struct {
	fileHeader
	JobID  string        `json:"job_id"`
	Status record.Status `json:"status"`
	// Output is a string, not an object, so that reformatting the file cannot change the signed bytes.
	Output       string           `json:"output"`
	Request      requestJSON      `json:"request"`
	SealedOutput []byte           `json:"sealed_output_base64,omitempty"`
	JobKey       *record.JobKey   `json:"job_key,omitempty"`
	Committee    record.Committee `json:"committee,omitzero"`
	Votes        []V              `json:"votes"`
	Outcome      pathJSON         `json:"outcome"`
	Checkpoint   checkpointJSON   `json:"checkpoint"`
	fileTrailer
}

type countedVoteJSON struct {
	voteProofJSON
	Height uint64 `json:"height"`
}

type countedWorkerVoteJSON struct {
	workerVoteJSON
	Height uint64 `json:"height"`
}

// Open returns the parameters, the reference and the output of a verified certificate. For a sealed job they are
// empty unless the certificate has its JobKey.
func Open(id record.ConsortiumID, certificate *record.Certificate) (record.Opening, error) {
	request, outcome := &certificate.Request, certificate.Outcome.Record
	switch {
	case certificate.JobKey != nil:
		return certificate.JobKey.OpenJob(id, request, outcome)
	case request.IsSealed():
		return record.Opening{}, nil
	}
	return record.Opening{PrivateFields: record.PrivateFields{Parameters: request.Parameters, Reference: request.Reference}, Output: outcome.Output}, nil
}

// Marshal returns the JSON file of a verified certificate.
func Marshal(m *manifest.Manifest, certificate *record.Certificate) ([]byte, error) {
	return marshalWithIndent(m, certificate, fileIndent)
}

// MarshalCompact is Marshal on one line, which takes a third of the time.
func MarshalCompact(m *manifest.Manifest, certificate *record.Certificate) ([]byte, error) {
	return marshalWithIndent(m, certificate, "")
}

func marshalWithIndent(m *manifest.Manifest, certificate *record.Certificate, indent string) ([]byte, error) {
	m, err := FindManifest(m, certificate)
	if err != nil {
		return nil, err
	}
	header := newFileHeader(m, FormatCertificate)
	if certificate.IsDirect() {
		return marshalDirect(m, certificate, header, indent)
	}
	if !certificate.Outcome.Record.HasWorkerVotes() {
		return marshalCertificate(m, certificate, header, indent, m.ListProofs(), func(vote record.SignedVote, height uint64) countedVoteJSON {
			return countedVoteJSON{newVoteProofJSON(m, vote), height}
		})
	}
	header.Version = workerVotesVersion
	return marshalCertificate(m, certificate, header, indent, m.ListCommitteeProofs(), func(vote record.SignedVote, height uint64) countedWorkerVoteJSON {
		return countedWorkerVoteJSON{newWorkerVoteJSON(m, vote.Delegated), height}
	})
}

func marshalCertificate[V any](m *manifest.Manifest, certificate *record.Certificate, header fileHeader, indent string, proofs []*record.EpochProof, newVoteJSON func(record.SignedVote, uint64) V) ([]byte, error) {
	request, outcome := &certificate.Request, certificate.Outcome.Record
	opening, err := Open(m.ID(), certificate)
	if err != nil {
		return nil, err
	} else if !utf8.Valid(opening.Output) || len(outcome.Votes) != len(certificate.Votes) {
		return nil, errors.New("certificate must have a UTF-8 output and one vote for each vote reference")
	}
	file := certificateJSON[V]{
		fileHeader: header, fileTrailer: fileTrailer{encodeProofs(proofs)},
		JobID: m.FormatJobID(request.JobID), Status: outcome.Status, Output: string(opening.Output),
		Request: newRequestJSON(request, opening.PrivateFields), JobKey: certificate.JobKey, Committee: outcome.Committee,
		Votes:      make([]V, len(certificate.Votes)),
		Outcome:    newPathJSON(certificate.Outcome.Index, certificate.Outcome.Path),
		Checkpoint: newCheckpointJSON(m, *certificate.Outcome.Checkpoint),
	}
	if request.IsSealed() {
		file.SealedOutput = outcome.Output
	}
	for index, vote := range certificate.Votes {
		file.Votes[index] = newVoteJSON(vote, outcome.Votes[index].Height)
	}
	return encodeFile(file, indent)
}

// Unmarshal reads a certificate file of the consortium of m. The result is unverified: pass it to Verifier.VerifyCertificate.
// FindManifest then gives its owners' names.
func Unmarshal(m *manifest.Manifest, data []byte) (*record.Certificate, error) {
	if header, err := readFileHeader(data); err != nil {
		return nil, err
	} else if header.Version >= directVersion {
		return unmarshalDirect(m, data)
	} else if header.Version == workerVotesVersion {
		return unmarshalWithWorkerVotes(m, data)
	}
	var file certificateJSON[countedVoteJSON]
	if err := decodeFile(m, FormatCertificate, workerVotesVersion, data, &file); err != nil {
		return nil, err
	}
	m, err := NewVerifier(m).AddEpochProofs(file.EpochProofs)
	if err == nil {
		err = checkFileEpoch(m, file.fileHeader, file.Checkpoint.Epoch)
	}
	if err != nil {
		return nil, err
	}
	return file.convertCertificate(m, func(vote countedVoteJSON, owners *ownerResolver, outcome *record.Outcome) (record.SignedVote, uint64) {
		return vote.convertVote(owners, outcome.RequestDigest, outcome.Output), vote.Height
	})
}

func unmarshalWithWorkerVotes(m *manifest.Manifest, data []byte) (*record.Certificate, error) {
	var file certificateJSON[countedWorkerVoteJSON]
	if err := decodeFile(m, FormatCertificate, workerVotesVersion, data, &file); err != nil {
		return nil, err
	}
	proofs, err := decodeCommitteeProofs(file.EpochProofs)
	if err != nil {
		return nil, err
	}
	named, err := followCommitteeProofs(m, proofs, file.Checkpoint.Epoch)
	if err != nil {
		return nil, err
	}
	certificate, err := file.convertCertificate(named, func(vote countedWorkerVoteJSON, owners *ownerResolver, outcome *record.Outcome) (record.SignedVote, uint64) {
		converted := vote.convertVote(owners, outcome.RequestDigest)
		converted.Commitment = m.ID().ComputeCommitment(outcome.RequestDigest, converted.Worker.Owner, outcome.Output)
		return converted.NewSignedVote(outcome.Output), vote.Height
	})
	if err == nil && m.FindEpoch(named.Epoch) == nil {
		certificate.CommitteeProofs = proofs
	}
	return certificate, err
}

func (f *certificateJSON[V]) convertCertificate(m *manifest.Manifest, convertVote func(V, *ownerResolver, *record.Outcome) (record.SignedVote, uint64)) (*record.Certificate, error) {
	jobID, jobIDErr := m.ParseJobID(f.JobID)
	request, claimed, err := f.Request.convertRequest(jobID)
	if err = cmp.Or(jobIDErr, err); err != nil {
		return nil, err
	}
	certificate := &record.Certificate{Request: request, JobKey: f.JobKey}
	outcome := &record.Outcome{JobID: jobID, RequestDigest: m.ID().Hash(&request), Status: f.Status, Output: []byte(f.Output), Committee: f.Committee}
	if outcome.HasWorkerVotes() != (f.Version == workerVotesVersion) || !outcome.HasWorkerVotes() && request.Nonce != (record.Nonce{}) {
		return nil, fmt.Errorf("a file has the field committee exactly in version %d, and a nonce only then", workerVotesVersion)
	}
	if request.IsSealed() {
		outcome.Output = f.SealedOutput
	} else if f.SealedOutput != nil || f.JobKey != nil {
		return nil, errors.New("only a sealed request has the fields sealed_output_base64 and job_key")
	}
	owners := &ownerResolver{manifest: m}
	for _, vote := range f.Votes {
		signed, height := convertVote(vote, owners, outcome)
		certificate.Votes = append(certificate.Votes, signed)
		outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: signed.Vote.Worker, Height: height})
	}
	certificate.Outcome = record.Proven[*record.Outcome]{Record: outcome, Inclusion: provenJSON{f.Outcome, f.Checkpoint}.convertInclusion(owners)}
	if err := errors.Join(owners.err, codec.Validate(outcome)); err != nil {
		return nil, err
	}
	if opening, err := Open(m.ID(), certificate); err != nil {
		return nil, err
	} else if request.IsSealed() && (opening.PrivateFields != claimed || string(opening.Output) != f.Output) {
		return nil, errors.New("the parameters, reference and output of a sealed job must be those that job_key opens, or empty without it")
	}
	return certificate, nil
}
