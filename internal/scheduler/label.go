package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file labels the failure of a job that reached its deadline. A claim that only faulty owners may have made
// decides the label only if most of the owners that were asked make it.

// ownerCounts classifies the owners by what they have told the log about one job.
type ownerCounts struct {
	// withInput have voted or reported the input. withoutInput have not, although their run is pending and their seat is live.
	withInput, withoutInput int
	withoutKernel           int
	// isMissingAtDeviceOwner is whether withoutInput includes the device's owner.
	isMissingAtDeviceOwner bool
	// leading have voted for the output with the most votes, and dissenting for another.
	leading, dissenting int
}

func (j *job) hasInputAt(owner record.Owner) bool {
	return j.runs[owner].state == runVoted || j.inputStates[owner] != payload.InputPending
}

func (t *tracker) countOwners(j *job) (counts ownerCounts) {
	voteCount := 0
	for owner := range record.Owner(record.OwnerCount) {
		r := &j.runs[owner]
		counts.withInput += countTrue(j.hasInputAt(owner))
		if !j.hasInputAt(owner) && r.state == runPending && !t.fleet.Groups[owner].IsSilent {
			counts.withoutInput++
			counts.isMissingAtDeviceOwner = counts.isMissingAtDeviceOwner || owner == j.DeviceOwner
		}
		counts.withoutKernel += countTrue(j.inputStates[owner] == payload.InputPresentWithoutKernel)
		if r.state == runVoted {
			voteCount++
			counts.leading = max(counts.leading, j.countVotesFor(r.outputIndex))
		}
	}
	counts.dissenting = voteCount - counts.leading
	return counts
}

// confirmsInput reports whether an honest owner, or else the majority, had the input. The device's owner breaks a tie.
func (c ownerCounts) confirmsInput() bool {
	return c.withInput > min(c.withoutInput, record.MaxFaultyOwners) || c.withInput > 0 && c.withInput == c.withoutInput && !c.isMissingAtDeviceOwner
}

func (j *job) getFailureStatus(counts ownerCounts) record.Status {
	switch fault, faultCount := j.findKernelFault(); {
	case faultCount > record.MaxFaultyOwners:
		return fault
	case counts.withoutKernel > record.MaxFaultyOwners:
		return record.StatusInvalidRequest
	case counts.dissenting > record.MaxFaultyOwners, counts.dissenting > 0 && counts.leading+j.countPendingRuns() < record.VoteQuorum:
		return record.StatusNoAgreement
	case j.hasInputAt(j.DeviceOwner), counts.confirmsInput():
		return record.StatusDeadlineExceeded
	}
	return record.StatusInputUnavailable
}

// failJob ends a job at its deadline.
func (t *tracker) failJob(j *job) {
	status := j.getFailureStatus(t.countOwners(j))
	if status == record.StatusInputUnavailable {
		t.accounts.Owners[j.DeviceOwner].CountLostInput(j.CostMs)
	}
	t.endJob(j, &record.Outcome{Status: status})
}
