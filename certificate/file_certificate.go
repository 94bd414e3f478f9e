package certificate

import (
	"errors"
	"unicode/utf8"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// certificateJSON states each fact once. The request digest is computed, and every vote takes that
// digest and the one output.
type certificateJSON struct {
	fileHeader
	JobID  string        `json:"job_id"`
	Status record.Status `json:"status"`
	// Output is a string, not an object, so that reformatting the file cannot change the signed bytes.
	Output     string            `json:"output"`
	Request    requestJSON       `json:"request"`
	Votes      []countedVoteJSON `json:"votes"`
	Outcome    pathJSON          `json:"outcome"`
	Checkpoint checkpointJSON    `json:"checkpoint"`
	fileTrailer
}

type requestJSON struct {
	PreviousDigest record.Digest `json:"previous_digest"`
	Kernel         string        `json:"kernel"`
	KernelVersion  uint16        `json:"kernel_version"`
	CostMs         uint32        `json:"cost_ms"`
	Parameters     string        `json:"parameters"`
	InputDigest    record.Digest `json:"input_sha256"`
	InputBytes     uint32        `json:"input_bytes"`
	CaptureTimeMs  uint64        `json:"capture_time_ms"`
	Reference      string        `json:"reference"`
}

type countedVoteJSON struct {
	voteProofJSON
	Height uint64 `json:"height"`
}

// Marshal returns the JSON file of a verified certificate.
func Marshal(m *manifest.Manifest, certificate *record.Certificate) ([]byte, error) {
	request, outcome := &certificate.Request, certificate.Outcome.Record
	if !utf8.Valid(outcome.Output) || len(outcome.Votes) != len(certificate.Votes) {
		return nil, errors.New("certificate must have a UTF-8 output and one vote for each vote reference")
	}
	if m = m.FindEpoch(certificate.GetEpoch()); m == nil {
		return nil, UnknownEpochError{certificate.GetEpoch()}
	}
	file := certificateJSON{
		fileTrailer: fileTrailer{EncodeEpochProofs(m)},
		fileHeader:  newFileHeader(m, FormatCertificate),
		JobID:       m.FormatJobID(request.JobID),
		Status:      outcome.Status,
		Output:      string(outcome.Output),
		Request:     newRequestJSON(request),
		Votes:       make([]countedVoteJSON, len(certificate.Votes)),
		Outcome:     newPathJSON(certificate.Outcome.Index, certificate.Outcome.Path),
		Checkpoint:  newCheckpointJSON(m, *certificate.Outcome.Checkpoint),
	}
	for index, vote := range certificate.Votes {
		file.Votes[index] = countedVoteJSON{newVoteProofJSON(m, vote), outcome.Votes[index].Height}
	}
	return encodeFile(file)
}

// Unmarshal reads a certificate file of the consortium of m, and makes the epochs that it proves known to m.
// The result is unverified: pass it to Verifier.VerifyCertificate.
func Unmarshal(m *manifest.Manifest, data []byte) (*record.Certificate, error) {
	var file certificateJSON
	if err := decodeFile(m, FormatCertificate, data, &file); err != nil {
		return nil, err
	}
	m, err := NewVerifier(m).AddEpochProofs(file.EpochProofs)
	if err == nil {
		err = checkFileEpoch(m, file.fileHeader, file.Checkpoint.Epoch)
	}
	if err != nil {
		return nil, err
	}
	jobID, err := m.ParseJobID(file.JobID)
	if err != nil {
		return nil, err
	}
	certificate := &record.Certificate{Request: file.Request.convertRequest(jobID)}
	if err := codec.Validate(&certificate.Request); err != nil {
		return nil, err
	}
	outcome := &record.Outcome{JobID: jobID, RequestDigest: m.ID().Hash(&certificate.Request), Status: file.Status, Output: []byte(file.Output)}
	owners := &ownerResolver{manifest: m}
	for _, vote := range file.Votes {
		signed := vote.convertVote(owners, outcome.RequestDigest, outcome.Output)
		certificate.Votes = append(certificate.Votes, signed)
		outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: signed.Vote.Worker, Height: vote.Height})
	}
	checkpoint := file.Checkpoint.convertCheckpoint(owners)
	certificate.Outcome = record.Proven[*record.Outcome]{
		Record:    outcome,
		Inclusion: record.Inclusion{Checkpoint: &checkpoint, Index: file.Outcome.Index, Path: file.Outcome.Path},
	}
	if err := errors.Join(owners.err, codec.Validate(outcome)); err != nil {
		return nil, err
	}
	return certificate, nil
}
