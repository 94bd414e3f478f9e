package check

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/latency"
	"github.com/kaldmark-port/tallyport/internal/lab/phases"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
)

// Totals describes a set of jobs.
type Totals struct {
	Offered    int                 `json:"offered"`
	Certified  int                 `json:"certified"`
	Failed     int                 `json:"failed"`
	Unresolved int                 `json:"unresolved"`
	Refusals   int                 `json:"refusals"`
	AckMs      latency.Percentiles `json:"ack_ms"`
	TotalMs    latency.Percentiles `json:"total_ms"`
	AddedMs    latency.Percentiles `json:"added_ms"`

	CertifiedPerSecond float64 `json:"certified_per_s"`
	OrderedPerSecond   float64 `json:"ordered_per_s"`
}

// OwnerTotals describes the jobs of one owner's devices.
type OwnerTotals struct {
	Owner  int  `json:"owner"`
	Honest bool `json:"honest"`
	Totals
}

// Second is one element of the timeline. The counts are of events in that second, with Refused
// counting each job's first refusal. The latencies are those of the honest jobs offered in it.
type Second struct {
	Second     int      `json:"second"`
	Offered    int      `json:"offered"`
	Acked      int      `json:"acked"`
	Certified  int      `json:"certified"`
	Failed     int      `json:"failed"`
	Refused    int      `json:"refusals"`
	AddedP50Ms *float64 `json:"added_p50_ms"`
	AddedP99Ms *float64 `json:"added_p99_ms"`
}

// SeatUsage is one seat's footprint. A ledger of a Byzantine seat is not measured.
type SeatUsage struct {
	Seat              int              `json:"seat"`
	CPUSeconds        float64          `json:"cpu_s"`
	PeakRSSBytes      uint64           `json:"peak_rss_bytes"`
	LedgerBytesPerJob *float64         `json:"ledger_bytes_per_job"`
	Samples           []history.Sample `json:"samples"`
}

// Report is report.json. docs/lab.md defines each key. A nil value was not measured.
type Report struct {
	Compute         workload.Compute `json:"compute"`
	DurationSeconds float64          `json:"duration_s"`
	Workers         int              `json:"workers"`
	Slots           int              `json:"slots"`
	Totals
	Violations      []Violation     `json:"violations"`
	ViolationCounts map[Promise]int `json:"violation_counts"`
	Notes           []string        `json:"notes"`
	// Incomplete is whether a shard is missing or cut off, or any other process's records are lost.
	Incomplete    bool  `json:"incomplete"`
	MissingShards []int `json:"missing_shards"`
	CutOffShards  []int `json:"cut_off_shards"`

	HonestOffered   int                 `json:"honest_offered"`
	HonestCertified int                 `json:"honest_certified"`
	HonestAddedMs   latency.Percentiles `json:"honest_added_ms"`

	MaxAckGapMs      float64 `json:"max_ack_gap_ms"`
	MaxOutcomeMs     float64 `json:"max_outcome_ms"`
	MaxFirstAnswerMs float64 `json:"max_first_answer_ms"`

	RunsPerJob        *float64           `json:"runs_per_job"`
	HonestRunsPerJob  *float64           `json:"honest_runs_per_job"`
	TransfersPerJob   *float64           `json:"transfers_per_job"`
	KernelCPUShare    *float64           `json:"kernel_cpu_share"`
	KernelCPUPerCost  *float64           `json:"kernel_cpu_per_cost"`
	LedgerBytesPerJob *float64           `json:"ledger_bytes_per_job"`
	FaultCounts       map[string]uint64  `json:"fault_counts"`
	CPUSeconds        map[string]float64 `json:"cpu_s"`
	PeakRSSBytes      map[string]uint64  `json:"peak_rss_bytes"`

	Probes         map[string]int            `json:"probes"`
	Sanctions      map[string][]int          `json:"sanctions"`
	RefusalReasons map[string]int            `json:"refusal_reasons"`
	Evidence       []map[string]int          `json:"evidence"`
	Loads          []history.LoadSummary     `json:"loads"`
	ByOwner        map[int]OwnerTotals       `json:"by_owner"`
	ByWorkerOwner  map[int]*WorkerOwnerUsage `json:"by_worker_owner"`
	Timeline       []Second                  `json:"timeline"`
	Seats          []SeatUsage               `json:"seats"`
	// Phases does not come from Judge, since it takes other files.
	Phases *phases.Report `json:"phases"`
}

// ReportFileName is that of a Report in its directory.
const ReportFileName = "report.json"

// ReadReport reads the report in directory.
func ReadReport(directory string) (*Report, error) {
	path, report := filepath.Join(directory, ReportFileName), new(Report)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, report); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return report, nil
}

// maxPrintedViolations limits String.
const maxPrintedViolations = 10

// String summarizes the report for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-13s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	formatRatio := func(value *float64) string {
		if value == nil {
			return "none"
		}
		return fmt.Sprintf("%.3f", *value)
	}
	addLine("jobs", "%d offered, %d certified (%.0f/s), %d failed, %d unresolved, %d refusals", r.Offered, r.Certified, r.CertifiedPerSecond, r.Failed, r.Unresolved, r.Refusals)
	addLine("ack", "%s; longest gap %.0f ms", r.AckMs, r.MaxAckGapMs)
	addLine("added", "%s", r.AddedMs)
	addLine("honest added", "%s", r.HonestAddedMs)
	addLine("per job", "runs %s (honest %s), transfers %s, ledger bytes %s; %s compute, kernel CPU share %s",
		formatRatio(r.RunsPerJob), formatRatio(r.HonestRunsPerJob), formatRatio(r.TransfersPerJob), formatRatio(r.LedgerBytesPerJob), r.Compute, formatRatio(r.KernelCPUShare))
	for _, role := range roles {
		addLine(role, "%.2f cores in all, peak RSS %d MiB", r.CPUSeconds[role]/r.DurationSeconds, r.PeakRSSBytes[role]>>20)
	}
	load := sumLoads(r.Loads)
	addLine("shards", "%d with %s clients, worst send lag p99 %.2f ms, max %.2f ms; SDK %v", len(r.Loads), load.Clients, load.SendLagP99Ms, load.SendLagMaxMs, load.SDK)
	if len(r.FaultCounts) > 0 {
		addLine("faults", "%v", r.FaultCounts)
	}
	for _, reason := range slices.Sorted(maps.Keys(r.RefusalReasons)) {
		addLine("refused", "%d times for honest owners: %s", r.RefusalReasons[reason], reason)
	}
	if len(r.Sanctions) > 0 {
		addLine("sanctions", "%v", r.Sanctions)
	}
	text.WriteString(history.FormatNotes(r.Notes))
	for _, violation := range r.Violations[:min(len(r.Violations), maxPrintedViolations)] {
		addLine("VIOLATION", "%s %s %s", violation.Promise, violation.JobID, violation.Message)
	}
	if len(r.Violations) == 0 {
		addLine("violations", "none")
	} else {
		addLine("violations", "%v", r.ViolationCounts)
	}
	return text.String()
}

// sumLoads adds the shards' SDK counters, and takes their greatest send lags.
func sumLoads(loads []history.LoadSummary) history.LoadSummary {
	sum := history.LoadSummary{SDK: map[string]uint64{}}
	for _, load := range loads {
		sum.Clients, sum.SendLagP99Ms, sum.SendLagMaxMs = load.Clients, max(sum.SendLagP99Ms, load.SendLagP99Ms), max(sum.SendLagMaxMs, load.SendLagMaxMs)
		for name, value := range load.SDK {
			sum.SDK[name] += value
		}
	}
	return sum
}
