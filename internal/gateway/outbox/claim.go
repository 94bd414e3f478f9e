package outbox

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// This file remembers the jobs of a watched directory whose results it does not have yet. Those results do not expire.

// Claim describes the file that a job's input came from.
type Claim struct {
	Path         string
	ModifiedAtNs int64
	InputDigest  record.Digest
	// IsPublished is true once the directory has had the result.
	IsPublished bool
}

// ClaimedJob is a job with one of its files.
type ClaimedJob struct {
	Claim
	Job *Job
}

type claimRecord struct {
	label
	Claim
}

// Code lists the stored fields.
func (r *claimRecord) Code(c *codec.Codec) {
	r.code(c)
	path := []byte(r.Path) // It need not be UTF-8.
	c.Bytes("path", &path, math.MaxInt32)
	r.Path = string(path)
	c.Int64(&r.ModifiedAtNs)
	r.InputDigest.Code(c)
	c.Bool(&r.IsPublished)
}

func encodeClaimKey(index uint64, path string) []byte {
	return append(encodeIndexKey(prefixClaim, index), path...)
}

// AddClaim makes ListClaimedJobs return the job until RemoveClaim. It survives a crash only if syncs is true, or after a later sync.
func (j *Job) AddClaim(claim Claim, syncs bool) error {
	return j.device.outbox.store.write(&pebble.WriteOptions{Sync: syncs}, func(batch *pebble.Batch) {
		_ = batch.Set(encodeClaimKey(j.index, claim.Path), codec.Append(nil, &claimRecord{j.label, claim}), nil)
	})
}

// RemoveClaim syncs, since the next process would write a result again that the device has taken.
func (j *Job) RemoveClaim(claim Claim) error {
	return j.device.outbox.store.removeClaim(j.index, claim.Path)
}

func (s *store) removeClaim(index uint64, path string) error {
	return s.write(pebble.Sync, func(batch *pebble.Batch) { _ = batch.Delete(encodeClaimKey(index, path), nil) })
}

// ListClaimedJobs returns the jobs of AddClaim, oldest first. No call of that may be in progress.
func (o *Outbox) ListClaimedJobs() (jobs []ClaimedJob, _ error) {
	err := o.store.scanRecords(prefixClaim, func(index uint64, value []byte) (bool, error) {
		var stored claimRecord
		if err := codec.Decode(value, &stored); err != nil {
			return false, err
		}
		job, err := o.Find(stored.device, stored.key)
		if err == nil && job.index == index {
			jobs = append(jobs, ClaimedJob{stored.Claim, job})
		} else if err == nil || errors.Is(err, ErrNotFound) {
			// Only the file has the input, and a scan submits it again. After an error, the next call tries again.
			err, _ = nil, o.store.removeClaim(index, stored.Path)
		}
		return true, err
	})
	return jobs, err
}
