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

// directVersion is the version of a certificate file with endorsements. Its job is certified, and not sealed.
const directVersion = 4

type directJSON struct {
	fileHeader
	JobID        string            `json:"job_id"`
	Status       record.Status     `json:"status"`
	Output       string            `json:"output"`
	Request      requestJSON       `json:"request"`
	Committee    record.Committee  `json:"committee"`
	Votes        []workerVoteJSON  `json:"votes"`
	Ack          ackJSON           `json:"ack"`
	Endorsements []endorsementJSON `json:"endorsements"`
	fileTrailer
}

type ackJSON struct {
	Epoch      uint32 `json:"epoch"`
	Height     uint64 `json:"height"`
	WallTimeMs uint64 `json:"wall_time_ms"`
}

type endorsementJSON struct {
	Owner string `json:"owner"`
	pathJSON
	VoteCount uint32           `json:"vote_count"`
	VotesRoot record.Digest    `json:"votes_root"`
	Signature record.Signature `json:"signature"`
}

func marshalDirect(m *manifest.Manifest, certificate *record.Certificate, header fileHeader, indent string) ([]byte, error) {
	request, outcome, ack := &certificate.Request, certificate.Outcome.Record, &certificate.Outcome.Checkpoint.Checkpoint
	if !utf8.Valid(outcome.Output) {
		return nil, errors.New("certificate must have a UTF-8 output")
	}
	header.Version = directVersion
	return encodeFile(directJSON{
		fileHeader: header, fileTrailer: fileTrailer{encodeProofs(m.ListCommitteeProofs())},
		JobID: m.FormatJobID(request.JobID), Status: outcome.Status, Output: string(outcome.Output), Committee: outcome.Committee,
		Request: newRequestJSON(request, record.PrivateFields{Parameters: request.Parameters, Reference: request.Reference}),
		Votes:   convertList(certificate.Votes, func(vote record.SignedVote) workerVoteJSON { return newWorkerVoteJSON(m, vote.Delegated) }),
		Ack:     ackJSON{ack.Epoch, ack.Height, ack.WallTimeMs},
		Endorsements: convertList(certificate.Endorsements, func(endorsement record.Endorsement) endorsementJSON {
			batch := &endorsement.Batch.Header
			return endorsementJSON{m.Owners[batch.Owner].Name, newPathJSON(endorsement.Index, endorsement.Path), batch.VoteCount, batch.VotesRoot, endorsement.Batch.Signature}
		}),
	}, indent)
}

func unmarshalDirect(m *manifest.Manifest, data []byte) (*record.Certificate, error) {
	var file directJSON
	if err := decodeFile(m, FormatCertificate, directVersion, data, &file); err != nil {
		return nil, err
	}
	proofs, err := decodeCommitteeProofs(file.EpochProofs)
	if err != nil {
		return nil, err
	}
	named, err := followCommitteeProofs(m, proofs, file.Ack.Epoch)
	if err != nil {
		return nil, err
	}
	certificate, err := file.convertCertificate(named)
	if err == nil && m.FindEpoch(named.Epoch) == nil {
		certificate.CommitteeProofs = proofs
	}
	return certificate, err
}

func (f *directJSON) convertCertificate(m *manifest.Manifest) (*record.Certificate, error) {
	jobID, jobIDErr := m.ParseJobID(f.JobID)
	request, _, err := f.Request.convertRequest(jobID)
	if err = cmp.Or(jobIDErr, err); err != nil {
		return nil, err
	} else if f.Status != record.StatusCertified || request.IsSealed() || len(f.Votes) != record.VoteQuorum || len(f.Endorsements) != record.Quorum {
		return nil, fmt.Errorf("a file of version %d must have the status certified, no seal, %d votes and %d endorsements", directVersion, record.VoteQuorum, record.Quorum)
	}
	owners := &ownerResolver{manifest: m}
	triple := &record.Triple{Committee: f.Committee, RequestDigest: m.ID().Hash(&request), AckHeight: f.Ack.Height, AckWallTimeMs: f.Ack.WallTimeMs, Output: []byte(f.Output)}
	for index := range triple.Votes {
		vote := f.Votes[index].convertVote(owners, triple.RequestDigest)
		vote.Commitment = m.ID().ComputeCommitment(triple.RequestDigest, vote.Worker.Owner, triple.Output)
		triple.Votes[index] = *vote
	}
	endorsements := convertList(f.Endorsements, func(endorsement endorsementJSON) record.Endorsement {
		header := record.VoteBatchHeader{Epoch: f.Ack.Epoch, Owner: owners.resolveName(endorsement.Owner), VoteCount: endorsement.VoteCount, VotesRoot: endorsement.VotesRoot}
		return record.Endorsement{Batch: &record.SignedVoteBatchHeader{Header: header, Signature: endorsement.Signature}, Index: endorsement.Index, Path: endorsement.Path}
	})
	if err := errors.Join(owners.err, codec.Validate(triple)); err != nil {
		return nil, err
	}
	return record.NewDirectCertificate(&request, triple, endorsements), nil
}
