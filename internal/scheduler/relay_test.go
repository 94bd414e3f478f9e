package scheduler_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

var testRelay = record.WorkerID{Owner: 0, Index: 1}

// newRelayBatch returns the next request of owner 0 from testRelay, after edit and signed for carrier.
func (c *cluster) newRelayBatch(carrier record.Owner, replicas []record.WorkerID, edit func(*payload.RelayBatch)) payload.Payload {
	batch := payload.RelayBatch{
		Relay: testRelay, Key: getWorkerKey(testRelay), ExpiryMs: c.clockMs + 100,
		Submissions: []payload.Submission{c.signRequest(testRelay.Owner, c.newRequest(testRelay.Owner), replicas...)},
	}
	if edit != nil {
		edit(&batch)
	}
	batch.SignFor(c.Manifest.ID(), testconsortium.DeriveWorkerKey(testRelay), carrier)
	return payload.Payload{RelayBatches: []payload.RelayBatch{batch}}
}

func runRelayBatches(t *testing.T, observe observer) {
	const carrier = 4
	c, replicas := newCluster(t, 14, 4, observe), listFirstWorkers(1, 2, 3)

	// The votes of a short job may precede its batch within a commit.
	entries, votes := c.newRelayBatch(carrier, replicas, nil), payload.Payload{}
	for _, replica := range replicas {
		votes.Votes = append(votes.Votes, c.signVote(replica, c.Manifest.ID().Hash(&entries.RelayBatches[0].Submissions[0].Request), correctOutput)...)
	}
	result := c.applyBlocks(5, c.newBlock(2, votes), c.newBlock(carrier, entries))
	assignment := findOnly[*record.Assignment](t, result.Records)
	require.Equal(t, replicas, listWorkers(assignment.Replicas))
	require.Equal(t, []any{testRelay, record.Owner(carrier), false}, []any{assignment.Relay.Worker, assignment.EntrySeat, assignment.Repaired})
	require.Equal(t, record.StatusCertified, findOnly[*record.Outcome](t, result.Records).Status)
	require.EqualValues(t, 3, result.CarriedEntries[2][0])
	require.Zero(t, c.scheduler.GetOpenJobCount())

	// The log keeps the last word on distinct owners.
	assignment = findOnly[*record.Assignment](t, c.apply(0, c.newRelayBatch(0, []record.WorkerID{{Owner: 1}, {Owner: 1, Index: 1}, {Owner: 2, Index: 9}}, nil)).Records)
	require.True(t, assignment.Repaired)
	require.Equal(t, record.WorkerID{Owner: 1}, assignment.Replicas[0].Worker)
	require.False(t, slices.ContainsFunc(assignment.Replicas[1:], func(replica record.Endpoint) bool { return replica.Worker.Owner == 1 }))

	// No relay can make its carrier propose junk.
	requireSkip := func(expected scheduler.SkipReason, entries payload.Payload) {
		t.Helper()
		result := c.apply(carrier, entries)
		require.Len(t, result.Skips, 1)
		require.Equal(t, expected, result.Skips[0].Reason)
		require.Zero(t, c.scheduler.GetStats().JunkEntries[carrier])
	}
	requireSkip(scheduler.SkipDuplicate, entries)
	requireSkip(scheduler.SkipStaleBatch, c.newRelayBatch(carrier, replicas, func(batch *payload.RelayBatch) { batch.ExpiryMs = c.clockMs }))
	requireSkip(scheduler.SkipStaleBatch, c.newRelayBatch(carrier, replicas, func(batch *payload.RelayBatch) { batch.Relay.Index = 0 }))
	requireSkip(scheduler.SkipUnauthorized, c.newRelayBatch(carrier, replicas, func(batch *payload.RelayBatch) {
		batch.Submissions[0] = c.signRequest(0, c.newDeviceRequest(record.DeviceID{Name: "unknown"}), replicas...)
	}))
	entries = c.newRelayBatch(carrier, replicas, nil)
	c.apply(0, payload.Payload{Enrollments: []payload.Enrollment{c.newKeyChange(0, record.RoleWorker, "w1", record.PublicKey{})}})
	requireSkip(scheduler.SkipStaleBatch, entries)
}

func TestCarrierCannotAlterOrRedirectABatch(t *testing.T) {
	const carrier = 4
	for name, alter := range map[string]func(*payload.Payload) (author record.Owner){
		"another carrier": func(*payload.Payload) record.Owner { return carrier + 1 },
		"replica": func(entries *payload.Payload) record.Owner {
			entries.RelayBatches[0].Submissions[0].Proposal.Replicas[0].Owner = carrier
			return carrier
		},
		"expiry": func(entries *payload.Payload) record.Owner {
			entries.RelayBatches[0].ExpiryMs++
			return carrier
		},
		"request without its batch": func(entries *payload.Payload) record.Owner {
			*entries = payload.Payload{Submissions: entries.RelayBatches[0].Submissions}
			return carrier
		},
	} {
		c := newCluster(t, 14, 4)
		entries := c.newRelayBatch(carrier, listFirstWorkers(1, 2, 3), nil)
		author := alter(&entries)
		require.Empty(t, c.apply(author, entries).Records, name)
		require.EqualValues(t, 1, c.scheduler.GetStats().JunkEntries[author], name)
	}
}

