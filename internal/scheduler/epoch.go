package scheduler

import (
	"fmt"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file takes the state across an amendment.

const (
	// departureRetryAfterMs is the retry-after for the devices of an owner that is being replaced.
	departureRetryAfterMs = 5000
	// departedKeyLifetimeMs is how long they can collect their outcomes afterwards. No one can revoke those keys.
	departedKeyLifetimeMs = 10 * 60 * 1000
)

// PrepareEpoch takes the manifest of an accepted amendment. From then on, no job of an owner that it replaces
// is admitted, and no version that it pins gets other files. No snapshot holds that, so the caller repeats the call after Restore.
func (s *Scheduler) PrepareEpoch(next *manifest.Manifest) {
	s.departingOwners, s.nextManifest = s.manifest.ListReplacedSeats(&next.Definition), next
}

// CheckPinnedKernels returns an error if next pins other files under the name and version of a release, even of one that has ended.
func (s *Scheduler) CheckPinnedKernels(next *manifest.Manifest) error {
	for index := range next.Kernels {
		kernel := &next.Kernels[index]
		released := s.releases.findReleasedDigest(kernel)
		if released != nil && *released != kernel.Digest && s.manifest.Definition.FindKernel(kernel.Name, kernel.Version) == nil {
			return fmt.Errorf("kernel %s version %d has had other files, with the digest %s; give these a new version", kernel.Name, kernel.Version, released)
		}
	}
	return nil
}

// conflictsWithNextEpoch reports whether the accepted amendment pins other files under the name and version of kernel.
func (s *Scheduler) conflictsWithNextEpoch(kernel *manifest.Kernel) bool {
	if s.nextManifest == nil {
		return false
	}
	pinned := s.nextManifest.Definition.FindKernel(kernel.Name, kernel.Version)
	return pinned != nil && pinned.Digest != kernel.Digest
}

// EndEpoch changes the state to that of next, and extends result, which must be that of the last Apply. It
// does nothing and returns false while an owner that next replaces has open jobs.
func (s *Scheduler) EndEpoch(next *manifest.Manifest, result *Result) bool {
	if slices.ContainsFunc(s.departingOwners, func(owner record.Owner) bool { return s.accounts.Owners[owner].Open.JobCount > 0 }) {
		return false
	}
	s.output.Result = result
	for owner := range record.Owner(record.OwnerCount) {
		hasNewKey := next.Owners[owner].SeatSigningKey != s.manifest.Owners[owner].SeatSigningKey
		// New rules may change a kernel's output, which would turn an honest vote into a contradiction.
		if hasNewKey || next.RulesVersion != manifest.RulesVersion {
			s.jobs.dropVotes(owner, slices.Contains(s.departingOwners, owner))
		}
		for _, w := range s.fleet.Groups[owner].Workers {
			if hasNewKey {
				w.Delegations = fleet.Delegations{}
			}
			if next.Owners[owner].ValidateWorkerAddress(w.Endpoint.Address) != nil {
				s.stopWorker(w)
				w.Delegations = fleet.Delegations{} // A worker that is down could still relay.
			}
		}
		s.authors[owner].lastRound, s.accusations[owner].offenses = 0, offenses{}
	}
	for _, owner := range s.departingOwners {
		s.resetOwner(owner)
	}
	s.highestRound, s.departingOwners, s.nextManifest = 0, nil, nil
	s.setManifest(next)
	s.jobs.sweepRuns()
	s.jobs.reviewChangedJobs()
	s.updateDerivedState()
	s.output.Result = nil
	return true
}

// resetOwner leaves nothing of an owner without jobs and runs, except its devices' names, chain heads and last keys.
func (s *Scheduler) resetOwner(owner record.Owner) {
	devices := slices.DeleteFunc(s.directories[owner].principals, func(p *principal) bool { return p.role != record.RoleDevice })
	s.directories[owner] = newDirectory()
	s.directories[owner].reservedCount, s.directories[owner].departedMs = int64(len(devices)), s.clock.nowMs
	for _, device := range devices {
		device.Key = device.getDevice().Key // An earlier owner's device loses its last key.
		s.directories[owner].add(device)
	}
	s.authors[owner], s.accusations[owner], s.accounts.Owners[owner] = author{}, accusations{}, admission.Account{}
	s.fleet.Groups[owner], s.releases.approvals[owner], s.jobs.outputAccounts[owner] = fleet.Group{}, nil, outputAccount{}
	s.releases.withdrawn[owner] = nil
	s.standing.ResetOwner(owner)
}

// IsDeviceReserved reports whether id names a device of a former owner.
func (s *Scheduler) IsDeviceReserved(id record.DeviceID) bool {
	device := s.directories[id.Owner].devices[id.Name]
	return device != nil && device.isReserved
}

// FindDepartedKey returns the last key of a device whose owner was just replaced, or zero. The epoch's last commit ends
// that owner's last jobs before it is final, so their devices can only collect them in the next epoch.
func (s *Scheduler) FindDepartedKey(id record.DeviceID) record.PublicKey {
	directory := &s.directories[id.Owner]
	if device := directory.devices[id.Name]; device != nil && device.isReserved && s.clock.nowMs < directory.departedMs+departedKeyLifetimeMs {
		return device.Key
	}
	return record.PublicKey{}
}

func (s *Scheduler) isReserved(target record.Principal) bool {
	return target.Role == record.RoleDevice && s.IsDeviceReserved(record.DeviceID{Owner: target.Owner, Name: target.Name})
}

// dropVotes removes owner's votes from the open jobs. An owner that stays runs those jobs again. One that
// departs loses its other runs too, and other owners take over.
func (t *tracker) dropVotes(owner record.Owner, isDeparting bool) {
	for j := t.table.oldest; j != nil; j = j.next {
		r := &j.runs[owner]
		if r.state == runUnassigned || r.state != runVoted && !isDeparting && !j.hasEnded {
			continue
		}
		t.markChanged(j)
		id, attemptCount := record.WorkerID{Owner: owner, Index: r.workerIndex}, r.attemptCount
		t.removeRun(j, r)
		if w := t.fleet.FindWorker(id); !isDeparting && !j.hasEnded && containsWorker(j.view.Replicas, id) && w.Accepts(&j.Demand) {
			t.startRun(j, w).attemptCount = attemptCount
			t.output.NewTasks = append(t.output.NewTasks, t.newTask(j, id))
		} else if !j.hasEnded {
			t.removeReplicas(j, owner)
		}
	}
}

// removeRun makes r unassigned, and removes an output that only its vote supported.
func (t *tracker) removeRun(j *job, r *run) {
	if r.state == runPending {
		t.closeRun(j, r, runEnded)
	} else if removed := r.outputIndex; r.state == runVoted && !j.hasEnded && j.countVotesFor(removed) == 1 {
		j.outputs = slices.Delete(j.outputs, int(removed), int(removed)+1)
		for index := range j.runs {
			j.runs[index].outputIndex -= uint8(countTrue(j.runs[index].outputIndex > removed))
		}
	}
	*r = run{}
}

// removeReplicas ends the tasks of owner's replicas, and makes the job look for another owner.
func (t *tracker) removeReplicas(j *job, owner record.Owner) {
	view := *j.view
	view.Replicas = nil
	for _, replica := range j.view.Replicas {
		if replica.Worker.Owner != owner {
			view.Replicas = append(view.Replicas, replica)
		} else if view.Relay == nil || view.Relay.Worker != replica.Worker {
			t.output.EndedTasks = append(t.output.EndedTasks, Task{Job: j.view, Worker: replica.Worker})
		}
	}
	j.view, j.shortage, j.inputStates[owner] = &view, record.ReasonWorkerDown, 0
}
