package dispatch_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/carrier"
	"github.com/kaldmark-port/tallyport/internal/seat/dispatch"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var (
	consortium = testconsortium.New()
	deviceKey  = testconsortium.DeriveKey("device")
	deviceID   = record.DeviceID{Owner: 0, Name: "camera"}
)

// cluster is one scheduler in place of the log, with a seat and a worker for each of the first
// owners. Its log clock stands still, so no timer hides a missing report.
type cluster struct {
	t       *testing.T
	seats   []*seat
	workers []*workertest.Worker
	client  *upload.Client
	head    record.Request

	mutex     sync.RWMutex
	scheduler *scheduler.Scheduler              // Guarded by mutex, like the fields below.
	height    uint64                            // Of the next commit.
	outcomes  map[record.Digest]*record.Outcome // By request digest.
	acks      map[record.Digest]*record.Assignment
}

// seat is a dispatch.Backend.
type seat struct {
	// hasEmptyLedger makes the next start replay the log from height 1.
	hasEmptyLedger bool

	cluster *cluster
	owner   record.Owner
	address string
	stop    func()
	fs      vfs.FS

	mutex      sync.Mutex
	dispatcher *dispatch.Dispatcher // Guarded by mutex, like the fields below.
	entries    payload.Payload
	votes      []payload.Vote
	// frozen keeps entries and votes out of the log.
	frozen bool
}

func newCluster(t *testing.T) *cluster {
	return &cluster{
		t: t, scheduler: scheduler.New(consortium.Manifest), height: 1,
		outcomes: make(map[record.Digest]*record.Outcome), acks: make(map[record.Digest]*record.Assignment),
	}
}

// startCluster returns once the workers are up, after applying edits to each.
func startCluster(t *testing.T, ownerCount int, edits ...func(*workertest.Worker)) *cluster {
	c := newCluster(t)
	c.client = upload.NewClient(upload.ClientOptions{Network: workertest.GetNetwork(t), StallTimeout: workertest.Timeout})
	t.Cleanup(c.client.Close)
	for owner := range record.Owner(ownerCount) {
		listener := workertest.Listen(t)
		s := &seat{cluster: c, owner: owner, address: listener.Addr().String(), fs: vfs.NewMem()}
		s.start(listener)
		t.Cleanup(func() { s.stop() })
		w := workertest.NewWorker(t, consortium.Manifest, record.WorkerID{Owner: owner}, s.address)
		for _, edit := range edits {
			edit(w)
		}
		s.enrollKey(record.RoleWorker, w.Config.Name, w.TLSKey)
		s.enrollKey(record.RoleDevice, deviceID.Name, record.GetPublicKey(deviceKey))
		c.seats, c.workers = append(c.seats, s), append(c.workers, w)
	}
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(2 * time.Millisecond) {
			c.commitBlocks()
		}
	})
	for index, w := range c.workers {
		c.seats[index].getDispatcher().Resync()
		w.Start(t)
	}
	for _, w := range c.workers {
		workertest.WaitUntil(t, "worker is ready", func() bool { return w.GetStats().Ready })
	}
	return c
}

func (c *cluster) commitBlocks() {
	var blocks []scheduler.Block
	for _, s := range c.seats {
		blocks = append(blocks, scheduler.Block{Author: s.owner, Payload: payload.NewVerified(consortium.Manifest, s.owner, s.takePayload(), nil)})
	}
	c.mutex.Lock()
	result := c.scheduler.Apply(scheduler.Commit{Height: c.height, ClockMs: 1000, Blocks: blocks})
	c.height += uint64(min(len(result.Records), 1))
	for _, item := range result.Records {
		switch item := item.(type) {
		case *record.Assignment:
			c.acks[consortium.Manifest.ID().Hash(&item.Request)] = item
		case *record.Outcome:
			c.outcomes[item.RequestDigest] = item
		}
	}
	c.mutex.Unlock()
	for _, s := range c.seats {
		s.getDispatcher().Publish(result)
	}
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	workertest.WaitUntil(c.t, description, func() bool {
		c.mutex.RLock()
		defer c.mutex.RUnlock()
		return condition()
	})
}

func (c *cluster) waitForState(owner record.Owner, state payload.WorkerState) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("worker is ", state), func() bool { return c.scheduler.ListWorkers(owner)[0].State == state })
}

// submitJob proposes the first three workers, uploads to the relay and returns the request digest.
func (c *cluster) submitJob(inputBytes int) record.Digest {
	input := workertest.GenerateInput(inputBytes)
	requestDigest, ack := c.assignJob(input, []record.WorkerID{{Owner: 0}, {Owner: 1}, {Owner: 2}})
	c.uploadInput(*ack.Relay, requestDigest, input)
	return requestDigest
}

// assignJob proposes replicas for a job with input, and waits for its assignment.
func (c *cluster) assignJob(input []byte, replicas []record.WorkerID) (record.Digest, *record.Assignment) {
	request := record.Request{
		JobID:  record.JobID{Device: deviceID, Sequence: c.head.JobID.Sequence + 1},
		Kernel: "damage-check", KernelVersion: 1, CostMs: 50, InputDigest: sha256.Sum256(input), InputBytes: uint32(len(input)),
	}
	if request.JobID.Sequence > 1 {
		request.PreviousDigest = consortium.Manifest.ID().Hash(&c.head)
	}
	c.head = request
	submission := payload.Submission{SignedRequest: record.SignedRequest{Request: request}, DeviceKey: record.GetPublicKey(deviceKey)}
	submission.Proposal.Replicas = replicas
	c.seats[0].update(func(s *seat) { s.entries.Submissions = append(s.entries.Submissions, submission) })
	requestDigest := consortium.Manifest.ID().Hash(&request)
	var ack *record.Assignment
	c.waitUntil("job is assigned", func() bool { ack = c.acks[requestDigest]; return ack != nil })
	return requestDigest, ack
}

