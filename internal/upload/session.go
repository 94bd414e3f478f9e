package upload

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// tickInterval paces progress reports and the silence check, while a session has transfers.
	// Silence is counted in ticks, so a pause of this process is not the peer's silence.
	tickInterval = 250 * time.Millisecond
	// dialRoundTrips, for TCP and TLS, is the longest silence of a healthy peer.
	dialRoundTrips = 2
	// senderTimeout is how long a sender with accepted offers, or inside a frame, may be silent.
	senderTimeout = 10 * time.Second
	// unclaimedBodyTimeout bounds a frame or PUT body that no task has claimed, and that no job's end interrupts
	// therefore. It exceeds a job's deadline.
	unclaimedBodyTimeout = time.Minute
	// maxTransfers bounds a session's transfers in each direction, and its backlog.
	maxTransfers = 4096
)

type queuedFrame struct {
	kind uint8
	body []byte
}

// session multiplexes transfers on one connection. An idle session has one goroutine and no timer.
type session struct {
	pool        *pool
	route       route
	lease       *transport.Lease // Nil for a dialed connection.
	channel     *Channel         // Nil unless the connection has channelProtocol.
	idleTimeout time.Duration
	// lastActive is the time.Duration from pool.startTime to the last frame in either direction.
	lastActive atomic.Int64
	// heard is set by each received frame and cleared by each tick.
	heard atomic.Bool
	// isInFrame is set while the receiving goroutine handles a frame.
	isInFrame atomic.Bool

	mutex      sync.Mutex
	conn       *transport.Conn          // Nil while dialing. Guarded by mutex, like the fields below.
	backlog    []queuedFrame            // Frames that wait for conn.
	err        error                    // Why new transfers fail: the session is closed, or its dial stalled.
	closed     bool                     // Whether close has run.
	lastID     transferID               // Of the newest outgoing transfer.
	selectedID transferID               // Of the last kindSelect frame that was sent.
	outgoing   map[transferID]*Transfer // Transfers that wait for a final status.
	incoming   map[transferID]*Offer    // Offers that wait for Finish.
	filling    *Offer                   // The offer into whose target the receiving goroutine reads.
	readCount  uint64                   // Of conn, at the last tick or the start of the ticks.
	sending    bool                     // Whether a goroutine runs sendChunks.
	timer      *time.Timer              // Calls runTick.
	ticking    bool                     // Whether timer is set.
	silence    time.Duration            // Since the last frame, while there were transfers.

	// interval is that of the running timer, and tickedTime the sum of those since the ticks began.
	interval, tickedTime time.Duration
	// ticksForFrame is true if startFrame set timer. A new transfer then restarts it.
	ticksForFrame bool
	// unclaimedTime is how long the current frame has been read while filling was nil.
	unclaimedTime time.Duration
}

func (s *session) markActive() { s.lastActive.Store(int64(time.Since(s.pool.startTime))) }

func (s *session) getIdleTime() time.Duration {
	return time.Since(s.pool.startTime) - time.Duration(s.lastActive.Load())
}

func (s *session) markHeard() {
	s.heard.Store(true)
	s.markActive()
}

// attachConn ends the dial, and reports whether the session is still open.
func (s *session) attachConn(conn *transport.Conn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed || s.pool.ctx.Err() != nil {
		return false
	}
	s.conn, s.err, s.silence = conn, nil, 0
	for _, frame := range s.backlog {
		s.sendControlLocked(frame.kind, frame.body)
	}
	s.backlog = nil
	s.wakeSenderLocked()
	return true
}

// sendLocked queues a frame. It retains body.
func (s *session) sendLocked(kind uint8, body []byte) error {
	s.markActive()
	switch {
	case s.err != nil:
		return s.err
	case s.conn != nil:
		if err := s.conn.Send(kind, body); err != nil {
			if s.conn.Err() != nil {
				return fmt.Errorf("%w: %w", ErrUnreachable, err)
			}
			return fmt.Errorf("%w: %w", ErrStalled, err)
		}
	case len(s.backlog) >= maxTransfers:
		return fmt.Errorf("%w: %d frames wait for the connection", ErrStalled, len(s.backlog))
	default:
		s.backlog = append(s.backlog, queuedFrame{kind, body})
		s.startTickingLocked()
	}
	return nil
}

// sendControlLocked queues a frame without which the peer would wait forever. If it cannot, it
// closes the connection, and the receiving goroutine closes the session.
func (s *session) sendControlLocked(kind uint8, body []byte) {
	if s.sendLocked(kind, body) != nil && s.conn != nil {
		_ = s.conn.Close()
	}
}

// sendUntracked queues a frame that gets no status, or drops it.
func (s *session) sendUntracked(kind uint8, body []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.sendLocked(kind, body)
}

func (s *session) sendStatusLocked(id transferID, code statusCode, receivedBytes int) {
	s.sendControlLocked(kindStatus, encodeMessage(&statusMessage{id: id, code: code, receivedBytes: uint32(receivedBytes)}))
}

// takeHeardLocked reports whether the peer has sent a frame, or a part of one, since the last call.
func (s *session) takeHeardLocked() bool {
	previousCount := s.readCount
	if s.conn != nil {
		s.readCount = s.conn.GetReadCount()
	}
	return s.heard.Swap(false) || s.isInFrame.Load() && s.readCount != previousCount
}

