package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file holds the runs that test a job's path, under a load that the workers notice.

const (
	// warmUpDuration lets the owners enroll their workers. The load and the faults last for loadDuration.
	warmUpDuration = 1500 * time.Millisecond
	loadDuration   = 5 * time.Second
	// pathConvergenceTimeout covers the refusals of a backlog, and then a job's deadline.
	pathConvergenceTimeout = time.Minute
	waitingInterval        = 100 * time.Millisecond
)

// RunPath is Run with faults of devices, relays, workers and seats.
func RunPath(seed uint64) Result { return runSeed(seed, (*simulation).runPathFaults) }

// startPathRun returns after the warm-up.
func (s *simulation) startPathRun(faultyCount int, shape workloadShape) *faultInjector {
	s.behaviors = drawElement(s, []Behavior{BehaviorCorrect}, []Behavior{BehaviorCorrect}, allBehaviors)
	for _, owner := range s.random.Perm(record.OwnerCount)[:faultyCount] {
		s.nodes[owner].adversary = &adversary{behavior: BehaviorCorrect}
		shape.clientOwners = append(shape.clientOwners, record.Owner(owner))
	}
	for range 2 + s.random.IntN(3) {
		shape.clientOwners = append(shape.clientOwners, drawElement(s, s.listHonestOwners()...))
	}
	s.consortium = testconsortium.New(func(definition *manifest.Definition) {
		definition.LeadersPerRound, definition.SnapshotIntervalMs = record.OwnerCount, 2000
		s.userKernel.addTo(definition)
		for index := range definition.Owners {
			definition.Owners[index].ContractedSlots = uint32(shape.maxWorkerCount * shape.slotCount)
		}
	})
	s.retainedSnapshots, s.maxSaveDuration = 2, 200*time.Millisecond
	s.minRoundDuration = drawElement(s, 10*time.Millisecond, 25*time.Millisecond)
	s.drawSyncDuration = func() time.Duration { return s.drawDuration(100*time.Microsecond, time.Millisecond) }
	s.network.setLatencies(100*time.Microsecond, 2*shape.maxLatency)
	s.network.jitter = time.Millisecond
	s.startWorkload(shape)
	for _, member := range s.nodes {
		member.start()
	}
	s.countWaitingTime()
	s.runFor(warmUpDuration)
	return &faultInjector{simulation: s}
}

func (s *simulation) countWaitingTime() {
	s.checker.addWaitingTime(waitingInterval)
	s.schedule(waitingInterval, s.countWaitingTime)
}

func (s *simulation) drawPathWorkload() workloadShape {
	return workloadShape{
		minWorkerCount: drawElement(s, 1, 2, 2), maxWorkerCount: drawElement(s, 2, maxWorkersPerOwner),
		slotCount: drawElement(s, 1, 2, 4), spareCount: drawElement[uint8](s, 0, 0, 0, 1), minUplinkRate: 4e6, resubmissionProbability: 0.2,
		maxLatency: drawElement(s, 200*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond),
		costsMs:    drawElement(s, []uint32{50}, []uint32{50, 50, 50, 200}, []uint32{50, 100, 200, 500}, []uint32{50, 50, 50, 50, 50, 2000}),
		inputSizes: drawElement(s, []uint32{1000}, []uint32{200_000}, []uint32{1000, 1000, 200_000, 200_000, 1_000_000}),
	}
}

// scheduleLoad submits jobs for loadDuration, singly and in bursts.
func (s *simulation) scheduleLoad(meanGap time.Duration, burstSizes ...int) {
	for at := time.Duration(0); at < loadDuration; at += s.drawDuration(0, 2*meanGap) {
		s.schedule(at, func() { s.workload.submitJobs(drawElement(s, burstSizes...)) })
	}
}

func (s *simulation) runPathFaults() {
	injector := s.startPathRun(drawElement(s, 0, 1, 2, 2), s.drawPathWorkload())
	s.scheduleLoad(drawElement(s, 50*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond), 1, 1, 1, 1, 2, 8)
	isOmitted := func(probability float64) func(fault) bool {
		return func(fault) bool { return s.drawChance(probability) }
	}
	faults := slices.Concat(
		slices.DeleteFunc(slices.Clone(pathFaults), isOmitted(drawElement(s, 0.3, 0.7))), slices.DeleteFunc(slices.Clone(allFaults), isOmitted(drawElement(s, 0.7, 1))),
	)
	injector.changeBehaviors()
	meanGap := drawElement(s, 100*time.Millisecond, 300*time.Millisecond, time.Second)
	for end := s.now + loadDuration; s.now < end; s.runFor(s.drawDuration(0, 2*meanGap)) {
		injector.injectFault(faults)
	}
	s.runFor(max(injector.recoveryTime-s.now, 0))
	injector.endFaults()
	s.requireConvergence(pathConvergenceTimeout)
	s.requireRecovery()
	s.requireNoLeak()
}
