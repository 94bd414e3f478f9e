package certificate

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// VerifyEvidence checks that evidence proves its accusation. Honest votes may differ for a user's kernel. So
// once a consortium has had one, evidence about votes needs its Request, which must be of a built-in kernel.
// Evidence about a worker's vote always needs it.
func (v *Verifier) VerifyEvidence(evidence *record.Evidence) error {
	if err := v.VerifyEvidenceStatements(evidence); err != nil || evidence.GetRequestDigest() == nil {
		return err
	}
	request := evidence.Request
	if request != nil && v.id.Hash(request) != *evidence.GetRequestDigest() {
		return errors.New("the votes are not for the evidence's request")
	}
	isBuiltIn := false
	// A job keeps its kernel after an amendment has retired it.
	for _, m := range v.manifest.ListEpochs()[:evidence.GetEpoch()+1] {
		for index := range m.Kernels {
			switch kernel := &m.Kernels[index]; {
			case !kernel.IsUserKernel():
				isBuiltIn = isBuiltIn || request != nil && kernel.Name == request.Kernel && kernel.Version == request.KernelVersion
			case request == nil:
				return errors.New("evidence about votes must name its job, since the consortium has had a user's kernel; export it from a ledger that holds the job's assignment")
			case kernel.Name == request.Kernel && kernel.Version == request.KernelVersion:
				return fmt.Errorf("%s is a user's kernel, for which honest votes may differ", kernel.Name)
			}
		}
	}
	if evidence.Forgery != nil && !isBuiltIn {
		return errors.New("evidence about a worker's vote must name a job of a built-in kernel, since no manifest shows a released user's kernel; export it from a ledger that holds the job's assignment")
	}
	return nil
}

// VerifyEvidenceStatements checks that the statements of evidence are signed and differ as its kind requires.
// That is all that a ledger record shows. Only VerifyEvidence shows that the accused cheated.
func (v *Verifier) VerifyEvidenceStatements(evidence *record.Evidence) error {
	if evidence.Forgery != nil {
		return v.verifyForgery(evidence.Accused, evidence.Forgery)
	}
	var voteCount, blockCount, checkpointCount int
	var verify func(*record.Evidence) error
	switch evidence.Kind {
	case record.EvidenceForgedVote:
		voteCount, verify = 1+record.VoteQuorum, v.verifyForgedVote
	case record.EvidenceConflictingVotes:
		voteCount, verify = 2, v.verifyConflictingVotes
	case record.EvidenceConflictingBlocks:
		blockCount, verify = 2, v.verifyConflictingBlocks
	case record.EvidenceConflictingCheckpoints:
		checkpointCount, verify = 2, v.verifyConflictingCheckpoints
	default:
		return fmt.Errorf("evidence kind %d is unknown", evidence.Kind)
	}
	if len(evidence.Votes) != voteCount || len(evidence.Blocks) != blockCount || len(evidence.Checkpoints) != checkpointCount {
		return fmt.Errorf("%s evidence must hold %d votes, %d blocks and %d checkpoints", evidence.Kind, voteCount, blockCount, checkpointCount)
	}
	if _, err := v.findEpoch(evidence.GetEpoch()); err != nil {
		return err
	}
	// Honest votes of different epochs may differ, since an upgrade can change a kernel's output.
	if slices.ContainsFunc(evidence.Votes, func(vote record.SignedVote) bool { return vote.Batch.Header.Epoch != evidence.GetEpoch() }) {
		return errors.New("votes must be of one epoch")
	}
	return verify(evidence)
}

// verifyContradiction checks that the first vote is the accused's and contradicts the second.
func (v *Verifier) verifyContradiction(evidence *record.Evidence) error {
	first, second := &evidence.Votes[0].Vote, &evidence.Votes[1].Vote
	if first.Worker.Owner != evidence.Accused {
		return errors.New("first vote is not from the accused")
	}
	if first.RequestDigest != second.RequestDigest || bytes.Equal(first.Output, second.Output) {
		return errors.New("votes must be for one request, with different outputs")
	}
	return v.VerifyVote(&evidence.Votes[0])
}

func (v *Verifier) verifyForgedVote(evidence *record.Evidence) error {
	if err := v.verifyContradiction(evidence); err != nil {
		return err
	}
	matching := evidence.Votes[1:]
	m := v.manifest.FindEpoch(evidence.GetEpoch())
	return cmp.Or(checkMatchingVotes(m, matching, matching[0].Vote.RequestDigest, matching[0].Vote.Output), v.verifySeatVotes(m, matching))
}

func (v *Verifier) verifyConflictingVotes(evidence *record.Evidence) error {
	if err := v.verifyContradiction(evidence); err != nil {
		return err
	}
	if evidence.Votes[1].Vote.Worker.Owner != evidence.Accused {
		return errors.New("second vote is not from the accused")
	}
	return v.VerifyVote(&evidence.Votes[1])
}

func (v *Verifier) verifyConflictingBlocks(evidence *record.Evidence) error {
	first, second := &evidence.Blocks[0].Header, &evidence.Blocks[1].Header
	if first.Round != second.Round || v.id.Hash(first) == v.id.Hash(second) {
		return errors.New("block headers must differ and be of one round")
	}
	for index := range evidence.Blocks {
		block := &evidence.Blocks[index]
		if block.Header.Epoch != first.Epoch || block.Header.Author != evidence.Accused || !v.manifest.FindEpoch(first.Epoch).VerifySeatSignature(evidence.Accused, &block.Header, block.Signature) {
			return fmt.Errorf("block header %d is not signed by the accused in epoch %d", index, first.Epoch)
		}
	}
	return nil
}

func (v *Verifier) verifyConflictingCheckpoints(evidence *record.Evidence) error {
	first, second := evidence.Checkpoints[0].Checkpoint, evidence.Checkpoints[1].Checkpoint
	if first.Height != second.Height || first == second {
		return errors.New("checkpoints must differ and be of one height")
	}
	for index := range evidence.Checkpoints {
		signed := &evidence.Checkpoints[index]
		if signed.Checkpoint.Epoch != first.Epoch || len(signed.Signatures) != 1 || signed.Signatures[0].Seat != evidence.Accused ||
			!v.manifest.FindEpoch(first.Epoch).VerifySeatSignature(evidence.Accused, &signed.Checkpoint, signed.Signatures[0].Signature) {
			return fmt.Errorf("checkpoint %d is not signed by the accused alone in epoch %d", index, first.Epoch)
		}
	}
	return nil
}
