package gateway_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/cli"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/gateway"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/localcluster/clustertest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// testTimeout ends a test that hangs. It is not a speed limit.
	testTimeout  = 3 * time.Minute
	pollInterval = 20 * time.Millisecond
	// An input with smallRowCount is stored with its entry, and one with largeRowCount in a file.
	smallRowCount = 20
	largeRowCount = 2000
)

var (
	// cluster serves all tests, whose devices have distinct names.
	cluster    *localcluster.Cluster
	lastNumber atomic.Uint64
)

// TestMain also serves as the tallyport command, for the cluster's processes and the tests' own.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Run(os.Args[1:]))
	} else if slices.Contains(os.Args, "-test.fuzzworker") { // It needs no cluster, and its parent has the lock.
		os.Exit(m.Run())
	}
	// The tests mostly wait, one of them for a job's deadline. The command line can override this.
	_ = flag.Set("test.parallel", "8")
	os.Exit(clustertest.RunExclusively(clusterRunner{m}))
}

type clusterRunner struct{ *testing.M }

func (r clusterRunner) Run() int {
	directory, err := os.MkdirTemp("", "tallyport-gateway-")
	defer os.RemoveAll(directory)
	var layout *localcluster.Layout
	if err == nil {
		layout, err = localcluster.Create(directory, localcluster.Spec{WorkerCount: record.OwnerCount, Slots: 2})
	}
	if err == nil {
		ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
		defer cancel()
		cluster, err = layout.Start(ctx, localcluster.Options{})
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "starting the cluster:", err)
		return 1
	}
	defer cluster.Stop()
	return r.M.Run()
}

// fixture is a gateway's directory, made by the commands of a new user.
type fixture struct {
	t                              *testing.T
	ctx                            context.Context
	directory, configPath, address string
	metricsAddress                 string
	httpClient                     *http.Client
	tlsConfig                      *tls.Config
	uplink                         *uplink
	disk                           *limitedDisk
	stalledSeconds                 int64
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, directory: t.TempDir(), address: reserveAddress(t), metricsAddress: reserveAddress(t), uplink: new(uplink), disk: &limitedDisk{FS: vfs.Default}}
	f.configPath = filepath.Join(f.directory, "gateway.toml")
	f.runCommand("", "gateway", "init", "--directory", f.directory, "--manifest", cluster.GetManifestPath(), "--owner", "owner0", "--listen-address", f.address)
	f.trustCertificate()
	return f
}

func reserveAddress(t *testing.T) string {
	reservation, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	return reservation.Addresses[0]
}

func (f *fixture) trustCertificate() {
	content, err := os.ReadFile(filepath.Join(f.directory, "tls-certificate.pem"))
	require.NoError(f.t, err)
	f.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	require.True(f.t, f.tlsConfig.RootCAs.AppendCertsFromPEM(content))
	f.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: f.tlsConfig.Clone()}}
	f.t.Cleanup(f.httpClient.CloseIdleConnections)
}

// tryCommand runs tallyport, and returns its standard output. The error has its standard error.
func (f *fixture) tryCommand(stdin string, arguments ...string) (string, error) {
	var stderr strings.Builder
	command := exec.CommandContext(f.ctx, os.Args[0], arguments...)
	command.Stdin, command.Stderr = strings.NewReader(stdin), &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, stderr.String())
	}
	return string(output), err
}

func (f *fixture) runCommand(stdin string, arguments ...string) string {
	f.t.Helper()
	output, err := f.tryCommand(stdin, arguments...)
	require.NoError(f.t, err)
	return output
}

// editConfig puts keys above the file's tables, and tables below.
func (f *fixture) editConfig(keys, tables string) {
	content, err := os.ReadFile(f.configPath)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(f.configPath, []byte(keys+"\n"+string(content)+"\n"+tables), 0o644))
}

type testDevice struct{ name, token string }

func (f *fixture) addUnenrolledDevice(flags ...string) testDevice {
	name := fmt.Sprint("camera.", lastNumber.Add(1))
	return testDevice{name, strings.TrimSpace(f.runCommand("", append([]string{"gateway", "add", "--config", f.configPath, "--name", name, "--kernel", "cold-chain"}, flags...)...))}
}

func getSeatConfigPath() string { return cluster.GetConfigPath(cluster.Nodes[0]) }

func (f *fixture) enrollDevices(flags ...string) {
	f.runCommand(f.runCommand("", "gateway", "list", "--config", f.configPath), append([]string{"device", "enroll", "--config", getSeatConfigPath(), "--csv", "-"}, flags...)...)
}

func (f *fixture) addDevice() testDevice {
	device := f.addUnenrolledDevice()
	f.enrollDevices()
	return device
}

