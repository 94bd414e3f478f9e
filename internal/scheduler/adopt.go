package scheduler

import (
	"fmt"

	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// This file continues a snapshot of earlier rules with the records that those rules computed after it, since this
// program cannot replay their commits. No replica runs it: its result becomes a snapshot that all seats sign.

// AdoptEntries applies the consecutive entries of one epoch that follow the state, and then drops all votes. It
// keeps the principals, the devices' heads, the open jobs and the evidence, but learns no load or standing.
// The caller must call Apply next.
func (s *Scheduler) AdoptEntries(entries []*record.LedgerEntry) error {
	s.output.Result = new(Result) // The ledger has these records already.
	for _, entry := range entries {
		s.advanceClock(int64(entry.Checkpoint.ClockMs))
		for _, item := range entry.Records {
			if err := s.adoptRecord(item); err != nil {
				return fmt.Errorf("height %d: %w", entry.Checkpoint.Height, err)
			}
		}
	}
	for owner := range record.Owner(record.OwnerCount) {
		s.jobs.dropVotes(owner, false)
		s.authors[owner].lastBlockMs = s.clock.nowMs
	}
	return nil
}

// OpenJob is a job without an outcome.
type OpenJob struct {
	JobState
	HasUserKernel bool
}

// ListOpenJobs also returns the jobs that no worker has.
func (s *Scheduler) ListOpenJobs() (jobs []OpenJob) {
	for j := s.jobs.table.oldest; j != nil; j = j.next {
		if state, isOpen := s.FindJob(j.view.RequestDigest); isOpen {
			jobs = append(jobs, OpenJob{state, j.KernelDigest != nil})
		}
	}
	return jobs
}

func (s *Scheduler) adoptRecord(item record.Record) error {
	switch item := item.(type) {
	case *record.Enrollment:
		s.enrollPrincipal(item)
		s.advanceRevision(item.Principal)
	case *record.Assignment:
		return s.adoptAssignment(item)
	case *record.Outcome:
		if j := s.jobs.table.byDigest[item.RequestDigest]; j != nil {
			s.jobs.endJob(j, new(*item))
			s.jobs.markChanged(j)
		}
	case *record.Evidence:
		s.accusations[item.Accused].evidenceCount++
	}
	return nil
}

// adoptAssignment adds a job without runs, which therefore gets an extension as soon as workers are up.
func (s *Scheduler) adoptAssignment(assignment *record.Assignment) error {
	t, request := &s.jobs, &assignment.Request
	id, digest := request.JobID, s.manifest.ID().Hash(request)
	device := s.directories[id.Device.Owner].devices[id.Device.Name]
	if device == nil || id.Sequence != device.Sequence+1 {
		return fmt.Errorf("job %s does not continue the chain of an enrolled device", s.manifest.FormatJobID(id))
	}
	device.advanceChain(id.Sequence, digest)
	if len(assignment.Replicas) == 0 {
		return nil // Its outcome is in the same entry.
	}
	t.lastSerial++
	j := &job{
		Demand: t.newDemand(request, s.findKernelDigest(request), MeasureWork(s.manifest, request).CostMs, new(placement.Proposal)),
		view:   &Job{Request: request, RequestDigest: digest, Relay: assignment.Relay, Replicas: assignment.Replicas},
		device: device, serial: t.lastSerial, assignedMs: s.clock.nowMs, retryMs: neverMs, shortage: record.ReasonWorkerDown,
	}
	t.countWork(j, 1)
	t.table.add(j)
	t.markChanged(j)
	return nil
}
