// Package history defines what a lab run records, and the files that hold it: what each load
// generator sent and received, what each host measured, and a digest of each ledger.
//
// Times are offsets from the start of the trace. A history repeats nothing that the trace says.
package history

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// Fingerprint is a short hash of a record, its height and the root of that height's records.
type Fingerprint uint32

// The bits of each Fingerprint that a history keeps.
const (
	FullMask Fingerprint = math.MaxUint32
	// CompactMask misses one altered record in 65,536.
	CompactMask Fingerprint = math.MaxUint16
)

// ComputeFingerprint returns the fingerprint of item under checkpoint. It takes different bytes of
// the leaf and of the root, which are equal at a height with one record.
func ComputeFingerprint(id record.ConsortiumID, item record.Record, checkpoint *record.Checkpoint) Fingerprint {
	leaf := id.HashRecord(item)
	return Fingerprint(binary.BigEndian.Uint32(leaf[:]) ^ binary.BigEndian.Uint32(checkpoint.RecordsRoot[4:]) ^ uint32(checkpoint.Height))
}

// Job is what the client saw of one row. It holds no pointer.
type Job struct {
	// RefusalTime is that of the first refusal. Each time is 0 if its event did not occur.
	RefusalTime, AckTime, OutcomeTime time.Duration
	// Sequence is 0 if the SDK gave the job no ID.
	Sequence uint64
	// Row is an index into the trace's rows.
	Row          uint32
	RefusalCount uint32
	Assignment   Fingerprint
	Outcome      Fingerprint
	// Status is 0 without an outcome.
	Status record.Status
	// Voters has bit O set if the certificate holds a vote of owner O for its output.
	Voters uint8
	// OutputCorrect is whether the certified output equals the independently computed one.
	OutputCorrect bool
}

// IsCertified reports whether the client verified a certified result.
func (j *Job) IsCertified() bool { return j.Status == record.StatusCertified }

// ProbeKind says what a Probe asked.
type ProbeKind string

// The kinds of probe.
const (
	// ProbeResubmit sent the job's request again, signed for the probed seat.
	ProbeResubmit ProbeKind = "resubmit"
	// ProbeRead asked the probed seat for the job after the run.
	ProbeRead ProbeKind = "read"
)

// Probe is one seat's verified answer about an earlier job.
type Probe struct {
	Kind ProbeKind    `json:"kind"`
	Row  uint32       `json:"row"`
	Seat record.Owner `json:"seat"`
	// AfterRun is true if the seat had to answer. During the run, faults may prevent that.
	AfterRun bool `json:"after_run"`
	// Error says why there is no verified assignment.
	Error      string      `json:"error,omitempty"`
	Assignment Fingerprint `json:"assignment"`
	HasOutcome bool        `json:"has_outcome"`
	Outcome    Fingerprint `json:"outcome"`
}

// Load is the history of one shard of a trace.
type Load struct {
	FormatVersion int    `json:"format_version"`
	ConsortiumID  string `json:"consortium_id"`
	TraceChecksum uint32 `json:"trace_checksum"`
	Shard         int    `json:"shard"`
	ShardCount    int    `json:"shard_count"`
	DevicePrefix  string `json:"device_prefix"`
	// EndTime is when the generator stopped waiting for outcomes.
	EndTime time.Duration `json:"end_time_ns"`
	// CutOff is whether a signal or an error, rather than the last outcome or a timeout, ended the replay.
	CutOff bool `json:"cut_off,omitempty"`
	// WarmUpError says why the warm-up ended early.
	WarmUpError string `json:"warm_up_error,omitempty"`
	// MaxHeight is the greatest height in an ack or a certificate.
	MaxHeight uint64      `json:"max_height"`
	Mask      Fingerprint `json:"fingerprint_mask"`
	// Errors holds, by row, the SDK's errors that ended jobs. It is limited to the first 1,000.
	Errors map[uint32]string `json:"errors"`
	// RefusalReasons counts the refusals of honest owners' jobs, by the first 100 reasons.
	RefusalReasons map[string]int `json:"refusal_reasons,omitempty"`
	Probes         []Probe        `json:"probes"`
	// SuspectRows holds, by worker owner, the most rows of an honest seat's standing matrix that held it suspect at once.
	SuspectRows [record.OwnerCount]int `json:"suspect_rows"`
	// Summary goes into the report unchanged.
	Summary LoadSummary `json:"summary"`

	// Jobs is in ascending order of row. It is stored in a file of its own.
	Jobs []Job `json:"-"`
}

