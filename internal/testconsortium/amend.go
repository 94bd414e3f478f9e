package testconsortium

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// ExpiryTime is that of the amendments of Draft.
var ExpiryTime = time.Date(9000, time.January, 1, 0, 0, 0, 0, time.UTC)

// derivedKeys maps each public key of DeriveKey to its private key.
var derivedKeys sync.Map

// FindKey returns the result of DeriveKey that has publicKey.
func FindKey(publicKey record.PublicKey) ed25519.PrivateKey {
	key, _ := derivedKeys.Load(publicKey)
	return key.(ed25519.PrivateKey)
}

// RotateSeatKeys returns an edit that gives seat the signing key and the TLS key that label selects.
func RotateSeatKeys(seat record.Owner, label string) func(*manifest.Definition) {
	return func(definition *manifest.Definition) {
		owner := &definition.Owners[seat]
		owner.SeatSigningKey, owner.SeatTLSKey = record.GetPublicKey(DeriveKey(label+" signing")), record.GetPublicKey(DeriveKey(label+" tls"))
	}
}

// ReplaceOwner returns an edit that gives seat to a new owner.
func ReplaceOwner(seat record.Owner, name string) func(*manifest.Definition) {
	return func(definition *manifest.Definition) {
		RotateSeatKeys(seat, name)(definition)
		definition.Owners[seat].Name, definition.Owners[seat].RootKey = name, record.GetPublicKey(DeriveKey(name+" root"))
	}
}

// Draft returns the amendment that applies edits to m, signed by all previous root keys and all new keys.
func Draft(m *manifest.Manifest, edits ...func(*manifest.Definition)) *record.SignedAmendment {
	definition := m.Definition
	definition.Kernels = slices.Clone(definition.Kernels)
	for _, edit := range edits {
		edit(&definition)
	}
	amendment, err := m.NewAmendment(definition, ExpiryTime)
	if err != nil {
		panic(fmt.Sprintf("testconsortium: invalid definition: %v", err))
	}
	signed := &record.SignedAmendment{Amendment: amendment}
	for seat, previous := range m.Owners {
		newKeys := slices.DeleteFunc(definition.Owners[seat].ListKeys(), func(key record.PublicKey) bool { return slices.Contains(previous.ListKeys(), key) })
		for _, key := range append(newKeys, previous.RootKey) {
			signed.Signatures = append(signed.Signatures, record.KeySignature{Key: key, Signature: m.ID().Sign(FindKey(key), &amendment)})
		}
	}
	return signed
}

// WrapManifest returns m with the keys of its seats, which must come from DeriveKey.
func WrapManifest(m *manifest.Manifest) *Consortium {
	c := &Consortium{Manifest: m}
	for seat, owner := range m.Owners {
		c.SigningKeys[seat], c.TLSKeys[seat] = FindKey(owner.SeatSigningKey), FindKey(owner.SeatTLSKey)
	}
	return c
}

// Enact ends the epoch in the entry after previous, and returns the next epoch's consortium and that entry.
func (c *Consortium) Enact(previous *record.LedgerEntry, edits ...func(*manifest.Definition)) (*Consortium, *record.LedgerEntry) {
	last := c.NewEntry(previous, Draft(c.Manifest, edits...))
	if err := certificate.NewVerifier(c.Manifest).VerifyEntry(last); err != nil {
		panic(fmt.Sprintf("testconsortium: invalid amendment: %v", err))
	}
	return WrapManifest(c.Manifest.FindEpoch(last.GetNextEpoch())), last
}

// CopyFoundingManifest returns a manifest of epoch 0 that knows no later epoch.
func (c *Consortium) CopyFoundingManifest() *manifest.Manifest {
	m, _ := manifest.New(c.Manifest.FindEpoch(0).Definition) // New has accepted it before.
	return m
}

// NewLargeHistory returns epoch of a consortium whose manifest has 16 users' kernels of 16 vectors each. Epoch n ends at height n + 1.
func NewLargeHistory(epoch int) *Consortium {
	c := New(func(d *manifest.Definition) {
		for index := range byte(16) {
			kernel := d.Kernels[0]
			kernel.Name, kernel.Digest, kernel.MemoryMiB = fmt.Sprint("kernel-", index), record.Digest{1, index}, 64
			for vectorIndex := range byte(16) {
				kernel.Vectors = append(kernel.Vectors, record.Digest{2, index, vectorIndex})
			}
			d.Kernels = append(d.Kernels, kernel)
		}
	})
	var last *record.LedgerEntry
	for range epoch {
		c, last = c.Enact(last)
	}
	return c
}
