package scheduler_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/endorser"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/wal"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var acceptanceNonce = record.Nonce{7}

// startDirectJob assigns a job of owner 0 to owners 1, 2 and 3, and returns its qualifying triple with correctOutput.
func (c *cluster) startDirectJob() *record.Triple {
	result := c.apply(0, c.newRelayBatch(0, listFirstWorkers(3, 1, 2), func(batch *payload.RelayBatch) {
		batch.Submissions[0].Nonces = slices.Repeat([]record.Nonce{acceptanceNonce}, record.VoteQuorum)
	}))
	triple := &record.Triple{Committee: c.Manifest.GetCommittee(), RequestDigest: result.NewTasks[0].RequestDigest, AckHeight: result.Height, Output: correctOutput}
	for index, owner := range []record.Owner{1, 2, 3} {
		triple.Votes[index] = c.newDelegatedVote(owner, triple.RequestDigest, acceptanceNonce)
	}
	return triple
}

func (c *cluster) newDelegatedVote(owner record.Owner, digest record.Digest, nonce record.Nonce) record.DelegatedVote {
	vote := c.signAcceptedVote(owner, digest, correctOutput, nonce)
	return record.NewDelegatedVote(c.Manifest.ID(), c.SigningKeys[owner], testconsortium.DeriveWorkerKey(vote.Worker), vote.GetWorkerVote(c.Manifest.ID()))
}

func (c *cluster) signAcceptedVote(owner record.Owner, digest record.Digest, output []byte, nonce record.Nonce) payload.Vote {
	worker := record.WorkerID{Owner: owner}
	return payload.SignAcceptedVote(c.Manifest.ID(), testconsortium.DeriveWorkerKey(worker), record.Vote{RequestDigest: digest, Worker: worker, Output: output}, nonce)
}

func (c *cluster) voteWithNonce(digest record.Digest, output []byte, nonce record.Nonce, owners ...record.Owner) *scheduler.Result {
	var entries payload.Payload
	for _, owner := range owners {
		entries.Votes = append(entries.Votes, c.signAcceptedVote(owner, digest, output, nonce))
	}
	return c.apply(0, entries)
}

func (c *cluster) hedgeDirectJob(digest record.Digest) {
	require.Equal(c.tb, []record.Digest{digest}, c.apply(0, c.newRelayBatch(0, nil, func(batch *payload.RelayBatch) {
		batch.Submissions, batch.Hedges = nil, []payload.Hedge{{RequestDigest: digest, Worker: record.WorkerID{Owner: 0}}}
	})).ClosingJobs)
}

// closeJob returns the records of one commit with the closes of seats.
func (c *cluster) closeJob(digest record.Digest, triple *record.Triple, seats ...record.Owner) []record.Record {
	var blocks []scheduler.Block
	for _, seat := range seats {
		blocks = append(blocks, c.newBlock(seat, payload.Payload{Closes: []payload.Close{{RequestDigest: digest, Triple: triple}}}))
	}
	return c.applyBlocks(5, blocks...).Records
}

