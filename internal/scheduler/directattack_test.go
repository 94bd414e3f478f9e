package scheduler_test

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/internal/seat/endorser"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// proposingSeat is an endorsingSeat whose closes pass through a mempool.
type proposingSeat struct {
	*endorsingSeat
	owner record.Owner
	pool  *mempool.Mempool
}

func (c *cluster) startProposingSeat(owner record.Owner) *proposingSeat {
	return &proposingSeat{c.startEndorser(owner, vfs.NewMem()), owner, mempool.New(c.Manifest, owner, c.SigningKeys[owner], func() {})}
}

func (s *proposingSeat) queueCloses() {
	s.pool.QueueCloses(s.closes)
	s.closes = nil
}

// commitPayload commits the seat's next payload beside others, and returns its entries.
func (c *cluster) commitPayload(seat *proposingSeat, stepMs uint64, others ...scheduler.Block) (*payload.Payload, *scheduler.Result) {
	encoded := seat.pool.TakePayload(consensus.MaxPayloadBytes, false)
	parsed := payload.Parse(c.Manifest, seat.owner, encoded)
	result := c.applyBlocks(stepMs, append(others, scheduler.Block{Author: seat.owner, Payload: parsed})...)
	block := &consensus.Block{Payload: encoded}
	block.Header.Author, block.Header.Round = seat.owner, c.round
	seat.pool.ApplyCommit(&consensus.Commit{ClockMs: c.clockMs, Blocks: []*consensus.Block{block}}, result.Deferrals, c.scheduler.GetBudget(seat.owner))
	seat.Publish(result)
	seat.queueCloses()
	entries, err := parsed.GetPayload()
	require.NoError(c.tb, err)
	return entries, result
}

// newDirectBlock returns a block of owner 0 with count direct jobs of 1 ms on the workers with workerIndex of owners 0, 1 and 2.
func (c *cluster) newDirectBlock(count int, workerIndex uint16) scheduler.Block {
	request := c.newRequest(0)
	request.CostMs = 1
	replicas := []record.WorkerID{{Owner: 0, Index: workerIndex}, {Owner: 1, Index: workerIndex}, {Owner: 2, Index: workerIndex}}
	return c.newBlock(0, c.newRelayBatch(0, nil, func(batch *payload.RelayBatch) {
		batch.Submissions = nil
		for range count {
			submission := c.signRequest(0, request, replicas...)
			submission.Nonces = slices.Repeat([]record.Nonce{acceptanceNonce}, record.VoteQuorum)
			batch.Submissions = append(batch.Submissions, submission)
			request.JobID.Sequence, request.PreviousDigest = request.JobID.Sequence+1, c.Manifest.ID().Hash(&request)
		}
	}))
}

// listTriples returns the qualifying triple of each direct job that result assigns.
func (c *cluster) listTriples(result *scheduler.Result) (triples []*record.Triple) {
	id := c.Manifest.ID()
	for _, assignment := range filterRecords[*record.Assignment](result.Records) {
		triple := &record.Triple{Committee: c.Manifest.GetCommittee(), RequestDigest: id.Hash(&assignment.Request), AckHeight: result.Height, Output: correctOutput}
		if _, isDirect := c.scheduler.FindDirectJob(0, triple.RequestDigest); !isDirect {
			continue
		}
		for index, replica := range assignment.Replicas {
			vote := payload.Vote{Vote: record.Vote{RequestDigest: triple.RequestDigest, Worker: replica.Worker, Output: correctOutput}, AcceptanceNonce: acceptanceNonce}
			triple.Votes[index] = record.NewDelegatedVote(id, c.SigningKeys[replica.Worker.Owner], testconsortium.DeriveWorkerKey(replica.Worker), vote.GetWorkerVote(id))
		}
		triples = append(triples, triple)
	}
	return triples
}

// newHedgeBlock returns a block of owner 0 that makes the seats close the jobs of triples.
func (c *cluster) newHedgeBlock(triples []*record.Triple) scheduler.Block {
	return c.newBlock(0, c.newRelayBatch(0, nil, func(batch *payload.RelayBatch) {
		batch.Submissions = nil
		for _, triple := range triples {
			batch.Hedges = append(batch.Hedges, payload.Hedge{RequestDigest: triple.RequestDigest, Worker: record.WorkerID{Owner: 3, Index: triple.Votes[0].Worker.Index}})
		}
	}))
}

// A lying relay sends each valid triple to one honest seat, logs no vote, and hedges the job.
func TestRivalTriplesLeaveHalfOfASeatsVoteBudget(t *testing.T) {
	const stepMs, jobsPerStep, durationMs = 20, 60, 2000
	c := newCluster(t, 238, 16)
	victim := c.startProposingSeat(4)
	var jobCount, voteCount, closeCount int
	var maxSpentUnits int64
	var hedges []scheduler.Block
	ownVote := c.signVote(record.WorkerID{Owner: 4}, record.Digest{1}, correctOutput)
	for step := range durationMs / stepMs {
		victim.pool.QueueReports(ownVote, nil, nil)
		entries, result := c.commitPayload(victim, stepMs, append(hedges, c.newDirectBlock(jobsPerStep, uint16(step%34)))...)
		triples := c.listTriples(result)
		if victim.endorse(t, triples...); len(triples) > 0 {
			hedges = []scheduler.Block{c.newHedgeBlock(triples)}
		}
		closeCount += len(entries.Closes)
		if c.clockMs%uint64(endorser.SweepInterval.Milliseconds()) == 0 {
			require.NoError(t, victim.Sweep())
			victim.queueCloses()
		}
		jobCount, voteCount = jobCount+len(triples), voteCount+len(entries.Votes)
		maxSpentUnits = max(maxSpentUnits, c.scheduler.GetBudget(victim.owner).SpentVoteUnits)
	}
	t.Logf("%d direct jobs in %d ms; the seat proposed %d of its %d own votes", jobCount, durationMs, voteCount, durationMs/stepMs)
	require.Greater(t, closeCount, jobCount*9/10)
	require.Less(t, jobCount, durationMs+1000+4*jobsPerStep, "Apply must check at most one triple a millisecond for each owner, after a burst")
	require.LessOrEqual(t, maxSpentUnits, int64(budget.VoteCapacityUnits/2))
}

