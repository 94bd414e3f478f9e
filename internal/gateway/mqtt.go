package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/autopaho"
	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"github.com/eclipse/paho.golang/paho/session/state"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/gateway/outbox"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

const (
	sourceMQTT = "mqtt"

	// maxUnackedMessages bounds the messages that the broker sends ahead. With ackInterval, it allows 25,000 a second.
	maxUnackedMessages = 256
	ackInterval        = 10 * time.Millisecond
	// maxPendingPublications bounds the results, and separately the notices, that wait for the broker's ack.
	maxPendingPublications = 256
	brokerRetryInterval    = time.Second
	// skipRetained is the Retain Handling with which a subscription gets no old message, which would be another job at each start.
	skipRetained = 2
	// warningInterval limits the log lines about an error that recurs.
	warningInterval = time.Minute
)

// mqttSource takes jobs from PREFIX/DEVICE/jobs/OPTIONS, and publishes to PREFIX/DEVICE/results/KEY. The broker keeps a
// message until its job is stored, and the outbox keeps a result until the broker has it.
type mqttSource struct {
	*gateway
	ctx context.Context
	// connection is set once started is closed.
	connection *autopaho.ConnectionManager
	started    chan struct{}
	// link is the last connection.
	link                                   atomic.Pointer[brokerLink]
	resultPublications, noticePublications *semaphore.Weighted
	warnings                               rate.Sometimes
	goroutines                             sync.WaitGroup
}

func (g *gateway) serveMQTT(ctx context.Context) error {
	undelivered, err := g.outbox.ListUndelivered()
	if err != nil {
		return err
	}
	s := &mqttSource{
		gateway: g, ctx: ctx, started: make(chan struct{}), warnings: rate.Sometimes{Interval: warningInterval},
		resultPublications: semaphore.NewWeighted(maxPendingPublications), noticePublications: semaphore.NewWeighted(maxPendingPublications),
	}
	if s.connection, err = autopaho.NewConnection(ctx, s.newClientConfig()); err != nil {
		return err
	}
	close(s.started)
	for _, job := range undelivered {
		s.goroutines.Go(func() { s.deliverResult(job) })
	}
	<-s.connection.Done()
	s.goroutines.Wait()
	return nil
}

func (s *mqttSource) newClientConfig() autopaho.ClientConfig {
	broker := s.config.Broker
	return autopaho.ClientConfig{
		ServerUrls: []*url.URL{broker.URL}, TlsCfg: &tls.Config{RootCAs: broker.RootCAs, ServerName: broker.URL.Hostname()},
		ConnectUsername: s.config.MQTT.Username, ConnectPassword: broker.Password,
		AttemptConnection: s.dialBroker, KeepAlive: keepAliveSeconds, ReconnectBackoff: autopaho.NewConstantBackoff(brokerRetryInterval),
		SessionExpiryInterval: math.MaxUint32, // The broker queues jobs for as long as the gateway is away.
		ConnectPacketBuilder: func(packet *paho.Connect, _ *url.URL) (*paho.Connect, error) {
			packet.Properties.ReceiveMaximum = new(uint16(maxUnackedMessages))
			return packet, nil
		},
		OnConnectionUp: func(connection *autopaho.ConnectionManager, _ *paho.Connack) {
			s.goroutines.Go(func() { s.subscribeToJobs(connection) })
		},
		OnConnectionDown: func() bool {
			s.metrics.isBrokerConnected.Store(false)
			s.logger.Warn("lost the connection to the MQTT broker", "broker", broker.URL.String())
			return true
		},
		OnConnectError: func(err error) { s.warnSometimes("cannot connect to the MQTT broker", err) },
		ClientConfig: paho.ClientConfig{
			ClientID: s.config.MQTT.ClientID, EnableManualAcknowledgment: true, SendAcksInterval: ackInterval,
			Session: observedSession{state.NewInMemory(), s}, PingHandler: pinger{paho.NewDefaultPinger()},
			PacketTimeout:     math.MaxInt64, // A timeout leaves a message in the session, so another attempt would only add a copy.
			OnPublishReceived: []func(paho.PublishReceived) (bool, error){s.handleMessage},
		},
	}
}

