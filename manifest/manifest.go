// Package manifest describes a consortium: its owners, their keys and contracts, and its kernels.
package manifest

import (
	"crypto/ed25519"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/record"
)

// Manifest is a validated Definition. It is immutable and safe for concurrent use.
type Manifest struct {
	Definition
	id       record.ConsortiumID
	seatKeys [record.OwnerCount]signature.StrictKey
}

// New validates definition. It rejects an invalid approval, but not a missing one.
func New(definition Definition) (*Manifest, error) {
	if err := definition.validate(); err != nil {
		return nil, err
	}
	// The manifest's own layout carries the zero ID, since it cannot contain its own digest.
	m := &Manifest{Definition: definition, id: record.ConsortiumID(record.ConsortiumID{}.Hash(&definition))}
	for index, owner := range definition.Owners {
		rootKey, err := signature.NewStrictKey(owner.RootKey)
		if err != nil {
			return nil, fmt.Errorf("owner %s: root key: %w", owner.Name, err)
		}
		if m.seatKeys[index], err = signature.NewStrictKey(owner.SeatSigningKey); err != nil {
			return nil, fmt.Errorf("owner %s: seat signing key: %w", owner.Name, err)
		}
		if owner.Approval != (record.Signature{}) && !rootKey.Verify(m.id.AppendLayout(nil, approval{}), owner.Approval) {
			return nil, fmt.Errorf("owner %s: approval does not match consortium ID %s; the manifest changed after it was signed", owner.Name, m.id)
		}
	}
	return m, nil
}

// ID returns the consortium ID.
func (m *Manifest) ID() record.ConsortiumID { return m.id }

// VerifySeatSignature checks a seat's signature over value by the strict Ed25519 rule.
func (m *Manifest) VerifySeatSignature(seat record.Owner, value record.Layout, seatSignature record.Signature) bool {
	return seat < record.OwnerCount && m.seatKeys[seat].Verify(m.id.AppendLayout(make([]byte, 0, 256), value), seatSignature)
}

// approval is the layout that a root key signs. Its body is empty: the prefix holds the ID.
type approval struct{}

func (approval) Tag() record.Tag   { return record.TagManifestApproval }
func (approval) Code(*codec.Codec) {}

// SignApproval returns the value of Owner.Approval for the owner of rootKey.
func (m *Manifest) SignApproval(rootKey ed25519.PrivateKey) record.Signature {
	return m.id.Sign(rootKey, approval{})
}

// ListMissingApprovals returns the names of the owners that have not signed the manifest.
func (m *Manifest) ListMissingApprovals() []string {
	var names []string
	for _, owner := range m.Owners {
		if owner.Approval == (record.Signature{}) {
			names = append(names, owner.Name)
		}
	}
	return names
}
