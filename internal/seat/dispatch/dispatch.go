// Package dispatch is the seat's end of the links to its owner's workers. It sends or confirms their tasks,
// passes their reports on for the next block, and keeps the log's view of them up to date.
//
// Invariants:
//   - A link belongs to the worker that is enrolled with its TLS key, and a worker has one link.
//   - A link's snapshot is taken and queued under the scheduler's lock, so a later Publish can repeat a
//     task, which is harmless, but never precede the snapshot with newer state.
//   - A worker gets a bounded number of reports into the log for each task that it was sent, and none
//     before the log has assigned that task.
//   - The lock order is the scheduler's lock, then Dispatcher.mutex, then whatever the Backend's Queue
//     methods take. The next commit waits for the scheduler's lock, so jobs' frames are built without it.
package dispatch

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Protocol is the ALPN name to register Dispatcher.ServeConn under.
var Protocol = seatlink.Protocol

// Backend is the seat. Its Queue methods must neither block nor call the Dispatcher.
type Backend interface {
	// ReadScheduler calls read under a shared lock.
	ReadScheduler(read func(*scheduler.Scheduler))
	// QueueReports queues entries for the next block. It may retain the outputs, but not the slices.
	QueueReports(votes []payload.Vote, declines []payload.Decline, inputReports []payload.InputReport)
	// QueueWorkerStatus queues status for the next block. It may replace a queued one of that worker.
	QueueWorkerStatus(status payload.WorkerStatus)
}

// Config configures a Dispatcher.
type Config struct {
	Manifest *manifest.Manifest
	Owner    record.Owner
	Backend  Backend
	Recorder *jobtrace.Recorder
	// Logger defaults to one that discards.
	Logger *slog.Logger
	// StartHeight is the ledger's last height at the seat's start. An earlier process has published the commits up to it.
	StartHeight uint64
	// FS and DataDirectory hold the pending ends across a restart. Without FS, they are only in memory.
	FS            vfs.FS
	DataDirectory string
}

// Stats is a snapshot of a Dispatcher's counters.
type Stats struct {
	// ConnectedWorkers is a gauge. All other fields only grow.
	ConnectedWorkers int
	Connections      uint64
	// RefusedConnections had a key that is not enrolled or is in use, or an invalid status, or came before Resync.
	RefusedConnections uint64
	// Updates counts the frames that carried Tasks and ends of tasks.
	Updates uint64
	// Confirmations are sent instead of Tasks for the runs that relays have bound.
	Tasks, Confirmations uint64
	Votes                uint64
	Declines             uint64
	InputReports         uint64
	// DroppedReports were repeated, or came after the end of their job.
	DroppedReports uint64
	WorkerStatuses uint64
	// Silences counts the times that a worker with tasks missed its heartbeats.
	Silences uint64
	// JobsWithoutRelay counts the own devices' jobs that got no relay, or whose relay was down at their end.
	JobsWithoutRelay uint64
}

// Dispatcher is safe for concurrent use.
type Dispatcher struct {
	config Config
	// changed wakes Run after a change that the log may not reflect.
	changed chan struct{}
	// refusalLog spaces the log lines about refused workers, which dial again at once.
	refusalLog rate.Sometimes
	logTimeMs  atomic.Uint64
	endFile    endFile

	mutex sync.Mutex
	// synced is whether Resync was called. It is guarded by mutex, like the fields below.
	synced  bool
	links   map[uint16]*link // By worker index.
	reports map[uint16]*statusReport
	// pendingEnds holds the seatlink.MaxRepeatedEnds that were added last.
	pendingEnds []*pendingEnd
	// isKeyRefused is set by SetWorkersRefused.
	isKeyRefused map[record.PublicKey]bool
	// urgentLinks are those whose pending update goes out before mutex is released.
	urgentLinks      []*link
	isBatchScheduled bool
	// graceTicks counts down the time in which workers may connect before they are reported down.
	graceTicks int
	// longestGapTicks is the decaying maximum of the links' gapTicks.
	longestGapTicks float64
	// votes, declines and holds are scratch space for Backend.QueueReports.
	votes        [1]payload.Vote
	declines     [1]payload.Decline
	inputReports [1]payload.InputReport
	stats        Stats
}

// New returns a Dispatcher that refuses workers until the first Resync.
func New(config Config) *Dispatcher {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	d := &Dispatcher{
		config: config, changed: make(chan struct{}, 1), links: make(map[uint16]*link), reports: make(map[uint16]*statusReport),
		isKeyRefused: make(map[record.PublicKey]bool),
		refusalLog:   rate.Sometimes{Interval: 10 * time.Second},
		endFile:      endFile{changed: make(chan struct{}, 1), errorLog: rate.Sometimes{Interval: time.Minute}},
	}
	d.loadPendingEnds()
	return d
}

// GetStats returns the counters.
func (d *Dispatcher) GetStats() Stats {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	stats := d.stats
	stats.ConnectedWorkers = len(d.links)
	return stats
}