func runDirectJobs(t *testing.T, observe observer) {
	c := newCluster(t, 14, 4, observe)
	requireOutcome := func(records []record.Record, output []byte, owners ...record.Owner) {
		t.Helper()
		outcome := findOnly[*record.Outcome](t, records)
		require.Equal(t, output, outcome.Output)
		require.Len(t, outcome.Votes, len(owners))
		for index, vote := range outcome.Votes {
			require.Equal(t, owners[index], vote.Worker.Owner)
		}
	}

	// The qualifying triple needs no close.
	digest := c.startDirectJob().RequestDigest
	requireOutcome(c.voteWithNonce(digest, correctOutput, acceptanceNonce, 1, 2, 3).Records, correctOutput, 1, 2, 3)

	// A restarted replica has another nonce, and its kernel may give another output. Closes count only once they are asked for.
	startDispute := func() *record.Triple {
		triple := c.startDirectJob()
		require.Empty(t, c.closeJob(triple.RequestDigest, nil, 2, 3, 4, 5, 6))
		c.voteWithNonce(triple.RequestDigest, forgedOutput, acceptanceNonce, 1, 2)
		require.True(t, c.scheduler.MayEndorse(0, triple))
		result := c.voteWithNonce(triple.RequestDigest, forgedOutput, record.Nonce{8}, 3)
		require.Empty(t, filterRecords[*record.Outcome](result.Records))
		require.Equal(t, []record.Digest{triple.RequestDigest}, result.ClosingJobs)
		require.False(t, c.scheduler.MayEndorse(0, triple))
		require.Empty(t, c.closeJob(triple.RequestDigest, nil, 0, 1, 2, 3, 3))
		return triple
	}
	requireOutcome(c.closeJob(startDispute().RequestDigest, nil, 4), forgedOutput, 1, 2, 3)
	triple := startDispute()
	records := c.closeJob(triple.RequestDigest, triple, 4)
	requireOutcome(records, correctOutput, 1, 2, 3)
	require.Len(t, filterRecords[*record.CountedVote](records), 3)

	// A hedge asks for the closes at once. The first three replicas stay the voters if they come before those.
	digest = c.startDirectJob().RequestDigest
	c.hedgeDirectJob(digest)
	require.Empty(t, filterRecords[*record.Outcome](c.voteWithNonce(digest, correctOutput, acceptanceNonce, 0, 1, 2).Records))
	requireOutcome(c.voteWithNonce(digest, correctOutput, acceptanceNonce, 3).Records, correctOutput, 1, 2, 3)

	// A job is not direct if the log has replaced a replica, and a close of such a job does nothing.
	digest = c.apply(0, c.newRelayBatch(0, []record.WorkerID{{Owner: 1}, {Owner: 2}, {Owner: 3, Index: 9}}, func(batch *payload.RelayBatch) {
		batch.Submissions[0].Nonces = slices.Repeat([]record.Nonce{acceptanceNonce}, record.VoteQuorum)
	})).NewTasks[0].RequestDigest
	require.Empty(t, c.closeJob(digest, nil, 0))
	require.Empty(t, c.scheduler.ListDirectJobs(0))
	for _, replica := range c.replicas[digest] {
		c.vote(replica.Worker.Owner, digest, correctOutput)
	}

	// Valid votes with another nonce are junk as a triple, which soon spends their author's budget.
	triple = c.startDirectJob()
	require.Empty(t, c.closeJob(triple.RequestDigest, triple, 4), "before the log asks")
	c.hedgeDirectJob(triple.RequestDigest)
	other := *triple
	other.Votes[2] = c.newDelegatedVote(3, triple.RequestDigest, record.Nonce{8})
	result := c.apply(5, payload.Payload{Closes: slices.Repeat([]payload.Close{{RequestDigest: triple.RequestDigest, Triple: &other}}, 100)})
	require.Empty(t, result.Records)
	require.NotEmpty(t, result.Deferrals[0].Entries.Closes)
	requireOutcome(c.closeJob(triple.RequestDigest, triple, 4), correctOutput, 1, 2, 3)

	// A false triple is junk, and a failure waits for the closes even beyond the deadline.
	triple = c.startDirectJob()
	triple.Votes[0].Signature[0]++
	c.hedgeDirectJob(triple.RequestDigest)
	require.Empty(t, c.closeJob(triple.RequestDigest, triple, 6))
	require.EqualValues(t, 1, c.scheduler.GetStats().JunkEntries[6])
	require.Empty(t, filterRecords[*record.Outcome](c.applyBlocks(scheduler.DeadlineMs).Records))
	require.Equal(t, record.StatusInputUnavailable, findOnly[*record.Outcome](t, c.closeJob(triple.RequestDigest, nil, 0, 1, 2, 3, 4)).Status)
}

func TestDirectJobEndsWithItsTripleOrAfterFiveCloses(t *testing.T) {
	runDirectJobs(t, func(*manifest.Manifest, *scheduler.Scheduler, scheduler.Commit, *scheduler.Result) {})
}

