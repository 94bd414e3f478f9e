package scheduler_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/randomscenario"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/slots"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// The model runs the real scheduler and policies in simulated milliseconds, around modeled devices,
// seats, workers and attackers. It omits signatures and consensus: a block is delivered by the first
// commit at least logDelayMs after its entries were queued, so policies see views of that age. Jobs enter at seats, since internal/lab/simulator
// has the relays. Workers use the product's queue and speed meter. No honest part knows who attacks.
const (
	commitIntervalMs = 4
	logDelayMs       = 10
	uploadMs         = 6
	// A seat reports its workers every statusIntervalMs.
	statusIntervalMs = 125
	failoverMs       = 60
	// Each seat stalls for up to maxStallMs about once in stallIntervalMs.
	stallIntervalMs = 10_000
	maxStallMs      = 60
)

// scenario describes one run of the model.
type scenario struct {
	workerCount, slots, deviceCount int
	durationMs                      int
	// drainMs, if not 0, limits the time after durationMs in which the backlog may finish.
	drainMs int
	// getRate returns the jobs per second at a time; getCostMs draws a cost.
	getRate    func(nowMs int) float64
	getCostMs  func(*rand.Rand) int
	inputBytes uint32
	// maxCostMs raises the highest cost of the kernels.
	maxCostMs uint32
	// arrivals are offered too.
	arrivals []randomscenario.Arrival
	// shares are equal, and slowdowns are 1, if they are zero.
	shares    [record.OwnerCount]uint32
	slowdowns [record.OwnerCount]float64
	// slowUploadMs is added to each upload.
	slowUploadMs int
	// transferPercent of a job's cost is added to its upload.
	transferPercent int
	// getUploadMs, if set, draws a time that is added to each upload.
	getUploadMs func(*rand.Rand) int
	// warmUpMs is how long all owners offer equal shares of the jobs. Then owner 0 offers 40%.
	warmUpMs int
	// slowLogMs is added to the delay of every block.
	slowLogMs int
	// coreCount, if not 0, is shared by all running jobs.
	coreCount int
	// runNoise is the relative standard deviation of run times.
	runNoise float64
	policy   string
	extra    int
	faults   []fault
	seed     uint64
	// onCommit, if set, sees every commit and its result.
	onCommit func(*model, scheduler.Commit, *scheduler.Result)
	// observers also see the commits that enroll the fleet.
	observers []observer
}

type modelJob struct {
	request record.Request
	digest  record.Digest
	offerMs int
	inputMs int
	// relayDelayMs is added to inputMs for the replicas of other owners.
	relayDelayMs int
	phantom      bool
	status       record.Status
}

type modelDevice struct {
	id       record.DeviceID
	sequence uint64
	digest   record.Digest
	// outbox holds the jobs without an ack, of which the first sentCount are on their way.
	outbox    []*modelJob
	sentCount int
	blocked   bool
}

type queuedPayload struct {
	dueMs   int
	entries payload.Payload
	votes   []record.Vote
	jobs    []*modelJob
}

type modelSeat struct {
	policy         placement.Policy
	pending        scheduler.Pending
	intake         []*modelJob
	queue          []*queuedPayload
	stalledUntilMs int
	view           placement.View
	viewFilledMs   int64
	down           bool
}

type model struct {
	scenario
	tb        testing.TB
	manifest  *manifest.Manifest
	scheduler *scheduler.Scheduler
	random    *rand.Rand
	nowMs     int
	height    uint64
	events    map[int][]func()

	seats   [record.OwnerCount]modelSeat
	workers [record.OwnerCount][]*modelWorker
	devices [record.OwnerCount][]*modelDevice
	zipf    *rand.Zipf
	byID    map[record.DeviceID]*modelDevice
	jobs    map[record.Digest]*modelJob
	running []*modelRun
	report  report
}

