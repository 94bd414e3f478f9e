package certificate

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/merkle"
	"github.com/kaldmark-port/tallyport/record"
)

// verifyEndorsements takes a direct certificate whose votes are verified.
func (v *Verifier) verifyEndorsements(certificate *record.Certificate) error {
	outcome, epoch, ack := certificate.Outcome.Record, certificate.GetEpoch(), &certificate.Outcome.Checkpoint.Checkpoint
	if outcome.Status != record.StatusCertified || !outcome.HasWorkerVotes() || len(outcome.Output) > record.MaxOutputBytes || certificate.Request.IsSealed() {
		return errors.New("a direct certificate must have the status certified, workers' votes, no seal and an output of at most 1,024 bytes")
	}
	if _, err := v.findCheckpointEpoch(ack); err != nil {
		return fmt.Errorf("ack: %w", err)
	} else if len(certificate.Endorsements) != record.Quorum {
		return fmt.Errorf("certificate has %d endorsements, expected %d", len(certificate.Endorsements), record.Quorum)
	}
	expectedInclusion := record.Inclusion{Checkpoint: &record.SignedCheckpoint{Checkpoint: record.Checkpoint{Epoch: epoch, Height: ack.Height, WallTimeMs: ack.WallTimeMs}}}
	if !reflect.DeepEqual(certificate.Outcome.Inclusion, expectedInclusion) || !reflect.DeepEqual(outcome.Votes, outcome.OmitHeights().Votes) {
		return errors.New("a direct certificate must have no checkpoint, path or vote height")
	}
	triple := &record.Triple{Committee: outcome.Committee, RequestDigest: outcome.RequestDigest, AckHeight: ack.Height, AckWallTimeMs: ack.WallTimeMs, Output: outcome.Output}
	for index := range triple.Votes {
		triple.Votes[index] = *certificate.Votes[index].Delegated
	}
	leafHash := v.id.HashLeaf(triple)
	for index, endorsement := range certificate.Endorsements {
		if endorsement.Batch == nil || codec.Validate(endorsement.Batch) != nil {
			return fmt.Errorf("endorsement %d has no valid batch", index)
		}
		switch header := &endorsement.Batch.Header; {
		case header.Epoch != epoch || index > 0 && header.Owner <= certificate.Endorsements[index-1].Batch.Header.Owner:
			return errors.New("endorsements must be of one epoch, and from distinct seats in the manifest's order")
		case !merkle.VerifyPath(header.VotesRoot, header.VoteCount, endorsement.Index, leafHash, endorsement.Path):
			return fmt.Errorf("the votes are not at index %d of the batch of endorsement %d", endorsement.Index, index)
		}
		if err := v.verifyVoteBatchHeader(endorsement.Batch); err != nil {
			return err
		}
	}
	return nil
}
