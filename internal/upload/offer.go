package upload

import (
	"crypto/sha256"
	"hash"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// receiveChunkBytes is the unit in which a streamed input is hashed, passed on and reported.
	receiveChunkBytes = 64 << 10
	// slowChunkBytes, one TLS record, replaces it at first and after a chunk that took slowChunkDuration.
	slowChunkBytes    = 16 << 10
	slowChunkDuration = 50 * time.Millisecond
)

// Offer is an incoming transfer. Nothing in it is verified, except that the sender holds PeerKey.
type Offer struct {
	RequestDigest record.Digest
	// PeerKey is the sender's TLS key, or zero.
	PeerKey record.PublicKey
	// ConnectionKey tells a Node's connections apart. It is comparable.
	ConnectionKey any
	// Channel is nil unless the offer came on one. Its sender then has credit without having earned it.
	Channel *Channel
	// Lease is that of the connection, for the Handler to authenticate.
	Lease      *transport.Lease
	InputBytes int
	NoForward  bool
	// Mode is StartOnCredit if data follows at once. HandleOffer must then call Accept or Prefetch
	// before it returns, or the transfer ends with ErrNoRoom.
	Mode StartMode
	// ForwardTo lists the replicas to which the sender asks this worker to forward the input.
	ForwardTo []record.WorkerID
	// Authorization is the device's signature over an Authorization, or zero.
	Authorization record.Signature
	// Inline is the whole input if it has at most MaxInlineBytes. Such an offer takes no Accept.
	// The handler gets its one reference, and may leave that to the garbage collector.
	Inline *Buffer
	// InputDigest is the SHA-256 of the received bytes, once all have arrived.
	InputDigest record.Digest

	responder  responder
	id         transferID
	target     *Buffer // Set by Accept or Prefetch. Guarded by the responder's lock, like isAccepted.
	isAccepted bool
	stream     *session  // Nil unless the offer came as kindStream.
	hash       hash.Hash // Owned by the receiving goroutine, like fast.
	fast       bool      // Whether the last chunk took less than slowChunkDuration.
}

// responder is the connection that an Offer came from.
type responder interface {
	acceptOffer(offer *Offer, target *Buffer) bool
	finishOffer(offer *Offer, err error)
}

// Accept lets the sender stream into target, a Buffer for InputBytes that is empty, or the one that Prefetch
// got. With StartAtOffset it may hold any proper prefix. The caller keeps its reference until Finish or
// Handler.HandleInput. False means that the sender is gone.
func (o *Offer) Accept(target *Buffer) bool { return o.responder.acceptOffer(o, target) }

// Prefetch is Accept for a StartOnCredit offer, except that the transfer keeps its part of the sender's credit.
func (o *Offer) Prefetch(target *Buffer) bool {
	o.stream.mutex.Lock()
	defer o.stream.mutex.Unlock()
	return o.stream.setTargetLocked(o, target)
}

// GrantCredit gives the offer's connection CreditBytes at the expense of owner, if its sender can use credit.
func (o *Offer) GrantCredit(owner record.Owner) {
	if s := o.stream; s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !s.hasGrantedCredit {
			s.sendControlLocked(kindCredit, encodeMessage(new(creditMessage(CreditBytes))))
		}
		s.hasGrantedCredit, s.creditOwner = true, owner
	}
}

// GetCreditOwner returns the argument of the connection's last GrantCredit. Mode must be StartOnCredit.
func (o *Offer) GetCreditOwner() record.Owner {
	o.stream.mutex.Lock()
	defer o.stream.mutex.Unlock()
	return o.stream.creditOwner
}

// IsDeviceStream reports whether the offer is a stream frame of a sender without a TLS key. The SDK sends
// those, and turns to other workers if one fails.
func (o *Offer) IsDeviceStream() bool { return o.stream != nil && o.PeerKey == (record.PublicKey{}) }

// Finish ends the transfer at any stage. err is nil if the worker holds the input, and otherwise
// ErrUnknownJob, ErrNoRoom, ErrMismatch or ErrSuperseded.
func (o *Offer) Finish(err error) { o.responder.finishOffer(o, err) }

// setInline takes a filled result of newInlineBuffer, and readies its frame for forwarding.
func (o *Offer) setInline(buffer *Buffer) {
	codec.Append(buffer.frame[:0], &inputHeader{requestDigest: o.RequestDigest})
	o.Inline = buffer
	o.InputBytes = len(o.Inline.data)
	o.InputDigest = sha256.Sum256(o.Inline.data)
}

// receiveChunk appends at most maxBytes to the target, which readFull fills. The caller has a reference to it.
func (o *Offer) receiveChunk(maxBytes int, readFull func([]byte) error) error {
	target := o.target
	if !o.fast {
		maxBytes = min(maxBytes, slowChunkBytes)
	}
	chunk, start := target.getUnfilled(min(maxBytes, receiveChunkBytes)), time.Now()
	if err := readFull(chunk); err != nil {
		return err
	}
	o.fast = time.Since(start) < slowChunkDuration
	if o.hash == nil {
		o.hash = sha256.New()
		o.hash.Write(target.GetBytes()) // A resumed transfer starts with a prefix.
	}
	target.markFilled(len(chunk))
	o.hash.Write(chunk)
	if target.IsComplete() {
		o.hash.Sum(o.InputDigest[:0])
	}
	return nil
}
