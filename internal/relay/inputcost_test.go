package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

func TestInputCostFillsTheQueueAsTheRequestsCostDoes(t *testing.T) {
	countAccepted := func(kernel string, costMs uint32) (count int) {
		r := newReplicaTest(t, 2)
		for ; ; count++ {
			offer := r.newOffer(0, costMs, true)
			offer.Request.Kernel, offer.Request.InputBytes = kernel, 390<<10
			if r.sendOffer(offer) != relayprotocol.Accepted {
				return count
			}
		}
	}
	require.Equal(t, countAccepted("k", 400), countAccepted("sized", 10))
}

func TestSeatPolicyGetsTheInputCost(t *testing.T) {
	p := newPortWithSeatPolicy(t)
	p.relay.Submit(p.now, Submission{SignedRequest: record.SignedRequest{Request: record.Request{Kernel: "sized", CostMs: 10, InputBytes: 1 << 20}}})
	require.EqualValues(t, 1034, p.relay.TakeEffect().(SendToSeat).ProposalQuery.CostMs)
}

func TestRunThatLosesItsCreditStartsOnItsProof(t *testing.T) {
	r := newReplicaTest(t, 1)
	first, second := r.newOffer(1, 10, true), r.newOffer(1, 10, true)
	for _, offer := range []*relayprotocol.PeerMessage{first, second} {
		r.sendOffer(offer)
		r.HandleInput(r.now, offer.RequestDigest)
	}
	r.FinishExecution(r.StartExecution(first.RequestDigest), 2*time.Second)
	effects := r.takeEffects()
	require.Equal(t, []any{false, relayprotocol.PeerProofRequest}, []any{effects[0].(AcceptRun).MayStart, effects[1].(SendToPeer).Message.Kind})
	r.HandleProof(r.now, rivalRelay.TLSKey, r.newProof(second, record.WorkerID{}, startTimeMs))
	require.True(t, r.takeEffects()[0].(AcceptRun).MayStart)

	r.HandleTask(r.now, first.Request, first.RequestDigest)
	require.Zero(t, r.credit.debts[1], "the log's word also repays the excess")
}
