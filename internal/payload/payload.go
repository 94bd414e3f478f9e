// Package payload defines the entries of a block, which consensus orders and the scheduler applies.
//
// An empty byte string is the empty payload. Any other has this layout:
//
//	+---------+-------------+----------+-------+----------+---------------+-------------+---------------+----------+-----------+-------------+--------------+
//	| version | enrollments | statuses | votes | declines | input reports | submissions | relay batches | evidence | approvals | revocations | attestations |
//	+---------+-------------+----------+-------+----------+---------------+-------------+---------------+----------+-----------+-------------+--------------+
//
// Every check in this package depends on the payload, its author and the manifest alone, never on
// the log's state, so it may run on any goroutine ahead of the commit.
package payload

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// version is the first byte of a payload.
const version = 9

// Limits on the entries of one payload.
const (
	MaxEnrollments    = 4096
	MaxWorkerStatuses = 1024
	MaxVotes          = 8192
	MaxDeclines       = 16384
	MaxInputReports   = 16384
	MaxSubmissions    = 2048
	MaxEvidence       = 4
	MaxAttestations   = 32
)

// Enrollment is a compare-and-set of a principal's key. A payload can be delivered late or twice,
// and must not then undo a later enrollment or revocation.
type Enrollment struct {
	record.Enrollment
	// Revision must equal the number of enrollments that the scheduler has accepted for the principal.
	Revision uint32
}

// Code lists the fields.
func (e *Enrollment) Code(c *codec.Codec) {
	e.Enrollment.Code(c)
	c.Uint32(&e.Revision)
}

// Submission is a device's request, as its entry seat orders it.
type Submission struct {
	record.SignedRequest
	// DeviceKey makes the signature check stateless. The scheduler compares it with the enrolled key.
	DeviceKey record.PublicKey
	Proposal  placement.Proposal
	// IsAhead, which only a RelayBatch encodes, is whether another relay may still be sending an earlier request of the device.
	IsAhead bool
}

// Code lists the fields.
func (s *Submission) Code(c *codec.Codec) {
	s.SignedRequest.Code(c)
	s.DeviceKey.Code(c)
	s.Proposal.Code(c)
}

// Decline says that one of the author's workers will not run a job that it was assigned.
type Decline struct {
	RequestDigest record.Digest
	Worker        record.WorkerID
	// KernelFault is how a user's kernel failed the run, or 0.
	KernelFault record.Status
}

// Code lists the fields.
func (d *Decline) Code(c *codec.Codec) {
	d.codeVersion1(c)
	CodeKernelFault(c, &d.KernelFault)
}

func (d *Decline) codeVersion1(c *codec.Codec) {
	d.RequestDigest.Code(c)
	d.Worker.Code(c)
}

// InputState says why a worker has no output for a job.
type InputState uint8

// The input states.
const (
	// InputPending means that the worker waits for the input.
	InputPending InputState = iota
	// InputPresent means that the worker has the input of a job that is close to its deadline.
	InputPresent
	// InputPresentWithoutKernel is the same, for a worker without the job's kernel version.
	InputPresentWithoutKernel
)

// Code codes the state as one byte.
func (s *InputState) Code(c *codec.Codec) {
	codec.Enum(c, "input state", s, InputPending, InputPresentWithoutKernel)
}

// InputReport is a report on the input of a job that is close to its deadline. It only selects the label of a failure.
type InputReport struct {
	RequestDigest record.Digest
	State         InputState
}

// Code lists the fields.
func (r *InputReport) Code(c *codec.Codec) {
	r.RequestDigest.Code(c)
	r.State.Code(c)
}

// WorkerState says whether a worker takes work.
type WorkerState uint8

// The worker states. A newly enrolled worker is down.
const (
	// WorkerDown takes no work, and its unfinished runs move to other workers.
	WorkerDown WorkerState = iota
	// WorkerUp takes work.
	WorkerUp
	// WorkerDraining finishes its runs and takes no new ones.
	WorkerDraining
)

// String returns "down", "up" or "draining".
func (s WorkerState) String() string {
	switch s {
	case WorkerUp:
		return "up"
	case WorkerDraining:
		return "draining"
	default:
		return "down"
	}
}

// WorkerStatus is the author's report on one of its workers. With WorkerDown, the scheduler ignores
// the other fields.
type WorkerStatus struct {
	Worker  record.WorkerID
	Address string
	Slots   uint16
	State   WorkerState
	// SlowdownPercent is the measured run time as a percentage of the cost. Any value up to 100 means no slowdown.
	SlowdownPercent uint16
	Kernels         KernelOffers
	// Key is the worker's. Delegation is the author's signature over the record.Delegation to that key.
	Key        record.PublicKey
	Delegation record.Signature
}

