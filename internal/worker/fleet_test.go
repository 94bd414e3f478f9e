package worker_test

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	inlineBytes   = 10_000
	streamedBytes = 3_000_001
)

var (
	consortium = testconsortium.New()
	deviceKey  = testconsortium.DeriveKey("device")
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// runForBothSizes runs test with an inline and with a streamed input, in fake time.
func runForBothSizes(t *testing.T, test func(t *testing.T, inputBytes int)) {
	t.Parallel()
	for name, inputBytes := range map[string]int{"inline": inlineBytes, "streamed": streamedBytes} {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) { test(t, inputBytes) })
	}
}

// member is a worker with a fake seat of its own.
type member struct {
	*workertest.Worker
	tb testing.TB
	// onReport, if not nil, takes the place of reports.
	onReport func(*seatlink.Report)
	// fleet is complete once fleetStarted is closed.
	fleet        []*member
	fleetStarted chan struct{}
	// isListedAsDown keeps relays from offering it a run.
	isListedAsDown bool
	// closesCarrier makes the seat end each carrier connection after the directory.
	closesCarrier bool

	mutex       sync.Mutex
	conn        *transport.Conn // Guarded by mutex, like the fields below.
	loggedState payload.WorkerState
	tasks       map[record.Digest]seatlink.Task
	reports     []seatlink.Report
	lastStatus  seatlink.Status
	// requestedDigests are those of all TaskRequests.
	requestedDigests []record.Digest
}

// startFleet starts one worker each for the first count owners, after applying edits to them.
func startFleet(tb testing.TB, count int, edits ...func(index int, m *member)) []*member {
	fleet, fleetStarted := make([]*member, count), make(chan struct{})
	for index := range fleet {
		m := &member{tb: tb, fleet: fleet, fleetStarted: fleetStarted, tasks: make(map[record.Digest]seatlink.Task)}
		server := transport.NewServer(consortium.TLSKeys[index])
		server.Handle(seatlink.Protocol, m.serveWorker)
		server.Handle(relayprotocol.SeatProtocol, m.serveCarrier)
		m.Worker = workertest.NewWorker(tb, consortium.Manifest, record.WorkerID{Owner: record.Owner(index)}, workertest.Serve(tb, server))
		for _, edit := range edits {
			edit(index, m)
		}
		m.Start(tb)
		fleet[index] = m
	}
	close(fleetStarted)
	for _, m := range fleet {
		m.waitUntilReady()
	}
	return fleet
}

func (m *member) waitUntilReady() {
	workertest.WaitUntil(m.tb, "worker is ready", func() bool { return m.GetStats().Ready })
}

func (m *member) serveWorker(_ context.Context, conn *transport.Conn) {
	conn.EnableKeepalive(seatlink.KeepaliveInterval, 0)
	for first := true; ; first = false {
		message, err := seatlink.ReceiveFromWorker(conn)
		if err != nil {
			return
		}
		m.mutex.Lock()
		switch message := message.(type) {
		case *seatlink.Status:
			m.lastStatus = *message
			if m.conn, m.loggedState = conn, payload.WorkerUp; message.Draining {
				m.loggedState = payload.WorkerDraining
			}
			m.sendLocked(seatlink.Update{Snapshot: first, Tasks: slices.Collect(maps.Values(m.tasks))})
		case *seatlink.TaskRequest:
			m.requestedDigests = append(m.requestedDigests, message.RequestDigests...)
		case *seatlink.Report:
			if m.onReport != nil {
				m.onReport(message)
			} else {
				m.reports = append(m.reports, *message)
			}
		}
		m.mutex.Unlock()
	}
}

func (m *member) sendLocked(update seatlink.Update) {
	update.LoggedState = m.loggedState
	seatlink.Send(m.conn, &update, 512)
}

// restartSeat breaks the link, and loses the reports so far and the ends of the jobs in ended.
func (m *member) restartSeat(ended ...*job) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_ = m.conn.Close()
	m.reports = nil
	for _, j := range ended {
		delete(m.tasks, j.RequestDigest)
	}
}

// sendTask sends the job's current replicas, after the ends of the jobs in ended.
func (m *member) sendTask(j *job, assigned bool, ended ...record.Digest) {
	task := j.Task
	task.Runs = slices.Contains(task.Replicas, m.Endpoint)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tasks[task.RequestDigest] = task
	for _, requestDigest := range ended {
		delete(m.tasks, requestDigest)
	}
	task.Assigned = assigned
	m.sendLocked(seatlink.Update{Tasks: []seatlink.Task{task}, Ended: ended})
}

