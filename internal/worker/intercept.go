package worker

import (
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// Interceptor sees the messages of the relay path at a worker's I/O edge, for tests and the lab. Its methods must not block.
// They may set the fields of a message, but must not write through its pointers or into its slices of workers.
type Interceptor interface {
	// Attach is the first call.
	Attach(Injector)
	// FilterSentMessage reports whether message leaves for peer, which may be this worker. It must not call the Injector.
	FilterSentMessage(peer *record.Endpoint, message *relayprotocol.PeerMessage) bool
	// FilterReceivedMessage reports whether the worker gets the message of the other worker with peerKey.
	FilterReceivedMessage(peerKey record.PublicKey, message *relayprotocol.PeerMessage) bool
	// EditDelivery may change delivery before its batch is signed for seat.
	EditDelivery(seat record.Owner, delivery *relayprotocol.Delivery)
}

// Injector lets an Interceptor act as the worker.
type Injector struct{ worker *worker }

// SendMessage sends message to peer, which may be this worker, past the Interceptor.
func (i Injector) SendMessage(peer *record.Endpoint, message *relayprotocol.PeerMessage) {
	i.worker.mutex.Lock()
	defer i.worker.mutex.Unlock()
	i.worker.transmitToPeerLocked(peer, message)
	i.worker.performRelayEffectsLocked()
}

// FindWorker returns the worker with id, or nil.
func (i Injector) FindWorker(id record.WorkerID) *record.Endpoint {
	i.worker.mutex.Lock()
	defer i.worker.mutex.Unlock()
	return i.worker.relay.Directory.FindWorker(id)
}

func (w *worker) sendToPeerLocked(peer *record.Endpoint, message *relayprotocol.PeerMessage) {
	if w.Interceptor == nil || w.Interceptor.FilterSentMessage(peer, message) {
		w.transmitToPeerLocked(peer, message)
	}
}
