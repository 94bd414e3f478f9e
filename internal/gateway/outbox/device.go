package outbox

import (
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/client"
)

// maxUnackedJobs bounds a device's jobs that the SDK has and the port has not acked. After a crash they are resubmitted one at a time.
const maxUnackedJobs = 256

// device holds the jobs of one device that have no result.
type device struct {
	outbox *Outbox
	name   string
	// unackedMemory is the device's budget of unackedmemory.go.
	unackedMemory *memoryBudget
	// Only the dispatcher uses the next three fields. sender is nil until the first job.
	sender *client.Device
	// keyCount counts the senders that the device has had.
	keyCount int
	// hasForeignJobs is true if firstSequence has turned out to be used.
	hasForeignJobs bool

	// mutex guards the rest. It is taken before a job's mutex, and after its storeMutex.
	mutex sync.Mutex
	// jobs holds the open and the dormant jobs, by key.
	jobs                    map[string]*Job
	openCount, unackedCount int
	// regularCount and excessCount are the device's parts of the outbox's counts.
	regularCount, excessCount int
	// progressSeconds is the time of Outbox.progress at which the device last ended a job, or had none.
	progressSeconds int64
	// queue holds the open jobs that the SDK does not have. Only the dispatcher removes one.
	queue         []*Job
	isDispatching bool
	// isDraining is true from a denial until the SDK has answered all unacked jobs. Its deniedJobs then return to the start of
	// queue, so that no later job overtakes them under a new key.
	isDraining bool
	deniedJobs []*Job
	// unwrittenJobs holds the open jobs of Submission.IsOrdered whose entries lack their inputs, in the order of Accept.
	unwrittenJobs []*Job
	// dispatchError is the result of the dispatcher's last step. denied is closed while that is client.ErrUnauthorized.
	dispatchError error
	denied        chan struct{}
	// nextSequence is at most the sequence of the next job that the SDK starts, or 0 if that is unknown.
	nextSequence uint64
	// The sequences from firstOwnSequence to lastOwnSequence are those of jobs that this process has seen acked.
	firstOwnSequence, lastOwnSequence uint64
}

// findJob returns an open or dormant job, or a new Job for a stored result. The caller holds mutex.
func (d *device) findJob(key string) (*Job, error) {
	if job := d.jobs[key]; job != nil {
		return job, nil
	}
	index, result, err := d.outbox.store.findResult(d.name, key)
	if err != nil {
		return nil, err
	}
	job := &Job{label: result.label, device: d, index: index, done: make(chan struct{}), result: result}
	close(job.done)
	return job, nil
}

// addJob is called with mutex held, as is openJob.
func (d *device) addJob(index uint64, stored entry) *Job {
	job := &Job{label: stored.label, device: d, index: index, acceptedAtMs: stored.acceptedAtMs, done: make(chan struct{}), entry: stored}
	d.jobs[job.key] = job
	return job
}

func (d *device) openJob(job *Job) {
	job.isDormant = false
	if d.openCount++; d.openCount == 1 {
		d.progressSeconds = d.outbox.progress.seconds.Load()
	}
	d.updateJobCounts()
	d.outbox.counters.openCount.Add(1)
	d.queue = append(d.queue, job)
}

// closeJob follows the sync of the job's result, so that findJob always finds one of the two.
func (d *device) closeJob(job *Job) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.jobs, job.key)
	d.openCount--
	d.progressSeconds = d.outbox.progress.recordEnd()
	d.updateJobCounts()
	d.outbox.counters.openCount.Add(-1)
}

// listUnwrittenPredecessors returns the jobs before job in unwrittenJobs, or none if it is not there.
func (d *device) listUnwrittenPredecessors(job *Job) []*Job {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.unwrittenJobs[:max(slices.Index(d.unwrittenJobs, job), 0)])
}

func (d *device) removeUnwrittenJob(job *Job) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unwrittenJobs = slices.DeleteFunc(d.unwrittenJobs, func(other *Job) bool { return other == job })
}

func (d *device) requeueJob(job *Job) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queue = append(d.queue, job)
	d.startDispatcher()
}

func (d *device) setRefusal(job *Job, reason string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	job.refusal = reason
}

func (d *device) removeDormantJobsBefore(limitMs int64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key, job := range d.jobs {
		if job.isDormant && job.acceptedAtMs < limitMs {
			if err := d.outbox.store.removeRecord(prefixEntry, job.index); err != nil {
				return err
			}
			delete(d.jobs, key)
		}
	}
	return nil
}
