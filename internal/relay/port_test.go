package relay

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	workersPerOwner = 4
	commitDelay     = 10 * time.Millisecond
	runDuration     = 30 * time.Millisecond
	startTimeMs     = 1_800_000_000_000
)

// seatModel is how a seat treats the relay. The zero value is honest and timely.
type seatModel struct {
	// answerDelay slows only its answers.
	extraDelay, answerDelay time.Duration
	// A silent seat drops everything, one that denies refuses every request, and one that drops votes only gives acks.
	isSilent, denies, dropsVotes bool
	submissionCount              int
	// lastDeliveryAt keeps the deliveries in order.
	lastDeliveryAt time.Duration
	followed       map[*modelJob]uint32
}

type modelJob struct {
	Submission
	hasInput bool
	// acceptedBy and holders have accepted the job, and have its input.
	acceptedBy, holders     map[record.WorkerID]bool
	ack                     *record.Ack
	releaseCounts           map[record.WorkerID]int
	loggedWorkers           []record.WorkerID
	voters                  map[record.Owner]bool
	answers                 []deviceprotocol.AnswerKind
	submittedAt, answeredAt time.Duration
}

// workerModel is how a worker treats the jobs that it has accepted. The zero value is honest and timely.
type workerModel struct {
	// inputDelay slows the transfers to and from it, and forwardingDelay only the latter.
	inputDelay, forwardingDelay               time.Duration
	withholdsVotes, withholdsReceipts, forges bool
	forgesOutputs                             bool
	// linkWait is what its replies report, after replyDelay.
	linkWait, replyDelay time.Duration
}

type timedEvent struct {
	at  time.Duration
	run func()
}

// port is the world around one relay, worker 0 of owner 0, in virtual time. It checks the package's invariants at every effect.
type port struct {
	t      *testing.T
	random *rand.Rand
	relay  *Relay
	now    time.Duration
	events []timedEvent

	seats [record.OwnerCount]seatModel
	// getVerdict returns 0 for no reply. Nil accepts every offer.
	getVerdict   func(record.WorkerID, *relayprotocol.PeerMessage) relayprotocol.Verdict
	stalledUntil time.Duration
	// answerQuery is the own seat's placement policy.
	answerQuery func(*relayprotocol.ProposalQuery)
	// getWorker may be nil.
	getWorker  func(record.WorkerID) workerModel
	inputBytes uint32
	// getLinkDelay, if not nil, queues a transfer on the relay's link.
	getLinkDelay func() time.Duration
	// replyDelay is that of the replies and votes of other owners.
	replyDelay       time.Duration
	isAcked, isAhead bool
	// sentInputCount counts the relay's own transfers.
	sentInputCount int
	runCounts      [record.OwnerCount]int
	observations   Pool
	provenWorkers  []record.WorkerID
	moveTargets    []uint16
	jobs           map[record.Digest]*modelJob
	// link is the connection of the next job, and submitted is indexed by tag.
	link      int
	submitted []*modelJob
	// sentSequences and heads are those of each device's newest request, and of its newest logged one.
	sentSequences, heads map[string]uint64
	offerCount           int
	// costMs is that of the next job, unless it is 0.
	costMs uint32
	// Unless messageCost is 0, each message of the relay takes that long on one processor, after busyUntil.
	messageCost, busyUntil time.Duration
	messageCount           int
	// exposedCount counts the inputs that a liar had to forward to an honest worker.
	exposedCount int
}

func newEndpoint(id record.WorkerID) record.Endpoint {
	return record.Endpoint{Worker: id, TLSKey: record.PublicKey{1, byte(id.Owner), byte(id.Index)}}
}

// computeCost gives the kernel "sized" an input cost of 1 ms for each KiB.
func computeCost(request *record.Request) time.Duration {
	if request.Kernel == "sized" {
		return time.Duration(request.CostMs+request.InputBytes>>10) * time.Millisecond
	}
	return time.Duration(request.CostMs) * time.Millisecond
}

