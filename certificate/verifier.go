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
	delegations          signatureCache[delegationKey]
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

// VerifyVote checks that the seat of the vote's worker signed the vote, as it did under earlier rules.
func (v *Verifier) VerifyVote(signed *record.SignedVote) error {
	if signed.Batch == nil || signed.Batch.Header.Owner != signed.Vote.Worker.Owner {
		return errors.New("vote is not in a batch of its worker's owner")
	}
	header := &signed.Batch.Header
	if !merkle.VerifyPath(header.VotesRoot, header.VoteCount, signed.Index, v.id.HashLeaf(&signed.Vote), signed.Path) {
		return fmt.Errorf("vote of %s is not at index %d of its batch", cmp.Or(v.manifest.FindEpoch(header.Epoch), v.manifest).Owners[header.Owner].Name, signed.Index)
	}
	return v.verifyVoteBatchHeader(signed.Batch)
}

// checkMatchingVotes requires record.VoteQuorum votes of distinct owners of m for requestDigest and output. It checks no signature.
func checkMatchingVotes(m *manifest.Manifest, votes []record.SignedVote, requestDigest record.Digest, output []byte) error {
	if len(votes) != record.VoteQuorum {
		return fmt.Errorf("found %d votes, expected %d", len(votes), record.VoteQuorum)
	}
	var voted [record.OwnerCount]bool
	for index := range votes {
		vote := &votes[index].Vote
		switch name := m.Owners[vote.Worker.Owner].Name; {
		case voted[vote.Worker.Owner]:
			return fmt.Errorf("two votes are from %s; votes must be from distinct owners", name)
		case vote.RequestDigest != requestDigest:
			return fmt.Errorf("vote of %s is for another request", name)
		case !bytes.Equal(vote.Output, output):
			return fmt.Errorf("vote of %s is for another output", name)
		}
		voted[vote.Worker.Owner] = true
	}
	return nil
}

// VerifyCertificate checks that the certificate's outcome is the one outcome of its request. It
// also accepts a proven failure, so the caller must read the outcome's Status.
func (v *Verifier) VerifyCertificate(certificate *record.Certificate) error {
	outcome := certificate.Outcome.Record
	if outcome == nil || certificate.Outcome.Checkpoint == nil {
		return errors.New("outcome or its checkpoint is missing")
	}
	if outcome.JobID != certificate.Request.JobID || outcome.RequestDigest != v.id.Hash(&certificate.Request) {
		return errors.New("outcome is for another request")
	}
	m, err := FindManifest(v.manifest, certificate)
	if err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	} else if m != v.manifest.FindEpoch(m.Epoch) {
		v = NewVerifier(m) // The skipped epochs must not enter the caches.
	}
	if outcome.HasWorkerVotes() && outcome.Committee != m.GetCommittee() {
		return fmt.Errorf("outcome names the committee %+v, but that of epoch %d is %+v", outcome.Committee, m.Epoch, m.GetCommittee())
	}
	if err := v.verifyVotes(m, certificate.Votes, outcome); err != nil {
		return err
	}
	if _, err := Open(v.id, certificate); err != nil {
		return err
	}
	if certificate.IsDirect() {
		return v.verifyEndorsements(certificate)
	}
	return v.VerifyRecord(outcome, &certificate.Outcome.Inclusion)
}

// verifyVotes checks that votes are those that outcome, of m's epoch, needs and names.
func (v *Verifier) verifyVotes(m *manifest.Manifest, votes []record.SignedVote, outcome *record.Outcome) error {
	if outcome.Status != record.StatusCertified {
		if len(votes) > 0 || len(outcome.Votes) > 0 || len(outcome.Output) > 0 {
			return fmt.Errorf("outcome with status %s must have no output and no votes", outcome.Status)
		}
		return nil
	}
	if err := checkMatchingVotes(m, votes, outcome.RequestDigest, outcome.Output); err != nil {
		return err
	}
	for index := range votes {
		if index >= len(outcome.Votes) || outcome.Votes[index].Worker != votes[index].Vote.Worker {
			return fmt.Errorf("vote %d is not from the worker that the outcome names", index)
		}
	}
	if outcome.HasWorkerVotes() {
		return v.verifyWorkerVotes(m, votes, outcome)
	}
	return v.verifySeatVotes(m, votes)
}

// VerifyInput checks that input is what request names.
func VerifyInput(request *record.Request, input []byte) error {
	if digest := record.Digest(sha256.Sum256(input)); digest != request.InputDigest || uint64(len(input)) != uint64(request.InputBytes) {
		return fmt.Errorf("input has %d bytes and SHA-256 %s, but the job's input has %d bytes and SHA-256 %s", len(input), digest, request.InputBytes, request.InputDigest)
	}
	return nil
}

// VerifyNamedInput checks that input is one of the request's named inputs, and returns the name of the first such.
func VerifyNamedInput(request *record.Request, input []byte) (name string, err error) {
	digest := record.Digest(sha256.Sum256(input))
	for _, named := range request.NamedInputs.List() {
		if named.Digest == digest && uint64(named.Bytes) == uint64(len(input)) {
			return named.Name, nil
		}
	}
	return "", fmt.Errorf("input has %d bytes and SHA-256 %s, but none of the job's named inputs does", len(input), digest)
}
