package placement

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/kaldmark-port/tallyport/record"
)

// The names of the built-in policies.
const (
	NameLoadAware = "load-aware"
	NameRandom    = "random"
)

// Options configure a built-in policy. The zero value is the default.
type Options struct {
	// Seed makes the policy's random choices reproducible. Seats may share a seed.
	Seed uint64
	// ExtraReplicas is the number of replicas to propose beyond record.VoteQuorum, at most
	// MaxExtraReplicas. Each one hides one slow or lying replica without a hedge's delay. It is 0 by
	// default because each costs a third more compute, and standing removes liars at no such cost. Turn
	// it on for a mostly idle fleet whose tail beyond p99 matters. See journal/hedging.md.
	ExtraReplicas int
}

// New returns the built-in policy with name. The empty name selects NameLoadAware.
func New(name string, options Options) (Policy, error) {
	if options.ExtraReplicas < 0 || options.ExtraReplicas > MaxExtraReplicas {
		return nil, fmt.Errorf("extra replica count is %d, outside the range 0 to %d", options.ExtraReplicas, MaxExtraReplicas)
	}
	policy := &builtinPolicy{seed: options.Seed, replicaCount: record.VoteQuorum + options.ExtraReplicas}
	switch name {
	case "", NameLoadAware:
		policy.proposeJob = new(loadAwarePolicy).proposeJob
	case NameRandom:
		policy.proposeJob = proposeAtRandom
	default:
		return nil, fmt.Errorf("placement policy %.80q is unknown; expected %q or %q", name, NameLoadAware, NameRandom)
	}
	return policy, nil
}

// builtinPolicy places one job at a time, and counts each proposal as load for the next.
type builtinPolicy struct {
	seed         uint64
	replicaCount int
	// random is seeded at the first call, when the seat is known.
	random *rand.Rand
	// proposeJob fills proposal.Replicas up to its capacity, as far as owners are available.
	proposeJob func(random *rand.Rand, view *View, job *Job, proposal *Proposal)
}

// Propose implements Policy.
func (p *builtinPolicy) Propose(_ context.Context, view *View, jobs []Job) ([]Proposal, error) {
	if p.random == nil {
		p.random = rand.New(rand.NewPCG(p.seed, uint64(view.Seat)))
	}
	proposals := make([]Proposal, len(jobs))
	storage := make([]record.WorkerID, len(jobs)*p.replicaCount)
	for index := range jobs {
		proposal := &proposals[index]
		proposal.Replicas, storage = storage[:0:p.replicaCount], storage[p.replicaCount:]
		p.proposeJob(p.random, view, &jobs[index], proposal)
		for _, id := range proposal.Replicas {
			view.Owners[id.Owner].RunCount++
			view.Owners[id.Owner].Workers[id.Index].RunCount++
		}
	}
	return proposals, nil
}

// proposeAtRandom ignores load and standing, and so shows what the scheduler's repair alone achieves.
func proposeAtRandom(random *rand.Rand, view *View, job *Job, proposal *Proposal) {
	proposal.RelayIndex = uint16(random.IntN(max(len(view.Owners[job.DeviceOwner].Workers), 1)))
	for _, owner := range random.Perm(record.OwnerCount) {
		if workerCount := len(view.Owners[owner].Workers); workerCount > 0 && len(proposal.Replicas) < cap(proposal.Replicas) {
			proposal.Replicas = append(proposal.Replicas, record.WorkerID{Owner: record.Owner(owner), Index: uint16(random.IntN(workerCount))})
		}
	}
}