func (s *mqttSource) warnSometimes(message string, err error) {
	if s.ctx.Err() == nil {
		s.warnings.Do(func() { s.logger.Warn(message, "broker", s.config.Broker.URL.String(), "error", err) })
	}
}

// subscribeToJobs repeats its request until the broker accepts it or the connection ends.
func (s *mqttSource) subscribeToJobs(connection *autopaho.ConnectionManager) {
	filter := s.config.MQTT.TopicPrefix + "/+/jobs/#"
	for {
		_, err := connection.Subscribe(s.ctx, &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: filter, QoS: 1, RetainHandling: skipRetained}}})
		if err == nil {
			s.metrics.isBrokerConnected.Store(true)
			s.logger.Info("subscribed", "broker", s.config.Broker.URL.String(), "filter", filter)
			return
		}
		s.warnSometimes("cannot subscribe to "+filter, err)
		if errors.Is(err, autopaho.ConnectionDownError) || !precisetimer.SleepUnlessCanceled(s.ctx, brokerRetryInterval) {
			return
		}
	}
}

// handleMessage is called for one message at a time, which keeps each device's order. The syncs of many overlap.
func (s *mqttSource) handleMessage(received paho.PublishReceived) (bool, error) {
	<-s.started
	link, message := s.link.Load(), received.Packet
	arrived := arrival{payload: message.Payload, receivedAt: time.Now()}
	if message.QoS > 0 {
		arrived = <-link.arrivals
		defer link.readAhead.Release(arrived.heldBytes)
	}
	if s.ctx.Err() != nil || link.hasSkippedMessage && message.QoS > 0 {
		return true, nil
	}
	// An ack fails only after a disconnection. The broker then sends the message again.
	ack := func() { _ = received.Client.Ack(message) }
	topic, hasPrefix := strings.CutPrefix(message.Topic, s.config.MQTT.TopicPrefix+"/")
	deviceName, levels, _ := strings.Cut(topic, "/")
	kind, options, _ := strings.Cut(levels, "/")
	if !hasPrefix || kind != "jobs" {
		s.warnSometimes("ignoring a message", fmt.Errorf("topic %.200q is from a subscription with an earlier topic_prefix", message.Topic))
		ack()
		return true, nil
	}
	job, key, err := s.acceptMessage(deviceName, options, message, arrived)
	for delay := ackInterval; isTemporary(err); delay = min(2*delay, brokerRetryInterval) {
		// The broker keeps this message and the later ones.
		if s.reportWaiting(err); delay == brokerRetryInterval {
			s.outbox.ProbePort(link.ctx)
		}
		if !precisetimer.SleepUnlessCanceled(link.ctx, delay) {
			link.hasSkippedMessage = true
			return true, nil
		}
		job, key, err = s.acceptMessage(deviceName, options, message, arrived)
	}
	if err == nil {
		s.goroutines.Go(func() { s.serveJob(job, ack) })
		return true, nil
	}
	refusal := s.reportRefusal(sourceMQTT, key, err)
	refusal.Topic, refusal.InputSHA256 = message.Topic, fmt.Sprintf("%x", sha256.Sum256(arrived.payload))
	s.goroutines.Go(func() {
		if s.publishNotice(deviceName, refusal) {
			ack()
		}
	})
	return true, nil
}

// isTemporary reports whether err ends as the open jobs do, or once the disk has space.
func isTemporary(err error) bool {
	return errors.Is(err, outbox.ErrTooManyJobs) && !errors.Is(err, outbox.ErrDeviceStalled) || errors.Is(err, outbox.ErrDiskFull)
}

// reportWaiting counts each attempt as a refusal, as for a file that waits.
func (s *mqttSource) reportWaiting(err error) {
	s.metrics.refusals.WithLabelValues(sourceMQTT, newRefusal("", err).Code).Inc()
	s.warnSometimes("messages wait at the MQTT broker", err)
}

