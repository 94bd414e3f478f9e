package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// A power loss takes three workers of every rival, and no view reports that, since it has taken the own seat too.
func TestJobsPassLostWorkersOfAllOwners(t *testing.T) {
	forEachSeed(t, func(p *port) {
		const count = 5 * jobCount
		p.replyDelay = 10 * time.Millisecond
		lostAt := p.now + time.Second
		p.getVerdict = func(id record.WorkerID, _ *relayprotocol.PeerMessage) relayprotocol.Verdict {
			if p.now >= lostAt && id.Owner != 0 && id.Index < workersPerOwner-1 {
				return 0
			}
			return relayprotocol.Accepted
		}
		p.submitSteadily(count)
		latencies := p.runUntilIdle()
		require.Len(t, latencies, count)
		require.Less(t, latencies[count*9/10], maxTimelyLatency+2*p.replyDelay)
		require.Less(t, latencies[count-1], time.Second)
	})
}
