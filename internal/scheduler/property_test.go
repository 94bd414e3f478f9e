package scheduler_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/randomscenario"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	seedCount = flag.Uint64("seeds", 20, "number of random scenarios for each property")
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first random scenario")
)

var modelFaults = map[faults.Behavior]fault{
	faults.WithholdOutput: {behavior: withhold}, faults.ForgeOutput: {behavior: forge}, faults.DelayOutput: {behavior: delayToSlack},
	faults.SteerToSelf: {behavior: steerToSelf}, faults.WithholdInput: {behavior: withholdRelay, amount: 1500}, faults.ReportIdle: {behavior: reportIdle},
	faults.Flood: {behavior: floodPhantoms, amount: 2}, faults.FloodWithInputs: {behavior: floodJobs, amount: 2},
}

func runRandomScenario(t *testing.T, drawn *randomscenario.Scenario, run randomscenario.Run) *report {
	s := newSteadyScenario(drawn.WorkerCount, drawn.Slots, int(drawn.DurationMs), 0)
	s.seed, s.shares, s.slowdowns, s.runNoise, s.arrivals = drawn.Seed, drawn.Shares, drawn.Slowdowns, drawn.RunNoise, run.Arrivals
	s.drainMs = scheduler.DeadlineMs
	for _, labFault := range run.Faults {
		if labFault.Target.Owner != drawn.ByzantineOwners[0] {
			continue
		}
		f := modelFaults[labFault.Behavior]
		f.owners, f.fromMs, f.victimOnly, f.victim = drawn.ByzantineOwners, int(labFault.AtMs), labFault.VictimOwner != nil, drawn.Subject
		if labFault.DurationMs != nil {
			f.untilMs = f.fromMs + int(*labFault.DurationMs)
		}
		s.faults = append(s.faults, f)
	}
	return runModel(t, s)
}

// isAtOnset reports whether a job offered at offerMs may be running when trusted owners begin to attack the votes. No
// scheduler can spare such a job a second run, and a scenario is too short to dilute those jobs.
func isAtOnset(drawn *randomscenario.Scenario, offerMs int) bool {
	return slices.ContainsFunc(drawn.Trial.Faults, func(f faults.Fault) bool {
		return modelFaults[f.Behavior].behavior <= delayToSlack && offerMs > int(f.AtMs)-4000 && offerMs < int(f.AtMs)+2000
	})
}

// checkScenario requires that no honest job fails and that the subject has no refusal. It returns an error if the subject's
// p99 exceeds maxRatio times the reference's.
func checkScenario(t *testing.T, drawn *randomscenario.Scenario, maxRatio float64) error {
	includes := func(owner record.Owner, offerMs int) bool {
		return owner == drawn.Subject && !isAtOnset(drawn, offerMs)
	}
	trial, reference := runRandomScenario(t, drawn, drawn.Trial), runRandomScenario(t, drawn, drawn.Reference)
	trialMs, referenceMs := trial.selectPercentileMs(99, includes), reference.selectPercentileMs(99, includes)
	refusalCount := trial.ownerRefusalCounts[drawn.Subject]
	isMet := refusalCount == 0 && float64(trialMs) <= maxRatio*float64(referenceMs)
	t.Logf("%s of seed %d is %t: p99 %d ms against %d with %d refusals, on %d workers of %d slots",
		drawn.Property, drawn.Seed, isMet, trialMs, referenceMs, refusalCount, drawn.WorkerCount, drawn.Slots)
	require.Zero(t, trial.failureCount+reference.failureCount)
	require.Zero(t, refusalCount)
	return checkLimit("p99 in ms", float64(trialMs), maxRatio*float64(referenceMs))
}

// latencyMissSeeds miss the bound on latency, for the reasons in journal/shares.md. About 4% of all seeds do.
var latencyMissSeeds = map[randomscenario.Property][]uint64{randomscenario.Isolation: {8, 18}, randomscenario.Conservation: {14, 16}}

func checkProperty(t *testing.T, property randomscenario.Property, maxRatio float64) {
	t.Parallel()
	seeds := slices.Clone(latencyMissSeeds[property])
	for seed := range *seedCount {
		seeds = append(seeds, *firstSeed+seed)
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			err := checkScenario(t, randomscenario.Draw(randomscenario.Spec{Property: property, Seed: seed, DurationMs: 30_000}), maxRatio)
			if slices.Contains(latencyMissSeeds[property], seed) {
				knownbug.ExpectFailure(t, "T3", err)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestIsolation(t *testing.T) { checkProperty(t, randomscenario.Isolation, 1.5) }

func TestWorkConservation(t *testing.T) { checkProperty(t, randomscenario.Conservation, 2) }

// In this scenario most machines are over 1.5 times too slow, which looks like shared cores, and two owners' jobs have no inputs.
func TestJobsWithoutInputsDoNotStopASlowFleet(t *testing.T) {
	t.Parallel()
	drawn := randomscenario.Draw(randomscenario.Spec{Property: randomscenario.Isolation, Seed: 3279, DurationMs: 30_000})
	r := runRandomScenario(t, drawn, drawn.Trial)
	require.Zero(t, r.failureCount)
	require.Greater(t, slices.Min(r.certifiedCostMs[:30]), r.certifiedCostMs[0]/5, "certified cost in the worst second")
}
