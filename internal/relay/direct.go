package relay

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/merkle"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gets a job's certificate from five seats' endorsements, beside the votes' way through the log.

const (
	// minDirectGain is the least gain that is worth two frames at each seat and five signature checks at the relay.
	minDirectGain = 20 * time.Millisecond
	// The gain must also be one part in minGainDivisor of a pass. It is less if cores are short, and further work would then slow both paths.
	minGainDivisor = 3
	// A vote without its acceptance's nonce counts as falseNoncePassCount passes late, which makes an owner doubtful if it is common.
	falseNoncePassCount = 4
	// One job in directProbeInterval measures the gain again, while that is too small.
	directProbeInterval = 64
)

// DirectPolicy says which jobs a relay makes direct.
type DirectPolicy uint8

// The policies.
const (
	DirectNever DirectPolicy = iota
	// DirectIfFaster compares the time to the endorsements with that of a pass through the log.
	DirectIfFaster
	DirectAlways
)

type certifier struct {
	policy   DirectPolicy
	manifest *manifest.Manifest
	// delay is the time from a triple to its certificate, of either kind.
	delay       delayEstimate
	delegations relayprotocol.Delegations
}

// endorsing is a job's collection of endorsements.
type endorsing struct {
	// triple is nil unless the job awaits endorsements. queriedAt is 0 until it first does.
	triple       *record.Triple
	leafHash     record.Digest
	queriedAt    time.Duration
	endorsements []record.Endorsement
}

// SetDirectPolicy makes r take each epoch's committee from m.
func (r *Relay) SetDirectPolicy(policy DirectPolicy, m *manifest.Manifest) {
	r.certifier.policy, r.certifier.manifest = policy, m
}

// SetDelegations retains delegations.
func (r *Relay) SetDelegations(delegations *relayprotocol.Delegations) {
	r.certifier.delegations = *delegations
}

// listNonces returns those that make the submission of j direct, or nil. A job with a further run would only wait for its closes.
func (r *Relay) listNonces(j *job) (nonces []record.Nonce) {
	pass := r.carriers.proofDelay.mean
	isFaster := pass-r.certifier.delay.mean >= max(minDirectGain, pass/minGainDivisor) || pass >= minDirectGain && j.serial%directProbeInterval == 0
	if policy := r.certifier.policy; policy == DirectNever || policy == DirectIfFaster && !isFaster || len(j.runs) != record.VoteQuorum || r.getExtraReplicaCount(j) > 0 {
		return nil
	}
	for _, bound := range j.runs {
		if bound.isDoubtful {
			return nil
		}
		nonces = append(nonces, bound.nonce)
	}
	return nonces
}

// checkNonce takes each vote. One that cannot be in a triple costs its job the direct certificate, and a pass for the closes.
func (r *Relay) checkNonce(j *job, voter *run, vote *payload.Vote) {
	isFalse := vote.AcceptanceNonce != voter.nonce || voter.nonce == record.Nonce{}
	if isFalse && j.submission != nil && len(j.submission.Nonces) > 0 {
		r.recordDelay(voter.Worker, 0, falseNoncePassCount*r.carriers.proofDelay.mean)
	}
}

// queryEndorsements sends the triple to every seat, once j has it and its ack.
func (r *Relay) queryEndorsements(j *job) {
	if j.queriedAt != 0 || j.ack == nil || j.submission == nil || len(j.submission.Nonces) == 0 || len(j.votes) < record.VoteQuorum || len(j.hedges) > 0 {
		return
	}
	if j.triple = r.buildTriple(j); j.triple == nil {
		return
	}
	j.leafHash, j.queriedAt = r.certifier.manifest.ID().HashLeaf(j.triple), r.now
	query := &relayprotocol.EndorsementQuery{Tag: j.getTag(), Triple: j.triple, IsOptional: r.certifier.policy == DirectIfFaster}
	for seat := range record.Owner(record.OwnerCount) {
		r.emit(SendToSeat{Seat: seat, EndorsementQuery: query})
	}
}

