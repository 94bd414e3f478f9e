// Package query lets a seat ask its own workers about past jobs, for a reader or the status page.
//
// Each query has a connection of its own, so none delays a task. The seat sends one frame with a digest,
// and the worker answers with one frame. A worker answers only the TLS key of its owner's seat.
package query

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/keptinput"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// Protocol is the ALPN name of the queries.
const Protocol = "tallyport-worker-query/1"

// The kinds of frames.
const (
	kindInputQuery  = 1 + iota // The body is an input's digest.
	kindEventsQuery            // The body is a request's digest.
	kindFound                  // The body is the input, or a list of jobtrace.Event in JSON.
	kindAbsent
	kindDisabled // The worker has no kept_inputs.
	kindFailed   // The body is an error message.
)

// queryTimeout bounds one connection.
const queryTimeout = 10 * time.Second

// Server is a worker's end of the protocol.
type Server struct {
	GetSeatKey func() record.PublicKey
	// Inputs is nil if the worker keeps none.
	Inputs   *keptinput.Store
	Recorder *jobtrace.Recorder
	// IsInputPending reports whether Inputs may yet get the input with digest.
	IsInputPending func(digest record.Digest) bool
}

// ServeConn is the transport.Handler of Protocol.
func (s *Server) ServeConn(ctx context.Context, conn *transport.Conn) {
	if key, _ := conn.GetPeerKey(); key != s.GetSeatKey() {
		return
	}
	conn.GetLease().Authenticate(transport.AccountExempt)
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if kind, body, err := conn.Receive(len(record.Digest{})); err == nil && len(body) == len(record.Digest{}) {
		kind, body = s.answerQuery(kind, record.Digest(body))
		_ = conn.SendBlocking(ctx, kind, body) // The seat disconnects once another worker has answered.
	}
}

func (s *Server) answerQuery(kind uint8, digest record.Digest) (uint8, []byte) {
	switch {
	case kind == kindEventsQuery:
		body, _ := json.Marshal(s.Recorder.ListEvents(digest)) // Events always encode.
		return kindFound, body
	case kind != kindInputQuery || s.Inputs == nil:
		return kindDisabled, nil
	}
	isPending := s.IsInputPending(digest) // After Read, it would miss an input that arrived between the two calls.
	switch input, err := s.Inputs.Read(digest); {
	case errors.Is(err, keptinput.ErrNotKept) && isPending:
		return kindFailed, []byte("the worker still waits for the input")
	case errors.Is(err, keptinput.ErrNotKept):
		return kindAbsent, nil
	case err != nil:
		return kindFailed, []byte(err.Error())
	default:
		return kindFound, input
	}
}
