package relayprotocol

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// PeerKind selects the fields of a PeerMessage.
type PeerKind uint8

// The first three kinds go from the relay to a replica, and the others back.
const (
	// PeerOffer asks for a run. If the worker has that run already, it only names Replicas and the relay that gets the vote.
	PeerOffer PeerKind = iota + 1
	// PeerRelease withdraws an offer.
	PeerRelease
	// PeerProof answers PeerProofRequest.
	PeerProof
	// PeerReply answers PeerOffer.
	PeerReply
	PeerVote
	// PeerReceipt tells whether the input that another replica has forwarded was the request's.
	PeerReceipt
	// PeerProofRequest comes from a replica whose own seat has not confirmed the run.
	PeerProofRequest
	// PeerHeartbeat says that a long run goes on.
	PeerHeartbeat
)

// Verdict is a worker's answer to an offer.
type Verdict uint8

// The verdicts.
const (
	Accepted Verdict = iota + 1
	// Held is an acceptance without credit. The run starts once the log has named the worker, and it asks for that proof.
	Held
	// Busy means that the run would have to wait for a slot.
	Busy
	// Full means that the queue of the device's owner is too long.
	Full
	// LinkFull means that the inputs of the device's owner exceed its share of the worker's link.
	LinkFull
	// Declined covers every other cause, such as a drain or a lack of the kernel.
	Declined
)

// IsAcceptance reports whether the worker takes the run.
func (v Verdict) IsAcceptance() bool { return v == Accepted || v == Held }

// PeerMessage goes directly between a relay and a replica, never through a forwarder.
type PeerMessage struct {
	Kind          PeerKind
	RequestDigest record.Digest
	// Request, Replicas and MayQueue belong to PeerOffer.
	Request  *record.Request
	Replicas []record.WorkerID
	MayQueue bool
	// PeerProof has either Ack or Extension.
	Ack       *record.Ack
	Extension *record.Proven[*record.Extension]
	// These belong to PeerReply, and HasInput also to PeerReceipt. RunCount counts the runs that the offered one could not preempt, and WaitMs is its expected wait.
	Verdict          Verdict
	RunCount, WaitMs uint32
	HasInput         bool
	// Owner is the sender's. Its key does not tell, since anyone can enroll that.
	Owner record.Owner
	// LinkWaitUs is how much later than on an idle link, and without pauses of the machine, a streamed input would arrive.
	LinkWaitUs uint32
	// Vote belongs to PeerVote.
	Vote *payload.Vote
}

// GetProvenReplicas returns the content of a PeerProof.
func (m *PeerMessage) GetProvenReplicas() ([]record.Endpoint, *record.Inclusion) {
	if m.Ack != nil {
		return m.Ack.Record.Replicas, &m.Ack.Inclusion
	}
	return m.Extension.Record.Replicas, &m.Extension.Inclusion
}

// Code lists the fields.
func (m *PeerMessage) Code(c *codec.Codec) {
	codec.Enum(c, "message kind", &m.Kind, PeerOffer, PeerHeartbeat)
	m.RequestDigest.Code(c)
	switch m.Kind {
	case PeerOffer:
		codec.Pointer(c, "request", &m.Request, (*record.Request).Code)
		codec.List(c, "replicas", &m.Replicas, record.OwnerCount, (*record.WorkerID).Code)
		c.Bool(&m.MayQueue)
	case PeerProof:
		codec.Optional(c, "ack", &m.Ack, func(ack *record.Ack, c *codec.Codec) {
			codec.Pointer(c, "assignment", &ack.Record, (*record.Assignment).Code)
			(*record.Inclusion).Code(&ack.Inclusion, c)
		})
		if m.Ack == nil {
			codec.Pointer(c, "extension", &m.Extension, func(proven *record.Proven[*record.Extension], c *codec.Codec) {
				codec.Pointer(c, "record", &proven.Record, (*record.Extension).Code)
				(*record.Inclusion).Code(&proven.Inclusion, c)
			})
		}
	case PeerReply:
		m.Owner.Code(c)
		codec.Enum(c, "verdict", &m.Verdict, Accepted, Declined)
		c.Uint32(&m.RunCount)
		c.Uint32(&m.WaitMs)
		c.Bool(&m.HasInput)
		c.Uint32(&m.LinkWaitUs)
	case PeerReceipt:
		c.Bool(&m.HasInput)
	case PeerVote:
		codec.Pointer(c, "vote", &m.Vote, (*payload.Vote).Code)
	}
}
