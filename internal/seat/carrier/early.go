package carrier

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// answerProbe takes the part of a delivery that concerns early proofs, before any work that would delay the echo.
func (l *Link) answerProbe(delivery *relayprotocol.Delivery) {
	if l.isDistant.Store(delivery.IsDistant); delivery.IsProbe {
		l.sendFrame(relayprotocol.KindEcho, nil)
	}
}

// PublishSignature takes each entry that this seat has signed, and sends the early proofs of the distant relays.
func (c *Carrier) PublishSignature(entry *record.LedgerEntry, signature record.Signature) {
	distantLinks := map[record.WorkerID]*Link{}
	c.mutex.Lock()
	for worker, l := range c.links {
		if l.isDistant.Load() {
			distantLinks[worker] = l
		}
	}
	c.mutex.Unlock()
	if len(distantLinks) == 0 {
		return
	}
	c.builderMutex.Lock()
	defer c.builderMutex.Unlock()
	for worker, draft := range c.builder.BuildMessages(entry, signature, func(relay record.WorkerID) bool { return distantLinks[relay] != nil }) {
		if l := distantLinks[worker]; l != nil && (c.config.Interceptor == nil || c.config.Interceptor.FilterEarlyProofs(&draft.Message)) {
			l.sendFrame(relayprotocol.KindEarlyProofs, codec.Append(nil, &draft.Message))
		}
	}
}
