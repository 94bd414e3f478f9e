package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// This file hands a device's queue to the SDK. At most one goroutine, the dispatcher, does that for each device.

const (
	// headTimeout bounds one search for a device's next sequence.
	headTimeout = 20 * time.Second
	// firstSequence is only ever requested explicitly, so a job with that minSequence has had no other.
	firstSequence = 1
)

// startDispatcher is called with mutex held.
func (d *device) startDispatcher() {
	if !d.isDispatching && d.canDispatch() {
		d.isDispatching = true
		d.outbox.goroutines.Go(d.runDispatcher)
	}
}

func (d *device) canDispatch() bool {
	if d.isDraining && d.unackedCount > 0 {
		return false
	}
	return len(d.queue)+len(d.deniedJobs) > 0 && d.unackedCount < maxUnackedJobs && d.outbox.ctx.Err() == nil
}

func (d *device) runDispatcher() {
	for jobs := d.listNextJobs(); len(jobs) > 0; jobs = d.listNextJobs() {
		err := d.dispatchJobs(jobs)
		if d.outbox.ctx.Err() != nil {
			return
		} else if errors.Is(err, client.ErrUnauthorized) {
			d.mutex.Lock()
			d.isDraining = true
			d.mutex.Unlock()
			if isNew, _ := d.openSender(); isNew { // A device whose key is unreadable stays denied.
				continue
			}
		}
		if d.setDispatchError(err); err != nil {
			d.unloadQueuedJobs()
			d.outbox.sleep(retryInterval)
		}
	}
}

// unloadQueuedJobs frees the memory of a blocked device for the others. Only the first jobs can have some.
func (d *device) unloadQueuedJobs() {
	d.mutex.Lock()
	jobs := slices.Clone(d.queue[:min(len(d.queue), maxUnackedJobs)])
	d.mutex.Unlock()
	for _, job := range jobs {
		job.unloadInput()
	}
}

// listNextJobs returns the start of the queue. If it returns no job, the dispatcher must end.
func (d *device) listNextJobs() []*Job {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isDispatching = d.canDispatch(); !d.isDispatching {
		return nil
	}
	if d.isDraining {
		d.mutex.Unlock()
		d.unloadQueuedJobs() // They may hold the memory that deniedJobs need.
		d.mutex.Lock()
		d.queue, d.deniedJobs, d.isDraining = append(d.deniedJobs, d.queue...), nil, false
	}
	return slices.Clone(d.queue[:min(len(d.queue), maxUnackedJobs-d.unackedCount)])
}

// dequeueJob removes the first job. If isUnacked is true, that job counts against maxUnackedJobs until recordAnswer.
func (d *device) dequeueJob(isUnacked bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.queue[0].isUnacked = isUnacked; isUnacked {
		d.unackedCount++
	}
	d.queue[0] = nil
	d.queue = d.queue[1:]
}

func (d *device) setDispatchError(err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	wasDenied, isDenied := errors.Is(d.dispatchError, client.ErrUnauthorized), errors.Is(err, client.ErrUnauthorized)
	if err != nil && (d.dispatchError == nil || isDenied && !wasDenied) {
		d.outbox.options.Logger.Warn("a device's jobs are waiting", "device", d.name, "error", err)
	}
	if d.dispatchError = err; isDenied && !wasDenied {
		close(d.denied)
	} else if wasDenied && !isDenied {
		d.denied = make(chan struct{})
	}
	d.updateJobCounts()
}