// acceptMessage also returns the key that the topic states, if it is valid.
func (s *mqttSource) acceptMessage(deviceName, optionText string, message *paho.Publish, arrived arrival) (_ *outbox.Job, key string, _ error) {
	options, optionError := parseOptions(optionText, jobOptionNames)
	request, requestError := parseJobRequest(options)
	device, deviceError := s.devices.FindDevice(deviceName)
	var storeError error
	if arrived.isNewest {
		storeError = s.outbox.WritePacketID(message.PacketID)
	}
	if err := cmp.Or(deviceError, optionError, requestError, storeError); err != nil {
		return nil, request.key, err
	}
	// The broker repeats a message under its packet ID. It never repeats one with QoS 0, which has none.
	if request.origin = fmt.Sprint(message.PacketID, " ", optionText); message.QoS == 0 {
		request.origin = rand.Text()
	} else if request.derivedKeyKind = outbox.KeyDerivedNew; arrived.mayRepeat {
		request.derivedKeyKind = outbox.KeyDerived
	}
	// Acks go in order, so a message that waited for its own device's limit would stop all devices.
	request.mayExceedDeviceLimit, request.receivedAt = true, arrived.receivedAt
	job, err := s.acceptJob(s.ctx, device, &request, bytes.NewReader(arrived.payload), int64(len(arrived.payload)))
	return job, request.key, err
}

// serveJob stores a job, acks its message, and delivers its result. The job runs, so no error may refuse it.
func (s *mqttSource) serveJob(job *outbox.Job, ack func()) {
	for err := job.StoreForDelivery(); err != nil; err = job.StoreForDelivery() {
		if s.reportWaiting(err); !precisetimer.SleepUnlessCanceled(s.ctx, brokerRetryInterval) {
			return
		}
	}
	ack()
	s.deliverResult(job)
}

func (s *mqttSource) deliverResult(job *outbox.Job) {
	deviceName, key := job.GetKey()
	if job.WaitForResult(s.ctx) == nil && s.ctx.Err() == nil {
		s.publishNotice(deviceName, &notice{Status: statusPending, Key: key, Reason: job.ExplainDelay()})
	}
	select {
	case <-job.Done():
	case <-s.ctx.Done():
		return
	}
	for s.publishReply(s.resultPublications, deviceName, key, encodeResult(key, job.GetResult())) != nil {
		if !precisetimer.SleepUnlessCanceled(s.ctx, brokerRetryInterval) {
			return
		}
	}
	_ = job.ConfirmDelivery() // Otherwise the next start delivers it again.
}

// publishNotice reports false if the gateway stops first. It does not repeat a notice that the broker rejects, for which all acks would wait.
func (s *mqttSource) publishNotice(deviceName string, reply *notice) bool {
	return s.publishReply(s.noticePublications, deviceName, reply.Key, reply.encode()) == nil || s.ctx.Err() == nil
}

// publishReply waits for the broker's ack, across connections. It fails only if the gateway stops, or the broker does not allow the message.
func (s *mqttSource) publishReply(publications *semaphore.Weighted, deviceName, key string, payload []byte) error {
	message := &paho.Publish{Topic: s.config.MQTT.TopicPrefix + "/" + deviceName + "/results", QoS: 1, Payload: payload}
	if key != "" {
		message.Topic += "/" + strings.ReplaceAll(url.QueryEscape(key), "+", "%20")
	}
	for s.connection.AwaitConnection(s.ctx) == nil && publications.Acquire(s.ctx, 1) == nil {
		response, err := s.connection.Publish(s.ctx, message)
		if publications.Release(1); err == nil {
			return nil
		}
		s.warnSometimes("cannot publish to "+message.Topic, err)
		if response != nil || errors.Is(err, paho.ErrInvalidArguments) || errors.Is(err, packets.ErrEncoding) {
			return err
		}
		precisetimer.SleepUnlessCanceled(s.ctx, brokerRetryInterval)
	}
	return s.ctx.Err()
}
