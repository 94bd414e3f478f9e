package relay

import (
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
	extraDelay time.Duration
	// A silent seat drops everything, one that denies refuses every request, and one that drops votes only gives acks.
	isSilent, denies, dropsVotes bool
	submissionCount              int
	// lastDeliveryAt keeps the deliveries in order.
	lastDeliveryAt time.Duration
	followed       map[*modelJob]uint32
}

type modelJob struct {
	Submission
	hasInput                bool
	acceptedBy              map[record.WorkerID]bool
	ack                     *record.Ack
	voters                  map[record.Owner]bool
	answers                 []deviceprotocol.AnswerKind
	submittedAt, answeredAt time.Duration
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
	// forwardingDelay precedes each run. siblingDelays has the answers of the own workers that give one, by index.
	forwardingDelay time.Duration
	siblingDelays   map[uint16]time.Duration
	provenWorkers   []record.WorkerID
	moveTargets     []uint16
	jobs            map[record.Digest]*modelJob
	// sentSequences and heads are those of each device's newest request, and of its newest logged one.
	sentSequences, heads map[string]uint64
	offerCount           int
}

func newEndpoint(id record.WorkerID) record.Endpoint {
	return record.Endpoint{Worker: id, TLSKey: record.PublicKey{1, byte(id.Owner), byte(id.Index)}}
}

