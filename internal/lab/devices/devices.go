// Package devices measures what the load generator hides by sharing connections: the cost of a cold
// connection for each job, of many open connections, and of an idle cluster.
//
// The nodes are processes of the product's executable. The kernel rejects each input at once, so no
// figure includes compute. Other processes are measured through Linux's CPU clocks and /proc.
package devices

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	kernelName = "plate-read"
	// workerSlots keeps admission from limiting the rate at which devices connect.
	workerSlots = 64
	// settleTime precedes each measurement of idle CPU, which lasts for idleDuration.
	settleTime   = time.Second
	idleDuration = 4 * time.Second
)

// Options configures Measure.
type Options struct {
	// Executable is the path of tallyport.
	Executable  string
	WorkerCount int
	// JobCount jobs of InputBytes run one at a time in each mode.
	JobCount, InputBytes int
	UplinkMbitPerSecond  float64
	// DeviceCount devices of one owner start, Concurrency at a time, and each keeps a connection to its relay. The other owners
	// only enroll OtherDeviceCount.
	DeviceCount, Concurrency, OtherDeviceCount int
	// ReadsJobs makes each of those devices also fetch its job from its seat, which opens an HTTP/2 connection.
	ReadsJobs bool
}

// Report is the result of Measure. docs/lab.md defines each key.
type Report struct {
	IdleCores   Usage           `json:"idle_cores"`
	Jobs        []JobCost       `json:"jobs"`
	Connections *ConnectionCost `json:"connections"`
}

// experiment is a running cluster. The devices that submit belong to owner 0.
type experiment struct {
	Options
	cluster       *localcluster.Cluster
	input         []byte
	enrolledCount int
}

// Measure starts a cluster in a temporary directory, and takes all measurements in turn.
func Measure(ctx context.Context, options Options) (_ *Report, err error) {
	directory, err := os.MkdirTemp("", "tallyport-devices-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	layout, err := localcluster.Create(directory, localcluster.Spec{WorkerCount: options.WorkerCount, Slots: workerSlots})
	if err != nil {
		return nil, err
	}
	e := &experiment{Options: options, input: make([]byte, options.InputBytes)}
	if e.cluster, err = layout.Start(ctx, localcluster.Options{Executable: options.Executable}); err != nil {
		return nil, err
	}
	defer e.cluster.Stop()
	report := new(Report)
	if report.IdleCores, err = e.measureIdleCores(); err != nil {
		return nil, err
	}
	if options.JobCount > 0 {
		if report.Jobs, err = e.measureModes(ctx); err != nil {
			return nil, err
		}
	}
	if options.DeviceCount > 0 {
		report.Connections, err = e.measureConnections(ctx)
	}
	return report, err
}

// enrollDevices returns count devices that have not submitted a job.
func (e *experiment) enrollDevices(ctx context.Context, owner record.Owner, count int) ([]client.Identity, error) {
	identities, enrollments := make([]client.Identity, count), make([]record.Enrollment, count)
	for index := range identities {
		_, key, err := ed25519.GenerateKey(nil)
		if err != nil {
			return nil, err
		}
		e.enrolledCount++
		principal := record.Principal{Owner: owner, Role: record.RoleDevice, Name: fmt.Sprint("d", e.enrolledCount)}
		identities[index] = client.Identity{Principal: principal, Key: key}
		enrollments[index] = record.Enrollment{Principal: principal, Key: record.GetPublicKey(key)}
	}
	return identities, e.cluster.Enroll(ctx, enrollments)
}

// runJob runs the first job of identity through sdk.
func (e *experiment) runJob(ctx context.Context, sdk *client.Client, identity client.Identity) error {
	device, err := sdk.NewDevice(identity)
	if err != nil {
		return err
	}
	result, err := device.Run(ctx, client.Job{Kernel: kernelName, Input: e.input})
	if err == nil && result.Status != record.StatusCertified {
		err = fmt.Errorf("job has status %s, expected %s", result.Status, record.StatusCertified)
	}
	return err
}
