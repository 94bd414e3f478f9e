// Package mempool queues a seat's entries for its next blocks.
//
// Entries of one kind leave in the order in which they came. Nothing here is durable: devices and
// workers send again whatever the log does not show.
package mempool

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxQueuedReports bounds each of votes, declines and holds. It is above the number of runs that
	// admission lets be open, so only a faulty worker can reach it.
	maxQueuedReports = 1 << 18
	// maxQueuedSubmissions is about a second of the log's highest rate.
	maxQueuedSubmissions = 1 << 16
)

// Submission is a request whose signature the seat has verified.
type Submission struct {
	payload.Submission
	RequestDigest record.Digest
}

// Mempool is safe for concurrent use.
type Mempool struct {
	owner  record.Owner
	notify func()

	mutex   sync.Mutex
	queues  queues           // guarded by mutex
	budget  scheduler.Budget // guarded by mutex
	built   *payload.Parsed  // the last payload; guarded by mutex
	encoded []byte           // the bytes of built; guarded by mutex
	// manifest and key are those of the current epoch. They are guarded by mutex, like the fields below.
	manifest *manifest.Manifest
	key      ed25519.PrivateKey
	// undelivered holds the payloads in flight, oldest first.
	undelivered [][]byte
	// amendment is the payload of a queued amendment, or nil.
	amendment []byte
	// mayHoldForgeries is true once the log has deferred votes or enrollments under key. Whoever else has
	// that key may have proposed them.
	mayHoldForgeries bool
}

// New returns the mempool of owner's seat, which signs vote batches with key. It calls notify,
// without a lock, when TakePayload has something new to return.
func New(m *manifest.Manifest, owner record.Owner, key ed25519.PrivateKey, notify func()) *Mempool {
	return &Mempool{manifest: m, owner: owner, key: key, notify: notify, budget: scheduler.Budget{Requests: true, Votes: true}}
}

// applyChange runs change under the lock, and notifies if that made a payload available.
func (p *Mempool) applyChange(change func(*queues)) {
	p.mutex.Lock()
	wasAvailable := p.queues.hasEntries(p.budget)
	change(&p.queues)
	available := p.queues.hasEntries(p.budget)
	p.mutex.Unlock()
	if available && !wasAvailable {
		p.notify()
	}
}

func appendBounded[T any](queue, entries []T, limit int) []T {
	return append(queue, entries[:min(len(entries), max(0, limit-len(queue)))]...)
}

// QueueReports copies what the seat's workers reported. It retains the votes' outputs.
func (p *Mempool) QueueReports(votes []record.Vote, declines []payload.Decline, inputReports []payload.InputReport) {
	p.applyChange(func(q *queues) {
		q.votes = appendBounded(q.votes, votes, maxQueuedReports)
		q.declines = appendBounded(q.declines, declines, maxQueuedReports)
		q.inputReports = appendBounded(q.inputReports, inputReports, maxQueuedReports)
	})
}

// QueueWorkerStatus replaces any queued status of the same worker.
func (p *Mempool) QueueWorkerStatus(status payload.WorkerStatus) {
	p.applyChange(func(q *queues) {
		if index := q.findStatus(status.Worker); index >= 0 {
			q.statuses[index] = status
		} else {
			q.statuses = append(q.statuses, status)
		}
	})
}

// QueueSubmissions copies submissions. It drops those beyond the queue's limit; intake answers them
// with a refusal when they expire.
func (p *Mempool) QueueSubmissions(submissions []Submission) {
	p.applyChange(func(q *queues) { q.submissions = appendBounded(q.submissions, submissions, maxQueuedSubmissions) })
}

// QueueEnrollments copies enrollments of the seat's own principals. The caller bounds their number.
func (p *Mempool) QueueEnrollments(enrollments []payload.Enrollment) {
	p.applyChange(func(q *queues) { q.enrollments = append(q.enrollments, enrollments...) })
}

// QueueEvidence adds evidence, unless some of its kind against the same owner is queued.
func (p *Mempool) QueueEvidence(evidence *record.Evidence) {
	p.applyChange(func(q *queues) {
		if !slices.ContainsFunc(q.evidence, func(queued record.Evidence) bool {
			return queued.Kind == evidence.Kind && queued.Accused == evidence.Accused
		}) {
			q.evidence = append(q.evidence, *evidence)
		}
	})
}

// QueueAttestation adds attestation to the next block that has entries. It keeps only the newest ones.
func (p *Mempool) QueueAttestation(attestation payload.Attestation) {
	p.applyChange(func(q *queues) {
		q.attestations = append(q.attestations[max(len(q.attestations)+1-payload.MaxAttestations, 0):], attestation)
	})
}

// ApplyResult takes the seat's budget after a commit of m's epoch, and queues the seat's deferred entries again,
// ahead of newer ones.
func (p *Mempool) ApplyResult(m *manifest.Manifest, result *scheduler.Result, budget scheduler.Budget) {
	p.applyChange(func(q *queues) {
		p.budget = budget
		for _, deferral := range slices.Backward(result.Deferrals) {
			if deferral.Author != p.owner {
				continue
			}
			entries := *deferral.Entries
			if !p.hasSameKey(m) {
				entries.Votes, entries.Enrollments = nil, nil
			}
			p.mayHoldForgeries = p.mayHoldForgeries || entries.Votes != nil || len(entries.Enrollments) > 0
			q.prependEntries(p.manifest.ID(), &entries)
		}
	})
}

// TakePayload removes entries of at most maxBytes, and returns their encoding. While the log is
// backlogged it takes no new requests. One goroutine at a time may call it.
func (p *Mempool) TakePayload(maxBytes int, backlogged bool) []byte {
	p.mutex.Lock()
	if amendment := p.amendment; amendment != nil && len(amendment) <= maxBytes {
		p.amendment = nil
		p.mutex.Unlock()
		p.notify()
		return amendment
	}
	m, key := p.manifest, p.key
	allowed := scheduler.Budget{Votes: p.budget.Votes, Requests: p.budget.Requests && !backlogged}
	if !p.queues.hasEntries(allowed) {
		p.mutex.Unlock()
		return nil
	}
	taken, sizeBytes := p.queues.takeEntries(allowed, maxBytes)
	remaining := p.queues.hasEntries(p.budget)
	p.mutex.Unlock()

	entries, requestDigests := taken.buildPayload(m, p.owner, key)
	encoded := entries.Append(make([]byte, 0, sizeBytes))

	p.mutex.Lock()
	p.built, p.encoded = payload.NewVerified(m, p.owner, entries, requestDigests), encoded
	p.undelivered = append(p.undelivered[max(len(p.undelivered)+1-maxUndeliveredPayloads, 0):], encoded)
	p.mutex.Unlock()
	if remaining {
		p.notify()
	}
	return encoded
}

// FindOwnPayload returns the verified form of encoded if the last TakePayload returned those bytes,
// which saves decoding them and checking their signatures again. Otherwise it returns nil.
func (p *Mempool) FindOwnPayload(encoded []byte) *payload.Parsed {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !bytes.Equal(encoded, p.encoded) {
		return nil
	}
	return p.built
}