// Publish sends the own workers their part of result, in one frame each. Call it after each Apply, in
// order, without holding the scheduler's lock. It never blocks on a worker.
func (d *Dispatcher) Publish(result *scheduler.Result) {
	for _, item := range result.Records {
		if enrollment, ok := item.(*record.Enrollment); ok && enrollment.Principal.Owner == d.config.Owner && enrollment.Principal.Role == record.RoleWorker {
			d.notifyChange()
		}
	}
	if len(result.NewTasks)+len(result.UpdatedTasks)+len(result.EndedTasks) == 0 {
		return
	}
	orphanedJobs := d.findOrphanedJobs(result.EndedTasks)
	var keys deviceKeys
	if d.needsDeviceKeys(result.NewTasks) || d.needsDeviceKeys(result.UpdatedTasks) {
		d.config.Backend.ReadScheduler(func(state *scheduler.Scheduler) { keys = findDeviceKeys(state, result.NewTasks, result.UpdatedTasks) })
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	visit := func(tasks []scheduler.Task, add func(*link, *scheduler.Task)) {
		for index := range tasks {
			if l := d.findLinkLocked(tasks[index].Worker); l != nil {
				add(l, &tasks[index])
			}
		}
	}
	visit(result.NewTasks, func(l *link, task *scheduler.Task) {
		if task.IsBound {
			l.addConfirmation(task)
			d.scheduleBatchLocked()
		} else {
			l.addTask(keys, task, true)
			d.markUrgentLocked(l)
		}
	})
	d.countJobsWithoutRelayLocked(result)
	visit(result.UpdatedTasks, func(l *link, task *scheduler.Task) {
		l.addTask(keys, task, false)
		d.markUrgentLocked(l)
	})
	if d.synced || result.Height > d.config.StartHeight {
		d.announceRelaysLocked(result, orphanedJobs)
	}
	visit(result.EndedTasks, func(l *link, task *scheduler.Task) {
		// Other ends only free memory. The vote of a bound run goes to its relay, so the seat cannot tell whether it is over.
		if allowed := l.allowances[task.RequestDigest]; allowed.vote && allowed.unsentTask == nil {
			d.markUrgentLocked(l)
		} else {
			d.scheduleBatchLocked()
		}
		l.addUnconfirmedEnd(task)
		l.endTask(task.RequestDigest)
	})
	d.flushUrgentLocked()
}

func (d *Dispatcher) markUrgentLocked(l *link) {
	if !l.urgent {
		l.urgent, d.urgentLinks = true, append(d.urgentLinks, l)
	}
}

func (d *Dispatcher) flushUrgentLocked() {
	for _, l := range d.urgentLinks {
		d.flushLocked(l)
	}
	d.urgentLinks = slices.Delete(d.urgentLinks, 0, len(d.urgentLinks))
}

// Resync admits workers, and calls ResendTasks. Call it only when the seat has caught up: a worker drops the input of
// each task that the seat's state lacks.
func (d *Dispatcher) Resync() {
	d.mutex.Lock()
	if !d.synced {
		d.synced, d.graceTicks = true, reconnectGraceTicks
	}
	d.mutex.Unlock()
	d.ResendTasks()
}

// ResendTasks sends every connected worker a snapshot of its tasks. Call it after the seat has installed a snapshot,
// without holding the scheduler's lock.
func (d *Dispatcher) ResendTasks() {
	d.config.Backend.ReadScheduler(func(state *scheduler.Scheduler) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		for _, l := range d.links {
			d.sendSnapshotLocked(state, l)
		}
	})
	d.notifyChange()
}

func (d *Dispatcher) findLinkLocked(worker record.WorkerID) *link {
	if worker.Owner != d.config.Owner {
		return nil
	}
	return d.links[worker.Index]
}

func (d *Dispatcher) sendSnapshotLocked(state *scheduler.Scheduler, l *link) {
	l.pending = seatlink.Update{Snapshot: true, LoggedState: l.pending.LoggedState}
	clear(l.allowances)
	tasks := state.ListTasks(l.worker)
	keys := findDeviceKeys(state, tasks)
	for index := range tasks {
		l.addTask(keys, &tasks[index], false)
	}
	d.flushLocked(l)
}

// flushLocked sends the link's pending update.
func (d *Dispatcher) flushLocked(l *link) {
	const typicalTaskBytes = 512
	update := &l.pending
	update.Epoch = d.config.Manifest.GetLatest().Epoch
	seatlink.Send(l.conn, update, 32+seatlink.ConfirmationBytes*len(update.Confirmations)+typicalTaskBytes*len(update.Tasks)+len(record.Digest{})*len(update.Ended))
	d.stats.Updates++
	d.stats.Tasks += uint64(len(update.Tasks))
	d.stats.Confirmations += uint64(len(update.Confirmations))
	clear(update.Tasks)
	update.Confirmations = update.Confirmations[:0]
	update.Snapshot, update.Tasks, update.Ended = false, update.Tasks[:0], update.Ended[:0]
	l.urgent, l.idle = false, false
}

func (d *Dispatcher) hasWorkers() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.links) > 0
}