// runRelayWithoutSeats has one replica's seat silent before the assignment, and another's fall silent after it.
func runRelayWithoutSeats(t *testing.T, observe observer) {
	const carrier = 4
	c, replicas := newCluster(t, 14, 4, observe), []record.WorkerID{testRelay, {Owner: 1}, {Owner: 2}}
	c.silent[0] = true
	c.advanceClock(200)
	result := c.apply(carrier, c.newRelayBatch(carrier, replicas, func(batch *payload.RelayBatch) {
		request := c.newRequest(0)
		request.CostMs = 1000
		batch.Submissions[0] = c.signRequest(0, request, replicas...)
	}))
	require.Equal(t, replicas, listWorkers(findOnly[*record.Assignment](t, result.Records).Replicas))
	c.silent[1] = true
	require.Empty(t, c.advanceClock(500))
	require.True(t, c.scheduler.GetStatus().Owners[1].SeatSilent)
	var votes payload.Payload
	for _, replica := range replicas {
		votes.Votes = append(votes.Votes, c.signVote(replica, result.NewTasks[0].RequestDigest, correctOutput)...)
	}
	require.Equal(t, record.StatusCertified, findOnly[*record.Outcome](t, c.apply(carrier, votes).Records).Status)
}

func runRelayHedges(t *testing.T, observe observer) {
	const carrier = 4
	c, replicas := newCluster(t, 14, 4, observe), listFirstWorkers(1, 2, 3)
	startJob := func() record.Digest {
		digest := c.apply(carrier, c.newRelayBatch(carrier, replicas, nil)).NewTasks[0].RequestDigest
		c.apply(carrier, payload.Payload{Votes: slices.Concat(c.signVote(replicas[0], digest, correctOutput), c.signVote(replicas[1], digest, correctOutput))})
		return digest
	}
	newHedges := func(digest record.Digest, edit func(*payload.RelayBatch), workers ...record.WorkerID) payload.Payload {
		return c.newRelayBatch(carrier, nil, func(batch *payload.RelayBatch) {
			batch.Submissions = nil
			for _, id := range workers {
				batch.Hedges = append(batch.Hedges, payload.Hedge{RequestDigest: digest, Worker: id})
			}
			if edit != nil {
				edit(batch)
			}
		})
	}

	// The log leaves a late run to the relay, whose hedge counts together with its vote.
	digest, added := startJob(), record.WorkerID{Owner: 5, Index: 1}
	require.Empty(t, c.advanceClock(250))
	entries := newHedges(digest, nil, added)
	entries.Votes = c.signVote(added, digest, correctOutput)
	result := c.apply(carrier, entries)
	extension := findOnly[*record.Extension](t, result.Records)
	require.Equal(t, []any{record.ReasonOverdue, []record.WorkerID{added}}, []any{extension.Reason, listWorkers(extension.Replicas)})
	require.Equal(t, record.StatusCertified, findOnly[*record.Outcome](t, result.Records).Status)
	require.EqualValues(t, 2, result.CarriedEntries[carrier][0])
	require.Empty(t, c.apply(carrier, newHedges(digest, nil, record.WorkerID{Owner: 6})).Records, "the job has ended")

	// It takes no stale hedge, none of another owner's relay or for an owner with a run, and two at most.
	digest = startJob()
	rival := payload.RelayBatch{Relay: replicas[0], Key: getWorkerKey(replicas[0]), ExpiryMs: c.clockMs + 100, Hedges: []payload.Hedge{{RequestDigest: digest, Worker: added}}}
	require.Empty(t, c.apply(rival.Relay.Owner, payload.Payload{RelayBatches: []payload.RelayBatch{rival}}).Records)
	require.Empty(t, c.apply(carrier, newHedges(digest, func(batch *payload.RelayBatch) { batch.ExpiryMs = c.clockMs }, added)).Records)
	require.Empty(t, c.apply(carrier, newHedges(digest, nil, record.WorkerID{Owner: 3, Index: 1}, record.WorkerID{Owner: 5, Index: 9})).Records)
	require.Len(t, c.apply(carrier, newHedges(digest, nil, listFirstWorkers(4, 5, 6)...)).Records, payload.MaxHedgesPerJob)
	require.Zero(t, c.scheduler.GetStats().JunkEntries[carrier])
	c.apply(carrier, payload.Payload{Votes: c.signVote(replicas[2], digest, correctOutput)})

	// Without the relay, the log hedges a run 2 s later.
	digest = startJob()
	isHedge := func(item record.Record) bool {
		extension, isExtension := item.(*record.Extension)
		return isExtension && extension.RequestDigest == digest && extension.Reason == record.ReasonOverdue
	}
	require.True(t, slices.ContainsFunc(c.advanceClock(2200), isHedge))
}

// runRelayBorrowed exceeds the share of owner 0, and then leaves one run without a vote.
func runRelayBorrowed(t *testing.T, observe observer) {
	const carrier = 4
	c, replicas := newCluster(t, 14, 4, observe), listFirstWorkers(1, 2, 3)
	for isBorrowed := false; !isBorrowed; {
		task := c.apply(carrier, c.newRelayBatch(carrier, replicas, nil)).NewTasks[0]
		votes := slices.Concat(c.signVote(replicas[0], task.RequestDigest, correctOutput), c.signVote(replicas[1], task.RequestDigest, correctOutput))
		if isBorrowed = task.Class == priority.Borrowed; !isBorrowed {
			require.Equal(t, priority.Guaranteed, task.Class)
			votes = append(votes, c.signVote(replicas[2], task.RequestDigest, correctOutput)...)
		}
		c.apply(carrier, payload.Payload{Votes: votes})
	}
	require.Empty(t, c.advanceClock(2900), "a worker may have suspended the run")
	require.Equal(t, record.ReasonOverdue, findOnly[*record.Extension](t, c.advanceClock(400)).Reason)
}
