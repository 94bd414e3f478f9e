package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// The values of jobReport.Status.
const (
	statusCertified = "certified"
	statusFailed    = "failed"
	statusRefused   = "refused"
	statusConflict  = "conflict"
	statusPending   = "pending"
	// statusUnknown is that of an acked job for which too few seats could tell whether it has ended.
	statusUnknown = "unknown"
)

// jobReport is what the commands print about a job. All of it is verified, except a refusal.
type jobReport struct {
	JobID  string `json:"job_id"`
	Status string `json:"status"`
	// Output is null unless the status is certified.
	Output json.RawMessage `json:"output"`
	// IsSealed reports a job whose key the certificate lacks. Its output, parameters and reference are then empty.
	IsSealed bool `json:"sealed,omitempty"`
	// Owners signed the output.
	Owners []string `json:"owners"`
	// Reason explains a failure or a refusal.
	Reason       string `json:"reason,omitempty"`
	RetryAfterMs int64  `json:"retry_after_ms,omitempty"`
	// InputFile is the argument of a submit with several inputs or --output-directory.
	InputFile string `json:"input_file,omitempty"`
	// InputPath is where the device's directory keeps the input of a failed job.
	InputPath string `json:"input_path,omitempty"`

	// requestReport is nil for a refusal.
	*requestReport
	Assignment *assignmentReport `json:"assignment,omitempty"`
	// Height and Time are those of the outcome's checkpoint.
	Height uint64 `json:"height,omitempty"`
	Time   string `json:"time,omitempty"`

	certificate *record.Certificate
}

// requestReport has everything that the output depends on, and the reference.
type requestReport struct {
	Kernel        string             `json:"kernel"`
	KernelVersion uint16             `json:"kernel_version"`
	CostMs        uint32             `json:"cost_ms"`
	Parameters    string             `json:"parameters"`
	Reference     string             `json:"reference,omitempty"`
	InputSHA256   record.Digest      `json:"input_sha256"`
	NamedInputs   []namedInputReport `json:"named_inputs,omitempty"`
}

// namedInputReport converts from record.NamedInput.
type namedInputReport struct {
	Name   string        `json:"name"`
	Digest record.Digest `json:"sha256"`
	Bytes  uint32        `json:"bytes"`
}

// assignmentReport is the content of an ack, which is the same from every seat.
type assignmentReport struct {
	Height    uint64 `json:"height"`
	Time      string `json:"time"`
	EntrySeat string `json:"entry_seat"`
	// Replicas holds owner/worker index for each replica.
	Replicas []string `json:"replicas"`
}

func newRequestReport(m *manifest.Manifest, request *record.Request) *jobReport {
	var namedInputs []namedInputReport
	for _, named := range request.NamedInputs.List() {
		namedInputs = append(namedInputs, namedInputReport(named))
	}
	return &jobReport{
		JobID:  m.FormatJobID(request.JobID),
		Status: statusPending,
		Owners: []string{},
		requestReport: &requestReport{
			Kernel: request.Kernel, KernelVersion: request.KernelVersion, CostMs: request.CostMs,
			Parameters: request.Parameters, Reference: request.Reference, InputSHA256: request.InputDigest, NamedInputs: namedInputs,
		},
	}
}

// newAckReport describes a job that is in the log, without its outcome.
func newAckReport(m *manifest.Manifest, ack *record.Ack) *jobReport {
	assignment, checkpoint := ack.Record, &ack.Checkpoint.Checkpoint
	m = m.FindEpoch(checkpoint.Epoch)
	report := newRequestReport(m, &assignment.Request)
	report.Assignment = &assignmentReport{checkpoint.Height, formatWallTime(checkpoint.WallTimeMs), m.Owners[assignment.EntrySeat].Name, []string{}}
	for _, replica := range assignment.Replicas {
		report.Assignment.Replicas = append(report.Assignment.Replicas, fmt.Sprintf("%s/%d", m.Owners[replica.Worker.Owner].Name, replica.Worker.Index))
	}
	return report
}

// setOutcome adds a verified certificate of the report's job.
func (r *jobReport) setOutcome(m *manifest.Manifest, proof *record.Certificate) {
	outcome, checkpoint := proof.Outcome.Record, &proof.Outcome.Checkpoint.Checkpoint
	r.certificate, r.Height, r.Time = proof, checkpoint.Height, formatWallTime(checkpoint.WallTimeMs)
	r.IsSealed = proof.Request.IsSealed() && proof.JobKey == nil
	if outcome.Status != record.StatusCertified {
		r.Status, r.Reason = statusFailed, outcome.Status.String()
		return
	}
	r.Status, r.Output = statusCertified, outcome.Output
	if !json.Valid(outcome.Output) {
		r.Output, _ = json.Marshal(outcome.Output) // Bytes always encode, as a base64 string.
	}
	for _, vote := range outcome.Votes {
		r.Owners = append(r.Owners, m.FindEpoch(checkpoint.Epoch).Owners[vote.Worker.Owner].Name)
	}
}

