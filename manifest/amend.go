package manifest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/record"
)

// NewAmendment returns the amendment that gives the epoch after m's the content of definition. It does
// not apply the rules of ParseAmendment.
func (m *Manifest) NewAmendment(definition Definition, expiry time.Time) (record.Amendment, error) {
	amendment := record.Amendment{Epoch: m.Epoch + 1, PreviousDigest: m.digest, ExpiryTimeMs: uint64(max(expiry.UnixMilli(), 0))}
	if err := definition.validate(); err != nil {
		return amendment, err
	}
	amendment.Manifest = codec.Append(nil, &definition)
	for index, owner := range definition.Owners {
		amendment.SeatAddresses[index] = owner.SeatAddress
	}
	return amendment, codec.Validate(&amendment)
}

// ParseAmendment returns the manifest of amendment, if that may follow m. It checks no signature.
func (m *Manifest) ParseAmendment(amendment *record.Amendment) (*Manifest, error) {
	if amendment.Epoch != m.Epoch+1 || amendment.PreviousDigest != m.digest {
		return nil, fmt.Errorf("amendment for epoch %d does not follow the manifest of epoch %d; draft it again", amendment.Epoch, m.Epoch)
	}
	next := &Manifest{Epoch: amendment.Epoch, id: m.id, digest: m.id.Hash(amendment), history: m.history, catalog: m.catalog, superseded: make(chan struct{})}
	if err := codec.Decode(amendment.Manifest, &next.Definition); err != nil {
		return nil, fmt.Errorf("manifest of epoch %d: %w", next.Epoch, err)
	}
	for index, address := range amendment.SeatAddresses {
		next.Owners[index].SeatAddress = address
	}
	if err := cmp.Or(next.validate(), next.validateKeys(), m.validateSuccessor(next)); err != nil {
		return nil, err
	}
	next.committeeEpoch = m.committeeEpoch
	for seat := range next.Owners {
		// A new owner has new keys too.
		if !slices.Equal(next.Owners[seat].ListKeys(), m.Owners[seat].ListKeys()) {
			next.committeeEpoch = next.Epoch
		}
	}
	return next, nil
}

// Amend is ParseAmendment for an amendment with all the signatures that it needs. That does not prove
// the epoch, since owners may have signed several drafts.
func (m *Manifest) Amend(signed *record.SignedAmendment) (*Manifest, error) {
	next, err := m.ParseAmendment(&signed.Amendment)
	if err == nil {
		err = m.RequireSigners(next, signed.Signatures)
	}
	if err == nil {
		err = m.VerifyAmendmentSignatures(signed)
	}
	if err != nil {
		return nil, err
	}
	return next, nil
}

// ListKeys returns the root key, the seat signing key and the seat TLS key.
func (o *Owner) ListKeys() []record.PublicKey {
	return []record.PublicKey{o.RootKey, o.SeatSigningKey, o.SeatTLSKey}
}

// keyNames is in the order of ListKeys.
var keyNames = []string{"root key", "seat signing key", "seat TLS key"}

// ListReplacedSeats returns the seats that have another owner in next. An amendment has at most one.
func (d *Definition) ListReplacedSeats(next *Definition) (seats []record.Owner) {
	for seat := range record.Owner(record.OwnerCount) {
		if d.Owners[seat].Name != next.Owners[seat].Name {
			seats = append(seats, seat)
		}
	}
	return seats
}

func (m *Manifest) validateSuccessor(next *Manifest) error {
	switch replacedCount := len(m.ListReplacedSeats(&next.Definition)); {
	case next.Name != m.Name:
		return fmt.Errorf("consortium name is %s, but must remain %s", next.Name, m.Name)
	case next.RulesVersion < m.RulesVersion:
		return fmt.Errorf("rules version is %d, below the previous version %d", next.RulesVersion, m.RulesVersion)
	case replacedCount > 1:
		return fmt.Errorf("amendment replaces %d owners, above the limit of 1", replacedCount)
	}
	usedNames, usedKeys := map[string]bool{}, map[record.PublicKey]bool{}
	for _, earlier := range m.ListEpochs()[:m.Epoch+1] {
		for _, owner := range earlier.Owners {
			usedNames[owner.Name], usedKeys[owner.RootKey], usedKeys[owner.SeatSigningKey], usedKeys[owner.SeatTLSKey] = true, true, true, true
		}
	}
	for seat, owner := range next.Owners {
		isNew := owner.Name != m.Owners[seat].Name
		if isNew && usedNames[owner.Name] {
			return fmt.Errorf("owner name %s was used before; a replacement needs a new name", owner.Name)
		}
		for index, key := range owner.ListKeys() {
			if usedKeys[key] && (isNew || key != m.Owners[seat].ListKeys()[index]) {
				return fmt.Errorf("owner %s: %s %s was used before", owner.Name, keyNames[index], key)
			}
		}
	}
	return nil
}

// RequireSigners returns an error that names each signature that the amendment from m to next still needs.
func (m *Manifest) RequireSigners(next *Manifest, signatures []record.KeySignature) error {
	var missing, unsignedOwners []string
	for seat, previous := range m.Owners {
		owner := &next.Owners[seat]
		if !hasSigned(signatures, previous.RootKey) {
			unsignedOwners = append(unsignedOwners, previous.Name)
			if owner.Name == previous.Name && !slices.Equal(owner.ListKeys(), previous.ListKeys()) {
				missing = append(missing, fmt.Sprintf("the root key of %s, whose keys it changes", owner.Name))
			}
		}
		for index, key := range owner.ListKeys() {
			if key != previous.ListKeys()[index] && !hasSigned(signatures, key) {
				missing = append(missing, fmt.Sprintf("the new %s of %s", keyNames[index], owner.Name))
			}
		}
	}
	if count := len(unsignedOwners) - record.MaxFaultyOwners; count > 0 {
		missing = append(missing, fmt.Sprintf("%d of the root keys of %s", count, strings.Join(unsignedOwners, ", ")))
	}
	if len(missing) > 0 {
		return fmt.Errorf("amendment needs the signatures of: %s", strings.Join(missing, "; "))
	}
	return nil
}

// VerifyAmendmentSignatures requires each signature that signed has to be valid.
func (m *Manifest) VerifyAmendmentSignatures(signed *record.SignedAmendment) error {
	layout := m.id.AppendLayout(nil, &signed.Amendment)
	for _, current := range signed.Signatures {
		if !signature.VerifyStrict(current.Key, layout, current.Signature) {
			return fmt.Errorf("signature of key %s does not match; the amendment changed after it was signed", current.Key)
		}
	}
	return nil
}

func hasSigned(signatures []record.KeySignature, key record.PublicKey) bool {
	return slices.ContainsFunc(signatures, func(candidate record.KeySignature) bool { return candidate.Key == key })
}
