package gateway_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/gateway"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/record"
)

func TestEachDeviceHasItsOwnIdentityOrderAndDefaults(t *testing.T) {
	f := newFixture(t)
	first, second := f.addUnenrolledDevice("--reference", "MSKU1234565", "--parameters", "min_c=2&max_c=8"), f.addDevice()
	f.startInProcess()
	request := f.runJob(first, "key=a", newInput(smallRowCount))
	require.Equal(t, record.JobID{Device: record.DeviceID{Name: first.name}, Sequence: 1}, request.JobID)
	require.Equal(t, []string{"cold-chain", "min_c=2&max_c=8", "MSKU1234565"}, []string{request.Kernel, request.Parameters, request.Reference})

	f.requireResponse(http.StatusNotFound, second, "/v1/jobs/a", nil)
	request = f.runJob(second, "key=a&reference=Bj%C3%B8rn+7&parameters=max_c%3D9&cost=60ms&capture_time=2027-03-01T06:00:00+01:00", newInput(largeRowCount))
	require.Equal(t, record.JobID{Device: record.DeviceID{Name: second.name}, Sequence: 1}, request.JobID)
	require.Equal(t, []any{"max_c=9", "Bjørn 7", uint32(60), uint64(1803877200000)}, []any{request.Parameters, request.Reference, request.CostMs, request.CaptureTimeMs})

	// The default parameters belong to the default kernel.
	request = f.runJob(first, "kernel=plate-read", newInput(smallRowCount))
	require.Equal(t, []any{uint64(2), ""}, []any{request.JobID.Sequence, request.Parameters})
}

func TestRetriesOfOneKeyRunOnce(t *testing.T) {
	f := newFixture(t)
	device, input := f.addDevice(), newInput(largeRowCount)
	stop := f.startInProcess()
	const key = `a/b c?%+`
	var group errgroup.Group
	responses := make([]response, 8)
	for index := range responses {
		group.Go(func() (err error) {
			responses[index], err = f.tryRequest(device, "/v1/jobs?wait=3m", bytes.NewReader(input), "Idempotency-Key", key)
			return err
		})
	}
	require.NoError(t, group.Wait())
	stop()
	f.runCommand("", "gateway", "add", "--config", f.configPath, "--name", device.name, "--reference", "a later default")
	f.startInProcess()
	responses = append(responses, f.requireResponse(http.StatusOK, device, "/v1/jobs", bytes.NewReader(input), "Idempotency-Key", `"`+key+`"`),
		f.requireResponse(http.StatusOK, device, "/v1/jobs/a%2Fb%20c%3F%25+", nil))
	f.verifyCertificate(responses[0].body, input)
	for _, received := range responses {
		require.Equal(t, string(responses[0].body), string(received.body))
		require.Equal(t, key, received.header.Get("Idempotency-Key"))
	}
	for query, body := range map[string][]byte{"": newInput(largeRowCount), "?reference=x": input, "?parameters=max_c%3D9": input, "?kernel=plate-read": input} {
		received := f.requireResponse(http.StatusConflict, device, "/v1/jobs"+query, bytes.NewReader(body), "Idempotency-Key", key)
		require.Equal(t, "conflict", parseNotice(t, received.body).Code)
	}
	f.requireRunCount(device, 1)

	// Without a key, each call is a job.
	require.Equal(t, []uint64{2, 3}, []uint64{f.runJob(device, "", input).JobID.Sequence, f.runJob(device, "", input).JobID.Sequence})
}

