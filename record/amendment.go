package record

import "github.com/kaldmark-port/tallyport/internal/codec"

const (
	// MaxEpochProofBytes is above the size of any EpochProof, and so of any SignedAmendment.
	MaxEpochProofBytes = 64 << 10
	// MaxEpoch is the last epoch that the log enacts, since a certificate file has the proofs of all earlier ones.
	MaxEpoch = 1024
	// MaxSeatAddressBytes limits each of Amendment.SeatAddresses.
	MaxSeatAddressBytes = 255

	maxManifestBytes = 48 << 10
	// maxAmendmentSignatures covers each previous root key and three new keys of each owner.
	maxAmendmentSignatures = 4 * OwnerCount
)

// Amendment is a draft of the next epoch's manifest. It is what root keys and new keys sign.
type Amendment struct {
	Epoch uint32
	// PreviousDigest is the digest of the previous epoch's amendment, or the consortium ID in epoch 1.
	PreviousDigest Digest
	// ExpiryTimeMs is the Unix time after which the log does not accept the amendment.
	ExpiryTimeMs uint64
	// Manifest is the body of a manifest layout.
	Manifest      []byte
	SeatAddresses [OwnerCount]string
}

// Tag implements Layout.
func (*Amendment) Tag() Tag { return TagAmendment }

// Code lists the body.
func (a *Amendment) Code(c *codec.Codec) {
	c.Uint32(&a.Epoch)
	a.PreviousDigest.Code(c)
	c.SafeInteger("expiry time", &a.ExpiryTimeMs)
	c.Bytes("manifest", &a.Manifest, maxManifestBytes)
	for index := range a.SeatAddresses {
		c.Text("seat address", &a.SeatAddresses[index], MaxSeatAddressBytes)
	}
}

// KeySignature is a signature with the key that verifies it.
type KeySignature struct {
	Key       PublicKey
	Signature Signature
}

// Code lists the fields.
func (s *KeySignature) Code(c *codec.Codec) {
	s.Key.Code(c)
	s.Signature.Code(c)
}

// SignedAmendment is an amendment with its approvals. As a Record it is the last of its epoch.
type SignedAmendment struct {
	Amendment  Amendment
	Signatures []KeySignature
}

// Tag implements Layout.
func (*SignedAmendment) Tag() Tag { return TagSignedAmendment }

// Code lists the body.
func (s *SignedAmendment) Code(c *codec.Codec) {
	s.Amendment.Code(c)
	codec.List(c, "amendment signatures", &s.Signatures, maxAmendmentSignatures, (*KeySignature).Code)
}

// EpochProof proves that the log enacted an amendment. Its checkpoint is the previous epoch's last.
type EpochProof Proven[*SignedAmendment]

// Code lists the fields.
func (p *EpochProof) Code(c *codec.Codec) {
	codec.Pointer(c, "amendment", &p.Record, (*SignedAmendment).Code)
	p.Inclusion.Code(c)
}

// EndsEpoch reports whether the entry's last record is an amendment.
func (e *LedgerEntry) EndsEpoch() bool {
	if len(e.Records) == 0 {
		return false
	}
	_, isAmendment := e.Records[len(e.Records)-1].(*SignedAmendment)
	return isAmendment
}

// ProveEpoch returns the proof of the next epoch. The entry must be final, and end its epoch.
func (e *LedgerEntry) ProveEpoch(id ConsortiumID) *EpochProof {
	index := len(e.Records) - 1
	return &EpochProof{Record: e.Records[index].(*SignedAmendment), Inclusion: e.ProveRecord(id, index)}
}

// GetNextEpoch returns the epoch of the next height.
func (e *LedgerEntry) GetNextEpoch() uint32 {
	if e.EndsEpoch() {
		return e.Checkpoint.Epoch + 1
	}
	return e.Checkpoint.Epoch
}
