package order

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/bits"
	"time"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/latency"
)

// Report is the content of report.json. It leaves out the warm-up, except in Resent and Duplicates.
type Report struct {
	Offered int `json:"offered"`
	Ordered int `json:"ordered"`
	// OrderedPerSecond counts only the requests that completed before the end of the load.
	OrderedPerSecond float64             `json:"ordered_per_s"`
	CommitMs         latency.Percentiles `json:"commit_ms"`
	// Resent counts requests that went to a further seat, and Duplicates those then ordered again.
	Resent      int                      `json:"resent"`
	Duplicates  int                      `json:"duplicates"`
	Violations  []string                 `json:"violations"`
	FaultCounts map[faults.Action]uint64 `json:"fault_counts"`
	Seat        SeatReport               `json:"seat"`
}

// SeatReport holds means over the seat processes that ran at the end of the load.
type SeatReport struct {
	CPUCores                float64 `json:"cpu_cores"`
	RoundsPerSecond         float64 `json:"rounds_per_s"`
	SyncsPerSecond          float64 `json:"syncs_per_s"`
	SyncMs                  float64 `json:"sync_ms"`
	LeaderTimeoutsPerSecond float64 `json:"leader_timeouts_per_s"`
}

// buildReport runs after all seats have exited. start is the host time of offset 0.
func (d *driver) buildReport(start time.Duration) *Report {
	load, events, duration := d.sender.workload, d.tracker, d.config.Options.Duration
	report := &Report{
		Offered: len(load.offsets) - load.warmUpCount, Resent: d.sender.resentCount, Duplicates: events.duplicateCount,
		Violations: events.violations, FaultCounts: events.faultCounts, Seat: summarizeUsage(events.usages),
	}
	maps.DeleteFunc(report.FaultCounts, func(_ faults.Action, count uint64) bool { return count == 0 })
	latencies, timelyCount := make([]time.Duration, 0, report.Offered), 0
	for index := load.warmUpCount; index < len(load.offsets); index++ {
		if bits.OnesCount8(events.seatMasks[index]) >= commitQuorum {
			latencies = append(latencies, events.commitTimes[index]-start-load.offsets[index])
			if events.commitTimes[index] <= start+duration {
				timelyCount++
			}
		}
	}
	report.Ordered, report.OrderedPerSecond = len(latencies), float64(timelyCount)/duration.Seconds()
	report.CommitMs = latency.ComputePercentiles(latencies, report.Offered)
	return report
}

func summarizeUsage(usages []*usageEvent) (seat SeatReport) {
	var seconds, syncSeconds float64
	for _, usage := range usages {
		seconds += usage.Elapsed.Seconds()
		syncSeconds += (usage.After.WAL.SyncTime - usage.Before.WAL.SyncTime).Seconds()
		seat.CPUCores += usage.CPUTime.Seconds()
		seat.RoundsPerSecond += float64(usage.After.ProposedBlocks - usage.Before.ProposedBlocks)
		seat.SyncsPerSecond += float64(usage.After.WAL.SyncCount - usage.Before.WAL.SyncCount)
		seat.LeaderTimeoutsPerSecond += float64(usage.After.LeaderTimeouts - usage.Before.LeaderTimeouts)
	}
	if seconds == 0 {
		return SeatReport{}
	}
	seat.SyncMs = 1000 * syncSeconds / max(seat.SyncsPerSecond, 1)
	for _, total := range []*float64{&seat.CPUCores, &seat.RoundsPerSecond, &seat.SyncsPerSecond, &seat.LeaderTimeoutsPerSecond} {
		*total /= seconds
	}
	return seat
}

func (r *Report) writeFile(path string) error {
	content, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return config.ReplaceFile(path, append(content, '\n'), 0o644)
}

// String returns a summary of two lines.
func (r *Report) String() string {
	return fmt.Sprintf("ordered %d of %d requests, %.0f/s; %v\nper seat: %.2f cores, %.0f rounds/s, %.0f syncs/s of %.2f ms, %.1f leader timeouts/s; %d requests resent",
		r.Ordered, r.Offered, r.OrderedPerSecond, r.CommitMs,
		r.Seat.CPUCores, r.Seat.RoundsPerSecond, r.Seat.SyncsPerSecond, r.Seat.SyncMs, r.Seat.LeaderTimeoutsPerSecond, r.Resent)
}
