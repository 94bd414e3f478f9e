package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// Owners 5 and 6 enroll the key of an honest worker, which then gets the messages for all three.
func TestCopiesOfAKeyEndNoRunOfItsHolder(t *testing.T) {
	for _, holder := range []record.WorkerID{{Owner: 4}, {}} {
		for seed := range uint64(20) {
			p := newPort(t, seed)
			key := newEndpoint(holder).TLSKey
			for owner := range record.Owner(record.OwnerCount) {
				p.relay.Directory.view.Owners[owner].Workers = p.relay.Directory.view.Owners[owner].Workers[:1]
				if owner > 4 {
					p.relay.Directory.fleet[owner][0].TLSKey = key
				}
			}
			p.inputBytes = 1 << 20
			p.submitSteadily(20)
			require.Len(t, p.runUntilIdle(), 20)
			for _, j := range p.jobs {
				for _, id := range j.loggedWorkers {
					require.True(t, j.voters[id.Owner], "worker %v is logged without a vote", id)
				}
			}
		}
	}
}

func TestOfferForACopyOfTheKeyGetsNoReply(t *testing.T) {
	r := newReplicaTest(t, 1)
	offer := r.newOffer(1, 1, true)
	offer.Replicas = []record.WorkerID{{Owner: 5}}
	require.Zero(t, r.sendOffer(offer))
	offer.Replicas = []record.WorkerID{{Index: 1}}
	require.Equal(t, relayprotocol.Declined, r.sendOffer(offer))
}
