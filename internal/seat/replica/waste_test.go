package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// listRestrictions commits a block of author 3 every 100 ms for a minute. The scheduler defers it,
// and finds junkPerCommit junk entries in it.
func listRestrictions(t *testing.T, payloadBytes int, junkPerCommit uint64) (restrictions []time.Duration) {
	var monitor wasteMonitor
	var junkEntryCounts [record.OwnerCount]uint64
	block := &consensus.Block{Payload: make([]byte, payloadBytes)}
	block.Header.Author = 3
	for clockMs := uint64(0); clockMs < 60_000; clockMs += 100 {
		junkEntryCounts[3] += junkPerCommit
		commit := &consensus.Commit{ClockMs: clockMs, Blocks: []*consensus.Block{block}}
		monitor.addCommit(commit, []scheduler.Deferral{{Author: 3}}, &junkEntryCounts, func(author record.Owner, duration time.Duration) {
			require.Equal(t, record.Owner(3), author)
			restrictions = append(restrictions, duration)
		})
	}
	return restrictions
}

func TestOnlyJunkOrSustainedDeferralsRestrictAnAuthor(t *testing.T) {
	growing := []time.Duration{minRestriction, 2 * minRestriction}
	require.Empty(t, listRestrictions(t, 100*deferredBytesPerMs, 0))
	require.Equal(t, growing, listRestrictions(t, consensus.MaxPayloadBytes, 0))
	require.Equal(t, growing, listRestrictions(t, 1, 1))
}
