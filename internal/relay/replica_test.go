package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/worker/slots"
	"github.com/kaldmark-port/tallyport/record"
)

var rivalRelay = newEndpoint(record.WorkerID{Owner: 1})

// replicaTest is worker 0 of owner 0, with a real queue, and the offers of rivalRelay.
type replicaTest struct {
	*Replica
	t        *testing.T
	queue    *slots.Queue[record.Digest]
	now      time.Duration
	sequence uint64
}

func newReplicaTest(t *testing.T, slotCount int) *replicaTest {
	p, queue := newPort(t, 1), slots.New[record.Digest](slotCount)
	return &replicaTest{Replica: NewReplica(p.relay, queue, slotCount), t: t, queue: queue, now: p.now}
}

func (r *replicaTest) takeEffects() (effects []Effect) {
	for effect := r.TakeEffect(); effect != nil; effect = r.TakeEffect() {
		effects = append(effects, effect)
	}
	return effects
}

func (r *replicaTest) newOffer(owner record.Owner, costMs uint32, mayQueue bool) *relayprotocol.PeerMessage {
	r.sequence++
	request := &record.Request{JobID: record.JobID{Device: record.DeviceID{Owner: owner, Name: "a"}, Sequence: r.sequence}, Kernel: "k", CostMs: costMs}
	return &relayprotocol.PeerMessage{Request: request, RequestDigest: record.ConsortiumID{}.Hash(request), Replicas: []record.WorkerID{{}}, MayQueue: mayQueue}
}

func (r *replicaTest) sendOffer(offer *relayprotocol.PeerMessage) (verdict relayprotocol.Verdict) {
	r.takeEffects()
	r.HandleOffer(r.now, newEndpoint(record.WorkerID{Owner: offer.Request.JobID.Device.Owner}).TLSKey, offer, true)
	for _, effect := range r.takeEffects() {
		if sent, isSent := effect.(SendToPeer); isSent && sent.Message.Kind == relayprotocol.PeerReply {
			verdict = sent.Message.Verdict
		}
	}
	return verdict
}

// finishRun takes an accepted offer to its vote.
func (r *replicaTest) finishRun(offer *relayprotocol.PeerMessage) {
	r.HandleInput(r.now, offer.RequestDigest)
	r.HandleVote(r.now, &payload.Vote{Vote: record.Vote{RequestDigest: offer.RequestDigest}})
}

// countUnloggedRuns takes the votes of runs that the log never names, until the worker holds one.
func (r *replicaTest) countUnloggedRuns() (count int) {
	for ; ; count++ {
		offer := r.newOffer(1, 100, true)
		verdict := r.sendOffer(offer)
		r.finishRun(offer)
		hasVoted := len(r.takeEffects()) > 0
		require.Equal(r.t, verdict == relayprotocol.Accepted, hasVoted)
		if r.HandleRelease(r.now, rivalRelay.TLSKey, offer.RequestDigest); !hasVoted {
			return count
		}
	}
}

func (r *replicaTest) newProof(offer *relayprotocol.PeerMessage, replica record.WorkerID, clockMs uint64) *relayprotocol.PeerMessage {
	return &relayprotocol.PeerMessage{RequestDigest: offer.RequestDigest, Extension: &record.Proven[*record.Extension]{
		Record:    &record.Extension{Replicas: []record.Endpoint{newEndpoint(replica)}},
		Inclusion: record.Inclusion{Checkpoint: &record.SignedCheckpoint{Checkpoint: record.Checkpoint{ClockMs: clockMs}}},
	}}
}

func TestCreditRefillsOnlyWithLoggedRuns(t *testing.T) {
	r := newReplicaTest(t, 2)
	require.Equal(t, 20, r.countUnloggedRuns())
	r.now += time.Hour
	require.Zero(t, r.countUnloggedRuns())
	require.Equal(t, relayprotocol.Accepted, r.sendOffer(r.newOffer(2, 20_000, true)), "another owner, with a job above the whole credit")

	unloggedCount := 0
	for range 100 * earningDivisor {
		logged := r.newOffer(1, 100, true)
		r.HandleTask(r.now, logged.Request, logged.RequestDigest)
		r.HandleEnd(r.now, logged.RequestDigest)
		unloggedCount += r.countUnloggedRuns()
	}
	require.Equal(t, 100, unloggedCount)
}

func TestReleasedRunCostsOnlyWhatItUsed(t *testing.T) {
	r := newReplicaTest(t, 1)
	for _, usedTime := range []time.Duration{-1, 300 * time.Millisecond} {
		offer := r.newOffer(1, 900, true)
		var execution Execution
		if r.sendOffer(offer); usedTime >= 0 {
			r.HandleInput(r.now, offer.RequestDigest)
			execution = r.StartExecution(offer.RequestDigest)
		}
		r.now += usedTime
		r.HandleRelease(r.now, rivalRelay.TLSKey, offer.RequestDigest)
		r.FinishExecution(execution, usedTime)
	}
	require.Equal(t, 7, r.countUnloggedRuns())
}