func newPort(t *testing.T, seed uint64) *port {
	policy, err := placement.New(placement.NameLoadAware, placement.Options{Seed: seed})
	require.NoError(t, err)
	p := &port{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), relay: New(0, newEndpoint(record.WorkerID{}).TLSKey, policy, computeCost), now: time.Second,
		jobs: map[record.Digest]*modelJob{}, sentSequences: map[string]uint64{}, heads: map[string]uint64{},
	}
	var fleet relayprotocol.Fleet
	var view relayprotocol.View
	for owner := range record.Owner(record.OwnerCount) {
		for index := range uint16(workersPerOwner) {
			fleet[owner] = append(fleet[owner], new(newEndpoint(record.WorkerID{Owner: owner, Index: index})))
		}
		view.Owners[owner] = placement.OwnerView{Slots: 8 * workersPerOwner, SlowdownPercent: 100, Workers: slices.Repeat([]placement.WorkerView{{Slots: 8}}, workersPerOwner)}
		p.seats[owner].followed = map[*modelJob]uint32{}
		p.relay.HandleClock(p.now, owner, startTimeMs)
	}
	p.relay.Directory.SetFleet(&fleet)
	p.relay.Directory.SetView(p.now, &view)
	return p
}

func (p *port) schedule(delay time.Duration, run func()) {
	at := p.now + delay
	index := sort.Search(len(p.events), func(index int) bool { return p.events[index].at > at })
	p.events = slices.Insert(p.events, index, timedEvent{at, run})
}

func (p *port) getHopDelay() time.Duration {
	return time.Duration(100+p.random.IntN(400)) * time.Microsecond
}

// submit starts the next job of device now. Its input takes uploadDuration.
func (p *port) submit(device string, uploadDuration time.Duration) *modelJob {
	p.sentSequences[device]++
	j := &modelJob{acceptedBy: map[record.WorkerID]bool{}, releaseCounts: map[record.WorkerID]int{}, holders: map[record.WorkerID]bool{}, voters: map[record.Owner]bool{}, submittedAt: p.now}
	j.Request = record.Request{JobID: record.JobID{Device: record.DeviceID{Name: device}, Sequence: p.sentSequences[device]}, Kernel: "k", CostMs: cmp.Or(p.costMs, 30), InputBytes: p.inputBytes}
	j.RequestDigest, j.Subscriber = record.ConsortiumID{}.Hash(&j.Request), Subscriber{Link: p.link, Tag: uint32(len(p.submitted))}
	p.submitted = append(p.submitted, j)
	p.jobs[j.RequestDigest], j.IsAcked, j.IsAhead = j, p.isAcked, p.isAhead
	p.relay.Submit(p.now, j.Submission)
	p.schedule(uploadDuration, func() {
		j.hasInput = true
		p.receiveInput(j, record.WorkerID{})
		p.relay.HandleInput(p.now, j.RequestDigest)
	})
	return j
}

// submitSteadily schedules count jobs of three devices, 10 ms apart on average.
func (p *port) submitSteadily(count int) {
	for range count {
		p.schedule(time.Duration(p.random.Int64N(int64(count)*int64(10*time.Millisecond))), func() {
			p.submit(string(rune('a'+p.random.IntN(3))), p.getHopDelay()*4)
		})
	}
}

// runUntilIdle returns the sorted latencies of the certified jobs, less their runs.
func (p *port) runUntilIdle() (addedLatencies []time.Duration) {
	for {
		for effect := p.relay.TakeEffect(); effect != nil; effect = p.relay.TakeEffect() {
			p.queueEffect(effect)
		}
		deadline := p.relay.GetNextDeadline()
		if len(p.events) > 0 && (deadline == 0 || p.events[0].at < deadline) {
			next := p.events[0]
			p.now, p.events = next.at, p.events[1:]
			next.run()
		} else if deadline != 0 {
			p.now = max(p.now, deadline)
			p.relay.HandleDeadlines(p.now)
		} else {
			break
		}
	}
	r := p.relay
	require.Zero(p.t, len(r.byDigest)+len(r.byTag)+len(r.bySubscriber)+len(r.unsent)+len(r.refusals)+len(r.carriers.unacked)+len(r.backlog.waiting)+len(r.backlog.window)+r.backlog.waitingCount+r.backlog.windowCount, "the relay keeps state of ended jobs")
	for _, workers := range r.binder.workers {
		require.False(p.t, slices.ContainsFunc(workers, func(known workerRecord) bool { return known.bytesInFlight != 0 }), "bytes stay in flight")
	}
	for _, j := range p.jobs {
		if slices.Contains(j.answers, deviceprotocol.AnswerOutcome) {
			addedLatencies = append(addedLatencies, j.answeredAt-j.submittedAt-runDuration)
		}
	}
	slices.Sort(addedLatencies)
	return addedLatencies
}

