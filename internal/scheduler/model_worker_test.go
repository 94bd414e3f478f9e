package scheduler_test

import (
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const floodDeviceCount = 64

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
	// reportIdle drains every other worker, and claims the most slots for the rest.
	reportIdle

	// These are not.
	killOwner
	// slowOwner and slowWorker multiply the run time of all workers, or of the first, by amount.
	slowOwner
	slowWorker
	// stallLog, as a fault of owner 0, stops all commits.
	stallLog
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
	// victimOnly limits the fault to the jobs of owner 0.
	victimOnly bool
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
			run != nil && (f.victimOnly && run.deviceOwner != 0 || f.sparesShadows && run.shadow) {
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
		status := newStatus(w.id, payload.WorkerUp, math.MaxUint16)
		if index%2 == 1 {
			status = newStatus(w.id, payload.WorkerDraining, m.slots)
		}
		entries.WorkerStatuses = append(entries.WorkerStatuses, status)
	}
}

func (m *model) getBlockDelayMs(owner record.Owner) int {
	if f := m.findFault(delayBlocks, owner, nil); f != nil {
		return f.amount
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
	deviceOwner record.Owner
	shadow      bool
	started     bool
	done        bool
	// remainingMs is the work left while cores are shared.
	remainingMs float64
}

// modelWorker gives a free slot to the waiting device owner with the fewest running jobs.
type modelWorker struct {
	id            record.WorkerID
	runs          map[record.Digest]*modelRun
	queues        [record.OwnerCount][]*modelRun
	runningCounts [record.OwnerCount]int
	runningCount  int
}

func (m *model) startTask(task scheduler.Task) {
	j := m.jobs[task.RequestDigest]
	if !task.Runs || j.phantom {
		return
	}
	w := m.workers[task.Worker.Owner][task.Worker.Index]
	run := &modelRun{job: j, worker: w, deviceOwner: j.request.JobID.Device.Owner}
	run.shadow = j.inputMs > m.nowMs && slices.IndexFunc(task.Replicas, func(e record.Endpoint) bool { return e.Worker == w.id }) >= record.VoteQuorum
	w.runs[j.digest] = run
	inputMs := j.inputMs
	if w.id.Owner != run.deviceOwner {
		inputMs += j.relayDelayMs
	}
	m.scheduleEvent(max(inputMs+2, m.nowMs+uploadMs)+m.drawJitterMs(), func() {
		if m.findFault(voteInstantly, w.id.Owner, run) != nil {
			m.sendVote(run)
			return
		}
		w.queues[run.deviceOwner] = append(w.queues[run.deviceOwner], run)
		m.fillSlots(w)
	})
}

func (m *model) endTask(task scheduler.Task) {
	w := m.workers[task.Worker.Owner][task.Worker.Index]
	if run := w.runs[task.RequestDigest]; run != nil {
		delete(w.runs, task.RequestDigest)
		m.stopRun(run)
	}
}

func (m *model) stopRun(run *modelRun) {
	if run.started && !run.done {
		run.worker.runningCount--
		run.worker.runningCounts[run.deviceOwner]--
	}
	run.done = true
	m.fillSlots(run.worker)
}

func (m *model) fillSlots(w *modelWorker) {
	for w.runningCount < m.slots && !m.seats[w.id.Owner].down {
		next := -1
		for offset := range record.OwnerCount {
			if owner := (offset + m.nowMs) % record.OwnerCount; len(w.queues[owner]) > 0 && (next < 0 || w.runningCounts[owner] < w.runningCounts[next]) {
				next = owner
			}
		}
		if next < 0 {
			return
		}
		run := w.queues[next][0]
		if w.queues[next] = w.queues[next][1:]; !run.done {
			m.beginRun(run)
		}
	}
}

func (m *model) beginRun(run *modelRun) {
	w := run.worker
	run.started = true
	w.runningCount++
	w.runningCounts[run.deviceOwner]++
	m.report.runCount++
	run.remainingMs = float64(run.job.request.CostMs) * (1 + m.runNoise*m.random.NormFloat64())
	if f := m.findFault(slowOwner, w.id.Owner, run); f != nil {
		run.remainingMs *= float64(f.amount)
	} else if f := m.findFault(slowWorker, w.id.Owner, run); f != nil && w.id.Index == 0 {
		run.remainingMs *= float64(f.amount)
	}
	if m.coreCount > 0 {
		m.running = append(m.running, run)
	} else {
		m.scheduleEvent(m.nowMs+int(run.remainingMs), func() { m.finishRun(run) })
	}
}

// shareCores advances the running jobs by one millisecond of processor sharing.
func (m *model) shareCores() {
	m.running = slices.DeleteFunc(m.running, func(run *modelRun) bool { return run.done })
	progressMs := min(float64(m.coreCount)/float64(len(m.running)), 1)
	for _, run := range m.running {
		if run.remainingMs -= progressMs; run.remainingMs <= 0 {
			m.finishRun(run)
		}
	}
}

func (m *model) finishRun(run *modelRun) {
	if run.done {
		return
	}
	m.stopRun(run)
	owner, delayMs := run.worker.id.Owner, m.drawJitterMs()
	// An attacker knows the timers, and leaves room for its own jitter.
	timing := m.scheduler.GetTiming(run.deviceOwner, int64(run.job.request.CostMs))
	if m.findFault(withhold, owner, run) != nil {
		return
	} else if f := m.findFault(delayFixed, owner, run); f != nil {
		delayMs += f.amount
	} else if m.findFault(delayToSlack, owner, run) != nil {
		delayMs = int(timing.SlackMs) - commitIntervalMs
	} else if m.findFault(delayToSlow, owner, run) != nil {
		delayMs = int(timing.SlowMs) - commitIntervalMs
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
