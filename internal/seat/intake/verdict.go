package intake

import "time"

// Code is the kind of a Verdict.
type Code uint8

// The verdict codes.
const (
	// Pending means that a request with this job ID is on its way into the log.
	Pending Code = iota + 1
	// Logged means that the sequence is used, by this request or another, at or below Height.
	Logged
	// Refused means "not yet": the device should send the request again after RetryAfter.
	Refused
	// Gap means that earlier requests are missing. Sequence is the one expected next.
	Gap
	// WrongPrevious means that the previous digest is not that of the request at Sequence.
	WrongPrevious
	// Unauthorized means that the device is not enrolled, or that the signature is invalid.
	Unauthorized
)

// Verdict is a seat's unproven answer to a request.
type Verdict struct {
	Code       Code
	RetryAfter time.Duration
	// Reason explains Refused and Unauthorized to a person.
	Reason   string
	Sequence uint64
	// Height is the log height that the seat had applied. It may not be final yet.
	Height uint64
	// IsNew marks the Pending verdict that admitted the request, as opposed to one on a copy of it.
	IsNew bool
	// IsReadmitted qualifies IsNew: the seat has admitted this sequence before, so other seats may know the signature.
	IsReadmitted bool
	// IsOpen marks the Logged verdict on a request whose job has no outcome yet.
	IsOpen bool
}
