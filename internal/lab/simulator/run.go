package simulator

import (
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	faultPhaseDuration = 3 * time.Second
	// convergenceTimeout is below the scheduler's deadline, so every job must be certified.
	convergenceTimeout = 20 * time.Second
)

// Result is the outcome of one seed.
type Result struct {
	// Violations is empty for a good run.
	Violations []Violation
	Counters   Counters
	// FinalCheckpoint is the last final one. It depends on everything that the log delivered.
	FinalCheckpoint record.Checkpoint
}

// Run simulates one seed, with severe faults of the seats under a light load. It is safe for concurrent use.
func Run(seed uint64) Result { return runSeed(seed, (*simulation).runSeatFaults) }

// RunWithAmendments is Run for a consortium that crosses epochs during the faults.
func RunWithAmendments(seed uint64) Result {
	return runSeed(seed, func(s *simulation) {
		s.hasAmendments = true
		s.runSeatFaults()
	})
}

func runSeed(seed uint64, run func(*simulation)) (result Result) {
	s := newSimulation(seed)
	defer func() {
		if value := recover(); value != nil {
			s.checker.addViolation(ConcernPanic, "%v\n%s", value, debug.Stack())
		}
		result = Result{s.checker.violations, s.counters, s.checker.finalCheckpoints[uint64(len(s.checker.finalCheckpoints))]}
	}()
	run(s)
	s.checker.checkUnloggedWork()
	for _, member := range s.nodes {
		if member.process != nil {
			member.stop(false)
		}
	}
	return result
}

func (s *simulation) runSeatFaults() {
	s.drawConfiguration()
	jobs := s.startWorkload(s.drawLightWorkload())
	if s.hasAmendments {
		jobs.proposeAmendments()
	}
	injector := &faultInjector{simulation: s}
	injector.changeBehaviors()
	for _, member := range s.nodes {
		s.schedule(s.drawDuration(0, 30*time.Millisecond), member.start)
	}

	// A run enables only some kinds of fault, so that none of them always masks another.
	omissionProbability := 0.4
	if s.coalition != nil {
		// Long chains need a log that runs for most of the time.
		omissionProbability = drawElement(s, 0.4, 0.8, 0.9, 1)
		if s.coalition.hasOutage {
			omissionProbability = min(omissionProbability+0.4, 1)
		}
		s.coalition.startAttacks(injector)
	}
	faults := slices.DeleteFunc(slices.Clone(allFaults), func(fault) bool { return s.drawChance(omissionProbability) })
	meanGap := drawElement(s, 60*time.Millisecond, 200*time.Millisecond, 400*time.Millisecond)
	for s.runFor(s.drawDuration(30*time.Millisecond, 700*time.Millisecond)); s.now < faultPhaseDuration; s.runFor(s.drawDuration(0, 2*meanGap)) {
		injector.injectFault(faults)
		if s.drawChance(meanGap.Seconds() * 2) {
			jobs.submitJobs(1 + s.random.IntN(2))
		}
	}
	injector.endFaults()
	jobs.submitJobs(1)
	s.requireConvergence(convergenceTimeout)
}

// requireConvergence runs until every honest device has the ends of its jobs, and then until every honest seat signs
// blocks and has stored every entry that was final by then.
func (s *simulation) requireConvergence(timeout time.Duration) {
	jobs := s.workload
	var targetHeight uint64
	for deadline := s.now + timeout; s.now < deadline; s.runFor(20 * time.Millisecond) {
		if targetHeight == 0 && jobs.countOpenJobs() == 0 && (!s.hasAmendments || s.consortium.Manifest.GetLatest().Epoch > 0) {
			targetHeight = max(uint64(len(s.checker.finalCheckpoints)), s.checker.acceptedHeight)
		}
		if targetHeight != 0 && !slices.ContainsFunc(s.listHonestNodes(), func(member *node) bool {
			status := member.process.core.GetStatus()
			return !status.CaughtUp || status.Recovering || member.disk.ledgerHeight < targetHeight || member.disk.walEpoch < s.consortium.Manifest.GetLatest().Epoch
		}) {
			s.checker.checkAcceptedRecords()
			return
		}
		if len(s.checker.violations) > 0 && s.now > deadline-timeout*3/4 {
			return
		}
	}
	var states strings.Builder
	fmt.Fprintf(&states, "\nlimits: %+v", s.limits)
	for _, member := range s.nodes {
		fmt.Fprintf(&states, "\nseat %d: epoch %d, ledger height %d, %+v, %+v", member.owner, member.disk.walEpoch, member.disk.ledgerHeight, member.process.core.GetStatus(), member.adversary)
	}
	jobs.describeOpenJobs(&states)
	s.checker.addViolation(ConcernProgress, "%d jobs are open at final height %d%s", jobs.countOpenJobs(), len(s.checker.finalCheckpoints), &states)
}
