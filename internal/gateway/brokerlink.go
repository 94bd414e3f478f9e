package gateway

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/url"
	"os"
	"time"

	"github.com/eclipse/paho.golang/autopaho"
	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"github.com/eclipse/paho.golang/paho/session"
	"golang.org/x/net/proxy"
	"golang.org/x/sync/semaphore"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

// This file holds the state of one connection to the MQTT broker.

const (
	keepAliveSeconds = 20
	pingInterval     = keepAliveSeconds * time.Second / 2
	// brokerSilenceTimeout ends a connection that gives no byte. The answer to a ping may wait behind a large message.
	brokerSilenceTimeout = 2 * keepAliveSeconds * time.Second
	brokerDialTimeout    = 10 * time.Second
	// maxReadAheadBytes bounds the payloads with QoS 1 that wait for handleMessage. The broker keeps the others.
	maxReadAheadBytes = 32 << 20
)

// brokerLink is the connection below TLS.
type brokerLink struct {
	net.Conn
	// ctx ends with the connection or the gateway.
	ctx    context.Context
	cancel context.CancelFunc
	// arrivals has one item for each message with QoS 1 that paho has queued.
	arrivals  chan arrival
	readAhead *semaphore.Weighted
	// Only paho's receiving goroutine uses replay, once the broker has accepted the connection.
	replay replayDetector
	// hasSkippedMessage is true if the broker must repeat a message, which later ones must not overtake. Only handleMessage uses it.
	hasSkippedMessage bool
}

// arrival is what the receiving goroutine knows of a message.
type arrival struct {
	payload    []byte
	receivedAt time.Time
	// mayRepeat is true if an earlier connection may have brought the message, and isNewest unless it may have brought later ones.
	mayRepeat, isNewest bool
	heldBytes           int64
}

func (l *brokerLink) Read(buffer []byte) (int, error) {
	if err := l.SetReadDeadline(time.Now().Add(brokerSilenceTimeout)); err != nil {
		return 0, err
	}
	return l.Conn.Read(buffer)
}

func (l *brokerLink) Close() error {
	l.cancel()
	return l.Conn.Close()
}

// dialBroker sets s.link. paho calls it only after the last connection's goroutines have ended.
func (s *mqttSource) dialBroker(ctx context.Context, settings autopaho.ClientConfig, broker *url.URL) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, brokerDialTimeout)
	defer cancel()
	dial := new(net.Dialer).DialContext
	if os.Getenv("all_proxy") != "" {
		dial = proxy.Dial
	}
	connection, err := dial(ctx, "tcp", broker.Host)
	if err != nil {
		return nil, err
	}
	link := &brokerLink{Conn: connection, arrivals: make(chan arrival, maxUnackedMessages), readAhead: semaphore.NewWeighted(maxReadAheadBytes)}
	link.ctx, link.cancel = context.WithCancel(s.ctx)
	if connection = link; broker.Scheme == "mqtts" {
		secured := tls.Client(link, settings.TlsCfg)
		if err := secured.HandshakeContext(ctx); err != nil {
			link.Close()
			return nil, err
		}
		connection = secured
	}
	s.link.Store(link)
	return packets.NewThreadSafeConn(connection), nil
}

// pinger only sends pings. brokerLink.Read notices a dead connection.
type pinger struct{ *paho.DefaultPinger }

func (pinger) Run(ctx context.Context, connection net.Conn, keepAliveSeconds uint16) error {
	interval := pingInterval
	if keepAliveSeconds > 0 {
		interval = min(interval, time.Duration(keepAliveSeconds)*time.Second/2)
	}
	for precisetimer.SleepUnlessCanceled(ctx, interval) {
		if _, err := packets.NewControlPacket(packets.PINGREQ).WriteTo(connection); err != nil {
			return err
		}
	}
	return nil
}

// observedSession shows the current brokerLink each packet, in the order of the connection.
type observedSession struct {
	session.SessionManager
	source *mqttSource
}

func (o observedSession) ConAckReceived(connection io.Writer, request *packets.Connect, response *packets.Connack) error {
	if response.SessionPresent {
		lastPacketID, err := o.source.outbox.ReadPacketID()
		if err != nil {
			return err
		}
		o.source.link.Load().replay = newReplayDetector(lastPacketID)
	}
	return o.SessionManager.ConAckReceived(connection, request, response)
}

func (o observedSession) PacketReceived(packet *packets.ControlPacket, messages chan<- *packets.Publish) error {
	link := o.source.link.Load()
	switch content := packet.Content.(type) {
	case *packets.Suback:
		link.replay.observeSubscription()
	case *packets.Publish:
		// paho would keep the payload until the ack.
		next := arrival{payload: content.Payload, receivedAt: time.Now(), heldBytes: min(int64(len(content.Payload)), maxReadAheadBytes)}
		content.Payload = nil
		isReplayed := link.replay.observeMessage(content.PacketID)
		next.mayRepeat, next.isNewest = isReplayed || content.Duplicate, !isReplayed
		if err := link.readAhead.Acquire(link.ctx, next.heldBytes); err != nil {
			return err
		}
		select {
		case link.arrivals <- next:
		case <-link.ctx.Done():
			return link.ctx.Err()
		}
	}
	return o.SessionManager.PacketReceived(packet, messages)
}
