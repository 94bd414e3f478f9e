package record

import (
	"crypto/ed25519"
	"crypto/sha256"
	"sync"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// MaxLoggedOutputBytes limits an output in the layouts of version 2: 64 KiB, and room to seal it.
const MaxLoggedOutputBytes = 65 << 10

// Delegation lets the holder of Key sign the votes of Worker, and nothing else. That worker's seat signs it.
// It never expires: the log counts a vote only under the key that the run's assignment or extension names.
type Delegation struct {
	Worker WorkerID
	Key    PublicKey
}

// Tag implements Layout.
func (*Delegation) Tag() Tag { return TagDelegation }

// Code lists the body.
func (d *Delegation) Code(c *codec.Codec) {
	d.Worker.Code(c)
	d.Key.Code(c)
}

// OutputCommitment is what the digest in a WorkerVote covers. It names the voter's owner, so that an owner
// that does not know the output cannot copy a rival's vote.
type OutputCommitment struct {
	RequestDigest Digest
	Owner         Owner
	// OutputDigest is the plain SHA-256 of the output as the log holds it, which may be sealed.
	OutputDigest Digest
}

// Tag implements Layout.
func (*OutputCommitment) Tag() Tag { return TagOutputCommitment }

// Code lists the body.
func (o *OutputCommitment) Code(c *codec.Codec) {
	o.RequestDigest.Code(c)
	o.Owner.Code(c)
	o.OutputDigest.Code(c)
}

// ComputeCommitment returns the WorkerVote.Commitment of owner to output.
func (id ConsortiumID) ComputeCommitment(requestDigest Digest, owner Owner, output []byte) Digest {
	return id.HashCommitment(OutputCommitment{requestDigest, owner, sha256.Sum256(output)})
}

var commitmentPool = sync.Pool{New: func() any { return new(OutputCommitment) }}

// HashCommitment is Hash without an allocation, since every seat computes several for each job.
func (id ConsortiumID) HashCommitment(commitment OutputCommitment) Digest {
	pooled := commitmentPool.Get().(*OutputCommitment)
	defer commitmentPool.Put(pooled)
	*pooled = commitment
	return id.Hash(pooled)
}

// WorkerVote is what a worker signs for its output.
type WorkerVote struct {
	RequestDigest Digest
	Worker        WorkerID
	// AcceptanceNonce is zero, except in a vote of rules version 50, where it could name one acceptance of the task.
	AcceptanceNonce Nonce
	// KernelRevision keeps a vote from before an upgrade from counting against the outputs of later kernels.
	KernelRevision uint16
	Commitment     Digest
}

// Tag implements Layout.
func (*WorkerVote) Tag() Tag { return TagWorkerVote }

// Code lists the body.
func (v *WorkerVote) Code(c *codec.Codec) {
	v.RequestDigest.Code(c)
	v.Worker.Code(c)
	v.codeWithoutSubject(c)
}

func (v *WorkerVote) codeWithoutSubject(c *codec.Codec) {
	v.AcceptanceNonce.Code(c)
	c.Uint16(&v.KernelRevision)
	v.Commitment.Code(c)
}

// IsFor reports whether the vote commits to output.
func (v *WorkerVote) IsFor(id ConsortiumID, output []byte) bool {
	return v.Commitment == id.ComputeCommitment(v.RequestDigest, v.Worker.Owner, output)
}

// DelegatedVote is a WorkerVote with the proof that its owner stands behind it.
type DelegatedVote struct {
	WorkerVote
	// Signature is that of Key over the WorkerVote, and DelegationSignature that of the seat over the Delegation.
	Signature           Signature
	Key                 PublicKey
	DelegationSignature Signature
}

// NewDelegatedVote signs vote with workerKey, and the delegation to that key with seatKey.
func NewDelegatedVote(id ConsortiumID, seatKey, workerKey ed25519.PrivateKey, vote WorkerVote) DelegatedVote {
	signed := DelegatedVote{WorkerVote: vote, Signature: id.Sign(workerKey, &vote), Key: GetPublicKey(workerKey)}
	signed.DelegationSignature = id.Sign(seatKey, new(signed.GetDelegation()))
	return signed
}

// GetDelegation returns what DelegationSignature covers.
func (v *DelegatedVote) GetDelegation() Delegation { return Delegation{v.Worker, v.Key} }

// Code lists the fields.
func (v *DelegatedVote) Code(c *codec.Codec) {
	v.RequestDigest.Code(c)
	v.Worker.Code(c)
	v.CodeWithoutSubject(c)
}

// CodeWithoutSubject lists the fields that follow the request digest and the worker.
func (v *DelegatedVote) CodeWithoutSubject(c *codec.Codec) {
	v.codeWithoutSubject(c)
	v.Signature.Code(c)
	v.Key.Code(c)
	v.DelegationSignature.Code(c)
}

// CountedVote records that the log has counted a vote for its job.
type CountedVote struct {
	DelegatedVote
	// Output is empty if an earlier CountedVote of the job holds the same output, or if that exceeds MaxOutputBytes.
	Output []byte
}

// Tag implements Layout.
func (*CountedVote) Tag() Tag { return TagCountedVote }

// Code lists the body.
func (v *CountedVote) Code(c *codec.Codec) {
	v.DelegatedVote.Code(c)
	c.Bytes("output", &v.Output, MaxLoggedOutputBytes)
}

// NewSignedVote returns the vote as a certificate holds it, whose outcome has output.
func (v *DelegatedVote) NewSignedVote(output []byte) SignedVote {
	return SignedVote{Vote: Vote{RequestDigest: v.RequestDigest, Worker: v.Worker, Output: output}, Delegated: v}
}
