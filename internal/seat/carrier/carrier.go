// Package carrier is a seat's end of the connections from the relays of all owners. It proposes their batches and
// votes, and returns the proofs.
//
// Invariants:
//   - Nothing reaches the mempool that the log could call junk.
//   - What a rival's relays propose in vain is bounded, since this seat's budget pays for it.
//   - A relay learns only about the jobs of its own owner, and only while it and the job's device are enrolled.
//   - While this seat is not ready, it drops deliveries without an answer. The relay's timeout covers that too.
package carrier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxQueuedBytes holds the keys of all devices of an owner.
	maxQueuedBytes = 64 << 20
	// A reading of the clock is replaced before relay.ClockInterval once it is off by maxClockDrift, as after an outage or while this seat catches up.
	maxClockDrift = 500 * time.Millisecond
)

// Config holds a Carrier's dependencies.
type Config struct {
	Manifest *manifest.Manifest
	Owner    record.Owner
	// ReadScheduler calls read under a shared lock.
	ReadScheduler func(read func(*scheduler.Scheduler))
	// Queue takes the entries of an owner's relay for the next block.
	Queue        func(record.Owner, []payload.RelayBatch, []payload.Vote)
	OpenFollower func(ctx context.Context, send func([]byte) error, abort func()) Follower
	// Placement goes to the own relays. RequestProposals answers their queries, as Intake.RequestProposals does.
	Placement        relayprotocol.PlacementSettings
	RequestProposals func([]placement.Job, func([]placement.Proposal))
	// IsReady is false while this seat's blocks would not be ordered soon.
	IsReady func() bool
	// Interceptor is nil except in tests and the lab.
	Interceptor Interceptor
	// Clock is nil except in the simulator.
	Clock Clock
}

// Follower returns the proofs of the jobs that one relay names. It is a deviceapi.Follower.
type Follower interface {
	// Follow gets, the cancellations last. For each query before those, deviceKeys has the key with which the device has signed for the relay.
	Follow(queries []deviceprotocol.Query, deviceKeys []record.PublicKey) (subscriptionCount int)
	Close()
}

// Conn is the sending side of a transport.Conn.
type Conn interface {
	Send(kind uint8, body []byte) error
	Close() error
}

// Clock is the part of package time that a Carrier uses outside Run and ServeConn.
type Clock interface {
	Now() time.Time
	AfterFunc(delay time.Duration, run func())
}

type systemClock struct{}

func (systemClock) Now() time.Time                            { return time.Now() }
func (systemClock) AfterFunc(delay time.Duration, run func()) { time.AfterFunc(delay, run) }

// Interceptor stands between a Carrier and the relays. Its methods must not block.
type Interceptor interface {
	// InterceptDelivery may change the delivery of relay. The Carrier gets it at each call of take, from any goroutine.
	InterceptDelivery(relay record.WorkerID, delivery *relayprotocol.Delivery, take func())
	// EditClock may change what the relays are told.
	EditClock(*relayprotocol.Clock)
}

// Carrier is safe for concurrent use. Only Run and ServeConn do I/O, so the simulator calls the other methods itself.
type Carrier struct {
	config Config
	meter  meter
	// changed wakes Run after a commit.
	changed chan struct{}

	// mutex is taken after the lock of Config.ReadScheduler.
	mutex sync.Mutex
	links map[record.WorkerID]*Link // guarded by mutex
	// view and approvals are the last that the own workers were sent. They are guarded by mutex.
	view, approvals []byte
	directory       *directory // guarded by mutex
	// revoked is indexed by owner, and guarded by mutex. An element is nil until a link needs it.
	revoked              [record.OwnerCount]*revokedDevices
	observations         relay.Pool // guarded by mutex
	isPoolFlushScheduled bool       // guarded by mutex
}

// Link is the connection of one relay.
type Link struct {
	conn   Conn
	worker record.WorkerID
	key    record.PublicKey
	// clockOrigin is computeClockOrigin as of the last clock that was sent. It is guarded by Carrier.mutex.
	clockOrigin time.Time
	// The rest is guarded by Carrier.mutex too. directory and revoked are the last that were sent, but for unsentRevocations.
	followsDirectory  bool
	directory         *directory
	revoked           *revokedDevices
	unsentRevocations [][]byte
}

func (l *Link) sendFrame(kind uint8, body []byte) {
	if l.conn.Send(kind, body) != nil {
		_ = l.conn.Close() // The connection tolerates no gap.
	}
}

// New returns a Carrier. Call Run to keep the own workers informed.
func New(config Config) *Carrier {
	if config.Clock == nil {
		config.Clock = systemClock{}
	}
	return &Carrier{
		config: config, changed: make(chan struct{}, 1), links: map[record.WorkerID]*Link{},
	}
}

