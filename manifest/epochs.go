package manifest

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/record"
)

// history holds the proven epochs of one consortium. It only grows.
type history struct {
	appendMutex sync.Mutex
	// manifests is indexed by epoch. It is replaced under appendMutex.
	manifests atomic.Pointer[[]*Manifest]
}

func newHistory(founding *Manifest) *history {
	h := new(history)
	h.manifests.Store(&[]*Manifest{founding})
	return h
}

// Fork returns a copy of m with its own copy of the known epochs. An epoch that is added to one is not added to the other.
func (m *Manifest) Fork() *Manifest {
	forked, manifests := new(history), slices.Clone(m.ListEpochs())
	for index, original := range manifests {
		manifests[index] = new(*original)
		manifests[index].history = forked
	}
	manifests[len(manifests)-1].superseded = make(chan struct{})
	forked.manifests.Store(&manifests)
	return manifests[m.Epoch]
}

// ListEpochs returns the manifests of all known epochs, from the founding one. The caller must not modify the list.
func (m *Manifest) ListEpochs() []*Manifest { return *m.history.manifests.Load() }

// GetLatest returns the manifest of the newest known epoch.
func (m *Manifest) GetLatest() *Manifest {
	manifests := m.ListEpochs()
	return manifests[len(manifests)-1]
}

// FindEpoch returns the manifest of epoch, or nil if no proof of it is known.
func (m *Manifest) FindEpoch(epoch uint32) *Manifest {
	if manifests := m.ListEpochs(); uint64(epoch) < uint64(len(manifests)) {
		return manifests[epoch]
	}
	return nil
}

// FindLastKernel is FindKernel that also finds a kernel that an amendment has retired.
func (m *Manifest) FindLastKernel(name string, version uint16) *Kernel {
	if kernel := m.FindKernel(name, version); kernel != nil {
		return kernel
	}
	return m.FindLastPinnedKernel(name, version)
}

// FindLastPinnedKernel is Definition.FindKernel in the newest epoch, up to m's, that has the kernel.
func (m *Manifest) FindLastPinnedKernel(name string, version uint16) *Kernel {
	kernel := m.Definition.FindKernel(name, version)
	for epoch := m.Epoch; kernel == nil && epoch > 0; epoch-- {
		kernel = m.FindEpoch(epoch-1).Definition.FindKernel(name, version)
	}
	return kernel
}

// Superseded returns a channel that is closed once the epoch after m's is known.
func (m *Manifest) Superseded() <-chan struct{} { return m.superseded }

// GetProof returns the proof of m's epoch. It is nil for epoch 0, and for a result of Amend.
func (m *Manifest) GetProof() *record.EpochProof { return m.proof }

// GetDigest returns the digest of the epoch's amendment, or the consortium ID in epoch 0.
func (m *Manifest) GetDigest() record.Digest { return m.digest }

// FindOwnerInAnyEpoch is FindOwner for present and former owners. A name only ever has one seat.
func (m *Manifest) FindOwnerInAnyEpoch(name string) (owner record.Owner, err error) {
	for _, known := range m.ListEpochs() {
		if owner, err = known.FindOwner(name); err == nil {
			break
		}
	}
	return owner, err
}

// ParseJobIDInAnyEpoch is ParseJobID for the jobs of present and former owners.
func (m *Manifest) ParseJobIDInAnyEpoch(text string) (record.JobID, error) {
	return parseJobID(text, m.FindOwnerInAnyEpoch)
}

// GetBaseHeight returns the last height of the previous epoch, or 0.
func (m *Manifest) GetBaseHeight() uint64 {
	if m.proof == nil {
		return 0
	}
	return m.proof.Checkpoint.Checkpoint.Height
}

// GetJoinEpoch returns the epoch since which the owner of seat in m has held it.
func (m *Manifest) GetJoinEpoch(seat record.Owner) uint32 {
	epoch := m.Epoch
	for epoch > 0 && m.FindEpoch(epoch - 1).Owners[seat].Name == m.Owners[seat].Name {
		epoch--
	}
	return epoch
}

// AppendEpoch makes the epoch of proof known to m and to every manifest that was derived from the same
// call of New. It retains proof. Call it through certificate.Verifier.AddEpochProof, which supplies verifyRecord.
func (m *Manifest) AppendEpoch(proof *record.EpochProof, verifyRecord func(record.Record, *record.Inclusion) error) error {
	if err := verifyRecord(proof.Record, &proof.Inclusion); err != nil {
		return err
	}
	previous := m.FindEpoch(proof.Checkpoint.Checkpoint.Epoch)
	next, err := previous.Amend(proof.Record)
	if err != nil {
		return err
	}
	next.proof = proof
	m.history.appendMutex.Lock()
	defer m.history.appendMutex.Unlock()
	if known := m.FindEpoch(next.Epoch); known == nil {
		m.history.manifests.Store(new(append(slices.Clip(m.ListEpochs()), next)))
		close(previous.superseded)
	} else if known.digest != next.digest || known.proof.Checkpoint.Checkpoint != proof.Checkpoint.Checkpoint {
		return fmt.Errorf("epoch %d already has another proof, so seat keys of epoch %d have forged one; take epochs.json from a seat that you trust", next.Epoch, previous.Epoch)
	}
	return nil
}
