package upload

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/transport"
)

const (
	// chunkTimeout closes a connection whose peer keeps talking but does not read.
	chunkTimeout = 30 * time.Second
	// overtakingTimePerByte lets a small transfer overtake one of 5 MB for at most 0.5 s. Without a bound,
	// a backlog of small inputs on a full link would starve a large one past its deadline.
	overtakingTimePerByte = 100 * time.Nanosecond
)

// Transfer is an outgoing upload, push or pull.
type Transfer struct {
	session    *session
	id         transferID
	buffer     *Buffer // Nil unless the input is streamed. The transfer has one reference.
	inputBytes int
	startedAt  time.Duration // Since pool.startTime.
	progress   func(receivedBytes int)
	done       func(error)

	mode StartMode // Constant once the transfer has started.

	// The rest is guarded by session.mutex.
	accepted  bool
	sentBytes int
}

func (t *Transfer) markAcceptedLocked(status *statusMessage) {
	if t.accepted = true; t.mode == StartAtOffset {
		t.sentBytes = int(min(int64(status.receivedBytes), int64(t.inputBytes)))
	}
}

// Cancel stops the transfer. Its done function is not called, unless the transfer has already ended.
func (t *Transfer) Cancel() {
	s := t.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.outgoing[t.id] != t {
		return
	}
	delete(s.outgoing, t.id)
	if t.buffer != nil {
		s.sendControlLocked(kindCancel, encodeMessage(&t.id))
		t.buffer.Release()
	}
}

// finish is called once, after the transfer has left session.outgoing.
func (t *Transfer) finish(err error) {
	if t.buffer != nil {
		t.buffer.Release()
	}
	if err == nil && t.progress != nil {
		t.progress(t.inputBytes)
	}
	t.done(err)
}

// startStream offers the buffer of transfer with message.
func (s *session) startStream(transfer *Transfer, message streamMessage) {
	transfer.mode, transfer.accepted, message.inputBytes = message.mode, message.mode == StartAtOnce, uint32(transfer.inputBytes)
	s.startTransfer(transfer, kindStream, encodeMessage(&message))
	s.wakeSender()
}

// startTransfer sends the first frame of transfer, after writing the transfer ID into its first bytes.
func (s *session) startTransfer(transfer *Transfer, kind uint8, body []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastID = max(s.lastID+1, 1)
	transfer.session, transfer.id, transfer.startedAt = s, s.lastID, time.Since(s.pool.startTime)
	binary.BigEndian.PutUint32(body, uint32(transfer.id))
	var err error
	if len(s.outgoing) >= maxTransfers {
		err = fmt.Errorf("%w: %d transfers are open", ErrStalled, len(s.outgoing))
	} else {
		err = s.sendLocked(kind, body)
	}
	if err != nil {
		go transfer.finish(err)
		return
	}
	if s.outgoing == nil {
		s.outgoing = make(map[transferID]*Transfer)
	}
	s.outgoing[transfer.id] = transfer
	if transfer.buffer != nil && !transfer.buffer.IsComplete() {
		transfer.buffer.addSender(s)
	}
	s.startTickingLocked()
}

func (s *session) handleStatus(status *statusMessage) {
	s.mutex.Lock()
	transfer := s.outgoing[status.id]
	if transfer == nil {
		s.mutex.Unlock()
		return
	}
	if status.code != statusReceiving {
		delete(s.outgoing, status.id)
		s.mutex.Unlock()
		transfer.finish(statusErrors[status.code])
		return
	}
	if !transfer.accepted && transfer.buffer != nil {
		transfer.markAcceptedLocked(status)
	}
	receivedBytes := int(min(int64(status.receivedBytes), int64(transfer.sentBytes)))
	s.mutex.Unlock()
	s.wakeSender()
	if transfer.progress != nil {
		transfer.progress(receivedBytes)
	}
}

// wakeSender starts sendChunks if a transfer has bytes to send.
func (s *session) wakeSender() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.wakeSenderLocked()
}

func (s *session) wakeSenderLocked() {
	if !s.sending && s.conn != nil && s.selectTransferLocked() != nil {
		s.sending = true
		go s.sendChunks(s.conn)
	}
}

// getRankLocked orders transfers of about the same age by their bytes left, and others by age.
func (t *Transfer) getRankLocked() time.Duration {
	return t.startedAt + time.Duration(t.inputBytes-t.sentBytes)*overtakingTimePerByte
}

// selectTransferLocked returns the transfer with the lowest rank, among those with bytes to send.
func (s *session) selectTransferLocked() *Transfer {
	var first *Transfer
	for _, t := range s.outgoing {
		if t.accepted && t.sentBytes < len(t.buffer.GetBytes()) &&
			(first == nil || t.getRankLocked() < first.getRankLocked()) {
			first = t
		}
	}
	return first
}

var chunkPool = sync.Pool{New: func() any { return new([maxFrameBytes]byte) }}

// sendChunks writes until no transfer has bytes to send. It writes copies, so a peer that does not read retains no Buffer.
func (s *session) sendChunks(conn *transport.Conn) {
	scratch := chunkPool.Get().(*[maxFrameBytes]byte)
	timeout := time.AfterFunc(chunkTimeout, func() { _ = conn.Close() })
	defer timeout.Stop()
	for {
		s.mutex.Lock()
		transfer := s.selectTransferLocked()
		if transfer == nil {
			s.sending = false
			s.mutex.Unlock()
			chunkPool.Put(scratch)
			return
		}
		if transfer.id != s.selectedID {
			s.selectedID = transfer.id
			s.sendControlLocked(kindSelect, encodeMessage(&transfer.id))
		}
		chunk := transfer.buffer.GetBytes()[transfer.sentBytes:]
		chunk = chunk[:min(len(chunk), maxFrameBytes)]
		transfer.sentBytes += len(chunk)
		s.pool.sentBytes.Add(uint64(len(chunk)))
		transfer.buffer.Retain()
		s.mutex.Unlock()
		chunk = scratch[:copy(scratch[:], chunk)]
		transfer.buffer.Release()

		if timeout.Reset(chunkTimeout); conn.SendBlocking(context.Background(), kindData, chunk) != nil {
			return // conn may still read scratch.
		}
	}
}