// ServeConn is the transport.Handler of relayprotocol.SeatProtocol.
func (c *Carrier) ServeConn(ctx context.Context, conn *transport.Conn) {
	l := c.acceptConn(conn)
	if l == nil {
		return
	}
	defer c.RemoveLink(l)
	abort := func() { _ = conn.Close() }
	follower := c.config.OpenFollower(ctx, func(answers []byte) error { return conn.SendBlocking(ctx, relayprotocol.KindAnswers, answers) }, abort)
	defer follower.Close()
	defer abort()
	conn.EnableKeepalive(relayprotocol.KeepaliveInterval, relayprotocol.SilenceTimeout)
	for {
		delivery, err := relayprotocol.ReceiveDelivery(conn)
		if err == nil && c.config.Interceptor != nil {
			c.config.Interceptor.InterceptDelivery(l.worker, delivery, func() { _ = c.TakeDelivery(l, follower, delivery) }) // A liar tolerates bad deliveries.
		} else if err != nil || c.TakeDelivery(l, follower, delivery) != nil {
			return
		}
	}
}

// acceptConn returns the result of OpenLink, or nil.
func (c *Carrier) acceptConn(conn *transport.Conn) *Link {
	key, hasKey := conn.GetPeerKey()
	if !hasKey {
		return nil
	}
	_ = conn.SetReadDeadline(time.Now().Add(relayprotocol.SilenceTimeout)) // A closed conn fails the next read.
	// Anyone can enroll another worker's key, so the worker names its owner.
	owner, err := relayprotocol.ReceiveOwner(conn)
	if _ = conn.SetReadDeadline(time.Time{}); err != nil {
		return nil
	}
	account := transport.Account(owner)
	if owner == c.config.Owner {
		account = transport.AccountExempt
		conn.SetMaxQueuedBytes(maxQueuedBytes) // Only an accepted link is sent anything.
	}
	opened := c.OpenLink(conn, owner, key)
	if opened != nil {
		conn.GetLease().Authenticate(account)
	}
	return opened
}

// OpenLink returns nil unless key is that of a worker of owner that can vote. A worker has one link.
func (c *Carrier) OpenLink(conn Conn, owner record.Owner, key record.PublicKey) (opened *Link) {
	c.config.ReadScheduler(func(state *scheduler.Scheduler) {
		worker, found := state.FindWorkerByKey(owner, key)
		if !found || !worker.IsDelegated {
			return
		}
		opened = &Link{conn: conn, clockOrigin: c.computeClockOrigin(state), worker: worker.Worker, key: key}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if earlier := c.links[opened.worker]; earlier != nil {
			_ = earlier.conn.Close()
		}
		c.links[opened.worker] = opened
		opened.sendFrame(relayprotocol.KindClock, c.encodeClock(state))
		if owner == c.config.Owner {
			opened.sendFrame(relayprotocol.KindPlacementSettings, codec.Append(nil, &c.config.Placement))
			c.sendDirectoryLocked(state, opened)
		}
	})
	return opened
}

func (c *Carrier) encodeClock(state *scheduler.Scheduler) []byte {
	clock := &relayprotocol.Clock{TimeMs: state.GetClockMs()}
	if c.config.Interceptor != nil {
		c.config.Interceptor.EditClock(clock)
	}
	return codec.Append(nil, clock)
}

// RemoveLink follows the end of the connection of l.
func (c *Carrier) RemoveLink(l *Link) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.links[l.worker] == l {
		delete(c.links, l.worker)
	}
}

// ErrNoTokens ends the link of a relay whose owner has too many entries in flight or lost. The relay then takes another seat at once.
var ErrNoTokens = errors.New("the relay's owner has no tokens")

// TakeDelivery returns ErrNoTokens, or an error for a delivery that no honest relay sends. The caller then closes the link.
func (c *Carrier) TakeDelivery(l *Link, follower Follower, delivery *relayprotocol.Delivery) error {
	queries, deviceKeys, err := listQueries(l, delivery)
	if err != nil {
		return err
	}
	if count := follower.Follow(queries, deviceKeys); count > 2*relayprotocol.MaxFollowedJobs {
		return fmt.Errorf("the relay follows %d jobs", count)
	}
	entries := c.selectEntries(delivery)
	isRival := l.worker.Owner != c.config.Owner
	if isRival && delivery.FollowsDirectory != nil {
		c.setFollowing(l, *delivery.FollowsDirectory)
	}
	if !isRival && len(delivery.ProposalQueries) > 0 {
		c.answerProposalQueries(l, delivery.ProposalQueries)
	}
	if !isRival && len(delivery.Observations) > 0 {
		c.addObservations(delivery.Observations)
	}
	if entries.IsEmpty() || !c.config.IsReady() {
		return nil
	}
	// After a dropped delivery, the later ones would be gaps and uncounted votes, which spend tokens and return none.
	if isRival && !c.meter.takeTokens(l.worker.Owner, computeTokens(entries), c.config.Clock.Now()) {
		return ErrNoTokens
	}
	if parsed := payload.NewUnverified(c.config.Manifest, c.config.Owner, entries); !parsed.VerifySubmissions() || !parsed.VerifyVotes() {
		return errors.New("the delivery has an invalid signature")
	}
	c.config.Queue(l.worker.Owner, entries.RelayBatches, entries.Votes)
	return nil
}