// No party lies. The log asks for the closes of many endorsed jobs, and then takes no block of the seat for 5 s.
func TestStalledLogQueuesEachTripleOnce(t *testing.T) {
	const sweepCount = 10
	c := newCluster(t, 238, 16)
	seat := c.startProposingSeat(4)
	var triples []*record.Triple
	for step := range 34 {
		triples = append(triples, c.listTriples(c.applyBlocks(1, c.newDirectBlock(60, uint16(step))))...)
	}
	seat.endorse(t, triples...)
	for hedged := range slices.Chunk(triples, payload.MaxBatchHedges) {
		c.applyBlocks(1, c.newHedgeBlock(hedged))
	}
	for range sweepCount {
		c.applyBlocks(uint64(endorser.SweepInterval.Milliseconds()))
		require.NoError(t, seat.Sweep())
		seat.queueCloses()
	}
	const ownVoteCount = 100
	seat.pool.QueueReports(slices.Repeat(c.signVote(record.WorkerID{Owner: 4}, record.Digest{1}, correctOutput), ownVoteCount), nil, nil)
	commitCount, closeCount, sizeBytes := 0, 0, 0
	for voteCount := 0; voteCount < ownVoteCount || c.scheduler.GetOpenJobCount() > 0; commitCount++ {
		entries, _ := c.commitPayload(seat, 50)
		voteCount, closeCount, sizeBytes = voteCount+len(entries.Votes), closeCount+len(entries.Closes), sizeBytes+len(entries.Append(nil))
	}
	t.Logf("%d jobs took %d commits with %d closes of %d bytes", len(triples), commitCount, closeCount, sizeBytes)
	require.Len(t, triples, closeCount)
}

func TestJobSubmittedAtASeatIsNotDirect(t *testing.T) {
	c := newCluster(t, 14, 4)
	submission := c.signRequest(6, c.newRequest(0), listFirstWorkers(1, 2, 3)...)
	submission.Nonces = slices.Repeat([]record.Nonce{acceptanceNonce}, record.VoteQuorum)
	require.NotEmpty(t, c.apply(6, payload.Payload{Submissions: []payload.Submission{submission}}).NewTasks)
	require.Empty(t, c.scheduler.ListDirectJobs(0))
}

// signWithIdentityCommitment returns a signature whose R is the identity, which RFC 8032 accepts.
func signWithIdentityCommitment(t *testing.T, key ed25519.PrivateKey, message []byte) (signature record.Signature) {
	expanded := sha512.Sum512(key.Seed())
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&127|64
	secret, err := scalar.NewFromBytesModOrder(expanded[:32])
	require.NoError(t, err)
	signature[0] = 1
	hash := sha512.Sum512(slices.Concat(signature[:32], key[32:], message))
	challenge, err := scalar.NewFromBytesModOrderWide(hash[:])
	require.NoError(t, err)
	require.NoError(t, challenge.Mul(challenge, secret).ToBytes(signature[32:]))
	return signature
}

// This shows why docs/formats.md must forbid a laxer library for version 4.
func TestLaxVerifierAcceptsTheTripleOfAFailedJob(t *testing.T) {
	c := newCluster(t, 14, 4)
	triple := c.startDirectJob()
	id, crafted := c.Manifest.ID(), &triple.Votes[0]
	message := id.AppendLayout(nil, &crafted.WorkerVote)
	crafted.Signature = signWithIdentityCommitment(t, testconsortium.DeriveWorkerKey(crafted.Worker), message)
	require.True(t, ed25519.Verify(crafted.Key[:], message, crafted.Signature[:]))

	var seats []*endorsingSeat
	for _, owner := range []record.Owner{2, 3, 4, 5, 6} {
		seat := c.startEndorser(owner, vfs.NewMem())
		seat.endorse(t, triple)
		require.Len(t, seat.answers, 1)
		seats = append(seats, seat)
	}
	result := c.applyBlocks(scheduler.DeadlineMs)
	var blocks []scheduler.Block
	for index, seat := range seats {
		seat.Publish(result)
		blocks = append(blocks, c.newBlock(record.Owner(index+2), payload.Payload{Closes: seat.closes}))
	}
	require.NotEqual(t, record.StatusCertified, findOnly[*record.Outcome](t, c.applyBlocks(5, blocks...).Records).Status)
}

// Seats 0 and 1 lie, and seat 4 has lost only its directory of triples.
func TestSeatWithoutItsTriplesDoesNotClose(t *testing.T) {
	c, fs := newCluster(t, 14, 4), vfs.NewCrashableMem()
	triple := c.startDirectJob()
	c.startEndorser(4, fs).endorse(t, triple)
	restored := fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, restored.RemoveAll("endorsements"))
	seat := c.restartEndorser(4, restored)
	seat.Publish(c.applyBlocks(scheduler.DeadlineMs))
	require.Empty(t, seat.closes)
}