func newPort(t *testing.T, seed uint64) *port {
	policy, err := placement.New(placement.NameLoadAware, placement.Options{Seed: seed})
	require.NoError(t, err)
	p := &port{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), relay: New(0, newEndpoint(record.WorkerID{}).TLSKey, policy), now: time.Second,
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
	j := &modelJob{acceptedBy: map[record.WorkerID]bool{}, voters: map[record.Owner]bool{}, submittedAt: p.now}
	j.Request = record.Request{JobID: record.JobID{Device: record.DeviceID{Name: device}, Sequence: p.sentSequences[device]}, Kernel: "k", CostMs: 30}
	j.RequestDigest, j.Subscriber = record.ConsortiumID{}.Hash(&j.Request), Subscriber{Link: j}
	p.jobs[j.RequestDigest] = j
	p.relay.Submit(p.now, j.Submission)
	p.schedule(uploadDuration, func() {
		j.hasInput = true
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
			p.performEffect(effect)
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
	require.Zero(p.t, len(r.byDigest)+len(r.byTag)+len(r.bySubscriber)+len(r.unsent), "the relay keeps state of ended jobs")
	for _, j := range p.jobs {
		if slices.Contains(j.answers, deviceprotocol.AnswerOutcome) {
			addedLatencies = append(addedLatencies, j.answeredAt-j.submittedAt-runDuration)
		}
	}
	slices.Sort(addedLatencies)
	return addedLatencies
}

func (p *port) performEffect(effect Effect) {
	switch effect := effect.(type) {
	case AnswerDevice:
		if effect.Answer.Kind == deviceprotocol.AnswerRelay {
			p.moveTargets = append(p.moveTargets, effect.Answer.Relay.Worker.Index)
			return
		}
		j := effect.Link.(*modelJob)
		require.False(p.t, slices.ContainsFunc(j.answers, deviceprotocol.AnswerKind.IsFinal), "an answer follows the final one")
		require.Equal(p.t, effect.Answer.Kind == deviceprotocol.AnswerOutcome, slices.Contains(j.answers, deviceprotocol.AnswerAck) && effect.Answer.Kind != deviceprotocol.AnswerRefused)
		j.answers, j.answeredAt = append(j.answers, effect.Answer.Kind), p.now
	case SendToPeer:
		p.deliverToPeer(effect.Peer, &effect.Message)
	case SetReplicas:
		p.startRuns(p.jobs[effect.RequestDigest], effect.Replicas)
	case SendToSeat:
		p.deliverToSeat(effect)
	}
}

func (p *port) deliverToPeer(peer record.Endpoint, message *relayprotocol.PeerMessage) {
	if message.Kind == relayprotocol.PeerDelayRequest {
		if delay, isUp := p.siblingDelays[peer.Worker.Index]; isUp {
			answer := &relayprotocol.PeerMessage{Kind: relayprotocol.PeerDelay, DelayMicroseconds: uint32(delay.Microseconds())}
			p.schedule(p.getHopDelay(), func() { p.relay.HandleSiblingMessage(p.now, peer.TLSKey, answer) })
		}
		return
	}
	j, verdict := p.jobs[message.RequestDigest], relayprotocol.Accepted
	switch message.Kind {
	case relayprotocol.PeerProof:
		require.Same(p.t, j.ack, message.Ack)
		p.provenWorkers = append(p.provenWorkers, peer.Worker)
		return
	case relayprotocol.PeerRelease:
		delete(j.acceptedBy, peer.Worker)
		return
	}
	if p.offerCount++; p.getVerdict != nil && !j.acceptedBy[peer.Worker] {
		verdict = p.getVerdict(peer.Worker, message)
	}
	if j.acceptedBy[peer.Worker] = verdict == relayprotocol.Accepted; verdict != 0 {
		p.schedule(p.getHopDelay(), func() {
			p.relay.HandlePeerMessage(p.now, peer.TLSKey, &relayprotocol.PeerMessage{Kind: relayprotocol.PeerReply, RequestDigest: j.RequestDigest, Verdict: verdict})
		})
	}
}

func (p *port) startRuns(j *modelJob, replicas []record.Endpoint) {
	for _, runner := range replicas {
		vote := &payload.Vote{Vote: record.Vote{RequestDigest: j.RequestDigest, Worker: runner.Worker, Output: []byte("output")}, Key: runner.TLSKey}
		var finishRun func()
		finishRun = func() {
			if !j.acceptedBy[runner.Worker] {
				return
			} else if !j.hasInput {
				p.schedule(runDuration, finishRun)
				return
			}
			p.relay.HandlePeerMessage(p.now, runner.TLSKey, &relayprotocol.PeerMessage{Kind: relayprotocol.PeerVote, RequestDigest: j.RequestDigest, Vote: vote})
		}
		p.schedule(p.forwardingDelay+runDuration+p.getHopDelay(), finishRun)
	}
}

func (p *port) findJob(id record.JobID) *modelJob {
	return p.jobs[record.ConsortiumID{}.Hash(&record.Request{JobID: id, Kernel: "k", CostMs: 30})]
}

func (p *port) deliverToSeat(message SendToSeat) {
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
	if seat.isSilent {
		return
	}
	seat.lastDeliveryAt = max(seat.lastDeliveryAt, p.now+commitDelay+seat.extraDelay+p.getHopDelay(), p.stalledUntil)
	p.schedule(seat.lastDeliveryAt-p.now, func() { p.applyDelivery(message) })
}

func (p *port) applyDelivery(message SendToSeat) {
	seat := &p.seats[message.Seat]
	switch {
	case message.Watch != nil:
		seat.followed[p.findJob(message.Watch.JobID)] = message.Tag
		p.publishOutcome(p.findJob(message.Watch.JobID))
	case message.Submission != nil:
		p.applySubmission(message)
	}
	for _, vote := range message.Votes {
		if j := p.jobs[vote.RequestDigest]; j.ack != nil && !seat.dropsVotes {
			j.voters[vote.Worker.Owner] = true
			p.publishOutcome(j)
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
		assignment := &record.Assignment{Request: j.Request, EntrySeat: message.Seat, Relay: new(newEndpoint(message.Relay))}
		for _, id := range message.Submission.Proposal.Replicas {
			assignment.Replicas = append(assignment.Replicas, newEndpoint(id))
		}
		p.heads[id.Device.Name], j.ack = id.Sequence, &record.Ack{Record: assignment, Inclusion: record.Inclusion{Checkpoint: new(record.SignedCheckpoint)}}
	}
	seat.followed[j] = message.Tag
	p.answer(message.Seat, deviceprotocol.Answer{Kind: deviceprotocol.AnswerAck, Tag: message.Tag, Ack: j.ack})
	p.publishOutcome(j)
}

func (p *port) publishOutcome(j *modelJob) {
	for seat := range record.Owner(record.OwnerCount) {
		if tag, isFollowed := p.seats[seat].followed[j]; isFollowed && len(j.voters) == record.VoteQuorum {
			delete(p.seats[seat].followed, j)
			p.answer(seat, deviceprotocol.Answer{Kind: deviceprotocol.AnswerOutcome, Tag: tag})
		}
	}
}

func (p *port) answer(seat record.Owner, answer deviceprotocol.Answer) {
	p.schedule(time.Millisecond+p.seats[seat].extraDelay, func() { p.relay.HandleAnswer(p.now, seat, &answer) })
}

func (p *port) countSubmissions() (count int) {
	for index := range p.seats {
		count += p.seats[index].submissionCount
	}
	return count
}
