package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/record"
)

func runWithPenalizedOwners(p *port, penalized, silent []record.Owner) {
	for _, owner := range penalized {
		p.relay.Directory.view.Priorities[owner].Class = priority.Penalized
	}
	for _, seat := range silent {
		p.seats[seat].isSilent = true
	}
	p.submitSteadily(jobCount)
	require.Len(p.t, p.runUntilIdle(), jobCount)
}

func TestSeatsOfTwoPenalizedOwnersCarryNothing(t *testing.T) {
	forEachSeed(t, func(p *port) {
		runWithPenalizedOwners(p, []record.Owner{1, 2}, []record.Owner{0})
		require.Zero(t, p.seats[1].submissionCount+p.seats[2].submissionCount)
	})
}

func TestPenalizedSeatsCarryJobsIfOnlyLiarsWouldRemain(t *testing.T) {
	forEachSeed(t, func(p *port) { runWithPenalizedOwners(p, []record.Owner{1, 2, 3, 4}, []record.Owner{0, 5, 6}) })
}
