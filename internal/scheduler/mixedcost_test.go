package scheduler_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/slots"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	mixedStepMs = 100
	quietOwner  = record.OwnerCount - 1
)

// mixedCostScenario floods users' kernels on workers that use the product's queue. Built-in jobs widen slow start.
type mixedCostScenario struct {
	slotCount       int
	workersByKernel [][]record.WorkerID
	// floodCostsMs holds the costs from which each job of a flood draws its own.
	floodCostsMs []int
	// If quietCostMs is set, quietOwner submits one job of that cost at a time to the last kernel, and the others flood only the first.
	quietCostMs int
	seed        uint64
}

type mixedCostResult struct{ certifiedCount, failureCount, quietCertifiedCount, quietRefusalCount int }

// timedWorker runs each task for exactly its cost.
type timedWorker struct {
	queue       *slots.Queue[record.Digest]
	remainingMs map[record.Digest]int
	isRunning   map[record.Digest]bool
	// digests lists the keys of remainingMs in a deterministic order.
	digests []record.Digest
}

func (w *timedWorker) addRun(task scheduler.Task, now time.Duration) {
	if _, exists := w.remainingMs[task.RequestDigest]; exists || !task.Runs {
		return
	}
	w.remainingMs[task.RequestDigest], w.digests = int(task.Request.CostMs), append(w.digests, task.RequestDigest)
	w.queue.Push(slots.Entry[record.Digest]{
		Run: task.RequestDigest, Owner: task.Request.JobID.Device.Owner, Class: task.Class, Share: task.Share,
		Cost: time.Duration(task.Request.CostMs) * time.Millisecond, IsCostEstimated: task.Request.Kernel != "cold-chain",
		AssignedAt: now - time.Duration(task.AgeMs)*time.Millisecond,
	})
}

func (w *timedWorker) removeRun(digest record.Digest) {
	w.queue.Remove(digest)
	delete(w.remainingMs, digest)
	delete(w.isRunning, digest)
	w.digests = slices.DeleteFunc(w.digests, func(other record.Digest) bool { return other == digest })
}

// advanceRuns runs the worker for mixedStepMs from now, and returns the completed runs.
func (w *timedWorker) advanceRuns(now time.Duration) (completed []record.Digest) {
	w.queue.Schedule(now, func(digest record.Digest) { w.isRunning[digest] = true }, func(digest record.Digest) { w.isRunning[digest] = false })
	for _, digest := range slices.Clone(w.digests) {
		if !w.isRunning[digest] {
			continue
		}
		if w.remainingMs[digest] -= mixedStepMs; w.remainingMs[digest] <= 0 {
			w.queue.Complete(digest, now+mixedStepMs*time.Millisecond)
			w.removeRun(digest)
			completed = append(completed, digest)
		}
	}
	return completed
}

// newVoteEntries runs the workers of owner for mixedStepMs from now, and returns their votes.
func newVoteEntries(owner record.Owner, workers *[overlapWorkersPerOwner]timedWorker, now time.Duration) *payload.Payload {
	var votes []record.Vote
	for index := range uint16(overlapWorkersPerOwner) {
		for _, digest := range workers[index].advanceRuns(now) {
			votes = append(votes, record.Vote{RequestDigest: digest, Worker: record.WorkerID{Owner: owner, Index: index}, Output: correctOutput})
		}
	}
	if len(votes) == 0 {
		return new(payload.Payload)
	}
	return &payload.Payload{Votes: newUnsignedVotes(votes)}
}

// newTimedWorkers returns idle workers of slotCount slots, by owner and index.
func newTimedWorkers(slotCount int) (workers [record.OwnerCount][overlapWorkersPerOwner]timedWorker) {
	for owner := range workers {
		for index := range workers[owner] {
			workers[owner][index] = timedWorker{queue: slots.New[record.Digest](slotCount), remainingMs: map[record.Digest]int{}, isRunning: map[record.Digest]bool{}}
		}
	}
	return workers
}

