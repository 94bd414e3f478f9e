package upload

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// Handler is the worker behind a Node. Its methods are called concurrently and must not block.
type Handler interface {
	// HandleOffer must lead to a call of offer.Finish or offer.Accept, now or within a second.
	HandleOffer(offer *Offer)
	// HandleInput reports the end of an accepted offer. With a nil err the buffer is complete, and the
	// handler must call offer.Finish. A call may still follow an earlier Finish.
	HandleInput(offer *Offer, err error)
	// HandlePull starts a push to the worker with peerKey, or returns ErrUnknownJob or ErrNoInput.
	HandlePull(requestDigest record.Digest, peerKey record.PublicKey) error
}

// NodeOptions configures a Node.
type NodeOptions struct {
	ClientOptions
	// Key is the worker's TLS key.
	Key     ed25519.PrivateKey
	Handler Handler
	// HandleMessage, if not nil, takes what the worker with peerKey passed to Node.SendMessage. It may retain body. An
	// error closes the connection.
	HandleMessage func(peerKey record.PublicKey, body []byte) error
	// AcceptChannel, if not nil, returns the handler of a new channel.
	AcceptChannel func(*Channel) ChannelHandler
	// IsHung, if not nil, must not block. While it is true the Node reports no progress, which senders take as a sign of life.
	IsHung func() bool
	// ReceivedBytes counts every input byte that arrives, duplicate and corrupt ones too.
	ReceivedBytes *atomic.Uint64
}

// Node is a worker's end of the protocol: it receives inputs, and exchanges them with other workers.
type Node struct {
	pool          *pool
	acceptChannel func(*Channel) ChannelHandler
}

// NewNode returns a Node without connections. The caller must Close it.
func NewNode(options NodeOptions) *Node {
	node := &Node{pool: newPool(options.ClientOptions), acceptChannel: options.AcceptChannel}
	node.pool.handleMessage, node.pool.isHung = options.HandleMessage, options.IsHung
	node.pool.key, node.pool.handler, node.pool.receivedBytes = options.Key, options.Handler, options.ReceivedBytes
	return node
}

// Close fails the open transfers with ErrClosed and closes every connection.
func (n *Node) Close() { n.pool.close() }

// Register makes server, which must prove NodeOptions.Key, accept frames and HTTP uploads.
func (n *Node) Register(server *transport.Server) {
	server.Handle(inlineProtocol, func(_ context.Context, conn *transport.Conn) { n.pool.serveConn(conn, false) })
	server.Handle(bulkProtocol, func(_ context.Context, conn *transport.Conn) { n.pool.serveConn(conn, true) })
	if n.acceptChannel != nil {
		server.Handle(channelProtocol, func(_ context.Context, conn *transport.Conn) { n.pool.serveChannel(conn, n.acceptChannel) })
	}
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /v1/inputs/{digest}", n.servePut)
	server.SetHTTP2Window(http2WindowBytes)
	server.HandleHTTP(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		// This bounds how long net/http discards the body of a refused request. putBody replaces it.
		_ = http.NewResponseController(response).SetReadDeadline(time.Now().Add(unclaimedBodyTimeout))
		mux.ServeHTTP(response, request)
	}))
}

// GetConnectionCount returns the number of frame connections, open or being dialed.
func (n *Node) GetConnectionCount() int { return n.pool.getSessionCount() }

// GetSentBytes returns the input bytes sent so far.
func (n *Node) GetSentBytes() uint64 { return n.pool.sentBytes.Load() }

// KeepConnected dials those of the two connections to peer that are missing, and keeps the others from
// expiring. It reports whether a dial is in progress.
func (n *Node) KeepConnected(peer *record.Endpoint) (dialing bool) {
	for _, bulk := range [...]bool{false, true} {
		s := n.pool.getSession(peer, bulk)
		if s.getIdleTime() >= 2*KeepConnectedInterval {
			s.sendUntracked(kindCancel, encodeMessage(new(transferID))) // No offer has the ID zero.
		}
		s.mutex.Lock()
		dialing = dialing || s.conn == nil
		s.mutex.Unlock()
	}
	return dialing
}

// Push describes a transfer to another worker.
type Push struct {
	Peer          *record.Endpoint
	RequestDigest record.Digest
	// Input may still be arriving, unless it is inline.
	Input *Buffer
	// Mode and ForwardTo reach the Offer of an input that is not inline.
	Mode      StartMode
	ForwardTo []record.WorkerID
}

// StartPush calls done as Client.Start does. For an inline input it instead returns nil and asks for no
// status, which halves the system calls. A receiver that misses such an input pulls it.
func (n *Node) StartPush(push Push, done func(error)) *Transfer {
	header, input := inputHeader{requestDigest: push.RequestDigest}, push.Input
	s := n.pool.getSession(push.Peer, !input.IsInline())
	if input.IsInline() {
		frame := input.frame
		if frame == nil {
			frame = encodeInline(header, input.data)
		}
		input.isDetached.Store(true) // Nothing reports the end of the write.
		s.sendUntracked(kindInline, frame)
		n.pool.sentBytes.Add(uint64(len(input.data)))
		return nil
	}
	input.Retain()
	transfer := &Transfer{buffer: input, inputBytes: len(input.data), done: done}
	s.startStream(transfer, streamMessage{offerMessage{inputHeader: header}, push.Mode, push.ForwardTo})
	return transfer
}

// Pull asks holder to push an input. done gets nil if the holder has begun to, as by Client.Start.
func (n *Node) Pull(holder *record.Endpoint, requestDigest record.Digest, done func(error)) *Transfer {
	transfer := &Transfer{done: done}
	n.pool.getSession(holder, false).startTransfer(transfer, kindPull, encodeMessage(&pullMessage{requestDigest: requestDigest}))
	return transfer
}
