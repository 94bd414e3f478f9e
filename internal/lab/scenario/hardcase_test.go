package scenario

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/latency"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/record"
)

func TestEveryHardCaseWritesValidFiles(t *testing.T) {
	expectedJobCounts := map[string]int{
		"slow-seats": 240_000, "slow-seat-attacked": 240_000, "seat-outage": 48_000, "distance": 32_000, "distance-attacked": 48_000,
		"busy-device": 450, "cold-start": 2000, "busy-links": 5240, "overload-shares": 96_000, "seat-cpu": 160_000, "relay-death": 240_000,
		"relay-kill": 49_000, "relay-pause": 49_000, "power-cut": 49_000,
	}
	require.Len(t, ListHardCases(2), len(expectedJobCounts))
	for _, c := range ListHardCases(2) {
		directory := t.TempDir()
		commands, err := c.WriteFiles(directory)
		require.NoError(t, err)
		trace, err := workload.LoadTrace(filepath.Join(directory, traceFileName), workload.ComputeTimed)
		require.NoError(t, err, c.Name)
		require.InEpsilon(t, expectedJobCounts[c.Name], len(trace.Rows), 0.1, c.Name)
		for _, arguments := range commands {
			_, err := faults.Load(arguments[slices.Index(arguments, "--faults")+1])
			require.NoError(t, err, c.Name)
		}
	}
}

// buildPassingResults has a fleet of three slots, whose owners each get exactly their share.
func buildPassingResults() *Results {
	buildReport := func() *check.Report {
		added := latency.Percentiles{P50: new(20.0), P99: new(40.0)}
		report := &check.Report{
			Workers: 3, Slots: 1, Totals: check.Totals{Offered: 1000}, HonestAddedMs: added, Seats: []check.SeatUsage{{CPUSeconds: 0.05}},
			ByOwner: map[int]check.OwnerTotals{}, ByWorkerOwner: map[int]*check.WorkerOwnerUsage{}, Timeline: []check.Second{{Offered: 1, AddedP99Ms: added.P99}, {}},
		}
		for owner := range record.OwnerCount {
			report.ByOwner[owner] = check.OwnerTotals{Honest: true, Totals: check.Totals{AddedMs: added}}
			report.ByWorkerOwner[owner] = &check.WorkerOwnerUsage{SlotUtilization: 0.5}
		}
		report.Loads = []history.LoadSummary{{SDK: map[string]uint64{"relay_failovers": 10}}}
		report.ByOwner[6] = check.OwnerTotals{Totals: check.Totals{Refusals: 1}}
		return report
	}
	r := &Results{Reference: buildReport(), Trial: buildReport(), Trace: new(workload.Trace)}
	for owner, share := range portShares {
		r.Trace.Rows = append(r.Trace.Rows, workload.Row{Offset: 15 * time.Second, Owner: record.Owner(owner), Cost: time.Duration(share) * time.Second})
		r.Jobs = append(r.Jobs, history.Job{Row: uint32(owner), Status: record.StatusCertified, OutcomeTime: 20 * time.Second})
	}
	r.Trace.Rows = append(r.Trace.Rows, workload.Row{Offset: 9900 * time.Millisecond, Cost: 200 * time.Millisecond})
	r.Jobs = append(r.Jobs, history.Job{Row: record.OwnerCount, Status: record.StatusCertified, OutcomeTime: 10_300 * time.Millisecond})
	return r
}

