package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestEachAcceptanceNonceServesOneVote(t *testing.T) {
	r := newReplicaTest(t, 2)
	r.SetNoncePrefix(1)
	offer := r.newOffer(1, 100, true)
	acceptOffer := func() record.Nonce {
		r.HandleOffer(r.now, rivalRelay.TLSKey, offer, true)
		effects := r.takeEffects()
		return effects[len(effects)-1].(SendToPeer).Message.AcceptanceNonce
	}
	nonce := acceptOffer()
	require.NotZero(t, nonce)
	require.Equal(t, nonce, r.TakeNonce(offer.RequestDigest))
	require.Equal(t, nonce, acceptOffer(), "a repeated offer")
	require.Zero(t, r.TakeNonce(offer.RequestDigest), "a second run")

	r.HandleRelease(r.now, rivalRelay.TLSKey, offer.RequestDigest)
	require.Zero(t, r.TakeNonce(offer.RequestDigest), "a released run")
	require.NotEqual(t, nonce, acceptOffer())
}
