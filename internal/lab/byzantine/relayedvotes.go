package byzantine

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// This file routes a worker's votes for relays through its seat's voteRewriter, which alone sees the log and all of the
// owner's votes. The seat returns each vote that it does not withhold, at the time at which it is to leave.

const (
	voteProtocol        = "tallyport-lab-votes/1"
	kindRelayedVote     = 1
	maxRelayedVoteBytes = 1 << 20
	maxQueuedVoteBytes  = 16 << 20
)

// relayedVote is the message in both directions.
type relayedVote struct {
	relay   record.Endpoint
	request record.Request
	// isAdded is whether the run was added to the job's first ones.
	isAdded bool
	// isOverstated is whether the worker has claimed overstatedWaitMs, which the vote is then to use.
	isOverstated bool
	vote         payload.Vote
}

// Code lists the fields.
func (m *relayedVote) Code(c *codec.Codec) {
	m.relay.Code(c)
	m.request.Code(c)
	c.Bool(&m.isAdded)
	c.Bool(&m.isOverstated)
	m.vote.Code(c)
}

func (m *relayedVote) send(conn *transport.Conn) error {
	return conn.Send(kindRelayedVote, codec.Append(nil, m))
}

// receiveRelayedVotes returns when conn fails.
func receiveRelayedVotes(conn *transport.Conn, handle func(*relayedVote)) {
	conn.SetMaxQueuedBytes(maxQueuedVoteBytes)
	for {
		message := new(relayedVote)
		if _, body, err := conn.Receive(maxRelayedVoteBytes); err != nil || codec.Decode(body, message) != nil {
			return
		}
		handle(message)
	}
}

// serveWorker is the transport.Handler of voteProtocol.
func (r *voteRewriter) serveWorker(_ context.Context, conn *transport.Conn) {
	if key, _ := conn.GetPeerKey(); r.seat.workerKeys[key] == nil {
		return
	}
	conn.GetLease().Authenticate(transport.AccountExempt)
	receiveRelayedVotes(conn, func(message *relayedVote) {
		r.mutex.Lock()
		task := r.describeTaskLocked(&message.request, message.isAdded)
		r.mutex.Unlock()
		task.isRelayed = true
		returnVote := func(vote payload.Vote) {
			message.vote = vote
			_ = message.send(conn) // The vote is lost with the connection.
		}
		if !message.isOverstated {
			r.rewriteVote(message.vote, task, returnVote)
			return
		}
		r.withheldJobs.storeValue(message.vote.RequestDigest, struct{}{})
		time.AfterFunc(overstatedWaitMs*time.Millisecond, func() { r.rewriteVote(message.vote, task, returnVote) })
	})
}

// voteClient is a worker's end of voteProtocol.
type voteClient struct {
	conn atomic.Pointer[transport.Conn]
}

// run passes the returned votes to handle, until ctx ends.
func (c *voteClient) run(ctx context.Context, workerConfig *config.Worker, handle func(*relayedVote)) {
	dial := func(ctx context.Context) (*transport.Conn, error) {
		seatKey := workerConfig.Manifest.GetLatest().Owners[workerConfig.Owner].SeatTLSKey
		return transport.Dial(ctx, transport.TCP{}, workerConfig.GetSeatAddress(), voteProtocol, workerConfig.Key, seatKey)
	}
	transport.MaintainConnection(ctx, dial, func(conn *transport.Conn) {
		c.conn.Store(conn)
		defer c.conn.Store(nil)
		receiveRelayedVotes(conn, handle)
	})
}

// submitVote reports whether the seat has taken over message.
func (c *voteClient) submitVote(message *relayedVote) bool {
	conn := c.conn.Load()
	return conn != nil && message.send(conn) == nil
}
