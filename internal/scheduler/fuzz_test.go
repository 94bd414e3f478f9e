package scheduler_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// checkedJob is what the records and tasks have said about one job.
type checkedJob struct {
	assignedMs uint64
	assigned   [record.OwnerCount]bool
	firstVotes [record.OwnerCount]*checkedVote
	tasks      map[record.WorkerID]bool
	ended      bool
}

type checkedVote struct {
	record.VoteReference
	commitment record.Digest
}

// scriptRunner turns bytes into commits whose entries are plausible enough to reach every rule, and
// checks the scheduler's invariants after each.
type scriptRunner struct {
	*cluster
	script  []byte
	digests []record.Digest
	jobs    map[record.Digest]*checkedJob
	heads   map[record.DeviceID]uint64
}

func (r *scriptRunner) drawBelow(limit int) int {
	if len(r.script) == 0 {
		return 0
	}
	value := int(r.script[0])
	r.script = r.script[1:]
	return value % limit
}

func (r *scriptRunner) drawOwner() record.Owner { return record.Owner(r.drawBelow(record.OwnerCount)) }

func (r *scriptRunner) drawDigest() record.Digest {
	return r.digests[len(r.digests)-1-r.drawBelow(min(len(r.digests), 3))]
}

// selectVoter returns the job's last replica of the owner of drawn, since no other worker's vote counts, or else drawn.
func (r *scriptRunner) selectVoter(digest record.Digest, drawn record.WorkerID) record.WorkerID {
	for _, replica := range r.replicas[digest] {
		if replica.Worker.Owner == drawn.Owner && replica.TLSKey == getWorkerKey(replica.Worker) {
			drawn = replica.Worker
		}
	}
	return drawn
}

func (r *scriptRunner) drawBlock() scheduler.Block {
	author, entries := r.drawOwner(), new(payload.Payload)
	id := record.WorkerID{Owner: author, Index: uint16(r.drawBelow(3))}
	switch r.drawBelow(12) {
	case 0, 1:
		submission := payload.Submission{DeviceKey: deviceKey}
		submission.Request = r.newRequest(r.drawOwner() % 3)
		submission.Request.CostMs = uint32(r.drawBelow(256) * 8)
		for range r.drawBelow(8) {
			submission.Proposal.Replicas = append(submission.Proposal.Replicas, record.WorkerID{Owner: r.drawOwner(), Index: uint16(r.drawBelow(3))})
		}
		if r.drawBelow(2) == 1 {
			author = submission.Request.JobID.Device.Owner
		}
		submission.Proposal.RelayIndex = uint16(r.drawBelow(3))
		entries.Submissions = []payload.Submission{submission}
	case 2:
		entries.Declines = []payload.Decline{{RequestDigest: r.drawDigest(), Worker: id}}
	case 3:
		entries.InputReports = []payload.InputReport{{RequestDigest: r.drawDigest(), State: payload.InputState(r.drawBelow(3))}}
	case 4:
		entries.WorkerStatuses = []payload.WorkerStatus{newStatus(id, payload.WorkerState(r.drawBelow(5)%3), r.drawBelow(4))}
		entries.WorkerStatuses[0].SlowdownPercent = []uint16{0, 0, 150, 400, math.MaxUint16}[r.drawBelow(5)]
	case 5:
		key := []record.PublicKey{{}, getWorkerKey(id), {1}}[r.drawBelow(3)]
		entries.Enrollments = []payload.Enrollment{r.newKeyChange(author, record.RoleWorker, fmt.Sprint("w", id.Index), key)}
		entries.WorkerStatuses = []payload.WorkerStatus{newStatus(id, payload.WorkerUp, 2)}
	case 6:
		r.silent[author] = !r.silent[author]
	default:
		var votes []record.Vote
		for range 1 + r.drawBelow(3) {
			digest := r.drawDigest()
			votes = append(votes, record.Vote{RequestDigest: digest, Worker: r.selectVoter(digest, id), Output: []byte{byte(r.drawBelow(10) / 8)}})
		}
		entries.Votes = newUnsignedVotes(votes)
	}
	return scheduler.Block{Author: author, Payload: payload.NewVerified(r.Manifest, author, entries, nil)}
}

// applyAndCheck also applies the commit to a restored copy, which must agree.
func (r *scriptRunner) applyAndCheck(stepMs uint64, blocks ...scheduler.Block) {
	restored, err := scheduler.Restore(r.Manifest, r.scheduler.AppendSnapshot(nil))
	require.NoError(r.tb, err)
	twin, height := *r.cluster, r.height
	twin.scheduler, twin.observers = restored, nil
	result, twinResult := r.applyBlocks(stepMs, blocks...), twin.applyBlocks(stepMs, blocks...)
	require.True(r.tb, bytes.Equal(encodeRecords(result.Records), encodeRecords(twinResult.Records)), "records differ after a restore")
	require.True(r.tb, bytes.Equal(joinSnapshotParts(r.scheduler), restored.AppendSnapshot(nil)), "snapshots differ after a restore")
	for _, item := range result.Records {
		r.checkRecord(item, height)
	}
	for _, task := range result.NewTasks {
		r.jobs[task.RequestDigest].tasks[task.Worker] = true
	}
	for _, task := range result.EndedTasks {
		require.True(r.tb, r.jobs[task.RequestDigest].tasks[task.Worker], "a task ends that is not open")
		delete(r.jobs[task.RequestDigest].tasks, task.Worker)
	}
	for _, j := range r.jobs {
		require.True(r.tb, j.ended && len(j.tasks) == 0 || r.clockMs < j.assignedMs+scheduler.DeadlineMs, "a job is open past its deadline")
	}
}

