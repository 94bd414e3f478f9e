package scheduler_test

import (
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/slots"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	floodDeviceCount = 64
	// unscoredDelayMs on every vote keeps a score just below avoidance.
	unscoredDelayMs = 6
)

type behavior int

const (
	// These are Byzantine.
	withhold behavior = iota
	forge
	// delayToSlack and delayToSlow vote just inside the hedge timer and the scoring threshold.
	delayToSlack
	delayToSlow
	// delayFixed votes, and delayBlocks sends its blocks, amount ms late.
	delayFixed
	delayBlocks
	declineLate
	// voteInstantly knows the output without running the job.
	voteInstantly
	steerToSelf
	steerToVictim
	// floodPhantoms offers amount jobs a millisecond that never upload; floodJobs uploads them.
	floodPhantoms
	floodJobs
	// withholdInput makes the inputs of the owner's devices arrive amount ms after the job's cost has
	// passed, as when the SDK uploads an overdue job's input directly.
	withholdInput
	// withholdRelay is the same, except for the replica of the device's owner.
	withholdRelay
	// bunchInputs makes all inputs of a period of amount ms arrive at its end.
	bunchInputs
	// reportIdle drains every other worker, and claims the most slots for the rest.
	reportIdle
	// claimSlowdown reports a slowdown of amount percent, whatever the real one.
	claimSlowdown
	// underchargeJobs multiplies the run time of the jobs of the owner's devices by amount.
	underchargeJobs

	// These are not.
	killOwner
	// slowOwner and slowWorker multiply the run time of all workers, or of the first, by amount.
	slowOwner
	slowWorker
	// stallLog, as a fault of owner 0, stops all commits.
	stallLog
	// slowSeat sends its blocks amount ms late.
	slowSeat
	// pauseSeat sends no blocks, and keeps its entries for later, as workers repeat their votes to a restarted seat.
	pauseSeat
	// lagSeat applies the log amount ms late, so its votes are that late while its blocks are not.
	lagSeat
	// stallApplier sends timely blocks without entries. The owner's devices wait amount ms, and then use another seat.
	stallApplier
)

// fault is one behavior of some owners from fromMs on.
type fault struct {
	behavior behavior
	owners   []record.Owner
	fromMs   int
	// untilMs, if not 0, ends the fault.
	untilMs int
	amount  int
	// costMs is the cost of flooded jobs. If it is 0, they have the lab's costs, and only the owner's
	// floodDeviceCount least active devices offer them.
	costMs int
	// periodMs, if not 0, limits the fault to the first onMs of each period.
	periodMs, onMs int
	// probability is 1 if it is 0.
	probability float64
	// victimOnly limits the fault to the jobs of victim.
	victimOnly bool
	victim     record.Owner
	// sparesShadows behaves on shadow runs.
	sparesShadows bool
}

func (m *model) isByzantine(owner record.Owner) bool {
	for index := range m.faults {
		if m.faults[index].behavior < killOwner && slices.Contains(m.faults[index].owners, owner) {
			return true
		}
	}
	return false
}

// findFault returns the active fault of owner with behavior, or nil. run is nil for a seat's fault.
func (m *model) findFault(behavior behavior, owner record.Owner, run *modelRun) *fault {
	for index := range m.faults {
		f := &m.faults[index]
		if f.behavior != behavior || m.nowMs < f.fromMs || f.untilMs > 0 && m.nowMs >= f.untilMs || !slices.Contains(f.owners, owner) ||
			f.periodMs > 0 && (m.nowMs-f.fromMs)%f.periodMs >= f.onMs ||
			run != nil && (f.victimOnly && run.deviceOwner != f.victim || f.sparesShadows && run.shadow) {
			continue
		}
		if f.probability == 0 || m.random.Float64() < f.probability {
			return f
		}
	}
	return nil
}

func (m *model) injectFaults() {
	for owner := range record.Owner(record.OwnerCount) {
		for _, flood := range []behavior{floodPhantoms, floodJobs} {
			f := m.findFault(flood, owner, nil)
			for index := 0; f != nil && m.nowMs < m.durationMs && index < f.amount; index++ {
				devices, costMs := m.devices[owner], f.costMs
				if costMs == 0 {
					devices, costMs = devices[len(devices)-floodDeviceCount:], 2000>>m.random.IntN(6)
				}
				if device := devices[m.random.IntN(len(devices))]; !device.blocked {
					m.offerJob(device, costMs, flood == floodPhantoms)
				}
			}
		}
		if f := m.findFault(reportIdle, owner, nil); f != nil && m.nowMs == f.fromMs {
			m.reportIdleWorkers(owner)
		}
		if m.findFault(pauseSeat, owner, nil) != nil {
			m.seats[owner].stalledUntilMs = m.nowMs + commitIntervalMs
		}
		if seat := &m.seats[owner]; m.findFault(killOwner, owner, nil) == nil {
			seat.down = false
		} else if !seat.down {
			*seat = modelSeat{policy: seat.policy, down: true}
			for _, device := range m.devices[owner] {
				m.resendLater(device, failoverMs)
			}
		}
	}
}

