package dispatch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

func TestLostVoteIsRepeatedOnRequest(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 3)
		s := c.seats[2]
		s.update(func(s *seat) { s.frozen = true })
		requestDigest := c.submitJob(1000)
		workertest.WaitUntil(t, "seat has the vote", func() bool { return s.getDispatcher().GetStats().Votes == 1 })
		s.update(func(s *seat) { s.entries, s.votes, s.frozen = payload.Payload{}, nil, false })
		s.getDispatcher().RequestReports()
		c.requireCertified(requestDigest)
		require.EqualValues(t, 2, s.getDispatcher().GetStats().Votes)
		require.EqualValues(t, 1, c.workers[2].GetStats().RunsStarted)
	})
}
