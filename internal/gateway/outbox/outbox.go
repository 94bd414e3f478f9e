// Package outbox runs the jobs of a gateway's devices through the SDK, once for each idempotency key, across crashes.
//
// Invariants:
//   - Before the SDK gets a job, the store has synced its key and the lowest sequence that it may get. Such a job is
//     afterwards only resubmitted under explicit IDs, from that sequence upward, so it cannot run twice. A restart
//     moves that sequence above the failed ID.
//   - A caller may acknowledge a job once it has a Result, or Job.Store has returned. An entry gets its input only
//     through Job.Store, so a job that ends while its device waits costs two small syncs.
//   - A job that lost its input in a crash was never acknowledged, or its source has kept that. It is dormant until its
//     key is submitted again.
//   - A device's jobs go to the SDK in the order of Accept. Of those with Submission.IsOrdered, a crash leaves only
//     the last ones dormant, so none overtakes another.
package outbox

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

// retryInterval separates the attempts after an error of the disk or the port.
const retryInterval = time.Second

// Errors to test for with errors.Is.
var (
	// ErrConflict reports a key that other content has used.
	ErrConflict = errors.New("the idempotency key was used with another input, kernel, parameters or reference")
	// ErrDiskFull reports less free space than Options.MinFreeBytes.
	ErrDiskFull = errors.New("the gateway's disk is full")
	// ErrTooManyJobs reports a device or an outbox at its limit of open jobs.
	ErrTooManyJobs = errors.New("too many open jobs")
	// ErrDeviceStalled comes with ErrTooManyJobs if waiting for room may never end, as when no worker has the device's kernel.
	ErrDeviceStalled = errors.New("none of its jobs ends, although the port serves others")
	// ErrInputTooLarge reports an input above the limit that was given to ReadInput.
	ErrInputTooLarge = errors.New("the input is too large")
	// ErrIncompleteInput reports an error of the source that was given to ReadInput.
	ErrIncompleteInput = errors.New("the input did not arrive completely")
	// ErrNotFound reports a key without an open job or a result.
	ErrNotFound = errors.New("no job has this key")
)

// Options configures an Outbox. Every field but the last is required.
type Options struct {
	FS        vfs.FS
	Directory string
	// Client is closed by Outbox.Close.
	Client *client.Client
	// NewClient returns a further one, for devices whose keys are replaced.
	NewClient func() *client.Client
	// LoadIdentity returns the key of the device with name.
	LoadIdentity func(name string) (client.Identity, error)
	// InputMemoryBytes bounds the inputs in memory. Three quarters are for jobs in the port, and the rest for new ones.
	InputMemoryBytes int64
	MinFreeBytes     uint64
	// Retention is how long a result and its key are kept.
	Retention                      time.Duration
	MaxOpenJobs, MaxDeviceOpenJobs int
	Logger                         *slog.Logger
	// StalledSeconds replaces stalledSeconds unless it is 0.
	StalledSeconds int64
}

// Outbox holds the open jobs and the recent results. It is safe for concurrent use.
type Outbox struct {
	options Options
	store   *store
	clients clientList
	// receiveMemory is for inputs that the SDK does not have yet, and sendMemory for the others. With one budget, new
	// inputs could take the memory that the jobs before them need.
	receiveMemory, sendMemory *semaphore.Weighted
	sendMemoryBytes           int64
	// kernelBudgets maps a kernelKey to its *memoryBudget.
	kernelBudgets sync.Map
	// lastIndex numbers jobs and input files.
	lastIndex atomic.Uint64
	counters  counters
	// unwrittenBytes counts the inputs that Job.Store may still have to write.
	unwrittenBytes atomic.Int64
	// regularJobCount and excessJobCount count the open jobs within and beyond their devices' limits.
	regularJobCount, excessJobCount atomic.Int64
	progress                        progressClock

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex   sync.Mutex
	devices map[string]*device // guarded by mutex
}