func TestBadRequestsAreRefusedAndUseNoSequence(t *testing.T) {
	f := newFixture(t)
	device, input := f.addDevice(), newInput(smallRowCount)
	f.startInProcess()
	for _, test := range []struct {
		query, reason string
		statusCode    int
		header        []string
	}{
		{"kernel=plate", `kernel "plate" is not in the manifest, which has `, http.StatusBadRequest, nil},
		{"kernel_version=999", `"cold-chain" version 999 is not in the manifest`, http.StatusBadRequest, nil},
		{"kernel_version=0", "expected a number from 1", http.StatusBadRequest, nil},
		{"parameters=min_c=2&max_c=8", `option "max_c" is not one of`, http.StatusBadRequest, nil},
		{"reference=a&reference=b", "appears 2 times", http.StatusBadRequest, nil},
		{"reference=100%", "percent-encode", http.StatusBadRequest, nil},
		{"reference=" + strings.Repeat("x", 129), "at most 128 bytes", http.StatusBadRequest, nil},
		{"reference=%ff", "UTF-8", http.StatusBadRequest, nil},
		{"cost=1h", "outside the range", http.StatusBadRequest, nil},
		{"cost=200", "such as 200ms", http.StatusBadRequest, nil},
		{"capture_time=today", "capture_time", http.StatusBadRequest, nil},
		{"wait=1h", "from 0s to 5m0s", http.StatusBadRequest, nil},
		{"key=", "idempotency key", http.StatusBadRequest, nil},
		{"key=" + strings.Repeat("x", 129), "1 to 128", http.StatusBadRequest, nil},
		{"key=a", "two idempotency keys", http.StatusBadRequest, []string{"Idempotency-Key", "b"}},
		{"", "--data-binary", http.StatusUnsupportedMediaType, []string{"Content-Type", "multipart/form-data; boundary=x"}},
		{"", "gzip", http.StatusUnsupportedMediaType, []string{"Content-Encoding", "gzip"}},
		{"", "token", http.StatusUnauthorized, []string{"Authorization", ""}},
		{"", "token", http.StatusUnauthorized, []string{"Authorization", "Bearer " + device.token + "A"}},
		{"", "token", http.StatusUnauthorized, []string{"Authorization", "Bearer ../devices/" + device.token}},
	} {
		refusal := parseNotice(t, f.requireResponse(test.statusCode, device, "/v1/jobs?"+test.query, bytes.NewReader(input), test.header...).body)
		require.Equal(t, "refused", refusal.Status)
		require.Contains(t, refusal.Reason, test.reason)
	}
	f.requireResponse(http.StatusBadRequest, device, "/v1/jobs", strings.NewReader(""))
	f.requireResponse(http.StatusNotFound, device, "/jobs", bytes.NewReader(input))
	// The length of this body is unknown.
	f.requireResponse(http.StatusRequestEntityTooLarge, device, "/v1/jobs", io.MultiReader(bytes.NewReader(make([]byte, kernel.MaxInputBytes+1))))
	_, err := f.tryRequest(device, "/v1/jobs", io.MultiReader(bytes.NewReader(newInput(largeRowCount)), iotest.ErrReader(io.ErrClosedPipe)))
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.EqualValues(t, 1, f.runJob(device, "", input).JobID.Sequence)
}

