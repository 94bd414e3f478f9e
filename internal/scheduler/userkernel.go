package scheduler

import "github.com/kaldmark-port/tallyport/record"

// offerRetryAfterMs is the retry-after of a job whose kernel three owners offer, but fewer can run now.
const offerRetryAfterMs = 1000

// findKernelDigest returns nil unless request is for a user's kernel.
func (s *Scheduler) findKernelDigest(request *record.Request) *record.Digest {
	if kernel := s.manifest.FindKernel(request.Kernel, request.KernelVersion); kernel.IsUserKernel() {
		return &kernel.Digest
	}
	return nil
}

// findKernelFault returns the fault that most owners reported, and the number of owners that reported any.
func (j *job) findKernelFault() (mostReported record.Status, ownerCount int) {
	var counts [record.LastStatus + 1]int
	for index := range j.runs {
		if fault := j.runs[index].kernelFault; fault != 0 {
			ownerCount++
			if counts[fault]++; counts[fault] > counts[mostReported] {
				mostReported = fault
			}
		}
	}
	return mostReported, ownerCount
}

// failWithoutPossibleQuorum ends the job of a user's kernel once faults or differing outputs leave too few owners
// for three matching votes. Liars cannot cause that while three honest owners offer a kernel that works.
func (t *tracker) failWithoutPossibleQuorum(j *job) {
	if j.KernelDigest == nil || j.hasEnded {
		return
	}
	status, faultCount := j.findKernelFault()
	if len(j.outputs) > 1 && faultCount <= record.MaxFaultyOwners {
		status = record.StatusNoAgreement
	}
	if status != 0 && t.countPossibleVotes(j) < record.VoteQuorum {
		t.endJob(j, &record.Outcome{Status: status})
	}
}

// countPossibleVotes returns the most votes that one output can still reach.
func (t *tracker) countPossibleVotes(j *job) int {
	var leadingCount, undecidedCount int
	for owner := range j.runs {
		if r := &j.runs[owner]; r.state == runVoted {
			leadingCount = max(leadingCount, j.countVotesFor(r.outputIndex))
		} else if r.state == runPending || r.kernelFault == 0 && t.fleet.Groups[owner].Offers(j.KernelDigest) {
			undecidedCount++
		}
	}
	return leadingCount + undecidedCount
}