// dispatchJobs dispatches a prefix of jobs. After an error, it is called again.
func (d *device) dispatchJobs(jobs []*Job) error {
	if d.sender == nil {
		if _, err := d.openSender(); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	wasDenied := errors.Is(d.dispatchError, client.ErrUnauthorized)
	if d.mutex.Unlock(); wasDenied {
		// A device may stay denied for good, so its attempts must not load an input.
		if _, err := d.probeNextSequence(); errors.Is(err, client.ErrUnauthorized) {
			return err
		}
	}
	var sequence uint64
	var err error
	if jobs[0].getMinSequence() == 0 {
		if sequence, err = d.findNextSequence(); err != nil {
			return err
		}
	}
	switch _, err := jobs[0].loadInput(true); {
	case errors.Is(err, errInputLost):
		d.failFirstJob(jobs[0], err)
		return nil
	case err != nil:
		return fmt.Errorf("cannot read a stored input: %w", err)
	case sequence <= firstSequence:
		return d.resubmitJob(jobs[0])
	}
	for index, job := range jobs {
		// A later job's error recurs when that job is first.
		if isLoaded, _ := job.loadInput(false); !isLoaded || job.getMinSequence() != 0 {
			jobs = jobs[:index]
			break
		} else if err := job.setMinSequence(sequence + uint64(index)); err != nil {
			return err
		}
	}
	if err := d.outbox.store.sync(); err != nil {
		return err
	}
	for _, job := range jobs {
		if !d.startJob(job) {
			break // The others would get less than their minSequence, which resubmitJob corrects.
		}
	}
	return nil
}

func (d *device) failFirstJob(job *Job, err error) {
	d.dequeueJob(false)
	d.outbox.goroutines.Go(func() { job.handleEnd(nil, err) })
}

// openSender loads the device's key, and reports whether that is another than the sender's.
func (d *device) openSender() (isNew bool, _ error) {
	identity, err := d.outbox.options.LoadIdentity(d.name)
	if err != nil || d.sender != nil && identity.Key.Equal(d.sender.GetIdentity().Key) {
		return false, err
	}
	sender, err := d.outbox.clients.openDevice(d.keyCount, identity)
	if err != nil {
		return false, err
	}
	d.sender, d.keyCount = sender, d.keyCount+1
	d.setNextSequence(0)
	return true, nil
}

// findNextSequence returns nextSequence. If that is unknown, it moves the SDK to the device's head. A device that seems
// to be new gets firstSequence without a question to the seats, which would cost several times as much as its job.
func (d *device) findNextSequence() (uint64, error) {
	d.mutex.Lock()
	sequence, usedSequence := d.nextSequence, d.lastOwnSequence
	d.mutex.Unlock()
	if sequence != 0 {
		return sequence, nil
	}
	storedSequence, err := d.outbox.store.readUsedSequence(d.name)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(d.outbox.ctx, headTimeout)
	defer cancel()
	switch sequence = max(usedSequence, storedSequence) + 1; {
	case sequence > firstSequence:
		err = d.sender.SyncHead(ctx)
	case d.hasForeignJobs:
		sequence, err = d.probeNextSequence()
	}
	if err != nil {
		return 0, err
	}
	d.setNextSequence(sequence)
	return sequence, nil
}

// probeNextSequence asks the seats for the device's next unused sequence.
func (d *device) probeNextSequence() (uint64, error) {
	ctx, cancel := context.WithTimeout(d.outbox.ctx, headTimeout)
	defer cancel()
	// No device reaches this ID, so the call submits nothing, and its error names the next unused one.
	_, err := d.sender.Resubmit(ctx, d.newJobID(codec.MaxSafeInteger), client.Job{Kernel: d.outbox.options.Client.GetManifest().Kernels[0].Name})
	if gap, isGap := errors.AsType[*client.GapError](err); isGap {
		return gap.Expected, nil
	}
	return firstSequence, err
}

func (d *device) setNextSequence(sequence uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.nextSequence = sequence
}

func (d *device) newJobID(sequence uint64) record.JobID {
	principal := d.sender.GetIdentity().Principal
	return record.JobID{Device: record.DeviceID{Owner: principal.Owner, Name: principal.Name}, Sequence: sequence}
}

// startJob gives the SDK the first job, which it has never had, and reports whether that job got a sequence.
func (d *device) startJob(job *Job) bool {
	started := job.buildJob()
	started.Observer = func(event client.Event) {
		switch event.Kind {
		case client.EventRefusal:
			d.setRefusal(job, event.Refusal.Reason)
		case client.EventAck:
			d.recordAnswer(job, event.JobID.Sequence)
		case client.EventOutcome, client.EventError:
			if errors.Is(event.Err, client.ErrUnauthorized) && d.returnDeniedJob(job) {
				return
			} else if event.Err != nil {
				d.recordAnswer(job, 0)
			} else {
				d.recordAnswer(job, event.JobID.Sequence)
			}
			d.outbox.goroutines.Go(func() { job.handleEnd(event.Result, event.Err) })
		}
	}
	d.dequeueJob(true)
	handle, err := d.sender.Start(started)
	if errors.Is(err, client.ErrInvalidJob) {
		// The known manifest may be outdated. resubmitJob asks the seats before it fails the job.
		d.recordAnswer(job, 0)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.queue = slices.Insert(d.queue, 0, job)
		return false
	} else if err != nil {
		started.Observer(client.Event{Kind: client.EventError, Err: err})
		return false
	}
	sequence := handle.GetJobID().Sequence
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.nextSequence != 0 {
		d.nextSequence = max(d.nextSequence, sequence+1)
	}
	return true
}

// returnDeniedJob reports false if job has an ack. The SDK denies jobs in the order of their dispatch.
func (d *device) returnDeniedJob(job *Job) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !job.isUnacked {
		return false
	}
	d.deniedJobs, d.isDraining = append(d.deniedJobs, job), true
	d.outbox.goroutines.Go(func() {
		job.unloadInput()
		d.recordAnswer(job, 0)
	})
	return true
}