func listQueries(l *Link, delivery *relayprotocol.Delivery) (queries []deviceprotocol.Query, deviceKeys []record.PublicKey, _ error) {
	if batch := delivery.Batch; batch != nil && (batch.Relay != l.worker || batch.Key != l.key) {
		return nil, nil, errors.New("the batch is another relay's")
	}
	if slices.ContainsFunc(delivery.GetSubmissions(), func(submission payload.Submission) bool { return submission.Request.IsSealed() }) {
		return nil, nil, errors.New("the batch has a sealed request, which no worker can run")
	}
	for index, tag := range delivery.Tags {
		queries = append(queries, deviceprotocol.Query{Kind: deviceprotocol.QuerySubmit, Tag: tag, Request: &delivery.Batch.Submissions[index].Request})
		deviceKeys = append(deviceKeys, delivery.Batch.Submissions[index].DeviceKey)
	}
	for _, watch := range delivery.Watches {
		switch deviceKeys = append(deviceKeys, watch.DeviceKey); {
		case watch.Request.JobID.Device.Owner != l.worker.Owner:
			return nil, nil, errors.New("the watched job is another owner's")
		case watch.AckHeight == 0:
			queries = append(queries, deviceprotocol.Query{Kind: deviceprotocol.QuerySubmit, Tag: watch.Tag, Request: watch.Request})
		default:
			queries = append(queries, deviceprotocol.Query{Kind: deviceprotocol.QueryCollect, Tag: watch.Tag, JobID: watch.Request.JobID, Request: watch.Request, AckHeight: watch.AckHeight})
		}
	}
	for _, tag := range delivery.CanceledTags {
		queries = append(queries, deviceprotocol.Query{Kind: deviceprotocol.QueryCancel, Tag: tag})
	}
	return queries, deviceKeys, nil
}

// selectEntries leaves out what the log is known not to take. A vote for an unknown job stays, since its
// assignment may be in flight.
func (c *Carrier) selectEntries(delivery *relayprotocol.Delivery) *payload.Payload {
	entries := new(payload.Payload)
	c.config.ReadScheduler(func(state *scheduler.Scheduler) {
		isNew := func(submission payload.Submission) bool {
			device, _ := state.FindDevice(submission.Request.JobID.Device)
			return submission.DeviceKey == device.Key && submission.Request.JobID.Sequence > device.Sequence
		}
		if slices.ContainsFunc(delivery.GetSubmissions(), isNew) || delivery.Batch != nil && len(delivery.Batch.Hedges) > 0 {
			entries.RelayBatches = []payload.RelayBatch{*delivery.Batch}
		}
		entries.Votes = slices.DeleteFunc(delivery.Votes, func(vote payload.Vote) bool {
			job, isOpen := state.FindJob(vote.RequestDigest)
			worker, _ := state.FindWorkerByKey(vote.Worker.Owner, vote.Key)
			return isOpen && job.Voted[vote.Worker.Owner] || !worker.IsDelegated || worker.Worker != vote.Worker
		})
	})
	return entries
}

// Publish follows each commit, without the scheduler's lock.
func (c *Carrier) Publish(result *scheduler.Result) {
	var tokenCounts [record.OwnerCount]float64
	for owner, count := range result.CarriedEntries[c.config.Owner] {
		tokenCounts[owner] = float64(count)
	}
	var enrollments []*record.Enrollment
	for _, item := range result.Records {
		switch item := item.(type) {
		case *record.Assignment:
			// A request that cannot run costs the budget as much as a skipped one.
			if item.EntrySeat == c.config.Owner && len(item.Replicas) > 0 {
				tokenCounts[item.Request.JobID.Device.Owner] += computeRequestTokens(&item.Request)
			}
		case *record.Enrollment:
			if item.Principal.Role == record.RoleDevice {
				enrollments = append(enrollments, item)
			}
		}
	}
	c.meter.returnTokens(&tokenCounts)
	if len(enrollments) > 0 {
		c.publishDeviceKeys(enrollments)
	}
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// Disconnect closes every link. Call it when the state changes without a commit, so that the workers fetch it again.
func (c *Carrier) Disconnect() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.revoked[:])
	for _, l := range c.links {
		_ = l.conn.Close()
	}
}
