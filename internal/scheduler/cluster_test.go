package scheduler_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	devicePrivateKey = testconsortium.DeriveKey("device")
	deviceKey        = record.GetPublicKey(devicePrivateKey)
	correctOutput    = []byte(`{"score":1}`)
	forgedOutput     = []byte(`{"score":0}`)
)

// maxRememberedJobs bounds the ended jobs in cluster.replicas.
const maxRememberedJobs = 1000

// cluster drives a scheduler commit by commit. Every owner has devices d0, d1, ... with deviceKey,
// and workers w0, w1, ... that are up.
type cluster struct {
	*testconsortium.Consortium
	tb        testing.TB
	scheduler *scheduler.Scheduler
	height    uint64
	round     uint64
	clockMs   uint64
	// silent seats author no blocks.
	silent    [record.OwnerCount]bool
	observers []observer
	// replicas holds those of each job's last task, by request digest.
	replicas map[record.Digest][]record.Endpoint
}

// observer sees each commit after state has applied it.
type observer func(m *manifest.Manifest, state *scheduler.Scheduler, commit scheduler.Commit, result *scheduler.Result)

func newCluster(tb testing.TB, workerCount, slots int, observers ...observer) *cluster {
	return newClusterWithShares(tb, workerCount, slots, record.OwnerCount, [record.OwnerCount]uint32{}, observers...)
}

func newClusterWithShares(tb testing.TB, workerCount, slots, deviceCount int, shares [record.OwnerCount]uint32, observers ...observer) *cluster {
	return newEditedCluster(tb, workerCount, slots, deviceCount, func(definition *manifest.Definition) { setShares(definition, shares) }, observers...)
}

func setShares(definition *manifest.Definition, shares [record.OwnerCount]uint32) {
	for index, share := range shares {
		definition.Owners[index].Share = share
	}
}

func newEditedCluster(tb testing.TB, workerCount, slots, deviceCount int, edit func(*manifest.Definition), observers ...observer) *cluster {
	c := &cluster{tb: tb, height: 1, observers: observers, replicas: map[record.Digest][]record.Endpoint{}, Consortium: testconsortium.New(func(definition *manifest.Definition) {
		for index := range definition.Owners {
			definition.Owners[index].ContractedSlots = uint32((workerCount + record.OwnerCount - 1) / record.OwnerCount * slots)
		}
		edit(definition)
	})}
	c.scheduler = scheduler.New(c.Manifest)
	for owner := range record.Owner(record.OwnerCount) {
		entries := new(payload.Payload)
		for index := range deviceCount / record.OwnerCount {
			entries.Enrollments = append(entries.Enrollments, newEnrollment(owner, record.RoleDevice, fmt.Sprint("d", index), deviceKey))
		}
		for index := range (workerCount + record.OwnerCount - 1 - int(owner)) / record.OwnerCount {
			id := record.WorkerID{Owner: owner, Index: uint16(index)}
			entries.Enrollments = append(entries.Enrollments, newEnrollment(owner, record.RoleWorker, fmt.Sprint("w", index), getWorkerKey(id)))
			entries.WorkerStatuses = append(entries.WorkerStatuses, c.addDelegation(newStatus(id, payload.WorkerUp, slots), getWorkerKey(id)))
		}
		result := c.applyBlocks(1000, scheduler.Block{Author: owner, Payload: payload.NewVerified(c.Manifest, owner, entries, nil)})
		require.Len(tb, result.Records, len(entries.Enrollments))
	}
	c.advanceClock(1000)
	return c
}

func newEnrollment(owner record.Owner, role record.Role, name string, key record.PublicKey) payload.Enrollment {
	return payload.Enrollment{Enrollment: record.Enrollment{Principal: record.Principal{Owner: owner, Role: role, Name: name}, Key: key}}
}

// newKeyChange returns an enrollment that follows the principal's current one.
func (c *cluster) newKeyChange(owner record.Owner, role record.Role, name string, key record.PublicKey) payload.Enrollment {
	enrollment := newEnrollment(owner, role, name, key)
	enrollment.Revision = c.scheduler.GetRevision(enrollment.Principal)
	return enrollment
}

// workerKeys caches getWorkerKey.
var workerKeys sync.Map

func getWorkerKey(id record.WorkerID) record.PublicKey {
	key, found := workerKeys.Load(id)
	if !found {
		key, _ = workerKeys.LoadOrStore(id, record.GetPublicKey(testconsortium.DeriveWorkerKey(id)))
	}
	return key.(record.PublicKey)
}

func (c *cluster) addDelegation(status payload.WorkerStatus, key record.PublicKey) payload.WorkerStatus {
	status.Key, status.Delegation = key, c.Manifest.ID().Sign(c.SigningKeys[status.Worker.Owner], &record.Delegation{Worker: status.Worker, Key: key})
	return status
}

func newStatus(id record.WorkerID, state payload.WorkerState, slots int) payload.WorkerStatus {
	return payload.WorkerStatus{Worker: id, Address: fmt.Sprintf("127.0.%d.1:%d", id.Owner, 1000+id.Index), Slots: uint16(slots), State: state}
}

func newUnsignedVotes(votes []record.Vote) (converted []payload.Vote) {
	for _, vote := range votes {
		converted = append(converted, payload.Vote{Vote: vote, Key: getWorkerKey(vote.Worker)})
	}
	return converted
}

