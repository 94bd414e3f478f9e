package relay

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// eventGenerator gives a Relay the events that its effects allow, in any order and with any content that a liar can choose.
type eventGenerator struct {
	*Relay
	t      *testing.T
	random *rand.Rand
	time   time.Duration
	// pending holds the events that may come next.
	pending  []func()
	sequence uint64
}

func chooseOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (g *eventGenerator) addEvents(events ...func()) { g.pending = append(g.pending, events...) }

func (g *eventGenerator) chooseWorker() record.WorkerID {
	return record.WorkerID{Owner: record.Owner(g.random.IntN(record.OwnerCount)), Index: uint16(g.random.IntN(workersPerOwner))}
}

func (g *eventGenerator) submitJob() {
	g.sequence++
	submission := Submission{Subscriber: Subscriber{Link: g.random.IntN(2), Tag: uint32(g.sequence)}, IsAcked: g.random.IntN(8) == 0, IsAhead: g.random.IntN(8) == 0}
	submission.Request = record.Request{
		JobID:  record.JobID{Device: record.DeviceID{Name: chooseOne(g.random, "a", "b", "c", "d")}, Sequence: g.sequence},
		Kernel: "k", CostMs: chooseOne[uint32](g.random, 0, 30, 600, 4000), InputBytes: chooseOne[uint32](g.random, 100, 1<<20),
	}
	submission.RequestDigest = record.ConsortiumID{}.Hash(&submission.Request)
	g.Submit(g.time, submission)
	g.addEvents(func() { g.HandleInput(g.time, submission.RequestDigest) }, func() { g.Proceed(g.time, submission.Subscriber) })
	switch g.random.IntN(20) {
	case 0:
		g.addEvents(func() { g.Cancel(g.time, submission.Subscriber) })
	case 1:
		g.addEvents(func() { g.Disconnect(g.time, submission.Subscriber.Link) }, func() { g.Submit(g.time, submission) })
	}
}

func (g *eventGenerator) addPeerEvents(peer record.Endpoint, digest record.Digest) {
	verdict := relayprotocol.Accepted
	if g.random.IntN(4) == 0 {
		verdict = chooseOne(g.random, relayprotocol.Held, relayprotocol.Busy, relayprotocol.Full, relayprotocol.LinkFull, relayprotocol.Declined)
	}
	vote := &payload.Vote{Vote: record.Vote{RequestDigest: digest, Worker: peer.Worker, Output: []byte(chooseOne(g.random, "a", "a", "b"))}, Key: peer.TLSKey}
	for _, message := range []relayprotocol.PeerMessage{
		{Kind: relayprotocol.PeerReply, Owner: peer.Worker.Owner, Verdict: verdict, HasInput: g.random.IntN(4) == 0, WaitMs: chooseOne[uint32](g.random, 0, 500), LinkWaitUs: chooseOne[uint32](g.random, 0, 200_000)},
		{Kind: chooseOne(g.random, relayprotocol.PeerVote, relayprotocol.PeerVote, relayprotocol.PeerHeartbeat, relayprotocol.PeerProofRequest), Vote: vote},
	} {
		message.RequestDigest = digest
		g.addEvents(func() { g.HandlePeerMessage(g.time, peer.TLSKey, &message) })
	}
	g.addEvents(func() { g.HandleTransfer(g.time, digest, peer.TLSKey, g.random.IntN(4) > 0) })
}

func (g *eventGenerator) addSeatEvents(sent SendToSeat) {
	var replicas []record.Endpoint
	if sent.Submission != nil && g.random.IntN(3) > 0 {
		for _, id := range sent.Submission.Proposal.Replicas {
			replicas = append(replicas, newEndpoint(id))
		}
	} else if g.random.IntN(2) == 0 {
		replicas = []record.Endpoint{newEndpoint(record.WorkerID{}), newEndpoint(record.WorkerID{Owner: 1}), newEndpoint(record.WorkerID{Owner: 2})}
	}
	inclusion := record.Inclusion{Checkpoint: &record.SignedCheckpoint{Checkpoint: record.Checkpoint{Height: g.sequence}}}
	extension := &record.Proven[*record.Extension]{Record: &record.Extension{Replicas: []record.Endpoint{newEndpoint(g.chooseWorker())}}, Inclusion: inclusion}
	lastKind := chooseOne(g.random, deviceprotocol.AnswerExtension, deviceprotocol.AnswerOutcome, deviceprotocol.AnswerRefused, deviceprotocol.AnswerGap)
	for _, answer := range []deviceprotocol.Answer{
		{Kind: deviceprotocol.AnswerAck, Ack: &record.Ack{Record: &record.Assignment{EntrySeat: sent.Seat, Replicas: replicas}, Inclusion: inclusion}},
		{Kind: lastKind, Extension: extension},
	} {
		answer.Tag = sent.Tag
		g.addEvents(func() { g.HandleAnswer(g.time, sent.Seat, &answer) })
	}
}

