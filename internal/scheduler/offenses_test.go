package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func (c *cluster) newConflictingBlocks(accused record.Owner, round uint64) record.Evidence {
	evidence := record.Evidence{Kind: record.EvidenceConflictingBlocks, Accused: accused}
	for clockMs := range uint64(2) {
		header := record.BlockHeader{Author: accused, Round: round, ClockMs: clockMs}
		evidence.Blocks = append(evidence.Blocks, record.SignedBlockHeader{Header: header, Signature: c.Manifest.ID().Sign(c.SigningKeys[accused], &header)})
	}
	return evidence
}

func (c *cluster) newConflictingCheckpoints(accused record.Owner, height uint64) record.Evidence {
	evidence := record.Evidence{Kind: record.EvidenceConflictingCheckpoints, Accused: accused}
	for clockMs := range uint64(2) {
		signed := c.SignCheckpoint(record.Checkpoint{Height: height, ClockMs: clockMs})
		signed.Signatures = []record.SeatSignature{{Seat: accused, Signature: c.Manifest.ID().Sign(c.SigningKeys[accused], &signed.Checkpoint)}}
		evidence.Checkpoints = append(evidence.Checkpoints, signed)
	}
	return evidence
}

// newForgedVote accuses owner 1, with an outcome that names the votes of witnesses.
func (c *cluster) newForgedVote(digest record.Digest, witnesses ...record.Owner) record.Evidence {
	outcome := &record.Outcome{JobID: c.newRequest(0).JobID, RequestDigest: digest, Status: record.StatusCertified, Output: correctOutput, Committee: c.Manifest.GetCommittee()}
	for _, worker := range listFirstWorkers(witnesses...) {
		outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: worker})
	}
	return *c.NewForgery(c.NewCountedVote(record.Vote{RequestDigest: digest, Worker: record.WorkerID{Owner: 1}, Output: forgedOutput}), outcome)
}

// proposeEvidence waits for the rate limit, and reports whether the log then records evidence.
func (c *cluster) proposeEvidence(evidence record.Evidence) bool {
	for !c.scheduler.NeedsEvidence(evidence.Accused, evidence.Kind) {
		c.applyBlocks(500)
	}
	return len(filterRecords[*record.Evidence](c.apply(3, payload.Payload{Evidence: []record.Evidence{evidence}}).Records)) > 0
}

// runRepeatedEvidence is a rule workload, so TestRestoreAtEveryCommit runs its checks.
func runRepeatedEvidence(t *testing.T, observe observer) {
	c := newCluster(t, 14, 4, observe)
	digest := c.startJob()
	c.vote(1, digest, forgedOutput)
	added := findOnly[*record.Extension](t, c.vote(0, digest, correctOutput).Records).Replicas[0].Worker.Owner
	c.vote(2, digest, correctOutput)
	require.Len(t, c.vote(added, digest, correctOutput).Contradictions, 1)
	require.True(t, c.proposeEvidence(c.newForgedVote(digest, 0, 2, added)))
	require.False(t, c.proposeEvidence(c.newForgedVote(digest, 0, 2, added)), "the same proof")
	require.False(t, c.proposeEvidence(c.newForgedVote(digest, 4, 5, 6)), "another proof of the same offense")
	for _, newEvidence := range []func(record.Owner, uint64) record.Evidence{c.newConflictingBlocks, c.newConflictingCheckpoints} {
		require.True(t, c.proposeEvidence(newEvidence(1, 5)))
		require.False(t, c.proposeEvidence(newEvidence(1, 1<<40)))
		require.True(t, c.proposeEvidence(newEvidence(1, 6)))
		require.False(t, c.proposeEvidence(newEvidence(1, 5)))
		require.False(t, c.proposeEvidence(newEvidence(1, 6)))
	}
	require.EqualValues(t, 5, c.scheduler.GetStatus().Owners[1].EvidenceCount)
	require.Zero(t, c.scheduler.GetStats().JunkEntries, "an honest seat may be late")
}

