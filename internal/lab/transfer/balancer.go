package transfer

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

// failureMemory is how long the workers of a failed chain are the last choice.
const failureMemory = time.Second

// chain holds indexes into the layout's workers.
type chain [record.VoteQuorum]uint16

// balancer chooses chains by one sender's bytes in flight.
type balancer struct {
	workers []localcluster.Node

	mutex sync.Mutex
	// candidates holds the indexes of the workers that get inputs. It and the remaining fields, which are indexed by worker, are guarded by mutex.
	candidates    []uint16
	bytesInFlight []int64
	weights       []float64
	failureTimes  []time.Time
}

// listWorkerOwners returns the first ownerCount honest owners, or all of them if ownerCount is 0.
func listWorkerOwners(list []faults.Fault, ownerCount int) (owners []record.Owner) {
	for owner := range record.Owner(record.OwnerCount) {
		if faults.IsHonest(list, owner) && (ownerCount == 0 || len(owners) < ownerCount) {
			owners = append(owners, owner)
		}
	}
	return owners
}

// newBalancer takes the workers of owners as candidates.
func newBalancer(workers []localcluster.Node, owners []record.Owner) (*balancer, error) {
	b := &balancer{
		workers: workers, bytesInFlight: make([]int64, len(workers)), weights: slices.Repeat([]float64{1}, len(workers)), failureTimes: make([]time.Time, len(workers)),
	}
	for index := range workers {
		b.candidates = append(b.candidates, uint16(index))
	}
	return b, b.removeCandidates(func(index uint16) bool { return !slices.Contains(owners, workers[index].Owner) })
}

// removeCandidates returns an error if the remaining ones cannot form a chain.
func (b *balancer) removeCandidates(isRemoved func(index uint16) bool) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.candidates = slices.DeleteFunc(b.candidates, isRemoved)
	owners := map[record.Owner]bool{}
	for _, index := range b.candidates {
		owners[b.workers[index].Owner] = true
	}
	if len(owners) < record.VoteQuorum {
		return fmt.Errorf("%d honest owners have a usable worker, expected at least %d", len(owners), record.VoteQuorum)
	}
	return nil
}

func (b *balancer) listCandidates() []uint16 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.candidates)
}

func (b *balancer) setWeights(weights []float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.weights = weights
}

// acquireChain returns the workers of distinct owners that should finish first. The slowest of them is last, and so forwards nothing.
func (b *balancer) acquireChain(inputBytes uint32) (selected chain) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// Senders do not see each other's load, so they must break ties differently.
	rand.Shuffle(len(b.candidates), func(i, j int) { b.candidates[i], b.candidates[j] = b.candidates[j], b.candidates[i] })
	var usedOwners [record.OwnerCount]bool
	forgottenTime := time.Now().Add(-failureMemory)
	for position := range selected {
		minCost := math.Inf(1)
		for _, index := range b.candidates {
			cost := b.weights[index] * float64(b.bytesInFlight[index]+int64(inputBytes))
			if b.failureTimes[index].After(forgottenTime) {
				cost = math.MaxFloat64
			}
			if !usedOwners[b.workers[index].Owner] && cost < minCost {
				selected[position], minCost = index, cost
			}
		}
		usedOwners[b.workers[selected[position]].Owner] = true
		b.bytesInFlight[selected[position]] += int64(inputBytes)
	}
	return selected
}

// addBytes adds byteCount, which may be negative, to the bytes in flight to each of workers.
func (b *balancer) addBytes(byteCount int64, workers ...uint16) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, index := range workers {
		b.bytesInFlight[index] += byteCount
	}
}

// recordFailure blames all workers of failed, since the sender cannot tell which one closed its stream.
func (b *balancer) recordFailure(failed chain) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, index := range failed {
		b.failureTimes[index] = time.Now()
	}
}
