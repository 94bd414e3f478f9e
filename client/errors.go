package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// Errors to test for with errors.Is.
var (
	// ErrInvalidJob reports a Job that no seat could run. It used no sequence.
	ErrInvalidJob = errors.New("invalid job")
	// ErrUnauthorized reports an identity that is not enrolled, is revoked, or lacks the right.
	ErrUnauthorized = errors.New("not authorized")
	// ErrNotFound reports a job that five seats do not have. It had no ack when the read began.
	ErrNotFound = errors.New("job not found")
	// ErrArchived reports a used job ID whose records five seats have moved to their archives.
	ErrArchived = errors.New("job is archived")
	// ErrInconclusive reports a read that got neither a proof nor the same answer from five seats. It is
	// wrapped in a *RefusedError or an *IncompleteError, and a later read may succeed. A job that ends with it may or
	// may not have run. With ErrArchived too, only an archive can show which.
	ErrInconclusive = errors.New("cannot tell")
	// ErrInputNotKept reports an input that none of its owner's workers has, by the word of that owner's seat.
	ErrInputNotKept = errors.New("input is not kept")
	// ErrInvalidProof reports an answer that failed verification.
	ErrInvalidProof = errors.New("invalid proof")
	// ErrUnknownOwner reports a directory whose owner is in no known epoch. Call Client.UpdateManifest, and load it again.
	ErrUnknownOwner = errors.New("unknown owner")
	// ErrClosed reports a call on, or a job of, a closed Client.
	ErrClosed = errors.New("client is closed")

	// errMayHaveRun ends a job whose archived ID holds either its request or another one.
	errMayHaveRun = fmt.Errorf("%w whether this job ran: its ID belongs to it or to another job, and that %w; check that job's input SHA-256 in an archive before a retry", ErrInconclusive, ErrArchived)
	// errOutcomeArchived ends a Resubmit whose own request has run. Its ErrInconclusive tells it from an ID that was archived before the call.
	errOutcomeArchived = fmt.Errorf("%w this job's outcome: its request is in the log, and the %w", ErrInconclusive, ErrArchived)
	// errSearchLimit ends a job whose ID another job has taken, and that may have run under a later one.
	errSearchLimit = fmt.Errorf("%w whether this job ran from a copy of its directory: the device has logged over %d jobs since it was queued; look for its input SHA-256 among them before a retry", ErrInconclusive, maxSearchedJobs)
	// errVoid ends a job whose request can no longer enter the log, and that cannot run under another ID.
	errVoid = fmt.Errorf("%w: another request took its job ID or an earlier one, and its input is lost", ErrInvalidJob)
)

// RefusedError means "not yet". If JobID is set, the request stays in the device's outbox and the
// Client keeps sending it, so wait for that job instead of submitting it again.
type RefusedError struct {
	// JobID is zero if no request was signed.
	JobID      record.JobID
	RetryAfter time.Duration
	// Reason may be a seat's own text, without control characters.
	Reason string
	// cause is the error of the context that ended the wait, or nil.
	cause error
}

// Error implements error.
func (e *RefusedError) Error() string {
	return fmt.Sprintf("refused: %s; retry after %s", e.Reason, e.RetryAfter.Round(time.Millisecond))
}

// Unwrap returns the error of the context that ended the wait, if any.
func (e *RefusedError) Unwrap() error { return e.cause }

// ConflictError reports a job ID that other content has used.
type ConflictError struct {
	JobID record.JobID
	// Original is the verified ack of that content.
	Original *record.Ack
}

// Error implements error.
func (e *ConflictError) Error() string {
	request := &e.Original.Record.Request
	return fmt.Sprintf("conflict: sequence %d of device %s is used by another job (kernel %s, parameters %q, input SHA-256 %s, reference %q)",
		e.JobID.Sequence, e.JobID.Device.Name, request.Kernel, request.Parameters, request.InputDigest, request.Reference)
}

// GapError reports a job ID beyond the device's next unused one.
type GapError struct {
	JobID record.JobID
	// Expected is the next unused sequence.
	Expected uint64
}

// Error implements error.
func (e *GapError) Error() string {
	return fmt.Sprintf("sequence %d of device %s would leave a gap: the next unused sequence is %d", e.JobID.Sequence, e.JobID.Device.Name, e.Expected)
}
