package audit

import (
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/ledger"
)

// ViolationKind names the rule that a ledger breaks.
type ViolationKind string

// The kinds of violation.
const (
	// CorruptData is stored bytes that fail their checksum or cannot be decoded.
	CorruptData ViolationKind = "corrupt_data"
	// InvalidEntry is a wrong signature, digest or evidence proof.
	InvalidEntry ViolationKind = "invalid_entry"
	// BrokenChain is a checkpoint that does not continue its predecessor.
	BrokenChain ViolationKind = "broken_chain"
	// DeviceOrder is a request that does not continue its device's chain.
	DeviceOrder ViolationKind = "device_order"
	// InvalidAssignment is an assignment with two replicas on one owner.
	InvalidAssignment ViolationKind = "invalid_assignment"
	// JobNotOpen is an outcome or extension of a job that was not assigned or has already ended.
	JobNotOpen ViolationKind = "job_not_open"
	// MissingOutcome is a job without an outcome 30 s of log time after its assignment.
	MissingOutcome ViolationKind = "missing_outcome"
	// InvalidOutcome is a certified outcome without three matching votes of distinct assigned owners,
	// or a failure with an output or votes.
	InvalidOutcome ViolationKind = "invalid_outcome"
)

// maxListedViolations bounds a report's memory.
const maxListedViolations = 1000

// Violation is one broken rule.
type Violation struct {
	Kind ViolationKind `json:"kind"`
	// Height is 0 for corruption at no known height.
	Height  uint64 `json:"height"`
	Message string `json:"message"`
}

// String returns the violation as one line.
func (v Violation) String() string {
	return fmt.Sprintf("height %d: %s: %s", v.Height, v.Kind, v.Message)
}

// Coverage says which heights were read and valid.
type Coverage struct {
	// Heights runs from the first valid entry to the last.
	Heights ledger.Range `json:"heights"`
	// Gaps and Pruned hold the requested heights that have no valid entry.
	Gaps   []ledger.Range `json:"gaps"`
	Pruned []ledger.Range `json:"pruned"`
	// Complete is true if the entries run from height 1 to the end of the requested heights without interruption.
	Complete bool `json:"complete"`
	// Notes says, in sentences, what was not covered.
	Notes []string `json:"notes"`
}

// Report is the result of Verify.
type Report struct {
	Coverage
	// UnsealedSegments are being written, were at a crash, or are truncated.
	UnsealedSegments []string `json:"unsealed_segments"`

	EntryCount     uint64 `json:"entry_count"`
	JobCount       uint64 `json:"job_count"`
	CertifiedCount uint64 `json:"certified_count"`
	FailedCount    uint64 `json:"failed_count"`
	// OpenJobCount counts the jobs that were within their deadline at a gap or at the last entry.
	OpenJobCount uint64 `json:"open_job_count"`
	// PartlyVerifiedCount counts the outcomes whose assignment precedes the range or a gap.
	PartlyVerifiedCount uint64 `json:"partly_verified_count"`
	EvidenceCount       uint64 `json:"evidence_count"`

	// ViolationCount is 0 for a valid ledger. Violations lists the first 1,000.
	ViolationCount uint64      `json:"violation_count"`
	Violations     []Violation `json:"violations"`
}

func (r *Report) addViolation(kind ViolationKind, height uint64, format string, arguments ...any) {
	if r.ViolationCount++; len(r.Violations) < maxListedViolations {
		r.Violations = append(r.Violations, Violation{kind, height, fmt.Sprintf(format, arguments...)})
	}
}

// setCoverage classifies absent, the requested heights without a valid entry.
func (r *Report) setCoverage(absent ledger.RangeSet, pruned []ledger.Range, isTruncated bool) {
	r.Gaps = append([]ledger.Range{}, absent.Subtract(pruned...)...)
	r.Pruned = append([]ledger.Range{}, absent.Intersect(pruned...)...)
	r.Complete = r.Heights.First == 1 && len(absent) == 0 && !isTruncated
	r.Notes = []string{}
	addNote := func(applies bool, format string, arguments ...any) {
		if applies {
			r.Notes = append(r.Notes, fmt.Sprintf(format, arguments...))
		}
	}
	addNote(r.Heights.First > 1, "The entries start at height %d, so the chains that lead to it were not checked.", r.Heights.First)
	addNote(len(r.Pruned) > 0, "Heights %v were pruned; audit them in the archive.", r.Pruned)
	addNote(len(r.Gaps) > 0, "Heights %v are missing or invalid, so the chains across them were not checked.", r.Gaps)
	addNote(r.PartlyVerifiedCount > 0, "%d outcomes end jobs that were assigned before the range or a gap; their assigned owners and earlier votes were not checked.", r.PartlyVerifiedCount)
	addNote(len(r.UnsealedSegments) > 0, "Segments %v have no footer. That is normal for a seat that is running or crashed; in an archive they are truncated.", r.UnsealedSegments)
}