func (p *port) queueEffect(effect Effect) {
	if p.messageCost == 0 {
		p.performEffect(effect)
		return
	}
	switch effect.(type) {
	case SendToPeer, SendToSeat:
		p.busyUntil, p.messageCount = max(p.busyUntil, p.now)+p.messageCost, p.messageCount+1
	}
	p.schedule(max(p.busyUntil-p.now, 0), func() { p.performEffect(effect) })
}

func (p *port) performEffect(effect Effect) {
	switch effect := effect.(type) {
	case AnswerDevice:
		if effect.Answer.Kind == deviceprotocol.AnswerRelay {
			p.moveTargets = append(p.moveTargets, effect.Answer.Relay.Worker.Index)
			return
		}
		j := p.submitted[effect.Answer.Tag]
		require.False(p.t, slices.ContainsFunc(j.answers, deviceprotocol.AnswerKind.IsFinal), "an answer follows the final one")
		if kind := effect.Answer.Kind; kind != deviceprotocol.AnswerRefused {
			require.Equal(p.t, kind == deviceprotocol.AnswerOutcome || kind == deviceprotocol.AnswerExtension, slices.Contains(j.answers, deviceprotocol.AnswerAck))
		}
		j.answers, j.answeredAt = append(j.answers, effect.Answer.Kind), p.now
	case SendToPeer:
		p.deliverToPeer(effect.Peer, &effect.Message)
	case Feed:
		p.sentInputCount++
		if isLiar(effect.Replica.Worker) && slices.ContainsFunc(effect.ForwardTo, func(id record.WorkerID) bool { return !isLiar(id) }) {
			p.exposedCount++
		}
		p.transferInput(p.jobs[effect.RequestDigest], record.WorkerID{}, effect.Replica.Worker, effect.ForwardTo)
	case SendToSeat:
		p.deliverToSeat(effect)
	}
}

func (p *port) deliverToPeer(peer record.Endpoint, message *relayprotocol.PeerMessage) {
	j, verdict := p.jobs[message.RequestDigest], relayprotocol.Accepted
	peer.Worker = record.WorkerID{Owner: record.Owner(peer.TLSKey[1]), Index: uint16(peer.TLSKey[2])} // The key's holder gets the message.
	if message.Kind == relayprotocol.PeerOffer && !isOfferFor(message, peer.Worker.Owner) {
		return
	}
	switch message.Kind {
	case relayprotocol.PeerProof:
		require.Same(p.t, j.ack, message.Ack)
		p.provenWorkers = append(p.provenWorkers, peer.Worker)
		return
	case relayprotocol.PeerRelease:
		delete(j.acceptedBy, peer.Worker)
		j.releaseCounts[peer.Worker]++
		return
	}
	if p.offerCount++; p.getVerdict != nil && !j.acceptedBy[peer.Worker] {
		verdict = p.getVerdict(peer.Worker, message)
	}
	isNew, releaseCount := !j.acceptedBy[peer.Worker], j.releaseCounts[peer.Worker]
	if j.acceptedBy[peer.Worker] = verdict.IsAcceptance(); verdict == 0 {
		return
	}
	reply := &relayprotocol.PeerMessage{Kind: relayprotocol.PeerReply, RequestDigest: j.RequestDigest, Owner: peer.Worker.Owner, Verdict: verdict, HasInput: j.holders[peer.Worker]}
	model := p.getWorkerModel(peer.Worker)
	reply.LinkWaitUs = uint32(model.linkWait.Microseconds())
	p.schedule(p.getHopDelay()+model.replyDelay+time.Duration(min(peer.Worker.Owner, 1))*p.replyDelay, func() {
		if j.releaseCounts[peer.Worker] == releaseCount { // The model drops the reply to an offer that was withdrawn.
			p.relay.HandlePeerMessage(p.now, peer.TLSKey, reply)
		}
	})
	if isNew && reply.HasInput {
		p.startRun(j, peer.Worker)
	}
}

