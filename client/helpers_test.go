package client_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

const testCost = 50 * time.Millisecond

// fixture is a fake consortium with one client. Its clock is that of testing/synctest, so durations
// are exact, and independent of the machine.
type fixture struct {
	*deviceapitest.Consortium
	t        testing.TB
	client   *client.Client
	jobCount int
	// relays is empty unless the test has started some. The devices then use the seats.
	relays []*deviceapitest.Relay
}

func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t)) })
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Consortium: deviceapitest.Start(t), t: t}
	f.client = f.newClient(client.Options{})
	return f
}

func (f *fixture) newClient(options client.Options) *client.Client {
	options.Dialer, options.ConnectionsPerSeat = f.Network, max(options.ConnectionsPerSeat, 2)
	created := client.New(f.Manifest, options)
	f.t.Cleanup(created.Close)
	return created
}

func (f *fixture) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	f.t.Cleanup(cancel)
	return ctx
}

func (f *fixture) enroll(owner record.Owner, role record.Role, name string) client.Identity {
	principal, key := f.Enroll(owner, role, name)
	return client.Identity{Principal: principal, Key: key}
}

func (f *fixture) newDevice(c *client.Client, owner record.Owner, name string) *client.Device {
	device, err := c.NewDevice(f.enroll(owner, record.RoleDevice, name))
	require.NoError(f.t, err)
	return device
}

// newDevices returns devices of owner 0.
func (f *fixture) newDevices(count int) []*client.Device {
	devices := make([]*client.Device, count)
	for index := range devices {
		devices[index] = f.newDevice(f.client, 0, fmt.Sprint("camera-", index))
	}
	return devices
}

// newJob returns a job whose input no other job has.
func (f *fixture) newJob() client.Job {
	f.jobCount++
	return client.Job{Kernel: "cold-chain", Cost: testCost, Input: fmt.Append(nil, "input ", f.jobCount)}
}

// requireCertified checks result with a verifier of its own.
func (f *fixture) requireCertified(job client.Job, result *client.Result, err error) {
	f.t.Helper()
	require.NoError(f.t, err)
	require.Equal(f.t, record.StatusCertified, result.Status)
	require.Equal(f.t, fmt.Sprintf("%x", sha256.Sum256(job.Input)), string(result.Output))
	require.NoError(f.t, certificate.VerifyInput(&result.Certificate.Request, job.Input))
}

func (f *fixture) runJob(device *client.Device, job client.Job) *client.Result {
	f.t.Helper()
	result, err := device.Run(f.newContext(time.Minute), job)
	f.requireCertified(job, result, err)
	require.NoError(f.t, certificate.NewVerifier(f.Manifest).VerifyCertificate(result.Certificate))
	return result
}

func (f *fixture) collectJob(handle *client.Handle, job client.Job) *client.Result {
	f.t.Helper()
	result, err := handle.Collect(f.newContext(time.Minute))
	f.requireCertified(job, result, err)
	return result
}

// trackedJob records the events of one job.
type trackedJob struct {
	job       client.Job
	handle    *client.Handle
	startedAt time.Time

	mutex  sync.Mutex
	events []client.Event                     // guarded by mutex
	delays map[client.EventKind]time.Duration // until the first event of each kind; guarded by mutex
}

func (f *fixture) startJob(device *client.Device, job client.Job) *trackedJob {
	tracked := &trackedJob{job: job, startedAt: time.Now(), delays: map[client.EventKind]time.Duration{}}
	job.Observer = func(event client.Event) {
		tracked.mutex.Lock()
		defer tracked.mutex.Unlock()
		tracked.events = append(tracked.events, event)
		if _, seen := tracked.delays[event.Kind]; !seen {
			tracked.delays[event.Kind] = time.Since(tracked.startedAt)
		}
	}
	var err error
	tracked.handle, err = device.Start(job)
	require.NoError(f.t, err)
	return tracked
}

// listEvents returns the events of kind so far, and the delay until the first.
func (j *trackedJob) listEvents(kind client.EventKind) (events []client.Event, firstDelay time.Duration) {
	synctest.Wait()
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, event := range j.events {
		if event.Kind == kind {
			events = append(events, event)
		}
	}
	return events, j.delays[kind]
}

// startLoad starts count jobs, one each interval, on the devices in turn.
func (f *fixture) startLoad(devices []*client.Device, count int, interval time.Duration) []*trackedJob {
	jobs := make([]*trackedJob, count)
	for index := range jobs {
		jobs[index] = f.startJob(devices[index%len(devices)], f.newJob())
		time.Sleep(interval)
	}
	return jobs
}

// finishLoad requires every job to be certified under its first ID, and returns the added latencies.
func (f *fixture) finishLoad(jobs []*trackedJob) []time.Duration {
	f.t.Helper()
	addedLatencies := make([]time.Duration, len(jobs))
	for index, tracked := range jobs {
		f.collectJob(tracked.handle, tracked.job)
		renumberings, _ := tracked.listEvents(client.EventRenumbered)
		require.Empty(f.t, renumberings)
		outcomes, delay := tracked.listEvents(client.EventOutcome)
		require.Len(f.t, outcomes, 1)
		addedLatencies[index] = delay - testCost
	}
	return addedLatencies
}

func (f *fixture) getEntrySeat(tracked *trackedJob) record.Owner {
	ack, err := tracked.handle.WaitAck(f.newContext(time.Minute))
	require.NoError(f.t, err)
	return ack.Record.EntrySeat
}
