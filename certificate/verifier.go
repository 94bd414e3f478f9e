// Package certificate verifies acks, certificates, ledger entries and evidence offline, with nothing
// but the manifest, and reads and writes them as JSON files.
package certificate

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/merkle"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Verifier checks proofs against the known epochs of one manifest. It remembers recent valid signatures, because many
// jobs share each one. It is safe for concurrent use.
//
// Its arguments must be within the limits of their layouts, as everything is that was decoded from
// a connection, a ledger or a JSON file.
type Verifier struct {
	manifest *manifest.Manifest
	id       record.ConsortiumID

	checkpoints signatureCache[checkpointKey]
	// checkpointSignatures serves the proofs of different seats, whose quorums overlap.
	checkpointSignatures signatureCache[checkpointSignatureKey]
	voteBatches          signatureCache[record.SignedVoteBatchHeader]
}

type checkpointSignatureKey struct {
	checkpoint record.Checkpoint
	signature  record.SeatSignature
}

type checkpointKey struct {
	checkpoint record.Checkpoint
	signatures [record.Quorum]record.SeatSignature
}

// NewVerifier returns a verifier for the consortium of m.
func NewVerifier(m *manifest.Manifest) *Verifier {
	return &Verifier{manifest: m, id: m.ID()}
}

// GetManifest returns the manifest that v checks against.
func (v *Verifier) GetManifest() *manifest.Manifest { return v.manifest }

// GetConsortiumID returns the ID of the manifest that v checks against.
func (v *Verifier) GetConsortiumID() record.ConsortiumID { return v.id }

// VerifyCheckpoint requires valid signatures of exactly record.Quorum seats, in ascending order.
func (v *Verifier) VerifyCheckpoint(signed *record.SignedCheckpoint) error {
	if signed == nil {
		return errors.New("checkpoint is missing")
	}
	if len(signed.Signatures) != record.Quorum {
		return fmt.Errorf("checkpoint has %d signatures, expected %d", len(signed.Signatures), record.Quorum)
	}
	m, err := v.findCheckpointEpoch(&signed.Checkpoint)
	if err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	key := checkpointKey{signed.Checkpoint, [record.Quorum]record.SeatSignature(signed.Signatures)}
	return v.checkpoints.verifyOnce(key, func() error {
		if err := codec.Validate(signed); err != nil {
			return fmt.Errorf("checkpoint: %w", err)
		}
		for index, seatSignature := range signed.Signatures {
			if index > 0 && seatSignature.Seat <= signed.Signatures[index-1].Seat {
				return errors.New("checkpoint signatures must be from distinct seats, in the manifest's order")
			}
			if err := v.verifyCheckpointSignature(m, &signed.Checkpoint, seatSignature); err != nil {
				return err
			}
		}
		return nil
	})
}

func (v *Verifier) verifyCheckpointSignature(m *manifest.Manifest, checkpoint *record.Checkpoint, signature record.SeatSignature) error {
	return v.checkpointSignatures.verifyOnce(checkpointSignatureKey{*checkpoint, signature}, func() error {
		if !m.VerifySeatSignature(signature.Seat, checkpoint, signature.Signature) {
			return fmt.Errorf("checkpoint signature of %s is invalid", m.Owners[signature.Seat].Name)
		}
		return nil
	})
}

// VerifyRecord checks that item is in the agreed log. With an assignment, it verifies an ack.
func (v *Verifier) VerifyRecord(item record.Record, inclusion *record.Inclusion) error {
	if err := v.VerifyCheckpoint(inclusion.Checkpoint); err != nil {
		return err
	}
	checkpoint := &inclusion.Checkpoint.Checkpoint
	if !merkle.VerifyPath(checkpoint.RecordsRoot, checkpoint.RecordCount, inclusion.Index, v.id.HashRecord(item), inclusion.Path) {
		return fmt.Errorf("record is not at index %d of the checkpoint at height %d", inclusion.Index, checkpoint.Height)
	}
	return nil
}

