package simulator

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file runs a given load through the relays, and reports what each owner got.

const (
	loadWorkersPerOwner = 2
	loadClientsPerOwner = 3
	loadInputBytes      = 1000
	// meanLoadCost is that of drawLoadCostMs.
	meanLoadCost = 500 * time.Millisecond
	// A device with maxUnackedJobs offers no more, so that an overload leaves no backlog of minutes.
	maxUnackedJobs = 32
)

var (
	liars = []record.Owner{2, 5}
	// portTraffic gives owner 0 40% of the jobs.
	portTraffic = [record.OwnerCount]float64{0.4, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1}
	portShares  = [record.OwnerCount]uint32{4, 1, 1, 1, 1, 1, 1}
)

// loadRun describes one run. Its times count from the start of the load.
type loadRun struct {
	slotCount int
	// shares are equal if they are zero.
	shares   [record.OwnerCount]uint32
	duration time.Duration
	// getLoad returns the fraction of all slots that the jobs of owner demand.
	getLoad func(owner record.Owner, at time.Duration) float64
	// costMs replaces drawLoadCostMs unless it is 0.
	costMs uint32
	// hasInputCost selects the user's kernel, with all but the least of costMs as its input cost.
	hasInputCost bool
	// inputMemoryBytes is that of each worker, or 0 for no limit.
	inputMemoryBytes int64
	// These replace loadWorkersPerOwner, loadClientsPerOwner and loadInputBytes unless they are 0.
	workersPerOwner, clientsPerOwner int
	inputBytes                       uint32
	// liars tell lies, each with its probability, from liesFrom on.
	lies     map[lie]float64
	liesFrom time.Duration
	// addFaults may schedule faults.
	addFaults func(*simulation)
}

// scaleTraffic returns a loadRun.getLoad that divides load by portTraffic.
func scaleTraffic(load float64) func(record.Owner, time.Duration) float64 {
	return func(owner record.Owner, _ time.Duration) float64 { return load * portTraffic[owner] }
}

// drawLoadCostMs is between 50 and 2,000.
func (s *simulation) drawLoadCostMs() uint32 {
	return min(50+uint32(298*math.Exp(s.random.NormFloat64())), 2000)
}

type loadReport struct {
	loadRun
	*simulation
	startTime time.Duration
	// suspectRows holds the most rows that held each owner suspect at one time.
	suspectRows [record.OwnerCount]int
	stats       scheduler.Stats
}

func (l loadRun) simulate() (*loadReport, Result) {
	l.workersPerOwner, l.clientsPerOwner = cmp.Or(l.workersPerOwner, loadWorkersPerOwner), cmp.Or(l.clientsPerOwner, loadClientsPerOwner)
	r := &loadReport{loadRun: l}
	return r, runSeed(*firstSeed, func(s *simulation) {
		r.simulation = s
		r.startFleet()
		for owner := range record.Owner(record.OwnerCount) {
			r.offerJobs(slices.DeleteFunc(slices.Clone(s.workload.devices), func(d *device) bool { return d.id.Owner != owner }))
		}
		s.schedule(l.liesFrom, func() { s.lieProbabilities = l.lies })
		if l.addFaults != nil {
			l.addFaults(s)
		}
		for s.now < r.startTime+l.duration || r.hasAcceptedJob() && s.now < r.startTime+l.duration+outcomeDeadline {
			s.runFor(waitingInterval)
			r.observeLog()
		}
	})
}

// run fails the test if an honest owner's job fails, or any other checker finds a violation.
func (l loadRun) run(t *testing.T) *loadReport {
	r, result := l.simulate()
	require.Empty(t, result.Violations)
	t.Logf("%d jobs, %d refused, p50 %v, p99 %v, %.3f runs for each job, %d repairs, %d refusals in the log, extensions %v, suspect rows %v", len(r.workload.jobs), r.countRefusedJobs(r.listHonestOwners()...),
		r.getPercentile(50, 0, r.listHonestOwners()...), r.getPercentile(99, 0, r.listHonestOwners()...), r.getRunsPerJob(), r.stats.Repairs, r.stats.Skips[scheduler.SkipRefused], r.stats.Extensions, r.suspectRows)
	return r
}

func (r *loadReport) startFleet() {
	s, shape := r.simulation, workloadShape{
		minWorkerCount: r.workersPerOwner, maxWorkerCount: r.workersPerOwner, slotCount: r.slotCount, maxLatency: time.Millisecond, minUplinkRate: 125e6,
	}
	for _, owner := range liars {
		if r.lies != nil {
			s.nodes[owner].adversary = &adversary{behavior: BehaviorCorrect}
		}
	}
	for owner := range record.Owner(record.OwnerCount * r.clientsPerOwner) {
		shape.clientOwners = append(shape.clientOwners, owner%record.OwnerCount)
	}
	if s.inputMemoryBytes, shape.inputSizes = r.loadRun.inputMemoryBytes, []uint32{r.inputBytes}; r.hasInputCost {
		s.userKernel = newUserKernel(uint16(uint64(r.costMs-minUserKernelCostMs) << 20 / uint64(r.inputBytes)))
	}
	s.consortium = testconsortium.New(func(definition *manifest.Definition) {
		s.userKernel.addTo(definition)
		definition.LeadersPerRound = record.OwnerCount
		for index := range definition.Owners {
			definition.Owners[index].ContractedSlots, definition.Owners[index].Share = uint32(r.workersPerOwner*r.slotCount), r.shares[index]
		}
		for index := range definition.Kernels {
			definition.Kernels[index].MaxCostMs = max(definition.Kernels[index].MaxCostMs, r.costMs)
		}
	})
	s.retainedSnapshots, s.maxSaveDuration, s.minRoundDuration = 2, time.Millisecond, 25*time.Millisecond
	s.drawSyncDuration = func() time.Duration { return 500 * time.Microsecond }
	s.network.setLatencies(100*time.Microsecond, time.Millisecond)
	for _, gateway := range s.startWorkload(shape).clients {
		gateway.usesSeats = false
	}
	s.lieProbabilities = nil
	for _, member := range s.nodes {
		member.start()
	}
	s.runFor(warmUpDuration)
	r.startTime = s.now
}

