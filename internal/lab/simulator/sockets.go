package simulator

import (
	"reflect"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// This file models TCP among clients, workers and seats. A connection keeps its order and loses nothing until it breaks.

const (
	// A connection breaks once a frame is undeliverable for retransmissionTimeout.
	retransmissionTimeout = 10 * time.Second
	frameOverheadBytes    = 64
	// handshakeDelays is the number of one-way delays before a connection's first frame leaves.
	handshakeDelays = 4
)

// socket is one end of a connection.
type socket struct {
	machine *host
	// program is nil until the connection is accepted.
	program *program
	peer    *socket
	// inbox holds the frames on their way to this end.
	inbox    []frame
	heardAt  time.Duration
	isClosed bool
	// handleClose, which may be nil, follows the close by either end.
	receive     func(message any)
	handleClose func()
}

type frame struct {
	arrivalTime time.Duration
	message     any
}

type (
	keepalive   struct{}
	endOfStream struct{}
)

// dial returns a socket that can send at once. The process on remote gets greeting with the connection.
func (p *program) dial(remote *host, greeting any, receive func(message any), handleClose func()) *socket {
	return p.openSocket(remote, greeting, handshakeDelays, receive, handleClose)
}

func (p *program) openSocket(remote *host, greeting any, delayCount time.Duration, receive func(message any), handleClose func()) *socket {
	dialed := &socket{machine: p.machine, program: p, receive: receive, handleClose: handleClose}
	dialed.peer, p.sockets = &socket{machine: remote, peer: dialed}, append(p.sockets, dialed)
	dialed.transmit(greeting, 0, 1+delayCount)
	return dialed
}

// send passes a message of the product through its encoding, so that the two ends share nothing.
func (k *socket) send(message any) {
	var body []byte
	if value, isEncodable := message.(codec.Value); isEncodable {
		body, message = codec.Append(nil, value), reflect.New(reflect.TypeOf(value).Elem()).Interface()
		requireNoError(codec.Decode(body, message.(codec.Value)))
	}
	k.transmit(message, len(body), 1)
}

// transmit does nothing on a socket that is nil or closed.
func (k *socket) transmit(message any, byteCount int, delayCount time.Duration) {
	if k == nil || k.isClosed {
		return
	}
	s, local, remote := k.machine.simulation, k.machine, k.peer.machine
	local.idleTime = max(local.idleTime, s.now)
	local.idleTime += local.applySlowdown(local.idleTime, time.Duration(frameOverheadBytes+byteCount)*local.byteDuration)
	delay := local.applySlowdown(s.now, local.latency) + remote.applySlowdown(s.now, remote.latency)
	k.peer.addFrame(frame{local.idleTime + delayCount*delay + time.Duration(s.random.ExpFloat64()*float64(delay)/8), message})
}

func (k *socket) addFrame(added frame) {
	if k.inbox = append(k.inbox, added); len(k.inbox) == 1 {
		k.machine.simulation.schedule(added.arrivalTime-k.machine.simulation.now, k.deliverFrame)
	}
}

// deliverFrame is scheduled whenever the inbox has a frame.
func (k *socket) deliverFrame() {
	s, next, receiver := k.machine.simulation, k.inbox[0], k.program
	if receiver == nil {
		receiver = k.machine.running
	}
	switch age := s.now - next.arrivalTime; {
	case !k.peer.machine.canSendTo(k.machine) || !k.machine.canSendTo(k.peer.machine) && k.program == nil:
		if age < retransmissionTimeout {
			s.schedule(min(age, time.Second)+20*time.Millisecond, k.deliverFrame)
		} else {
			k.inbox = nil
			k.peer.abort()
		}
	case k.isClosed || receiver == nil:
		if k.inbox, k.isClosed = nil, true; !k.peer.isClosed {
			k.peer.addFrame(frame{s.now + k.machine.latency + k.peer.machine.latency, endOfStream{}})
		}
	case receiver.pauseTime > s.now:
		s.schedule(min(receiver.pauseTime-s.now, time.Second), k.deliverFrame)
	default:
		if k.inbox, k.heardAt = k.inbox[1:], s.now; len(k.inbox) > 0 {
			s.schedule(k.inbox[0].arrivalTime-s.now, k.deliverFrame)
		}
		if next.message != (keepalive{}) {
			receiver.handleEvent(func() { k.handleMessage(receiver, next.message) })
		}
	}
}

func (k *socket) handleMessage(receiver *program, message any) {
	switch k.traceMessage(message); {
	case k.program == nil:
		k.program, receiver.sockets = receiver, append(receiver.sockets, k)
		receiver.acceptSocket(k, message)
	case message == (endOfStream{}):
		k.close()
	default:
		k.receive(message)
	}
}

// close calls handleClose at once.
func (k *socket) close() {
	k.transmit(endOfStream{}, 0, 1)
	k.program.sockets = slices.DeleteFunc(k.program.sockets, func(other *socket) bool { return other == k })
	handleClose := k.handleClose
	if k.isClosed, k.handleClose = true, nil; handleClose != nil {
		handleClose()
	}
}

// abort closes k from outside its process, without telling the peer.
func (k *socket) abort() {
	if !k.isClosed {
		k.isClosed = true
		k.program.schedule(0, k.close)
	}
}

func (k *socket) isOpen() bool { return k != nil && !k.isClosed }

// enableKeepalive closes k once it has heard nothing for about timeout. A pause of its own process does not count.
func (k *socket) enableKeepalive(interval, timeout time.Duration) {
	s := k.machine.simulation
	var tick func()
	silentCount := time.Duration(0)
	tick = func() {
		switch {
		case k.isClosed:
			return
		case k.program.pauseTime > s.now:
		case silentCount*interval >= timeout:
			k.program.handleEvent(k.close)
		default:
			if silentCount++; s.now-k.heardAt <= interval {
				silentCount = 0
			}
			k.transmit(keepalive{}, 0, 1)
		}
		s.schedule(interval, tick)
	}
	s.schedule(interval, tick)
}
