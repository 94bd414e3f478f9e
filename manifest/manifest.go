// Package manifest describes a consortium: its owners, their keys and contracts, and its kernels.
package manifest

import (
	"crypto/ed25519"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/record"
)

// Manifest is the validated Definition of one epoch. It is immutable and safe for concurrent use. It also
// leads to the manifests of the other known epochs, whose list grows with each verified epoch proof, and to the
// Catalog that this process last learned.
type Manifest struct {
	Definition
	// Epoch is 0 for the founding manifest. Each amendment adds 1.
	Epoch uint32

	id record.ConsortiumID
	// digest is what the next amendment names as its predecessor.
	digest record.Digest
	// committeeEpoch is the last epoch, up to Epoch, that changed an owner or a key.
	committeeEpoch uint32
	proof          *record.EpochProof
	history        *history
	superseded     chan struct{}
	catalog        *atomic.Pointer[Catalog]
}

// New validates the definition of a founding manifest. It rejects an invalid approval, but not a missing one.
func New(definition Definition) (*Manifest, error) {
	if definition.RulesVersion < 1 || definition.RulesVersion > RulesVersion {
		return nil, newValueError("rules_version", "rules version is %d, but this program supports versions 1 to %d", definition.RulesVersion, RulesVersion)
	}
	if err := definition.validate(); err != nil {
		return nil, err
	}
	// The manifest's own layout carries the zero ID, since it cannot contain its own digest.
	digest := record.ConsortiumID{}.Hash(&definition)
	m := &Manifest{Definition: definition, id: record.ConsortiumID(digest), digest: digest, superseded: make(chan struct{})}
	if err := m.validateKeys(); err != nil {
		return nil, err
	}
	for index, owner := range definition.Owners {
		if owner.Approval != (record.Signature{}) && !signature.VerifyStrict(owner.RootKey, m.id.AppendLayout(nil, approval{}), owner.Approval) {
			return nil, m.newOwnerError(index, "approval", "approval does not match consortium ID %s; the manifest changed after it was signed", m.id)
		}
	}
	m.history, m.catalog = newHistory(m), new(atomic.Pointer[Catalog])
	return m, nil
}

func (m *Manifest) validateKeys() error {
	for index, owner := range m.Owners {
		if err := signature.ValidateKey(owner.RootKey); err != nil {
			return m.newOwnerError(index, "root_key", "root key: %w", err)
		}
		if err := signature.ValidateKey(owner.SeatSigningKey); err != nil {
			return m.newOwnerError(index, "seat_signing_key", "seat signing key: %w", err)
		}
	}
	return nil
}

// ID returns the consortium ID.
func (m *Manifest) ID() record.ConsortiumID { return m.id }

// VerifySeatSignature checks a seat's signature over value by the strict Ed25519 rule.
func (m *Manifest) VerifySeatSignature(seat record.Owner, value record.Layout, seatSignature record.Signature) bool {
	return seat < record.OwnerCount && signature.VerifyStrict(m.Owners[seat].SeatSigningKey, m.id.AppendLayout(make([]byte, 0, 256), value), seatSignature)
}

// approval is the layout that a root key signs. Its body is empty: the prefix holds the ID.
type approval struct{}

func (approval) Tag() record.Tag   { return record.TagManifestApproval }
func (approval) Code(*codec.Codec) {}

// SignApproval returns the value of Owner.Approval for the owner of rootKey.
func (m *Manifest) SignApproval(rootKey ed25519.PrivateKey) record.Signature {
	return m.id.Sign(rootKey, approval{})
}

// IsApprovedBy reports whether the root key of seat's owner has signed the founding manifest or amendment m.
func (m *Manifest) IsApprovedBy(seat record.Owner) bool {
	return m.Owners[seat].Approval != record.Signature{} || m.proof != nil && hasSigned(m.proof.Record.Signatures, m.Owners[seat].RootKey)
}

// ListMissingApprovals returns the names of the owners that have not signed the manifest.
func (m *Manifest) ListMissingApprovals() []string {
	var names []string
	for seat, owner := range m.Owners {
		if !m.IsApprovedBy(record.Owner(seat)) {
			names = append(names, owner.Name)
		}
	}
	return names
}