func (r *loadReport) getSlotCount() int { return record.OwnerCount * r.workersPerOwner * r.slotCount }

// offerJobs lets the devices of one owner submit at random times.
func (r *loadReport) offerJobs(devices []*device) {
	const step = 10 * time.Millisecond
	s, meanCost := r.simulation, cmp.Or(time.Duration(r.costMs)*time.Millisecond, meanLoadCost)
	owedCount := -s.random.ExpFloat64()
	for at := time.Duration(0); at < r.duration; at += step {
		owedCount += r.getLoad(devices[0].id.Owner, at) * float64(r.getSlotCount()) / record.VoteQuorum * step.Seconds() / meanCost.Seconds()
		for ; owedCount > 0; owedCount -= s.random.ExpFloat64() {
			d, costMs := drawElement(s, devices...), cmp.Or(r.costMs, s.drawLoadCostMs())
			s.schedule(at+s.drawDuration(0, step), func() {
				request := record.Request{JobID: record.JobID{Device: d.id, Sequence: uint64(len(d.jobs)) + 1}, Kernel: "cold-chain", KernelVersion: 1, CostMs: costMs, InputBytes: cmp.Or(r.inputBytes, loadInputBytes)}
				if r.hasInputCost {
					request.Kernel, request.CostMs = userKernelName, minUserKernelCostMs
				}
				if len(d.jobs) > 0 {
					request.PreviousDigest = d.jobs[len(d.jobs)-1].digest
				}
				if len(d.jobs) < maxUnackedJobs || !d.jobs[len(d.jobs)-maxUnackedJobs].awaitsAck() {
					s.workload.addJob(d, request)
				}
			})
		}
	}
}

// hasAcceptedJob reports whether an honest owner's job that was logged during the load is still open.
func (r *loadReport) hasAcceptedJob() bool {
	return slices.ContainsFunc(r.workload.jobs, func(j *job) bool {
		logged := r.checker.jobs.loggedByDigest[j.digest]
		return logged != nil && logged.assignedAt < r.startTime+r.duration && !j.hasEnded && j.isPromised()
	})
}

// observeLog reads the last seat, which no test faults.
func (r *loadReport) observeLog() {
	state := r.nodes[record.OwnerCount-1].process.application.(*seat).executor.GetScheduler()
	status := state.GetStatus()
	for owner := range r.suspectRows {
		r.suspectRows[owner] = max(r.suspectRows[owner], countMatches(status.Owners[:], func(row scheduler.OwnerStatus) bool { return row.Suspects[owner] }))
	}
	r.stats = state.GetStats()
}

func (r *loadReport) countRefusedJobs(owners ...record.Owner) int {
	return countMatches(r.workload.jobs, func(j *job) bool { return j.history.lastRefusal != "" && slices.Contains(owners, j.device.id.Owner) })
}

// getPercentile returns one of the added latency of the jobs of owners that were offered from a time on. An open job counts with its age.
func (r *loadReport) getPercentile(percent int, from time.Duration, owners ...record.Owner) time.Duration {
	var latencies []time.Duration
	for _, j := range r.workload.jobs {
		if j.history.submittedAt >= r.startTime+from && slices.Contains(owners, j.device.id.Owner) {
			// The simulator's runs take up to a sixteenth more than their cost.
			latencies = append(latencies, cmp.Or(j.history.endedAt, r.now)-j.history.submittedAt-r.computeCost(&j.request)*17/16)
		}
	}
	slices.Sort(latencies)
	return latencies[percent*(len(latencies)-1)/100].Round(time.Millisecond)
}

// getUtilization returns the fraction of all slots that ran the jobs of owners which were certified, each evenly from its assignment to its end.
func (r *loadReport) getUtilization(from, until time.Duration, owners ...record.Owner) (utilization float64) {
	for _, j := range r.workload.jobs {
		if logged := r.checker.jobs.loggedByDigest[j.digest]; j.hasEnded && (logged.outcome == nil || logged.outcome.Status == record.StatusCertified) && slices.Contains(owners, j.device.id.Owner) {
			overlap := min(j.history.endedAt, r.startTime+until) - max(logged.assignedAt, r.startTime+from)
			utilization += r.computeCost(&j.request).Seconds() * max(overlap.Seconds(), 0) / (j.history.endedAt - logged.assignedAt + 1).Seconds()
		}
	}
	return utilization * record.VoteQuorum / float64(r.getSlotCount()) / (until - from).Seconds()
}

func (r *loadReport) getRunsPerJob() float64 {
	return float64(r.stats.Runs) / float64(r.stats.Assignments)
}

// forEachShares runs test with shares that match portTraffic, and with equal ones, which put owner 0 beyond its share.
func forEachShares(t *testing.T, test func(t *testing.T, shares [record.OwnerCount]uint32)) {
	t.Parallel()
	for _, shares := range [][record.OwnerCount]uint32{portShares, {1, 1, 1, 1, 1, 1, 1}} {
		t.Run(fmt.Sprint("share_", shares[0]), func(t *testing.T) {
			t.Parallel()
			test(t, shares)
		})
	}
}
