package relayprotocol

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// PeerKind selects the fields of a PeerMessage.
type PeerKind uint8

// The first three kinds go from the relay to a replica, the next three back, and the last two between relays of one owner.
const (
	// PeerOffer asks for a run. Repeated, it only replaces Replicas, until the input is forwarded.
	PeerOffer PeerKind = iota + 1
	// PeerRelease withdraws an offer.
	PeerRelease
	// PeerProof answers PeerProofRequest.
	PeerProof
	// PeerReply answers PeerOffer.
	PeerReply
	PeerVote
	// PeerProofRequest comes from a replica whose own seat has not confirmed the run.
	PeerProofRequest
	// PeerDelayRequest asks how slow a relay is, and PeerDelay answers. Neither has a request digest.
	PeerDelayRequest
	PeerDelay
)

// Verdict is a worker's answer to an offer.
type Verdict uint8

// The verdicts.
const (
	Accepted Verdict = iota + 1
	// Busy means that the run would have to wait for a slot.
	Busy
	// Declined covers every other cause, such as a lack of credit or of the kernel.
	Declined
)

// PeerMessage goes directly between a relay and a replica, never through a forwarder.
type PeerMessage struct {
	Kind          PeerKind
	RequestDigest record.Digest
	// Request, Replicas and MayQueue belong to PeerOffer.
	Request  *record.Request
	Replicas []record.WorkerID
	MayQueue bool
	// Ack belongs to PeerProof.
	Ack *record.Ack
	// Verdict and RunCount, which includes the runs that wait, belong to PeerReply.
	Verdict  Verdict
	RunCount uint32
	// Vote belongs to PeerVote.
	Vote *payload.Vote
	// DelayMicroseconds belongs to PeerDelay.
	DelayMicroseconds uint32
}

// Code lists the fields.
func (m *PeerMessage) Code(c *codec.Codec) {
	codec.Enum(c, "message kind", &m.Kind, PeerOffer, PeerDelay)
	m.RequestDigest.Code(c)
	switch m.Kind {
	case PeerOffer:
		codec.Pointer(c, "request", &m.Request, (*record.Request).Code)
		codec.List(c, "replicas", &m.Replicas, record.VoteQuorum, (*record.WorkerID).Code)
		c.Bool(&m.MayQueue)
	case PeerProof:
		codec.Pointer(c, "ack", &m.Ack, func(ack *record.Ack, c *codec.Codec) {
			codec.Pointer(c, "assignment", &ack.Record, (*record.Assignment).Code)
			(*record.Inclusion).Code(&ack.Inclusion, c)
		})
	case PeerReply:
		codec.Enum(c, "verdict", &m.Verdict, Accepted, Declined)
		c.Uint32(&m.RunCount)
	case PeerDelay:
		c.Uint32(&m.DelayMicroseconds)
	case PeerVote:
		codec.Pointer(c, "vote", &m.Vote, (*payload.Vote).Code)
	}
}
