package mempool

import (
	"crypto/ed25519"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// payloadOverheadBytes covers the version and the list lengths.
const payloadOverheadBytes = 32

// queues holds one FIFO queue for each kind of entry.
type queues struct {
	statuses        []payload.WorkerStatus
	votes           []payload.Vote
	declines        []payload.Decline
	inputReports    []payload.InputReport
	enrollments     []payload.Enrollment
	evidence        []record.Evidence
	submissions     []Submission
	attestations    []payload.Attestation
	approvalChanges []payload.ApprovalChange
	revocations     []payload.SignedRevocation
	// relayBatches is set only in the result of takeEntries.
	waitingBatches batchQueues
	relayBatches   []payload.RelayBatch
	// largeVotes is indexed by the owner whose workers sent them.
	largeVotes [record.OwnerCount]largeVotes

	// scratch is the buffer in which take measures entries.
	scratch []byte
}

func (q *queues) hasEntries(allowed allowance) bool {
	return allowed.voteUnits > 0 && (len(q.statuses)+len(q.votes)+len(q.declines)+len(q.inputReports) > 0 || q.hasDueLargeVotes(allowed.clockMs)) ||
		allowed.requestUnits > 0 && (len(q.evidence)+len(q.approvalChanges)+len(q.revocations)+len(q.submissions) > 0 || q.waitingBatches.hasBatches()) ||
		allowed.enrollmentUnits > 0 && len(q.enrollments) > 0
}

func (q *queues) findStatus(worker record.WorkerID) int {
	return slices.IndexFunc(q.statuses, func(status payload.WorkerStatus) bool { return status.Worker == worker })
}

// takeEntries removes the entries of one payload, subtracts their price from allowed, and returns a bound on the
// payload's size. Entries that end open jobs come before those that start new ones.
func (q *queues) takeEntries(allowed *allowance, maxBytes int) (taken queues, sizeBytes int) {
	remainingBytes := maxBytes - payloadOverheadBytes
	fits := func(entry codec.Value) bool {
		q.scratch = codec.Append(q.scratch[:0], entry)
		if len(q.scratch) > remainingBytes {
			return false
		}
		remainingBytes -= len(q.scratch)
		return true
	}
	fitsUnits := func(remainingUnits *int64) func(codec.Value) bool {
		return func(entry codec.Value) bool {
			if *remainingUnits <= 0 || !fits(entry) {
				return false
			}
			*remainingUnits -= computeMaxUnits(entry)
			return true
		}
	}
	fitsVotes, fitsRequests := fitsUnits(&allowed.voteUnits), fitsUnits(&allowed.requestUnits)
	taken.attestations = takeFront(&q.attestations, payload.MaxAttestations, fits)
	taken.statuses = takeFront(&q.statuses, payload.MaxWorkerStatuses, fitsVotes)
	taken.votes = takeFront(&q.votes, payload.MaxVotes, fitsVotes)
	taken.declines = takeFront(&q.declines, payload.MaxDeclines, fitsVotes)
	taken.inputReports = takeFront(&q.inputReports, payload.MaxInputReports, fitsVotes)
	taken.revocations = takeFront(&q.revocations, payload.MaxRevocations, fitsRequests)
	enrollmentUnits := allowed.enrollmentUnits
	taken.enrollments = takeFront(&q.enrollments, payload.MaxEnrollments, fitsUnits(&allowed.enrollmentUnits))
	allowed.requestUnits -= enrollmentUnits - allowed.enrollmentUnits
	taken.evidence = takeFront(&q.evidence, payload.MaxEvidence, fitsRequests)
	taken.approvalChanges = takeFront(&q.approvalChanges, payload.MaxApprovalChanges, fitsRequests)
	taken.submissions = takeFront(&q.submissions, payload.MaxSubmissions, fitsRequests)
	taken.relayBatches = q.waitingBatches.takeBatches(fitsRequests)
	taken.votes = q.takeLargeVotes(taken.votes, allowed, fitsVotes)
	allowed.voteUnits -= budget.SignatureUnits
	allowed.requestUnits -= budget.SignatureUnits
	return taken, maxBytes - remainingBytes
}

// takeFront removes at most maxCount entries from the front of queue, up to the first that does not fit.
func takeFront[T any, P interface {
	*T
	codec.Value
}](queue *[]T, maxCount int, fits func(codec.Value) bool) []T {
	count := 0
	for count < min(len(*queue), maxCount) && fits(P(&(*queue)[count])) {
		count++
	}
	taken := (*queue)[:count:count]
	if *queue = (*queue)[count:]; len(*queue) == 0 {
		*queue = nil
	}
	return taken
}

// buildPayload signs the delegations, and returns the payload with the digest of each submission.
func (q *queues) buildPayload(id record.ConsortiumID, key ed25519.PrivateKey) (*payload.Payload, []record.Digest) {
	entries := &payload.Payload{
		Enrollments: q.enrollments, WorkerStatuses: q.statuses, Declines: q.declines, InputReports: q.inputReports, Evidence: q.evidence,
		Votes: q.votes, RelayBatches: q.relayBatches, Attestations: q.attestations, ApprovalChanges: q.approvalChanges,
		Revocations: q.revocations, Submissions: make([]payload.Submission, len(q.submissions)),
	}
	for index := range q.statuses {
		if status := &q.statuses[index]; status.Key != (record.PublicKey{}) {
			status.Delegation = id.Sign(key, &record.Delegation{Worker: status.Worker, Key: status.Key})
		}
	}
	requestDigests := make([]record.Digest, len(q.submissions))
	for index := range q.submissions {
		entries.Submissions[index], requestDigests[index] = q.submissions[index].Submission, q.submissions[index].RequestDigest
	}
	for _, batch := range q.relayBatches {
		for index := range batch.Submissions {
			requestDigests = append(requestDigests, id.Hash(&batch.Submissions[index].Request))
		}
	}
	return entries, requestDigests
}

// prependEntries puts deferred entries back. A worker status gives way to a newer one.
func (q *queues) prependEntries(id record.ConsortiumID, entries *payload.Payload) {
	for _, status := range entries.WorkerStatuses {
		if q.findStatus(status.Worker) < 0 {
			q.statuses = append(q.statuses, status)
		}
	}
	q.votes = slices.Concat(entries.Votes, q.votes)
	submissions := make([]Submission, len(entries.Submissions))
	for index := range entries.Submissions {
		submissions[index] = Submission{entries.Submissions[index], id.Hash(&entries.Submissions[index].Request)}
	}
	q.submissions = append(submissions, q.submissions...)
	q.waitingBatches.prependBatches(entries.RelayBatches)
	q.declines = slices.Concat(entries.Declines, q.declines)
	q.inputReports = slices.Concat(entries.InputReports, q.inputReports)
	q.enrollments = slices.Concat(entries.Enrollments, q.enrollments)
	q.evidence = slices.Concat(entries.Evidence, q.evidence)
	q.approvalChanges = slices.Concat(entries.ApprovalChanges, q.approvalChanges)
}
