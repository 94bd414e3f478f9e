package scheduler

import "github.com/kaldmark-port/tallyport/record"

// This file has what a seat's endorser reads of the direct jobs.

// MayEndorse reports whether triple, from a relay of relayOwner, is the qualifying one of a direct job that is not closing. It compares the
// delegations, which a relay may know too late, but checks no vote.
func (s *Scheduler) MayEndorse(relayOwner record.Owner, triple *record.Triple) bool {
	j := s.jobs.table.byDigest[triple.RequestDigest]
	if j == nil || j.direct == nil || j.direct.isClosing || j.DeviceOwner != relayOwner || !j.direct.isQualifying(triple, s.manifest.GetCommittee()) {
		return false
	}
	for index := range triple.Votes {
		vote := &triple.Votes[index]
		if known := s.fleet.FindWorker(vote.Worker).Delegations.Find(vote.Key); known == nil || *known != vote.DelegationSignature {
			return false
		}
	}
	return true
}

// DirectJob is an open job that may have a direct certificate.
type DirectJob struct {
	RequestDigest  record.Digest
	AssignedHeight uint64
	// NeedsClose is whether the log awaits the close of the seat that has asked.
	NeedsClose bool
	// ClosingAgeMs is for how long the log has awaited closes, or 0.
	ClosingAgeMs int64
}

// FindDirectJob returns false once the job has ended or is closed.
func (s *Scheduler) FindDirectJob(seat record.Owner, requestDigest record.Digest) (DirectJob, bool) {
	j := s.jobs.table.byDigest[requestDigest]
	if j == nil || j.direct == nil {
		return DirectJob{}, false
	}
	found := DirectJob{RequestDigest: requestDigest, AssignedHeight: j.direct.assignedHeight}
	if j.direct.isClosing {
		found.NeedsClose, found.ClosingAgeMs = !j.direct.hasClosed[seat], s.clock.nowMs-j.direct.closingMs
	}
	return found, true
}

// ListDirectJobs returns each result of FindDirectJob, oldest first.
func (s *Scheduler) ListDirectJobs(seat record.Owner) (jobs []DirectJob) {
	for j := s.jobs.table.oldest; j != nil; j = j.next {
		if j.direct != nil {
			found, _ := s.FindDirectJob(seat, j.view.RequestDigest)
			jobs = append(jobs, found)
		}
	}
	return jobs
}

// GetEpoch returns the epoch of the next commit.
func (s *Scheduler) GetEpoch() uint32 { return s.manifest.Epoch }

// FindDelegation returns the signature of the worker's seat over its delegation to key, or nil.
func (s *Scheduler) FindDelegation(id record.WorkerID, key record.PublicKey) *record.Signature {
	return s.fleet.FindWorker(id).Delegations.Find(key)
}