// sendRawRequest writes all of body before it reads, as simple clients do, and then closes its side.
func (f *fixture) sendRawRequest(device testDevice, contentLength int, body []byte) notice {
	connection, err := tls.Dial("tcp", f.address, f.tlsConfig)
	require.NoError(f.t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST /v1/jobs HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", device.token, contentLength, body)
	require.NoError(f.t, err)
	if len(body) > 0 {
		require.NoError(f.t, connection.CloseWrite())
	}
	received, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(f.t, err)
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	require.NoError(f.t, err)
	return parseNotice(f.t, content)
}

func TestRefusalsReachSimpleClients(t *testing.T) {
	f := newFixture(t)
	device := f.addDevice()
	f.startInProcess()
	require.Equal(t, "input_too_large", f.sendRawRequest(device, kernel.MaxInputBytes+1, nil).Code, "the refusal needs no byte of the body")
	require.Equal(t, "input_too_large", f.sendRawRequest(device, kernel.MaxInputBytes+1, make([]byte, kernel.MaxInputBytes+1)).Code)
	require.Equal(t, "unauthenticated", f.sendRawRequest(testDevice{}, 8<<20, make([]byte, 8<<20)).Code)
	for _, input := range [][]byte{newInput(smallRowCount), newInput(largeRowCount)} {
		require.Equal(t, "incomplete_input", f.sendRawRequest(device, len(input)+1, input).Code)
	}
	f.requireRunCount(device, 0)
}

func TestTokensChangeWithoutARestart(t *testing.T) {
	f := newFixture(t)
	f.startInProcess()
	device := f.addUnenrolledDevice()
	f.requireResponse(http.StatusNotFound, device, "/v1/jobs/a", nil)
	add := []string{"gateway", "add", "--config", f.configPath, "--name", device.name}
	require.Equal(t, device.token+"\n", f.runCommand("", add...))
	renewed := testDevice{device.name, strings.TrimSpace(f.runCommand("", append(add, "--new-token")...))}
	f.waitForStatusCode(http.StatusUnauthorized, device, "/v1/jobs/a")
	f.requireResponse(http.StatusNotFound, renewed, "/v1/jobs/a", nil)
	f.runCommand("", "gateway", "remove", "--config", f.configPath, "--name", device.name)
	f.waitForStatusCode(http.StatusUnauthorized, renewed, "/v1/jobs/a")
}

func TestJobWaitsForItsDevicesEnrollment(t *testing.T) {
	f := newFixture(t)
	device, inputs := f.addUnenrolledDevice(), [][]byte{newInput(largeRowCount), newInput(largeRowCount)}
	f.startInProcess()
	for index, input := range inputs {
		key := fmt.Sprint(index)
		pending := parseNotice(t, f.requireResponse(http.StatusAccepted, device, "/v1/jobs?wait=5m&key="+key, bytes.NewReader(input)).body)
		require.Contains(t, pending.Reason, "not authorized")
		f.requireResponse(http.StatusForbidden, device, "/v1/jobs", bytes.NewReader(input))
		_, row, _ := strings.Cut(f.runCommand("", "gateway", "list", "--config", f.configPath), device.name+",")
		publicKey, _, _ := strings.Cut(row, ",")
		f.runCommand("", "device", "enroll", "--config", getSeatConfigPath(), "--name", device.name, "--public-key", publicKey, "--replace")
		f.waitForStatusCode(http.StatusOK, device, "/v1/jobs/"+key)
		require.EqualValues(t, index+1, f.collectJob(device, key, input).JobID.Sequence)
		if index == 0 { // The second job finds a device that the SDK has used.
			f.runCommand("", "device", "revoke", "--config", getSeatConfigPath(), "--name", device.name)
		}
	}
	f.requireRunCount(device, len(inputs))
}

func TestDeviceContinuesAfterJobsFromElsewhere(t *testing.T) {
	f := newFixture(t)
	device := f.addDevice()
	f.startInProcess()
	for round := range uint64(2) {
		f.runCommand(string(newInput(smallRowCount)), "submit", "--manifest", cluster.GetManifestPath(), "--device", filepath.Join(f.directory, "devices", device.name), "--kernel", "cold-chain", "-")
		require.Equal(t, 2*round+2, f.runJob(device, "", newInput(smallRowCount)).JobID.Sequence)
	}
}

func TestCurlSubmitsWithBasicAuthenticationAndTLS12(t *testing.T) {
	f := newFixture(t)
	device := f.addDevice()
	f.address = reserveAddress(t)
	f.startProcess("TALLYPORT_LISTEN_ADDRESS=" + f.address)
	for _, flags := range [][]string{{"--http1.1", "--tls-max", "1.2", "--ciphers", "ECDHE-ECDSA-AES128-GCM-SHA256"}, {"--http2"}, {"--http1.1", "--header", "Transfer-Encoding: chunked"}} {
		input := newInput(largeRowCount)
		command := exec.CommandContext(f.ctx, "curl", append(flags, "--fail-with-body", "--noproxy", "*", "--cacert", filepath.Join(f.directory, "tls-certificate.pem"),
			"--user", device.name+":"+device.token, "--data-binary", "@-", "https://"+f.address+"/v1/jobs?wait=3m")...)
		command.Stdin = bytes.NewReader(input)
		output, err := command.Output()
		require.NoError(t, err, "%s", output)
		f.verifyCertificate(output, input)
	}
}

func TestHTTP2WindowsHoldTheLargestInput(t *testing.T) {
	f := newFixture(t)
	f.startInProcess()
	f.tlsConfig.NextProtos = []string{"h2"}
	connection, err := tls.Dial("tcp", f.address, f.tlsConfig)
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(connection, connection)
	frame, err := framer.ReadFrame()
	require.NoError(t, err)
	windowBytes, _ := frame.(*http2.SettingsFrame).Value(http2.SettingInitialWindowSize)
	streamCount, _ := frame.(*http2.SettingsFrame).Value(http2.SettingMaxConcurrentStreams)
	require.Equal(t, []uint32{kernel.MaxInputBytes, 10_000}, []uint32{windowBytes, streamCount})
	frame, err = framer.ReadFrame()
	require.NoError(t, err)
	require.GreaterOrEqual(t, frame.(*http2.WindowUpdateFrame).Increment+65535, uint32(kernel.MaxInputBytes))
}

func TestWebPagesOfOtherOriginsMayCall(t *testing.T) {
	f := newFixture(t)
	f.startInProcess()
	request, err := http.NewRequestWithContext(f.ctx, http.MethodOptions, "https://"+f.address+"/v1/jobs", nil)
	require.NoError(t, err)
	preflight, err := f.httpClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, preflight.Body.Close())
	require.Equal(t, http.StatusNoContent, preflight.StatusCode)
	require.Equal(t, "Authorization, Content-Type, Idempotency-Key", preflight.Header.Get("Access-Control-Allow-Headers"))
	for _, header := range []http.Header{preflight.Header, f.requireResponse(http.StatusUnauthorized, testDevice{}, "/v1/jobs/a", nil).header} {
		require.Equal(t, "*", header.Get("Access-Control-Allow-Origin"))
	}
}