func TestVotesForAUserKernelAreNeverRecordedAsEvidence(t *testing.T) {
	c := newEditedCluster(t, 14, 8, 7, func(definition *manifest.Definition) { definition.Kernels = append(definition.Kernels, userKernel) })
	c.offerUserKernel(payload.WorkerUp, 0, 1, 2, 3)
	var evidence record.Evidence
	require.Equal(t, record.StatusCertified, c.finishUserJob(func(worker record.WorkerID, digest record.Digest) *scheduler.Result {
		if worker.Owner != 1 {
			return c.vote(worker.Owner, digest, correctOutput)
		}
		evidence = c.newForgedVote(digest, 0, 2, 3)
		return c.vote(1, digest, forgedOutput)
	}))
	require.False(t, c.proposeEvidence(evidence))
}

func TestForgeryIsRecordedOnceTheLogHasReportedItsContradiction(t *testing.T) {
	c := newCluster(t, 14, 4)
	digest := c.startJob()
	evidence := c.newForgedVote(digest, 0, 2, 3)
	require.False(t, c.proposeEvidence(evidence), "the log has reported no contradiction")
	c.vote(1, digest, forgedOutput)
	added := findOnly[*record.Extension](t, c.vote(0, digest, correctOutput).Records).Replicas[0].Worker.Owner
	c.vote(2, digest, correctOutput)
	require.Len(t, c.vote(added, digest, correctOutput).Contradictions, 1)

	matchingVote := c.NewCountedVote(record.Vote{RequestDigest: digest, Worker: record.WorkerID{Owner: 1}, Output: correctOutput})
	require.False(t, c.proposeEvidence(*c.NewForgery(matchingVote, evidence.Forgery.Outcome.Record)), "equal outputs")
	seatVotes := c.NewVoteBatch(1, record.Vote{RequestDigest: digest, Worker: matchingVote.Worker}, record.Vote{RequestDigest: digest, Worker: matchingVote.Worker, Output: forgedOutput})
	conflicting := []record.SignedVote{seatVotes.ProveVote(c.Manifest.ID(), 0), seatVotes.ProveVote(c.Manifest.ID(), 1)}
	require.False(t, c.proposeEvidence(record.Evidence{Kind: record.EvidenceConflictingVotes, Accused: 1, Votes: conflicting}), "votes that a seat has signed")
	require.True(t, c.proposeEvidence(evidence))
	require.False(t, c.proposeEvidence(evidence), "the same proof")
	require.EqualValues(t, 1, c.scheduler.GetStatus().Owners[1].EvidenceCount)
}

func TestAccusableJobsAreListedUntilTheirEvidenceIsRecorded(t *testing.T) {
	c := newCluster(t, 14, 4)
	requireAccusable := func(expectedDigests []record.Digest, expectedIDs []record.JobID) {
		t.Helper()
		digests, ids := c.scheduler.ListAccusableJobs()
		require.Equal(t, expectedDigests, digests)
		require.Equal(t, expectedIDs, ids)
	}
	digest := c.startJob()
	c.vote(1, digest, forgedOutput)
	added := findOnly[*record.Extension](t, c.vote(0, digest, correctOutput).Records).Replicas[0].Worker.Owner
	c.vote(2, digest, correctOutput)
	requireAccusable(nil, nil)
	c.vote(added, digest, correctOutput)
	requireAccusable([]record.Digest{digest}, nil)
	require.True(t, c.proposeEvidence(c.newForgedVote(digest, 0, 2, added)))
	requireAccusable(nil, nil)

	// A late run outlives its job.
	c = newCluster(t, 14, 4)
	id := c.newRequest(0).JobID
	digest = c.certifyWithoutOwner1()
	requireAccusable(nil, []record.JobID{id})
	c.vote(1, digest, correctOutput)
	requireAccusable(nil, nil)
}
