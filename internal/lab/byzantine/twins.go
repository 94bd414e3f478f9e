package byzantine

import (
	"github.com/kaldmark-port/tallyport/internal/checkpoint"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/seat/finalizer"
	"github.com/kaldmark-port/tallyport/record"
)

// At one height in doubleCheckpointInterval, a peer gets the true checkpoint after the forged one.
const doubleCheckpointInterval = 8

// getsTwin reports whether the honest peer gets the second version of the block or checkpoint with
// number. Both colluders split the seats in the same way.
func (p *faultyPeers) getsTwin(peer record.Owner, number uint64) bool {
	fault := p.equivocate.findFault(event{key: number, affectedOwners: []record.Owner{peer}})
	return fault != nil && (fault.VictimOwner != nil || p.isFavored(peer, number))
}

// signTwinBlock returns a valid block that conflicts with block. In turn, it also withdraws the
// support for a leader, or has another payload.
func (p *faultyPeers) signTwinBlock(block *consensus.Block) *consensus.Block {
	header, payload := block.Header, block.Payload
	header.WallTimeMs ^= 1
	switch header.Round % 3 {
	case 0:
		for _, parent := range header.Parents {
			if parent.Author != header.Author && consensus.GetFirstLeader(parent.Round) == parent.Author {
				removeParent(&header, parent.Author)
			}
		}
	case 1:
		payload = nil
	}
	return consensus.NewBlock(p.seat.Manifest, p.seat.SigningKey, header, payload)
}

// forgeCheckpoints returns body, with the own signatures moved to other checkpoints if the peer gets
// twins. The colluders sign the same false checkpoint.
func (p *faultyPeers) forgeCheckpoints(to record.Owner, body []byte) []byte {
	var message checkpoint.Message
	if err := codec.Decode(body, &message); err != nil {
		panic("byzantine: the own checkpoint message is invalid: " + err.Error())
	}
	forged, sendsBoth := false, false
	for index := range message.Signed {
		signed := &message.Signed[index]
		if !p.getsTwin(to, signed.Checkpoint.Height) {
			continue
		}
		signed.Checkpoint.RecordsRoot[0] ^= 1
		signed.Signatures = []record.SeatSignature{{Seat: p.seat.Owner, Signature: p.seat.Manifest.ID().Sign(p.seat.SigningKey, &signed.Checkpoint)}}
		forged, sendsBoth = true, signed.Checkpoint.Height%doubleCheckpointInterval == 0
		p.equivocate.countVariant("checkpoint")
	}
	if !forged {
		return body
	}
	forgedBody := codec.Append(nil, &message)
	if !sendsBoth {
		return forgedBody
	}
	p.Peers.Send(to, finalizer.KindCheckpoint, forgedBody)
	return body
}