func (g *eventGenerator) takeEffects() {
	for effect := g.TakeEffect(); effect != nil; effect = g.TakeEffect() {
		switch effect := effect.(type) {
		case SendToPeer:
			if effect.Message.Kind == relayprotocol.PeerOffer {
				g.addPeerEvents(effect.Peer, effect.Message.RequestDigest)
			}
		case SendToSeat:
			if query := effect.ProposalQuery; query != nil {
				g.addEvents(func() { g.HandleProposals(g.time, relayprotocol.Proposals{{Tag: query.Tag}}) })
			} else if effect.Submission != nil || effect.Watch != nil {
				g.addSeatEvents(effect)
			}
		}
	}
}

// advanceTime requires each timeout to change the state that has caused it.
func (g *eventGenerator) advanceTime(duration time.Duration) {
	const maxImmediateWakeCount = 10
	endTime, immediateCounts := g.time+duration, map[*job]int{}
	for dueAt := g.GetNextDeadline(); dueAt != 0 && dueAt <= endTime; dueAt = g.GetNextDeadline() {
		g.time = max(g.time, dueAt)
		g.HandleDeadlines(g.time)
		g.takeEffects()
		for _, j := range g.timers {
			require.Greater(g.t, j.wakeAt, g.time)
			if j.wokeAt == g.time && g.computeWakeAt(j) <= g.time {
				immediateCounts[j]++
				require.Less(g.t, immediateCounts[j], maxImmediateWakeCount, "job %d keeps a time in the past", j.serial)
			}
		}
	}
	g.time = endTime
}

func (g *eventGenerator) runNextEvent() {
	switch draw := g.random.IntN(100); {
	case draw < 5 || len(g.pending) == 0:
		g.submitJob()
	case draw < 6:
		seat := g.chooseWorker().Owner
		g.HandleDisconnect(g.time, seat)
		g.addEvents(func() { g.HandleClock(g.time, seat, startTimeMs) })
	case draw < 12:
		g.advanceTime(chooseOne[time.Duration](g.random, 1, 1, 1, 10, 10, 50, 600) * time.Millisecond)
	default:
		index := g.random.IntN(len(g.pending))
		next := g.pending[index]
		g.pending = slices.Delete(g.pending, index, index+1)
		next()
	}
	g.takeEffects()
}

func TestRandomEventsLeaveNoTimerInThePast(t *testing.T) {
	for seed := range uint64(500) {
		p := newPort(t, seed)
		g := &eventGenerator{Relay: p.relay, t: t, random: p.random, time: p.now}
		g.SetPlacement(&relayprotocol.PlacementSettings{TimeBudgetUs: chooseOne[uint32](g.random, 0, 5000, 500_000), ExtraReplicas: uint8(g.random.IntN(2))})
		for range 500 {
			g.runNextEvent()
		}
		g.pending = nil
		g.Disconnect(g.time, 0)
		g.Disconnect(g.time, 1)
		g.advanceTime(2 * inputTimeout)
		require.Zero(t, g.GetNextDeadline(), "seed %d", seed)
		require.Empty(t, g.byDigest, "seed %d", seed)
	}
}

func TestTimeThatNoStepClearsWakesItsJobOnceInEachCall(t *testing.T) {
	p := newPort(t, 1)
	p.inputBytes = 1 << 20
	p.getVerdict = func(record.WorkerID, *relayprotocol.PeerMessage) relayprotocol.Verdict { return 0 }
	j := p.relay.byDigest[p.submit("a", time.Hour).RequestDigest]
	j.hedgeRetryAt = p.now // Only a bound job reviews its hedges.
	p.relay.updateTimer(j)
	p.relay.HandleDeadlines(p.now)
	require.Equal(t, p.now+minWakeInterval, p.relay.GetNextDeadline())
}

func TestJobThatIsDeferredWhileItsProposalIsLateGetsCertified(t *testing.T) {
	p := newPortWithSeatPolicy(t)
	p.inputBytes = 1 << 20
	p.setSeatPolicy(time.Second)
	const slowUpload = 2 * maxBindingAge
	p.submit("slow", slowUpload)
	p.schedule(slowUpload-time.Millisecond, func() { p.submit("late", slowUpload) })
	p.schedule(slowUpload+maxBindingAge/2, func() { require.Greater(t, p.relay.computeWakeAt(p.relay.byTag[2]), p.now) })
	require.Len(t, p.runUntilIdle(), 2)
}

func TestAnotherSeatGivesTheOutcomeOfAnAckWithoutReplicas(t *testing.T) {
	p := newPort(t, 1)
	p.seats[0].isSilent = true
	p.getWorker = func(record.WorkerID) workerModel { return workerModel{withholdsVotes: true} }
	j := p.submit("a", 0)
	p.schedule(commitDelay, func() {
		p.logJob(j, 0, record.WorkerID{}, nil)
		j.voters = map[record.Owner]bool{0: true, 1: true, 2: true} // The other seats then have an outcome.
		p.relay.HandleAnswer(p.now, 0, &deviceprotocol.Answer{Kind: deviceprotocol.AnswerAck, Tag: 1, Ack: j.ack})
	})
	require.Len(t, p.runUntilIdle(), 1)
	require.Less(t, j.answeredAt-j.submittedAt, time.Second)
}
