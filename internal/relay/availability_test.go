package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

func TestOnlyARelayWithoutRepliesIsCutOff(t *testing.T) {
	for verdict, isCutOff := range map[relayprotocol.Verdict]bool{0: true, relayprotocol.Full: false, relayprotocol.Declined: false} {
		p, wasCutOff := newPort(t, 1), false
		p.getVerdict = func(id record.WorkerID, _ *relayprotocol.PeerMessage) relayprotocol.Verdict {
			if id.Owner == 0 {
				return relayprotocol.Accepted
			}
			return verdict
		}
		for index := range 100 {
			p.schedule(time.Duration(index)*100*time.Millisecond, func() {
				wasCutOff = wasCutOff || p.relay.isCutOffFromWorkers(p.now)
				p.submit(string(rune('a'+index%3)), 0)
			})
		}
		p.runUntilIdle()
		require.Equal(t, isCutOff, wasCutOff, "verdict %d", verdict)
		require.False(t, p.relay.isCutOffFromWorkers(p.now+unavailableDuration), "a job must try the workers again")
	}
}