func (c *cluster) signVote(worker record.WorkerID, digest record.Digest, output []byte) []payload.Vote {
	return []payload.Vote{payload.SignVote(c.Manifest.ID(), testconsortium.DeriveWorkerKey(worker), record.Vote{RequestDigest: digest, Worker: worker, Output: output})}
}

// applyBlocks commits blocks and an empty block of every live seat, stepMs after the last commit.
func (c *cluster) applyBlocks(stepMs uint64, blocks ...scheduler.Block) *scheduler.Result {
	c.clockMs += stepMs
	c.round++
	for owner := range record.Owner(record.OwnerCount) {
		if !c.silent[owner] {
			blocks = append(blocks, scheduler.Block{Author: owner})
		}
	}
	for index := range blocks {
		blocks[index].Round = c.round
	}
	commit := scheduler.Commit{Height: c.height, ClockMs: c.clockMs, Blocks: blocks}
	result := c.scheduler.Apply(commit)
	for _, observe := range c.observers {
		observe(c.Manifest, c.scheduler, commit, result)
	}
	for _, task := range result.NewTasks {
		c.replicas[task.RequestDigest] = task.Replicas
	}
	for _, task := range result.EndedTasks {
		if _, isOpen := c.scheduler.FindJob(task.RequestDigest); !isOpen && len(c.replicas) > maxRememberedJobs {
			delete(c.replicas, task.RequestDigest)
		}
	}
	if len(result.Records) > 0 {
		c.height++
	}
	return result
}

// advanceClock commits empty blocks every 5 ms, and returns the records.
func (c *cluster) advanceClock(durationMs int) []record.Record {
	var records []record.Record
	for range durationMs / 5 {
		records = append(records, c.applyBlocks(5).Records...)
	}
	return records
}

// apply encodes entries as author's payload and commits it, so that every check runs.
func (c *cluster) apply(author record.Owner, entries payload.Payload) *scheduler.Result {
	return c.applyBlocks(5, c.newBlock(author, entries))
}

func (c *cluster) newBlock(author record.Owner, entries payload.Payload) scheduler.Block {
	return scheduler.Block{Author: author, Payload: payload.Parse(c.Manifest, author, entries.Append(nil))}
}

// newRequest returns the next request of owner's device d0.
func (c *cluster) newRequest(owner record.Owner) record.Request {
	return c.newDeviceRequest(record.DeviceID{Owner: owner, Name: "d0"})
}

// newDeviceRequest returns the next request of the device with id.
func (c *cluster) newDeviceRequest(id record.DeviceID) record.Request {
	head, _ := c.scheduler.FindDevice(id)
	return record.Request{
		JobID: record.JobID{Device: id, Sequence: head.Sequence + 1}, PreviousDigest: head.Digest,
		Kernel: "cold-chain", KernelVersion: 1, CostMs: 100, InputBytes: 1000,
	}
}

func (c *cluster) signRequest(entrySeat record.Owner, request record.Request, replicas ...record.WorkerID) payload.Submission {
	id := c.Manifest.ID()
	signature := id.Sign(devicePrivateKey, &record.Submission{RequestDigest: id.Hash(&request), EntrySeat: entrySeat})
	return payload.Submission{
		SignedRequest: record.SignedRequest{Request: request, Signature: signature},
		DeviceKey:     deviceKey, Proposal: placement.Proposal{Replicas: replicas},
	}
}

func (c *cluster) submit(submissions ...payload.Submission) *scheduler.Result {
	return c.apply(0, payload.Payload{Submissions: submissions})
}

// startJob assigns a job of owner 0 to the first workers of owners 0, 1 and 2.
func (c *cluster) startJob() record.Digest {
	result := c.submit(c.signRequest(0, c.newRequest(0), listFirstWorkers(0, 1, 2)...))
	require.False(c.tb, findOnly[*record.Assignment](c.tb, result.Records).Repaired)
	return result.NewTasks[0].RequestDigest
}

// vote commits the vote of owner's last replica of the job, or else of its first worker.
func (c *cluster) vote(owner record.Owner, digest record.Digest, output []byte) *scheduler.Result {
	worker := record.WorkerID{Owner: owner}
	for _, replica := range c.replicas[digest] {
		if replica.Worker.Owner == owner {
			worker = replica.Worker
		}
	}
	return c.apply(owner, payload.Payload{Votes: c.signVote(worker, digest, output)})
}

func listFirstWorkers(owners ...record.Owner) []record.WorkerID {
	workers := make([]record.WorkerID, len(owners))
	for index, owner := range owners {
		workers[index].Owner = owner
	}
	return workers
}

func filterRecords[R record.Record](records []record.Record) []R {
	var matching []R
	for _, item := range records {
		if typed, ok := item.(R); ok {
			matching = append(matching, typed)
		}
	}
	return matching
}

func findOnly[R record.Record](tb testing.TB, records []record.Record) R {
	tb.Helper()
	matching := filterRecords[R](records)
	require.Len(tb, matching, 1)
	return matching[0]
}

func listWorkers(endpoints []record.Endpoint) []record.WorkerID {
	workers := make([]record.WorkerID, len(endpoints))
	for index, endpoint := range endpoints {
		workers[index] = endpoint.Worker
	}
	return workers
}
