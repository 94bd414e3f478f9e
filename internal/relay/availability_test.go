package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

func TestOnlyARelayWithoutRepliesIsCutOff(t *testing.T) {
	for name, test := range map[string]struct {
		verdict    relayprotocol.Verdict
		replyDelay time.Duration
		isCutOff   bool
	}{
		"silent":   {isCutOff: true},
		"full":     {verdict: relayprotocol.Full},
		"declined": {verdict: relayprotocol.Declined},
		"late":     {replyDelay: 3 * maxReplyPeak / 2},
	} {
		p, wasCutOff := newPort(t, 1), false
		p.getVerdict = func(id record.WorkerID, _ *relayprotocol.PeerMessage) relayprotocol.Verdict {
			if id.Owner == 0 {
				return relayprotocol.Accepted
			}
			if test.replyDelay > 0 { // The port itself drops the reply to an offer that has timed out.
				p.schedule(test.replyDelay, func() {
					p.relay.HandlePeerMessage(p.now, newEndpoint(id).TLSKey, &relayprotocol.PeerMessage{Kind: relayprotocol.PeerReply, Owner: id.Owner})
				})
			}
			return test.verdict
		}
		for index := range 100 {
			p.schedule(time.Duration(index)*100*time.Millisecond, func() {
				wasCutOff = wasCutOff || p.now < p.relay.binder.reachability.cutOffUntil
				require.LessOrEqual(t, p.relay.binder.reachability.cutOffUntil, p.now+5*time.Second, name)
				p.submit(string(rune('a'+index%3)), 0)
			})
		}
		p.runUntilIdle()
		require.Equal(t, test.isCutOff, wasCutOff, name)
		require.LessOrEqual(t, p.relay.binder.reachability.cutOffUntil, p.now+unavailableDuration, "%s: a job must try the workers again", name)
	}
}

// After the denial alone, the device would take its request to the first seat that returns, before its upload.
func TestRelayThatReachesNoSeatReportsItselfUnavailable(t *testing.T) {
	p := newPort(t, 1)
	for seat := range record.Owner(record.OwnerCount) {
		p.relay.HandleDisconnect(p.now, seat)
	}
	j := p.submit("a", 0)
	p.schedule(time.Second, func() {
		p.relay.HandleDeadlines(p.relay.byDigest[j.RequestDigest].expiresAt)
		require.IsType(t, ReportUnavailable{}, p.relay.TakeEffect())
		require.IsType(t, AnswerDevice{}, p.relay.TakeEffect())
	})
	p.runUntilIdle()
}