func (p *port) getWorkerModel(id record.WorkerID) workerModel {
	if p.getWorker == nil {
		return workerModel{}
	}
	return p.getWorker(id)
}

// transferInput lets receiver have the input a hop after sender.
func (p *port) transferInput(j *modelJob, sender, receiver record.WorkerID, forwardTo []record.WorkerID) {
	from, to := p.getWorkerModel(sender), p.getWorkerModel(receiver)
	if !j.acceptedBy[receiver] {
		return
	} else if !j.holders[sender] {
		p.schedule(max(time.Millisecond, (p.now-j.submittedAt)/100), func() { p.transferInput(j, sender, receiver, forwardTo) })
		return
	}
	if p.getLinkDelay != nil && sender == (record.WorkerID{}) {
		from.inputDelay += p.getLinkDelay()
	}
	p.schedule(p.getHopDelay()+from.inputDelay+from.forwardingDelay+to.inputDelay, func() {
		if p.receiveInput(j, receiver); !to.withholdsReceipts {
			p.relay.HandleTransfer(p.now, j.RequestDigest, newEndpoint(receiver).TLSKey, true)
		}
		for _, next := range forwardTo {
			p.transferInput(j, receiver, next, nil)
		}
	})
}

func (p *port) receiveInput(j *modelJob, id record.WorkerID) {
	if !j.holders[id] {
		j.holders[id] = true
		p.startRun(j, id)
	}
}

func (p *port) startRun(j *modelJob, id record.WorkerID) {
	if !j.acceptedBy[id] {
		return
	}
	p.runCounts[id.Owner]++
	vote := &payload.Vote{Vote: record.Vote{RequestDigest: j.RequestDigest, Worker: id, Output: []byte("output")}, Key: newEndpoint(id).TLSKey}
	if p.getWorkerModel(id).forgesOutputs {
		vote.Output = []byte("forged")
	}
	if p.getWorkerModel(id).forges {
		vote.Output = []byte("forged")
	}
	p.schedule(runDuration+p.getHopDelay()+time.Duration(min(id.Owner, 1))*p.replyDelay, func() {
		if j.acceptedBy[id] && !p.getWorkerModel(id).withholdsVotes {
			p.relay.HandlePeerMessage(p.now, vote.Key, &relayprotocol.PeerMessage{Kind: relayprotocol.PeerVote, RequestDigest: j.RequestDigest, Vote: vote})
		}
	})
}

func (p *port) findJob(id record.JobID) *modelJob {
	return p.jobs[record.ConsortiumID{}.Hash(&record.Request{JobID: id, Kernel: "k", CostMs: 30, InputBytes: p.inputBytes})]
}

func (p *port) deliverToSeat(message SendToSeat) {
	if message.ProposalQuery != nil {
		require.Zero(p.t, message.Seat)
		p.answerQuery(message.ProposalQuery)
		return
	}
	seat := &p.seats[message.Seat]
	if submission := message.Submission; submission != nil {
		seat.submissionCount++
		j, owners := p.findJob(submission.Request.JobID), map[record.Owner]bool{}
		require.True(p.t, j.hasInput)
		for _, id := range submission.Proposal.Replicas {
			require.True(p.t, j.acceptedBy[id])
			owners[id.Owner] = true
		}
		require.Len(p.t, owners, record.VoteQuorum)
	}
	if p.observations.Add(message.Observations...); seat.isSilent {
		return
	}
	if message.Watch != nil && len(message.Votes)+len(message.Hedges) == 0 {
		p.applyDelivery(message)
		return
	}
	seat.lastDeliveryAt = max(seat.lastDeliveryAt, p.now+commitDelay+seat.extraDelay+p.getHopDelay(), p.stalledUntil)
	p.schedule(seat.lastDeliveryAt-p.now, func() { p.applyDelivery(message) })
}

