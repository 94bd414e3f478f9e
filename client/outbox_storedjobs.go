package client

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// StoredJob is a job whose input is in a device directory.
type StoredJob struct {
	// Name identifies the job in its directory. Unlike the job ID, it survives a renumbering and a retry.
	Name string
	// Request is nil if the directory lost it. Such a job cannot be retried: submit its input as a new one.
	Request   *record.Request
	InputPath string
	// Failure is empty while the job is open. Otherwise it says why the job ended without a certificate.
	Failure string
}

// inspectDirectory calls inspect with the stored outbox. It writes no state, so it works on a full
// disk, and takes over no job.
func (d *Device) inspectDirectory(inspect func(*outbox) error) error {
	if d.directory == nil {
		return fmt.Errorf("device %s has no directory, since it comes from NewDevice", d.id.Name)
	}
	defer d.lockOutbox()()
	d.storeChangedJobs()
	stored, err := d.directory.loadState()
	if err != nil {
		return err
	}
	d.directory.removeLeftovers(stored)
	return inspect(stored)
}

// ListOpenJobs returns the jobs in the outbox of the device's directory, of all processes, in submission order.
func (d *Device) ListOpenJobs() (jobs []StoredJob, err error) {
	err = d.inspectDirectory(func(stored *outbox) error {
		for _, entry := range stored.entries {
			jobs = append(jobs, StoredJob{Name: formatLocalID(entry.localID), Request: entry.request, InputPath: formatJobPath(d.directory.path, entry.localID, inputExtension)})
		}
		return nil
	})
	return jobs, err
}

// ListFailedJobs returns the jobs of the device's directory that ended without a certificate, by sequence.
// They stay until Retry or Discard, and do not count toward the outbox's limits.
func (d *Device) ListFailedJobs() (jobs []StoredJob, err error) {
	err = d.inspectDirectory(func(stored *outbox) error {
		localIDs, err := d.directory.listFailedInputs(stored)
		for _, localID := range localIDs {
			job, loadError := d.describeFailedJob(localID)
			jobs, err = append(jobs, job), cmp.Or(err, loadError)
		}
		return err
	})
	getSequence := func(job StoredJob) uint64 { return cmp.Or(job.Request, &record.Request{}).JobID.Sequence }
	slices.SortStableFunc(jobs, func(first, second StoredJob) int { return cmp.Compare(getSequence(first), getSequence(second)) })
	return jobs, err
}

func (d *Device) describeFailedJob(localID uint64) (StoredJob, error) {
	job := StoredJob{
		Name: formatLocalID(localID), InputPath: formatJobPath(d.directory.failedPath, localID, inputExtension),
		Failure: "its request is lost or was never stored",
	}
	cause, err := d.directory.loadFailure(localID)
	if cause != nil {
		job.Request, job.Failure = &cause.request, cause.reason
	}
	return job, err
}

// checkFailed returns ErrNotFound unless localID is that of a failed job. The caller holds outboxLock.
func (d *Device) checkFailed(stored *outbox, localID uint64) error {
	if slices.ContainsFunc(d.endedJobs, func(h *Handle) bool { return h.localID == localID && h.failure != nil }) {
		return fmt.Errorf("job %s has failed, but stays in the outbox: %w", formatLocalID(localID), d.removalError)
	}
	_, err := os.Stat(formatJobPath(d.directory.failedPath, localID, inputExtension))
	if errors.Is(err, os.ErrNotExist) || stored.listLocalIDs()[localID] {
		return d.directory.describeMissingJob(localID)
	}
	return err
}

// inspectFailedJob calls inspect with the local ID of the failed job name, under outboxLock.
func (d *Device) inspectFailedJob(name string, inspect func(localID uint64) error) error {
	localID, _ := parseJobFileName(name)
	if formatLocalID(localID) != name {
		return fmt.Errorf("%w: the name %.80q is not 16 hexadecimal digits", ErrNotFound, name)
	}
	return d.inspectDirectory(func(stored *outbox) error {
		if err := d.checkFailed(stored, localID); err != nil {
			return err
		}
		return inspect(localID)
	})
}

// GetFailedJob returns the failed job with name, or ErrNotFound.
func (d *Device) GetFailedJob(name string) (job StoredJob, err error) {
	err = d.inspectFailedJob(name, func(localID uint64) (err error) {
		job, err = d.describeFailedJob(localID)
		return err
	})
	return job, err
}

// Discard deletes the input of the failed job with name, or returns ErrNotFound.
func (d *Device) Discard(name string) error {
	return d.inspectFailedJob(name, func(localID uint64) error {
		return d.directory.runIfNotOpen(localID, func() error { return d.directory.removeFailed(localID) })
	})
}

// Retry moves the failed job with name back to the outbox. It gets the device's next sequence, and keeps
// the rest of its request, except that a cost outside an amended range becomes the nearest valid one,
// and a retired kernel version becomes the newest one.
// The errors are ErrNotFound and those of Start. Without a handle, it is still failed.
func (d *Device) Retry(name string, observer func(Event)) (*Handle, error) {
	job, err := d.GetFailedJob(name)
	if err != nil {
		return nil, err
	} else if job.Request == nil {
		return nil, fmt.Errorf("%w: job %s has no request; submit %s as a new job", ErrInvalidJob, name, job.InputPath)
	}
	input, err := d.directory.files.ReadFile(job.InputPath)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrNotFound, err)
	} else if err != nil {
		return nil, err
	} else if err := certificate.VerifyInput(job.Request, input); err != nil {
		return nil, fmt.Errorf("%w: %s is corrupt: %w", ErrInvalidJob, job.InputPath, err)
	}
	request := *job.Request
	applyAmendments(d.shard.client.GetManifest(), &request)
	h := d.newHandle(&request, input, observer)
	if new(record.Status).UnmarshalText([]byte(job.Failure)) == nil { // Only a logged request has a status.
		h.failedRun = job.Request
	}
	h.localID, _ = parseJobFileName(name)
	h.retried, h.isAwaited = true, true
	return d.addJob(h)
}

// applyAmendments changes the kernel version and the cost of request where m no longer allows them.
func applyAmendments(m *manifest.Manifest, request *record.Request) {
	job := Job{Kernel: request.Kernel, KernelVersion: request.KernelVersion}
	selected, err := job.selectKernel(m)
	// A version that no known epoch has is not retired: it is newer than m.
	for epoch := m.Epoch; err != nil && epoch > 0; epoch-- {
		if _, formerError := job.selectKernel(m.FindEpoch(epoch - 1)); formerError == nil {
			selected, err = (&Job{Kernel: request.Kernel}).selectKernel(m)
			break
		}
	}
	if err == nil {
		request.KernelVersion, request.CostMs = selected.Version, min(max(request.CostMs, selected.MinCostMs), selected.MaxCostMs)
	}
}
