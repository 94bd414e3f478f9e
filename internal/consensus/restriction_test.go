package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The core gets all rounds before its next Advance, as when one block releases many suspended ones.
func TestDeliverableHistoryDoesNotRestrictItsAuthors(t *testing.T) {
	const payloadBytes, roundCount = 1 << 10, 40
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0, func(config *Config) {
		config.Limits = DefaultLimits
		config.Limits.PayloadBytes, config.Limits.BacklogBytes = payloadBytes, 8*payloadBytes
	}).start().resume()
	blocks := b.addRounds(1, 1, "bcdefg")
	for round := uint64(2); round <= roundCount; round++ {
		for _, author := range parseAuthors("bcdefg") {
			blocks = append(blocks, b.addBlock(round, author, b.listReferences(round-1, "bcdefg"), make([]byte, payloadBytes)))
		}
	}
	d.Receive(Time{Monotonic: d.now}, 1, &Message{Kind: KindRangeResponse, Blocks: blocks})
	require.EqualValues(t, roundCount, d.dag.quorumRound)
	require.Zero(t, d.stats.FloodRestrictions)
}

func TestRestrictedAuthorHasTheFullRateWhileTheLogNeedsIt(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.RestrictAuthor(6, time.Minute)
	d.stream(b.addRounds(1, 1, "bc")...)
	d.advance(maxLeaderTimeout)
	d.stream(b.addBlock(1, 6, nil, make([]byte, MaxPayloadBytes)))
	require.Zero(t, d.last.PauseUntil[6])
}