func (m *model) reportIdleWorkers(owner record.Owner) {
	entries := &m.openPayload(owner).entries
	for index, w := range m.workers[owner] {
		if index%2 == 1 {
			w.status.State = payload.WorkerDraining
		} else {
			w.status.Slots = math.MaxUint16
		}
		entries.WorkerStatuses = append(entries.WorkerStatuses, w.status)
	}
}

// runPeriodicTimers stands for the timers of the workers and of their seats.
func (m *model) runPeriodicTimers() {
	for owner := range record.Owner(record.OwnerCount) {
		if m.nowMs%statusIntervalMs != 0 || m.seats[owner].down {
			continue
		}
		for _, w := range m.workers[owner] {
			if m.nowMs%(4*statusIntervalMs) == 0 {
				w.queue.UpdateSlowdown(m.getTime())
				m.fillSlots(w)
			}
			percent := w.queue.GetSlowdownPercent()
			if f := m.findFault(claimSlowdown, owner, nil); f != nil {
				percent = uint16(f.amount)
			}
			if percent != w.status.SlowdownPercent {
				w.status.SlowdownPercent = percent
				entries := &m.openPayload(owner).entries
				entries.WorkerStatuses = append(entries.WorkerStatuses, w.status)
			}
		}
	}
}

func (m *model) getBlockDelayMs(owner record.Owner) int {
	for _, behavior := range []behavior{delayBlocks, slowSeat} {
		if f := m.findFault(behavior, owner, nil); f != nil {
			return f.amount
		}
	}
	return 0
}

func (m *model) steerProposal(seat record.Owner, proposal *placement.Proposal) {
	if f := m.findFault(steerToSelf, seat, nil); f != nil {
		proposal.Replicas = []record.WorkerID{{Owner: f.owners[0]}, {Owner: f.owners[1]}, {Owner: f.owners[0], Index: 1}}
	} else if m.findFault(steerToVictim, seat, nil) != nil {
		proposal.Replicas = []record.WorkerID{{Owner: 0}, {Owner: 1}, {Owner: 2}}
	}
}

type modelRun struct {
	job         *modelJob
	worker      *modelWorker
	entry       slots.Entry[*modelRun]
	deviceOwner record.Owner
	shadow      bool
	holdsSlot   bool
	done        bool
	// startCount and startMs also change when a suspended run resumes.
	startCount, startMs int
	// remainingMs is the work left: now while cores are shared, and otherwise at startMs.
	remainingMs float64
}

type modelWorker struct {
	id     record.WorkerID
	status payload.WorkerStatus
	runs   map[record.Digest]*modelRun
	queue  *slots.Queue[*modelRun]
}

func (m *model) getTime() time.Duration { return time.Duration(m.nowMs) * time.Millisecond }

func (m *model) addRun(task scheduler.Task) {
	j, w := m.jobs[task.RequestDigest], m.workers[task.Worker.Owner][task.Worker.Index]
	run := &modelRun{job: j, worker: w, deviceOwner: j.request.JobID.Device.Owner}
	run.shadow = task.AgeMs == 0 && slices.IndexFunc(task.Replicas, func(e record.Endpoint) bool { return e.Worker == w.id }) >= record.VoteQuorum
	w.runs[j.digest] = run
	run.entry = slots.Entry[*modelRun]{
		Run: run, Owner: run.deviceOwner, Class: task.Class, Share: task.Share,
		Cost: time.Duration(j.request.CostMs) * time.Millisecond, AssignedAt: m.getTime() - time.Duration(task.AgeMs)*time.Millisecond,
	}
	if j.phantom {
		return
	}
	inputMs := j.inputMs
	if w.id.Owner != run.deviceOwner {
		inputMs += j.relayDelayMs
	}
	m.scheduleEvent(max(inputMs+2, m.nowMs+uploadMs)+m.drawJitterMs(), func() {
		if m.findFault(voteInstantly, w.id.Owner, run) != nil {
			m.sendVote(run)
		} else if !run.done {
			w.queue.Push(run.entry)
			m.fillSlots(w)
		}
	})
}

