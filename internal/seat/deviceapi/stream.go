package deviceapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

const (
	// writeTimeout bounds the write of one batch.
	writeTimeout = 10 * time.Second
	// idleTimeout ends a stream that has no subscription and has had no answer for this long.
	idleTimeout = 5 * time.Minute
)

// service implements devicev1connect.DeviceServiceHandler.
type service struct{ *Server }

var answerBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// batchStream carries encoded batches, over HTTP/2 or as frames.
type batchStream struct {
	receive func() ([]byte, error)
	// send must not retain its argument, unless it fails.
	send func([]byte) error
	// abort makes both fail.
	abort func()
}

// Register makes server accept HTTP calls and streams of frames.
func (s *Server) Register(server *transport.Server) {
	s.connections.server.Store(server)
	server.HandleHTTP(s)
	server.Handle(deviceprotocol.FrameProtocol, s.serveFrames)
	if s.config.ListRelays != nil {
		server.Handle(relayprotocol.DiscoveryProtocol, s.serveDiscovery)
	}
}

// serveFrames is Exchange without HTTP/2, which takes several times the memory of an idle connection.
func (s *Server) serveFrames(ctx context.Context, conn *transport.Conn) {
	conn.DisableTCPKeepalive() // An idle stream ends by its timeout.
	// A frame cannot carry the error. The client sees the connection close, and fails over.
	_ = s.serveStream(ctx, batchStream{
		receive: func() ([]byte, error) {
			kind, body, err := conn.Receive(deviceprotocol.MaxQueryBatchBytes)
			if err == nil && kind != deviceprotocol.FrameBatch {
				err = fmt.Errorf("unknown frame kind %d", kind)
			}
			return body, err
		},
		send:  func(answers []byte) error { return conn.SendBlocking(ctx, deviceprotocol.FrameBatch, answers) },
		abort: func() { _ = conn.Close() },
	})
}

// Exchange runs one session until the client closes its side of the stream.
func (s service) Exchange(ctx context.Context, stream *connect.BidiStream[devicev1.ExchangeRequest, devicev1.ExchangeResponse]) error {
	current := getCall(ctx)
	current.setExchanging(true)
	defer current.setExchanging(false)
	return s.serveStream(ctx, batchStream{
		receive: func() ([]byte, error) {
			current.bufferEnvelope()
			defer current.releaseBuffer()
			message, err := stream.Receive()
			return message.GetQueries(), err
		},
		send:  func(answers []byte) error { return stream.Send(&devicev1.ExchangeResponse{Answers: answers}) },
		abort: func() { current.setDeadline(time.Now()) },
	})
}

func (s *Server) serveStream(ctx context.Context, stream batchStream) error {
	s.openStreams.Add(1)
	defer s.openStreams.Add(-1)
	guard := &watchdog{abort: stream.abort}
	guard.session = s.newSession(ctx, func(answers []deviceprotocol.Answer) error {
		guard.setWriting(true)
		defer guard.setWriting(false)
		return s.writeAnswers(func(message []byte) error {
			// The layers below copy the message.
			heldBytes := cap(message) + 3*len(message)
			guard.session.lease.AddHeldBytes(heldBytes)
			defer guard.session.lease.AddHeldBytes(-heldBytes)
			return stream.send(message)
		}, answers)
	})
	guard.session.abort = stream.abort
	guard.setWriting(false)
	defer guard.stop()
	defer guard.session.close()
	for {
		message, err := stream.receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var queries deviceprotocol.QueryBatch
		if err := codec.Decode(message, &queries); err != nil {
			return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("query batch: %w", err))
		}
		if !guard.session.queueQueries(queries...) {
			return newError(connect.CodeAborted, "the client did not read its answers")
		}
	}
}

// AnswerWriter encodes answers and passes them to send. It may clear answers, but must not modify what they point to.
type AnswerWriter func(send func([]byte) error, answers deviceprotocol.AnswerBatch) error

func writeAnswers(send func([]byte) error, answers deviceprotocol.AnswerBatch) error {
	buffer := answerBufferPool.Get().(*[]byte)
	*buffer = codec.Append((*buffer)[:0], &answers)
	clear(answers) // They retain ledger entries, and send may block.
	if err := send(*buffer); err != nil {
		return err
	}
	answerBufferPool.Put(buffer)
	return nil
}

// watchdog aborts a stream that is idle, or whose client does not read. Its one timer is cheaper than
// the HTTP/2 server's deadlines, each of which is a message to the connection's goroutine.
type watchdog struct {
	abort   func()
	session *session

	mutex   sync.Mutex
	timer   *time.Timer // nil once the handler returns; guarded by mutex
	writing bool        // guarded by mutex
	// expiresAt tells a timer that fired just before its reset from a real expiry. Guarded by mutex.
	expiresAt time.Time
}

// setWriting starts the timeout of a write, or else that of the idle time after it.
func (w *watchdog) setWriting(writing bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writing = writing
	w.restartTimer()
}

func (w *watchdog) restartTimer() {
	timeout := idleTimeout
	if w.writing {
		timeout = writeTimeout
	}
	w.expiresAt = time.Now().Add(timeout)
	if w.timer == nil {
		w.timer = time.AfterFunc(timeout, w.checkStream)
	} else {
		w.timer.Reset(timeout)
	}
}

// stop must follow the last call of setWriting.
func (w *watchdog) stop() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer.Stop()
	w.timer = nil
}

func (w *watchdog) checkStream() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timer == nil || time.Now().Before(w.expiresAt) {
		return
	}
	server := w.session.server
	server.mutex.Lock()
	subscribed := len(w.session.subscriptions) > 0
	if w.writing {
		server.stats.SlowStreams++
	}
	server.mutex.Unlock()
	if subscribed && !w.writing {
		w.restartTimer()
	} else {
		w.abort()
	}
}
