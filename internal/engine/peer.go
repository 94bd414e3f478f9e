package engine

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A peer's messages are paced by their cost: messageCost each, and 1 for each block. That
	// allows 6,000 proposals a second, or a catch-up at 7,000 rounds a second.
	messageCost       = 8
	peerCostPerSecond = 54_000
	peerCostBurst     = peerCostPerSecond

	// admissionTimeout is how long a reader waits for the replay or the backlog before it starts to
	// drop consensus messages. It cannot wait longer, since the application may itself be waiting
	// for one of the seat's own messages, further back on the same connection.
	admissionTimeout = 250 * time.Millisecond

	maxQueuedReads     = 4
	readBytesPerSecond = 64 << 20
	// minReadBytes is charged for a read that finds little.
	minReadBytes = 256 << 10
	// maxQueuedResponseBytes keeps responses from filling the send queue, which would disconnect.
	maxQueuedResponseBytes = 8 << 20
)

// Every consensus message must fit a frame, and no kind may belong to the seat.
const (
	_ = uint(transport.MaxPeerMessageBytes - consensus.MaxMessageBytes)
	_ = transport.FirstSeatKind - 1 - consensus.LastKind
)

var errMessagesDropped = errors.New("reconnecting, because messages were dropped while this seat was behind")

// peer is the engine's state for one other seat.
type peer struct {
	pauseUntil atomic.Int64 // The core's Output.PauseUntil.
	costRate   *rate.Limiter
	reads      chan consensus.Read
	connected  bool // Guarded by Engine.mutex.
	dropping   bool // Whether the connection has lost a message. Owned by the peer's handlers.
}

func (e *Engine) registerHandlers() {
	for owner := range e.peers {
		e.peers[owner].costRate = rate.NewLimiter(peerCostPerSecond, peerCostBurst)
		e.peers[owner].reads = make(chan consensus.Read, maxQueuedReads)
	}
	for kind := consensus.FirstKind; kind <= consensus.LastKind; kind++ {
		e.config.Peers.Handle(kind, func(from record.Owner, body []byte) error { return e.receiveMessage(from, kind, body) })
	}
	e.config.Peers.HandleConnect(func(owner record.Owner) { e.setConnected(owner, true) })
	e.config.Peers.HandleDisconnect(func(owner record.Owner) { e.setConnected(owner, false) })
}

func (e *Engine) setConnected(owner record.Owner, connected bool) {
	e.mutex.Lock()
	defer e.unlockAndNotifyWriter()
	e.peers[owner].connected, e.peers[owner].dropping = connected, false
	if e.running {
		e.core.SetConnected(owner, connected)
		e.advanceLocked(e.readClocks())
	}
}

// receiveMessage runs on the goroutine that reads from the peer.
func (e *Engine) receiveMessage(from record.Owner, kind uint8, body []byte) error {
	sender := &e.peers[from]
	switch {
	case e.backlog.isFull() && e.canHandleWithoutApplier(kind):
	case !e.hasRoom() && (sender.dropping || !e.waitForRoom()):
		sender.dropping = true
		e.droppedMessages.Add(1)
		return nil
	case sender.dropping:
		return errMessagesDropped // A new connection makes both cores repeat what matters.
	}
	message, err := e.verified.DecodeMessage(e.config.Manifest, kind, body)
	if err != nil {
		e.invalidMessages.Add(1)
		return err
	}
	e.runEvent(func(now consensus.Time) { e.core.Receive(now, from, message) })
	now := time.Now()
	costDelay := sender.costRate.ReserveN(now, messageCost+len(message.Blocks)).DelayFrom(now)
	sleepUnlessClosed(max(costDelay, time.Duration(sender.pauseUntil.Load())-now.Sub(e.startTime)), e.stopped)
	return nil
}

func (e *Engine) isStarted() bool {
	select {
	case <-e.started:
		return true
	default:
		return false
	}
}

func (e *Engine) hasRoom() bool { return e.isStarted() && !e.backlog.isFull() }

// canHandleWithoutApplier reports whether a message of kind adds no commit, and the writer has room for its answer.
func (e *Engine) canHandleWithoutApplier(kind uint8) bool {
	switch kind {
	case consensus.KindFetchRequest, consensus.KindRangeRequest, consensus.KindRecoveryQuery, consensus.KindRecoveryAnswer:
		return e.isStarted() && e.writerBytes.Load() <= maxBacklogBytes
	}
	return false
}

func (e *Engine) waitForRoom() bool {
	ctx, cancel := context.WithTimeout(context.Background(), admissionTimeout)
	defer cancel()
	select {
	case <-e.started:
		return e.backlog.waitForRoom(ctx.Done())
	case <-ctx.Done():
		return false
	}
}

func sleepUnlessClosed(duration time.Duration, cancelled <-chan struct{}) {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-cancelled:
		}
	}
}

func (e *Engine) hasRoomForResponse(owner record.Owner) bool {
	return e.config.Peers.GetQueuedBytes(owner) <= maxQueuedResponseBytes
}

// serveReads answers one peer's requests for old blocks, at a bounded byte rate.
func (e *Engine) serveReads(ctx context.Context, owner record.Owner) error {
	byteRate := rate.NewLimiter(readBytesPerSecond, consensus.MaxMessageBytes)
	for {
		select {
		case read := <-e.peers[owner].reads:
			if !e.hasRoomForResponse(owner) {
				continue
			}
			response, err := read.Serve(walStore{e.wal})
			if err != nil {
				return fmt.Errorf("reading old blocks for seat %d: %w", owner, err)
			}
			e.config.Peers.Send(response.To, response.Kind, response.Body)
			chargedBytes := min(max(len(response.Body), minReadBytes), consensus.MaxMessageBytes)
			sleepUnlessClosed(byteRate.ReserveN(time.Now(), chargedBytes).Delay(), ctx.Done())
		case <-ctx.Done():
			return nil
		}
	}
}
