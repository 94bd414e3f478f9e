package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// These tests check the promises of docs/scheduling.md on the relays' path. All times are simulated. -first-seed selects other seeds.

// maxTail is 1.5 times the p99 of added latency without faults.
const maxTail = 96 * time.Millisecond

var (
	allOwners    = []record.Owner{0, 1, 2, 3, 4, 5, 6}
	honestOwners = []record.Owner{0, 1, 3, 4, 6}
)

// The seat of the busiest owner fails during the overload.
func TestRelaysKeepThroughputAndSharesInOverload(t *testing.T) {
	forEachShares(t, func(t *testing.T, shares [record.OwnerCount]uint32) {
		const from, failureTime, duration = 5 * time.Second, 15 * time.Second, 25 * time.Second
		r := loadRun{slotCount: 16, shares: shares, duration: duration, getLoad: scaleTraffic(3), addFaults: func(s *simulation) {
			s.schedule(failureTime, func() { s.nodes[0].crashProcess() })
		}}.run(t)
		// Runs take a 32nd more than their cost on average.
		const peak = 32.0 / 33
		require.Greater(t, r.getUtilization(from, failureTime, allOwners...), 0.95*peak)
		require.Greater(t, r.getUtilization(failureTime, duration, allOwners...), 0.95*peak)
		for _, owner := range allOwners {
			require.Greater(t, r.getUtilization(from, duration, owner), 0.85*peak*float64(shares[owner])/float64(shares[0]+6), "owner %d", owner)
		}
		require.Zero(t, r.suspectRows)
		require.Less(t, r.stats.Repairs+r.stats.Skips[scheduler.SkipRefused], r.stats.Assignments/1000, "jobs whose binding the log has not taken")
	})
}

// addFlood returns a loadRun.getLoad in which each of liars also offers getFlood.
func addFlood(load float64, getFlood func(at time.Duration) float64) func(record.Owner, time.Duration) float64 {
	return func(owner record.Owner, at time.Duration) float64 {
		if slices.Contains(liars, owner) {
			return load*portTraffic[owner] + getFlood(at)
		}
		return load * portTraffic[owner]
	}
}

func getSteadyFlood(time.Duration) float64 { return 0.5 }

func getPulses(at time.Duration) float64 {
	if at%(4*time.Second) < 3900*time.Millisecond {
		return 0
	}
	return 6
}

func TestRelayedTailStaysFlatUnderFloods(t *testing.T) {
	forEachShares(t, func(t *testing.T, shares [record.OwnerCount]uint32) {
		const from = 2 * time.Second
		for name, getFlood := range map[string]func(time.Duration) float64{
			"steady": getSteadyFlood, "pulses": getPulses, "growing": func(at time.Duration) float64 { return at.Seconds() / 20 },
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				r := loadRun{slotCount: 32, shares: shares, duration: 10 * time.Second, getLoad: addFlood(0.6, getFlood)}.run(t)
				withinShares := honestOwners
				if shares != portShares {
					withinShares = honestOwners[1:]
				}
				require.Zero(t, r.countRefusedJobs(withinShares...))
				require.Less(t, r.getPercentile(99, from, withinShares...), maxTail)
				require.Zero(t, r.suspectRows)
				require.Greater(t, r.getUtilization(from, r.duration, allOwners...), 0.7, "the flood may use free slots")
			})
		}
	})
}

func TestEqualSharesServeTheBusiestOwnerThroughRelays(t *testing.T) {
	t.Parallel()
	r := loadRun{slotCount: 32, duration: 10 * time.Second, getLoad: scaleTraffic(0.85)}.run(t)
	require.Zero(t, r.countRefusedJobs(allOwners...))
	require.Less(t, r.stats.Repairs, r.stats.Assignments/1000)
}

