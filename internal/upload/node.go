package upload

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"sync/atomic"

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
	// ReceivedBytes counts every input byte that arrives, duplicate and corrupt ones too.
	ReceivedBytes *atomic.Uint64
}

// Node is a worker's end of the protocol: it receives inputs, and exchanges them with other workers.
type Node struct{ pool *pool }

// NewNode returns a Node without connections. The caller must Close it.
func NewNode(options NodeOptions) *Node {
	node := &Node{pool: newPool(options.ClientOptions)}
	node.pool.key, node.pool.handler, node.pool.receivedBytes = options.Key, options.Handler, options.ReceivedBytes
	return node
}

// Close fails the open transfers with ErrClosed and closes every connection.
func (n *Node) Close() { n.pool.close() }

// Register makes server, which must prove NodeOptions.Key, accept frames and HTTP uploads.
func (n *Node) Register(server *transport.Server) {
	server.Handle(inlineProtocol, func(_ context.Context, conn *transport.Conn) { n.pool.serveConn(conn, false) })
	server.Handle(bulkProtocol, func(_ context.Context, conn *transport.Conn) { n.pool.serveConn(conn, true) })
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /v1/inputs/{digest}", n.servePut)
	server.HandleHTTP(mux)
}

// GetConnectionCount returns the number of frame connections, open or being dialed.
func (n *Node) GetConnectionCount() int { return n.pool.getSessionCount() }

// KeepConnected dials peer if there is no connection for inline inputs and pulls, and otherwise keeps
// that from expiring. It reports whether a dial is in progress.
func (n *Node) KeepConnected(peer *record.Endpoint) (dialing bool) {
	s := n.pool.getSession(peer, false)
	if s.getIdleTime() >= 2*KeepConnectedInterval {
		s.sendUntracked(kindCancel, encodeMessage(new(transferID))) // No offer has the ID zero.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.conn == nil
}

// PushInline sends a complete inline buffer to peer. It asks for no status, which halves the system
// calls; a receiver that misses the input pulls it.
func (n *Node) PushInline(peer *record.Endpoint, requestDigest record.Digest, buffer *Buffer) {
	frame := buffer.frame
	if frame == nil {
		frame = encodeInline(inputHeader{requestDigest: requestDigest}, buffer.data)
	} else {
		buffer.isDetached.Store(true) // Nothing reports the end of the write.
	}
	n.pool.getSession(peer, false).sendUntracked(kindInline, frame)
}

// PushStream sends a buffer that is not inline to peer, as it fills. done is called as by Client.Start.
func (n *Node) PushStream(peer *record.Endpoint, requestDigest record.Digest, buffer *Buffer, done func(error)) *Transfer {
	buffer.Retain()
	transfer := &Transfer{buffer: buffer, inputBytes: len(buffer.data), done: done}
	offer := offerMessage{inputHeader: inputHeader{requestDigest: requestDigest}, inputBytes: uint32(len(buffer.data))}
	n.pool.getSession(peer, true).startTransfer(transfer, kindOffer, encodeMessage(&offer))
	return transfer
}

// Pull asks holder to push an input. done gets nil if the holder has begun to, as by Client.Start.
func (n *Node) Pull(holder *record.Endpoint, requestDigest record.Digest, done func(error)) *Transfer {
	transfer := &Transfer{done: done}
	n.pool.getSession(holder, false).startTransfer(transfer, kindPull, encodeMessage(&pullMessage{requestDigest: requestDigest}))
	return transfer
}
