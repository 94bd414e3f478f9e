package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/autopaho"
	"github.com/eclipse/paho.golang/paho"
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
	// maxPendingPublications bounds the replies that wait for the broker's ack.
	maxPendingPublications = 256
	keepAliveSeconds       = 20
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
	connection   *autopaho.ConnectionManager
	started      chan struct{}
	publications *semaphore.Weighted
	warnings     rate.Sometimes
	goroutines   sync.WaitGroup
}

func (g *gateway) serveMQTT(ctx context.Context) error {
	undelivered, err := g.outbox.ListUndelivered()
	if err != nil {
		return err
	}
	s := &mqttSource{
		gateway: g, ctx: ctx, started: make(chan struct{}), publications: semaphore.NewWeighted(maxPendingPublications), warnings: rate.Sometimes{Interval: warningInterval},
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
		KeepAlive: keepAliveSeconds, ReconnectBackoff: autopaho.NewConstantBackoff(brokerRetryInterval),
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
	if s.ctx.Err() != nil {
		return true, nil
	}
	// An ack fails only after a disconnection. The broker then sends the message again.
	message, ack := received.Packet, func() { _ = received.Client.Ack(received.Packet) }
	topic, hasPrefix := strings.CutPrefix(message.Topic, s.config.MQTT.TopicPrefix+"/")
	deviceName, levels, _ := strings.Cut(topic, "/")
	kind, options, _ := strings.Cut(levels, "/")
	if !hasPrefix || kind != "jobs" {
		s.warnSometimes("ignoring a message", fmt.Errorf("topic %.200q is from a subscription with an earlier topic_prefix", message.Topic))
		ack()
		return true, nil
	}
	job, key, err := s.acceptMessage(deviceName, options, message)
	s.goroutines.Go(func() {
		if job != nil {
			err = job.StoreForDelivery()
			s.goroutines.Go(func() { s.deliverResult(job) })
		}
		if err == nil || s.publishReply(deviceName, key, s.reportRefusal(sourceMQTT, key, err).encode(), false) {
			ack()
		}
	})
	return true, nil
}

// acceptMessage also returns the key that the topic states, if it is valid.
func (s *mqttSource) acceptMessage(deviceName, optionText string, message *paho.Publish) (_ *outbox.Job, key string, _ error) {
	options, optionError := parseOptions(optionText, jobOptionNames)
	request, requestError := parseJobRequest(options)
	device, deviceError := s.devices.FindDevice(deviceName)
	if err := cmp.Or(deviceError, optionError, requestError); err != nil {
		return nil, request.key, err
	}
	// The broker repeats a message under its packet ID. It never repeats one with QoS 0, which has none.
	if request.origin = fmt.Sprint(message.PacketID, " ", optionText); message.QoS == 0 {
		request.origin = rand.Text()
	}
	job, err := s.acceptJob(s.ctx, device, &request, bytes.NewReader(message.Payload), int64(len(message.Payload)))
	return job, request.key, err
}

func (s *mqttSource) deliverResult(job *outbox.Job) {
	deviceName, key := job.GetKey()
	if job.WaitForResult(s.ctx) == nil && s.ctx.Err() == nil {
		s.publishReply(deviceName, key, (&notice{Status: statusPending, Key: key, Reason: job.ExplainDelay()}).encode(), false)
	}
	select {
	case <-job.Done():
	case <-s.ctx.Done():
		return
	}
	if s.publishReply(deviceName, key, encodeResult(key, job.GetResult()), true) {
		_ = job.ConfirmDelivery() // Otherwise the next start delivers it again.
	}
}

// publishReply reports false if the gateway stops first. If repeats is true, it tries until the broker accepts the message.
func (s *mqttSource) publishReply(deviceName, key string, payload []byte, repeats bool) bool {
	message := &paho.Publish{Topic: s.config.MQTT.TopicPrefix + "/" + deviceName + "/results", QoS: 1, Payload: payload}
	if key != "" {
		message.Topic += "/" + strings.ReplaceAll(url.QueryEscape(key), "+", "%20")
	}
	for s.connection.AwaitConnection(s.ctx) == nil && s.publications.Acquire(s.ctx, 1) == nil {
		_, err := s.connection.Publish(s.ctx, message)
		if s.publications.Release(1); err == nil {
			return true
		}
		if s.warnSometimes("cannot publish to "+message.Topic, err); !repeats {
			return s.ctx.Err() == nil
		}
		precisetimer.SleepUnlessCanceled(s.ctx, brokerRetryInterval)
	}
	return false
}
