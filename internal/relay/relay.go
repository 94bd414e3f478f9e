// Package relay has the two sides of a job among workers, as state machines without I/O. A Relay takes the jobs of its owner's devices
// from their requests to their outcomes, and a Replica answers the offers of all relays. The caller moves the inputs, runs the
// kernels, checks every signature and proof, and performs the effects.
//
//	submitted by the device ─▶ bound to three replicas ─▶ sent to seats ─▶ acked ─▶ ended
//	                        ╲▶ input verified ───────────╱
//
// Invariants:
//   - A request goes to a seat only once the relay has its input and three owners' workers have accepted it.
//   - A seat gets a device's requests in order, and a job's hedges and votes after its request.
//   - Each job gets one final answer unless its device has left.
//   - A rival seat's hint ends no job unless record.VoteQuorum seats give one.
package relay

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// inputTimeout is twice the time of the largest input on the slowest supported uplink.
	inputTimeout = 12 * time.Minute
	// outcomeTimeout exceeds a job's deadline.
	outcomeTimeout = 35 * time.Second
	// endedJobRetention keeps the proofs of a job for the replicas whose seats lag.
	endedJobRetention = 2 * time.Second
)

// Subscriber is where a job's answers go.
type Subscriber struct {
	// Link identifies the device's connection. It is comparable.
	Link any
	Tag  uint32
}

// Submission is a request whose signature and cost the caller has checked.
type Submission struct {
	record.SignedRequest
	RequestDigest record.Digest
	DeviceKey     record.PublicKey
	Subscriber    Subscriber
	// IsAcked is the device's word that the log has the request. The relay then takes over the logged runs, and needs
	// the input only for those that lack it.
	IsAcked bool
	// IsAhead is the device's word that an earlier request may still be at another relay. No seat gets this one before Proceed.
	IsAhead bool
}

// Relay is not safe for concurrent use. The argument now of its methods is a monotonic time above zero.
type Relay struct {
	// Directory is the caller's to update.
	Directory Directory
	// Policy proposes the replicas. The first ExtraReplicaCount hedges of each job start at once.
	Policy            placement.Policy
	ExtraReplicaCount int

	effectQueue
	computeCost func(*record.Request) time.Duration
	now         time.Duration
	stats       Stats

	lastSerial   uint64
	byDigest     map[record.Digest]*job
	byTag        map[uint32]*job
	bySubscriber map[Subscriber]*job
	// unsent holds each device's jobs that no seat has got, by sequence.
	unsent   map[record.DeviceID][]*job
	refusals map[record.DeviceID]refusal
	timers   jobHeap

	binder   binder
	proposer proposer
	hedger   hedger
	delays   delayTable
	carriers carriers
	balancer balancer
	backlog  backlog

	link      linkMeter
	sendQueue sendQueue
	pauses    pauseMeter
}

// Stats counts a Relay's events.
type Stats struct{ Refusals, Bypasses, Hedges, CarrierChanges, DeviceMoves uint64 }

// job is a request from its arrival until endedJobRetention after its end.
type job struct {
	Submission
	serial uint64
	// cost is the slot time of one run, as the log charges it. The request's own omits the input's.
	cost time.Duration
	// linksFullAt is when the job, with its input, first found no links, or 0.
	submittedAt, linksFullAt time.Duration
	// inputAt is when the relay had the verified input, or 0.
	inputAt  time.Duration
	hasEnded bool
	// mayProceed is false while the job waits for Proceed.
	mayProceed bool
	// expiresAt ends the job, in whatever state.
	expiresAt time.Duration
	admission
	binding
	voting
	carriage
	jobTimer
}

// getTag returns the tag of the job's subscriptions at the seats.
func (j *job) getTag() uint32 { return uint32(j.serial) }

func (j *job) getCostMs() uint32 { return uint32(j.cost.Milliseconds()) }

func (j *job) getDevice() record.DeviceID { return j.Request.JobID.Device }

// New returns the Relay of a worker of owner. It refuses jobs until its Directory lists key. computeCost returns
// the slot time of one run, as manifest.Manifest.ComputeCostMs does.
func New(owner record.Owner, key record.PublicKey, policy placement.Policy, computeCost func(*record.Request) time.Duration) *Relay {
	return &Relay{
		Directory: Directory{owner: owner, key: key, deviceKeys: map[string]record.PublicKey{}}, Policy: policy, computeCost: computeCost,
		byDigest: map[record.Digest]*job{}, byTag: map[uint32]*job{}, bySubscriber: map[Subscriber]*job{},
		unsent: map[record.DeviceID][]*job{}, refusals: map[record.DeviceID]refusal{},
		binder: newBinder(), hedger: newHedger(), carriers: newCarriers(owner), link: linkMeter{transfers: map[record.Digest]*incomingTransfer{}},
	}
}

// GetStats returns the counts since New.
func (r *Relay) GetStats() Stats { return r.stats }

