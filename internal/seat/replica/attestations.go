package replica

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/seat/finalizer"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// kindAttestation is the mesh frame kind of a payload.Attestation.
	kindAttestation = finalizer.KindCheckpoint + 1
	// minAnnouncedSignatures is the payload size from which a check costs a peer far more than a frame.
	minAnnouncedSignatures = 16
)

// NewSharedCheck returns the SharedCheck of owner's seat, and registers it with peers. Its attestations go
// into the next block, which may reach a peer after the commit. So those of large payloads are also sent at once.
func NewSharedCheck(owner record.Owner, pool *mempool.Mempool, peers transport.Peers) *payload.SharedCheck {
	check := payload.NewSharedCheck(owner, func(attestation payload.Attestation, signatureCount int) {
		pool.QueueAttestation(attestation)
		if signatureCount >= minAnnouncedSignatures {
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