func runModel(tb testing.TB, s scenario) *report {
	m := newModel(tb, s)
	var owed float64
	for ; m.nowMs < s.durationMs || len(m.jobs) > m.report.phantomCount && m.nowMs < s.durationMs+cmp.Or(s.drainMs, 120_000); m.nowMs++ {
		for _, event := range m.events[m.nowMs] {
			event()
		}
		delete(m.events, m.nowMs)
		for owed += s.getRate(m.nowMs) / 1000; m.nowMs < s.durationMs && owed > 0; owed -= m.random.ExpFloat64() {
			owner := record.Owner(0)
			if m.nowMs < s.warmUpMs {
				owner = record.Owner(m.random.IntN(record.OwnerCount))
			} else if m.random.Float64() >= 0.4 {
				owner = record.Owner(1 + m.random.IntN(record.OwnerCount-1))
			}
			m.offerJob(m.devices[owner][m.zipf.Uint64()], s.getCostMs(m.random), false)
		}
		for ; len(m.arrivals) > 0 && int(m.arrivals[0].OffsetMs) <= m.nowMs; m.arrivals = m.arrivals[1:] {
			m.offerJob(m.devices[m.arrivals[0].Owner][m.random.IntN(s.deviceCount/record.OwnerCount)], m.arrivals[0].CostMs, false)
		}
		m.injectFaults()
		m.runPeriodicTimers()
		m.shareCores()
		for seat := range record.Owner(record.OwnerCount) {
			m.proposeJobs(seat)
		}
		if m.nowMs%commitIntervalMs == 0 && m.findFault(stallLog, 0, nil) == nil {
			m.commit()
		}
	}
	return m.finishReport()
}

func newModel(tb testing.TB, s scenario) *model {
	c := newEditedCluster(tb, s.workerCount, s.slots, s.deviceCount, func(definition *manifest.Definition) {
		setShares(definition, s.shares)
		for index := range definition.Kernels {
			definition.Kernels[index].MaxCostMs = max(definition.Kernels[index].MaxCostMs, s.maxCostMs)
		}
	}, s.observers...)
	m := &model{
		scenario: s, tb: tb, manifest: c.Manifest, scheduler: c.scheduler, height: c.height, random: rand.New(rand.NewPCG(1+s.seed, 2)),
		events: map[int][]func(){}, byID: map[record.DeviceID]*modelDevice{}, jobs: map[record.Digest]*modelJob{},
	}
	m.report = report{durationMs: s.durationMs, startClockMs: c.clockMs, partners: map[[2]record.WorkerID]bool{}, workerCount: s.workerCount}
	m.zipf = rand.NewZipf(m.random, 1.1, 2, uint64(s.deviceCount/record.OwnerCount-1))
	for owner := range record.Owner(record.OwnerCount) {
		var err error
		m.seats[owner].policy, err = placement.New(s.policy, placement.Options{ExtraReplicas: s.extra})
		require.NoError(tb, err)
		for _, enrolled := range c.scheduler.ListWorkers(owner) {
			m.workers[owner] = append(m.workers[owner], &modelWorker{
				id: enrolled.Worker, status: newStatus(enrolled.Worker, payload.WorkerUp, s.slots),
				runs: map[record.Digest]*modelRun{}, queue: slots.New[*modelRun](s.slots),
			})
		}
		for index := range s.deviceCount / record.OwnerCount {
			device := &modelDevice{id: record.DeviceID{Owner: owner, Name: fmt.Sprint("d", index)}}
			m.devices[owner], m.byID[device.id] = append(m.devices[owner], device), device
		}
	}
	return m
}

func (m *model) scheduleEvent(atMs int, event func()) {
	atMs = max(atMs, m.nowMs+1)
	m.events[atMs] = append(m.events[atMs], event)
}

// drawJitterMs has a mean of about 2 ms and a heavy tail.
func (m *model) drawJitterMs() int { return int(1.5 * math.Exp(0.9*m.random.NormFloat64())) }

func (m *model) offerJob(device *modelDevice, costMs int, phantom bool) {
	device.sequence++
	j := &modelJob{offerMs: m.nowMs, phantom: phantom, request: record.Request{
		JobID: record.JobID{Device: device.id, Sequence: device.sequence}, PreviousDigest: device.digest,
		Kernel: "cold-chain", KernelVersion: 1, CostMs: uint32(costMs), InputBytes: m.inputBytes,
	}}
	j.digest = m.manifest.ID().Hash(&j.request)
	device.digest, device.outbox, m.jobs[j.digest] = j.digest, append(device.outbox, j), j
	if phantom {
		m.report.phantomCount++
	} else if !m.isByzantine(device.id.Owner) {
		m.report.offeredCount++
	}
	m.sendOutbox(device)
}

