package record

import "github.com/kaldmark-port/tallyport/internal/codec"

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

// VoteReference locates a counted vote: a VoteBatch of the worker's owner at Height holds it.
type VoteReference struct {
	Worker WorkerID
	Height uint64
}

// Code lists the fields.
func (v *VoteReference) Code(c *codec.Codec) {
	v.Worker.Code(c)
	c.SafeInteger("vote height", &v.Height)
}

// Outcome ends a job. The log holds exactly one for each assignment.
type Outcome struct {
	JobID         JobID
	RequestDigest Digest
	Status        Status
	// Output and Votes are empty unless Status is StatusCertified.
	Output []byte
	Votes  []VoteReference
}

// Tag implements Layout.
func (*Outcome) Tag() Tag { return TagOutcome }

// Code lists the body.
func (o *Outcome) Code(c *codec.Codec) {
	o.JobID.Code(c)
	o.RequestDigest.Code(c)
	codec.Enum(c, "status", &o.Status, StatusCertified, LastStatus)
	c.Bytes("output", &o.Output, MaxOutputBytes)
	codec.List(c, "vote references", &o.Votes, VoteQuorum, (*VoteReference).Code)
}

// Certificate proves a job's outcome. For a failure it has no votes.
type Certificate struct {
	Request Request
	Outcome Proven[*Outcome]
	// Votes are in the order of the outcome's vote references.
	Votes []SignedVote
}

// GetEpoch returns the epoch of the outcome, whose manifest names the certificate's owners.
func (c *Certificate) GetEpoch() uint32 { return c.Outcome.Checkpoint.Checkpoint.Epoch }
