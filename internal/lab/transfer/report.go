package transfer

import (
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/latency"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
)

const shardFileName = "transfers.json"

// Transfer is what a sender saw of one row. Both times run from the row's offset.
type Transfer struct {
	Row     uint32        `json:"row"`
	SendLag time.Duration `json:"lag_ns"`
	// Duration is 0 unless the digests of three workers arrived.
	Duration time.Duration `json:"duration_ns"`
}

// Shard is the record of one sender.
type Shard struct {
	FormatVersion int        `json:"format_version"`
	TraceChecksum uint32     `json:"trace_checksum"`
	Index         int        `json:"shard"`
	Count         int        `json:"shard_count"`
	CPUSeconds    float64    `json:"cpu_s"`
	FirstError    string     `json:"first_error"`
	Transfers     []Transfer `json:"transfers"`
}

// Write stores the shard in directory.
func (s *Shard) Write(directory string) error {
	return history.WriteFile(filepath.Join(directory, shardFileName), func(output io.Writer) error { return json.NewEncoder(output).Encode(s) })
}

// ReadShards reads every shard at any depth under directories.
func ReadShards(directories ...string) (shards []*Shard, err error) {
	err = history.VisitFiles(directories, func(path string) error {
		if filepath.Base(path) != shardFileName {
			return nil
		}
		shard := new(Shard)
		shards = append(shards, shard)
		return history.ReadJSON(path, shard, &shard.FormatVersion)
	})
	if err == nil && len(shards) == 0 {
		err = fmt.Errorf("found no %s under %q", shardFileName, directories)
	}
	return shards, err
}

// SelectFaults returns the faults of list that apply to the floor: those on links, and those that name the Byzantine owners.
func SelectFaults(list []faults.Fault) []faults.Fault {
	return slices.DeleteFunc(slices.Clone(list), func(fault faults.Fault) bool {
		return fault.Action != faults.LimitLink && fault.Action != faults.Delay && fault.Action != faults.Byzantine
	})
}

// Report is the floor's report.json. Its keys match those of a run, with which it is compared.
type Report struct {
	DurationSeconds    float64             `json:"duration_s"`
	Offered            int                 `json:"offered"`
	Completed          int                 `json:"completed"`
	CompletedPerSecond float64             `json:"completed_per_s"`
	AddedMs            latency.Percentiles `json:"added_ms"`
	HonestAddedMs      latency.Percentiles `json:"honest_added_ms"`
	SendLagMs          latency.Percentiles `json:"send_lag_ms"`
	SenderCPUSeconds   float64             `json:"sender_cpu_s"`
	// Shards holds each sender's AddedMs, which shows a slow load machine.
	Shards []latency.Percentiles `json:"shards"`
	Notes  []string              `json:"notes"`
}

// ComputeReport merges shards, which must be all those of trace.
func ComputeReport(trace *workload.Trace, list []faults.Fault, shards []*Shard) (*Report, error) {
	r := &Report{DurationSeconds: trace.GetDuration().Seconds(), Offered: len(trace.Rows), Notes: []string{}}
	if ignoredCount := len(list) - len(SelectFaults(list)); ignoredCount > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("%d faults do not apply to the floor, which takes only limit_link, delay and byzantine.", ignoredCount))
	}
	var all []Transfer
	for index, shard := range slices.SortedFunc(slices.Values(shards), func(a, b *Shard) int { return a.Index - b.Index }) {
		if err := shard.validate(trace, index, len(shards)); err != nil {
			return nil, err
		}
		if shard.FirstError != "" {
			r.Notes = append(r.Notes, fmt.Sprintf("The first failure of shard %d: %s.", index, shard.FirstError))
		}
		all, r.Shards = append(all, shard.Transfers...), append(r.Shards, computeLatency(shard.Transfers))
		r.SenderCPUSeconds += shard.CPUSeconds
	}
	r.countTransfers(trace, all)
	r.AddedMs = computeLatency(all)
	r.HonestAddedMs = computeLatency(slices.DeleteFunc(all, func(transfer Transfer) bool { return !faults.IsHonest(list, trace.Rows[transfer.Row].Owner) }))
	return r, nil
}

func (s *Shard) validate(trace *workload.Trace, index, count int) error {
	if s.TraceChecksum != trace.Checksum || slices.ContainsFunc(s.Transfers, func(transfer Transfer) bool { return int(transfer.Row) >= len(trace.Rows) }) {
		return fmt.Errorf("the transfers of shard %d belong to another trace", s.Index)
	}
	if s.Index != index || s.Count != count {
		return fmt.Errorf("found %d shards, of which one is shard %d of %d; expected each shard once", count, s.Index, s.Count)
	}
	return nil
}

func computeLatency(transfers []Transfer) latency.Percentiles {
	var durations []time.Duration
	for _, transfer := range transfers {
		if transfer.Duration > 0 {
			durations = append(durations, transfer.Duration)
		}
	}
	return latency.ComputePercentiles(durations, len(transfers))
}

func (r *Report) countTransfers(trace *workload.Trace, transfers []Transfer) {
	var sendLags []time.Duration
	inTimeCount := 0
	for _, transfer := range transfers {
		if transfer.Duration == 0 {
			continue
		}
		if sendLags = append(sendLags, transfer.SendLag); trace.Rows[transfer.Row].Offset+transfer.Duration <= trace.GetDuration() {
			inTimeCount++
		}
	}
	r.Completed, r.CompletedPerSecond = len(sendLags), float64(inTimeCount)/r.DurationSeconds
	r.SendLagMs = latency.ComputePercentiles(sendLags, len(sendLags))
}

// String summarizes the report for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "inputs        %d offered, %d completed (%.0f/s)\nfloor         %s\nhonest floor  %s\nsend lag      %s; %.2f cores in all\n",
		r.Offered, r.Completed, r.CompletedPerSecond, r.AddedMs, r.HonestAddedMs, r.SendLagMs, r.SenderCPUSeconds/r.DurationSeconds)
	for _, note := range r.Notes {
		fmt.Fprintf(&text, "note          %s\n", note)
	}
	return text.String()
}
