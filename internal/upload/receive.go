package upload

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// maxControlBytes bounds the frames without input bytes, of which a streamMessage is the largest.
const maxControlBytes = 160

// discardChunkBytes is the buffer for the data frames of a transfer that has ended.
const discardChunkBytes = 1 << 10

// receiver is the state of a session's receiving goroutine.
type receiver struct {
	*session
	conn     *transport.Conn
	selected transferID
	// body and status are reused, so that a status costs no allocation.
	body   [maxControlBytes]byte
	status statusMessage
}

// receiveFrames returns at the first broken or invalid frame.
func (s *session) receiveFrames(conn *transport.Conn) error {
	r := &receiver{session: s, conn: conn}
	for {
		kind, bodyBytes, err := conn.ReceiveHeader(maxFrameBytes)
		if err != nil {
			return err
		}
		s.startFrame()
		switch {
		case kind == kindMessage:
			err = r.receiveMessage(bodyBytes)
		case kind != kindStatus && kind != kindCredit && s.pool.handler == nil:
			err = fmt.Errorf("expected a status or credit frame, got kind %d", kind)
		case kind == kindInline:
			err = r.receiveInline(bodyBytes)
		case kind == kindData:
			err = r.receiveData(bodyBytes)
		default:
			err = r.receiveControl(kind, bodyBytes)
		}
		if s.isInFrame.Store(false); err != nil {
			return err
		}
	}
}

func (r *receiver) newOffer(header *inputHeader) *Offer {
	return &Offer{
		RequestDigest: header.requestDigest,
		PeerKey:       r.route.peerKey,
		ConnectionKey: r.session,
		Channel:       r.channel,
		Lease:         r.lease,
		NoForward:     header.noForward,
		responder:     r.session,
		id:            header.id,
	}
}

func (r *receiver) receiveInline(bodyBytes int) error {
	if bodyBytes < inputHeaderBytes || bodyBytes > inputHeaderBytes+MaxInlineBytes {
		return fmt.Errorf("inline frame has %d bytes, expected %d to %d", bodyBytes, inputHeaderBytes, inputHeaderBytes+MaxInlineBytes)
	}
	buffer, err := r.receiveInlineBody(bodyBytes)
	if err != nil {
		return err
	}
	var header inputHeader
	if err := codec.Decode(buffer.frame[:inputHeaderBytes], &header); err != nil {
		return err
	}
	offer := r.newOffer(&header)
	offer.setInline(buffer)
	r.pool.receivedBytes.Add(uint64(offer.InputBytes))
	r.pool.handler.HandleOffer(offer)
	return nil
}

// receiveInlineBody takes a buffer for an anonymous sender only once all bytes have arrived.
func (r *receiver) receiveInlineBody(bodyBytes int) (buffer *Buffer, err error) {
	var received []byte
	if r.lease.IsAnonymous() {
		if received, err = transport.ReadIncrementally(bodyBytes, r.conn.ReceiveBody); err != nil {
			return nil, err
		}
	}
	buffer = newInlineBuffer(bodyBytes - inputHeaderBytes)
	return buffer, r.conn.ReceiveBody(buffer.frame[copy(buffer.frame, received):])
}

func (r *receiver) receiveControl(kind uint8, bodyBytes int) error {
	if bodyBytes > maxControlBytes {
		return fmt.Errorf("frame of kind %d has %d bytes, the limit is %d", kind, bodyBytes, maxControlBytes)
	}
	body := r.body[:bodyBytes]
	if err := r.conn.ReceiveBody(body); err != nil {
		return err
	}
	switch kind {
	case kindOffer, kindStream:
		return r.handleOffer(kind, body)
	case kindCredit:
		return nil
	case kindSelect:
		return codec.Decode(body, &r.selected)
	case kindCancel:
		return r.handleCancel(body)
	case kindPull:
		return r.handlePull(body)
	case kindStatus:
		if err := codec.Decode(body, &r.status); err != nil {
			return err
		}
		r.handleStatus(&r.status)
		return nil
	default:
		return fmt.Errorf("unknown frame kind %d", kind)
	}
}

func (r *receiver) handleOffer(kind uint8, body []byte) error {
	var message streamMessage
	layout := codec.Value(&message)
	if kind == kindOffer {
		layout = &message.offerMessage
	}
	if err := codec.Decode(body, layout); err != nil {
		return err
	}
	offer := r.newOffer(&message.inputHeader)
	offer.InputBytes, offer.Authorization = int(message.inputBytes), message.authorization
	offer.Mode, offer.ForwardTo, offer.CanResume = message.mode, message.forwardTo, kind == kindStream
	if offer.InputBytes <= MaxInlineBytes {
		return fmt.Errorf("offer of %d bytes, expected more than %d", message.inputBytes, MaxInlineBytes)
	}
	if err := r.addOffer(offer); err != nil {
		return err
	}
	r.pool.handler.HandleOffer(offer)
	return nil
}

