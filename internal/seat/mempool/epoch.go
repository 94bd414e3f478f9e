package mempool

import (
	"crypto/ed25519"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// QueueAmendment makes signed the next payload. It replaces an amendment that is still queued.
func (p *Mempool) QueueAmendment(signed *record.SignedAmendment) {
	p.mutex.Lock()
	p.amendment = payload.EncodeAmendment(signed)
	p.mutex.Unlock()
	p.notify()
}

// isAmendmentDue allows one amendment in flight, since many in one commit are junk. The caller holds the mutex.
func (p *Mempool) isAmendmentDue() bool { return p.amendment != nil && !p.inFlight.hasAmendment() }

// StartEpoch makes later payloads those of m's epoch, with delegations signed by key. It queues the entries again
// that were in flight when the previous epoch ended. A new key drops the votes and the delegations, since those may
// be of a worker that the retired key enrolled. The caller must then queue the remaining workers' statuses again.
func (p *Mempool) StartEpoch(m *manifest.Manifest, key ed25519.PrivateKey) {
	p.takeMutex.Lock()
	p.applyChange(func(q *queues) {
		defer p.takeMutex.Unlock() // notify may call TakePayload.
		for _, sent := range slices.Backward(p.inFlight.proposals) {
			if sent.entries != nil {
				q.prependEntries(m.ID(), sent.entries)
			}
		}
		if !key.Equal(p.key) {
			q.statuses = slices.DeleteFunc(q.statuses, func(status payload.WorkerStatus) bool { return status.Key != record.PublicKey{} })
			q.votes, q.largeVotes, p.hasLostReports, p.nextReportRequestMs = nil, [record.OwnerCount]largeVotes{}, true, 0
		}
		p.manifest, p.key, p.inFlight, p.amendment, p.built, p.encoded = m, key, inFlight{}, nil, nil, nil
		q.statuses = slices.DeleteFunc(q.statuses, p.isJunkStatus)
	})
}

// isJunkStatus reports whether status has an address outside the epoch's worker networks. The caller holds the mutex.
func (p *Mempool) isJunkStatus(status payload.WorkerStatus) bool {
	return status.State != payload.WorkerDown && p.manifest.Owners[p.owner].ValidateWorkerAddress(status.Address) != nil
}
