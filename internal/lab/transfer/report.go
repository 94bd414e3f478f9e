package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/latency"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
)

const shardFileName = "transfers.compact"

// Transfer is what a sender saw of one row. Both times run from the row's offset.
type Transfer struct {
	Row     uint32
	SendLag time.Duration
	// Duration is 0 unless the digests of three workers arrived.
	Duration time.Duration
}

// Shard is the record of one sender.
type Shard struct {
	FormatVersion int
	TraceChecksum uint32
	Index, Count  int
	CPUSeconds    float64
	// CutOff is whether a signal ended the replay.
	CutOff bool
	// UnreachableWorkers describes those that got no input, and RetryCount counts the failed transfers.
	UnreachableWorkers []string
	RetryCount         int64
	FirstError         string
	Transfers          []Transfer
}

// Write stores the shard in directory.
func (s *Shard) Write(directory string) error {
	return history.WriteCompressed(filepath.Join(directory, shardFileName), s)
}

// ReadShards reads every shard at any depth under directories, and describes the unreadable ones.
func ReadShards(directories ...string) (shards []*Shard, losses []string, err error) {
	losses, err = history.VisitFiles(directories, func(path string) error {
		if filepath.Base(path) != shardFileName {
			return nil
		}
		shard := new(Shard)
		if err := history.ReadCompressed(path, shard); err != nil || shard.FormatVersion != history.FormatVersion {
			return cmp.Or(err, fmt.Errorf("%s: format version is %d, expected %d", path, shard.FormatVersion, history.FormatVersion))
		}
		shards = append(shards, shard)
		return nil
	})
	return shards, losses, err
}

// SelectFaults returns the faults of list that apply to the floor: those on links and on CPU time, and those that name the Byzantine owners.
func SelectFaults(list []faults.Fault) []faults.Fault {
	return slices.DeleteFunc(slices.Clone(list), func(fault faults.Fault) bool {
		return !slices.Contains([]faults.Action{faults.LimitLink, faults.LimitCPU, faults.Delay, faults.Byzantine}, fault.Action)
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
	Shards        []latency.Percentiles `json:"shards"`
	MissingShards []int                 `json:"missing_shards"`
	Notes         []string              `json:"notes"`
}

// ComputeReport merges shards. The rows of a missing one count as not completed. losses describes other missing records.
func ComputeReport(trace *workload.Trace, list []faults.Fault, shards []*Shard, losses ...string) (*Report, error) {
	ordered, err := orderShards(trace, shards)
	if err != nil {
		return nil, errors.New(strings.Join(append([]string{err.Error()}, losses...), "; "))
	}
	r := &Report{DurationSeconds: trace.GetDuration().Seconds(), Offered: len(trace.Rows), MissingShards: []int{}, Notes: []string{}}
	if ignoredCount := len(list) - len(SelectFaults(list)); ignoredCount > 0 {
		r.addNote("%d faults do not apply to the floor, which takes only limit_link, limit_cpu, delay and byzantine.", ignoredCount)
	}
	for _, loss := range losses {
		r.addNote("Lost: %s.", loss)
	}
	all := make([]Transfer, len(trace.Rows))
	for index := range all {
		all[index].Row = uint32(index)
	}
	for index, shard := range ordered {
		if shard == nil {
			r.MissingShards, shard = append(r.MissingShards, index), new(Shard)
		}
		for _, transfer := range shard.Transfers {
			all[transfer.Row] = transfer
		}
		r.Shards, r.SenderCPUSeconds = append(r.Shards, computeLatency(shard.Transfers)), r.SenderCPUSeconds+shard.CPUSeconds
	}
	r.describeFailures(shards)
	r.countTransfers(trace, all)
	r.AddedMs = computeLatency(all)
	r.HonestAddedMs = computeLatency(slices.DeleteFunc(all, func(transfer Transfer) bool { return !faults.IsHonest(list, trace.Rows[transfer.Row].Owner) }))
	return r, nil
}

// orderShards returns the shards by index, with nil for a missing one.
func orderShards(trace *workload.Trace, shards []*Shard) ([]*Shard, error) {
	if len(shards) == 0 {
		return nil, fmt.Errorf("found no %s", shardFileName)
	}
	ordered := make([]*Shard, min(max(shards[0].Count, 0), workload.MaxShardCount))
	for _, s := range shards {
		if s.TraceChecksum != trace.Checksum || slices.ContainsFunc(s.Transfers, func(transfer Transfer) bool { return int(transfer.Row) >= len(trace.Rows) }) {
			return nil, fmt.Errorf("the transfers of shard %d belong to another trace", s.Index)
		}
		if s.Count != len(ordered) || s.Index < 0 || s.Index >= len(ordered) || ordered[s.Index] != nil {
			return nil, fmt.Errorf("one record is shard %d of %d; expected each of %d shards at most once", s.Index, s.Count, len(ordered))
		}
		ordered[s.Index] = s
	}
	return ordered, nil
}

func (r *Report) addNote(format string, arguments ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, arguments...))
}

// describeFailures adds one note for a worker that many shards missed for the same reason.
func (r *Report) describeFailures(shards []*Shard) {
	if len(r.MissingShards) > 0 {
		r.addNote("The shards %v of %d left no record. Their inputs count as not completed.", r.MissingShards, len(r.Shards))
	}
	shardCounts := map[string]int{}
	for _, shard := range shards {
		for _, worker := range shard.UnreachableWorkers {
			shardCounts[worker]++
		}
	}
	for _, worker := range slices.Sorted(maps.Keys(shardCounts)) {
		r.addNote("%d shards could not reach %s, and sent it nothing.", shardCounts[worker], worker)
	}
	for _, shard := range shards {
		if shard.CutOff {
			r.addNote("Shard %d was cut off.", shard.Index)
		}
		if shard.FirstError != "" {
			r.addNote("Shard %d repeated %d failed transfers. The first was %s.", shard.Index, shard.RetryCount, shard.FirstError)
		}
	}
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
	return text.String() + history.FormatNotes(r.Notes)
}