// Open locks the directory, which it creates if necessary, and continues its open jobs.
func Open(options Options) (*Outbox, error) {
	opened, err := openStore(options.FS, options.Directory, options.Logger)
	if err != nil {
		return nil, err
	}
	o := &Outbox{options: options, store: opened, sendMemoryBytes: options.InputMemoryBytes / 4 * 3, devices: map[string]*device{}}
	o.receiveMemory, o.sendMemory = semaphore.NewWeighted(options.InputMemoryBytes/4), semaphore.NewWeighted(o.sendMemoryBytes)
	o.clients.newClient, o.clients.clients = options.NewClient, []*client.Client{options.Client}
	o.ctx, o.cancel = context.WithCancel(context.Background())
	if err := o.restoreJobs(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", options.Directory, err), opened.close())
	}
	for _, d := range o.listDevices() {
		d.mutex.Lock()
		d.startDispatcher()
		d.mutex.Unlock()
	}
	o.goroutines.Go(o.expirePeriodically)
	return o, nil
}

func (o *Outbox) restoreJobs() error {
	lastIndex, err := o.store.findLastResultIndex()
	if err != nil {
		return err
	}
	usedFiles := map[uint64]bool{}
	err = o.store.scanEntries(func(index uint64, stored *entry) {
		stored.inlineInput = nil
		job := o.getDevice(stored.device).addJob(index, *stored)
		job.wasRestartedEarlier = stored.restartCount > 0
		if job.isDormant = !stored.hasInput; stored.hasInput {
			job.isStored = true
			job.device.openJob(job)
			usedFiles[stored.inputIndex] = true
		}
		lastIndex = max(lastIndex, index, stored.inputIndex)
	})
	o.lastIndex.Store(lastIndex)
	if err != nil {
		return err
	}
	return o.store.removeInputFilesExcept(usedFiles)
}

// Close stops the jobs, which the next Open continues. No other call may be in progress.
func (o *Outbox) Close() error {
	o.cancel()
	o.clients.close()
	o.goroutines.Wait()
	return o.store.close()
}

func (o *Outbox) getDevice(name string) *device {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.devices[name] == nil {
		o.devices[name] = &device{outbox: o, name: name, unackedMemory: newMemoryBudget(o.sendMemoryBytes * deviceMemoryPercent / 100), jobs: map[string]*Job{}, denied: make(chan struct{})}
	}
	return o.devices[name]
}

func (o *Outbox) listDevices() []*device {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	devices := make([]*device, 0, len(o.devices))
	for _, d := range o.devices {
		devices = append(devices, d)
	}
	return devices
}

// sleep reports false if the outbox closes before duration has passed.
func (o *Outbox) sleep(duration time.Duration) bool {
	return precisetimer.SleepUnlessCanceled(o.ctx, duration)
}

// Submission is a job without its input.
type Submission struct {
	Device, Key string
	KeyKind     KeyKind
	// Fingerprint covers all that must be equal in a retry.
	Fingerprint record.Digest
	// Job needs a CaptureTime. Its Input and Observer are ignored.
	Job client.Job
	// Parts is empty, or divides the whole input into named ones.
	Parts []Part
	// IsOrdered is for a source that submits its jobs again after a crash, in order.
	IsOrdered bool
	// MayExceedDeviceLimit is for a source that cannot hold back one device's jobs alone. The jobs beyond that limit have their
	// own limit of Options.MaxOpenJobs, and leave the others a further Options.MinFreeBytes.
	MayExceedDeviceLimit bool
	// Refusal, if not nil, is the error of Accept unless the submission repeats a known job.
	Refusal error
}

// Accept returns the job of the submission's key, which it starts unless that key has one. It takes over input. Unless
// the job gets a Result, the caller must call Job.Store, which also frees the input's memory.
// The errors include ErrConflict, ErrDiskFull, ErrTooManyJobs and client.ErrUnauthorized.
func (o *Outbox) Accept(submission Submission, input *Input) (*Job, error) {
	d := o.getDevice(submission.Device)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	job, isOpened, err := d.findOrOpenJob(submission, input)
	if !isOpened {
		input.Discard()
	}
	return job, err
}

