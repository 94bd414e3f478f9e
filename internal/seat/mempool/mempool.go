// Package mempool queues a seat's entries for its next blocks.
//
// Entries of one kind leave in the order in which they came, and relays' batches in that order for each owner. Nothing here is durable: devices and
// workers send again whatever the log does not show.
//
// A payload holds only entries that this process has verified, that are no junk in its epoch, and that the
// seat's budget covers.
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

	// takeMutex excludes StartEpoch while entries are neither queued nor in flight. It is taken before mutex.
	takeMutex sync.Mutex

	mutex   sync.Mutex
	queues  queues           // guarded by mutex
	budget  scheduler.Budget // guarded by mutex
	built   *payload.Parsed  // the last payload; guarded by mutex
	encoded []byte           // the bytes of built; guarded by mutex
	// manifest and key are those of the current epoch. They are guarded by mutex, like the fields below.
	manifest *manifest.Manifest
	key      ed25519.PrivateKey
	inFlight inFlight
	// amendment is the payload of a queued amendment, or nil.
	amendment []byte
	// hasLostReports is true from the loss of a worker's report until ApplyCommit asks for it again.
	hasLostReports bool
	// clockMs is the log time of the last commit.
	clockMs, nextEnrollmentMs, nextReportRequestMs uint64
}

// New returns the mempool of owner's seat, which signs delegations with key. It calls notify,
// without a lock, when TakePayload has something new to return.
func New(m *manifest.Manifest, owner record.Owner, key ed25519.PrivateKey, notify func()) *Mempool {
	return &Mempool{manifest: m, owner: owner, key: key, notify: notify}
}

// applyChange runs change under the lock, and notifies if that made a payload available.
func (p *Mempool) applyChange(change func(*queues)) {
	p.mutex.Lock()
	wasAvailable := p.hasPayload()
	change(&p.queues)
	available := p.hasPayload()
	p.mutex.Unlock()
	if available && !wasAvailable {
		p.notify()
	}
}

// hasPayload reports whether TakePayload has something for a log without a backlog. The caller holds the mutex.
func (p *Mempool) hasPayload() bool {
	return p.isAmendmentDue() || p.queues.hasEntries(p.computeAllowance())
}

func appendBounded[T any](queue, entries []T, limit int) []T {
	return append(queue, entries[:min(len(entries), max(0, limit-len(queue)))]...)
}

// QueueReports copies what workers reported. It retains the votes' outputs, and their signatures must be valid.
func (p *Mempool) QueueReports(votes []payload.Vote, declines []payload.Decline, inputReports []payload.InputReport) {
	p.applyChange(func(q *queues) {
		p.hasLostReports = !p.queueVotes(p.owner, votes) || p.hasLostReports ||
			max(len(q.declines)+len(declines), len(q.inputReports)+len(inputReports)) > maxQueuedReports
		q.declines = appendBounded(q.declines, declines, maxQueuedReports)
		q.inputReports = appendBounded(q.inputReports, inputReports, maxQueuedReports)
	})
}

// QueueWorkerStatus replaces any queued status of the same worker. It drops a status whose address the epoch does not allow.
// The payload adds the delegation to the status's key.
func (p *Mempool) QueueWorkerStatus(status payload.WorkerStatus) {
	p.applyChange(func(q *queues) {
		if p.isJunkStatus(status) {
			return
		}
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

// QueueRelayed copies what a relay has sent, whose signatures must be valid. The votes enter no earlier block than the batches,
// unless the log takes no requests. It drops what exceeds the queues' limits, and the votes of a rival relayOwner that would spend
// ownVoteReserveUnits. The relay then turns to other seats.
func (p *Mempool) QueueRelayed(relayOwner record.Owner, batches []payload.RelayBatch, votes []payload.Vote) {
	p.applyChange(func(q *queues) {
		q.waitingBatches.appendBatches(batches)
		if relayOwner == p.owner || p.computeAllowance().voteUnits-int64(len(q.votes)+len(votes))*maxVoteUnits >= ownVoteReserveUnits {
			p.queueVotes(relayOwner, votes)
		}
	})
}

// QueueEnrollments copies enrollments of the seat's own principals. The caller bounds their number.
func (p *Mempool) QueueEnrollments(enrollments []payload.Enrollment) {
	p.applyChange(func(q *queues) { q.enrollments = append(q.enrollments, enrollments...) })
}

// QueueApprovalChange replaces a change that is still queued.
func (p *Mempool) QueueApprovalChange(change payload.ApprovalChange) {
	p.applyChange(func(q *queues) { q.approvalChanges = []payload.ApprovalChange{change} })
}

// QueueRevocation replaces a revocation of the same owner that is still queued. A lost one is not queued again.
func (p *Mempool) QueueRevocation(signed payload.SignedRevocation) {
	p.applyChange(func(q *queues) {
		isReplaced := func(queued payload.SignedRevocation) bool { return queued.Revocation.Owner == signed.Revocation.Owner }
		q.revocations = append(slices.DeleteFunc(q.revocations, isReplaced), signed)
	})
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

// TakePayload removes entries of at most maxBytes, and returns their encoding. While the log is
// backlogged it takes no new requests. One goroutine at a time may call it.
func (p *Mempool) TakePayload(maxBytes int, backlogged bool) []byte {
	p.takeMutex.Lock()
	sent, built := p.buildProposal(maxBytes, backlogged)
	remaining := sent.encoded != nil && p.trackProposal(sent, built)
	p.takeMutex.Unlock()
	if remaining {
		p.notify()
	}
	return sent.encoded
}

// buildProposal signs and encodes without the mutex.
func (p *Mempool) buildProposal(maxBytes int, backlogged bool) (sent proposal, built *payload.Parsed) {
	p.mutex.Lock()
	m, key, allowed := p.manifest, p.key, p.computeAllowance()
	if backlogged {
		allowed.requestUnits, allowed.enrollmentUnits = 0, 0
	}
	if p.isAmendmentDue() && len(p.amendment) <= maxBytes {
		sent.encoded, p.amendment = p.amendment, nil
	}
	if sent.encoded != nil || !p.queues.hasEntries(allowed) {
		p.mutex.Unlock()
		return sent, nil
	}
	left := allowed
	taken, sizeBytes := p.queues.takeEntries(&left, maxBytes)
	if len(taken.enrollments) > 0 {
		p.nextEnrollmentMs = p.clockMs + enrollmentIntervalMs
	}
	p.mutex.Unlock()

	entries, requestDigests := taken.buildPayload(m.ID(), key)
	return proposal{
		encoded: entries.Append(make([]byte, 0, sizeBytes)), entries: entries,
		voteUnits: allowed.voteUnits - left.voteUnits, requestUnits: allowed.requestUnits - left.requestUnits,
	}, payload.NewVerified(m, p.owner, entries, requestDigests)
}

// trackProposal reports whether a further payload is available.
func (p *Mempool) trackProposal(sent proposal, built *payload.Parsed) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.built, p.encoded = built, sent.encoded
	sent.deadlineMs = p.clockMs + deliveryTimeoutMs
	p.inFlight.addProposal(sent)
	return p.hasPayload()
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