// recordAnswer follows the ack of job under sequence, or an error if that is 0. Only its first call for a handle has an effect.
func (d *device) recordAnswer(job *Job, sequence uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !job.isUnacked {
		return
	}
	job.isUnacked, job.refusal = false, ""
	d.unackedCount--
	if sequence == 0 {
		d.nextSequence = 0 // The SDK may use the job's sequence again.
	} else {
		if sequence != d.lastOwnSequence+1 {
			d.firstOwnSequence = sequence
		}
		if d.lastOwnSequence = sequence; d.nextSequence != 0 {
			d.nextSequence = max(d.nextSequence, sequence+1)
		}
		job.ackedSequence = sequence
		job.releaseUnackedMemory()
	}
	d.startDispatcher()
}

// resubmitJob dispatches the first job, which the SDK may have signed before, or which may be the device's first. It tries each ID from the job's minSequence
// until one holds that job or is given to it. Every lower one then holds another job, so no earlier request can enter the log.
func (d *device) resubmitJob(job *Job) error {
	o, resubmitted, isNew := d.outbox, job.buildJob(), job.getMinSequence() == 0
	if isNew {
		if err := job.lowerMinSequence(firstSequence); err != nil {
			return err
		}
	}
	for sequence := job.getMinSequence(); ; {
		if sequence > firstSequence {
			sequence = d.skipOtherJobs(job, sequence)
		}
		handle, err := d.sender.Resubmit(o.ctx, d.newJobID(sequence), resubmitted)
		var ack *record.Ack
		if err == nil {
			ack, err = handle.WaitAck(o.ctx)
		}
		gap, isGap := errors.AsType[*client.GapError](err)
		switch isUsed := err == nil || errors.As(err, new(*client.ConflictError)); {
		case err == nil && ack.Record.Request.CaptureTimeMs == uint64(resubmitted.CaptureTime.UnixMilli()):
			d.dequeueJob(true)
			d.recordAnswer(job, sequence)
			o.goroutines.Go(func() { job.handleEnd(handle.Collect(o.ctx)) })
			return nil
		case sequence == firstSequence && (isUsed || isNew && errors.Is(err, client.ErrArchived) && !errors.Is(err, client.ErrInconclusive)):
			d.hasForeignJobs = true
			d.setNextSequence(0)
			return job.setMinSequence(0)
		case isUsed:
			sequence++
		case isGap:
			// A job before this one never reached the log.
			sequence = gap.Expected
			if err := job.lowerMinSequence(sequence); err != nil {
				return err
			}
		case errors.Is(err, client.ErrArchived):
			d.failFirstJob(job, fmt.Errorf("the job may have run as sequence %d or later: %w", sequence, err))
			return nil
		case errors.Is(err, client.ErrInvalidJob):
			d.failFirstJob(job, err)
			return nil
		case isNew && sequence == firstSequence && errors.Is(err, client.ErrUnauthorized):
			return errors.Join(err, job.setMinSequence(0)) // The job is still new, and an archived first sequence is not its own.
		default:
			return err
		}
	}
}

// skipOtherJobs returns the first sequence from this one that is not known to hold another job than job.
func (d *device) skipOtherJobs(job *Job, sequence uint64) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if job.ackedSequence >= sequence {
		return job.ackedSequence
	} else if d.firstOwnSequence <= sequence && sequence <= d.lastOwnSequence {
		return d.lastOwnSequence + 1
	}
	return sequence
}
