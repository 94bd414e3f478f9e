package replica

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/seat/finalizer"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// kindAttestation is the mesh frame kind of a payload.Attestation.
const kindAttestation = finalizer.KindCheckpoint + 1

// NewSharedCheck returns the SharedCheck of owner's seat, and registers it with peers. Its attestations go
// into the next block, and the urgent ones are also sent at once.
func NewSharedCheck(owner record.Owner, pool *mempool.Mempool, peers transport.Peers) *payload.SharedCheck {
	check := payload.NewSharedCheck(owner, func(attestation payload.Attestation, isUrgent bool) {
		pool.QueueAttestation(attestation)
		if isUrgent {
			transport.Broadcast(peers, kindAttestation, codec.Append(nil, &attestation))
		}
	})
	peers.Handle(kindAttestation, func(peer record.Owner, body []byte) error {
		var attestation payload.Attestation
		err := codec.Decode(body, &attestation)
		if err == nil {
			check.AddAttestation(peer, attestation)
		}
		return err
	})
	return check
}
