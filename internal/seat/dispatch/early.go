package dispatch

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file sends tasks while their block is still being ordered (journal/early-start.md). A worker
// cannot tell such a task from any other. The log gets none of its reports until the assignment.

const (
	earlyTimeoutTicks = int(scheduler.EarlyStartTimeoutMs * time.Millisecond / tickInterval)

	// An early task holds earlyTaskPrice of its device owner's credit until the log confirms it, which
	// earns 1 more. So an owner wastes at most one run in earlyTaskPrice, and one for each tick.
	earlyTaskPrice = 16
	// A full credit pays for one task for every slotsPerEarlyTask slots, and at least minEarlyTasks.
	slotsPerEarlyTask = 8
	minEarlyTasks     = 8
	// One worker gets minWorkerEarlyTasks of a rival's unconfirmed tasks, and one more for every
	// slotsPerEarlyTask slots. Placement does not see these tasks, so they delay the worker's other runs.
	minWorkerEarlyTasks = 2
)

// EarlyTaskRefillInterval is the time in which a busy seat returns the credit for one canceled task.
const EarlyTaskRefillInterval = tickInterval

// EarlyTaskLimits bounds one device owner's unconfirmed tasks at one seat. A share above the mean multiplies the
// slots that the limits count, since its owner has that many more jobs in ordering (journal/attack-tail.md).
type EarlyTaskLimits struct {
	// CreditTaskCount is the number of tasks that a full credit pays for.
	CreditTaskCount int64
	sharePercent    int64
	isOwnSeat       bool
}

// ComputeEarlyTaskLimits returns the limits of deviceOwner at the seat of workerOwner.
func ComputeEarlyTaskLimits(state *scheduler.Scheduler, deviceOwner, workerOwner record.Owner) EarlyTaskLimits {
	if deviceOwner == workerOwner {
		// This seat has checked the requests, and their uploads have begun.
		return EarlyTaskLimits{CreditTaskCount: max(state.GetOwnerSlots(), slotsPerEarlyTask*minEarlyTasks), isOwnSeat: true}
	}
	limits := EarlyTaskLimits{sharePercent: max(state.ComputeSharePercent(deviceOwner), 100)}
	limits.CreditTaskCount = max(limits.countTasks(state.GetOwnerSlots()), minEarlyTasks)
	return limits
}

func (l EarlyTaskLimits) countTasks(slotCount int64) int64 {
	return slotCount * l.sharePercent / (100 * slotsPerEarlyTask)
}

// HasWorkerRoom reports whether a worker of slotCount slots that has taskCount unconfirmed tasks may get another.
func (l EarlyTaskLimits) HasWorkerRoom(slotCount, taskCount int) bool {
	return l.isOwnSeat || taskCount < min(minWorkerEarlyTasks+int(l.countTasks(int64(slotCount))), slotCount)
}

// earlyTask is a task that was sent before its assignment.
type earlyTask struct {
	scheduler.Task
	link     *link
	ageTicks int
	// reports wait for the assignment.
	reports []*seatlink.Report
}

// earlyTasks is guarded by Dispatcher.mutex.
type earlyTasks struct {
	byDigest map[record.Digest]*earlyTask
	// debts holds the spent credit of each device owner.
	debts [record.OwnerCount]int64
	// counts holds the number of tasks in byDigest, by worker index and device owner.
	counts map[earlyCountKey]int
	// isSuspended marks the owners with a task that timed out since the log last took a request from their seat.
	isSuspended [record.OwnerCount]bool
}

type earlyCountKey struct {
	workerIndex uint16
	deviceOwner record.Owner
}

func (e *earlyTasks) addTask(early *earlyTask) {
	e.byDigest[early.RequestDigest] = early
	e.counts[earlyCountKey{early.Worker.Index, early.getDeviceOwner()}]++
	e.debts[early.getDeviceOwner()] += earlyTaskPrice
}

func (e *earlyTasks) removeTask(early *earlyTask) {
	delete(e.byDigest, early.RequestDigest)
	e.counts[earlyCountKey{early.Worker.Index, early.getDeviceOwner()}]--
}

// confirmTask removes early, and returns its credit unless assigned lacks the run that it started.
func (e *earlyTasks) confirmTask(early *earlyTask, assigned *scheduler.Task) {
	e.removeTask(early)
	if assigned.Runs || !early.Runs {
		debt := &e.debts[early.getDeviceOwner()]
		*debt = max(*debt-earlyTaskPrice-1, 0)
	}
}

// hasRoom reports whether the worker of l may get another task of deviceOwner.
func (e *earlyTasks) hasRoom(l *link, deviceOwner record.Owner, limits EarlyTaskLimits) bool {
	return !l.status.Draining && limits.HasWorkerRoom(int(l.status.Slots), e.counts[earlyCountKey{l.worker.Index, deviceOwner}])
}

// resumeOwners ends the suspension of the seats whose requests result assigns.
func (e *earlyTasks) resumeOwners(result *scheduler.Result) {
	if e.isSuspended == [record.OwnerCount]bool{} {
		return
	}
	for _, item := range result.Records {
		if assignment, isAssignment := item.(*record.Assignment); isAssignment {
			e.isSuspended[assignment.EntrySeat] = false
		}
	}
}

func (t *earlyTask) getDeviceOwner() record.Owner { return t.Request.JobID.Device.Owner }

func (t *earlyTask) matches(task *scheduler.Task) bool {
	return t.Runs == task.Runs && t.Class == task.Class && task.Relay != nil && *t.Relay == *task.Relay && slices.Equal(t.Replicas, task.Replicas)
}