func TestEpochEndsOnlyAfterItsDirectJobsAreClosed(t *testing.T) {
	c := newCluster(t, 14, 4)
	next, err := c.Manifest.Amend(testconsortium.Draft(c.Manifest, func(definition *manifest.Definition) { definition.Owners[1].Share = 9 }))
	require.NoError(t, err)
	digest, result := c.startDirectJob().RequestDigest, new(scheduler.Result)
	c.scheduler.PrepareEpoch(next)
	require.False(t, c.scheduler.EndEpoch(next, result))
	require.Equal(t, []record.Digest{digest}, result.ClosingJobs)
	require.False(t, c.scheduler.MayEndorse(0, c.startDirectJob()))
	c.closeJob(digest, nil, 0, 1, 2, 3, 4)
	require.True(t, c.scheduler.EndEpoch(next, new(scheduler.Result)))
}

// endorsingSeat is the Endorser of one seat of a cluster, and the relay that it answers.
type endorsingSeat struct {
	*endorser.Endorser
	store   *endorser.DiskStore
	closes  []payload.Close
	answers []*relayprotocol.Endorsements
	isBusy  bool
}

func (*endorsingSeat) GetOwner() record.Owner { return 0 }

func (s *endorsingSeat) SendEndorsements(message *relayprotocol.Endorsements) {
	s.answers = append(s.answers, message)
}

func (c *cluster) startEndorser(seat record.Owner, fs vfs.FS) *endorsingSeat {
	require.NoError(c.tb, endorser.InitStore(fs, "endorsements", wal.Identity{Consortium: c.Manifest.ID(), Owner: seat}))
	return c.restartEndorser(seat, fs)
}

func (c *cluster) restartEndorser(seat record.Owner, fs vfs.FS) *endorsingSeat {
	store, err := endorser.OpenStore(fs, "endorsements", wal.Identity{Consortium: c.Manifest.ID(), Owner: seat})
	require.NoError(c.tb, err)
	c.tb.Cleanup(func() { require.NoError(c.tb, store.Close()) })
	started := &endorsingSeat{store: store}
	started.Endorser = endorser.New(endorser.Config{
		Manifest: c.Manifest, Owner: seat, Store: store, HasReplayed: func() bool { return true }, IsBusy: func() bool { return started.isBusy },
		ReadLog:        func(read func(*scheduler.Scheduler, uint64)) { read(c.scheduler, c.height-1) },
		FindSigningKey: func(uint32) ed25519.PrivateKey { return c.SigningKeys[seat] },
		Queue:          func(closes []payload.Close) { started.closes = append(started.closes, closes...) },
	})
	require.NoError(c.tb, store.Replay(started.Restore))
	return started
}

func (s *endorsingSeat) endorse(t *testing.T, triples ...*record.Triple) {
	for _, triple := range triples {
		s.TakeQueries(s, []relayprotocol.EndorsementQuery{{Triple: triple}})
	}
	require.NoError(t, s.Flush())
}

func TestEndorsementsMakeACertificate(t *testing.T) {
	c := newCluster(t, 14, 4)
	other, request := c.startDirectJob(), c.newRequest(0)
	triple, otherNonce := c.startDirectJob(), *other
	otherNonce.Votes[0].AcceptanceNonce[0]++
	var endorsements []record.Endorsement
	for owner := range record.Owner(record.Quorum) {
		seat := c.startEndorser(owner, vfs.NewMem())
		seat.endorse(t, &otherNonce, other, triple, triple)
		require.Len(t, seat.answers[0].Leaves, 2)
		leaf := seat.answers[0].Leaves[1]
		endorsements = append(endorsements, record.Endorsement{Batch: &seat.answers[0].Batch, Index: leaf.Index, Path: leaf.Path})
	}
	require.NoError(t, certificate.NewVerifier(c.Manifest).VerifyCertificate(record.NewDirectCertificate(&request, triple, endorsements)))
}

func TestBusyEndorserIgnoresOnlyOptionalQueries(t *testing.T) {
	c := newCluster(t, 14, 4)
	seat := c.startEndorser(4, vfs.NewMem())
	seat.isBusy = true
	seat.TakeQueries(seat, []relayprotocol.EndorsementQuery{{Tag: 1, Triple: c.startDirectJob(), IsOptional: true}, {Tag: 2, Triple: c.startDirectJob()}})
	require.NoError(t, seat.Flush())
	require.Equal(t, []relayprotocol.EndorsedLeaf{{Tag: 2}}, seat.answers[0].Leaves)
}

