package relay

import (
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// Effect is one of the types in this file.
type Effect interface{ isEffect() }

// AnswerDevice sends Answer on Link.
type AnswerDevice struct {
	Link   any
	Answer deviceprotocol.Answer
}

// SendToPeer sends Message to Peer, which may be the relay itself. It may be lost.
type SendToPeer struct {
	Peer    record.Endpoint
	Message relayprotocol.PeerMessage
}

// SendToSeat sends its parts that are set. A seat must get them in order, or else its connection must end.
type SendToSeat struct {
	Seat record.Owner
	// Submission goes into a batch of Relay that expires at ExpiryMs or earlier.
	Submission *payload.Submission
	Relay      record.WorkerID
	ExpiryMs   uint64
	// Tag is that of Submission, or of the subscription that IsCanceled ends.
	Tag        uint32
	IsCanceled bool
	Watch      *relayprotocol.Watch
	Votes      []payload.Vote
}

// SetReplicas names the workers that must get the job's input, or none while the job is not bound.
type SetReplicas struct {
	RequestDigest record.Digest
	Replicas      []record.Endpoint
}

// EndTask says that the relay no longer follows the job.
type EndTask struct {
	RequestDigest record.Digest
	// MayBeLogged is false if no seat has got the request from this relay.
	MayBeLogged bool
}

func (AnswerDevice) isEffect() {}
func (SendToPeer) isEffect()   {}
func (SendToSeat) isEffect()   {}
func (SetReplicas) isEffect()  {}
func (EndTask) isEffect()      {}