func (p *port) applyDelivery(message SendToSeat) {
	seat := &p.seats[message.Seat]
	switch {
	case message.IsCanceled:
		maps.DeleteFunc(seat.followed, func(_ *modelJob, tag uint32) bool { return tag == message.Tag })
	case message.Watch != nil:
		j := p.findJob(message.Watch.Request.JobID)
		if seat.followed[j] = message.Tag; j.ack != nil && message.Watch.AckHeight == 0 {
			p.answer(message.Seat, deviceprotocol.Answer{Kind: deviceprotocol.AnswerAck, Tag: message.Tag, Ack: j.ack})
		}
		p.publishOutcome(j)
	case message.Submission != nil:
		p.applySubmission(message)
	}
	for _, hedge := range message.Hedges {
		j := p.jobs[hedge.RequestDigest]
		if j.ack != nil && !slices.ContainsFunc(j.loggedWorkers, func(id record.WorkerID) bool { return id.Owner == hedge.Worker.Owner }) {
			j.loggedWorkers = append(j.loggedWorkers, hedge.Worker)
			require.LessOrEqual(p.t, len(j.loggedWorkers), record.VoteQuorum+payload.MaxHedgesPerJob)
			p.publish(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerExtension, Extension: &record.Proven[*record.Extension]{
				Record:    &record.Extension{Reason: record.ReasonOverdue, Replicas: []record.Endpoint{newEndpoint(hedge.Worker)}},
				Inclusion: record.Inclusion{Checkpoint: new(record.SignedCheckpoint), Index: uint32(len(j.loggedWorkers))},
			}})
		}
	}
	for _, vote := range message.Votes {
		if j := p.jobs[vote.RequestDigest]; slices.Contains(j.loggedWorkers, vote.Worker) && !seat.dropsVotes {
			j.voters[vote.Worker.Owner] = true
			p.publishOutcome(j)
		}
	}
}

// logJob assigns j, and tells the seats that watch it.
func (p *port) logJob(j *modelJob, entrySeat record.Owner, relay record.WorkerID, replicas []record.WorkerID) {
	assignment := &record.Assignment{Request: j.Request, EntrySeat: entrySeat, Relay: new(newEndpoint(relay))}
	for _, id := range replicas {
		assignment.Replicas = append(assignment.Replicas, newEndpoint(id))
	}
	id, checkpoint := j.Request.JobID, &record.SignedCheckpoint{Checkpoint: record.Checkpoint{Height: 1}}
	p.heads[id.Device.Name], j.loggedWorkers = id.Sequence, slices.Clone(replicas)
	j.ack = &record.Ack{Record: assignment, Inclusion: record.Inclusion{Checkpoint: checkpoint}}
	p.publish(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerAck, Ack: j.ack})
}

func (p *port) publish(j *modelJob, answer deviceprotocol.Answer) {
	for seat := range record.Owner(record.OwnerCount) {
		if tag, isFollowed := p.seats[seat].followed[j]; isFollowed {
			answer.Tag = tag
			if p.answer(seat, answer); answer.Kind.IsFinal() {
				delete(p.seats[seat].followed, j)
			}
		}
	}
}

func (p *port) applySubmission(message SendToSeat) {
	id, seat := message.Submission.Request.JobID, &p.seats[message.Seat]
	j := p.findJob(id)
	switch {
	case seat.denies || j.ack == nil && startTimeMs+uint64((p.now-time.Second).Milliseconds()) > message.ExpiryMs:
		p.answer(message.Seat, deviceprotocol.Answer{Kind: deviceprotocol.AnswerRefused, Tag: message.Tag})
		return
	case id.Sequence > p.heads[id.Device.Name]+1:
		p.answer(message.Seat, deviceprotocol.Answer{Kind: deviceprotocol.AnswerGap, Tag: message.Tag})
		return
	case j.ack == nil:
		p.logJob(j, message.Seat, message.Relay, message.Submission.Proposal.Replicas)
	}
	seat.followed[j] = message.Tag
	p.answer(message.Seat, deviceprotocol.Answer{Kind: deviceprotocol.AnswerAck, Tag: message.Tag, Ack: j.ack})
	p.publishOutcome(j)
}

func (p *port) publishOutcome(j *modelJob) {
	if len(j.voters) >= record.VoteQuorum {
		p.publish(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerOutcome})
	}
}

func (p *port) answer(seat record.Owner, answer deviceprotocol.Answer) {
	if !p.seats[seat].isSilent {
		p.schedule(time.Millisecond+p.seats[seat].extraDelay+p.seats[seat].answerDelay, func() { p.relay.HandleAnswer(p.now, seat, &answer) })
	}
}

func (p *port) countSubmissions() (count int) {
	for index := range p.seats {
		count += p.seats[index].submissionCount
	}
	return count
}
