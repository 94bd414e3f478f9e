package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// Only three owners have a worker, so the pending run cannot make three equal votes.
func TestOneDissentingVoteIsNoAgreementIfTooFewRunsRemain(t *testing.T) {
	c := newCluster(t, 3, 4)
	digest := c.startJob()
	c.vote(1, digest, correctOutput)
	c.vote(2, digest, forgedOutput)
	require.Equal(t, record.StatusNoAgreement, findOnly[*record.Outcome](t, c.advanceClock(scheduler.DeadlineMs)).Status)
}