func (v *Verifier) verifyVoteBatchHeader(signed *record.SignedVoteBatchHeader) error {
	m, err := v.findEpoch(signed.Header.Epoch)
	if err != nil {
		return fmt.Errorf("vote batch: %w", err)
	}
	return v.voteBatches.verifyOnce(*signed, func() error {
		if !m.VerifySeatSignature(signed.Header.Owner, &signed.Header, signed.Signature) {
			return fmt.Errorf("vote batch signature of %s is invalid", m.Owners[signed.Header.Owner].Name)
		}
		return nil
	})
}

// getVoterName names the owner of an unverified vote in errors.
func (v *Verifier) getVoterName(signed *record.SignedVote) string {
	m := v.manifest
	if signed.Batch != nil {
		m = cmp.Or(m.FindEpoch(signed.Batch.Header.Epoch), m)
	}
	return m.Owners[signed.Vote.Worker.Owner].Name
}

// VerifyVote checks that the owner of the vote's worker signed the vote.
func (v *Verifier) VerifyVote(signed *record.SignedVote) error {
	if signed.Batch == nil || signed.Batch.Header.Owner != signed.Vote.Worker.Owner {
		return errors.New("vote is not in a batch of its worker's owner")
	}
	header := &signed.Batch.Header
	if !merkle.VerifyPath(header.VotesRoot, header.VoteCount, signed.Index, v.id.HashLeaf(&signed.Vote), signed.Path) {
		return fmt.Errorf("vote of %s is not at index %d of its batch", v.getVoterName(signed), signed.Index)
	}
	return v.verifyVoteBatchHeader(signed.Batch)
}

// verifyMatchingVotes requires record.VoteQuorum votes of distinct owners for requestDigest and output.
func (v *Verifier) verifyMatchingVotes(votes []record.SignedVote, requestDigest record.Digest, output []byte) error {
	if len(votes) != record.VoteQuorum {
		return fmt.Errorf("found %d votes, expected %d", len(votes), record.VoteQuorum)
	}
	var voted [record.OwnerCount]bool
	for index := range votes {
		vote := &votes[index].Vote
		name := v.getVoterName(&votes[index])
		switch {
		case voted[vote.Worker.Owner]:
			return fmt.Errorf("two votes are from %s; votes must be from distinct owners", name)
		case vote.RequestDigest != requestDigest:
			return fmt.Errorf("vote of %s is for another request", name)
		case !bytes.Equal(vote.Output, output):
			return fmt.Errorf("vote of %s is for another output", name)
		}
		voted[vote.Worker.Owner] = true
		if err := v.VerifyVote(&votes[index]); err != nil {
			return err
		}
	}
	return nil
}

// VerifyCertificate checks that the certificate's outcome is the one outcome of its request. It
// also accepts a proven failure, so the caller must read the outcome's Status.
func (v *Verifier) VerifyCertificate(certificate *record.Certificate) error {
	outcome := certificate.Outcome.Record
	if outcome == nil {
		return errors.New("outcome is missing")
	}
	if outcome.JobID != certificate.Request.JobID || outcome.RequestDigest != v.id.Hash(&certificate.Request) {
		return errors.New("outcome is for another request")
	}
	if outcome.Status == record.StatusCertified {
		if err := v.verifyMatchingVotes(certificate.Votes, outcome.RequestDigest, outcome.Output); err != nil {
			return err
		}
		for index := range certificate.Votes {
			if index >= len(outcome.Votes) || outcome.Votes[index].Worker != certificate.Votes[index].Vote.Worker {
				return fmt.Errorf("vote %d is not from the worker that the outcome names", index)
			}
		}
	} else if len(certificate.Votes) > 0 || len(outcome.Votes) > 0 || len(outcome.Output) > 0 {
		return fmt.Errorf("outcome with status %s must have no output and no votes", outcome.Status)
	}
	if err := v.VerifyRecord(outcome, &certificate.Outcome.Inclusion); err != nil {
		return err
	}
	return v.checkVoteKeys(certificate)
}

// VerifyInput checks that input is what request names.
func VerifyInput(request *record.Request, input []byte) error {
	if digest := record.Digest(sha256.Sum256(input)); digest != request.InputDigest || uint64(len(input)) != uint64(request.InputBytes) {
		return fmt.Errorf("input has %d bytes and SHA-256 %s, but the job's input has %d bytes and SHA-256 %s", len(input), digest, request.InputBytes, request.InputDigest)
	}
	return nil
}
