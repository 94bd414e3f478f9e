package upload

import (
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// MaxMessageBytes limits a message on a Channel or between workers.
const MaxMessageBytes = maxFrameBytes

// channelQueueBytes bounds the messages that wait for a device that has authenticated.
const channelQueueBytes = 8 << 20

const (
	// maxChannelTransfers bounds the buffers that a device can make its relay allocate for bytes that it has yet to send.
	maxChannelTransfers = 8
	// minChannelTickInterval starts the reports on a new input, by which its device tells a slow uplink from a stopped relay.
	minChannelTickInterval = 50 * time.Millisecond
	// channelSenderTimeout replaces senderTimeout. It covers a TLS record at a fiftieth of the slowest supported uplink.
	channelSenderTimeout = time.Minute
)

// Channel is a relay's end of a DeviceChannel. It carries messages and inputs of any size in the order of the calls,
// so that a request and its input leave in one flight.
type Channel struct {
	session *session
	handler ChannelHandler
}

// ChannelHandler gets the events of one Channel, on the goroutine that reads it.
type ChannelHandler interface {
	// HandleMessage may retain body. An error closes the channel.
	HandleMessage(body []byte) error
	// HandleClose is the last call.
	HandleClose(err error)
}

func (p *pool) serveChannel(conn *transport.Conn, accept func(*Channel) ChannelHandler) {
	conn.SetMaxQueuedBytes(anonymousQueueBytes)
	conn.DisableTCPKeepalive()
	p.mutex.Lock()
	s := p.addSessionLocked(route{}, acceptedIdleTimeout)
	s.lease, s.channel = conn.GetLease(), &Channel{session: s}
	p.mutex.Unlock()
	if s.attachConn(conn) {
		s.channel.handler = accept(s.channel)
		s.channel.receiveUntilClosed()
	}
}

func (c *Channel) receiveUntilClosed() {
	err := fmt.Errorf("%w: %w", ErrUnreachable, c.session.receiveFrames(c.session.conn))
	c.session.close(err)
	c.handler.HandleClose(err)
}

// Send queues message, which it retains. If it cannot, it closes the channel.
func (c *Channel) Send(message []byte) {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	c.session.sendControlLocked(kindMessage, message)
}

// SendNotice is Send for what concerns the channel rather than one job.
func (c *Channel) SendNotice(notice []byte) {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	c.session.sendControlLocked(kindNotice, notice)
}

// DelayAfterFailure blocks while the device sends invalid credentials too often.
func (c *Channel) DelayAfterFailure() { c.session.lease.DelayAfterFailures(c.session.pool.ctx, 1) }

// Authenticate charges the connection to owner, whose device has proven that it is the sender.
func (c *Channel) Authenticate(owner record.Owner) {
	c.session.lease.Authenticate(transport.Account(owner))
	c.session.conn.SetMaxQueuedBytes(channelQueueBytes)
}

// Close never blocks. The handler gets HandleClose.
func (c *Channel) Close() { _ = c.session.conn.Close() }

// SendMessage queues message for peer, ahead of any later inline input. It retains message, which may be lost.
func (n *Node) SendMessage(peer *record.Endpoint, message []byte) {
	n.pool.getSession(peer, false).sendUntracked(kindMessage, message)
}

func (r *receiver) receiveMessage(bodyBytes int) error {
	if r.channel == nil && (r.pool.handleMessage == nil || r.route.peerKey == record.PublicKey{}) {
		return fmt.Errorf("a message of %d bytes came on a connection that takes none", bodyBytes)
	}
	body, err := r.lease.ReadMessage(bodyBytes, r.conn.ReceiveBody)
	if err != nil {
		return err
	}
	if r.channel != nil {
		r.restartTicks()
		return r.channel.handler.HandleMessage(body)
	}
	return r.pool.handleMessage(r.route.peerKey, body)
}
