package epochs

import (
	"slices"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// IsForgeable reports whether retired keys and record.MaxFaultyOwners current ones make a quorum of the
// checkpoint's epoch. It is false for an epoch that m does not know.
func IsForgeable(m *manifest.Manifest, checkpoint *record.Checkpoint) bool {
	signers, latest, retiredCount := m.FindEpoch(checkpoint.Epoch), m.GetLatest(), 0
	if signers == nil {
		return false
	}
	for seat := range signers.Owners {
		if signers.Owners[seat].SeatSigningKey != latest.Owners[seat].SeatSigningKey {
			retiredCount++
		}
	}
	return retiredCount+record.MaxFaultyOwners >= record.Quorum
}

func hasSeatTLSKey(m *manifest.Manifest, key record.PublicKey) bool {
	return slices.ContainsFunc(m.Owners[:], func(owner manifest.Owner) bool { return owner.SeatTLSKey == key })
}

// isTLSKeyRetired reports whether a seat had key in the history of m, and none has it in the newest epoch.
func isTLSKeyRetired(m *manifest.Manifest, key record.PublicKey) bool {
	return !hasSeatTLSKey(m.GetLatest(), key) &&
		slices.ContainsFunc(m.ListEpochs(), func(earlier *manifest.Manifest) bool { return hasSeatTLSKey(earlier, key) })
}