func TestRenewedCertificateIsServed(t *testing.T) {
	f := newFixture(t)
	f.startInProcess()
	certificatePath, keyPath := filepath.Join(f.directory, "tls-certificate.pem"), filepath.Join(f.directory, "tls-key.pem")
	require.NoError(t, os.Remove(keyPath))
	f.requireResponse(http.StatusOK, testDevice{}, "/healthz", nil)
	require.NoError(t, gateway.CreateTLSFiles(certificatePath, keyPath, []string{"127.0.0.1"}))
	f.trustCertificate()
	f.waitUntil(func() error {
		_, err := f.tryRequest(testDevice{}, "/healthz", nil)
		return err
	})
}

func TestDevicesComeFromASpreadsheet(t *testing.T) {
	f := newFixture(t)
	add := []string{"gateway", "add", "--config", f.configPath, "--csv", "-", "--kernel", "plate-read"}
	_, err := f.tryCommand("name,kernel\nfirst,\nsecond,plate\n", add...)
	require.ErrorContains(t, err, `device second: kernel "plate" is not in the manifest`)
	_, err = f.tryCommand("name,reference\nfirst,a\nfirst,b\n", add...)
	require.ErrorContains(t, err, "line 3: name first appears earlier")
	require.NoDirExists(t, filepath.Join(f.directory, "devices"))

	const text = "\uFEFFTerminal east;;;\r\nReference;Device name;Kernel;Parameters\r\nMSKU1234565;reefer;cold-chain;min_c=2&max_c=8\r\n;gate;;\r\n"
	tokens := f.runCommand(text, add...)
	require.Regexp(t, `^name,token\nreefer,reefer\.\w{26}\ngate,gate\.\w{26}\n$`, tokens)
	require.Equal(t, tokens, f.runCommand(text, add...))
	require.Regexp(t, `^name,public_key,kernel,parameters,reference\ngate,\w{64},plate-read,,\nreefer,\w{64},cold-chain,min_c=2&max_c=8,MSKU1234565\n$`,
		f.runCommand("", "gateway", "list", "--config", f.configPath))
}
