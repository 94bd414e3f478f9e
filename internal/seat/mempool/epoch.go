package mempool

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// maxUndeliveredPayloads is above the number of own blocks that a running log has in flight.
const maxUndeliveredPayloads = 64

// QueueAmendment makes signed the next payload. It replaces an amendment that is still queued.
func (p *Mempool) QueueAmendment(signed *record.SignedAmendment) {
	p.mutex.Lock()
	p.amendment = payload.EncodeAmendment(signed)
	p.mutex.Unlock()
	p.notify()
}

// MarkDelivered takes the payload of each own block that the epoch's log delivers.
func (p *Mempool) MarkDelivered(encoded []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.undelivered, func(taken []byte) bool { return bytes.Equal(taken, encoded) })
	p.undelivered = slices.Delete(p.undelivered, 0, index+1)
}

// StartEpoch makes later payloads those of m's epoch, with votes signed by key. It queues the entries again
// that were in flight when the previous epoch ended. A new key never signs the votes or enrollments that
// a block under the retired key has brought into the queues.
func (p *Mempool) StartEpoch(m *manifest.Manifest, key ed25519.PrivateKey) {
	p.applyChange(func(q *queues) {
		for _, encoded := range slices.Backward(p.undelivered) {
			if entries, err := payload.Decode(encoded); err == nil {
				q.prependEntries(m.ID(), entries)
			}
		}
		if p.mayHoldForgeries && !p.hasSameKey(m) {
			q.votes, q.enrollments, p.mayHoldForgeries = nil, nil, false
		}
		p.manifest, p.key, p.undelivered, p.amendment, p.built, p.encoded = m, key, nil, nil, nil, nil
	})
}

// hasSameKey reports whether the seat's signing key in m is the current one. The caller holds the mutex.
func (p *Mempool) hasSameKey(m *manifest.Manifest) bool {
	return m.Owners[p.owner].SeatSigningKey == p.manifest.Owners[p.owner].SeatSigningKey
}
