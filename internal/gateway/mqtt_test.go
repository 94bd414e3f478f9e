package gateway_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/eclipse/paho.golang/autopaho"
	"github.com/eclipse/paho.golang/paho"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
)

// broker is a Mosquitto with the files of deploy/mosquitto, in the gateway's directory.
type broker struct {
	*fixture
	brokerAddress            string
	devices                  []testDevice
	stopBroker, stopObserver func()
	// replies maps the levels after "tallyport/" to the newest payload.
	replies sync.Map
}

// newBroker adds settingLines to Mosquitto's configuration.
func newBroker(t *testing.T, settingLines ...string) *broker {
	b := &broker{fixture: newFixture(t), brokerAddress: reserveAddress(t)}
	b.devices = []testDevice{b.addUnenrolledDevice(), b.addDevice()}
	writeFile := func(name, content string) string {
		path := filepath.Join(b.directory, name)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	currentUser, err := user.Current()
	require.NoError(t, err)
	host, port, _ := net.SplitHostPort(b.brokerAddress)
	for name, suffix := range map[string]string{
		"tallyport.conf": fmt.Sprintf("user %s\npersistence_location %s/\nlog_type error\n", currentUser.Username, b.directory) + strings.Join(append(settingLines, ""), "\n"),
		"tallyport.acl":  "user _observer\ntopic read tallyport/+/results/#\n",
	} {
		content, err := os.ReadFile("../../deploy/mosquitto/" + name)
		require.NoError(t, err)
		writeFile(name, strings.NewReplacer("/etc/mosquitto", b.directory, "listener 8883", "listener "+port+" "+host).Replace(string(content))+suffix)
	}
	passwords := "_gateway:secret\n_observer:secret\nstranger:secret\n"
	for _, device := range b.devices {
		passwords += device.name + ":" + device.token + "\n"
	}
	require.NoError(t, exec.Command("mosquitto_passwd", "-U", writeFile("tallyport.passwords", passwords)).Run())
	writeFile("password", "secret\r\n")
	b.editConfig("", fmt.Sprintf("[mqtt]\nbroker_url = 'mqtts://%s'\nusername = '_gateway'\npassword_file = 'password'\nca_file = 'tls-certificate.pem'", b.brokerAddress))
	b.startBroker()
	b.observeReplies()
	return b
}

func (b *broker) startBroker() {
	program, err := exec.LookPath("mosquitto")
	if err != nil {
		program = "/usr/sbin/mosquitto" // Only root has this directory in its PATH.
	}
	command := exec.Command(program, "-c", filepath.Join(b.directory, "tallyport.conf"))
	command.Stderr = b.t.Output()
	require.NoError(b.t, command.Start())
	b.stopBroker = sync.OnceFunc(func() {
		require.NoError(b.t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(b.t, command.Wait())
	})
	b.t.Cleanup(b.stopBroker)
	b.waitUntilAccepting(b.brokerAddress)
}

// observeReplies fills replies from a session that outlasts a restart of the broker.
func (b *broker) observeReplies() {
	connection, err := autopaho.NewConnection(b.ctx, autopaho.ClientConfig{
		ServerUrls: []*url.URL{{Scheme: "mqtts", Host: b.brokerAddress}}, TlsCfg: b.tlsConfig, ConnectUsername: "_observer", ConnectPassword: []byte("secret"),
		SessionExpiryInterval: 3600, ReconnectBackoff: autopaho.NewConstantBackoff(pollInterval),
		ClientConfig: paho.ClientConfig{ClientID: "_observer", OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(received paho.PublishReceived) (bool, error) {
			b.replies.Store(strings.TrimPrefix(received.Packet.Topic, "tallyport/"), received.Packet.Payload)
			return true, nil
		}}},
	})
	require.NoError(b.t, err)
	b.stopObserver = func() { require.NoError(b.t, connection.Disconnect(b.ctx)) }
	require.NoError(b.t, connection.AwaitConnection(b.ctx))
	_, err = connection.Subscribe(b.ctx, &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: "tallyport/+/results/#", QoS: 1}}})
	require.NoError(b.t, err)
}

func (b *broker) waitUntilSubscribed() { b.waitForStatusCode(http.StatusOK, testDevice{}, "/readyz") }

// runClient runs one of Mosquitto's clients, with MQTT 3.1.1 and QoS 1.
func (b *broker) runClient(program string, device testDevice, stdin []byte, arguments ...string) []byte {
	b.t.Helper()
	host, port, _ := net.SplitHostPort(b.brokerAddress)
	command := exec.CommandContext(b.ctx, program, append([]string{"-V", "311", "-h", host, "-p", port, "--cafile", filepath.Join(b.directory, "tls-certificate.pem"),
		"-u", device.name, "-P", device.token, "-q", "1"}, arguments...)...)
	command.Stdin, command.Stderr = bytes.NewReader(stdin), b.t.Output()
	output, err := command.Output()
	require.NoError(b.t, err)
	return output
}

func (b *broker) publishJob(device testDevice, options string, input []byte, flags ...string) {
	b.t.Helper()
	b.runClient("mosquitto_pub", device, input, append(flags, "-s", "-t", "tallyport/"+device.name+"/jobs"+options)...)
}

// takeReply removes and returns a reply whose topic is the device's results topic, suffix, and anything further.
func (b *broker) takeReply(device testDevice, suffix string) (payload []byte) {
	b.t.Helper()
	b.waitUntil(func() error {
		for topic, value := range b.replies.Range {
			if strings.HasPrefix(topic.(string), device.name+"/results"+suffix) {
				b.replies.Delete(topic)
				payload = value.([]byte)
				return nil
			}
		}
		return fmt.Errorf("no reply for %s has the suffix %q", device.name, suffix)
	})
	return payload
}