// LoadSummary shows whether the generator kept up.
type LoadSummary struct {
	// Shard is set by the checker.
	Shard int `json:"shard"`
	// Clients is the mode of the shard's clients.
	Clients      string  `json:"clients"`
	CPUSeconds   float64 `json:"cpu_s"`
	PeakRSSBytes uint64  `json:"peak_rss_bytes"`
	// The send lag runs from a job's offset until the SDK has taken it.
	SendLagP99Ms float64 `json:"send_lag_p99_ms"`
	SendLagMaxMs float64 `json:"send_lag_max_ms"`
	// ExhaustedDials counts the dials that failed because the process had no file descriptor or port left.
	ExhaustedDials uint64 `json:"exhausted_dials"`
	// SDK holds the sums of client.Stats over the trace.
	SDK map[string]uint64 `json:"sdk"`
}

// Names of the counters of a node. All but CounterPeakRSSBytes count from the start of the trace.
const (
	CounterCPUNs        = "cpu_ns"
	CounterPeakRSSBytes = "peak_rss_bytes"
	CounterRuns         = "runs"
	CounterInputBytes   = "input_bytes"
	// CounterOwnerRunsPrefix, followed by a device owner's index, counts the runs of that owner's jobs.
	CounterOwnerRunsPrefix = "runs_of_owner_"
	// CounterOwnerCostMsPrefix, followed by such an index, sums the costs of that owner's completed runs.
	CounterOwnerCostMsPrefix = "cost_ms_of_owner_"
	// CounterPenalizedPrefix and CounterRestrictedPrefix, followed by an owner's index, are positive once a seat has held it so.
	CounterPenalizedPrefix  = "penalized_owner_"
	CounterRestrictedPrefix = "restricted_owner_"
	// CounterSentBytes and CounterReceivedBytes are the TCP payload of a worker.
	CounterSentBytes     = "sent_bytes"
	CounterReceivedBytes = "received_bytes"
	// CounterSlotNs is the time for which runs held slots before the end of the trace.
	CounterSlotNs = "slot_ns"
)

// Node is what one seat or worker measured, over all its restarts.
type Node struct {
	// Name is seat:O or worker:O:I.
	Name     string            `json:"name"`
	Counters map[string]uint64 `json:"counters"`
	// Samples belong to a seat, and Runs to a worker with real kernels.
	Samples []Sample `json:"samples,omitempty"`
	Runs    []Run    `json:"runs,omitempty"`
}

// Sample is a seat's resource use in the second that ends at Second.
type Sample struct {
	Second   int     `json:"second"`
	Cores    float64 `json:"cores"`
	RSSBytes uint64  `json:"rss_bytes"`
}

// Run is one completed run of a real kernel.
type Run struct {
	Device   string        `json:"device"`
	Sequence uint64        `json:"sequence"`
	CPUTime  time.Duration `json:"cpu_ns"`
}

// Host is what one machine's nodes measured.
type Host struct {
	FormatVersion int    `json:"format_version"`
	Nodes         []Node `json:"nodes"`
	// Crashes describes each exit of a node that no fault caused.
	Crashes []string `json:"crashes"`
}

// Records is everything that the checker judges.
type Records struct {
	Loads   []*Load
	Hosts   []*Host
	Ledgers []*Ledger
	// Losses describes the files that could not be read, and the processes that left none.
	Losses []string
}
