package certificate

import (
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

type evidenceJSON struct {
	fileHeader
	Kind        record.EvidenceKind `json:"kind"`
	Accused     string              `json:"accused"`
	Job         *jobJSON            `json:"job,omitempty"`
	Forgery     *forgeryJSON        `json:"forgery,omitempty"`
	Votes       []evidenceVoteJSON  `json:"votes"`
	Blocks      []blockJSON         `json:"blocks"`
	Checkpoints []checkpointJSON    `json:"checkpoints"`
	fileTrailer
}

type evidenceVoteJSON struct {
	RequestDigest record.Digest `json:"request_digest"`
	// Output is in base64, because a forged output may be any bytes.
	Output []byte `json:"output_base64"`
	voteProofJSON
}

type blockReferenceJSON struct {
	Round  uint64        `json:"round"`
	Author string        `json:"author"`
	Digest record.Digest `json:"digest"`
}

type blockJSON struct {
	Epoch         uint32               `json:"epoch"`
	Round         uint64               `json:"round"`
	Author        string               `json:"author"`
	ClockMs       uint64               `json:"clock_ms"`
	WallTimeMs    uint64               `json:"wall_time_ms"`
	Parents       []blockReferenceJSON `json:"parents"`
	PayloadDigest record.Digest        `json:"payload_digest"`
	Signature     record.Signature     `json:"signature"`
}

func newBlockJSON(m *manifest.Manifest, signed record.SignedBlockHeader) blockJSON {
	header := signed.Header
	parents := convertList(header.Parents, func(parent record.BlockReference) blockReferenceJSON {
		return blockReferenceJSON{parent.Round, m.Owners[parent.Author].Name, parent.Digest}
	})
	return blockJSON{header.Epoch, header.Round, m.Owners[header.Author].Name, header.ClockMs, header.WallTimeMs, parents, header.PayloadDigest, signed.Signature}
}

func (b blockJSON) convertHeader(owners *ownerResolver) record.SignedBlockHeader {
	parents := convertList(b.Parents, func(parent blockReferenceJSON) record.BlockReference {
		return record.BlockReference{Round: parent.Round, Author: owners.resolveName(parent.Author), Digest: parent.Digest}
	})
	return record.SignedBlockHeader{Signature: b.Signature, Header: record.BlockHeader{
		Epoch: b.Epoch, Round: b.Round, Author: owners.resolveName(b.Author), ClockMs: b.ClockMs, WallTimeMs: b.WallTimeMs,
		Parents: parents, PayloadDigest: b.PayloadDigest,
	}}
}

// MarshalEvidence returns the JSON file of verified evidence.
func MarshalEvidence(m *manifest.Manifest, evidence *record.Evidence) ([]byte, error) {
	return MarshalJobEvidence(m, evidence, evidence.Request)
}

// MarshalJobEvidence is MarshalEvidence with the request that the votes are for, which may be nil.
func MarshalJobEvidence(m *manifest.Manifest, evidence *record.Evidence, request *record.Request) ([]byte, error) {
	if m = m.FindEpoch(evidence.GetEpoch()); m == nil {
		return nil, UnknownEpochError{evidence.GetEpoch()}
	}
	file := evidenceJSON{
		fileTrailer: fileTrailer{EncodeEpochProofs(m)},
		fileHeader:  newFileHeader(m, FormatEvidence),
		Kind:        evidence.Kind,
		Accused:     m.Owners[evidence.Accused].Name,
		Votes: convertList(evidence.Votes, func(signed record.SignedVote) evidenceVoteJSON {
			return evidenceVoteJSON{signed.Vote.RequestDigest, append([]byte{}, signed.Vote.Output...), newVoteProofJSON(m, signed)}
		}),
		Blocks:      convertList(evidence.Blocks, func(signed record.SignedBlockHeader) blockJSON { return newBlockJSON(m, signed) }),
		Checkpoints: convertList(evidence.Checkpoints, func(signed record.SignedCheckpoint) checkpointJSON { return newCheckpointJSON(m, signed) }),
	}
	if request != nil {
		file.Version, file.Job = jobEvidenceVersion, &jobJSON{m.FormatJobID(request.JobID), newRequestJSON(request, record.PrivateFields{})}
	}
	if evidence.Forgery != nil {
		file.Version, file.Forgery = forgeryVersion, newForgeryJSON(m, evidence.Forgery)
	}
	return encodeFile(file, fileIndent)
}

// UnmarshalEvidence reads an evidence file of the consortium of m. The result is unverified: pass it
// to Verifier.VerifyEvidence.
func UnmarshalEvidence(m *manifest.Manifest, data []byte) (*record.Evidence, error) {
	evidence, _, err := UnmarshalJobEvidence(m, data)
	return evidence, err
}

// UnmarshalJobEvidence is UnmarshalEvidence, and also returns the request that the votes are for, if the file has it.
func UnmarshalJobEvidence(m *manifest.Manifest, data []byte) (*record.Evidence, *record.Request, error) {
	var file evidenceJSON
	if err := decodeFile(m, FormatEvidence, forgeryVersion, data, &file); err != nil {
		return nil, nil, err
	}
	m, err := NewVerifier(m).AddEpochProofs(file.EpochProofs)
	if err != nil {
		return nil, nil, err
	}
	owners := &ownerResolver{manifest: m}
	evidence := &record.Evidence{
		Kind:    file.Kind,
		Accused: owners.resolveName(file.Accused),
		Votes: convertList(file.Votes, func(vote evidenceVoteJSON) record.SignedVote {
			return vote.convertVote(owners, vote.RequestDigest, vote.Output)
		}),
		Blocks:      convertList(file.Blocks, func(block blockJSON) record.SignedBlockHeader { return block.convertHeader(owners) }),
		Checkpoints: convertList(file.Checkpoints, func(checkpoint checkpointJSON) record.SignedCheckpoint { return checkpoint.convertCheckpoint(owners) }),
	}
	if evidence.Forgery, err = file.Forgery.convertForgery(owners); err != nil {
		return nil, nil, err
	}
	if hasForgery := evidence.Forgery != nil; hasForgery != (file.Version == forgeryVersion) || hasForgery && len(file.Votes)+len(file.Blocks)+len(file.Checkpoints) > 0 {
		return nil, nil, fmt.Errorf("a file must have the field forgery exactly if its version is %d, and then only empty lists", forgeryVersion)
	}
	if evidence.Request, err = file.parseJob(m, evidence); err != nil {
		return nil, nil, err
	} else if file.Version >= jobEvidenceVersion {
		file.fileHeader = newFileHeader(m, FormatEvidence) // The remaining rules are those of the earlier versions.
	}
	if err := errors.Join(owners.err, codec.Validate(evidence), checkFileEpoch(m, file.fileHeader, evidence.GetEpoch())); err != nil {
		return nil, nil, err
	}
	return evidence, evidence.Request, nil
}