// findOrOpenJob is called with mutex held.
func (d *device) findOrOpenJob(submission Submission, input *Input) (_ *Job, isOpened bool, err error) {
	o, givenKey := d.outbox, submission.Key
	if submission.KeyKind != KeyUnique {
		if submission.Key, err = o.store.resolveAlias(d.name, givenKey); err != nil {
			return nil, false, err
		}
	}
	job, err := d.findJob(submission.Key)
	needsAlias := err == nil && submission.KeyKind == KeyDerivedNew
	switch {
	case needsAlias:
		job, submission.Key = nil, rand.Text()
	case errors.Is(err, ErrNotFound):
	case err != nil:
		return nil, false, err
	case job.fingerprint != submission.Fingerprint:
		return nil, false, ErrConflict
	case !job.isDormant:
		o.counters.duplicateCount.Add(1)
		return job, false, nil
	}
	if job == nil && submission.Refusal != nil {
		return nil, false, submission.Refusal
	}
	// Concurrent checks must count this input too.
	o.unwrittenBytes.Add(int64(len(input.data)))
	if err = d.checkCapacity(submission.MayExceedDeviceLimit); err == nil && needsAlias {
		err = o.store.writeAlias(d.name, givenKey, submission.Key)
	}
	if err != nil {
		o.unwrittenBytes.Add(-int64(len(input.data)))
		return nil, false, err
	}
	if job == nil {
		job = d.addJob(o.lastIndex.Add(1), newEntry(submission))
	}
	if job.setInput(input); submission.IsOrdered {
		d.unwrittenJobs = append(d.unwrittenJobs, job)
	}
	o.counters.acceptedCount.Add(1)
	d.openJob(job)
	d.startDispatcher()
	return job, true, nil
}

// Find returns the job of key, or ErrNotFound.
func (o *Outbox) Find(deviceName, key string) (*Job, error) {
	d := o.getDevice(deviceName)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	job, err := d.findJob(key)
	if err == nil && job.isDormant {
		return nil, ErrNotFound
	}
	return job, err
}

// HasKey reports whether key has a result, or an open or dormant job.
func (o *Outbox) HasKey(deviceName, key string) bool {
	d := o.getDevice(deviceName)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, err := d.findJob(key)
	return !errors.Is(err, ErrNotFound) // Accept reports any other error.
}

func (o *Outbox) expirePeriodically() {
	for o.sleep(min(time.Minute, o.options.Retention)) {
		limitMs := time.Now().Add(-o.options.Retention).UnixMilli()
		err := errors.Join(o.store.removeResultsBefore(o.ctx, limitMs), o.removeExpiredAliases())
		for _, d := range o.listDevices() {
			err = errors.Join(err, d.removeDormantJobsBefore(limitMs))
		}
		if err != nil {
			o.options.Logger.Warn("cannot delete expired results", "error", err)
		}
	}
}

type counters struct {
	acceptedCount, duplicateCount, certifiedCount, failedCount, restartedCount atomic.Uint64
	openCount                                                                  atomic.Int64
}

// Stats holds the counters since Open, and the present state.
type Stats struct {
	// DuplicateCount counts the submissions of a known key, and RestartedCount the new job IDs after input_unavailable.
	AcceptedCount, DuplicateCount, CertifiedCount, FailedCount, RestartedCount uint64
	OpenCount, DeviceCount                                                     int
	// BlockedDevices holds the names of the devices whose next job met an error of the disk or the port.
	BlockedDevices map[string]bool
	// OldestOpenAge is 0 without an open job.
	OldestOpenAge time.Duration
	FreeBytes     uint64
}

// GetStats visits every open job.
func (o *Outbox) GetStats() Stats {
	c, devices := &o.counters, o.listDevices()
	stats := Stats{
		AcceptedCount: c.acceptedCount.Load(), DuplicateCount: c.duplicateCount.Load(), CertifiedCount: c.certifiedCount.Load(),
		FailedCount: c.failedCount.Load(), RestartedCount: c.restartedCount.Load(), OpenCount: int(c.openCount.Load()), DeviceCount: len(devices),
		BlockedDevices: map[string]bool{},
	}
	stats.FreeBytes, _ = o.store.getFreeBytes() // An error gives 0.
	now := time.Now()
	for _, d := range devices {
		d.mutex.Lock()
		if d.dispatchError != nil {
			stats.BlockedDevices[d.name] = true
		}
		for _, job := range d.jobs {
			if !job.isDormant {
				stats.OldestOpenAge = max(stats.OldestOpenAge, now.Sub(time.UnixMilli(job.acceptedAtMs)))
			}
		}
		d.mutex.Unlock()
	}
	return stats
}
