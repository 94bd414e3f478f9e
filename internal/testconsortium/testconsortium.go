// Package testconsortium builds consortia with publicly derivable keys, for tests and the simulator.
package testconsortium

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net/netip"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Consortium is a manifest with the private keys of all its seats.
type Consortium struct {
	Manifest    *manifest.Manifest
	SigningKeys [record.OwnerCount]ed25519.PrivateKey
	TLSKeys     [record.OwnerCount]ed25519.PrivateKey
}

// DeriveKey returns the key whose seed is the SHA-256 of label.
func DeriveKey(label string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(label))
	key := ed25519.NewKeyFromSeed(seed[:])
	derivedKeys.Store(record.GetPublicKey(key), key)
	return key
}

// New returns the same consortium on every call, after applying edits to its definition. Published
// vectors and golden files hold its ID, so its values do not follow the product's defaults.
func New(edits ...func(*manifest.Definition)) *Consortium {
	consortium := new(Consortium)
	definition := manifest.Definition{
		Name:               "test",
		RulesVersion:       manifest.RulesVersion,
		GCDepthRounds:      1000,
		LeadersPerRound:    1,
		SnapshotIntervalMs: 10_000,
	}
	for _, name := range []string{"damage-check", "plate-read", "cold-chain"} {
		definition.Kernels = append(definition.Kernels, manifest.Kernel{Name: name, Version: 1, MaxCostMs: 2000, MaxInputBytes: 16 << 20})
	}
	for index := range definition.Owners {
		name := fmt.Sprintf("owner%d", index)
		consortium.SigningKeys[index] = DeriveKey(name + " signing")
		consortium.TLSKeys[index] = DeriveKey(name + " tls")
		definition.Owners[index] = manifest.Owner{
			Name:            name,
			RootKey:         record.GetPublicKey(DeriveKey(name + " root")),
			SeatSigningKey:  record.GetPublicKey(consortium.SigningKeys[index]),
			SeatTLSKey:      record.GetPublicKey(consortium.TLSKeys[index]),
			SeatAddress:     fmt.Sprintf("127.0.0.1:%d", 7000+index),
			ContractedSlots: 64,
			MaxDevices:      100_000,
			MaxWorkers:      256,
			WorkerNetworks:  []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		}
	}
	for _, edit := range edits {
		edit(&definition)
	}
	var err error
	if consortium.Manifest, err = manifest.New(definition); err != nil {
		panic(fmt.Sprintf("testconsortium: invalid definition: %v", err))
	}
	return consortium
}

// SignCheckpoint returns checkpoint with the signatures of the first record.Quorum seats.
func (c *Consortium) SignCheckpoint(checkpoint record.Checkpoint) record.SignedCheckpoint {
	signed := record.SignedCheckpoint{Checkpoint: checkpoint}
	for seat := range record.Owner(record.Quorum) {
		signed.Signatures = append(signed.Signatures, record.SeatSignature{Seat: seat, Signature: c.Manifest.ID().Sign(c.SigningKeys[seat], &checkpoint)})
	}
	return signed
}

// NewEntry returns the final ledger entry that follows previous, or the first one if previous is nil.
func (c *Consortium) NewEntry(previous *record.LedgerEntry, records ...record.Record) *record.LedgerEntry {
	return c.NewEntryAt(0, 0, previous, records...)
}

// NewEntryAt is NewEntry with the checkpoint's clockMs and wallTimeMs. If one is 0, the height determines it.
func (c *Consortium) NewEntryAt(clockMs, wallTimeMs uint64, previous *record.LedgerEntry, records ...record.Record) *record.LedgerEntry {
	entry := &record.LedgerEntry{Records: records}
	checkpoint := record.Checkpoint{Epoch: c.Manifest.Epoch, Height: 1, RecordCount: uint32(len(records)), RecordsRoot: entry.ComputeRoot(c.Manifest.ID())}
	if previous != nil {
		checkpoint.Height = previous.Checkpoint.Height + 1
		checkpoint.PreviousDigest = c.Manifest.ID().Hash(&previous.Checkpoint)
	}
	checkpoint.ClockMs = cmp.Or(clockMs, 10*checkpoint.Height)
	checkpoint.WallTimeMs = cmp.Or(wallTimeMs, 1_800_000_000_000+checkpoint.ClockMs)
	entry.SignedCheckpoint = c.SignCheckpoint(checkpoint)
	return entry
}

// NewVoteBatch returns votes signed by owner.
func (c *Consortium) NewVoteBatch(owner record.Owner, votes ...record.Vote) *record.VoteBatch {
	return record.NewEpochVoteBatch(c.Manifest.ID(), c.Manifest.Epoch, c.SigningKeys[owner], owner, votes)
}

// SetFirstRulesVersion is an edit for New that gives the consortium of the published vectors.
func SetFirstRulesVersion(definition *manifest.Definition) { definition.RulesVersion = 1 }

// DeriveWorkerKey returns the key of the worker with id.
func DeriveWorkerKey(id record.WorkerID) ed25519.PrivateKey {
	return DeriveKey(fmt.Sprint("worker ", id))
}

// NewCountedVote returns vote, signed with DeriveWorkerKey under its seat's delegation.
func (c *Consortium) NewCountedVote(vote record.Vote) *record.CountedVote {
	id := c.Manifest.ID()
	signed := record.WorkerVote{RequestDigest: vote.RequestDigest, Worker: vote.Worker, KernelRevision: 4, Commitment: id.ComputeCommitment(vote.RequestDigest, vote.Worker.Owner, vote.Output)}
	return &record.CountedVote{DelegatedVote: record.NewDelegatedVote(id, c.SigningKeys[vote.Worker.Owner], DeriveWorkerKey(vote.Worker), signed), Output: vote.Output}
}

// NewForgery returns evidence against the owner of vote. One final entry holds both records.
func (c *Consortium) NewForgery(vote *record.CountedVote, outcome *record.Outcome) *record.Evidence {
	previous := new(record.LedgerEntry)
	previous.Checkpoint.Height = c.Manifest.GetBaseHeight()
	id, entry := c.Manifest.ID(), c.NewEntry(previous, vote, outcome)
	return &record.Evidence{Kind: record.EvidenceForgedVote, Accused: vote.Worker.Owner, Forgery: &record.Forgery{
		Vote:    record.Proven[*record.CountedVote]{Record: vote, Inclusion: entry.ProveRecord(id, 0)},
		Outcome: record.Proven[*record.Outcome]{Record: outcome, Inclusion: entry.ProveRecord(id, 1)},
	}}
}
