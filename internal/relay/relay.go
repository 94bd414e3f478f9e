// Package relay takes the jobs of an owner's devices from their requests to their outcomes, as a state machine
// without I/O. Its caller moves the inputs, checks every signature and proof, and performs the effects.
//
//	submitted by the device ─▶ bound to three replicas ─▶ sent to seats ─▶ acked ─▶ ended
//	                        ╲▶ input verified ───────────╱
//
// Invariants:
//   - A request goes to a seat only once the relay has its input and three owners' workers have accepted it.
//   - A seat gets a device's requests in the order in which they came, and a job's votes after its request.
//   - Each job gets one final answer unless its device has left. After a refusal, the device turns to the seats.
//   - A rival seat's hint ends no job unless record.VoteQuorum seats give one.
package relay

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// inputTimeout is twice the time of the largest input on the slowest supported uplink.
	inputTimeout = 12 * time.Minute
	// outcomeTimeout exceeds a job's deadline. The device then collects the outcome from the seats.
	outcomeTimeout = 35 * time.Second
	// proofRetention keeps the ack of an ended job for the replicas whose seats lag.
	proofRetention = 2 * time.Second
	// refusalRetryAfterMs is short, since the seats may well take the job.
	refusalRetryAfterMs = 50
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
}

// Relay is not safe for concurrent use. The argument now of its methods is a monotonic time above zero.
type Relay struct {
	// Directory is the caller's to update.
	Directory Directory

	policy  placement.Policy
	now     time.Duration
	effects []Effect

	lastSerial   uint64
	byDigest     map[record.Digest]*job
	byTag        map[uint32]*job
	bySubscriber map[Subscriber]*job
	// unsent holds each device's jobs that no seat has got, in order.
	unsent map[record.DeviceID][]*job
	timers jobHeap

	binder   binder
	carriers carriers
	balancer balancer
}

// job is a request from its arrival until proofRetention after its outcome.
type job struct {
	Submission
	serial   uint64
	hasInput bool
	hasEnded bool
	ack      *record.Ack
	// expiresAt ends the job, in whatever state.
	expiresAt time.Duration
	binding
	carriage

	wakeAt time.Duration
	// heapIndex is the job's position in Relay.timers.
	heapIndex int
}

// getTag returns the tag of the job's subscriptions at the seats.
func (j *job) getTag() uint32 { return uint32(j.serial) }

func (j *job) getDevice() record.DeviceID { return j.Request.JobID.Device }

// New returns the Relay of a worker of owner. It refuses jobs until its Directory lists key.
func New(owner record.Owner, key record.PublicKey, policy placement.Policy) *Relay {
	return &Relay{
		Directory: Directory{owner: owner, key: key, deviceKeys: map[string]record.PublicKey{}}, policy: policy,
		byDigest: map[record.Digest]*job{}, byTag: map[uint32]*job{}, bySubscriber: map[Subscriber]*job{}, unsent: map[record.DeviceID][]*job{},
		binder: newBinder(), carriers: newCarriers(owner),
	}
}

// TakeEffect returns the oldest effect that the caller has yet to perform, or nil. The caller may call any method in between.
func (r *Relay) TakeEffect() (next Effect) {
	if len(r.effects) > 0 {
		next, r.effects[0], r.effects = r.effects[0], nil, r.effects[1:]
	}
	return next
}

func (r *Relay) emit(effect Effect) { r.effects = append(r.effects, effect) }

// HasJob reports whether the job with requestDigest is open.
func (r *Relay) HasJob(requestDigest record.Digest) bool { return r.findOpenJob(requestDigest) != nil }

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