func (f *fixture) waitUntil(check func() error) {
	f.t.Helper()
	for err := check(); err != nil; err = check() {
		select {
		case <-f.ctx.Done():
			require.FailNow(f.t, "condition did not hold before the timeout", "%v", err)
		case <-time.After(pollInterval):
		}
	}
}

func (f *fixture) waitForStatusCode(expected int, device testDevice, target string) {
	f.waitUntil(func() error {
		if received, _ := f.tryRequest(device, target, nil); received.statusCode != expected {
			return fmt.Errorf("status %d: %s", received.statusCode, received.body)
		}
		return nil
	})
}

// waitForMetric waits for a line of the metrics of startInProcess, without the common prefix.
func (f *fixture) waitForMetric(line string) {
	f.t.Helper()
	f.waitForMetricName(line + "\n")
}

// waitForMetricName waits for a line that starts with line.
func (f *fixture) waitForMetricName(line string) {
	f.t.Helper()
	f.waitUntil(func() error {
		received, err := f.httpClient.Get("http://" + f.metricsAddress + "/metrics")
		if err != nil {
			return err
		}
		defer received.Body.Close()
		text, err := io.ReadAll(received.Body)
		if !strings.Contains(string(text), "\ntallyport_gateway_"+line) {
			return fmt.Errorf("%q is not among:\n%s", line, text)
		}
		return err
	})
}

func (f *fixture) waitUntilAccepting(address string) {
	f.waitUntil(func() error {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			err = connection.Close()
		}
		return err
	})
}

// waitUntilClosed outlasts the copy of a listener that another test's child process holds between its fork and its exec.
func waitUntilClosed(addresses ...string) {
	for _, address := range addresses {
		for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
			connection, err := net.Dial("tcp", address)
			if errors.Is(err, syscall.ECONNREFUSED) {
				break
			} else if err == nil {
				connection.Close()
			}
		}
	}
}

// startInProcess runs a gateway on f.disk and f.uplink.
func (f *fixture) startInProcess(edits ...func(*config.Gateway)) (stop func()) {
	settings, err := config.Loader{Overrides: config.Overrides{config.MetricsAddress: {Value: f.metricsAddress}}}.LoadGateway(f.configPath)
	require.NoError(f.t, err)
	for _, edit := range edits {
		edit(settings)
	}
	ctx, cancel := context.WithCancel(context.Background())
	result, options := make(chan error, 1), gateway.Options{Logger: slog.New(slog.NewTextHandler(f.t.Output(), nil)), FS: f.disk, Dialer: f.uplink, StalledSeconds: f.stalledSeconds}
	go func() { result <- gateway.Run(ctx, settings, options) }()
	stop = sync.OnceFunc(func() {
		f.httpClient.CloseIdleConnections()
		cancel()
		require.NoError(f.t, <-result)
		waitUntilClosed(f.address, f.metricsAddress)
	})
	f.t.Cleanup(stop)
	f.waitUntilAccepting(f.address)
	return stop
}

// startProcess runs "gateway run". kill sends it SIGKILL.
func (f *fixture) startProcess(environment ...string) (kill func()) {
	command := exec.Command(os.Args[0], "gateway", "run", "--config", f.configPath)
	command.Stderr, command.Env = f.t.Output(), append(os.Environ(), environment...)
	require.NoError(f.t, command.Start())
	kill = sync.OnceFunc(func() {
		require.NoError(f.t, command.Process.Kill())
		require.EqualError(f.t, command.Wait(), "signal: killed")
	})
	f.t.Cleanup(kill)
	f.waitUntilAccepting(f.address)
	return kill
}

// uplink is a gateway's connection to the port.
type uplink struct {
	mutex       sync.Mutex
	isBlocked   func(address string) bool
	connections []net.Conn
	// isStalled makes each dial wait for its timeout.
	isStalled atomic.Bool
}

func (u *uplink) Dial(ctx context.Context, address string) (net.Conn, error) {
	if u.isStalled.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isBlocked != nil && u.isBlocked(address) {
		return nil, errors.New("the uplink is down")
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		u.connections = append(u.connections, connection)
	}
	return connection, err
}

// setFilter closes all connections, and applies isBlocked, which may be nil, to new ones.
func (u *uplink) setFilter(isBlocked func(address string) bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, connection := range u.connections {
		connection.Close()
	}
	u.isBlocked, u.connections = isBlocked, nil
}

func isAnyAddress(string) bool { return true }

// limitedDisk reports 1 TiB of free space, unless freeBytes or usesRealUsage is set.
type limitedDisk struct {
	vfs.FS
	freeBytes     atomic.Pointer[uint64]
	usesRealUsage bool
	// failsInputFiles imitates another writer that fills the disk after each check.
	failsInputFiles atomic.Bool
}