func (r *scriptRunner) checkRecord(item record.Record, height uint64) {
	switch item := item.(type) {
	case *record.Assignment:
		id, digest := item.Request.JobID, r.Manifest.ID().Hash(&item.Request)
		r.heads[id.Device]++
		require.Equal(r.tb, r.heads[id.Device], id.Sequence)
		j := &checkedJob{assignedMs: r.clockMs, tasks: map[record.WorkerID]bool{}}
		r.jobs[digest], r.digests = j, append(r.digests, digest)
		for _, replica := range item.Replicas {
			require.False(r.tb, j.assigned[replica.Worker.Owner], "two replicas on one owner")
			j.assigned[replica.Worker.Owner] = true
		}
	case *record.Extension:
		j := r.jobs[item.RequestDigest]
		require.False(r.tb, j.ended)
		for _, replica := range item.Replicas {
			require.Nil(r.tb, j.firstVotes[replica.Worker.Owner], "an owner that has voted is asked again")
			j.assigned[replica.Worker.Owner] = true
		}
	case *record.CountedVote:
		j, owner := r.jobs[item.RequestDigest], item.Worker.Owner
		require.True(r.tb, j.assigned[owner] && j.firstVotes[owner] == nil, "a vote counts that is not its assigned owner's first")
		j.firstVotes[owner] = &checkedVote{record.VoteReference{Worker: item.Worker, Height: height}, item.Commitment}
	case *record.Outcome:
		j := r.jobs[item.RequestDigest]
		require.False(r.tb, j.ended, "a second outcome")
		j.ended = true
		require.Equal(r.tb, item.Status == record.StatusCertified, len(item.Votes) == record.VoteQuorum)
		for index, vote := range item.Votes {
			require.Equal(r.tb, &checkedVote{vote, r.Manifest.ID().ComputeCommitment(item.RequestDigest, vote.Worker.Owner, item.Output)}, j.firstVotes[vote.Worker.Owner])
			require.True(r.tb, index == 0 || item.Votes[index-1].Worker.Owner < vote.Worker.Owner)
		}
	}
}

func runScript(c *cluster, script []byte) {
	r := &scriptRunner{cluster: c, script: script, digests: []record.Digest{{}}, jobs: map[record.Digest]*checkedJob{}, heads: map[record.DeviceID]uint64{}}
	for len(r.script) > 0 {
		var blocks []scheduler.Block
		for range r.drawBelow(4) {
			blocks = append(blocks, r.drawBlock())
		}
		r.applyAndCheck([]uint64{0, 1, 5, 5, 20, 50, 100, 200, 400, 1500}[r.drawBelow(10)], blocks...)
	}
	r.applyAndCheck(scheduler.DeadlineMs)
	require.Zero(c.tb, r.scheduler.GetOpenJobCount())
	for _, owner := range r.scheduler.GetStatus().Owners {
		require.Zero(c.tb, owner.RunCount)
		require.Zero(c.tb, owner.OpenWork)
	}
}

func FuzzApply(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for range 32 {
		script := make([]byte, 2000)
		_, _ = random.Read(script)
		f.Add(script)
	}
	base := newCluster(f, 14, 2)
	snapshot := base.scheduler.AppendSnapshot(nil)
	f.Fuzz(func(t *testing.T, script []byte) {
		c := *base
		c.tb, c.replicas = t, map[record.Digest][]record.Endpoint{}
		c.scheduler, _ = scheduler.Restore(c.Manifest, snapshot)
		runScript(&c, script)
	})
}

// FuzzApplyPayload skips the signature checks, so that mutated entries reach the state machine.
func FuzzApplyPayload(f *testing.F) {
	c := newCluster(f, 14, 2)
	digest := c.startJob()
	f.Add((&payload.Payload{
		Enrollments:    []payload.Enrollment{newEnrollment(0, record.RoleReader, "reader", deviceKey)},
		WorkerStatuses: []payload.WorkerStatus{newStatus(record.WorkerID{}, payload.WorkerDraining, 1)},
		Votes:          c.signVote(record.WorkerID{}, digest, correctOutput),
		Declines:       []payload.Decline{{RequestDigest: digest}},
		InputReports:   []payload.InputReport{{RequestDigest: digest, State: payload.InputPresent}},
		Submissions:    []payload.Submission{c.signRequest(0, c.newRequest(0), listFirstWorkers(0, 1, 2)...)},
		Evidence:       []record.Evidence{{Kind: record.EvidenceConflictingBlocks, Blocks: make([]record.SignedBlockHeader, 2)}},
	}).Append(nil))
	snapshot := c.scheduler.AppendSnapshot(nil)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, _ := scheduler.Restore(c.Manifest, snapshot)
		parsed := payload.Parse(c.Manifest, 0, data)
		parsed.MarkVerified()
		result := s.Apply(scheduler.Commit{Height: c.height, ClockMs: c.clockMs + 5, Blocks: []scheduler.Block{{Payload: parsed}}})
		require.NotPanics(t, func() { encodeRecords(result.Records) })
		s.Apply(scheduler.Commit{Height: c.height + 1, ClockMs: c.clockMs + 5 + scheduler.DeadlineMs})
		require.Zero(t, s.GetOpenJobCount())
	})
}

func FuzzRestore(f *testing.F) {
	c := newCluster(f, 7, 2)
	c.vote(1, c.startJob(), correctOutput)
	snapshot := c.scheduler.AppendSnapshot(nil)
	f.Add(snapshot)
	f.Add(snapshot[:len(snapshot)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := scheduler.Restore(c.Manifest, slices.Clone(data)); err == nil {
			require.Equal(t, data, s.AppendSnapshot(nil))
		}
	})
}
