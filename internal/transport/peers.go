package transport

import "github.com/kaldmark-port/tallyport/record"

// FirstSeatKind is the lowest frame kind of the seat's own messages. Lower kinds belong to the engine.
const FirstSeatKind = 64

// MaxPeerMessageBytes limits the body of a message between seats.
const MaxPeerMessageBytes = 16 << 20

// PeerHandler processes one message and may retain body. It runs on the goroutine that reads from
// that peer, so blocking delays only that peer. An error drops the connection.
type PeerHandler func(from record.Owner, body []byte) error

// Peers connects a seat to the six others. Messages to one peer arrive in order. A message is lost
// only together with its connection, and each new connection starts with the connect handlers,
// which is when to send again whatever matters. Register all handlers before the Mesh runs.
type Peers interface {
	// Send never blocks, and retains body, which the caller must never modify again. It drops the
	// message if the peer is disconnected or is this seat, and disconnects a peer that is too slow.
	Send(to record.Owner, kind uint8, body []byte)
	// Handle registers the handler of kind. Messages of other kinds are ignored.
	Handle(kind uint8, handler PeerHandler)
	// HandleConnect adds a handler that runs before the first message of each connection is read.
	HandleConnect(handler func(peer record.Owner))
	// HandleDisconnect adds a handler that runs after the last message of each connection.
	HandleDisconnect(handler func(peer record.Owner))
	// IsConnected reports whether there is a connection to peer.
	IsConnected(peer record.Owner) bool
	// GetQueuedBytes returns how much is waiting to be written to peer.
	GetQueuedBytes(peer record.Owner) int
}

// Broadcast sends a message to every other seat.
func Broadcast(peers Peers, kind uint8, body []byte) {
	for peer := range record.Owner(record.OwnerCount) {
		peers.Send(peer, kind, body)
	}
}