func (m *model) endTask(task scheduler.Task) {
	if run := m.workers[task.Worker.Owner][task.Worker.Index].runs[task.RequestDigest]; run != nil {
		m.endRun(run)
	}
}

func (m *model) endRun(run *modelRun) {
	delete(run.worker.runs, run.job.digest)
	run.worker.queue.Remove(run)
	run.done = true
	m.fillSlots(run.worker)
}

func (m *model) fillSlots(w *modelWorker) {
	if !m.seats[w.id.Owner].down {
		w.queue.Schedule(m.getTime(), m.beginRun, m.suspendRun)
	}
}

func (m *model) suspendRun(run *modelRun) {
	run.holdsSlot = false
	if m.coreCount == 0 {
		run.remainingMs -= float64(m.nowMs - run.startMs)
	}
	m.running = slices.DeleteFunc(m.running, func(other *modelRun) bool { return other == run })
}

func (m *model) drawRunMs(run *modelRun) float64 {
	runMs, id := float64(run.job.request.CostMs)*(1+m.runNoise*m.random.NormFloat64()), run.worker.id
	runMs *= max(m.slowdowns[id.Owner], 1)
	if f := m.findFault(underchargeJobs, run.deviceOwner, run); f != nil {
		runMs *= float64(f.amount)
	}
	if f := m.findFault(slowOwner, id.Owner, run); f != nil {
		return runMs * float64(f.amount)
	} else if f := m.findFault(slowWorker, id.Owner, run); f != nil && id.Index == 0 {
		return runMs * float64(f.amount)
	}
	return runMs
}

func (m *model) beginRun(run *modelRun) {
	run.holdsSlot, run.startMs = true, m.nowMs
	if run.startCount++; run.startCount == 1 {
		m.report.runCount++
		run.remainingMs = m.drawRunMs(run)
	}
	if m.coreCount > 0 {
		m.running = append(m.running, run)
	} else {
		startCount := run.startCount
		m.scheduleEvent(m.nowMs+int(run.remainingMs), func() {
			if run.holdsSlot && run.startCount == startCount {
				m.finishRun(run)
			}
		})
	}
}

// shareCores advances the running jobs by one millisecond of processor sharing.
func (m *model) shareCores() {
	m.running = slices.DeleteFunc(m.running, func(run *modelRun) bool { return run.done })
	progressMs := min(float64(m.coreCount)/float64(len(m.running)), 1)
	for _, run := range slices.Clone(m.running) {
		if run.remainingMs -= progressMs; run.remainingMs <= 0 {
			m.finishRun(run)
		}
	}
}

func (m *model) finishRun(run *modelRun) {
	if run.done {
		return
	}
	run.done = true
	run.worker.queue.Complete(run, m.getTime())
	run.worker.queue.UpdateSlowdown(m.getTime())
	m.fillSlots(run.worker)
	owner, delayMs := run.worker.id.Owner, m.drawJitterMs()
	// An attacker knows the timers, and leaves room for its own jitter.
	slackMs := 20 + run.job.request.CostMs/8
	if m.findFault(withhold, owner, run) != nil || m.findFault(stallApplier, owner, run) != nil {
		return
	} else if f := m.findFault(delayFixed, owner, run); f != nil {
		delayMs += f.amount
	} else if f := m.findFault(lagSeat, owner, run); f != nil {
		delayMs += f.amount
	} else if m.findFault(delayToSlack, owner, run) != nil {
		delayMs = int(slackMs) - commitIntervalMs
	} else if m.findFault(delayToSlow, owner, run) != nil {
		delayMs = unscoredDelayMs
	}
	m.scheduleEvent(m.nowMs+delayMs, func() { m.sendVote(run) })
}

func (m *model) sendVote(run *modelRun) {
	id := run.worker.id
	if m.seats[id.Owner].down {
		return
	}
	queued := m.openPayload(id.Owner)
	if m.findFault(declineLate, id.Owner, run) != nil {
		queued.entries.Declines = append(queued.entries.Declines, payload.Decline{RequestDigest: run.job.digest, Worker: id})
		return
	}
	vote := record.Vote{RequestDigest: run.job.digest, Worker: id, Output: correctOutput}
	if m.findFault(forge, id.Owner, run) != nil {
		vote.Output = forgedOutput
	}
	queued.votes = append(queued.votes, vote)
}
