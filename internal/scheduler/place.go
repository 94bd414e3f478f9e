package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// Candidates are compared by the delay that they are expected to add. These penalties order the
// fallbacks, so that neither standing nor silence ever blocks a placement.
const (
	avoidedPenaltyMs = 500
	retriedPenaltyMs = standing.LastResortPenaltyMs / 2
	silentPenaltyMs  = 4 * standing.LastResortPenaltyMs
)

// longWaitMs is the predicted wait from which a queue counts as long.
const longWaitMs = 100

// utilizationScale is the utilization of an owner with as many runs as slots.
const utilizationScale = 1 << 12

// candidate is a worker with the delay that a run on it is expected to add.
type candidate struct {
	worker  *worker
	delayMs int64
}

func (f *fleet) getUtilization() int64 { return f.getLoad() * utilizationScale / max(f.getSlots(), 1) }

// choosePosition returns the position of the proposed relay, or else scatters consecutive jobs.
func (s *Scheduler) choosePosition(j *job, proposal *placement.Proposal) uint16 {
	if count := len(s.owners[j.deviceOwner].fleet.workers); len(proposal.Replicas) > 0 && int(proposal.RelayIndex) < count {
		return uint16((int(proposal.RelayIndex)<<16 + count - 1) / count)
	}
	return uint16(j.serial * 0x9e3779b97f4a7c15 >> 48)
}

// findNearbyWorker searches owner's fleet from the job's position, and further on with each attempt.
func (s *Scheduler) findNearbyWorker(j *job, owner record.Owner) *worker {
	f := &s.owners[owner].fleet
	start := uint64(j.position)*uint64(len(f.workers))>>16 + uint64(j.runs[owner].attemptCount)
	if j.isSurplus() {
		return s.findSpareWorker(owner, j.deviceOwner, start)
	}
	return s.findWorker(owner, j.deviceOwner, start)
}

// placeJob starts the job's first runs: the proposed ones that pass the checks, and the scheduler's
// own choice for the rest. Admission has ensured that record.VoteQuorum owners have a worker.
func (s *Scheduler) placeJob(j *job, proposal *placement.Proposal, early bool, assignment *record.Assignment) {
	start := func(w *worker) {
		r := s.startRun(j, w)
		r.outlivesJob = !r.queued
		assignment.Replicas = append(assignment.Replicas, *w.endpoint)
	}
	j.position = s.choosePosition(j, proposal)
	meanUtilization := s.getMeanUtilization(j.deviceOwner)
	for _, id := range proposal.Replicas[:min(len(proposal.Replicas), record.VoteQuorum+placement.MaxExtraReplicas)] {
		w := s.checkReplica(j, id, early, meanUtilization)
		if w != nil && len(assignment.Replicas) >= record.VoteQuorum && !s.hasSpareCapacity(w) {
			w = nil
		}
		assignment.Repaired = assignment.Repaired || w == nil || w.endpoint.Worker != id
		if w != nil {
			start(w)
		}
	}
	for range record.VoteQuorum - min(len(assignment.Replicas), record.VoteQuorum) {
		assignment.Repaired = true
		start(s.findCandidate(j, false).worker)
	}
	assignment.Relay = s.chooseRelay(j, proposal)
}

// hasSpareCapacity limits extra replicas to slots that no job needs.
func (s *Scheduler) hasSpareCapacity(w *worker) bool {
	return w.hasFreeSlot() && s.owners[w.endpoint.Worker.Owner].fleet.getUtilization() < utilizationScale*7/8
}

// getMeanUtilization averages over the owners that deviceOwner's jobs normally use.
func (s *Scheduler) getMeanUtilization(deviceOwner record.Owner) int64 {
	var load, slots int64
	for index := range record.Owner(record.OwnerCount) {
		if owner := &s.owners[index]; owner.getUsableSlots() > 0 && !s.owners[deviceOwner].standing.IsSuspect(index) {
			load += owner.fleet.getLoad()
			slots += owner.fleet.getSlots()
		}
	}
	return load * utilizationScale / max(slots, 1)
}

