package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file holds the runs in which a relay has no excuse: the load is light, and the only faults are liars and one seat that is down.

// maxServiceDelay is what a job may take beyond three times its cost. Two liars can each make it wait for one run.
const maxServiceDelay = 1500 * time.Millisecond

// maxRecoveryDelay replaces that after faults. Workers may have died unnoticed, and a device may still use the seats.
const maxRecoveryDelay = 2500 * time.Millisecond

// RunService simulates one seed in which every honest owner must be served promptly, through its relays.
func RunService(seed uint64) Result { return runSeed(seed, (*simulation).runService) }

func (s *simulation) drawServiceWorkload() workloadShape {
	shape := s.drawPathWorkload()
	shape.minWorkerCount, shape.slotCount, shape.minUplinkRate, shape.costsMs = 2, 8, 125e6, drawElement(s, []uint32{50}, []uint32{50, 50, 200, 500})
	shape.resubmissionProbability = 0
	return shape
}

func (s *simulation) runService() {
	shape := s.drawServiceWorkload()
	// Five seats stay honest and timely.
	faultyCount, hasOutage := record.MaxFaultyOwners, s.drawChance(0.5)
	if hasOutage {
		faultyCount = s.random.IntN(record.MaxFaultyOwners)
	}
	injector := s.startPathRun(faultyCount, shape)
	injector.changeBehaviors()
	downSeat := s.nodes[s.workload.clients[len(s.workload.clients)-1].owner]
	for _, worker := range s.workload.workers {
		if worker.owner == downSeat.owner {
			worker.latency = minHostLatency // Relays rightly avoid distant workers.
		}
	}
	if hasOutage && s.drawChance(0.3) {
		s.stopLog(downSeat)
	}
	s.checker.isServiceRun = true
	loadEndTime := s.now + loadDuration
	s.scheduleLoad(40*time.Millisecond, 1, 1, 1, 2)
	if s.runFor(s.drawDuration(0, time.Second)); hasOutage && downSeat.process != nil {
		downSeat.crashProcess()
	}
	firstIndex := len(s.checker.jobs.loggedInOrder)
	for s.runFor(loadEndTime - s.now); s.workload.countOpenJobs() > 0 && s.now < loadEndTime+outcomeDeadline; {
		s.runFor(waitingInterval)
	}
	s.checker.checkService(s.workload.jobs, maxServiceDelay)
	if hasOutage {
		s.counters["DownSeats"]++
		s.checker.checkWorkerUse(downSeat.owner, s.checker.jobs.loggedInOrder[firstIndex:])
	}
	injector.endFaults()
	s.requireConvergence(convergenceTimeout)
}

// stopLog crashes downSeat and two more seats, which return after the log clock has lost much time.
func (s *simulation) stopLog(downSeat *node) {
	others := slices.DeleteFunc(s.listHonestNodes(), func(member *node) bool { return member == downSeat })[:record.MaxFaultyOwners]
	s.runFor(time.Second)
	downSeat.crashProcess()
	for _, member := range others {
		member.crashProcess()
		s.schedule(15*time.Second, member.start)
	}
	s.runFor(20 * time.Second)
	s.counters["StoppedLogs"]++
}

// requireRecovery submits a few small jobs after the faults and their backlog, which must have left nothing that delays those.
func (s *simulation) requireRecovery() {
	w := s.workload
	w.costsMs, w.inputSizes, w.resubmissionProbability = []uint32{50}, []uint32{1000, 100_000}, 0
	firstIndex := len(w.jobs)
	for range 12 {
		w.submitJobs(1)
		s.runFor(50 * time.Millisecond)
	}
	s.requireConvergence(pathConvergenceTimeout)
	s.checker.checkService(w.jobs[firstIndex:], maxRecoveryDelay)
}

func (c *checker) checkService(jobs []*job, maxDelay time.Duration) {
	for _, j := range jobs {
		if !j.isPromised() || j.device.client.usesSeats {
			continue
		}
		delay := j.history.endedAt - j.history.submittedAt - 3*c.simulation.computeCost(&j.request)
		if delay > maxDelay/4 {
			c.simulation.counters["DelayedJobs"]++
		}
		if !j.hasEnded || delay > maxDelay || c.isServiceRun && j.history.wasAtSeats {
			c.addViolation(ConcernService, "job %v (%x) has the history %+v", j.request.JobID, j.digest[:4], j.history)
		}
	}
}

// checkWorkerUse takes the jobs that were logged while the seat of owner was down.
func (c *checker) checkWorkerUse(owner record.Owner, jobs []*loggedJob) {
	rivalJobs := slices.DeleteFunc(slices.Clone(jobs), func(logged *loggedJob) bool {
		assignment := logged.getAssignment()
		deviceOwner := assignment.Request.JobID.Device.Owner
		return deviceOwner == owner || !c.simulation.isHonest(deviceOwner) || logged.outcome == nil || assignment.Repaired
	})
	hasVote := func(logged *loggedJob) bool {
		return logged.outcome != nil && slices.ContainsFunc(logged.outcome.Votes, func(vote record.VoteReference) bool { return vote.Worker.Owner == owner })
	}
	// An even share is three jobs in seven. Rivals rightly pass over workers that have that much from their own devices.
	const minJobCount, jobsPerVote = 50, 20
	voteCount, isBusy := countMatches(rivalJobs, hasVote), countMatches(jobs, hasVote)*record.OwnerCount >= len(jobs)*record.VoteQuorum
	if c.simulation.counters["VotesBehindDownSeats"] += uint64(voteCount); !isBusy && len(rivalJobs) >= minJobCount && voteCount < len(rivalJobs)/jobsPerVote {
		c.addViolation(ConcernService, "the workers of owner %d certified %d of %d jobs of its rivals while its seat was down", owner, voteCount, len(rivalJobs))
	}
}

// checkVerdict takes the verdict of an honest worker on an honest relay's offer.
func (c *checker) checkVerdict(w *worker, peer *record.Endpoint, verdict relayprotocol.Verdict) {
	if c.isServiceRun && !c.isRevokedWorker(w.publicKey, 0) && verdict != relayprotocol.Accepted && verdict != relayprotocol.Busy {
		c.addViolation(ConcernService, "%s answers an offer of %v with the verdict %d", w.label, peer.Worker, verdict)
	}
}