func (m *model) sendOutbox(device *modelDevice) {
	entry := device.id.Owner
	if f := m.findFault(stallApplier, entry, nil); f != nil {
		if waitMs := f.fromMs + f.amount - m.nowMs; waitMs > 0 {
			m.resendLater(device, waitMs)
		}
		entry = (entry + 1) % record.OwnerCount
	}
	for m.seats[entry].down {
		entry = (entry + 1) % record.OwnerCount
	}
	seat := &m.seats[entry]
	for !device.blocked && device.sentCount < len(device.outbox) {
		j := device.outbox[device.sentCount]
		work := scheduler.MeasureWork(m.manifest, &j.request)
		seat.pending.Device = work.Multiply(int64(device.sentCount))
		if retryAfterMs, admitted := m.scheduler.CheckAdmission(entry, &j.request, work, &seat.pending); !admitted {
			m.refuseDevice(device, int(retryAfterMs))
			return
		}
		seat.pending.Owners[device.id.Owner] = seat.pending.Owners[device.id.Owner].Add(work)
		seat.intake = append(seat.intake, j)
		device.sentCount++
	}
}

func (m *model) refuseDevice(device *modelDevice, retryAfterMs int) {
	if m.isByzantine(device.id.Owner) {
		m.report.byzantineRefusalCount++
	} else {
		m.report.refusalCount++
	}
	m.report.ownerRefusalCounts[device.id.Owner]++
	m.resendLater(device, retryAfterMs/2+m.random.IntN(retryAfterMs))
}

func (m *model) resendLater(device *modelDevice, delayMs int) {
	if !device.blocked {
		device.blocked = true
		m.scheduleEvent(m.nowMs+delayMs, func() {
			device.blocked, device.sentCount = false, 0
			m.sendOutbox(device)
		})
	}
}

// openPayload returns the seat's entries for the log at the current time.
func (m *model) openPayload(owner record.Owner) *queuedPayload {
	seat := &m.seats[owner]
	dueMs := m.nowMs + logDelayMs + m.slowLogMs + m.getBlockDelayMs(owner)
	if last := len(seat.queue) - 1; last < 0 || seat.queue[last].dueMs/commitIntervalMs < dueMs/commitIntervalMs {
		seat.queue = append(seat.queue, &queuedPayload{dueMs: dueMs})
	}
	return seat.queue[len(seat.queue)-1]
}

func (m *model) proposeJobs(owner record.Owner) {
	seat := &m.seats[owner]
	if m.random.IntN(stallIntervalMs) == 0 {
		seat.stalledUntilMs = m.nowMs + m.random.IntN(maxStallMs)
	}
	if len(seat.intake) == 0 || m.nowMs%2 == 1 {
		return
	}
	jobs := make([]placement.Job, len(seat.intake))
	for index, j := range seat.intake {
		jobs[index] = placement.NewJob(&j.request)
	}
	m.scheduler.RefreshView(owner, &seat.view, &seat.viewFilledMs)
	proposals, _ := seat.policy.Propose(context.Background(), &seat.view, jobs)
	queued := m.openPayload(owner)
	for index, j := range seat.intake {
		m.steerProposal(owner, &proposals[index])
		submission := payload.Submission{SignedRequest: record.SignedRequest{Request: j.request}, DeviceKey: deviceKey, Proposal: proposals[index]}
		queued.entries.Submissions = append(queued.entries.Submissions, submission)
	}
	queued.jobs, seat.intake = append(queued.jobs, seat.intake...), seat.intake[:0]
}

func (m *model) commit() {
	round := uint64(m.nowMs/commitIntervalMs) + 1000
	commit := scheduler.Commit{Height: m.height, ClockMs: m.report.startClockMs + uint64(m.nowMs)}
	for owner := range record.Owner(record.OwnerCount) {
		seat := &m.seats[owner]
		if seat.down || seat.stalledUntilMs > m.nowMs {
			continue
		}
		commit.Blocks = append(commit.Blocks, scheduler.Block{Author: owner, Round: round})
		for ; len(seat.queue) > 0 && seat.queue[0].dueMs <= m.nowMs; seat.queue = seat.queue[1:] {
			commit.Blocks = append(commit.Blocks, scheduler.Block{Author: owner, Round: round, Payload: m.sealPayload(owner, seat.queue[0])})
		}
	}
	started := time.Now()
	result := m.scheduler.Apply(commit)
	m.report.applyTime += time.Since(started)
	if len(result.Records) > 0 {
		m.height++
	}
	for _, observe := range m.observers {
		observe(m.manifest, m.scheduler, commit, result)
	}
	if m.nowMs%100 == 0 {
		m.report.countSuspectRows(m.scheduler.GetStatus())
	}
	if m.onCommit != nil {
		m.onCommit(m, commit, result)
	}
	m.handleResult(result)
}