// buildTriple returns nil unless j has the matching votes of the acceptances that its submission names.
func (r *Relay) buildTriple(j *job) *record.Triple {
	ack := j.ack.GetCheckpoint()
	epoch := r.certifier.manifest.FindEpoch(ack.Epoch)
	if epoch == nil {
		return nil
	}
	triple := &record.Triple{Committee: epoch.GetCommittee(), RequestDigest: j.RequestDigest, AckHeight: ack.Height, AckWallTimeMs: ack.WallTimeMs}
	for index, worker := range j.submission.Proposal.Replicas {
		found := slices.IndexFunc(j.votes, func(vote payload.Vote) bool {
			return vote.Worker == worker && vote.AcceptanceNonce == j.submission.Nonces[index]
		})
		delegations := r.certifier.delegations[worker.Owner]
		if found < 0 || j.votes[found].IsLarge() || index > 0 && !bytes.Equal(j.votes[found].Output, triple.Output) || int(worker.Index) >= len(delegations) {
			return nil
		}
		vote := &j.votes[found]
		triple.Output, triple.Votes[index] = vote.Output, record.DelegatedVote{
			WorkerVote: vote.GetWorkerVote(epoch.ID()), Signature: vote.Signature, Key: vote.Key, DelegationSignature: delegations[worker.Index],
		}
	}
	slices.SortFunc(triple.Votes[:], func(a, b record.DelegatedVote) int { return cmp.Compare(a.Worker.Owner, b.Worker.Owner) })
	return triple
}

// AwaitsEndorsements reports whether the signature of message is worth its verification.
func (r *Relay) AwaitsEndorsements(message *relayprotocol.Endorsements) bool {
	return slices.ContainsFunc(message.Leaves, func(leaf relayprotocol.EndorsedLeaf) bool {
		return r.byTag[leaf.Tag].awaitsEndorsement(&message.Batch.Header)
	})
}

// awaitsEndorsement accepts a nil job.
func (j *job) awaitsEndorsement(header *record.VoteBatchHeader) bool {
	return j != nil && j.triple != nil && header.Epoch == j.ack.GetCheckpoint().Epoch &&
		!slices.ContainsFunc(j.endorsements, func(known record.Endorsement) bool { return known.Batch.Header.Owner == header.Owner })
}

// HandleEndorsements takes a message whose signature is valid. A job that has its certificate goes on until the log has its votes.
func (r *Relay) HandleEndorsements(now time.Duration, message *relayprotocol.Endorsements) {
	r.now = now
	header := &message.Batch.Header
	for _, leaf := range message.Leaves {
		j := r.byTag[leaf.Tag]
		if !j.awaitsEndorsement(header) || !merkle.VerifyPath(header.VotesRoot, header.VoteCount, leaf.Index, j.leafHash, leaf.Path) {
			continue
		}
		if j.endorsements = append(j.endorsements, record.Endorsement{Batch: &message.Batch, Index: leaf.Index, Path: leaf.Path}); len(j.endorsements) < record.Quorum {
			continue
		}
		slices.SortFunc(j.endorsements, func(a, b record.Endorsement) int { return cmp.Compare(a.Batch.Header.Owner, b.Batch.Header.Owner) })
		r.answerDevice(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerOutcome, Certificate: record.NewDirectCertificate(&j.Request, j.triple, j.endorsements)})
		r.stats.DirectCertificates++
		r.stopEndorsing(j)
		delete(r.bySubscriber, j.Subscriber)
		j.Subscriber = Subscriber{}
	}
}

func (r *Relay) stopEndorsing(j *job) {
	if j.triple != nil {
		r.certifier.delay.addSample(r.now - j.queriedAt)
		j.triple, j.endorsements = nil, nil
	}
}

// nonceSource gives each acceptance of one process its own nonce.
type nonceSource struct{ prefix, count uint64 }

func (s *nonceSource) createNonce() (nonce record.Nonce) {
	if s.count++; s.prefix != 0 {
		binary.BigEndian.PutUint64(nonce[:], s.prefix)
		binary.BigEndian.PutUint64(nonce[8:], s.count)
	}
	return nonce
}

// SetNoncePrefix takes a random number that no other process with the worker's key has. Until then the nonces are zero.
func (p *Replica) SetNoncePrefix(prefix uint64) { p.nonces.prefix = prefix }

// TakeNonce returns the nonce for the vote of a run that starts now. A job's further runs get zero, since their outputs may differ.
func (p *Replica) TakeNonce(requestDigest record.Digest) (nonce record.Nonce) {
	if known := p.byDigest[requestDigest]; known != nil && !known.isNonceTaken {
		nonce, known.isNonceTaken = known.nonce, true
	}
	return nonce
}