// Submit starts a job, or moves an open one to the submission's subscriber. It reports whether the job is then open.
func (r *Relay) Submit(now time.Duration, submission Submission) bool {
	r.now = now
	known := r.byDigest[submission.RequestDigest]
	switch {
	case r.bySubscriber[submission.Subscriber] != nil:
		r.Refuse(submission.Subscriber, "the tag is in use")
	case known != nil && !known.hasEnded:
		r.replaceSubscriber(known, submission.Subscriber)
	case known != nil:
		r.Refuse(submission.Subscriber, "the job has ended")
	case r.Directory.GetSelf() == nil:
		r.Refuse(submission.Subscriber, "the relay does not know the fleet")
	case len(r.byTag) >= relayprotocol.MaxFollowedJobs:
		r.Refuse(submission.Subscriber, "the relay has too many jobs")
	default:
		r.startJob(submission)
	}
	return r.HasJob(submission.RequestDigest)
}

func (r *Relay) replaceSubscriber(j *job, subscriber Subscriber) {
	if j.Subscriber.Link != nil {
		r.Refuse(j.Subscriber, "the request came again on another connection")
	}
	delete(r.bySubscriber, j.Subscriber)
	j.Subscriber, r.bySubscriber[subscriber] = subscriber, j
	if j.ack != nil {
		r.answerDevice(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerAck, Ack: j.ack})
	}
}

func (r *Relay) startJob(submission Submission) {
	r.lastSerial++
	j := &job{Submission: submission, serial: r.lastSerial, expiresAt: r.now + inputTimeout}
	r.byDigest[j.RequestDigest], r.byTag[j.getTag()], r.bySubscriber[j.Subscriber] = j, j, j
	heap.Push(&r.timers, j)
	r.reviewBalance(j)
	earlier := r.unsent[j.getDevice()]
	r.unsent[j.getDevice()] = append(earlier, j)
	if j.isDeferred = len(earlier) > 0 && earlier[len(earlier)-1].isDeferred; !j.isDeferred {
		r.startBinding(j)
	}
	r.updateTimer(j)
}

// HandleInput reports that the caller has the job's verified input.
func (r *Relay) HandleInput(now time.Duration, requestDigest record.Digest) {
	if j := r.findOpenJob(requestDigest); j != nil {
		r.now, j.hasInput = now, true
		r.advanceDevice(j.getDevice())
	}
}

// advanceDevice sends the device's oldest jobs if they are ready, and binds the deferred ones that soon will be.
func (r *Relay) advanceDevice(device record.DeviceID) {
	for len(r.unsent[device]) > 0 && r.unsent[device][0].hasInput && r.unsent[device][0].isBound() {
		j := r.unsent[device][0]
		r.removeUnsent(device, 0, 1)
		r.startCarriage(j)
	}
	// A failed binding shortens the list.
	for index := 0; index < len(r.unsent[device]) && r.unsent[device][index].hasInput; index++ {
		if j := r.unsent[device][index]; j.isDeferred {
			r.startBinding(j)
		}
	}
}

func (r *Relay) removeUnsent(device record.DeviceID, start, end int) {
	if r.unsent[device] = slices.Delete(r.unsent[device], start, end); len(r.unsent[device]) == 0 {
		delete(r.unsent, device)
	}
}

// Cancel withdraws a request unless a seat has it. Then the job goes on without answers.
func (r *Relay) Cancel(now time.Duration, subscriber Subscriber) {
	if j := r.bySubscriber[subscriber]; j != nil {
		r.now, j.Subscriber = now, Subscriber{}
		if delete(r.bySubscriber, subscriber); !j.isSent() {
			r.refuseJob(j, "the request or an earlier one was canceled")
		}
	}
}

// CancelLink is Cancel for each job on link.
func (r *Relay) CancelLink(now time.Duration, link any) {
	for _, j := range r.listJobs(func(j *job) bool { return j.Subscriber.Link == link }) {
		r.Cancel(now, j.Subscriber)
	}
}

// SetDeviceKeys updates the Directory, and ends the jobs that were signed with a key that is no longer enrolled.
func (r *Relay) SetDeviceKeys(now time.Duration, keys relayprotocol.DeviceKeys) {
	r.now = now
	for _, device := range keys {
		r.Directory.deviceKeys[device.Name] = device.Key
	}
	for _, j := range r.listJobs(func(j *job) bool { return j.DeviceKey != r.Directory.FindDeviceKey(j.getDevice()) }) {
		r.refuseJob(j, "the device's key was replaced")
	}
}

