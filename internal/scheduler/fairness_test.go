package scheduler_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// usage holds what each owner got in a period of a run.
type usage struct {
	// runCounts is indexed by worker owner, and omits shadows. The others are indexed by device owner.
	runCounts, certifiedCostsMs [record.OwnerCount]float64
	lowestClasses               [record.OwnerCount]priority.Class
}

// measureUsage makes s fill the result for the period from fromMs until untilMs.
func measureUsage(s *scenario, fromMs, untilMs int) *usage {
	u, previous, costsMs := new(usage), s.onCommit, map[record.JobID]uint32{}
	s.onCommit = func(m *model, commit scheduler.Commit, result *scheduler.Result) {
		if previous != nil {
			previous(m, commit, result)
		}
		assignments := filterRecords[*record.Assignment](result.Records)
		for _, assignment := range assignments {
			costsMs[assignment.Request.JobID] = assignment.Request.CostMs
		}
		if m.nowMs < fromMs || m.nowMs >= untilMs {
			return
		}
		for _, assignment := range assignments {
			for _, replica := range assignment.Replicas {
				u.runCounts[replica.Worker.Owner]++
			}
		}
		for _, outcome := range filterRecords[*record.Outcome](result.Records) {
			u.certifiedCostsMs[outcome.JobID.Device.Owner] += float64(costsMs[outcome.JobID])
		}
		for _, task := range slices.Concat(result.NewTasks, result.UpdatedTasks) {
			class := &u.lowestClasses[task.Request.JobID.Device.Owner]
			*class = max(*class, task.Class)
		}
	}
	return u
}

// getSharePercent returns the cost that owner had certified, as a percentage of its part by shares of all owners' cost.
func (u *usage) getSharePercent(owner record.Owner, shares [record.OwnerCount]uint32) float64 {
	var totalCostMs, totalShare float64
	for index, share := range shares {
		totalCostMs, totalShare = totalCostMs+u.certifiedCostsMs[index], totalShare+float64(max(share, 1))
	}
	return 100 * u.certifiedCostsMs[owner] / totalCostMs * totalShare / float64(max(shares[owner], 1))
}

// newOverloadScenario offers loadFactor times the capacity, in the proportions of portShares, and ends without draining.
func newOverloadScenario(workerCount, slots, durationMs int, loadFactor float64, faults ...fault) scenario {
	s := newSteadyScenario(workerCount, slots, durationMs, loadFactor*computeCapacity(workerCount, slots))
	s.faults, s.drainMs, s.runNoise = faults, 1, 0.05
	return s
}

func TestSharesHoldInOverload(t *testing.T) {
	forEachShares(t, func(t *testing.T, shares [record.OwnerCount]uint32) {
		const workerCount, slots = 14, 32
		for _, loadFactor := range []float64{2, 4} {
			s := newOverloadScenario(workerCount, slots, 35_000, loadFactor)
			u := measureUsage(&s, 15_000, s.durationMs)
			r := runWithShares(t, shares, s)
			for owner := range record.Owner(record.OwnerCount) {
				require.GreaterOrEqual(t, u.getSharePercent(owner, shares), 90.0, "owner %d at %v times the capacity", owner, loadFactor)
			}
			require.GreaterOrEqual(t, r.getUtilization(workerCount*slots, 15, 35), 0.95)
			require.Zero(t, r.suspectRows)
			require.Zero(t, r.failureCount)
		}
	})
}

// Just beyond the capacity, the queues grow for long while the jobs are still guaranteed.
func TestSlightOverloadMakesNobodySuspect(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newOverloadScenario(21, 40, 15_000, 1.05)
		s.seed = seed
		require.Zero(t, runModel(t, s).suspectRows, "seed %d", seed)
	}
}

// getWorkPercent returns the runs of owner in the 3 s from fromMs, as a percentage of those without faults.
func getWorkPercent(t *testing.T, owner record.Owner, fromMs int, faults ...fault) float64 {
	const rate = 350
	s := newSteadyScenario(7, 64, fromMs+3000, rate)
	reference := s
	expected, actual := measureUsage(&reference, fromMs, s.durationMs), measureUsage(&s, fromMs, s.durationMs)
	s.faults = faults
	runModel(t, reference)
	r := runModel(t, s)
	requireAllCertified(t, r)
	require.Zero(t, r.refusalCount)
	return 100 * actual.runCounts[owner] / expected.runCounts[owner]
}

// A silent seat changes no counter. One that was late is avoided until shadows have lowered its scores.
func TestReturningOwnerGetsItsWork(t *testing.T) {
	t.Parallel()
	const fromMs = 2000
	for name, outage := range map[string]fault{
		"short_pause": {behavior: pauseSeat, untilMs: fromMs + 200},
		"pause":       {behavior: pauseSeat, untilMs: fromMs + 1000},
		"crash":       {behavior: killOwner, untilMs: fromMs + 6000},
		"lag":         {behavior: lagSeat, untilMs: fromMs + 5000, amount: 1500},
		"late_blocks": {behavior: slowSeat, untilMs: fromMs + 5000, amount: 300},
	} {
		for _, owner := range []record.Owner{0, 3} {
			t.Run(fmt.Sprintf("%s_of_owner_%d", name, owner), func(t *testing.T) {
				t.Parallel()
				outage, delayMs := outage, 2000
				if outage.owners, outage.fromMs = []record.Owner{owner}, fromMs; outage.behavior == lagSeat {
					earlyPercent := getWorkPercent(t, owner, outage.untilMs+outage.amount+delayMs, outage)
					knownbug.ExpectFailure(t, "SP1", checkLimit("percentage of the work that is missing after 2 s", 100-earlyPercent, 20))
					delayMs = 45_000
				}
				require.GreaterOrEqual(t, getWorkPercent(t, owner, outage.untilMs+outage.amount+delayMs, outage), 80.0)
			})
		}
	}
}

