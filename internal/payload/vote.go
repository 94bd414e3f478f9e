package payload

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/record"
)

// maxVoteOutputBytes limits the outputs of a list of votes, with their repetitions, each of which is hashed.
const maxVoteOutputBytes = MaxVotes * record.MaxOutputBytes

// Vote is a worker's signed output. Any seat may propose it.
type Vote struct {
	record.Vote
	// OutputDigest is zero, or else the plain SHA-256 of an output that the vote omits.
	OutputDigest record.Digest
	// Key makes the signature check stateless. The scheduler compares it with the key of the assigned worker.
	Key record.PublicKey
	// Signature covers GetWorkerVote.
	Signature record.Signature
}

// SignVote signs vote with its worker's key.
func SignVote(id record.ConsortiumID, key ed25519.PrivateKey, vote record.Vote) Vote {
	signed := Vote{Vote: vote, Key: record.GetPublicKey(key)}
	signed.Signature = id.Sign(key, new(signed.GetWorkerVote(id)))
	return signed
}

// GetWorkerVote returns what the worker has signed, if it has this build's kernels.
func (v *Vote) GetWorkerVote(id record.ConsortiumID) record.WorkerVote {
	return v.BuildWorkerVote(id.HashCommitment(record.OutputCommitment{RequestDigest: v.RequestDigest, Owner: v.Worker.Owner, OutputDigest: v.GetOutputDigest()}))
}

// BuildWorkerVote is GetWorkerVote for a known commitment.
func (v *Vote) BuildWorkerVote(commitment record.Digest) record.WorkerVote {
	return record.WorkerVote{RequestDigest: v.RequestDigest, Worker: v.Worker, KernelRevision: kernel.Revision, Commitment: commitment}
}

// computeCommitments hashes an output once for consecutive votes that share it.
func computeCommitments(id record.ConsortiumID, votes []Vote) []record.Digest {
	commitments := make([]record.Digest, len(votes))
	var outputDigest record.Digest
	for index := range votes {
		vote := &votes[index]
		if index == 0 || !vote.Repeats(&votes[index-1]) {
			outputDigest = vote.GetOutputDigest()
		}
		commitments[index] = id.HashCommitment(record.OutputCommitment{RequestDigest: vote.RequestDigest, Owner: vote.Worker.Owner, OutputDigest: outputDigest})
	}
	return commitments
}

// Verify checks the signature.
func (v *Vote) Verify(id record.ConsortiumID) bool {
	return signature.VerifyStrict(v.Key, id.AppendLayout(make([]byte, 0, 128), new(v.GetWorkerVote(id))), v.Signature)
}

func verifyVotes(id record.ConsortiumID, votes []Vote, commitments []record.Digest) bool {
	batch, message := signature.NewStrictBatch(len(votes)), make([]byte, 0, 192)
	var signed record.WorkerVote
	for index := range votes {
		signed = votes[index].BuildWorkerVote(commitments[index])
		message = id.AppendLayout(message[:0], &signed)
		batch.Add(votes[index].Key, message, votes[index].Signature)
	}
	return batch.VerifyAll()
}

// OmitsOutput reports whether the vote has only OutputDigest.
func (v *Vote) OmitsOutput() bool { return v.OutputDigest != record.Digest{} }

// GetOutputDigest returns the plain SHA-256 of the output.
func (v *Vote) GetOutputDigest() record.Digest {
	if v.OmitsOutput() {
		return v.OutputDigest
	}
	return sha256.Sum256(v.Output)
}

// IsLarge reports whether the output counts only for a kernel that declares a higher limit.
func (v *Vote) IsLarge() bool { return len(v.Output) > record.MaxOutputBytes }

// Repeats reports whether previous, which may be nil, has the same request digest and output.
func (v *Vote) Repeats(previous *Vote) bool {
	return previous != nil && v.RequestDigest == previous.RequestDigest && v.OutputDigest == previous.OutputDigest && bytes.Equal(v.Output, previous.Output)
}

// Code lists the fields of a vote that follows no other.
func (v *Vote) Code(c *codec.Codec) { v.codeAfter(c, nil, 0) }

// voteForm says what precedes a vote's worker.
type voteForm uint8

const (
	// formOutput has the request digest and the output, and formDigest the request digest and the output's digest.
	formOutput voteForm = iota
	// formRepeated has nothing, since those are the previous vote's.
	formRepeated
	formDigest
)

func (v *Vote) getForm(previous *Vote) voteForm {
	if v.Repeats(previous) {
		return formRepeated
	} else if v.OmitsOutput() {
		return formDigest
	}
	return formOutput
}

// codeAfter leaves out the request digest and the output if they are those of previous. nonceBytes is 0 except in a released layout.
func (v *Vote) codeAfter(c *codec.Codec, previous *Vote, nonceBytes int) {
	form := v.getForm(previous)
	switch codec.Enum(c, "vote form", &form, formOutput, formDigest); {
	case form == formOutput:
		v.RequestDigest.Code(c)
		c.Bytes("output", &v.Output, record.MaxDeclaredOutputBytes)
	case form == formDigest:
		v.RequestDigest.Code(c)
		v.OutputDigest.Code(c)
	case c.Decoding() && previous != nil:
		v.RequestDigest, v.Output, v.OutputDigest = previous.RequestDigest, previous.Output, previous.OutputDigest
	}
	if c.Decoding() && form != v.getForm(previous) {
		c.Failf("a vote must omit its request digest and output exactly if they repeat, and has no output digest of zero")
	}
	v.Worker.Code(c)
	c.Fixed(make([]byte, nonceBytes))
	v.Key.Code(c)
	v.Signature.Code(c)
}

// CodeVotes codes at most MaxVotes votes. Consecutive ones that match share their request digest and output.
func CodeVotes(c *codec.Codec, votes *[]Vote) { codeVotes(c, votes, 0) }

func codeVotes(c *codec.Codec, votes *[]Vote, nonceBytes int) {
	var previous *Vote
	var outputBytes int
	codec.List(c, "votes", votes, MaxVotes, func(vote *Vote, c *codec.Codec) {
		vote.codeAfter(c, previous, nonceBytes)
		if previous, outputBytes = vote, outputBytes+len(vote.Output); outputBytes > maxVoteOutputBytes {
			c.Failf("the votes' outputs exceed %d bytes", maxVoteOutputBytes)
		}
	})
}
