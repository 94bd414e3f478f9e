package scenario

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
)

func findScenario(t *testing.T, name string) *Scenario {
	all := List()
	index := slices.IndexFunc(all, func(s Scenario) bool { return s.Name == name })
	require.GreaterOrEqual(t, index, 0, name)
	return &all[index]
}

func loadFiles(t *testing.T, s *Scenario) *workload.Trace {
	tracePath, faultsPath, err := s.WriteFiles(t.TempDir())
	require.NoError(t, err)
	list, err := faults.Load(faultsPath)
	require.NoError(t, err, s.Name)
	require.Len(t, list, len(s.Faults))
	trace, err := workload.LoadTrace(tracePath, workload.ComputeTimed)
	require.NoError(t, err, s.Name)
	return trace
}

func TestEveryScenarioIsValidAndUnique(t *testing.T) {
	names := map[string]bool{}
	for _, s := range List() {
		require.False(t, names[s.Name], s.Name)
		names[s.Name] = true
		require.GreaterOrEqual(t, s.duration, time.Minute, s.Name)
		s.duration, s.surge = time.Second, workload.Surge{}
		loadFiles(t, &s)
	}
	for _, behavior := range faults.Behaviors {
		for _, timing := range listPatterns() {
			require.Contains(t, names, string(behavior)+"."+timing.name)
		}
	}
}

func TestTraceHasNormalLoadAndSurge(t *testing.T) {
	s := findScenario(t, "one-owner-floods")
	var normalCost, surgeCost, floodCost time.Duration
	for _, row := range loadFiles(t, s).Rows {
		if row.Offset < faultStart || row.Offset >= faultStart+surgeDuration {
			normalCost += row.Cost
		} else if surgeCost += row.Cost; row.Owner == floodOwner {
			floodCost += row.Cost
		}
	}
	computeLoad := func(cost, duration time.Duration) float64 {
		return 3 * cost.Seconds() / duration.Seconds() / float64(WorkerCount*s.Slots)
	}
	require.InEpsilon(t, 0.6, computeLoad(normalCost, s.duration-surgeDuration), 0.05)
	require.InEpsilon(t, 3, computeLoad(surgeCost, surgeDuration), 0.05)
	require.Greater(t, computeLoad(floodCost, surgeDuration), 2.3)
}

// buildPassingReport models a fleet that works off its backlog at full capacity whenever it has a quorum.
func buildPassingReport(s *Scenario, hasQuorumLoss bool) *check.Report {
	report := &check.Report{
		Workers: WorkerCount, Slots: s.Slots, DurationSeconds: s.duration.Seconds(), FaultCounts: map[string]uint64{}, PeakRSSBytes: map[string]uint64{},
		Totals: check.Totals{Refusals: 1}, ByOwner: map[int]check.OwnerTotals{},
	}
	for _, owner := range []int{int(floodOwner), int(colluders[0])} {
		report.ByOwner[owner] = check.OwnerTotals{Totals: check.Totals{Refusals: 1}}
	}
	for _, fault := range s.Faults {
		report.FaultCounts[cmp.Or(string(fault.Behavior), string(fault.Action))] = 1
	}
	capacity, backlog := computeCapacity(s.Slots), 0
	for offset := time.Duration(0); offset < s.duration; offset += time.Second {
		second := check.Second{Second: len(report.Timeline), Offered: int(normalLoad * capacity), AddedP99Ms: new(50.0)}
		if offset >= s.surge.Start && offset < s.surge.Start+s.surge.Duration {
			second.Offered += int(s.surge.RatePerSecond)
		}
		if backlog += second.Offered; !hasQuorumLoss || offset < faultStart || offset >= faultStart+quorumLossDuration {
			second.Certified = min(backlog, int(capacity))
		}
		second.Acked, backlog = second.Certified, backlog-second.Certified
		report.Timeline = append(report.Timeline, second)
	}
	return report
}

func TestEachExpectationCanFail(t *testing.T) {
	editSeconds := func(first, end int, edit func(*check.Second)) func(*check.Report) {
		return func(r *check.Report) {
			for index := first; index < end; index++ {
				edit(&r.Timeline[index])
			}
		}
	}
	for _, c := range []struct {
		name, expectedText string
		edit               func(*check.Report)
	}{
		{"fault-free", "14 workers", func(r *check.Report) { r.Workers = 14 }},
		{"fault-free", "violations", func(r *check.Report) { r.Violations = []check.Violation{{}} }},
		{"censor.rare", "0 of 1 jobs", func(r *check.Report) { r.Offered = 1 }},
		{"censor.rare", "fault_counts", func(r *check.Report) { clear(r.FaultCounts) }},
		{"flood.constant", "0 of 1 jobs", func(r *check.Report) { r.Offered, r.HonestOffered = 2, 1 }},
		{"flood.constant", "1 refusals", func(r *check.Report) { r.Refusals++ }},
		{"one-owner-floods", "1 refusals", func(r *check.Report) { r.Refusals++ }},
		{"two-seats.kill", "max_ack_gap_ms", func(r *check.Report) { r.MaxAckGapMs = 1001 }},
		{"three-seats.kill", "max_first_answer_ms", func(r *check.Report) { r.MaxFirstAnswerMs = 2001 }},
		{"three-seats.kill", "without a quorum", editSeconds(69, 70, func(s *check.Second) { s.Acked = 1 })},
		{"three-seats.kill", "quorum's return", editSeconds(70, 72, func(s *check.Second) { s.Acked = 0 })},
		{"wipe-each-seat", "kill.delayed", func(r *check.Report) { r.FaultCounts["kill.delayed"] = 1 }},
		{"overload", "refusals is 0", func(r *check.Report) { r.Refusals = 0 }},
		{"overload", "peak_rss_bytes", func(r *check.Report) { r.PeakRSSBytes["seat"] = 2 << 30 }},
		{"overload", "during the surge", editSeconds(10, 14, func(s *check.Second) { s.Certified = 0 })},
		{"overload", "did not clear", editSeconds(100, 270, func(s *check.Second) { s.Certified = 0 })},
		{"overload", "added p99", editSeconds(100, 270, func(s *check.Second) { s.AddedP99Ms = nil })},
	} {
		s := findScenario(t, c.name)
		report := buildPassingReport(s, c.name == "three-seats.kill")
		require.Empty(t, s.Judge(report), c.name)
		c.edit(report)
		require.ErrorContains(t, errors.Join(s.Judge(report)...), c.expectedText, c.name)
	}
}