// checkReplica returns the proposed worker, a better worker of the same owner, or nil if another
// owner should take the run. early is whether the proposed worker has probably started it.
func (s *Scheduler) checkReplica(j *job, id record.WorkerID, early bool, meanUtilization int64) *worker {
	if id.Owner >= record.OwnerCount || j.runs[id.Owner].state != runUnassigned {
		return nil
	}
	owner := &s.owners[id.Owner]
	if owner.getUsableSlots() == 0 || s.owners[j.deviceOwner].standing.IsSuspect(id.Owner) {
		return nil
	}
	// An owner may fill its free slots with its own devices' jobs, since that saves a transfer.
	f := &owner.fleet
	own := id.Owner == j.deviceOwner
	if isFarBeyond(f.getLoad(), f.getSlots(), meanUtilization) && (!own || f.getLoad() >= f.getSlots()) {
		return nil
	}
	w := s.getWorker(id)
	if j.isSurplus() && w != nil && f.hasUnevenSurplusQueue(w) {
		return s.findSpareWorker(id.Owner, j.deviceOwner, uint64(id.Index))
	}
	if early && w != nil && w.acceptsEarlyRun(j.deviceOwner, s.clockMs) {
		return w
	}
	if !w.isUsable(j.deviceOwner, s.clockMs) ||
		!w.hasFreeSlot() && (f.freeWorkerCount > 0 || s.awaitsDeparture(w) || isFarBeyond(w.runCount, w.offeredSlots, f.runCount*utilizationScale/f.offeredSlots)) {
		if w = s.findWorker(id.Owner, j.deviceOwner, uint64(id.Index)); w.isAvoided(j.deviceOwner, s.clockMs) {
			return nil
		}
	}
	if waitMs := s.predictWaitMs(w, j.deviceOwner); waitMs > 0 {
		otherMs := s.findCandidate(j, false).delayMs
		if otherMs < waitMs/2 && (!own || !s.keepsOwnReplica(j, otherMs)) {
			return nil
		}
	}
	return w
}

// keepsOwnReplica reports whether saving a transfer is worth more than moving the run of the device's
// owner to a shorter queue of otherMs. It is on a saturated fleet, unless suspects have lowered the
// capacity: then the queues must stay level.
func (s *Scheduler) keepsOwnReplica(j *job, otherMs int64) bool {
	if s.owners[j.deviceOwner].standing.HasSuspect() {
		return otherMs >= longWaitMs
	}
	return s.getFreeSlots() <= 0
}

// isFarBeyond reports whether load exceeds what slots carry at meanUtilization by more than a
// quarter, an eighth of the slots and two runs.
func isFarBeyond(load, slots, meanUtilization int64) bool {
	return load > slots*meanUtilization*5/(4*utilizationScale)+slots/8+2
}

func (s *Scheduler) chooseRelay(j *job, proposal *placement.Proposal) *record.Endpoint {
	owner := &s.owners[j.deviceOwner]
	if j.runs[j.deviceOwner].state == runPending {
		return s.getRunWorker(j, j.deviceOwner).endpoint
	}
	if owner.getUsableSlots() == 0 {
		return nil
	}
	w := s.getWorker(record.WorkerID{Owner: j.deviceOwner, Index: proposal.RelayIndex})
	if len(proposal.Replicas) == 0 || !w.isUsable(j.deviceOwner, s.clockMs) {
		w = s.findNearbyWorker(j, j.deviceOwner)
	}
	return w.endpoint
}

// findCandidate returns the best worker among the owners that the job has not asked, or, with
// retry, whose run has ended without a vote. Its worker is nil if there is none.
func (s *Scheduler) findCandidate(j *job, retry bool) candidate {
	row := &s.owners[j.deviceOwner].standing
	var penaltiesMs, ranks [record.OwnerCount]int64
	for index := range record.Owner(record.OwnerCount) {
		owner, state := &s.owners[index], j.runs[index].state
		if owner.fleet.upCount == 0 || state != runUnassigned && (!retry || state != runEnded) {
			ranks[index] = neverMs
			continue
		}
		penaltiesMs[index] = row.GetPenaltyMs(index, j.costMs) +
			silentPenaltyMs*int64(countTrue(owner.silent)) + retriedPenaltyMs*int64(countTrue(state == runEnded))
		// Delay decides, then utilization. The device's owner wins while it has free slots.
		utilization := min(owner.fleet.getUtilization(), 1<<20-1)
		if index == j.deviceOwner && utilization < utilizationScale {
			utilization = 0
		}
		ranks[index] = (penaltiesMs[index]+owner.fleet.predictWaitMs())<<20 + utilization
	}
	best := candidate{delayMs: neverMs}
	for range record.OwnerCount {
		index := findLowestRank(&ranks, j.serial)
		if ranks[index] == neverMs || ranks[index]>>20 >= best.delayMs {
			break
		}
		ranks[index] = neverMs
		w := s.findNearbyWorker(j, record.Owner(index))
		avoided := w.isAvoided(j.deviceOwner, s.clockMs)
		delayMs := penaltiesMs[index] + s.predictWaitMs(w, j.deviceOwner) + avoidedPenaltyMs*int64(countTrue(avoided))
		if delayMs < best.delayMs {
			best = candidate{w, delayMs}
		}
		if !avoided && (w.hasFreeSlot() || s.owners[index].fleet.freeWorkerCount == 0) {
			break
		}
	}
	return best
}

// findLowestRank breaks ties by an order that rotates with serial.
func findLowestRank(ranks *[record.OwnerCount]int64, serial uint64) int {
	lowest := int(serial % record.OwnerCount)
	for offset, first := 1, lowest; offset < record.OwnerCount; offset++ {
		if index := (first + offset) % record.OwnerCount; ranks[index] < ranks[lowest] {
			lowest = index
		}
	}
	return lowest
}
