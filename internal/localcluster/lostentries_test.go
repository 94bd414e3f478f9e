package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// One job is open from log time 0, and the last stored entry has log time 10 s.
func TestBlocksThatMayHaveCausedALostRecordAreFound(t *testing.T) {
	const lastClockMs = 10_000
	consortium := testconsortium.New(func(definition *manifest.Definition) {
		kernel := definition.Kernels[0]
		kernel.Name, kernel.Digest, kernel.MemoryMiB, kernel.Vectors = "model", record.Digest{1}, 64, []record.Digest{{2}}
		definition.Kernels = append(definition.Kernels, kernel)
	})
	m := consortium.Manifest
	for name, test := range map[string]struct {
		snapshotVoteCount, oldVoteCount, recentVoteCount int
		hasUserKernel, hasAmendment, isAtDeadline        bool
		expectedLoss                                     bool
	}{
		"two votes":                       {oldVoteCount: 1, recentVoteCount: 1},
		"third vote after two old ones":   {oldVoteCount: 2, recentVoteCount: 1, expectedLoss: true},
		"third vote after the snapshot's": {snapshotVoteCount: 2, recentVoteCount: 1, expectedLoss: true},
		"user's kernel":                   {hasUserKernel: true, expectedLoss: true},
		"amendment":                       {hasAmendment: true, expectedLoss: true},
		"deadline without a worker":       {isAtDeadline: true, expectedLoss: true},
	} {
		t.Run(name, func(t *testing.T) {
			request := record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "gate"}, Sequence: 1}, Kernel: m.Kernels[0].Name, KernelVersion: m.Kernels[0].Version}
			if test.hasUserKernel {
				request.Kernel = "model"
			}
			state := scheduler.New(m)
			require.NoError(t, state.AdoptEntries([]*record.LedgerEntry{{Records: []record.Record{
				&record.Enrollment{Principal: record.Principal{Role: record.RoleDevice, Name: "gate"}, Key: m.Owners[0].RootKey},
				&record.Assignment{Request: request, Replicas: make([]record.Endpoint, 1)},
			}}}))
			snapshotJobs, blocks := state.ListOpenJobs(), []*consensus.Block{new(consensus.Block)}
			if blocks[0].Header.ClockMs = lastClockMs; test.isAtDeadline {
				blocks[0].Header.ClockMs = scheduler.DeadlineMs
			} else if test.hasAmendment {
				blocks[0].Payload = payload.EncodeAmendment(testconsortium.Draft(m))
			}
			for index := range test.snapshotVoteCount {
				snapshotJobs[0].Voted[index] = true
			}
			for index := range test.oldVoteCount + test.recentVoteCount {
				owner := record.Owner(test.snapshotVoteCount + index)
				votes := []payload.Vote{{Vote: record.Vote{RequestDigest: m.ID().Hash(&request), Worker: record.WorkerID{Owner: owner}}}}
				block := &consensus.Block{Payload: codec.Append(nil, &payload.Payload{Votes: votes})}
				if index >= test.oldVoteCount {
					block.Header.ClockMs = lastClockMs
				}
				blocks = append(blocks, block)
			}

			check, hasLoss := newLostEntryCheck(state, 0, lastClockMs, snapshotJobs), false
			for _, block := range blocks {
				hasLoss = check.addBlock(block) != nil || hasLoss
			}
			require.Equal(t, test.expectedLoss, hasLoss)
		})
	}
}