func TestMessagesBecomeJobs(t *testing.T) {
	b := newBroker(t)
	device, other, input := b.devices[0], b.devices[1], newInput(largeRowCount)
	b.publishJob(device, "/key=retained", input, "--retain")
	b.startInProcess()
	b.waitUntilSubscribed()
	// The broker drops a message for another device's topic.
	b.runClient("mosquitto_pub", other, input, "-s", "-t", "tallyport/"+device.name+"/jobs")

	const options = "/key=a%2Bb%20c&reference=bay/7&parameters=min_c%3D2%26max_c%3D8"
	file := b.runClient("mosquitto_rr", device, nil, "-m", string(input), "-t", "tallyport/"+device.name+"/jobs"+options, "-e", "tallyport/"+device.name+"/results/a%2Bb%20c")
	request := b.verifyCertificate(file, input)
	require.Equal(t, []any{device.name, uint64(1), "bay/7", "min_c=2&max_c=8"}, []any{request.JobID.Device.Name, request.JobID.Sequence, request.Reference, request.Parameters})
	first := b.takeReply(device, "/a%2Bb%20c")
	b.publishJob(device, options, input)
	require.Equal(t, first, b.takeReply(device, "/a%2Bb%20c"))
	b.publishJob(device, options, newInput(smallRowCount))
	require.Equal(t, "conflict", parseNotice(t, b.takeReply(device, "/a%2Bb%20c")).Code)

	// Without a key, equal messages are separate jobs.
	for index, qos := range []string{"0", "0", "1", "1", "2"} {
		b.publishJob(other, "", input, "-q", qos)
		require.EqualValues(t, index+1, b.verifyCertificate(b.takeReply(other, "/"), input).JobID.Sequence)
	}
	b.requireRunCount(device, 1)
}

func TestBadMessagesAreRefused(t *testing.T) {
	b := newBroker(t)
	device, stranger, input := b.devices[0], testDevice{"stranger", "secret"}, newInput(smallRowCount)
	b.startInProcess()
	b.waitUntilSubscribed()
	b.publishJob(device, "/key=large", make([]byte, kernel.MaxInputBytes+1))
	require.Equal(t, "input_too_large", parseNotice(t, b.takeReply(device, "/large")).Code)
	b.publishJob(device, "/cold-chain", input)
	refusal := parseNotice(t, b.takeReply(device, ""))
	require.Contains(t, refusal.Reason, `option "cold-chain" is not one of key, kernel`)
	require.Equal(t, []string{"tallyport/" + device.name + "/jobs/cold-chain", fmt.Sprintf("%x", sha256.Sum256(input))}, []string{refusal.Topic, refusal.InputSHA256})
	b.publishJob(stranger, "/key=a", input)
	require.Equal(t, "unauthenticated", parseNotice(t, b.takeReply(stranger, "/a")).Code)
	b.disk.freeBytes.Store(new(uint64(0)))
	b.publishJob(device, "/key=a", input)
	b.waitForMetricName(`refusals_total{code="disk_full",source="mqtt"}`)
	b.disk.freeBytes.Store(nil)
	require.EqualValues(t, 1, b.verifyCertificate(b.takeReply(device, "/a"), input).JobID.Sequence)
}

func TestMessagesRunOnceAcrossSIGKILL(t *testing.T) {
	b := newBroker(t)
	keyed, unkeyed, kill := b.devices[0], b.devices[1], b.startProcess()
	b.waitUntilSubscribed()
	var inputs [][]byte
	for index := range 12 {
		inputs = append(inputs, newInput([]int{smallRowCount, largeRowCount}[index%2]))
		b.publishJob(keyed, fmt.Sprintf("/key=%02d", index), inputs[index])
		b.publishJob(unkeyed, "", inputs[0])
		switch index % 4 {
		case 1:
			kill()
		case 2:
			kill = b.startProcess()
		}
	}
	for index, input := range inputs {
		b.verifyCertificate(b.takeReply(keyed, fmt.Sprintf("/%02d", index)), input)
	}
	// Messages arrive in order, so this job follows all others.
	b.publishJob(unkeyed, "/key=last", inputs[0])
	b.verifyCertificate(b.takeReply(unkeyed, "/last"), inputs[0])
	b.requireRunCount(keyed, len(inputs))
	b.requireRunCount(unkeyed, len(inputs)+1)
}

func TestResultOutlastsAnOutageOfTheBrokerAndARestart(t *testing.T) {
	b := newBroker(t)
	device, input := b.devices[0], newInput(largeRowCount)
	b.uplink.setFilter(isAnyAddress)
	stop := b.startInProcess()
	b.waitUntilSubscribed()
	b.publishJob(device, "/key=a", input)
	b.waitForStatusCode(http.StatusAccepted, device, "/v1/jobs/a")
	b.stopBroker()
	b.waitForStatusCode(http.StatusServiceUnavailable, testDevice{}, "/readyz")
	b.uplink.setFilter(nil)
	b.collectJob(device, "a", input)
	stop()
	// The broker must not repeat the message, which would also bring the result.
	require.NoError(t, os.Remove(filepath.Join(b.directory, "mosquitto.db")))
	b.stopObserver()
	b.startBroker()
	b.observeReplies()
	b.startInProcess()
	b.verifyCertificate(b.takeReply(device, "/a"), input)
}
