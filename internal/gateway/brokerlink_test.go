package gateway_test

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
)

// startThroughProxy starts a gateway whose link to the broker calls a function before it forwards some bytes in that direction.
func (b *broker) startThroughProxy(delayToBroker, delayToGateway func(byteCount int)) (connectionCount *atomic.Int32) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b.t, err)
	b.t.Cleanup(func() { listener.Close() })
	copyBytes := func(source, destination net.Conn, delay func(int)) {
		defer destination.Close()
		for buffer := make([]byte, 4<<10); ; {
			byteCount, readError := source.Read(buffer)
			delay(byteCount)
			if _, err := destination.Write(buffer[:byteCount]); err != nil || readError != nil {
				return
			}
		}
	}
	connectionCount = new(atomic.Int32)
	go func() {
		for gatewaySide, err := listener.Accept(); err == nil; gatewaySide, err = listener.Accept() {
			connectionCount.Add(1)
			if brokerSide, err := net.Dial("tcp", b.brokerAddress); err == nil {
				go copyBytes(gatewaySide, brokerSide, delayToBroker)
				go copyBytes(brokerSide, gatewaySide, delayToGateway)
			}
		}
	}()
	b.startInProcess(func(settings *config.Gateway) {
		settings.Broker.URL = &url.URL{Scheme: "mqtts", Host: listener.Addr().String()}
	})
	b.waitUntilSubscribed()
	return connectionCount
}

func TestMessageMayTakeLongerThanTheKeepAlive(t *testing.T) {
	const transferTime = 22 * time.Second
	b := newBroker(t, "max_keepalive 10")
	device, input := b.devices[0], newInput(largeRowCount)
	connectionCount := b.startThroughProxy(func(int) {}, func(byteCount int) {
		time.Sleep(transferTime * time.Duration(byteCount) / time.Duration(len(input)))
	})
	b.publishJob(device, "/key=a", input)
	b.verifyCertificate(b.takeReply(device, "/a"), input)
	require.EqualValues(t, 1, connectionCount.Load())
}

func TestRefusalOutlastsAStalledLink(t *testing.T) {
	const stallTime = 11 * time.Second // This exceeds paho's default timeout.
	b := newBroker(t, "max_inflight_messages 2")
	var stall sync.RWMutex
	b.startThroughProxy(func(int) {
		stall.RLock()
		defer stall.RUnlock()
	}, func(int) {})
	stall.Lock()
	// The first two refusals take the gateway's quota for publications.
	for key, qos := range []string{"0", "0", "1"} {
		b.publishJob(b.devices[0], fmt.Sprint("/cost=none&key=", key), []byte("input"), "-q", qos)
		b.waitForMetric(fmt.Sprint(`refusals_total{code="invalid_request",source="mqtt"} `, key+1))
	}
	time.Sleep(stallTime)
	stall.Unlock()
	require.Equal(t, "invalid_request", parseNotice(t, b.takeReply(b.devices[0], "/2")).Code)
}

func TestBacklogOfOneDeviceIsKeptAndBlocksNoOther(t *testing.T) {
	const messageCount = 300 // This exceeds the messages that the broker sends without an ack.
	b := newBroker(t)
	b.editConfig("max_device_open_jobs = 1\nmax_open_jobs = 400", "")
	busy, other, input := b.devices[0], b.devices[1], newInput(smallRowCount)
	b.uplink.setFilter(isAnyAddress)
	b.startInProcess()
	b.waitUntilSubscribed()
	publishBacklog := func() {
		b.runClient("mosquitto_pub", busy, []byte(strings.Repeat("line\n", messageCount)), "-l", "-t", "tallyport/"+busy.name+"/jobs")
	}
	publishBacklog()
	b.publishJob(other, "/key=a", input)
	b.waitForStatusCode(http.StatusAccepted, other, "/v1/jobs/a")
	// These exceed the gateway's limit too, and wait at the broker. HTTP still has room.
	publishBacklog()
	b.publishJob(busy, "/key=last", input)
	b.waitForMetric("open_jobs 402")
	b.queueJob(b.addDevice(), "a", input)
	b.uplink.setFilter(nil)
	require.EqualValues(t, 2*messageCount+1, b.verifyCertificate(b.takeReply(busy, "/last"), input).JobID.Sequence)
}

func TestBacklogWaitsAtTheBrokerAndNotInMemory(t *testing.T) {
	const messageCount, messageBytes = 24, 4 << 20
	b := newBroker(t)
	b.editConfig("input_memory_mib = 4", "")
	disk := stalledInputDisk{vfs.NewMem(), make(chan struct{})}
	b.disk = &limitedDisk{FS: disk}
	var receivedBytes atomic.Int64
	b.startThroughProxy(func(int) {}, func(byteCount int) { receivedBytes.Add(int64(byteCount)) })
	defer close(disk.resumed)
	for range messageCount {
		b.publishJob(b.devices[0], "", bytes.Repeat([]byte{'x'}, messageBytes))
	}
	previousBytes := int64(-1)
	for receivedBytes.Load() != previousBytes {
		previousBytes = receivedBytes.Load()
		time.Sleep(time.Second)
	}
	require.Less(t, previousBytes, int64(messageCount*messageBytes*3/4))
}

func TestOnePollServesAllMessagesBeforeIt(t *testing.T) {
	const messageCount = 250 // A poll for each would exceed testTimeout.
	b := newBroker(t)
	device, input := b.devices[0], newInput(smallRowCount)
	b.uplink.isStalled.Store(true)
	b.startInProcess()
	b.waitUntilSubscribed()
	b.runClient("mosquitto_pub", device, []byte(strings.Repeat("line\n", messageCount)), "-l", "-t", "tallyport/"+device.name+"/jobs/kernel=coldchain")
	b.publishJob(b.devices[1], "/key=a", input)
	b.waitForStatusCode(http.StatusAccepted, b.devices[1], "/v1/jobs/a")
}
