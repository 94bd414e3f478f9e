package record

import (
	"math"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// Status is the kind of a job's outcome.
type Status uint8

// The statuses. All but StatusCertified are explicit failures.
const (
	StatusCertified Status = iota + 1
	StatusInvalidRequest
	StatusInputUnavailable
	StatusNoAgreement
	StatusDeadlineExceeded
	// Only the job of a user's kernel ends with a status below, so verifiers that predate them can read all other outcomes.
	StatusKernelUnavailable
	StatusKernelCrashed
	StatusKernelTimeout
	StatusKernelMemoryExceeded
	StatusKernelOutputInvalid

	// LastStatus is the highest status.
	LastStatus = StatusKernelOutputInvalid
)

var statusNames = []string{
	"certified", "invalid_request", "input_unavailable", "no_agreement", "deadline_exceeded",
	"kernel_unavailable", "kernel_crashed", "kernel_timeout", "kernel_memory_exceeded", "kernel_output_invalid",
}

// String returns the status's name.
func (s Status) String() string { return formatEnum(s, statusNames) }

// MarshalText implements encoding.TextMarshaler.
func (s Status) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Status) UnmarshalText(text []byte) error { return parseEnum(s, text, statusNames) }

// VoteReference locates a counted vote: the entry at Height holds it, in version 1 within a VoteBatch.
type VoteReference struct {
	Worker WorkerID
	Height uint64
}

// Code lists the fields.
func (v *VoteReference) Code(c *codec.Codec) {
	v.Worker.Code(c)
	c.SafeInteger("vote height", &v.Height)
}

// Committee names the owners whose signatures prove an outcome.
type Committee struct {
	// Epoch is the last one, up to the outcome's, that changed an owner or a key.
	Epoch uint32 `json:"epoch"`
	// OwnerCount, Quorum and VoteQuorum are the values of those constants in that epoch.
	OwnerCount uint8 `json:"owner_count"`
	Quorum     uint8 `json:"quorum"`
	VoteQuorum uint8 `json:"vote_quorum"`
}

// Code lists the fields.
func (m *Committee) Code(c *codec.Codec) {
	c.Uint32(&m.Epoch)
	codec.Enum(c, "owner count", &m.OwnerCount, 1, math.MaxUint8)
	c.Uint8(&m.Quorum)
	c.Uint8(&m.VoteQuorum)
}

// Outcome ends a job. The log holds exactly one for each assignment.
type Outcome struct {
	JobID         JobID
	RequestDigest Digest
	Status        Status
	// Output and Votes are empty unless Status is StatusCertified.
	Output []byte
	Votes  []VoteReference
	// Committee is zero exactly in version 1, whose votes the seats signed.
	Committee Committee
}

// HasWorkerVotes reports whether the outcome has version 2.
func (o *Outcome) HasWorkerVotes() bool { return o.Committee != Committee{} }

// Tag implements Layout.
func (*Outcome) Tag() Tag { return TagOutcome }

// Code lists the body.
func (o *Outcome) Code(c *codec.Codec) {
	o.codeWithSubject(c, func() {
		o.JobID.Code(c)
		o.RequestDigest.Code(c)
	})
}

// CodeWithoutSubject lists the body without the job ID and the request digest.
func (o *Outcome) CodeWithoutSubject(c *codec.Codec) { o.codeWithSubject(c, func() {}) }

func (o *Outcome) codeWithSubject(c *codec.Codec, codeSubject func()) {
	isVersion2, maxOutputBytes := o.HasWorkerVotes(), MaxOutputBytes
	if c.Marker(version2Marker, &isVersion2); isVersion2 {
		o.Committee.Code(c)
		maxOutputBytes = MaxLoggedOutputBytes
	}
	codeSubject()
	codec.Enum(c, "status", &o.Status, StatusCertified, LastStatus)
	c.Bytes("output", &o.Output, maxOutputBytes)
	codec.List(c, "vote references", &o.Votes, VoteQuorum, (*VoteReference).Code)
}

// Certificate proves a job's outcome. For a failure it has no votes.
type Certificate struct {
	Request Request
	Outcome Proven[*Outcome]
	// Votes are in the order of the outcome's vote references.
	Votes []SignedVote
	// Endorsements is empty unless the certificate is direct, which only those of rules version 50 can be. docs/formats.md says what such a one proves.
	Endorsements []Endorsement
	// CommitteeProofs are the proofs of the epochs that changed the committee. It is nil unless they came from a file,
	// whose reader lacked the outcome's epoch.
	CommitteeProofs []*EpochProof
	// JobKey opens a sealed job. It is nil if the job is not sealed, or the certificate's holder may not read it.
	JobKey *JobKey
}

// GetEpoch returns the epoch of the outcome, whose manifest names the certificate's owners.
func (c *Certificate) GetEpoch() uint32 { return c.Outcome.Checkpoint.Checkpoint.Epoch }