// Each pause costs the jobs in flight a further run.
func TestRepeatedAbsencesKeepAnOwnerAvoided(t *testing.T) {
	t.Parallel()
	pauses := fault{behavior: pauseSeat, owners: attackers[:1], fromMs: 2000, untilMs: 10_000, periodMs: 3000, onMs: 500}
	knownbug.ExpectFailure(t, "SP1", checkLimit("percentage of the usual work", getWorkPercent(t, attackers[0], 11_000, pauses), 40))
}

func TestAbsenceDoesNotClearAForgery(t *testing.T) {
	t.Parallel()
	forgery := fault{behavior: forge, owners: attackers[:1], fromMs: 1000, untilMs: 1100}
	pause := fault{behavior: pauseSeat, owners: attackers[:1], fromMs: 3000, untilMs: 4000}
	require.Zero(t, getWorkPercent(t, attackers[0], 6000, forgery, pause))
}

func TestLaggingSeatKeepsItsDevicesGuaranteed(t *testing.T) {
	t.Parallel()
	for _, lagMs := range []int{2000, 4000} {
		s := newPeakScenario(14, 15_000, 1, fault{behavior: lagSeat, owners: attackers, fromMs: 1000, amount: lagMs})
		u := measureUsage(&s, 0, s.durationMs)
		r := runModel(t, s)
		requireAllCertified(t, r)
		require.Zero(t, r.refusalCount)
		require.Zero(t, r.suspectRows)
		for _, owner := range attackers {
			require.Equal(t, priority.Guaranteed, u.lowestClasses[owner])
		}
	}
}

// The seat looks like one that withholds. Its devices' backlog then enters at another seat, and looks like a flood.
func TestBacklogBehindAStalledSeatIsNotPenalized(t *testing.T) {
	t.Parallel()
	const owner, fromMs, backlogMs = 3, 500, 6000
	s := newSteadyScenario(14, 64, 12_000, 800)
	s.faults = []fault{{behavior: stallApplier, owners: []record.Owner{owner}, fromMs: fromMs, amount: backlogMs}}
	u := measureUsage(&s, 0, s.durationMs)
	r := runModel(t, s)
	requireAllCertified(t, r)
	require.Less(t, u.lowestClasses[owner], priority.Penalized)
	knownbug.ExpectFailure(t, "F1", checkLimit("rows that hold the owner suspect", r.suspectRows[owner], 0))
}

// With equal shares, owner 0 is beyond its share, and the withholders keep theirs until their flood is penalized.
func TestLateFloodOfWithholdersRefusesNoHonestOwner(t *testing.T) {
	t.Parallel()
	s := newOverloadScenario(14, 64, 50_000, 0.8, fault{behavior: withhold, owners: attackers}, fault{behavior: floodJobs, owners: attackers, fromMs: 20_000, amount: 2})
	r := runWithShares(t, equalShares, s)
	require.Zero(t, r.failureCount)
	require.Equal(t, r.ownerRefusalCounts[0], r.refusalCount, "refusals of the owners within their shares")
	knownbug.ExpectFailure(t, "F2", checkLimit("refusal count of owner 0", r.refusalCount, 0))
}

func TestWithheldVotesCostShareOnlyOverMinutes(t *testing.T) {
	t.Parallel()
	s := newOverloadScenario(7, 64, 200_000, 2, fault{behavior: withhold, owners: attackers, probability: 0.03})
	early, late := measureUsage(&s, 10_000, 25_000), measureUsage(&s, 170_000, s.durationMs)
	require.Zero(t, runModel(t, s).failureCount)
	for owner := range record.Owner(record.OwnerCount) {
		earlyPercent, latePercent := early.getSharePercent(owner, portShares), late.getSharePercent(owner, portShares)
		t.Logf("owner %d gets %.0f%% of its share at first, and %.0f%% after three minutes", owner, earlyPercent, latePercent)
		require.GreaterOrEqual(t, earlyPercent, 85.0)
		if slices.Contains(attackers, owner) {
			require.Less(t, latePercent, 80.0)
		} else {
			require.Greater(t, latePercent, 95.0)
		}
	}
}

// runWithholdingFlood has two owners withhold their votes. Only the one that also floods is penalized.
func runWithholdingFlood(t *testing.T, observe observer) {
	s := newSteadyScenario(14, 8, 25_000, 30)
	s.deviceCount, s.drainMs = 70, 1
	s.faults = []fault{{behavior: withhold, owners: attackers}, {behavior: floodJobs, owners: attackers[:1], fromMs: 12_000, amount: 1, costMs: 500, probability: 0.05}}
	u := measureUsage(&s, 0, s.durationMs)
	require.Zero(t, runObserved(t, s, observe).failureCount)
	require.Equal(t, []priority.Class{priority.Penalized, priority.BestEffort}, []priority.Class{u.lowestClasses[attackers[0]], u.lowestClasses[attackers[1]]})
}
