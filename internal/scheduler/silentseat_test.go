package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestSeatThatFallsSilentAgainStartsNoDeniedHedge(t *testing.T) {
	const jobCount = 150
	c := newCluster(t, 14, 256)
	var digests []record.Digest
	for range jobCount {
		request := c.newRequest(0)
		request.CostMs = 2000
		digests = append(digests, c.submit(c.signRequest(0, request, listFirstWorkers(0, 1, 2)...)).NewTasks[0].RequestDigest)
	}
	countSilentSeatRuns := func(records []record.Record) (runCount int) {
		for _, extension := range filterRecords[*record.Extension](records) {
			if extension.Reason == record.ReasonSeatSilent {
				runCount += len(extension.Replicas)
			}
		}
		return runCount
	}
	c.silent[2] = true
	require.Equal(t, jobCount, countSilentSeatRuns(c.advanceClock(1500)))
	for _, digest := range digests {
		c.vote(0, digest, correctOutput)
	}
	c.advanceClock(1000) // Owner 1's runs become overdue.
	c.silent[2] = false
	c.advanceClock(50)
	c.silent[2] = true
	require.Zero(t, countSilentSeatRuns(c.advanceClock(300)))
}
