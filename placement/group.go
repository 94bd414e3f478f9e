package placement

import (
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A group has one job for every slotsPerGroupedJob slots of its smallest worker, and at most maxGroupSize.
	slotsPerGroupedJob = 16
	maxGroupSize       = 32
	// maxGroupedInputBytes keeps large inputs apart, since they would compete for the workers' links.
	maxGroupedInputBytes = 32 << 10
)

// group gives consecutive jobs of one device owner the same workers. Their tasks and inputs then share
// frames, system calls and wake-ups (journal/job-groups.md).
type group struct {
	proposal       Proposal
	remainingCount uint32
	// positions, by worker owner, are where the balancers chose the workers.
	positions [record.OwnerCount]int
}

// start begins a group whose first job has proposal.
func (g *group) start(view *View, proposal *Proposal) {
	size := uint32(maxGroupSize)
	for _, id := range proposal.Replicas {
		size = min(size, view.Owners[id.Owner].Workers[id.Index].Slots/slotsPerGroupedJob)
	}
	g.proposal = Proposal{RelayIndex: proposal.RelayIndex, Replicas: append(g.proposal.Replicas[:0], proposal.Replicas...)}
	g.remainingCount = max(size, 1) - 1
}

// addJob copies the group's workers into proposal. It returns false if the group is full, or one of its
// workers is no longer usable or has no free slot.
func (g *group) addJob(view *View, deviceOwner record.Owner, proposal *Proposal) bool {
	findUsableWorker := func(id record.WorkerID) *WorkerView {
		if owner := &view.Owners[id.Owner]; owner.Slots > 0 && int(id.Index) < len(owner.Workers) && owner.Workers[id.Index].isUsable(deviceOwner) {
			return &owner.Workers[id.Index]
		}
		return nil
	}
	isUnsuitable := func(id record.WorkerID) bool {
		worker := findUsableWorker(id)
		return worker == nil || worker.RunCount >= worker.Slots || view.Owners[deviceOwner].Suspects[id.Owner]
	}
	if g.remainingCount == 0 || len(g.proposal.Replicas) < record.VoteQuorum || slices.ContainsFunc(g.proposal.Replicas, isUnsuitable) ||
		findUsableWorker(record.WorkerID{Owner: deviceOwner, Index: g.proposal.RelayIndex}) == nil {
		return false
	}
	g.remainingCount--
	proposal.RelayIndex, proposal.Replicas = g.proposal.RelayIndex, append(proposal.Replicas, g.proposal.Replicas...)
	return true
}
