package certificate

import (
	"cmp"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// FindManifest returns the manifest that names the owners of certificate. If m lacks that epoch, it follows the
// certificate's CommitteeProofs, and only the owners' names and keys in the result are that epoch's.
func FindManifest(m *manifest.Manifest, certificate *record.Certificate) (*manifest.Manifest, error) {
	epoch := certificate.GetEpoch()
	if known := m.FindEpoch(epoch); known != nil {
		return known, nil
	} else if certificate.CommitteeProofs == nil {
		return nil, UnknownEpochError{epoch}
	}
	return followCommitteeProofs(m, certificate.CommitteeProofs, epoch)
}

// followCommitteeProofs returns the manifest of epoch. proofs must be those of all epochs up to it that changed the committee.
// It adds no epoch to m.
func followCommitteeProofs(m *manifest.Manifest, proofs []*record.EpochProof, epoch uint32) (_ *manifest.Manifest, err error) {
	var committeeEpoch uint32
	for _, proof := range proofs {
		amendment := &proof.Record.Amendment
		if amendment.Epoch <= committeeEpoch || amendment.Epoch > epoch {
			return nil, fmt.Errorf("proof is of epoch %d, expected an epoch from %d to %d", amendment.Epoch, committeeEpoch+1, epoch)
		}
		if m, err = m.SkipToEpoch(amendment.Epoch-1, amendment.PreviousDigest); err != nil {
			return nil, err
		}
		if err := cmp.Or(requireCommitteeEpoch(m, committeeEpoch), m.AppendEpoch(proof, NewVerifier(m).VerifyRecord)); err != nil {
			return nil, fmt.Errorf("proof of epoch %d: %w", amendment.Epoch, err)
		}
		committeeEpoch = amendment.Epoch
	}
	if m, err = m.SkipToEpoch(epoch, record.Digest{}); err != nil {
		return nil, err
	}
	return m, requireCommitteeEpoch(m, committeeEpoch)
}

func requireCommitteeEpoch(m *manifest.Manifest, expected uint32) error {
	if actual := m.GetCommittee().Epoch; actual != expected {
		return fmt.Errorf("the owners and keys of epoch %d are those of epoch %d, but the proofs say epoch %d", m.Epoch, actual, expected)
	}
	return nil
}

func decodeCommitteeProofs(encoded []EncodedEpochProof) ([]*record.EpochProof, error) {
	proofs := make([]*record.EpochProof, len(encoded))
	for index := range encoded {
		proofs[index] = new(record.EpochProof)
		if err := codec.Decode(encoded[index], proofs[index]); err != nil {
			return nil, fmt.Errorf("epoch proof %d: %w", index+1, err)
		}
	}
	return proofs, nil
}