func (s *session) addOffer(offer *Offer) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.err != nil:
		return s.err
	case offer.id == 0 || s.incoming[offer.id] != nil:
		return fmt.Errorf("offer has transfer ID %d, which is zero or in use", offer.id)
	case len(s.incoming) >= maxTransfers:
		return fmt.Errorf("more than %d open offers", maxTransfers)
	case s.channel != nil && len(s.incoming) >= maxChannelTransfers:
		return fmt.Errorf("more than %d open offers on a channel", maxChannelTransfers)
	case offer.Mode == StartAtOnce && s.channel == nil && offer.PeerKey == record.PublicKey{}:
		return fmt.Errorf("transfer %d starts at once, but its sender is anonymous", offer.id)
	case s.incoming == nil:
		s.incoming = make(map[transferID]*Offer)
	}
	s.incoming[offer.id] = offer
	s.startTickingLocked()
	return nil
}

func (r *receiver) handleCancel(body []byte) error {
	var id transferID
	if err := codec.Decode(body, &id); err != nil {
		return err
	}
	r.mutex.Lock()
	offer := r.incoming[id]
	delete(r.incoming, id)
	r.mutex.Unlock()
	if offer != nil && offer.target != nil {
		r.pool.handler.HandleInput(offer, context.Canceled)
	}
	return nil
}

func (r *receiver) handlePull(body []byte) error {
	var message pullMessage
	if err := codec.Decode(body, &message); err != nil {
		return err
	}
	code := getStatusCode(r.pool.handler.HandlePull(message.requestDigest, r.route.peerKey))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sendStatusLocked(message.id, code, 0)
	return nil
}

// receiveData reads a frame straight into the buffer of the selected transfer.
func (r *receiver) receiveData(bodyBytes int) error {
	r.pool.receivedBytes.Add(uint64(bodyBytes))
	r.mutex.Lock()
	offer := r.incoming[r.selected]
	if offer == nil || offer.target == nil {
		// The transfer has ended. The status shows the sender that its remaining bytes still drain.
		r.sendStatusLocked(0, statusReceiving, 0)
		r.mutex.Unlock()
		return r.discardBody(bodyBytes)
	}
	r.filling = offer
	offer.target.Retain()
	r.mutex.Unlock()
	unreadBytes, err := r.fillTarget(offer, bodyBytes)
	r.mutex.Lock()
	isInterrupted := r.filling == nil
	r.filling = nil
	r.mutex.Unlock()
	offer.target.Release()
	if isInterrupted && (err == nil || errors.Is(err, os.ErrDeadlineExceeded)) {
		_ = r.conn.SetReadDeadline(time.Time{}) // A closed conn fails the next read.
		return r.discardBody(unreadBytes)
	}
	if err == nil && offer.target.IsComplete() {
		r.pool.handler.HandleInput(offer, nil)
	}
	return err
}

// fillTarget appends a data frame to the target of offer. finishOffer interrupts it with a read deadline.
func (r *receiver) fillTarget(offer *Offer, bodyBytes int) (unreadBytes int, err error) {
	if bodyBytes == 0 || len(offer.target.getUnfilled(bodyBytes)) < bodyBytes {
		return 0, fmt.Errorf("data frame of %d bytes is empty or exceeds the offered %d bytes", bodyBytes, offer.InputBytes)
	}
	readFull := func(chunk []byte) error {
		byteCount, err := r.conn.ReceiveBodyUntilDeadline(chunk)
		bodyBytes -= byteCount
		return err
	}
	for bodyBytes > 0 {
		if err := offer.receiveChunk(bodyBytes, readFull); err != nil {
			return bodyBytes, err
		}
		r.markHeard()
	}
	return 0, nil
}

func (r *receiver) discardBody(bodyBytes int) error {
	scratch := make([]byte, min(bodyBytes, discardChunkBytes))
	for ; bodyBytes > 0; bodyBytes -= len(scratch) {
		if err := r.conn.ReceiveBody(scratch[:min(bodyBytes, len(scratch))]); err != nil {
			return err
		}
		r.heard.Store(true)
	}
	return nil
}

func (s *session) acceptOffer(offer *Offer, target *Buffer) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.incoming[offer.id] != offer {
		return false
	}
	// A worker that is sending already needs no status before the first tick.
	if offer.target = target; offer.Mode != StartAtOnce || s.channel != nil {
		s.sendStatusLocked(offer.id, statusReceiving, target.GetFilledBytes())
	}
	return true
}

func (s *session) finishOffer(offer *Offer, err error) {
	if offer.id == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if offer.Inline == nil {
		if s.incoming[offer.id] != offer {
			return
		}
		delete(s.incoming, offer.id)
	}
	if s.filling == offer {
		// Otherwise a sender that stops inside a frame would keep the target in memory.
		s.filling = nil
		_ = s.conn.SetReadDeadline(time.Now()) // It fails only if conn is closed, which also ends the read.
	}
	s.sendStatusLocked(offer.id, getStatusCode(err), 0)
}