func TestHeldRunStartsOnlyOnAFreshProofThatNamesTheWorker(t *testing.T) {
	r := newReplicaTest(t, 1)
	r.countUnloggedRuns()
	offer := r.newOffer(1, 1, true)
	require.Equal(t, relayprotocol.Held, r.sendOffer(offer))
	r.HandleProof(r.now, rivalRelay.TLSKey, r.newProof(offer, record.WorkerID{Index: 1}, startTimeMs))
	r.HandleProof(r.now, rivalRelay.TLSKey, r.newProof(offer, record.WorkerID{}, startTimeMs-uint64(maxProofAge.Milliseconds())-1))
	require.Empty(t, r.takeEffects())
	r.HandleProof(r.now, rivalRelay.TLSKey, r.newProof(offer, record.WorkerID{}, startTimeMs))
	require.True(t, r.takeEffects()[0].(AcceptRun).MayStart)

	// The same proof starts no second run.
	r.HandleRelease(r.now, rivalRelay.TLSKey, offer.RequestDigest)
	r.countUnloggedRuns()
	require.Equal(t, relayprotocol.Held, r.sendOffer(offer))
	r.HandleProof(r.now, rivalRelay.TLSKey, r.newProof(offer, record.WorkerID{}, startTimeMs))
	require.Empty(t, r.takeEffects())

	for range heldRunsPerSlot - 1 {
		require.Equal(t, relayprotocol.Held, r.sendOffer(r.newOffer(1, 1, true)))
	}
	require.Equal(t, relayprotocol.Full, r.sendOffer(r.newOffer(1, 1, true)))
}

// A seat that lags lists the run after its release, and the worker then repeats it for nothing.
func TestRunThatIsReleasedAfterItsProofIsCharged(t *testing.T) {
	r := newReplicaTest(t, 1)
	offer := r.newOffer(1, 500, true)
	r.sendOffer(offer)
	r.HandleProof(r.now, rivalRelay.TLSKey, r.newProof(offer, record.WorkerID{}, startTimeMs))
	r.finishRun(offer)
	r.HandleRelease(r.now, rivalRelay.TLSKey, offer.RequestDigest)
	require.Equal(t, 5, r.countUnloggedRuns())
}

func TestProofIsStaleBeforeItsConfirmationIsForgotten(t *testing.T) {
	credit, digest := newCredit(1), record.Digest{1}
	require.Greater(t, confirmationRetention, maxProofAge)
	require.True(t, credit.confirm(0, record.Digest{}))
	require.True(t, credit.confirm(confirmationRetention-1, digest))
	require.False(t, credit.confirm(confirmationRetention, digest), "in the previous generation")
	credit.confirm(2*confirmationRetention, record.Digest{})
	credit.confirm(3*confirmationRetention, record.Digest{})
	require.True(t, credit.confirm(3*confirmationRetention, digest), "the set grows without bound")
}

func TestEachOwnerQueuesOnlyWhatItsSlotsServeInTime(t *testing.T) {
	const slotCount, costMs = 8, 200
	r := newReplicaTest(t, slotCount)
	countAccepted := func(owner record.Owner, mayQueue bool, expected relayprotocol.Verdict) (count int) {
		for ; ; count++ {
			offer := r.newOffer(owner, costMs, mayQueue)
			if verdict := r.sendOffer(offer); verdict != relayprotocol.Accepted {
				require.Equal(t, expected, verdict)
				return count
			}
			r.HandleTask(r.now, offer.Request, offer.RequestDigest)
			if count%2 == 0 { // The others still await their inputs.
				r.HandleInput(r.now, offer.RequestDigest)
				r.queue.Push(slots.Entry[record.Digest]{Run: offer.RequestDigest, Owner: owner, Cost: costMs * time.Millisecond})
				r.queue.Schedule(r.now, func(record.Digest) {}, func(record.Digest) {})
			}
		}
	}
	runsPerSlot := int(maxQueueWait.Milliseconds() / costMs)
	require.Equal(t, slotCount, countAccepted(1, false, relayprotocol.Busy))
	require.Equal(t, slotCount*runsPerSlot, countAccepted(1, true, relayprotocol.Full))
	require.Equal(t, slotCount/2, countAccepted(2, false, relayprotocol.Busy), "another owner preempts up to its share")
	require.Equal(t, slotCount/2*runsPerSlot, countAccepted(2, true, relayprotocol.Full))
}

func TestVoteReachesTheLogWithoutItsRelay(t *testing.T) {
	r := newReplicaTest(t, 1)
	offer := r.newOffer(1, 0, true)
	r.sendOffer(offer)
	r.finishRun(offer)
	require.Equal(t, rivalRelay, r.takeEffects()[0].(SendToPeer).Peer)

	// The device's next relay gets it too.
	next := newEndpoint(record.WorkerID{Owner: 1, Index: 1})
	r.HandleOffer(r.now, next.TLSKey, offer, true)
	effects := r.takeEffects()
	require.Equal(t, []any{next, relayprotocol.PeerVote}, []any{effects[2].(SendToPeer).Peer, effects[2].(SendToPeer).Message.Kind})

	r.HandleTask(r.now, offer.Request, offer.RequestDigest)
	r.HandleRelease(r.now, next.TLSKey, offer.RequestDigest)
	r.HandleTick(r.now + voteFallbackDelay - 1)
	require.Empty(t, r.takeEffects())
	r.HandleTick(r.now + voteFallbackDelay)
	require.Equal(t, []Effect{ReportVote{offer.RequestDigest}}, r.takeEffects())
}

