package gateway_test

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const webhookToken = "a-token-of-the-receiver"

type receivedEvent struct {
	SpecVersion, ID, Source, Type, Subject, Cursor string
	Time                                           time.Time
	Data                                           json.RawMessage
}

// receiver is the endpoint of a webhook that follows one device.
type receiver struct {
	*fixture
	device testDevice
	// statusCode answers each request, and events gets those of the successful ones.
	statusCode, failureCount atomic.Int32
	events                   chan receivedEvent
}

func newReceiver(f *fixture, device testDevice, keys string) *receiver {
	r := &receiver{fixture: f, device: device, events: make(chan receivedEvent, 100)}
	r.statusCode.Store(http.StatusNoContent)
	server := httptest.NewTLSServer(r)
	f.t.Cleanup(server.Close)
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, "receiver.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o644))
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, "token"), []byte(webhookToken+"\n"), 0o600))
	f.editConfig("", fmt.Sprintf("[[webhooks]]\nname = 'customs'\nurl = '%s/events'\nreader_directory = '%s/reader'\ntoken_file = 'token'\nca_file = 'receiver.pem'\ndevice_name = '%s'\n%s",
		server.URL, cluster.Directory, device.name, keys))
	return r
}

func (r *receiver) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.URL.Path != "/events" {
		return // The target of a redirection succeeds.
	}
	statusCode := int(r.statusCode.Load())
	body, err := io.ReadAll(request.Body)
	if strings.HasPrefix(request.Header.Get("Content-Type"), "application/cloudevents+json") {
		body = fmt.Appendf(nil, "[%s]", body)
	}
	var events []receivedEvent
	if err != nil || json.Unmarshal(body, &events) != nil || request.Header.Get("Authorization") != "Bearer "+webhookToken {
		statusCode = http.StatusBadRequest
	}
	if statusCode != http.StatusNoContent {
		events = nil
		r.failureCount.Add(1)
	}
	for _, event := range events {
		r.events <- event
	}
	response.Header().Set("Location", "/login")
	response.WriteHeader(statusCode)
}

func (r *receiver) takeEvent() receivedEvent {
	r.t.Helper()
	select {
	case event := <-r.events:
		return event
	case <-r.ctx.Done():
		require.FailNow(r.t, "no event arrived before the timeout")
		return receivedEvent{}
	}
}

func (r *receiver) requireNextEvent(input []byte) {
	r.t.Helper()
	event := r.takeEvent()
	request := r.verifyCertificate(event.Data, input)
	require.Equal(r.t, []string{"1.0", cluster.Manifest.FormatJobID(request.JobID), "urn:tallyport:" + cluster.Manifest.ID().String(), "tallyport.job.certified", "cold-chain"},
		[]string{event.SpecVersion, event.ID, event.Source, event.Type, event.Subject})
	require.WithinDuration(r.t, time.Now(), event.Time, testTimeout)
}

func (r *receiver) runNewJob() []byte {
	input := newInput(smallRowCount)
	r.runJob(r.device, "reference=%3Cbay%3E%0A7", input)
	return input
}

// failRequests returns once the gateway has repeated a request that got statusCode.
func (r *receiver) failRequests(statusCode int32) (input []byte) {
	r.statusCode.Store(statusCode)
	r.failureCount.Store(0)
	input = r.runNewJob()
	r.waitUntil(func() error {
		if count := r.failureCount.Load(); count < 2 {
			return fmt.Errorf("%d requests have failed", count)
		}
		return nil
	})
	return input
}

func TestWebhookMissesNoResultAcrossErrorsAndSIGKILL(t *testing.T) {
	f := newFixture(t)
	other, r := f.addUnenrolledDevice(), newReceiver(f, f.addDevice(), "")
	kill := f.startProcess()
	f.runJob(other, "", newInput(smallRowCount))
	r.requireNextEvent(r.runNewJob())
	inputs := [][]byte{r.failRequests(http.StatusServiceUnavailable), r.failRequests(http.StatusFound)}
	// A failure stores the cursor, so even this crash repeats nothing.
	kill()
	r.statusCode.Store(http.StatusNoContent)
	f.startProcess()
	for _, input := range append(inputs, r.runNewJob()) {
		r.requireNextEvent(input)
	}
}

func TestWebhookStartsAtTheLatestResultOnlyOnce(t *testing.T) {
	f := newFixture(t)
	device := f.addDevice()
	submitDirectly := func() []byte {
		input := newInput(smallRowCount)
		f.runCommand(string(input), "submit", "--manifest", cluster.GetManifestPath(), "--device", filepath.Join(f.directory, "devices", device.name), "--kernel", "cold-chain", "-")
		return input
	}
	submitDirectly()
	submitDirectly() // A seat may lag by this job, but not by both.
	r := newReceiver(f, device, "first_cursor = 'latest'\nbatch_size = 2")
	stop := f.startInProcess()
	f.waitUntil(func() error {
		_, err := os.Stat(filepath.Join(f.directory, "data", "webhooks", "customs.json"))
		return err
	})
	r.runNewJob()
	for event := r.takeEvent(); !strings.HasSuffix(event.ID, "/3"); event = r.takeEvent() {
		require.True(t, strings.HasSuffix(event.ID, "/2"), event.ID)
	}
	stop()
	inputs := [][]byte{submitDirectly(), submitDirectly(), submitDirectly()}
	f.startInProcess()
	for _, input := range inputs {
		r.requireNextEvent(input)
	}
}

