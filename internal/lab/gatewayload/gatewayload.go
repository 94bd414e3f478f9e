// Package gatewayload compares a gateway with the Go SDK, on one local cluster with timed compute.
//
// The gateway is a process of the product's executable, set up by its commands, and measured through Linux's /proc.
package gatewayload

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/lab/host"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	kernelName   = "plate-read"
	workerSlots  = 256
	pollInterval = 20 * time.Millisecond
)

// Options configures Measure.
type Options struct {
	// Executable is the path of tallyport.
	Executable               string
	WorkerCount, DeviceCount int
	// InputBytes has one comparison for each size.
	InputBytes []int
	Cost       time.Duration
	// Each rate is measured RoundCount times for Duration, with Concurrency open jobs whose inputs have at most MaxOpenBytes.
	RoundCount, Concurrency, MaxOpenBytes int
	Duration                              time.Duration
	// LatencyJobCount jobs run one at a time on each path.
	LatencyJobCount int
	HTTP2           bool
}

// runJob submits input as the device with deviceIndex, and waits until it is certified.
type runJob func(ctx context.Context, deviceIndex int, input []byte) error

type experiment struct {
	Options
	layout    *localcluster.Layout
	directory string
	address   string
	gateway   *exec.Cmd
	tokens    []string
	tlsConfig *tls.Config
	random    []byte
}

// Measure starts a cluster in a temporary directory, and writes one line of JSON to output for each measurement.
func Measure(ctx context.Context, options Options, output io.Writer) (err error) {
	directory, err := os.MkdirTemp("", "tallyport-gateway-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	e := &experiment{Options: options, directory: filepath.Join(directory, "gateway")}
	if e.layout, err = host.Create(filepath.Join(directory, "cluster"), host.Spec{WorkerCount: options.WorkerCount, Slots: workerSlots, Compute: workload.ComputeTimed}); err != nil {
		return err
	}
	cluster, err := host.Start(ctx, e.layout, host.Options{OutputDirectory: directory})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	reservation, err := localcluster.ReservePorts(1)
	if err != nil {
		return err
	}
	defer reservation.Release()
	e.address = reservation.Addresses[0]
	if err := e.createGateway(ctx); err != nil {
		return err
	}
	if err := e.startGateway(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, e.gateway.Process.Signal(syscall.SIGTERM), e.gateway.Wait()) }()
	sdk := client.New(e.layout.Manifest, client.Options{})
	defer sdk.Close()
	runDirectly, err := e.newSDKPath(ctx, sdk)
	if err != nil {
		return err
	}
	return e.measureAll(ctx, runDirectly, output)
}

func (e *experiment) runCommand(ctx context.Context, stdin []byte, arguments ...string) ([]byte, error) {
	var stderr strings.Builder
	command := exec.CommandContext(ctx, e.Executable, arguments...)
	command.Stdin, command.Stderr = bytes.NewReader(stdin), &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", command, err, stderr.String())
	}
	return output, nil
}

func (e *experiment) getConfigPath() string { return filepath.Join(e.directory, "gateway.toml") }

func (e *experiment) createGateway(ctx context.Context) (err error) {
	table := []byte("name\n")
	for index := range e.DeviceCount {
		table = fmt.Appendf(table, "camera-%d\n", index)
	}
	if _, err := e.runCommand(ctx, nil, "gateway", "init", "--directory", e.directory, "--manifest", e.layout.GetManifestPath(), "--owner", "0", "--listen-address", e.address); err != nil {
		return err
	}
	if table, err = e.runCommand(ctx, table, "gateway", "add", "--config", e.getConfigPath(), "--csv", "-", "--kernel", kernelName); err != nil {
		return err
	}
	rows, err := csv.NewReader(bytes.NewReader(table)).ReadAll()
	if err != nil {
		return err
	}
	for _, row := range rows[1:] {
		e.tokens = append(e.tokens, row[1])
	}
	if table, err = e.runCommand(ctx, nil, "gateway", "list", "--config", e.getConfigPath()); err == nil {
		_, err = e.runCommand(ctx, table, "device", "enroll", "--config", e.layout.GetConfigPath(e.layout.Nodes[0]), "--csv", "-")
	}
	certificate, readError := os.ReadFile(filepath.Join(e.directory, "tls-certificate.pem"))
	e.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	e.tlsConfig.RootCAs.AppendCertsFromPEM(certificate)
	return errors.Join(err, readError)
}

func (e *experiment) startGateway(ctx context.Context) error {
	e.gateway = exec.Command(e.Executable, "gateway", "run", "--config", e.getConfigPath())
	e.gateway.Stderr = os.Stderr
	if err := e.gateway.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		connection, err := tls.Dial("tcp", e.address, e.tlsConfig)
		if err == nil {
			return connection.Close()
		} else if !precisetimer.SleepUnlessCanceled(ctx, pollInterval) {
			return errors.Join(err, e.gateway.Process.Kill(), e.gateway.Wait())
		}
	}
}

// newSDKPath enrolls as many further devices, whose outboxes are in memory.
func (e *experiment) newSDKPath(ctx context.Context, sdk *client.Client) (_ runJob, err error) {
	devices, enrollments := make([]*client.Device, e.DeviceCount), make([]record.Enrollment, e.DeviceCount)
	for index := range devices {
		identity := client.Identity{Principal: record.Principal{Role: record.RoleDevice, Name: fmt.Sprint("sdk-", index)}}
		if _, identity.Key, err = ed25519.GenerateKey(nil); err != nil {
			return nil, err
		} else if devices[index], err = sdk.NewDevice(identity); err != nil {
			return nil, err
		}
		enrollments[index] = record.Enrollment{Principal: identity.Principal, Key: identity.GetPublicKey()}
	}
	return func(ctx context.Context, deviceIndex int, input []byte) error {
		result, err := devices[deviceIndex].Run(ctx, client.Job{Kernel: kernelName, Cost: cmp.Or(e.Cost, client.ZeroCost), Input: input})
		if err == nil && result.Status != record.StatusCertified {
			err = fmt.Errorf("a job of the SDK ended with %s", result.Status)
		}
		return err
	}, e.layout.Enroll(ctx, enrollments)
}

// newGatewayPath gives each device its own connection.
func (e *experiment) newGatewayPath() (_ runJob, closeConnections func()) {
	transports := make([]*http.Transport, e.DeviceCount)
	for index := range transports {
		transports[index] = &http.Transport{TLSClientConfig: e.tlsConfig.Clone(), ForceAttemptHTTP2: e.HTTP2, MaxIdleConnsPerHost: e.Concurrency}
	}
	run := func(ctx context.Context, deviceIndex int, input []byte) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("https://%s/v1/jobs?wait=5m&cost=%s", e.address, e.Cost), bytes.NewReader(input))
		if err != nil {
			return err
		}
		request.Header = http.Header{"Authorization": {"Bearer " + e.tokens[deviceIndex]}, "Idempotency-Key": {rand.Text()}}
		response, err := transports[deviceIndex].RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			body, _ := io.ReadAll(response.Body) // The status says enough.
			return fmt.Errorf("the gateway answered %s: %.300s", response.Status, body)
		}
		_, err = io.Copy(io.Discard, response.Body)
		return err
	}
	return run, func() {
		for _, transport := range transports {
			transport.CloseIdleConnections()
		}
	}
}
