package transfer

import (
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

// chain holds indexes into the layout's workers.
type chain [record.VoteQuorum]uint16

// balancer chooses chains by one sender's bytes in flight.
type balancer struct {
	workers []localcluster.Node

	mutex sync.Mutex
	// candidates holds the indexes of the honest owners' workers. It and bytesInFlight are guarded by mutex.
	candidates    []uint16
	bytesInFlight []int64
}

func newBalancer(workers []localcluster.Node, list []faults.Fault) (*balancer, error) {
	b, owners := &balancer{workers: workers, bytesInFlight: make([]int64, len(workers))}, map[record.Owner]bool{}
	for index, worker := range workers {
		if faults.IsHonest(list, worker.Owner) {
			b.candidates, owners[worker.Owner] = append(b.candidates, uint16(index)), true
		}
	}
	if len(owners) < record.VoteQuorum {
		return nil, fmt.Errorf("%d honest owners have a worker, expected at least %d", len(owners), record.VoteQuorum)
	}
	return b, nil
}

// acquireChain returns the least loaded workers of distinct owners. The most loaded of them is last, and so forwards nothing.
func (b *balancer) acquireChain(inputBytes uint32) (selected chain) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// Senders do not see each other's load, so they must break ties differently.
	rand.Shuffle(len(b.candidates), func(i, j int) { b.candidates[i], b.candidates[j] = b.candidates[j], b.candidates[i] })
	var usedOwners [record.OwnerCount]bool
	for position := range selected {
		best := -1
		for _, index := range b.candidates {
			if !usedOwners[b.workers[index].Owner] && (best < 0 || b.bytesInFlight[index] < b.bytesInFlight[best]) {
				best = int(index)
			}
		}
		selected[position], usedOwners[b.workers[best].Owner] = uint16(best), true
		b.bytesInFlight[best] += int64(inputBytes)
	}
	return selected
}

func (b *balancer) releaseChain(released chain, inputBytes uint32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, index := range released {
		b.bytesInFlight[index] -= int64(inputBytes)
	}
}