func TestEachTargetCanBeMissed(t *testing.T) {
	setOwner := func(p99Ms *float64, refusalCount int) func(*Results) {
		return func(r *Results) {
			r.Trial.ByOwner[3] = check.OwnerTotals{Honest: true, Totals: check.Totals{AddedMs: latency.Percentiles{P99: p99Ms}, Refusals: refusalCount}}
		}
	}
	setP99 := func(p99Ms float64) func(*Results) { return func(r *Results) { r.Trial.HonestAddedMs.P99 = &p99Ms } }
	cases := ListHardCases(1)
	for _, test := range []struct {
		name, expected string
		edit           func(*Results)
	}{
		{"slow-seats", "(p99 without faults 40 ms): 131 ms, target at most 130 ms", setOwner(new(131.0), 0)},
		{"slow-seats", "honest refusals: 2", setOwner(new(1.0), 2)},
		{"slow-seats", "50%, target at least 70%", func(r *Results) { r.Trial.ByWorkerOwner[0].SlotUtilization = 1 }},
		{"slow-seats", "broken promises: 1", func(r *Results) { r.Reference.Violations = []check.Violation{{}} }},
		{"slow-seat-attacked", "+Inf ms, target at most 400 ms", setOwner(nil, 0)},
		{"seat-outage", "worst second's p99: +Inf", func(r *Results) { r.Trial.Timeline[1].Offered = 1 }},
		{"seat-outage", "80%, target at least 85%", func(r *Results) { r.Trial.ByWorkerOwner[0].SlotUtilization = 0.4 }},
		{"distance", "honest p50: 56 ms", func(r *Results) { r.Trial.HonestAddedMs.P50 = new(56.0) }},
		{"distance", "at most 85 ms", setP99(86)},
		{"distance-attacked", "at most 160 ms", setP99(161)},
		{"busy-device", "at most 90 ms", setP99(91)},
		{"busy-device", "floor +Inf", func(r *Results) { r.Reference.HonestAddedMs.P99 = nil }},
		{"cold-start", "at most 200 ms", setP99(201)},
		{"busy-links", "at most 50 ms", setP99(51)},
		{"overload-shares", "75%, target at least 85%", func(r *Results) { r.Trace.Rows[0].Cost = 3 * time.Second }},
		{"overload-shares", ": 0%", func(r *Results) { r.Jobs[4].OutcomeTime = 26 * time.Second }},
		{"overload-shares", "failed jobs: 1", func(r *Results) { r.Trial.Failed = 1 }},
		{"relay-death", "p99 (p99 without faults 40 ms): 300 ms, target at most 290 ms", func(r *Results) { r.Jobs[7].OutcomeTime += 100 * time.Millisecond }},
		{"relay-death", "later second (p99 without faults 40 ms): 291 ms", func(r *Results) {
			r.Trial.Timeline = []check.Second{{Second: 10, Offered: 1, AddedP99Ms: new(999.0)}, {Second: 11, Offered: 1, AddedP99Ms: new(291.0)}}
		}},
		{"relay-death", "p99 without faults: 401 ms", func(r *Results) { r.Reference.HonestAddedMs.P99 = new(401.0) }},
		{"relay-death", "honest refusals: 1", setOwner(new(40.0), 1)},
		{"slow-seats", "p99 without faults: 401 ms", func(r *Results) { r.Reference.HonestAddedMs.P99 = new(401.0) }},
		{"relay-death", "uncertified jobs: 1", func(r *Results) { r.Trial.Unresolved = 1 }},
		{"relay-death", "lost their relay: 0", func(r *Results) { r.Trial.Loads = nil }},
		{"power-cut", "1001 ms, target at most 1000 ms", func(r *Results) { r.Trial.Timeline[0].AddedP99Ms = new(1001.0) }},
		{"seat-cpu", "200 µs, target at most 100 µs", func(r *Results) { r.Trial.Seats[0].CPUSeconds = 0.2 }},
	} {
		c, results := cases[slices.IndexFunc(cases, func(c HardCase) bool { return c.Name == test.name })], buildPassingResults()
		require.Empty(t, slices.DeleteFunc(c.Judge(results), Figure.IsMet), test.name)
		test.edit(results)
		misses := slices.DeleteFunc(c.Judge(results), Figure.IsMet)
		require.Len(t, misses, 1, test.name)
		require.Contains(t, misses[0].String(), test.expected)
	}
}
