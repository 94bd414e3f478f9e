package certificate

import (
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

type delegationKey struct {
	delegation record.Delegation
	seatKey    record.PublicKey
	signature  record.Signature
}

// verifyDelegatedVote checks that vote is signed by a key that its owner's seat in m has delegated.
func (v *Verifier) verifyDelegatedVote(m *manifest.Manifest, vote *record.DelegatedVote) error {
	err := v.verifyDelegation(m, vote)
	if err == nil && !signature.VerifyStrict(vote.Key, v.id.AppendLayout(make([]byte, 0, 128), &vote.WorkerVote), vote.Signature) {
		return fmt.Errorf("vote signature of worker %d of %s is invalid", vote.Worker.Index, m.Owners[vote.Worker.Owner].Name)
	}
	return err
}

func (v *Verifier) verifyDelegation(m *manifest.Manifest, vote *record.DelegatedVote) error {
	owner, delegation := &m.Owners[vote.Worker.Owner], vote.GetDelegation()
	return v.delegations.verifyOnce(delegationKey{delegation, owner.SeatSigningKey, vote.DelegationSignature}, func() error {
		if !m.VerifySeatSignature(vote.Worker.Owner, new(delegation), vote.DelegationSignature) {
			return fmt.Errorf("delegation signature of %s is invalid", owner.Name)
		}
		return nil
	})
}

// VerifyCountedVote checks the signatures of a vote that the log has counted in epoch, and any output that it holds.
func (v *Verifier) VerifyCountedVote(epoch uint32, vote *record.CountedVote) error {
	m, err := v.findEpoch(epoch)
	if err != nil {
		return err
	} else if len(vote.Output) > 0 && !vote.IsFor(v.id, vote.Output) {
		return errors.New("the vote does not commit to its output")
	}
	return v.verifyDelegatedVote(m, &vote.DelegatedVote)
}

// verifyWorkerVotes checks the votes of a certified outcome of version 2, whose epoch is m's.
func (v *Verifier) verifyWorkerVotes(m *manifest.Manifest, votes []record.SignedVote, outcome *record.Outcome) error {
	batch, message := signature.NewStrictBatch(len(votes)), make([]byte, 0, 128)
	for index := range votes {
		vote := votes[index].Delegated
		if vote == nil || vote.Worker != votes[index].Vote.Worker || vote.RequestDigest != outcome.RequestDigest || !vote.IsFor(v.id, outcome.Output) {
			return fmt.Errorf("vote %d is not its worker's vote for this request and output", index)
		}
		if err := v.verifyDelegation(m, vote); err != nil {
			return err
		}
		batch.Add(vote.Key, v.id.AppendLayout(message, &vote.WorkerVote), vote.Signature)
	}
	if batch.VerifyAll() {
		return nil
	}
	// The batch does not tell which signature is invalid.
	for index := range votes {
		if err := v.verifyDelegatedVote(m, votes[index].Delegated); err != nil {
			return err
		}
	}
	return errors.New("a vote signature is invalid")
}

// verifyForgery needs no signature of the certified votes: five seats have checked them.
func (v *Verifier) verifyForgery(accused record.Owner, forgery *record.Forgery) error {
	vote, outcome := forgery.Vote.Record, forgery.Outcome.Record
	if err := errors.Join(v.VerifyRecord(vote, &forgery.Vote.Inclusion), v.VerifyRecord(outcome, &forgery.Outcome.Inclusion)); err != nil {
		return err
	}
	switch epoch := forgery.Vote.Checkpoint.Checkpoint.Epoch; {
	case epoch != forgery.Outcome.Checkpoint.Checkpoint.Epoch:
		return errors.New("the vote and the outcome must be of one epoch")
	case vote.Worker.Owner != accused:
		return errors.New("the vote is not from the accused")
	case outcome.Status != record.StatusCertified || vote.RequestDigest != outcome.RequestDigest || vote.IsFor(v.id, outcome.Output):
		return errors.New("the outcome must certify another output for the vote's request")
	default:
		return v.VerifyCountedVote(epoch, vote)
	}
}