func TestBadConfigurationsNameTheirKeys(t *testing.T) {
	f := newFixture(t)
	original, err := os.ReadFile(f.configPath)
	require.NoError(t, err)
	webhook := "[[webhooks]]\nname = 'a'\nurl = 'http://" + reserveAddress(t) + "'\nreader_directory = '" + cluster.Directory + "/reader'\n"
	for _, test := range []struct{ keys, tables, expected string }{
		{"retention = '1s'", "", "gateway.toml:1: retention: expected at least 1m0s"},
		{"min_free_mib = 1", "", "min_free_mib: expected at least 64"},
		{"", "plaintext = true", "http.plaintext: true excludes certificate_file"},
		{"", "[directory]", "directory.path: required key"},
		{"", "[directory]\npath = 'absent'", "directory.path: open " + f.directory + "/absent"},
		{"", "[mqtt]\nbroker_url = 'mqtt://user:secret@127.0.0.1'", "mqtt.broker_url: expected mqtt://HOST:PORT"},
		{"", "[mqtt]\nbroker_url = 'mqtt://" + reserveAddress(t) + "'", "mqtt.username: required key"},
		{"", webhook + webhook, "webhooks.1.name: an earlier webhook is also named a"},
		{"", webhook + "ca_file = 'tls-certificate.pem'", "webhooks.0.ca_file: the URL's scheme uses no TLS"},
		{"", webhook + "first_cursor = 'yesterday'", "webhook a: invalid watch"},
	} {
		require.NoError(t, os.WriteFile(f.configPath, original, 0o644))
		f.editConfig(test.keys, test.tables)
		_, err := f.tryCommand("", "gateway", "run", "--config", f.configPath)
		require.ErrorContains(t, err, test.expected)
		require.NotContains(t, err.Error(), "secret")
	}
}

// A seat allows a reader 32 streams, and each feed needs more than one of some seat.
func TestAllWebhooksOfOneReaderDeliver(t *testing.T) {
	const webhookCount = 40
	f := newFixture(t)
	device := f.addDevice()
	var paths sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { paths.Store(request.URL.Path, true) }))
	t.Cleanup(server.Close)
	for index := range webhookCount {
		f.editConfig("", fmt.Sprintf("[[webhooks]]\nname = 'hook%d'\nurl = '%s/%[1]d'\nreader_directory = 'devices/%[3]s'\n", index, server.URL, device.name))
	}
	f.startInProcess()
	for range 2 {
		paths.Clear()
		f.runJob(device, "", newInput(smallRowCount))
		f.waitUntil(func() error {
			for index := range webhookCount {
				if _, isDelivered := paths.Load(fmt.Sprint("/", index)); !isDelivered {
					return fmt.Errorf("webhook %d has delivered nothing", index)
				}
			}
			return nil
		})
	}
}

func TestWebhookIsBlockedWhileNoSeatIsReachable(t *testing.T) {
	f := newFixture(t)
	r := newReceiver(f, f.addDevice(), "")
	f.startInProcess()
	r.requireNextEvent(r.runNewJob())
	f.uplink.setFilter(isAnyAddress)
	f.waitForMetric(`webhook_blocked{webhook="customs"} 1`)
	f.uplink.setFilter(nil)
	f.waitForMetric(`webhook_blocked{webhook="customs"} 0`)
}

// The endpoint answers no request, so the webhooks that have a feed keep it until their timeouts.
func TestLatestCursorIsResolvedWithoutAFeed(t *testing.T) {
	const webhookCount = 100
	f := newFixture(t)
	device, isFinished := f.addDevice(), make(chan struct{})
	var timeoutCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		select {
		case <-request.Context().Done():
			timeoutCount.Add(1)
		case <-isFinished:
		}
	}))
	t.Cleanup(server.Close)
	defer close(isFinished)
	for index := range webhookCount {
		f.editConfig("", fmt.Sprintf("[[webhooks]]\nname = 'w%d'\nurl = '%s'\nreader_directory = 'devices/%s'\nfirst_cursor = 'latest'", index, server.URL, device.name))
	}
	f.startInProcess()
	f.waitUntil(func() error {
		f.runJob(device, "", newInput(smallRowCount))
		require.Zero(t, timeoutCount.Load(), "a webhook waited for a feed to resolve its cursor")
		if paths, _ := filepath.Glob(filepath.Join(f.directory, "data", "webhooks", "w*.json")); len(paths) < webhookCount {
			return fmt.Errorf("%d of %d webhooks have a cursor", len(paths), webhookCount)
		}
		return nil
	})
}