func (s mixedCostScenario) runFloods(t *testing.T, durationMs int, observers ...observer) (result mixedCostResult) {
	layout := overlapScenario{slotCount: s.slotCount, costMs: max(slices.Max(s.floodCostsMs), s.quietCostMs), workersByKernel: s.workersByKernel}
	c, kernels := layout.startCluster(t, observers...)
	workers := newTimedWorkers(s.slotCount)
	var now time.Duration
	var isQuietJobOpen bool
	random, isUserJob := rand.New(rand.NewPCG(s.seed, 0)), map[record.JobID]bool{}
	isQuiet := func(owner record.Owner) bool { return s.quietCostMs > 0 && owner == quietOwner }
	// nextCostsMs holds each owner's next job until it is admitted, as a device does.
	var nextCostsMs [record.OwnerCount]int
	applyEntries := func(stepMs uint64, addEntries func(record.Owner, *payload.Payload)) {
		var blocks []scheduler.Block
		for owner := range record.Owner(record.OwnerCount) {
			entries := new(payload.Payload)
			addEntries(owner, entries)
			blocks = append(blocks, scheduler.Block{Author: owner, Payload: payload.NewVerified(c.Manifest, owner, entries, nil)})
		}
		applied := c.applyBlocks(stepMs, blocks...)
		now += time.Duration(stepMs) * time.Millisecond
		for _, task := range applied.NewTasks {
			workers[task.Worker.Owner][task.Worker.Index].addRun(task, now)
		}
		for _, task := range applied.EndedTasks {
			workers[task.Worker.Owner][task.Worker.Index].removeRun(task.RequestDigest)
		}
		for _, skip := range applied.Skips {
			if isQuiet(skip.JobID.Device.Owner) {
				result.quietRefusalCount++
			}
		}
		for _, assignment := range filterRecords[*record.Assignment](applied.Records) {
			if id := assignment.Request.JobID; assignment.Request.Kernel != "cold-chain" {
				isUserJob[id], nextCostsMs[id.Device.Owner] = true, 0
				isQuietJobOpen = isQuietJobOpen || isQuiet(id.Device.Owner)
			}
		}
		for _, outcome := range filterRecords[*record.Outcome](applied.Records) {
			isQuietJobOpen = isQuietJobOpen && !isQuiet(outcome.JobID.Device.Owner)
			switch {
			case outcome.Status != record.StatusCertified:
				result.failureCount++
			case isQuiet(outcome.JobID.Device.Owner):
				result.quietCertifiedCount++
			case isUserJob[outcome.JobID]:
				result.certifiedCount++
			}
		}
	}
	addSubmission := func(owner record.Owner, entries *payload.Payload, kernelName string, costMs int) {
		request := c.newRequest(owner)
		request.Kernel, request.CostMs = kernelName, uint32(costMs)
		entries.Submissions = []payload.Submission{{SignedRequest: record.SignedRequest{Request: request}, DeviceKey: deviceKey}}
	}
	for elapsedMs := 0; elapsedMs < durationMs || c.scheduler.GetOpenJobCount() > 0; elapsedMs += mixedStepMs {
		applyEntries(mixedStepMs, func(owner record.Owner, entries *payload.Payload) {
			*entries = *newVoteEntries(owner, &workers[owner], now)
		})
		if elapsedMs >= durationMs {
			continue
		}
		applyEntries(0, func(owner record.Owner, entries *payload.Payload) {
			if !isQuiet(owner) {
				addSubmission(owner, entries, "cold-chain", mixedStepMs*min(s.slotCount, 3))
			}
		})
		applyEntries(0, func(owner record.Owner, entries *payload.Payload) {
			if isQuiet(owner) {
				if !isQuietJobOpen && elapsedMs >= durationMs/4 {
					addSubmission(owner, entries, kernels[len(kernels)-1].Name, s.quietCostMs)
				}
				return
			}
			kernelIndex := 0
			if s.quietCostMs == 0 {
				kernelIndex = random.IntN(len(kernels))
			}
			if nextCostsMs[owner] == 0 {
				nextCostsMs[owner] = s.floodCostsMs[random.IntN(len(s.floodCostsMs))]
			}
			addSubmission(owner, entries, kernels[kernelIndex].Name, nextCostsMs[owner])
		})
	}
	return result
}

var (
	singleKernelLayout = [][]record.WorkerID{listFirstWorkers(0, 1, 2)}
	// In dominantOwnerLayout, owner 0 has twice the slots of each of three others.
	dominantOwnerLayout = [][]record.WorkerID{append(listFirstWorkers(0, 1, 2, 3), record.WorkerID{Index: 1})}
	sharedWorkerLayout  = [][]record.WorkerID{listFirstWorkers(0, 1, 2), listFirstWorkers(2, 3, 4)}
)

func TestMixedCostsOnFewSlotsFailNoAcceptedJob(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]mixedCostScenario{
		"one slot":          {slotCount: 1, workersByKernel: singleKernelLayout, floodCostsMs: []int{300, 300, 2000}},
		"two slots":         {slotCount: 2, workersByKernel: singleKernelLayout, floodCostsMs: []int{300, 1000, 4000}},
		"one shared worker": {slotCount: 1, workersByKernel: newStarLayout(1), floodCostsMs: []int{100, 100, 100, 1000}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := scenario.runFloods(t, 60_000)
			require.Zero(t, result.failureCount)
			require.Greater(t, result.certifiedCount, 50)
		})
	}
}

func TestLongJobsOfAQuietOwnerBesideAFlood(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]mixedCostScenario{
		"dominant owner":    {slotCount: 6, workersByKernel: dominantOwnerLayout, floodCostsMs: []int{300}, quietCostMs: 9000},
		"one shared worker": {slotCount: 4, workersByKernel: sharedWorkerLayout, floodCostsMs: []int{1000}, quietCostMs: 8000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := scenario.runFloods(t, 60_000)
			require.Zero(t, result.failureCount)
			require.Zero(t, result.quietRefusalCount)
			require.GreaterOrEqual(t, result.quietCertifiedCount, 4)
		})
	}
	t.Run("shared worker of one slot", func(t *testing.T) {
		t.Parallel()
		result := mixedCostScenario{slotCount: 1, workersByKernel: sharedWorkerLayout, floodCostsMs: []int{1000}, quietCostMs: 5000}.runFloods(t, 60_000)
		require.Zero(t, result.failureCount)
		require.NoError(t, checkLimit("refusal count of the quiet owner", result.quietRefusalCount, 0))
	})
}
