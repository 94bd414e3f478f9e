package scheduler

import (
	"iter"

	"github.com/kaldmark-port/tallyport/record"
)

// ListDevices yields the name and state of each device or reader, by role, that owner ever enrolled.
func (s *Scheduler) ListDevices(owner record.Owner, role record.Role) iter.Seq2[string, Device] {
	return func(yield func(string, Device) bool) {
		for _, listed := range s.directories[owner].principals {
			if listed.role == role && !listed.isReserved && !yield(listed.name, listed.Device) {
				return
			}
		}
	}
}

// ListAccusableJobs returns the ended jobs about which the log may still record evidence: by request digest those
// with an unrecorded forgery, and by ID, in order of assignment, those that may still get a contradicting vote.
func (s *Scheduler) ListAccusableJobs() (requestDigests []record.Digest, ids []record.JobID) {
	for index := range s.accusations {
		requestDigests = append(requestDigests, s.accusations[index].offenses.unrecordedForgeries...)
	}
	for j := s.jobs.table.oldest; j != nil; j = j.next {
		if j.hasEnded && j.KernelDigest == nil {
			ids = append(ids, j.view.Request.JobID)
		}
	}
	return requestDigests, ids
}