func (d *limitedDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.failsInputFiles.Load() && filepath.Base(filepath.Dir(path)) == "inputs" {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(path, category)
}

func (d *limitedDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.usesRealUsage {
		return d.FS.GetDiskUsage(path)
	} else if freeBytes := d.freeBytes.Load(); freeBytes != nil {
		return vfs.DiskUsage{AvailBytes: *freeBytes}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

// newInput returns an input of cold-chain that no other call returns.
func newInput(rowCount int) []byte { return sample.GenerateTemperatureLog(lastNumber.Add(1), rowCount) }

type response struct {
	statusCode int
	header     http.Header
	body       []byte
}

// notice has the fields of a refusal, and those that a certificate shares with it.
type notice struct {
	Status, Key, Code, Reason, Topic string
	InputSHA256                      string `json:"input_sha256"`
	JobID                            string `json:"job_id"`
}

func parseNotice(t *testing.T, content []byte) (parsed notice) {
	t.Helper()
	require.NoError(t, json.Unmarshal(content, &parsed), "%s", content)
	return parsed
}

// tryRequest sends a POST, or a GET if body is nil. header has names and values.
func (f *fixture) tryRequest(device testDevice, target string, body io.Reader, header ...string) (response, error) {
	method := http.MethodPost
	if body == nil {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(f.ctx, method, "https://"+f.address+target, body)
	if err != nil {
		return response{}, err
	}
	request.Header.Set("Authorization", "Bearer "+device.token)
	for index := 0; index < len(header); index += 2 {
		request.Header.Set(header[index], header[index+1])
	}
	received, err := f.httpClient.Do(request)
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	return response{received.StatusCode, received.Header, content}, err
}

func (f *fixture) requireResponse(expectedStatusCode int, device testDevice, target string, body io.Reader, header ...string) response {
	f.t.Helper()
	received, err := f.tryRequest(device, target, body, header...)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedStatusCode, received.statusCode, "%s", received.body)
	return received
}

// runJob waits for the certificate of input, and verifies it.
func (f *fixture) runJob(device testDevice, query string, input []byte) *record.Request {
	f.t.Helper()
	return f.verifyCertificate(f.requireResponse(http.StatusOK, device, "/v1/jobs?wait=3m&"+query, bytes.NewReader(input)).body, input)
}

// queueJob has the gateway acknowledge input.
func (f *fixture) queueJob(device testDevice, key string, input []byte) {
	f.t.Helper()
	f.requireResponse(http.StatusAccepted, device, "/v1/jobs?wait=0&key="+key, bytes.NewReader(input))
}

// collectJob waits for the certificate of key, and verifies it.
func (f *fixture) collectJob(device testDevice, key string, input []byte) *record.Request {
	f.t.Helper()
	return f.verifyCertificate(f.requireResponse(http.StatusOK, device, "/v1/jobs/"+key+"?wait=3m", nil).body, input)
}

func (f *fixture) verifyCertificate(file, input []byte) *record.Request {
	f.t.Helper()
	proof, err := certificate.Unmarshal(cluster.Manifest, file)
	require.NoError(f.t, err, "%s", file)
	require.NoError(f.t, certificate.NewVerifier(cluster.Manifest).VerifyCertificate(proof))
	require.NoError(f.t, certificate.VerifyInput(&proof.Request, input))
	require.Equal(f.t, record.StatusCertified, proof.Outcome.Record.Status)
	return &proof.Request
}

// listOutcomes returns the statuses of all of the device's jobs in the log, without asking the gateway.
func (f *fixture) listOutcomes(device testDevice) (statuses []record.Status) {
	identity, err := client.LoadIdentity(filepath.Join(f.directory, "devices", device.name), cluster.Manifest)
	require.NoError(f.t, err)
	reader := client.New(cluster.Manifest, client.Options{})
	defer reader.Close()
	for id := (record.JobID{Device: record.DeviceID{Name: device.name}, Sequence: 1}); ; id.Sequence++ {
		state, err := reader.GetJob(f.ctx, identity, id, client.ReadOptions{})
		if errors.Is(err, client.ErrNotFound) {
			return statuses
		} else if err == nil && state.Result == nil {
			state, err = reader.GetJob(f.ctx, identity, id, client.ReadOptions{Wait: true})
		}
		require.NoError(f.t, err)
		statuses = append(statuses, state.Result.Status)
	}
}

// requireRunCount requires the log to hold expected jobs of the device, apart from those whose inputs never arrived.
func (f *fixture) requireRunCount(device testDevice, expected int) {
	f.t.Helper()
	statuses := f.listOutcomes(device)
	require.Len(f.t, slices.DeleteFunc(statuses, func(status record.Status) bool { return status == record.StatusInputUnavailable }), expected)
}
