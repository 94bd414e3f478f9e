package jobtrace

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// Kind is a step of a job. It does not say which party took the step.
type Kind uint8

// The kinds, in their usual order. A step may repeat. The comments give the meaning of Event.Value, which is otherwise 0.
const (
	// Submitted is the call that gave the job to the SDK.
	Submitted Kind = iota + 1
	// RequestSent is a transmission of the signed request by the device.
	RequestSent
	// Refused is a refusal that the device has received or reported to its caller.
	Refused
	// Admitted is the acceptance of the request by the party that places it.
	Admitted
	// TaskSent has the owner of the worker that gets the task.
	TaskSent
	// TaskReceived is a worker's first knowledge of the job.
	TaskReceived
	// OfferRefused is a relay's receipt of a reply that does not accept the run, and has that worker's owner.
	OfferRefused
	// Bound is a relay's choice of the replicas, once they have accepted, and has their number.
	Bound
	// InputReceived is the verification of the input by a worker.
	InputReceived
	// SentToCarrier is a relay's transmission of the request to a seat, and has that seat's owner.
	SentToCarrier
	// Assigned is the application of the log's assignment.
	Assigned
	// Acked is the verification of the ack by the device.
	Acked
	// RunQueued is the start of the wait for a slot: the worker has the input, and the order to run.
	RunQueued
	// RunStarted is the start of a run.
	RunStarted
	// RunEnded is the end of a run that has an output.
	RunEnded
	// Declined is a worker's report that it will not run the job.
	Declined
	// Extended is the application of the log's extension, and has its record.ExtensionReason.
	Extended
	// VoteReceived is the arrival of an output or vote from a worker, and has that worker's owner.
	VoteReceived
	// VoteSubmitted is the handover of a vote for ordering, and has its owner.
	VoteSubmitted
	// Decided is the application of the log's outcome, and has its record.Status.
	Decided
	// Delivered is the transmission of the outcome's proof to the device.
	Delivered
	// TaskEnded is the end of a worker's part.
	TaskEnded
	// Certified is the verification of a certified output by the device. Bit O of the value is set for a vote of owner O.
	Certified
	// Failed is any other end at the device. It has the record.Status, or 0 without an outcome.
	Failed
)

var kindNames = [...]string{
	0: "unknown", Submitted: "submitted", RequestSent: "request_sent", Refused: "refused", Admitted: "admitted", TaskSent: "task_sent",
	TaskReceived: "task_received", InputReceived: "input_received", Assigned: "assigned", Acked: "acked", RunQueued: "run_queued",
	RunStarted: "run_started", RunEnded: "run_ended", Declined: "declined", Extended: "extended", VoteReceived: "vote_received",
	VoteSubmitted: "vote_submitted", Decided: "decided", Delivered: "delivered", TaskEnded: "task_ended", Certified: "certified", Failed: "failed",
	OfferRefused: "offer_refused", Bound: "bound", SentToCarrier: "sent_to_carrier",
}

// String returns the name under which the kind is exported. Names are stable, and numbers are not.
func (k Kind) String() string {
	if int(k) >= len(kindNames) {
		k = 0
	}
	return kindNames[k]
}

// ParseKind returns the kind with name, or 0.
func ParseKind(name string) Kind { return Kind(max(slices.Index(kindNames[:], name), 0)) }

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. The name of a later release gives 0.
func (k *Kind) UnmarshalText(name []byte) error {
	*k = ParseKind(string(name))
	return nil
}

// IsLast reports whether a party normally has nothing more to do for the job after a step of this kind.
func (k Kind) IsLast() bool {
	return k == Decided || k == Delivered || k == TaskEnded || k == Certified || k == Failed
}

// Event is one step of a job, at the wall time of the party that took it.
type Event struct {
	Kind  Kind      `json:"kind"`
	Time  time.Time `json:"time"`
	Value int       `json:"value"`
	// Request is set only for Submitted. It must not be modified.
	Request *record.Request `json:"-"`
}