// StartEarly sends the own workers the tasks that an uncommitted payload of author will probably give
// them, and returns their jobs. Call it before that payload's Apply.
func (d *Dispatcher) StartEarly(author record.Owner, parsed *payload.Parsed) (started []*scheduler.Job) {
	entries, err := parsed.GetPayload()
	if err != nil || len(entries.Submissions) == 0 || !d.hasWorkers() {
		return nil
	}
	digests := parsed.GetRequestDigests()[:len(entries.Submissions)]
	var tasks []scheduler.Task
	var keys deviceKeys
	var limits EarlyTaskLimits
	d.config.Backend.ReadScheduler(func(state *scheduler.Scheduler) {
		limits = ComputeEarlyTaskLimits(state, author, d.config.Owner)
		for index := 0; index < len(digests) && int64(len(tasks)) < limits.CreditTaskCount; index++ {
			if task, predicted := state.PredictTask(author, d.config.Owner, &entries.Submissions[index], digests[index]); predicted {
				tasks = append(tasks, task)
			}
		}
		keys = findDeviceKeys(state, tasks)
	})
	credit := earlyTaskPrice * limits.CreditTaskCount
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index := 0; index < len(tasks) && !d.early.isSuspended[author] && d.early.debts[author]+earlyTaskPrice <= credit; index++ {
		task := &tasks[index]
		l := d.findLinkLocked(task.Worker)
		if l == nil || !d.early.hasRoom(l, author, limits) || d.early.byDigest[task.RequestDigest] != nil {
			continue
		}
		// Since the prediction, the log may have assigned another seat's copy of the request.
		if _, isAssigned := l.allowances[task.RequestDigest]; isAssigned {
			continue
		}
		d.early.addTask(&earlyTask{Task: *task, link: l})
		d.stats.EarlyTasks++
		l.addTask(keys, task, true)
		d.markUrgentLocked(l)
		started = append(started, task.Job)
	}
	d.flushUrgentLocked()
	return started
}

// addAssignedTaskLocked sends a new task of the log, unless the worker already has it.
func (d *Dispatcher) addAssignedTaskLocked(keys deviceKeys, l *link, task *scheduler.Task) {
	early := d.early.byDigest[task.RequestDigest]
	confirms := early != nil && early.link == l
	if !confirms || !early.matches(task) {
		l.addTask(keys, task, true)
		d.markUrgentLocked(l)
	}
	if !confirms {
		return
	}
	d.early.confirmTask(early, task)
	for _, report := range early.reports {
		d.queueReportLocked(l, report)
	}
}

// addSnapshotTasksLocked lists the worker's tasks in the log, and then its early ones. Leaving out an
// early task would make a relay drop an input that the device has already uploaded.
func (d *Dispatcher) addSnapshotTasksLocked(state *scheduler.Scheduler, l *link) {
	tasks := state.ListTasks(l.worker)
	keys := findDeviceKeys(state, tasks)
	for _, task := range tasks {
		l.addTask(keys, &task, false)
		// The worker answers a snapshot with its reports, so the held ones can go.
		if early := d.early.byDigest[task.RequestDigest]; early != nil && early.Worker == l.worker {
			d.early.confirmTask(early, &task)
		}
	}
	for _, early := range d.early.byDigest {
		if early.Worker == l.worker {
			early.link = l
			l.addTask(findDeviceKeys(state, []scheduler.Task{early.Task}), &early.Task, false)
		}
	}
}

// cancelMispredictedLocked ends the early tasks that result has decided and not confirmed.
func (d *Dispatcher) cancelMispredictedLocked(result *scheduler.Result) {
	if len(d.early.byDigest) == 0 {
		return
	}
	for index := range result.NewTasks {
		if early := d.early.byDigest[result.NewTasks[index].RequestDigest]; early != nil {
			d.cancelEarlyLocked(early)
		}
	}
	for _, skip := range result.Skips {
		if early := d.early.byDigest[skip.RequestDigest]; early != nil && skip.Author == early.getDeviceOwner() {
			d.cancelEarlyLocked(early)
		}
	}
}

func (d *Dispatcher) cancelEarlyLocked(early *earlyTask) {
	d.early.removeTask(early)
	d.stats.CanceledEarlyTasks++
	early.link.endTask(early.RequestDigest)
	// A later task for the same request must not share a frame with this end, which would apply last.
	d.markUrgentLocked(early.link)
}

// advanceEarlyTickLocked refills the credits, and ends the tasks whose block the log has not delivered.
func (d *Dispatcher) advanceEarlyTickLocked() {
	var heldCredits [record.OwnerCount]int64
	for _, early := range d.early.byDigest {
		if early.ageTicks++; early.ageTicks > earlyTimeoutTicks {
			d.cancelEarlyLocked(early)
			// The log does not deliver this author's blocks, so its further tasks would time out too.
			d.early.isSuspended[early.getDeviceOwner()] = true
		} else {
			heldCredits[early.getDeviceOwner()] += earlyTaskPrice
		}
	}
	for owner, debt := range d.early.debts {
		d.early.debts[owner] = max(debt-earlyTaskPrice, heldCredits[owner])
	}
	d.flushUrgentLocked()
}

// holdEarlyReportLocked keeps report if its task is early. The log would ignore it now.
func (d *Dispatcher) holdEarlyReportLocked(l *link, report *seatlink.Report) bool {
	early := d.early.byDigest[report.RequestDigest]
	held := early != nil && early.link == l
	if held && len(early.reports) < maxInputReportsPerTask {
		early.reports = append(early.reports, report)
	}
	return held
}

// hasWorkers is false while the seat catches up, when predictions would only delay its commits.
func (d *Dispatcher) hasWorkers() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.links) > 0
}
