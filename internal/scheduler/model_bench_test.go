package scheduler_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	attackers = []record.Owner{2, 5}
	// portShares match the traffic of the scenarios, in which owner 0 offers 40% of the jobs.
	portShares  = [record.OwnerCount]uint32{4, 1, 1, 1, 1, 1, 1}
	equalShares = [record.OwnerCount]uint32{}
)

// drawPeakCostMs is between 50 and 2,000 with a mean of 250.
func drawPeakCostMs(random *rand.Rand) int {
	return min(50+int(124*math.Exp(random.NormFloat64())), 2000)
}

// newPeakScenario loads workerCount workers of 64 slots like the peak profile: 50 jobs/s for each,
// with one second in ten at burstFactor times the mean.
func newPeakScenario(workerCount, durationMs int, burstFactor float64, faults ...fault) scenario {
	rate := 50 * float64(workerCount)
	return scenario{
		workerCount: workerCount, slots: 64, deviceCount: 125 * workerCount, durationMs: durationMs,
		getCostMs: drawPeakCostMs, shares: portShares, inputBytes: 8000, faults: faults,
		getRate: func(nowMs int) float64 {
			if nowMs/1000%10 == 7 {
				return rate * burstFactor
			}
			return rate * (10 - burstFactor) / 9
		},
	}
}

type namedFaults struct {
	name   string
	faults []fault
}

// listAttacks returns the faults under which the tail must stay flat. Each starts at fromMs, when
// the attackers have a clean record. scale is the number of workers over 60.
func listAttacks(fromMs, scale int) []namedFaults {
	attacks := []namedFaults{
		{"withhold", []fault{{behavior: withhold}}},
		{"withhold_rare", []fault{{behavior: withhold, probability: 0.01}}},
		{"withhold_on_off", []fault{{behavior: withhold, periodMs: 4000, onMs: 2000, sparesShadows: true}}},
		{"withhold_pulses", []fault{{behavior: withhold, periodMs: 1000, onMs: 20, sparesShadows: true}}},
		{"withhold_victim", []fault{{behavior: withhold, victimOnly: true}}},
		{"forge", []fault{{behavior: forge}}},
		{"forge_rare", []fault{{behavior: forge, probability: 0.01}}},
		{"delay_to_slack", []fault{{behavior: delayToSlack, sparesShadows: true}}},
		{"delay_to_slack_5pct", []fault{{behavior: delayToSlack, probability: 0.05}}},
		{"delay_to_slow", []fault{{behavior: delayToSlow}}},
		{"delay_50ms_2pct", []fault{{behavior: delayFixed, amount: 50, probability: 0.02}}},
		{"delay_90ms_1pct", []fault{{behavior: delayFixed, amount: 90, probability: 0.01}}},
		{"delay_blocks", []fault{{behavior: delayBlocks, amount: 80}}},
		{"decline_late", []fault{{behavior: declineLate, probability: 0.02}}},
		{"vote_instantly", []fault{{behavior: voteInstantly}}},
		{"steer_to_self", []fault{{behavior: steerToSelf}, {behavior: withhold}}},
		{"steer_to_victim", []fault{{behavior: steerToVictim}}},
		{"late_inputs", []fault{{behavior: withholdInput, amount: 1500}, {behavior: withhold}}},
		{"late_relay", []fault{{behavior: withholdRelay, amount: 1500}}},
		{"bunched_inputs", []fault{{behavior: bunchInputs, amount: 2000}, {behavior: withhold}}},
		{"flood_short_phantoms", []fault{{behavior: floodPhantoms, amount: 5 * scale, costMs: 50}}},
		{"flood_long_phantoms", []fault{{behavior: floodPhantoms, amount: 5 * scale, costMs: 2000}}},
		{"flood_and_withhold", []fault{{behavior: floodPhantoms, amount: 5 * scale, costMs: 2000}, {behavior: withhold}}},
		{"kill_busiest_owner", []fault{{behavior: killOwner, owners: []record.Owner{0}}}},
		{"kill_two_owners", []fault{{behavior: killOwner}}},
		{"slow_worker", []fault{{behavior: slowWorker, owners: []record.Owner{1}, amount: 4}}},
		{"slow_worker_and_withhold", []fault{{behavior: slowWorker, owners: []record.Owner{1}, amount: 4}, {behavior: withhold}}},
	}
	for _, attack := range attacks {
		for index := range attack.faults {
			f := &attack.faults[index]
			if f.fromMs = fromMs; f.owners == nil {
				f.owners = attackers
			}
		}
	}
	return attacks
}

// listRampFaults returns a flood that grows by one job of costMs a millisecond every stepMs.
func listRampFaults(fromMs, stepMs, costMs int) (faults []fault) {
	for step := 4; step >= 0; step-- {
		faults = append(faults, fault{behavior: floodJobs, owners: attackers, fromMs: fromMs + step*stepMs, amount: step + 1, costMs: costMs})
	}
	return faults
}

