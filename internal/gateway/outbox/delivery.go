package outbox

import (
	"errors"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// This file remembers the jobs whose devices cannot ask for their results.

// StoreForDelivery is Store that also makes ListUndelivered return the job, until ConfirmDelivery.
func (j *Job) StoreForDelivery() error {
	store := j.device.outbox.store
	if err := errors.Join(store.writeRecord(prefixDelivery, j.index, codec.Func(j.code)), j.Store()); err != nil || j.GetResult() == nil {
		return err
	}
	return store.sync() // Store may have returned at once.
}

// ConfirmDelivery is not synced, so a result may be delivered again after a crash.
func (j *Job) ConfirmDelivery() error {
	return j.device.outbox.store.removeRecord(prefixDelivery, j.index)
}

// ListUndelivered returns the jobs of StoreForDelivery, oldest first. No call of that may be in progress.
func (o *Outbox) ListUndelivered() (jobs []*Job, _ error) {
	err := o.store.scanRecords(prefixDelivery, func(index uint64, value []byte) (bool, error) {
		var stored label
		if err := codec.Decode(value, codec.Func(stored.code)); err != nil {
			return false, err
		}
		job, err := o.Find(stored.device, stored.key)
		if err == nil && job.index == index {
			jobs = append(jobs, job)
		} else if err == nil || errors.Is(err, ErrNotFound) {
			// The job was never acknowledged, or has expired. After an error, the next call tries again.
			err, _ = nil, o.store.removeRecord(prefixDelivery, index)
		}
		return true, err
	})
	return jobs, err
}
