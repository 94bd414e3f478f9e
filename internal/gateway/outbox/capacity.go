package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/record"
)

// This file decides whether a new job fits. The disk must have room for all that the open jobs may still write, and no
// device's jobs may take the others' part of a limit.

const (
	// resultBytes is the disk space that an open job keeps for its result.
	resultBytes = 4 << 10
	// stalledSeconds is the number of seconds in which the port could serve only others, after which a device counts as stalled.
	stalledSeconds = 120
)

// progressClock counts the seconds in which a job has ended or ProbePort has succeeded, so it stands still in an outage. It is safe for concurrent use.
type progressClock struct{ seconds, lastUnixSeconds atomic.Int64 }

// recordEnd returns the new time.
func (c *progressClock) recordEnd() int64 {
	if now := time.Now().Unix(); c.lastUnixSeconds.Swap(now) != now {
		return c.seconds.Add(1)
	}
	return c.seconds.Load()
}

// ProbePort counts this second toward ErrDeviceStalled if another device's job could run now. It is for a source whose waiting
// submission holds back those of other devices, so that no job may end.
func (o *Outbox) ProbePort(ctx context.Context) {
	if o.regularJobCount.Load() >= int64(o.options.MaxOpenJobs) || o.CheckDisk() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	if status, err := o.options.Client.GetStatus(ctx); err == nil && canRunJobs(status) {
		o.progress.recordEnd()
	}
}

func canRunJobs(status *client.Status) bool {
	var ownerCount int
	for _, owner := range status.Owners {
		if owner.WorkersUp > 0 {
			ownerCount++
		}
	}
	return status.Ready && ownerCount >= record.VoteQuorum
}

// CheckDisk returns ErrDiskFull while new jobs are refused for that reason.
func (o *Outbox) CheckDisk() error { return o.store.requireFreeBytes(o.computeMinFreeBytes()) }

// computeMinFreeBytes returns the free space that a new job needs.
func (o *Outbox) computeMinFreeBytes() uint64 {
	return max(o.options.MinFreeBytes, o.computeMinUploadFreeBytes())
}

// computeMinUploadFreeBytes returns the free space that the open jobs need, which a new input must leave.
func (o *Outbox) computeMinUploadFreeBytes() uint64 {
	return max(o.options.MinFreeBytes/2, 2*reservedBytes) + uint64(o.unwrittenBytes.Load()+o.counters.openCount.Load()*resultBytes)
}

// checkCapacity returns why the device cannot open a job. The caller holds mutex.
func (d *device) checkCapacity(mayExceedDeviceLimit bool) error {
	o, options := d.outbox, &d.outbox.options
	switch isExcess := d.openCount >= options.MaxDeviceOpenJobs; {
	case errors.Is(d.dispatchError, client.ErrUnauthorized):
		return d.dispatchError
	case isExcess && o.progress.seconds.Load()-d.progressSeconds >= cmp.Or(options.StalledSeconds, stalledSeconds):
		return fmt.Errorf("%w: the limit for a device is %d, and %w", ErrTooManyJobs, options.MaxDeviceOpenJobs, ErrDeviceStalled)
	case isExcess && (!mayExceedDeviceLimit || o.excessJobCount.Load() >= int64(options.MaxOpenJobs)):
		return fmt.Errorf("%w: the limit for a device is %d", ErrTooManyJobs, options.MaxDeviceOpenJobs)
	case isExcess:
		return o.store.requireFreeBytes(o.computeMinFreeBytes() + options.MinFreeBytes)
	case o.regularJobCount.Load() >= int64(options.MaxOpenJobs):
		return fmt.Errorf("%w: the limit for the gateway is %d", ErrTooManyJobs, options.MaxOpenJobs)
	}
	return o.CheckDisk()
}

// updateJobCounts follows a change of openCount or dispatchError. A denied device's jobs do not count, since they may never
// end, and it gets no further ones. The caller holds mutex.
func (d *device) updateJobCounts() {
	var regularCount, excessCount int
	if !errors.Is(d.dispatchError, client.ErrUnauthorized) {
		regularCount = min(d.openCount, d.outbox.options.MaxDeviceOpenJobs)
		excessCount = d.openCount - regularCount
	}
	d.outbox.regularJobCount.Add(int64(regularCount - d.regularCount))
	d.outbox.excessJobCount.Add(int64(excessCount - d.excessCount))
	d.regularCount, d.excessCount = regularCount, excessCount
}

// releaseDiskSpace follows the write of the job's input or result. The caller holds mutex.
func (j *Job) releaseDiskSpace() {
	j.device.outbox.unwrittenBytes.Add(-j.unwrittenBytes)
	j.unwrittenBytes = 0
}