func (m *member) endTask(j *job) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.tasks, j.RequestDigest)
	m.sendLocked(seatlink.Update{Ended: []record.Digest{j.RequestDigest}})
}

func (m *member) listReports(j *job, kind seatlink.ReportKind) []seatlink.Report {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(m.reports), func(r seatlink.Report) bool {
		return r.RequestDigest != j.RequestDigest || r.Kind != kind
	})
}

func (m *member) waitForReport(j *job, kind seatlink.ReportKind) seatlink.Report {
	m.tb.Helper()
	workertest.WaitUntil(m.tb, "worker has reported", func() bool { return len(m.listReports(j, kind)) > 0 })
	return m.listReports(j, kind)[0]
}

func (m *member) waitForMemory(expectedBytes int) {
	m.tb.Helper()
	workertest.WaitUntil(m.tb, "input memory has the expected size", func() bool { return m.GetStats().InputMemoryBytes == int64(expectedBytes) })
}

type job struct {
	seatlink.Task
	input []byte
}

var lastSequence atomic.Uint64

// newJob returns a job of a device of deviceOwner. relay may be nil.
func newJob(deviceOwner record.Owner, inputBytes int, relay *member, replicas ...*member) *job {
	j := &job{input: workertest.GenerateInput(inputBytes)}
	j.Request = &record.Request{
		JobID:  record.JobID{Device: record.DeviceID{Owner: deviceOwner, Name: "camera"}, Sequence: lastSequence.Add(1)},
		Kernel: "damage-check", KernelVersion: 1, CostMs: 50,
		InputDigest: sha256.Sum256(j.input), InputBytes: uint32(inputBytes),
	}
	j.RequestDigest = consortium.Manifest.ID().Hash(j.Request)
	j.DeviceKey = new(record.GetPublicKey(deviceKey))
	if relay != nil {
		j.Relay = &relay.Endpoint
	}
	for _, replica := range replicas {
		j.Replicas = append(j.Replicas, replica.Endpoint)
	}
	return j
}

// assignTo sends the task to members, and waits until they have it.
func (j *job) assignTo(members ...*member) *job {
	for _, m := range members {
		taskCount := m.GetStats().OpenTasks
		m.sendTask(j, true)
		workertest.WaitUntil(m.tb, "worker has the task", func() bool { return m.GetStats().OpenTasks > taskCount })
	}
	return j
}

func (j *job) extendTo(added *member, earlier ...*member) {
	j.Replicas = append(slices.Clone(j.Replicas), added.Endpoint)
	for _, m := range earlier {
		m.sendTask(j, false)
	}
	j.assignTo(added)
}

// requireOutputs waits until each of members has reported the hash of the input.
func (j *job) requireOutputs(members ...*member) {
	for _, m := range members {
		m.tb.Helper()
		require.Equal(m.tb, j.Request.InputDigest[:], m.waitForReport(j, seatlink.ReportOutput).Output)
	}
}

func (j *job) newUpload(target *member) upload.Request {
	return upload.Request{Worker: target.Endpoint, RequestDigest: j.RequestDigest, Input: j.input, DeviceKey: deviceKey, Consortium: consortium.Manifest.ID()}
}

// device is an upload client whose writes a test can pause.
type device struct {
	*upload.Client
	*workertest.Network
	tb testing.TB
}

func newDevice(tb testing.TB) *device {
	d := &device{Network: workertest.NewNetwork(tb), tb: tb}
	d.Client = upload.NewClient(upload.ClientOptions{Network: d.Network, StallTimeout: workertest.Timeout})
	tb.Cleanup(d.Close)
	return d
}

func (d *device) requireUpload(j *job, target *member) {
	d.tb.Helper()
	require.NoError(d.tb, d.Upload(d.tb.Context(), j.newUpload(target)))
}

// startPausedUpload sends about a third of a streamed input.
func (d *device) startPausedUpload(request upload.Request) <-chan error {
	d.PauseAfter(len(request.Input) / 3)
	result := make(chan error, 1)
	d.Start(request, func(err error) { result <- err })
	return result
}
