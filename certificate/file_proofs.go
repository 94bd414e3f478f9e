package certificate

import (
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// The JSON forms of the proofs that certificate and evidence files share.

type pathJSON struct {
	Index uint32          `json:"index"`
	Path  []record.Digest `json:"path"`
}

func newPathJSON(index uint32, path record.Path) pathJSON {
	return pathJSON{index, append([]record.Digest{}, path...)}
}

type voteProofJSON struct {
	Owner  string `json:"owner"`
	Worker uint16 `json:"worker"`
	pathJSON
	Epoch     uint32           `json:"epoch"`
	VoteCount uint32           `json:"vote_count"`
	VotesRoot record.Digest    `json:"votes_root"`
	Signature record.Signature `json:"signature"`
}

func newVoteProofJSON(m *manifest.Manifest, signed record.SignedVote) voteProofJSON {
	header := signed.Batch.Header
	return voteProofJSON{
		Owner: m.Owners[header.Owner].Name, Worker: signed.Vote.Worker.Index, pathJSON: newPathJSON(signed.Index, signed.Path),
		Epoch: header.Epoch, VoteCount: header.VoteCount, VotesRoot: header.VotesRoot, Signature: signed.Batch.Signature,
	}
}

func (v voteProofJSON) convertVote(owners *ownerResolver, requestDigest record.Digest, output []byte) record.SignedVote {
	owner := owners.resolveName(v.Owner)
	return record.SignedVote{
		Vote: record.Vote{RequestDigest: requestDigest, Worker: record.WorkerID{Owner: owner, Index: v.Worker}, Output: output},
		Batch: &record.SignedVoteBatchHeader{
			Header:    record.VoteBatchHeader{Epoch: v.Epoch, Owner: owner, VoteCount: v.VoteCount, VotesRoot: v.VotesRoot},
			Signature: v.Signature,
		},
		Index: v.Index, Path: v.Path,
	}
}

type checkpointFieldsJSON struct {
	Epoch          uint32        `json:"epoch"`
	Height         uint64        `json:"height"`
	PreviousDigest record.Digest `json:"previous_digest"`
	ClockMs        uint64        `json:"clock_ms"`
	WallTimeMs     uint64        `json:"wall_time_ms"`
	RecordCount    uint32        `json:"record_count"`
	RecordsRoot    record.Digest `json:"records_root"`
	StateDigest    record.Digest `json:"state_digest"`
}

type seatSignatureJSON struct {
	Owner     string           `json:"owner"`
	Signature record.Signature `json:"signature"`
}

type checkpointJSON struct {
	checkpointFieldsJSON
	Signatures []seatSignatureJSON `json:"signatures"`
}

func newCheckpointJSON(m *manifest.Manifest, signed record.SignedCheckpoint) checkpointJSON {
	return checkpointJSON{checkpointFieldsJSON(signed.Checkpoint), convertList(signed.Signatures, func(s record.SeatSignature) seatSignatureJSON {
		return seatSignatureJSON{m.Owners[s.Seat].Name, s.Signature}
	})}
}

func (c checkpointJSON) convertCheckpoint(owners *ownerResolver) record.SignedCheckpoint {
	return record.SignedCheckpoint{
		Checkpoint: record.Checkpoint(c.checkpointFieldsJSON),
		Signatures: convertList(c.Signatures, func(s seatSignatureJSON) record.SeatSignature {
			return record.SeatSignature{Seat: owners.resolveName(s.Owner), Signature: s.Signature}
		}),
	}
}

type provenJSON struct {
	pathJSON
	Checkpoint checkpointJSON `json:"checkpoint"`
}

func newProvenJSON(m *manifest.Manifest, inclusion record.Inclusion) provenJSON {
	return provenJSON{newPathJSON(inclusion.Index, inclusion.Path), newCheckpointJSON(m, *inclusion.Checkpoint)}
}

func (p provenJSON) convertInclusion(owners *ownerResolver) record.Inclusion {
	return record.Inclusion{Checkpoint: new(p.Checkpoint.convertCheckpoint(owners)), Index: p.Index, Path: p.Path}
}

type workerVoteJSON struct {
	Owner               string           `json:"owner"`
	Worker              uint16           `json:"worker"`
	AcceptanceNonce     record.Nonce     `json:"acceptance_nonce"`
	KernelRevision      uint16           `json:"kernel_revision"`
	Signature           record.Signature `json:"signature"`
	Key                 record.PublicKey `json:"key"`
	DelegationSignature record.Signature `json:"delegation_signature"`
}

func newWorkerVoteJSON(m *manifest.Manifest, vote *record.DelegatedVote) workerVoteJSON {
	return workerVoteJSON{m.Owners[vote.Worker.Owner].Name, vote.Worker.Index, vote.AcceptanceNonce, vote.KernelRevision, vote.Signature, vote.Key, vote.DelegationSignature}
}

// convertVote leaves the commitment to the caller.
func (v workerVoteJSON) convertVote(owners *ownerResolver, requestDigest record.Digest) *record.DelegatedVote {
	worker := record.WorkerID{Owner: owners.resolveName(v.Owner), Index: v.Worker}
	return &record.DelegatedVote{
		WorkerVote: record.WorkerVote{RequestDigest: requestDigest, Worker: worker, AcceptanceNonce: v.AcceptanceNonce, KernelRevision: v.KernelRevision},
		Signature:  v.Signature, Key: v.Key, DelegationSignature: v.DelegationSignature,
	}
}