// HasJob reports whether the job with requestDigest is open.
func (r *Relay) HasJob(requestDigest record.Digest) bool { return r.findOpenJob(requestDigest) != nil }

// HasUnsentJob reports whether the job with requestDigest is open, and no seat has got it from this relay.
func (r *Relay) HasUnsentJob(requestDigest record.Digest) bool {
	j := r.findOpenJob(requestDigest)
	return j != nil && !j.isSent
}

func (r *Relay) findOpenJob(requestDigest record.Digest) *job {
	if j := r.byDigest[requestDigest]; j != nil && !j.hasEnded {
		return j
	}
	return nil
}

// FindRequest returns the request to which a seat's answer with tag refers, or nil.
func (r *Relay) FindRequest(tag uint32) (*record.Request, record.Digest) {
	if j := r.byTag[tag]; j != nil {
		return &j.Request, j.RequestDigest
	}
	return nil, record.Digest{}
}

// listJobs returns the open jobs that match, with those of each device in order.
func (r *Relay) listJobs(matches func(*job) bool) []*job {
	jobs := slices.DeleteFunc(slices.Collect(maps.Values(r.byTag)), func(j *job) bool { return !matches(j) })
	slices.SortFunc(jobs, func(a, b *job) int {
		return cmp.Or(cmp.Compare(a.Request.JobID.Sequence, b.Request.JobID.Sequence), cmp.Compare(a.serial, b.serial))
	})
	return jobs
}

// HandleInput reports that the caller has the job's verified input.
func (r *Relay) HandleInput(now time.Duration, requestDigest record.Digest) {
	if j := r.findOpenJob(requestDigest); j != nil && j.inputAt == 0 {
		r.now, j.inputAt = now, now
		r.recordUpload(j)
		r.enterWindow(j)
		r.reviewJob(j)
	}
}

// reviewJob follows each event of j, and takes every step that is then due.
func (r *Relay) reviewJob(j *job) {
	if !j.hasEnded && !j.isDeferred {
		r.expireRuns(j)
		if j.boundAt == 0 {
			r.completeBinding(j)
		}
		if j.boundAt != 0 {
			r.startHedges(j)
			r.feedRuns(j)
			r.reviewSendQueue(j)
		}
		if j.ack != nil && j.expectsProof() != (j.proofDueAt != 0) {
			r.awaitOutcome(j)
		}
	}
	if !j.hasEnded && !j.isSent {
		r.advanceDevice(j.getDevice())
	}
	r.updateTimer(j)
}

// HandlePeerMessage takes a reply, a heartbeat, a proof request or a verified vote from the worker with key.
func (r *Relay) HandlePeerMessage(now time.Duration, key record.PublicKey, message *relayprotocol.PeerMessage) {
	if r.now = now; message.Kind == relayprotocol.PeerReply {
		r.recordReply(key)
	}
	j := r.byDigest[message.RequestDigest]
	switch sender := j.findSender(key, message); {
	case sender == nil:
		return
	case message.Kind == relayprotocol.PeerProofRequest:
		sender.needsProof = true
		r.sendProof(j, sender)
	case j.hasEnded:
	case message.Kind == relayprotocol.PeerHeartbeat:
		sender.heartbeatAt = now
	case message.Kind == relayprotocol.PeerReply:
		r.handleReply(j, sender, message)
	case message.Kind == relayprotocol.PeerVote:
		r.handleVote(j, sender, message.Vote)
	}
	r.reviewJob(j)
}

// AwaitsVote reports whether a vote from the worker with key is worth its verification.
func (r *Relay) AwaitsVote(requestDigest record.Digest, key record.PublicKey) bool {
	sender := r.findOpenJob(requestDigest).findAcceptedRun(key)
	return sender != nil && !sender.hasVoted
}

// endJob releases the replicas that the log has not named, unless it may yet do so.
func (r *Relay) endJob(j *job) {
	for _, open := range j.runs {
		r.closeRun(j, open)
	}
	if !j.isSent || j.ack != nil {
		r.releaseRuns(j, func(open *run) bool { return open.proof == nil })
	}
	r.emit(EndTask{j.RequestDigest, j.isSent})
	r.leaveBacklog(j)
	delete(r.byTag, j.getTag())
	delete(r.bySubscriber, j.Subscriber)
	j.hasEnded, j.expiresAt, j.votes, j.boundAt = true, r.now+endedJobRetention, nil, 0
	r.reviewSendQueue(j)
	r.closeCarriage(j)
	r.updateTimer(j)
}

func (r *Relay) removeJob(j *job) {
	if r.byDigest[j.RequestDigest] == j {
		delete(r.byDigest, j.RequestDigest)
	}
	if r.refusals[j.getDevice()].serial == j.serial {
		delete(r.refusals, j.getDevice())
	}
	heap.Remove(&r.timers, j.heapIndex)
	j.heapIndex = -1
}
