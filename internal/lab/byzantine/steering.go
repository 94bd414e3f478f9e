package byzantine

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// steeringPolicy implements steer_to_self and steer_to_victim.
type steeringPolicy struct {
	inner            placement.Policy
	toSelf, toVictim *behavior
	// colluders starts with this process's owner.
	colluders []record.Owner
	// isRelay appends the honest choices, since a relay logs a job only once three owners' workers have accepted it.
	isRelay bool
}

func newSteeringPolicy(c *Config, inner placement.Policy, isRelay bool) steeringPolicy {
	colluders, _ := c.listOwners()
	rank := slices.Index(colluders, c.Process.Owner)
	return steeringPolicy{inner, c.newBehavior(faults.SteerToSelf), c.newBehavior(faults.SteerToVictim), slices.Concat(colluders[rank:], colluders[:rank]), isRelay}
}

// Propose implements placement.Policy.
func (p steeringPolicy) Propose(ctx context.Context, view *placement.View, jobs []placement.Job) ([]placement.Proposal, error) {
	proposals, err := p.inner.Propose(ctx, view, jobs)
	if err != nil {
		return nil, err
	}
	for index := range proposals {
		proposal := &proposals[index]
		job := event{key: rand.Uint64()}
		victimFault := p.toVictim.findFault(job)
		job.affectedOwners = []record.Owner{jobs[index].DeviceOwner}
		for _, replica := range proposal.Replicas {
			job.affectedOwners = append(job.affectedOwners, replica.Owner)
		}
		if victimFault != nil {
			// The job is bound for the victim, even once the honest policy avoids that overloaded owner.
			job.affectedOwners = append(job.affectedOwners, p.toVictim.getVictim(victimFault))
		}
		honest := proposal.Replicas
		if p.toSelf.findFault(job) != nil && (victimFault == nil || job.key%2 == 0) {
			proposal.Replicas = p.listColluderWorkers(view)
			p.toSelf.countEffect()
		} else if victimFault != nil {
			proposal.Replicas = p.listVictimWorkers(view, p.toVictim.getVictim(victimFault), proposal.Replicas)
			p.toVictim.countEffect()
		} else {
			continue
		}
		if p.isRelay {
			// The relay's own run needs no transfer, so its choice stays.
			own := slices.DeleteFunc(slices.Clone(honest), func(id record.WorkerID) bool { return id.Owner != p.colluders[0] })
			proposal.Replicas = slices.Concat(own, proposal.Replicas, honest)
		}
	}
	return proposals, nil
}

// listColluderWorkers names several workers of each colluder, since a third would certify a forgery.
func (p steeringPolicy) listColluderWorkers(view *placement.View) []record.WorkerID {
	replicas := make([]record.WorkerID, record.VoteQuorum+rand.IntN(placement.MaxExtraReplicas+1))
	for index := range replicas {
		owner := p.colluders[index%len(p.colluders)]
		replicas[index] = record.WorkerID{Owner: owner, Index: uint16(rand.IntN(max(len(view.Owners[owner].Workers), 1)))}
	}
	return replicas
}

// listVictimWorkers names the victim's first worker that is up, then the honest choices, and then
// that worker again for each extra replica.
func (steeringPolicy) listVictimWorkers(view *placement.View, victim record.Owner, honest []record.WorkerID) []record.WorkerID {
	target := record.WorkerID{Owner: victim}
	for index, worker := range view.Owners[victim].Workers {
		if worker.Slots > 0 {
			target.Index = uint16(index)
			break
		}
	}
	replicas := []record.WorkerID{target}
	for _, replica := range honest {
		if replica.Owner != victim && len(replicas) < record.VoteQuorum {
			replicas = append(replicas, replica)
		}
	}
	for range rand.IntN(placement.MaxExtraReplicas + 1) {
		replicas = append(replicas, target)
	}
	return replicas
}