// listJobs returns the open jobs that match, oldest first.
func (r *Relay) listJobs(matches func(*job) bool) []*job {
	jobs := slices.DeleteFunc(slices.Collect(maps.Values(r.byTag)), func(j *job) bool { return !matches(j) })
	slices.SortFunc(jobs, func(a, b *job) int { return cmp.Compare(a.serial, b.serial) })
	return jobs
}

// Refuse answers a request that does not become a job.
func (r *Relay) Refuse(subscriber Subscriber, reason string) {
	r.emit(AnswerDevice{subscriber.Link, deviceprotocol.Answer{Kind: deviceprotocol.AnswerRefused, Tag: subscriber.Tag, RetryAfterMs: refusalRetryAfterMs, Reason: reason}})
}

// refuseJob ends j without an outcome. If j has no ack, that includes the device's later jobs that no seat has.
func (r *Relay) refuseJob(j *job, reason string) {
	if j.hasEnded {
		return
	}
	refused, device := []*job{j}, j.getDevice()
	if start := slices.IndexFunc(r.unsent[device], func(other *job) bool { return other.serial >= j.serial }); start >= 0 && j.ack == nil {
		refused = slices.Compact(append(refused, r.unsent[device][start:]...))
		r.removeUnsent(device, start, len(r.unsent[device]))
	}
	for _, ended := range refused {
		if ended.Subscriber.Link != nil {
			r.Refuse(ended.Subscriber, reason)
		}
		// A request that a seat has may yet be logged, and its replicas then need the input.
		if !ended.isSent() {
			r.releaseReplicas(ended, nil)
		}
		r.endJob(ended)
	}
}

func (r *Relay) answerDevice(j *job, answer deviceprotocol.Answer) {
	if answer.Tag = j.Subscriber.Tag; j.Subscriber.Link != nil {
		r.emit(AnswerDevice{j.Subscriber.Link, answer})
	}
}

func (r *Relay) endJob(j *job) {
	r.emit(EndTask{j.RequestDigest, j.isSent()})
	r.cancelSubscriptions(j)
	delete(r.byTag, j.getTag())
	delete(r.bySubscriber, j.Subscriber)
	j.hasEnded, j.expiresAt, j.votes = true, r.now+proofRetention, nil
	if r.updateTimer(j); j.ack == nil {
		r.removeJob(j)
	}
}

func (r *Relay) removeJob(j *job) {
	delete(r.byDigest, j.RequestDigest)
	heap.Remove(&r.timers, j.heapIndex)
	j.heapIndex = -1
}

// HandlePeerMessage takes a reply, a proof request or a verified vote from the worker with key.
func (r *Relay) HandlePeerMessage(now time.Duration, key record.PublicKey, message *relayprotocol.PeerMessage) {
	r.now = now
	j := r.byDigest[message.RequestDigest]
	if j == nil {
		return
	}
	index := slices.IndexFunc(j.replicas, func(bound replica) bool { return bound.TLSKey == key })
	switch {
	case index < 0:
	case message.Kind == relayprotocol.PeerProofRequest:
		j.replicas[index].needsProof = true
		r.sendProofs(j)
	case j.hasEnded:
	case message.Kind == relayprotocol.PeerReply:
		r.handleReply(j, index, message)
	case message.Kind == relayprotocol.PeerVote && isVoteOf(message.Vote, j, &j.replicas[index]):
		r.addVote(j, message.Vote)
	}
	r.updateTimer(j)
}

func isVoteOf(vote *payload.Vote, j *job, voter *replica) bool {
	return vote.RequestDigest == j.RequestDigest && vote.Worker == voter.Worker && vote.Key == voter.TLSKey && voter.replyDueAt == 0
}
