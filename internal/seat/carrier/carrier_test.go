package carrier

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// Two rivals submit their share of the port's peak at seat 0, with a replica of owner 0. That returns tokens which their
// relays did not spend on those jobs, and the relays spend them on votes for no job.
func TestRivalsCannotDelayOwnVotesWithTheTokensOfOtherJobs(t *testing.T) {
	const stepMs, jobsPerStep, slotCount = 10, 17, 4096
	consortium := testconsortium.New(func(definition *manifest.Definition) {
		for index := range definition.Owners {
			definition.Owners[index].ContractedSlots = slotCount
		}
	})
	m, id, rivals := consortium.Manifest, consortium.Manifest.ID(), []record.Owner{1, 2}
	state, pool := scheduler.New(m), mempool.New(m, 0, consortium.SigningKeys[0], func() {})
	c := New(Config{Manifest: m, ReadScheduler: func(read func(*scheduler.Scheduler)) { read(state) }, Queue: pool.QueueRelayed, IsReady: func() bool { return true }})
	follower := deviceapi.New(deviceapi.Config{Manifest: m}).OpenFollower(t.Context(), nil, nil)
	defer follower.Close()

	var entries [record.OwnerCount]payload.Payload
	var junkVotes [record.OwnerCount]payload.Vote
	for owner := range record.Owner(record.OwnerCount) {
		worker := record.WorkerID{Owner: owner}
		junkVotes[owner] = payload.SignVote(id, testconsortium.DeriveWorkerKey(worker), record.Vote{Worker: worker, Output: make([]byte, record.MaxOutputBytes)})
		key := junkVotes[owner].Key
		for _, role := range []record.Role{record.RoleWorker, record.RoleDevice} {
			enrollment := record.Enrollment{Principal: record.Principal{Owner: owner, Role: role, Name: "a"}, Key: key}
			entries[owner].Enrollments = append(entries[owner].Enrollments, payload.Enrollment{Enrollment: enrollment})
		}
		entries[owner].WorkerStatuses = []payload.WorkerStatus{{
			Worker: worker, Address: fmt.Sprint("127.0.0.1:", 7100+int(owner)), Slots: slotCount, State: payload.WorkerUp,
			Key: key, Delegation: id.Sign(consortium.SigningKeys[owner], &record.Delegation{Worker: worker, Key: key}),
		}}
	}
	for clockMs := uint64(stepMs); clockMs <= 5000; clockMs += stepMs {
		encoded, commit := pool.TakePayload(consensus.MaxPayloadBytes, false), scheduler.Commit{Height: clockMs, ClockMs: clockMs}
		commit.Blocks = []scheduler.Block{{Payload: payload.Parse(m, 0, encoded)}}
		commit.Blocks[0].Payload.MarkVerified()
		for owner := range record.Owner(record.OwnerCount) {
			commit.Blocks = append(commit.Blocks, scheduler.Block{Author: owner, Payload: payload.NewVerified(m, owner, new(entries[owner]), nil)})
		}
		result := state.Apply(commit)
		c.Publish(result)
		pool.ApplyCommit(&consensus.Commit{ClockMs: clockMs, Blocks: []*consensus.Block{{Payload: encoded}}}, result.Deferrals, state.GetBudget(0))
		require.Empty(t, result.Skips)
		require.LessOrEqual(t, state.GetOpenJobCount(), len(rivals)*jobsPerStep, "the votes of the own worker are delayed at %d ms", clockMs)

		clear(entries[:])
		for _, task := range result.NewTasks {
			vote := payload.Vote{Vote: record.Vote{RequestDigest: task.RequestDigest, Worker: task.Worker}, Key: junkVotes[task.Worker.Owner].Key}
			if task.Worker.Owner == 0 {
				pool.QueueReports([]payload.Vote{vote}, nil, nil)
			} else {
				entries[task.Worker.Owner].Votes = append(entries[task.Worker.Owner].Votes, vote)
			}
		}
		for _, rival := range rivals {
			device := record.DeviceID{Owner: rival, Name: "a"}
			head, _ := state.FindDevice(device)
			for range jobsPerStep {
				submission := payload.Submission{DeviceKey: head.Key, Proposal: placement.Proposal{Replicas: []record.WorkerID{{}, {Owner: 1}, {Owner: 2}}}}
				submission.Request = record.Request{
					JobID: record.JobID{Device: device, Sequence: head.Sequence + 1}, PreviousDigest: head.Digest, Kernel: "cold-chain", KernelVersion: 1, CostMs: 50, InputBytes: 1,
				}
				head.Sequence, head.Digest = head.Sequence+1, id.Hash(&submission.Request)
				pool.QueueSubmissions([]mempool.Submission{{Submission: submission, RequestDigest: head.Digest}})
			}
			delivery := &relayprotocol.Delivery{Votes: slices.Repeat(junkVotes[rival:rival+1], 2*jobsPerStep)}
			require.NoError(t, c.TakeDelivery(&Link{worker: junkVotes[rival].Worker}, follower, delivery))
		}
	}
	require.Greater(t, state.GetStats().IgnoredVotes, uint64(maxTokens), "the carrier has proposed the rivals' votes")
}
