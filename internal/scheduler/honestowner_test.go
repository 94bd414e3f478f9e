package scheduler_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// startRelayedJob commits a job of owner 0 on replicas, together with the votes of voters.
func (c *cluster) startRelayedJob(replicas, voters []record.WorkerID) (record.Digest, []record.Record) {
	entries := c.newRelayBatch(0, replicas, nil)
	digest := c.Manifest.ID().Hash(&entries.RelayBatches[0].Submissions[0].Request)
	for _, voter := range voters {
		entries.Votes = append(entries.Votes, c.signVote(voter, digest, correctOutput)...)
	}
	records := c.apply(0, entries).Records
	require.False(c.tb, findOnly[*record.Assignment](c.tb, records).Repaired)
	return digest, records
}

// checkRecoveryFromLateness makes an owner's votes late for four jobs, and then runs ten jobs a second on the other owners for 45 s.
// The owner votes on each shadow whose job is still open after its first commit. The relay learns of any other together with the outcome,
// so that shadow gets no input. It returns an error if the owner's score has risen.
func checkRecoveryFromLateness(t *testing.T, endsInFirstCommit bool) error {
	const lateOwner = 3
	c := newCluster(t, 14, 4)
	for range 4 {
		digest, _ := c.startRelayedJob(listFirstWorkers(1, 2, lateOwner), listFirstWorkers(1, 2))
		c.advanceClock(500)
		c.vote(lateOwner, digest, correctOutput)
	}
	c.advanceClock(1000)
	initial := c.scheduler.GetStatus().Owners[0]
	require.Positive(t, initial.ScoreMilli[lateOwner])
	require.False(t, initial.Suspects[lateOwner])

	replicas := listFirstWorkers(0, 1, 2)
	for endMs := c.clockMs + 45_000; c.clockMs < endMs; c.advanceClock(80) {
		if endsInFirstCommit {
			c.startRelayedJob(replicas, replicas)
			continue
		}
		digest, records := c.startRelayedJob(replicas, nil)
		var votes payload.Payload
		for _, shadow := range filterRecords[*record.Extension](records) {
			votes.Votes = append(votes.Votes, c.signVote(shadow.Replicas[0].Worker, digest, correctOutput)...)
		}
		for _, replica := range replicas {
			votes.Votes = append(votes.Votes, c.signVote(replica, digest, correctOutput)...)
		}
		c.apply(0, votes)
	}
	if final := c.scheduler.GetStatus().Owners[0]; final.ScoreMilli[lateOwner] >= initial.ScoreMilli[lateOwner] {
		return fmt.Errorf("45 s after its last late vote, the owner's score has risen from %d to %d (suspect: %t)",
			initial.ScoreMilli[lateOwner], final.ScoreMilli[lateOwner], final.Suspects[lateOwner])
	}
	return nil
}

func TestShadowsWithoutAnInputDoNotRaiseAnOwnersScore(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkRecoveryFromLateness(t, false))
	knownbug.ExpectFailure(t, "LI1", checkRecoveryFromLateness(t, true))
}
