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
	// slowChunkBytes, one TLS record, replaces it at the start of a device's upload, and after a chunk that took slowChunkDuration.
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
	// Channel is nil unless the offer came on one.
	Channel *Channel
	// Lease is that of the connection, for the Handler to authenticate.
	Lease      *transport.Lease
	InputBytes int
	NoForward  bool
	// Mode is StartAtOnce if data follows. HandleOffer must then call Accept or Finish before it returns.
	Mode StartMode
	// CanResume is whether the sender knows StartAtOffset.
	CanResume bool
	// ForwardTo lists the replicas to which the sender asks this worker to forward the input.
	ForwardTo []record.WorkerID
	// Authorization is the device's signature over an Authorization, or zero.
	Authorization record.Signature
	// Inline is the whole input if it has at most MaxInlineBytes. Such an offer takes no Accept.
	// The handler gets its one reference, and may leave that to the garbage collector.
	Inline *Buffer
	// InputDigest is the SHA-256 of the received bytes, once all have arrived.
	InputDigest record.Digest

	responder responder
	id        transferID
	target    *Buffer   // Set by Accept. Guarded by the responder's lock.
	hash      hash.Hash // Owned by the receiving goroutine, like isSlow.
	isSlow    bool      // Whether the last chunk took slowChunkDuration.
}

// responder is the connection that an Offer came from.
type responder interface {
	acceptOffer(offer *Offer, target *Buffer) bool
	finishOffer(offer *Offer, err error)
}

// Accept lets the sender stream into target, a Buffer for InputBytes that is empty.
// With StartAtOffset it may hold any proper prefix. The caller keeps its reference until Finish or
// Handler.HandleInput. False means that the sender is gone.
func (o *Offer) Accept(target *Buffer) bool { return o.responder.acceptOffer(o, target) }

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
	if o.isSlow || o.hash == nil && o.PeerKey == (record.PublicKey{}) {
		maxBytes = min(maxBytes, slowChunkBytes)
	}
	chunk, start := target.getUnfilled(min(maxBytes, receiveChunkBytes)), time.Now()
	if err := readFull(chunk); err != nil {
		return err
	}
	o.isSlow = time.Since(start) >= slowChunkDuration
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
