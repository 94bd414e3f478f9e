// Package simulator runs seven seats with their workers and devices in one goroutine, on simulated time, networks and disks.
//
// They run the product's state machines, with real signatures and proofs. The simulator replaces only
// what does I/O (docs/simulator.md). A seed determines the whole run: a fault phase, and
// then a phase in which the system must converge. Each checker covers one concern.
package simulator

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// simulation holds what all nodes share.
type simulation struct {
	random *rand.Rand
	now    time.Duration
	events eventQueue
	// eventCount orders events with equal times.
	eventCount uint64

	consortium       *testconsortium.Consortium
	minRoundDuration time.Duration
	burstRounds      int
	limits           consensus.Limits
	// paddingProbability is the share of the fault phase's own blocks that have the maximum size.
	paddingProbability float64
	// retainedSnapshots is the number of snapshots before the newest that a WAL still covers.
	retainedSnapshots int
	// maxSaveDuration limits the time in which a final snapshot becomes durable.
	maxSaveDuration time.Duration
	// drawSyncDuration returns the duration of one WAL sync.
	drawSyncDuration func() time.Duration
	// newApplication returns the application of a process that is starting.
	newApplication func(*process) application

	// nodes holds one node per owner, by index, and then any twins.
	nodes   []*node
	network network
	checker *checker
	// workload is nil in a run of consensus alone.
	workload *workload
	cuts     []cut
	// userKernel is nil in a run without one. inputMemoryBytes is that of each worker, or 0 for no limit.
	userKernel       *userKernel
	inputMemoryBytes int64
	// lieProbabilities holds the faulty owners' lies on a job's path.
	lieProbabilities map[lie]float64
	// behaviors are those that the faulty owners switch among.
	behaviors []Behavior
	// hasAmendments rules out a coalition, whose blocks are all of epoch 0.
	hasAmendments bool
	// coalition is nil if the faulty owners act separately.
	coalition *coalition
	// unpaddedBlocks caches the blocks of removePadding.
	unpaddedBlocks map[record.BlockReference]*consensus.Block
	// counters includes a core's stats once its process has stopped.
	counters Counters
}

// application is what runs on top of a process's consensus core.
type application interface {
	// getPosition returns the consensus position of the state that the application started from.
	getPosition() []byte
	takePayload(maxBytes int, backlogged bool) []byte
	applyCommit(*consensus.Commit)
	reportEquivocation(headers [2]*record.SignedBlockHeader)
	fetchSnapshot()
}

func newSimulation(seed uint64) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), counters: Counters{}, burstRounds: int(seed / 32 % 2 * 16)}
	s.network = network{simulation: s, decoded: map[string]*consensus.Message{}}
	s.limits, s.unpaddedBlocks = consensus.DefaultLimits, map[record.BlockReference]*consensus.Block{}
	s.checker = newChecker(s)
	for owner := range record.Owner(record.OwnerCount) {
		s.addNode(owner)
	}
	return s
}

type event struct {
	time  time.Duration
	order uint64
	run   func()
}

// eventQueue is a min-heap by time and order.
type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(first, second int) bool {
	return q[first].time < q[second].time || q[first].time == q[second].time && q[first].order < q[second].order
}
func (q eventQueue) Swap(first, second int) { q[first], q[second] = q[second], q[first] }
func (q *eventQueue) Push(added any)        { *q = append(*q, *added.(*event)) }
func (q *eventQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.eventCount++
	s.events = append(s.events, event{s.now + max(delay, 0), s.eventCount, run})
	heap.Fix(&s.events, len(s.events)-1)
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= end {
		next := s.events[0]
		heap.Pop(&s.events)
		s.now = next.time
		next.run()
	}
	s.now = end
}

// drawDuration returns a uniform duration from low to high.
func (s *simulation) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

func drawElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}

func shuffleElements[T any](s *simulation, elements []T) {
	s.random.Shuffle(len(elements), func(first, second int) { elements[first], elements[second] = elements[second], elements[first] })
}

// listHonestNodes returns the nodes of the owners that follow the protocol.
func (s *simulation) listHonestNodes() (honest []*node) {
	for _, candidate := range s.nodes {
		if candidate.isHonest() {
			honest = append(honest, candidate)
		}
	}
	return honest
}

func (s *simulation) listHonestOwners() (honest []record.Owner) {
	for _, member := range s.listHonestNodes() {
		honest = append(honest, member.owner)
	}
	return honest
}
