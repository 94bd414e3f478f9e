package byzantine

import (
	"context"
	"math/rand/v2"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// steeringPolicy implements steer_to_self and steer_to_victim.
type steeringPolicy struct {
	inner            placement.Policy
	seat             *faultySeat
	toSelf, toVictim *behavior
}

func newSteeringPolicy(s *faultySeat, inner placement.Policy) steeringPolicy {
	return steeringPolicy{inner: inner, seat: s, toSelf: s.newBehavior(faults.SteerToSelf), toVictim: s.newBehavior(faults.SteerToVictim)}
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
		if p.toSelf.findFault(job) != nil && (victimFault == nil || job.key%2 == 0) {
			proposal.Replicas = p.listColluderWorkers(view)
			p.toSelf.countEffect()
		} else if victimFault != nil {
			proposal.Replicas = p.listVictimWorkers(view, p.toVictim.getVictim(victimFault), proposal.Replicas)
			p.toVictim.countEffect()
		}
	}
	return proposals, nil
}

// listColluderWorkers names several workers of each colluder, since a third would certify a forgery.
func (p steeringPolicy) listColluderWorkers(view *placement.View) []record.WorkerID {
	replicas := make([]record.WorkerID, record.VoteQuorum+rand.IntN(placement.MaxExtraReplicas+1))
	for index := range replicas {
		owner := p.seat.colluders[(p.seat.getColluderRank()+index)%len(p.seat.colluders)]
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