var failureExplanations = map[record.Status]string{
	record.StatusInvalidRequest:   "the manifest does not allow its kernel, cost or input size, or the workers lack its kernel version",
	record.StatusInputUnavailable: "its input did not reach the workers in time; check the uplink, and retry it as a new job",
	record.StatusNoAgreement:      "no three owners computed the same output, so the kernel may not be deterministic; retry it as a new job",
	record.StatusDeadlineExceeded: "fewer than three owners finished in time; retry it as a new job",

	record.StatusKernelUnavailable:    "fewer than three owners offer its kernel; \"tallyport kernel list\" shows which do",
	record.StatusKernelCrashed:        "the kernel process exited without a response; the workers' logs have its standard error",
	record.StatusKernelTimeout:        "the kernel process did not respond within its timeout",
	record.StatusKernelMemoryExceeded: "the kernel process exceeded its limit of memory or threads",
	record.StatusKernelOutputInvalid:  "the kernel process printed something other than a response, or too much to standard error",
}

// getOutcomeError returns the error that gives a failure or a rejection its exit code.
func (r *jobReport) getOutcomeError() error {
	if r.Status == statusFailed {
		return codedError{exitJobFailed, fmt.Errorf("job %s failed with %s: %s", r.JobID, r.Reason, failureExplanations[r.certificate.Outcome.Record.Status])}
	}
	if rejection := record.FindRejection(r.Output); rejection != nil {
		return codedError{exitRejected, fmt.Errorf("kernel %s rejected the input of job %s: %s", r.Kernel, r.JobID, rejection)}
	}
	return nil
}

func (r *jobReport) printReport(out *console, asJSON bool) error {
	if asJSON {
		return out.printJSON(r)
	}
	var rows table
	addField := func(name, value string) {
		if value != "" {
			rows.addRow(name, value)
		}
	}
	addField("file", r.InputFile)
	addField("job", r.JobID)
	addField("status", r.Status)
	addField("reason", r.Reason)
	if r.requestReport != nil {
		addField("kernel", fmt.Sprintf("%s version %d, cost %d ms", r.Kernel, r.KernelVersion, r.CostMs))
		if r.Parameters != "" {
			addField("parameters", strconv.Quote(r.Parameters))
		}
		addField("input", "SHA-256 "+r.InputSHA256.String())
		for _, named := range r.NamedInputs {
			addField("input "+named.Name, "SHA-256 "+named.Digest.String())
		}
		if r.Reference != "" {
			addField("reference", strconv.Quote(r.Reference))
		}
	}
	if a := r.Assignment; a != nil {
		addField("assignment", fmt.Sprintf("height %d at %s, entry seat %s, replicas %v", a.Height, a.Time, a.EntrySeat, a.Replicas))
	}
	if r.certificate != nil {
		addField("outcome", fmt.Sprintf("height %d at %s, signed by %d seats", r.Height, r.Time, record.Quorum))
	}
	addField("owners", strings.Join(r.Owners, ", "))
	if r.IsSealed && r.Status == statusCertified {
		addField("output", "sealed, like the parameters and the reference; a certificate with job_key shows them")
	} else {
		addField("output", string(r.Output))
	}
	out.printTable(rows)
	return nil
}

// publishReport writes the certificate to outputPath, if there are both, and prints the report. Its error
// carries the outcome's exit code.
func (r *jobReport) publishReport(ctx context.Context, out *console, m *manifest.Manifest, outputPath string, asJSON bool) error {
	var writeError error
	if outputPath != "" && r.certificate != nil {
		writeError = writeCertificate(ctx, outputPath, m, r.certificate)
	}
	if err := r.printReport(out, asJSON); err != nil {
		return err
	}
	if writeError != nil {
		return fmt.Errorf("the certificate was not saved; the log keeps it, and \"tallyport job get --output FILE %s\" fetches it: %w", r.JobID, writeError)
	}
	return r.getOutcomeError()
}

func writeCertificate(ctx context.Context, path string, m *manifest.Manifest, proof *record.Certificate) error {
	content, err := certificate.Marshal(m, proof)
	if err != nil {
		return err
	}
	return writeOutputFileContext(ctx, path, content)
}