func TestUnlistedRunAsksForItsProofAndThenExpires(t *testing.T) {
	r := newReplicaTest(t, 1)
	offer := r.newOffer(1, 0, true)
	r.sendOffer(offer)
	require.False(t, r.TakeProofRequest(rivalRelay.TLSKey, offer.RequestDigest))
	r.credit.debts[1] = r.credit.limit/4 - 1
	r.HandleTick(r.now + maxLogTimeout - 1)
	require.Empty(t, r.takeEffects())
	r.credit.debts[1]++
	r.HandleTick(r.now + seatLagTimeout)
	require.Equal(t, relayprotocol.PeerProofRequest, r.takeEffects()[0].(SendToPeer).Message.Kind)
	require.True(t, r.TakeProofRequest(rivalRelay.TLSKey, offer.RequestDigest))
	require.False(t, r.TakeProofRequest(rivalRelay.TLSKey, offer.RequestDigest))
	r.HandleTick(r.now + IdleOfferTimeout)
	require.Equal(t, []Effect{DropRun{offer.RequestDigest}}, r.takeEffects())
	r.HandleTick(r.now + IdleOfferTimeout)
	require.Equal(t, []any{0, [record.OwnerCount]ownerRuns{}}, []any{len(r.runs) + len(r.byDigest), r.owners})
}

func TestRunDoesNotOvertakeItsOwnersWaitingRuns(t *testing.T) {
	r := newReplicaTest(t, 1)
	for index := range byte(20) {
		r.queue.Push(slots.Entry[record.Digest]{Run: record.Digest{index}, Owner: 1, Class: priority.BestEffort, Cost: time.Second})
	}
	r.queue.Schedule(r.now, func(record.Digest) {}, func(record.Digest) {})
	require.Equal(t, priority.Guaranteed, r.relay.Directory.GetPriority(1).Class)
	require.Equal(t, relayprotocol.Full, r.sendOffer(r.newOffer(1, 100, true)))
	require.Equal(t, relayprotocol.Accepted, r.sendOffer(r.newOffer(2, 100, false)))
}

func TestPenalizedOwnerHasNoCredit(t *testing.T) {
	r := newReplicaTest(t, 1)
	r.relay.Directory.view.Priorities[1].Class = priority.Penalized
	require.Equal(t, relayprotocol.Held, r.sendOffer(r.newOffer(1, 1, true)))
}

func TestFloodOfShortRunsGetsNoLongRunRefused(t *testing.T) {
	r := newReplicaTest(t, 2)
	for index := range byte(20) {
		r.queue.Push(slots.Entry[record.Digest]{Run: record.Digest{index}, Owner: 2, Class: priority.BestEffort, Cost: time.Second})
	}
	r.queue.Schedule(r.now, func(record.Digest) {}, func(record.Digest) {})
	require.Equal(t, relayprotocol.Accepted, r.sendOffer(r.newOffer(1, 10_000, false)))
}

func TestRefusedLongJobGetsNoShortJobRefused(t *testing.T) {
	p := newPort(t, 1)
	p.getVerdict = func(_ record.WorkerID, offer *relayprotocol.PeerMessage) relayprotocol.Verdict {
		if isLong(computeCost(offer.Request)) {
			return relayprotocol.Full
		}
		return relayprotocol.Accepted
	}
	var short *modelJob
	p.costMs = uint32(maxBacklog.Milliseconds())
	long := p.submit("a", 0)
	p.costMs = 0
	p.schedule(replyValidity/4, func() {
		require.Equal(t, []deviceprotocol.AnswerKind{deviceprotocol.AnswerRefused}, long.answers)
		short = p.submit("b", 0)
	})
	p.runUntilIdle()
	require.NotNil(t, short.ack)
}

func TestLongRunDoesNotSuspendAnotherForLong(t *testing.T) {
	r := newReplicaTest(t, 2)
	for index := range byte(2) {
		r.queue.Push(slots.Entry[record.Digest]{Run: record.Digest{index}, Owner: 2, Class: priority.BestEffort, Cost: 10 * time.Second})
	}
	r.queue.Schedule(r.now, func(record.Digest) {}, func(record.Digest) {})
	require.Equal(t, relayprotocol.Full, r.sendOffer(r.newOffer(1, 10_000, true)))
	short := r.newOffer(1, 2000, false)
	require.Equal(t, relayprotocol.Accepted, r.sendOffer(short))
	r.HandleEnd(r.now, short.RequestDigest)
	r.now += 10*time.Second - 2*minBacklog
	require.Equal(t, relayprotocol.Accepted, r.sendOffer(r.newOffer(1, 10_000, false)))
}
