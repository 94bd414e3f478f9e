package relay

import (
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// Effect is one of the types in this file.
type Effect interface{ isEffect() }

type effectQueue struct{ effects []Effect }

func (q *effectQueue) emit(effect Effect) { q.effects = append(q.effects, effect) }

// TakeEffect returns the oldest effect that the caller has yet to perform, or nil. The caller may call any method in between.
func (q *effectQueue) TakeEffect() (next Effect) {
	if len(q.effects) > 0 {
		next, q.effects[0], q.effects = q.effects[0], nil, q.effects[1:]
	}
	return next
}

// AnswerDevice sends Answer on Link.
type AnswerDevice struct {
	Link   any
	Answer deviceprotocol.Answer
}

// ReportUnavailable sends a relayprotocol.NoticeUnavailable, which must precede the job's refusal.
type ReportUnavailable struct{ Subscriber }

// SendToPeer sends Message to Peer, which may be the relay itself. It may be lost.
type SendToPeer struct {
	Peer    record.Endpoint
	Message relayprotocol.PeerMessage
}

// SendToSeat sends its parts that are set. A seat must get them in order, or else its connection must end.
type SendToSeat struct {
	Seat record.Owner
	// Submission and Hedges go into a batch of Relay that expires at ExpiryMs or earlier.
	Submission *payload.Submission
	Hedges     []payload.Hedge
	Relay      record.WorkerID
	ExpiryMs   uint64
	// Tag is that of Submission, or of the subscription that IsCanceled ends.
	Tag           uint32
	IsCanceled    bool
	Watch         *relayprotocol.Watch
	Votes         []payload.Vote
	Observations  relayprotocol.Observations
	ProposalQuery *relayprotocol.ProposalQuery
}

// Feed sends the job's input to Replica as it arrives, until a relayprotocol.PeerRelease to that worker. The caller passes the result to Relay.HandleTransfer.
type Feed struct {
	RequestDigest record.Digest
	Replica       record.Endpoint
	// ForwardTo lists the workers that Replica is to feed.
	ForwardTo []record.WorkerID
	// IsBypass is whether Replica may have a prefix from a forwarder.
	IsBypass bool
}

// TraceBinding says how many workers have accepted the job, which is 0 once they are released. It needs no action.
type TraceBinding struct {
	RequestDigest record.Digest
	RunCount      int
}

// EndTask says that the relay no longer follows the job.
type EndTask struct {
	RequestDigest record.Digest
	// MayBeLogged is false if no seat has got the request from this relay.
	MayBeLogged bool
}

// AcceptRun makes the worker take the job's input from Relay and Replicas, and with MayStart run it. Without, it withdraws a run that waits for a slot. It may be repeated, and
// Replicas is nil if they stay the same. The caller reports an input or a vote that it has already.
type AcceptRun struct {
	Request       *record.Request
	RequestDigest record.Digest
	Relay         *record.Endpoint
	Replicas      []record.WorkerID
	MayStart      bool
}

// DropRun stops a run that the own seat has not listed.
type DropRun struct{ RequestDigest record.Digest }

// ReportVote gives the worker's vote to its own seat.
type ReportVote struct{ RequestDigest record.Digest }

func (AnswerDevice) isEffect()      {}
func (ReportUnavailable) isEffect() {}
func (SendToPeer) isEffect()        {}
func (SendToSeat) isEffect()        {}
func (Feed) isEffect()              {}
func (EndTask) isEffect()           {}
func (AcceptRun) isEffect()         {}
func (DropRun) isEffect()           {}
func (ReportVote) isEffect()        {}
func (TraceBinding) isEffect()      {}
