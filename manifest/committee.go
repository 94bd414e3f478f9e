package manifest

import (
	"fmt"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// GetCommittee returns what the outcomes of m's epoch state about their signers.
func (m *Manifest) GetCommittee() record.Committee {
	return record.Committee{Epoch: m.committeeEpoch, OwnerCount: record.OwnerCount, Quorum: record.Quorum, VoteQuorum: record.VoteQuorum}
}

// ListProofs returns the proofs of the epochs from 1 to m's.
func (m *Manifest) ListProofs() (proofs []*record.EpochProof) {
	for _, amended := range m.ListEpochs()[1 : m.Epoch+1] {
		proofs = append(proofs, amended.proof)
	}
	return proofs
}

// ListCommitteeProofs returns the proofs of the epochs up to m's that changed an owner or a key, oldest first.
func (m *Manifest) ListCommitteeProofs() (proofs []*record.EpochProof) {
	for epoch := m.committeeEpoch; epoch > 0; epoch = m.FindEpoch(epoch - 1).committeeEpoch {
		proofs = append(proofs, m.FindEpoch(epoch).proof)
	}
	slices.Reverse(proofs)
	return proofs
}

// SkipToEpoch returns the manifest of epoch in a Fork of m. It assumes that the unknown epochs up to that one change no
// owner and no key, and that the last has the amendment digest. Their manifests are right only in the owners' names and keys.
func (m *Manifest) SkipToEpoch(epoch uint32, digest record.Digest) (*Manifest, error) {
	if epoch > record.MaxEpoch {
		return nil, fmt.Errorf("epoch is %d, above the limit of %d", epoch, record.MaxEpoch)
	}
	forked := m.Fork()
	manifests := forked.ListEpochs()
	for last := forked.GetLatest(); last.Epoch < epoch; manifests = append(manifests, last) {
		last = new(*last)
		last.Epoch, last.digest, last.superseded = last.Epoch+1, digest, make(chan struct{})
	}
	forked.history.manifests.Store(&manifests)
	return manifests[epoch], nil
}