// startFrame starts the silence check for the body of a frame.
func (s *session) startFrame() {
	s.markHeard()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unclaimedTime = 0
	if s.isInFrame.Store(true); !s.closed && !s.ticking {
		s.startTickingLocked()
		s.ticksForFrame = true
	}
}

func (s *session) startTickingLocked() {
	if s.ticking && !s.ticksForFrame {
		return
	}
	s.ticking, s.ticksForFrame, s.silence = true, false, 0
	s.takeHeardLocked()
	s.tickedTime = 0
	s.scheduleTickLocked()
}

// restartTicks follows a request on a channel, whose input comes next.
func (s *session) restartTicks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tickedTime = 0; s.ticking && s.interval > minChannelTickInterval {
		s.scheduleTickLocked()
	}
}

func (s *session) scheduleTickLocked() {
	if s.interval = tickInterval; s.channel != nil {
		s.interval = min(max(s.tickedTime/4, minChannelTickInterval), tickInterval)
	}
	if s.timer == nil {
		s.timer = time.AfterFunc(s.interval, s.runTick)
	} else {
		s.timer.Reset(s.interval)
	}
}

func (s *session) getSenderTimeout() time.Duration {
	if s.channel != nil {
		return channelSenderTimeout
	}
	return senderTimeout
}

// runTick reports the progress of incoming transfers and detects a silent peer.
func (s *session) runTick() {
	isHung := s.isReceiving() && s.pool.isHung != nil && s.pool.isHung()
	s.mutex.Lock()
	if s.isInFrame.Load() && s.filling == nil {
		if s.unclaimedTime += s.interval; s.unclaimedTime >= unclaimedBodyTimeout {
			s.mutex.Unlock()
			s.close(fmt.Errorf("%w: a frame is incomplete after %v", ErrStalled, unclaimedBodyTimeout))
			return
		}
	}
	s.tickedTime += s.interval
	if s.silence += s.interval; s.takeHeardLocked() {
		s.silence = 0
	}
	silence, dialing := s.silence, s.conn == nil
	stalled := len(s.outgoing)+len(s.backlog) > 0 && s.isStalledLocked() || (len(s.incoming) > 0 || s.isInFrame.Load()) && silence >= s.getSenderTimeout()
	if s.ticking = !stalled && (len(s.outgoing)+len(s.backlog)+len(s.incoming) > 0 || s.isInFrame.Load()); s.ticking {
		if s.scheduleTickLocked(); !isHung {
			s.reportProgressLocked()
		}
	}
	if stalled && dialing {
		// The dial goes on, for a peer that is only slow. Until it ends, transfers fail at once.
		s.failTransfers(fmt.Errorf("%w to %s after %v", ErrNotConnected, s.route.address, silence))
		return
	}
	s.mutex.Unlock()
	if stalled {
		s.close(fmt.Errorf("%w for %v", ErrStalled, silence))
	}
}

func (s *session) isReceiving() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.incoming) > 0 || s.isInFrame.Load()
}

func (s *session) reportProgressLocked() {
	if s.channel != nil && len(s.incoming) == 0 {
		s.sendStatusLocked(0, statusReceiving, 0)
	}
	for id, offer := range s.incoming {
		if offer.target != nil {
			s.sendStatusLocked(id, statusReceiving, len(offer.target.GetBytes()))
		}
	}
}

// isStalledLocked reports whether the peer should have answered an outgoing frame by now. It cannot
// answer an inline input before the last byte, and three of them may share the uplink.
func (s *session) isStalledLocked() bool {
	timeout := s.pool.stallTimeout + dialRoundTrips*transport.GetRoundTrip(s.pool.network)
	if s.silence < timeout {
		return false
	}
	inlineBytes := 0
	for _, transfer := range s.outgoing {
		if transfer.buffer == nil && s.conn != nil {
			inlineBytes = max(inlineBytes, transfer.inputBytes)
		}
	}
	return s.silence >= timeout+record.VoteQuorum*time.Duration(inlineBytes)*MaxTimePerByte
}

// close fails every transfer with cause. The caller must hold no lock.
func (s *session) close(cause error) {
	s.pool.removeSession(s)
	s.mutex.Lock()
	if s.closed {
		s.mutex.Unlock()
		return
	}
	s.closed = true
	if s.timer != nil {
		s.timer.Stop()
	}
	if s.conn != nil {
		_ = s.conn.Close()
	}
	s.failTransfers(cause)
}

// failTransfers is called with mutex held, and releases it before the callbacks.
func (s *session) failTransfers(cause error) {
	outgoing, incoming := s.outgoing, s.incoming
	s.err, s.outgoing, s.incoming, s.backlog = cause, nil, nil, nil
	s.mutex.Unlock()
	// Callers that start their transfers again keep their order.
	for _, id := range slices.Sorted(maps.Keys(outgoing)) {
		outgoing[id].finish(cause)
	}
	for _, offer := range incoming {
		if offer.target != nil {
			s.pool.handler.HandleInput(offer, cause)
		}
	}
}