func (c *cluster) uploadInput(worker record.Endpoint, requestDigest record.Digest, input []byte) {
	require.NoError(c.t, c.client.Upload(c.t.Context(), upload.Request{
		Worker: worker, RequestDigest: requestDigest, Input: input, DeviceKey: deviceKey, Consortium: consortium.Manifest.ID(),
	}))
}

// requireCertified returns the owners whose votes certified the job.
func (c *cluster) requireCertified(requestDigest record.Digest) (owners []record.Owner) {
	c.t.Helper()
	c.waitUntil("job has an outcome", func() bool { return c.outcomes[requestDigest] != nil })
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	outcome := c.outcomes[requestDigest]
	require.Equal(c.t, record.StatusCertified, outcome.Status)
	require.Equal(c.t, c.acks[requestDigest].Request.InputDigest[:], outcome.Output)
	for _, vote := range outcome.Votes {
		owners = append(owners, vote.Worker.Owner)
	}
	return owners
}

// start gives the seat a new dispatcher and an empty queue.
func (s *seat) start(listener net.Listener) {
	config := dispatch.Config{Manifest: consortium.Manifest, Owner: s.owner, Backend: s, FS: s.fs}
	if !s.hasEmptyLedger {
		s.ReadScheduler(func(*scheduler.Scheduler) { config.StartHeight = s.cluster.height - 1 })
	}
	dispatcher := dispatch.New(config)
	s.update(func(s *seat) { s.dispatcher, s.entries, s.votes, s.frozen = dispatcher, payload.Payload{}, nil, false })
	server := transport.NewServer(consortium.TLSKeys[s.owner])
	dispatcher.Register(server)
	server.Handle(relayprotocol.SeatProtocol, s.serveDirectory)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { dispatcher.Run(ctx) })
	group.Go(func() { _ = server.Serve(ctx, listener) })
	s.stop = func() {
		cancel()
		group.Wait()
	}
}

// serveDirectory sends the fleet as often as a carrier does.
func (s *seat) serveDirectory(ctx context.Context, conn *transport.Conn) {
	for ctx.Err() == nil && conn.Err() == nil {
		update := relayprotocol.DirectoryUpdate{IsFirst: true}
		s.ReadScheduler(func(state *scheduler.Scheduler) {
			for owner := range record.Owner(record.OwnerCount) {
				for _, worker := range state.ListWorkers(owner) {
					if worker.IsDelegated {
						update.Workers = append(update.Workers, relayprotocol.WorkerState{Endpoint: worker.Endpoint})
					}
				}
			}
		})
		_ = conn.Send(relayprotocol.KindDirectory, codec.Append(nil, &update))
		precisetimer.SleepUnlessCanceled(ctx, carrier.DirectoryInterval)
	}
}

// restart starts a stopped seat on its address.
func (s *seat) restart() *dispatch.Dispatcher {
	listener, err := workertest.GetNetwork(s.cluster.t).Listen(s.address)
	require.NoError(s.cluster.t, err)
	s.start(listener)
	return s.getDispatcher()
}

func (s *seat) update(edit func(*seat)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	edit(s)
}

func (s *seat) getDispatcher() (dispatcher *dispatch.Dispatcher) {
	s.update(func(s *seat) { dispatcher = s.dispatcher })
	return dispatcher
}

func (s *seat) enrollKey(role record.Role, name string, key record.PublicKey) {
	enrollment := payload.Enrollment{Enrollment: record.Enrollment{Principal: record.Principal{Owner: s.owner, Role: role, Name: name}, Key: key}}
	s.ReadScheduler(func(state *scheduler.Scheduler) { enrollment.Revision = state.GetRevision(enrollment.Principal) })
	s.update(func(s *seat) { s.entries.Enrollments = append(s.entries.Enrollments, enrollment) })
}

func (s *seat) takePayload() *payload.Payload {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.frozen {
		return new(payload.Payload)
	}
	entries := s.entries
	entries.Votes = s.votes
	s.entries, s.votes = payload.Payload{}, nil
	return &entries
}

func (s *seat) ReadScheduler(read func(*scheduler.Scheduler)) {
	s.cluster.mutex.RLock()
	defer s.cluster.mutex.RUnlock()
	read(s.cluster.scheduler)
}

func (s *seat) QueueReports(votes []payload.Vote, declines []payload.Decline, inputReports []payload.InputReport) {
	s.update(func(s *seat) {
		s.votes = append(s.votes, votes...)
		s.entries.Declines = append(s.entries.Declines, declines...)
		s.entries.InputReports = append(s.entries.InputReports, inputReports...)
	})
}

func (s *seat) QueueWorkerStatus(status payload.WorkerStatus) {
	status.Delegation = consortium.Manifest.ID().Sign(consortium.SigningKeys[s.owner], &record.Delegation{Worker: status.Worker, Key: status.Key})
	s.update(func(s *seat) { s.entries.WorkerStatuses = append(s.entries.WorkerStatuses, status) })
}

// signReport returns the report of vote, which the holder of key sends.
func signReport(key ed25519.PrivateKey, vote record.Vote) seatlink.Report {
	signed := payload.SignVote(consortium.Manifest.ID(), key, vote)
	return seatlink.Report{Kind: seatlink.ReportOutput, RequestDigest: vote.RequestDigest, Output: vote.Output, Signature: signed.Signature}
}