// BenchmarkModel prints the tables of journal/hedging.md. Run it with -benchtime 1x.
func BenchmarkModel(b *testing.B) {
	const workerCount, durationMs, fromMs = 240, 60_000, 10_000
	withholding := fault{behavior: withhold, owners: attackers, fromMs: fromMs}
	run := func(name string, s scenario) { b.Run(name, func(b *testing.B) { reportModel(b, s) }) }
	run("fault_free", newPeakScenario(workerCount, durationMs, 1.2))
	for _, attack := range listAttacks(fromMs, workerCount/60) {
		run(attack.name, newPeakScenario(workerCount, durationMs, 1.2, attack.faults...))
	}
	run("hard/one_owner_floods", newPeakScenario(workerCount, durationMs, 1.2, fault{behavior: floodJobs, owners: attackers[:1], fromMs: fromMs, amount: 10, costMs: 250}))
	run("hard/two_owners_flood", newPeakScenario(workerCount, durationMs, 1.2, fault{behavior: floodJobs, owners: attackers, fromMs: fromMs, amount: 10, costMs: 250}))
	for _, amount := range []int{10, 20, 40} {
		pulses := fault{behavior: floodJobs, owners: attackers, fromMs: fromMs, amount: amount, costMs: 250, periodMs: 3000, onMs: 100}
		run(fmt.Sprintf("pulses/%d", amount), newPeakScenario(workerCount, durationMs, 1.2, pulses))
		run(fmt.Sprintf("pulses/%d_and_withhold", amount), newPeakScenario(workerCount, durationMs, 1.2, pulses, withholding))
		run(fmt.Sprintf("pulses/%d_and_silence", amount), newPeakScenario(workerCount, durationMs, 1.2, pulses, fault{behavior: killOwner, owners: attackers, fromMs: fromMs}))
	}
	run("hard/ramp", newPeakScenario(workerCount, durationMs, 1.2, listRampFaults(fromMs, 10_000, 250)...))
	run("hard/owners_burst_1.5", newPeakScenario(workerCount, durationMs, 1.5))
	run("hard/burst_1.5", newPeakScenario(workerCount, durationMs, 1.5, withholding))
	run("hard/third_killed", newPeakScenario(workerCount, durationMs, 1.2, withholding, fault{behavior: killOwner, owners: []record.Owner{3}, fromMs: 2 * fromMs}))
	run("hard/third_slow", newPeakScenario(workerCount, durationMs, 1.2, withholding, fault{behavior: slowOwner, owners: []record.Owner{3}, fromMs: 2 * fromMs, amount: 3}))
	for name, third := range map[string]behavior{"killed": killOwner, "slow": slowOwner} {
		s := newPeakScenario(workerCount*3/4, durationMs, 1.2, withholding, fault{behavior: third, owners: []record.Owner{3}, fromMs: 2 * fromMs, amount: 3})
		s.workerCount = workerCount
		run("hard/third_"+name+"_at_9000", s)
	}
	run("scale/1000_workers", func() scenario {
		s := newPeakScenario(workerCount, durationMs, 1.2)
		s.workerCount, s.deviceCount = 1000, 300_000
		return s
	}())
	for _, policy := range []string{placement.NameLoadAware, placement.NameRandom} {
		for extra := range placement.MaxExtraReplicas + 1 {
			for _, faults := range [][]fault{nil, {withholding}} {
				s := newPeakScenario(workerCount, durationMs, 1.2, faults...)
				s.policy, s.extra = policy, extra
				run(fmt.Sprintf("replicas/%s/extra_%d/withholders_%d", policy, extra, 2*len(faults)), s)
			}
		}
	}
}

func reportModel(b *testing.B, s scenario) {
	var r *report
	for b.Loop() {
		r = runModel(b, s)
	}
	suspectCount := 0
	for _, owner := range r.status.Owners {
		suspectCount += len(slices.DeleteFunc(owner.Suspects[:], func(suspect bool) bool { return !suspect }))
	}
	for unit, value := range map[string]float64{
		"ns/op": 0, "p50": float64(r.getPercentileMs(50, 0)), "p99": float64(r.getPercentileMs(99, 0)), "p99.9": float64(r.getPercentileMs(99.9, 0)),
		"runs/job": r.getRunsPerJob(), "transfers/job": r.getTransfersPerJob(), "partners": float64(len(r.partners)) / float64(r.workerCount),
		"refused": float64(r.refusalCount), "failed": float64(r.offeredCount - len(r.addedMs)), "suspects": float64(suspectCount),
		"repaired%":    100 * float64(r.stats.Repairs) / float64(r.stats.Assignments),
		"apply-ns/job": float64(r.applyTime.Nanoseconds()) / float64(r.stats.Assignments),
	} {
		b.ReportMetric(value, unit)
	}
}