// The tail counts from 4 s after the attack's start.
func TestRelayedTailStaysFlatUnderAttack(t *testing.T) {
	t.Parallel()
	for name, lies := range map[string]map[lie]float64{
		"withhold":      {lieWithheldRuns: 1},
		"withhold_some": {lieWithheldRuns: 0.1},
		"forge_rare":    {lieForgedOutputs: 0.01},
		"delay":         {lieLateMessages: 0.5},
		"false_replies": {lieFalseReplies: 1, lieWithheldRuns: 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := loadRun{slotCount: 32, shares: portShares, duration: 20 * time.Second, getLoad: scaleTraffic(0.5), lies: lies, liesFrom: time.Second}.run(t)
			require.Zero(t, r.countRefusedJobs(honestOwners...))
			require.Less(t, r.getPercentile(99, 5*time.Second, honestOwners...), maxTail)
			for _, owner := range honestOwners {
				require.Zero(t, r.suspectRows[owner], "owner %d", owner)
			}
		})
	}
}

// Each load exceeds the five honest owners' slots, unless the jobs of the other two give way.
func TestWithholdersGiveWayToRelayedJobs(t *testing.T) {
	t.Parallel()
	for name, getLoad := range map[string]func(record.Owner, time.Duration) float64{
		"flood": addFlood(0.55, getSteadyFlood), "pulses": addFlood(0.55, getPulses), "steady": addFlood(0.55, func(time.Duration) float64 { return 0.1 }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := loadRun{slotCount: 32, shares: portShares, duration: 20 * time.Second, getLoad: getLoad, lies: map[lie]float64{lieWithheldRuns: 1}}.run(t)
			require.Zero(t, r.countRefusedJobs(honestOwners...))
			require.Less(t, r.getPercentile(99, 5*time.Second, honestOwners...), maxTail)
			require.Equal(t, [record.OwnerCount]int{2: record.OwnerCount, 5: record.OwnerCount}, r.suspectRows)
		})
	}
}

func TestSlowSeatOrWorkerMakesNobodySuspectThroughRelays(t *testing.T) {
	t.Parallel()
	for name, addFaults := range map[string]func(*simulation){
		"paused seat": func(s *simulation) { s.nodes[3].running.pauseTime = s.now + 8*time.Second },
		"slow worker": func(s *simulation) { s.workload.workers[2].slowdown, s.workload.workers[2].slowUntil = 2, time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := loadRun{slotCount: 32, shares: portShares, duration: 15 * time.Second, getLoad: scaleTraffic(0.5), addFaults: addFaults}.run(t)
			require.Zero(t, r.suspectRows)
			require.Zero(t, r.countRefusedJobs(allOwners...))
			require.Zero(t, r.stats.BestEffortJobs)
		})
	}
}

func TestRelayedLongJobsFailNoJob(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]loadRun{
		"one slot":   {slotCount: 1, costMs: 2000, duration: 30 * time.Second, getLoad: scaleTraffic(4)},
		"four slots": {slotCount: 4, costMs: 4000, duration: 30 * time.Second, getLoad: scaleTraffic(4)},
		"withhold":   {slotCount: 5, costMs: 8000, duration: 40 * time.Second, getLoad: scaleTraffic(0.6), lies: map[lie]float64{lieWithheldRuns: 1}},
		"longest":    {slotCount: 5, costMs: 10_000, duration: 30 * time.Second, getLoad: scaleTraffic(4)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run.run(t)
		})
	}
}

func TestInputCostKeepsTheThroughputInOverload(t *testing.T) {
	t.Parallel()
	const from, duration = 5 * time.Second, 30 * time.Second
	run := loadRun{slotCount: 1, costMs: 4000, inputBytes: 100_000, duration: duration, getLoad: scaleTraffic(4)}
	expected := run.run(t).getUtilization(from, duration, allOwners...)
	run.hasInputCost = true
	require.InEpsilon(t, expected, run.run(t).getUtilization(from, duration, allOwners...), 0.15)
}

// A worker accepts a run without a look at its memory, and the log replaces it too late for a long job.
func TestShortInputMemoryFailsNoJob(t *testing.T) {
	t.Parallel()
	_, result := loadRun{slotCount: 64, costMs: 10_000, inputBytes: 5e6, inputMemoryBytes: 64 << 20, duration: 10 * time.Second, getLoad: scaleTraffic(0.67)}.simulate()
	var violation error
	for _, found := range result.Violations {
		require.Equal(t, ConcernJobFailure, found.Concern)
		violation = fmt.Errorf("%v", found)
	}
	knownbug.ExpectFailure(t, "LI3", violation)
}