func TestEndorserShowsItsValidTriplesAfterAPowerLoss(t *testing.T) {
	c, fs := newCluster(t, 14, 4), vfs.NewCrashableMem()
	valid, invalid, unseen := c.startDirectJob(), c.startDirectJob(), c.startDirectJob()
	invalid.Votes[2].Signature[0]++
	c.startEndorser(4, fs).endorse(t, valid, invalid)
	seat := c.restartEndorser(4, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.False(t, seat.MayDenyOutcome(valid.RequestDigest))
	require.True(t, seat.MayDenyOutcome(unseen.RequestDigest))

	require.NoError(t, seat.Sweep())
	seat.Publish(c.applyBlocks(scheduler.DeadlineMs))
	expected := []payload.Close{{RequestDigest: valid.RequestDigest, Triple: valid}, {RequestDigest: invalid.RequestDigest}, {RequestDigest: unseen.RequestDigest}}
	require.NoError(t, seat.Sweep())
	require.ElementsMatch(t, expected, seat.closes)

	// The closes are lost.
	c.applyBlocks(1000)
	require.NoError(t, seat.Sweep())
	require.ElementsMatch(t, slices.Repeat(expected, 2), seat.closes)
	seat.endorse(t, unseen)
	require.Empty(t, seat.answers)
}

func TestWipedEndorserClosesOnlyLaterJobs(t *testing.T) {
	c := newCluster(t, 14, 4)
	earlier, seat := c.startDirectJob().RequestDigest, c.startEndorser(4, vfs.NewMem())
	require.NoError(t, seat.store.SetIncomplete())
	require.False(t, seat.MayDenyOutcome(earlier))
	later := c.startDirectJob().RequestDigest
	require.True(t, seat.MayDenyOutcome(later))
	c.applyBlocks(scheduler.DeadlineMs)
	require.NoError(t, seat.Sweep())
	require.Equal(t, []payload.Close{{RequestDigest: later}}, seat.closes)
	require.True(t, seat.store.IsIncomplete())

	c.closeJob(earlier, nil, 0, 1, 2, 3, 5)
	require.NoError(t, seat.Sweep())
	require.False(t, seat.store.IsIncomplete())
}

// Seat 4 has lost its disk and caught up, and the faulty seats 5 and 6 propose no close. The simulator's liars never use that time.
func TestHedgedDirectJobEndsBesideTwoLiarsAndAWipedSeat(t *testing.T) {
	c := newCluster(t, 14, 4)
	digest, wiped := c.startDirectJob().RequestDigest, c.startEndorser(4, vfs.NewMem())
	require.NoError(t, wiped.store.SetIncomplete())
	require.False(t, wiped.MayDenyOutcome(digest))
	c.hedgeDirectJob(digest)
	c.voteWithNonce(digest, correctOutput, acceptanceNonce, 0, 1, 2)
	c.closeJob(digest, nil, 0, 1, 2, 3)
	c.applyBlocks(scheduler.DeadlineMs)
	require.NoError(t, wiped.Sweep())
	c.apply(4, payload.Payload{Closes: wiped.closes})
	knownbug.ExpectFailure(t, "DC1", checkLimit("open job count after the deadline", c.scheduler.GetOpenJobCount(), 0))

	findOnly[*record.Outcome](t, c.closeJob(digest, nil, 5))
}

// correctAckHeights serves a replay whose snapshot points have added heights.
func correctAckHeights(state *scheduler.Scheduler, commit *consensus.Commit) {
	for _, block := range commit.Blocks {
		if parsed, isVerified := block.Attachment.(*payload.Parsed); isVerified {
			entries, _ := parsed.GetPayload()
			for _, entry := range entries.Closes {
				if job, isDirect := state.FindDirectJob(0, entry.RequestDigest); isDirect && entry.Triple != nil {
					entry.Triple.AckHeight = job.AssignedHeight
				}
			}
		}
	}
}