// Code lists the fields.
func (w *WorkerStatus) Code(c *codec.Codec) {
	w.codeVersion2(c)
	w.Key.Code(c)
	w.Delegation.Code(c)
}

func (w *WorkerStatus) codeVersion2(c *codec.Codec) {
	w.codeVersion1(c)
	c.Uint16(&w.SlowdownPercent)
	w.Kernels.Code(c)
}

func (w *WorkerStatus) codeVersion1(c *codec.Codec) {
	w.Worker.Code(c)
	c.Text("worker address", &w.Address, record.MaxAddressBytes)
	c.Uint16(&w.Slots)
	codec.Enum(c, "worker state", &w.State, WorkerDown, WorkerDraining)
}

// Payload holds the entries of one block.
type Payload struct {
	// Enrollments are of the author's own principals.
	Enrollments    []Enrollment
	WorkerStatuses []WorkerStatus
	// Votes are of any owner's workers.
	Votes        []Vote
	Declines     []Decline
	InputReports []InputReport
	Submissions  []Submission
	RelayBatches []RelayBatch
	Evidence     []record.Evidence
	// ApprovalChanges are the author's own.
	ApprovalChanges []ApprovalChange
	// Revocations are any owner's.
	Revocations []SignedRevocation
	// Attestations are no entries: the scheduler ignores them, and they alone make no payload.
	Attestations []Attestation
}

// Code lists the fields.
func (p *Payload) Code(c *codec.Codec) {
	codec.Enum(c, "payload version", new(uint8(version)), version, version)
	codec.List(c, "enrollments", &p.Enrollments, MaxEnrollments, (*Enrollment).Code)
	codec.List(c, "worker statuses", &p.WorkerStatuses, MaxWorkerStatuses, (*WorkerStatus).Code)
	CodeVotes(c, &p.Votes)
	codec.List(c, "declines", &p.Declines, MaxDeclines, (*Decline).Code)
	codec.List(c, "input reports", &p.InputReports, MaxInputReports, (*InputReport).Code)
	codec.List(c, "submissions", &p.Submissions, MaxSubmissions, (*Submission).Code)
	codec.List(c, "relay batches", &p.RelayBatches, MaxRelayBatches, (*RelayBatch).Code)
	codec.List(c, "evidence", &p.Evidence, MaxEvidence, (*record.Evidence).Code)
	codec.List(c, "approval changes", &p.ApprovalChanges, MaxApprovalChanges, (*ApprovalChange).Code)
	codec.List(c, "revocations", &p.Revocations, MaxRevocations, (*SignedRevocation).Code)
	codec.List(c, "attestations", &p.Attestations, MaxAttestations, (*Attestation).Code)
}

// IterateSubmissions is an iter.Seq over the author's own submissions, and then those of the relay batches.
func (p *Payload) IterateSubmissions(yield func(*Submission) bool) {
	for index := range p.Submissions {
		if !yield(&p.Submissions[index]) {
			return
		}
	}
	for _, batch := range p.RelayBatches {
		for index := range batch.Submissions {
			if !yield(&batch.Submissions[index]) {
				return
			}
		}
	}
}

// CountSubmissions returns the length of IterateSubmissions.
func (p *Payload) CountSubmissions() int {
	count := len(p.Submissions)
	for index := range p.RelayBatches {
		count += len(p.RelayBatches[index].Submissions)
	}
	return count
}

// IsEmpty reports whether the payload has no entry.
func (p *Payload) IsEmpty() bool {
	return len(p.Votes)+len(p.Enrollments)+len(p.WorkerStatuses)+len(p.Declines)+len(p.InputReports)+len(p.Submissions)+len(p.RelayBatches)+len(p.Evidence)+len(p.ApprovalChanges)+len(p.Revocations) == 0
}

// Append appends the payload's encoding to buffer, which is nothing for an empty payload. It panics
// if an entry exceeds a limit of its layout.
func (p *Payload) Append(buffer []byte) []byte {
	if p.IsEmpty() {
		return buffer
	}
	return codec.Append(buffer, p)
}

// Decode is the inverse of Payload.Append. Vote outputs alias data.
func Decode(data []byte) (*Payload, error) {
	decoded := new(Payload)
	if len(data) == 0 {
		return decoded, nil
	}
	if err := codec.Decode(data, decoded); err != nil {
		return nil, err
	}
	return decoded, nil
}