func (m *model) sealPayload(owner record.Owner, queued *queuedPayload) *payload.Parsed {
	var digests []record.Digest
	for _, j := range queued.jobs {
		pending := &m.seats[owner].pending.Owners[j.request.JobID.Device.Owner]
		*pending = pending.Subtract(scheduler.MeasureWork(m.manifest, &j.request))
		digests = append(digests, j.digest)
	}
	if len(queued.votes) > 0 {
		queued.entries.Votes = newUnsignedVotes(queued.votes)
	}
	return payload.NewVerified(m.manifest, owner, &queued.entries, digests)
}

func (m *model) handleResult(result *scheduler.Result) {
	for _, item := range result.Records {
		switch item := item.(type) {
		case *record.Assignment:
			m.handleAssignment(item)
		case *record.Outcome:
			m.handleOutcome(item)
		}
	}
	for _, task := range result.NewTasks {
		if task.Runs {
			m.addRun(task)
		}
	}
	for _, task := range result.UpdatedTasks {
		if run := m.workers[task.Worker.Owner][task.Worker.Index].runs[task.RequestDigest]; run != nil && task.Class == priority.Penalized {
			run.entry.Class = task.Class
			run.worker.queue.SetClass(run, task.Class)
			m.fillSlots(run.worker)
		}
	}
	for _, task := range result.EndedTasks {
		m.endTask(task)
	}
	for _, skip := range result.Skips {
		if device := m.byID[skip.JobID.Device]; skip.Reason == scheduler.SkipRefused {
			m.refuseDevice(device, int(skip.RetryAfterMs))
		} else if skip.Reason == scheduler.SkipGap {
			m.resendLater(device, failoverMs)
		}
	}
	for _, deferral := range result.Deferrals {
		for _, submission := range deferral.Entries.Submissions {
			m.resendLater(m.byID[submission.Request.JobID.Device], failoverMs)
		}
	}
	for _, contradiction := range result.Contradictions {
		require.True(m.tb, m.isByzantine(contradiction.Accused), "honest owner %d is accused", contradiction.Accused)
	}
}

func (m *model) handleAssignment(assignment *record.Assignment) {
	device := m.byID[assignment.Request.JobID.Device]
	j := device.outbox[0]
	if j.request != assignment.Request {
		m.tb.Fatalf("job %v is logged out of order", assignment.Request.JobID)
	}
	device.outbox, device.sentCount = device.outbox[1:], max(device.sentCount-1, 0)
	m.startUpload(j)
	m.report.countTransfers(assignment, j.phantom)
}

// startUpload draws the time of the job's input.
func (m *model) startUpload(j *modelJob) {
	device := m.byID[j.request.JobID.Device]
	j.inputMs = m.nowMs + uploadMs + m.drawJitterMs() + m.slowUploadMs + int(j.request.CostMs)*m.transferPercent/100
	if m.getUploadMs != nil {
		j.inputMs += m.getUploadMs(m.random)
	}
	if f := m.findFault(withholdInput, device.id.Owner, nil); f != nil {
		j.inputMs += int(j.request.CostMs) + f.amount
	}
	if f := m.findFault(withholdRelay, device.id.Owner, nil); f != nil {
		j.relayDelayMs = int(j.request.CostMs) + f.amount
	}
	if f := m.findFault(bunchInputs, device.id.Owner, nil); f != nil {
		j.inputMs += f.amount - m.nowMs%f.amount
	}
}

func (m *model) handleOutcome(outcome *record.Outcome) {
	j := m.jobs[outcome.RequestDigest]
	if j == nil || outcome.Status == record.StatusCertified && !bytes.Equal(outcome.Output, correctOutput) {
		m.tb.Fatalf("job %v has a second or a wrong outcome", outcome.JobID)
	}
	delete(m.jobs, j.digest)
	j.status = outcome.Status
	m.report.countOutcome(j, m.nowMs, !m.isByzantine(outcome.JobID.Device.Owner))
}
