package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

func TestTailIsIdleUnlessAnActiveCommitCanBeConfirmed(t *testing.T) {
	const highestRound = 10
	m := testconsortium.New().Manifest
	position := Position{Leader: record.BlockReference{Round: 2}, delivered: []seatSet{allSeats, newSeatSet(1)}}
	for name, test := range map[string]struct {
		// Seat 0 has content in contentRound, and no block in missingRound.
		contentRound, missingRound uint64
		// The clocks of the first laterCount seats reach the next snapshot point in laterRound.
		laterRound uint64
		laterCount record.Owner
		idle       bool
		// activeCount is the expected result of CountActiveCommits.
		activeCount uint64
	}{
		"heartbeats":                 {idle: true},
		"delivered content":          {contentRound: 1, idle: true},
		"undelivered content":        {contentRound: 2, activeCount: 6},
		"confirmed content":          {contentRound: highestRound - 2, activeCount: 1},
		"unconfirmed content":        {contentRound: highestRound - 1, idle: true},
		"confirmed only by others":   {contentRound: highestRound - 2, missingRound: highestRound, idle: true, activeCount: 1},
		"three fast clocks":          {laterRound: 1, laterCount: 3, idle: true},
		"confirmed snapshot point":   {laterRound: highestRound - 3, laterCount: 4, activeCount: 1},
		"unconfirmed snapshot point": {laterRound: highestRound - 2, laterCount: 7, idle: true},
		"missing parent":             {missingRound: 3, activeCount: 5},
	} {
		tail := NewTail(m, 0, position)
		var parents []record.BlockReference
		for round := uint64(1); round <= highestRound; round++ {
			header := record.BlockHeader{Round: round, Parents: parents}
			parents = nil
			for author := range record.Owner(record.OwnerCount) {
				block := &Block{Reference: record.BlockReference{Round: round, Author: author}}
				if block.Header = header; round >= test.laterRound && author < test.laterCount {
					block.Header.ClockMs = uint64(m.SnapshotIntervalMs)
				}
				if parents = append(parents, block.Reference); author != 0 || round != test.missingRound {
					tail.AddBlock(block, author == 0 && round == test.contentRound)
				}
			}
		}
		require.Equal(t, test.idle, tail.IsIdle(), name)
		require.Equal(t, test.activeCount, tail.CountActiveCommits(position.Leader.Round), name)
	}
}
