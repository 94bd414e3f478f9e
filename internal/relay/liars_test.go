package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// The tests of this file stage what the simulator has found (journal/whole-path-simulator.md).

// takeFinalAnswer returns the only final answer among the relay's pending effects.
func (p *port) takeFinalAnswer() deviceprotocol.Answer {
	var answers []deviceprotocol.Answer
	for effect := p.relay.TakeEffect(); effect != nil; effect = p.relay.TakeEffect() {
		if sent, isAnswer := effect.(AnswerDevice); isAnswer && sent.Answer.Kind.IsFinal() {
			answers = append(answers, sent.Answer)
		}
	}
	require.Len(p.t, answers, 1)
	return answers[0]
}

func TestThirdDenialBringsTheDeviceNothingOfALiar(t *testing.T) {
	for _, test := range []struct{ last, expected deviceprotocol.Answer }{
		{
			deviceprotocol.Answer{Kind: deviceprotocol.AnswerRefused, RetryAfterMs: 1 << 30, Reason: "call this number"},
			newRefusal(overloadRetryAfterMs, "three seats have not logged the request"),
		},
		// The device would take an invalid proof for its relay's fault.
		{deviceprotocol.Answer{Kind: deviceprotocol.AnswerConflict, Ack: new(record.Ack)}, deviceprotocol.Answer{Kind: deviceprotocol.AnswerUnknown}},
		{deviceprotocol.Answer{Kind: deviceprotocol.AnswerGap, Sequence: 7}, deviceprotocol.Answer{Kind: deviceprotocol.AnswerGap}},
	} {
		p := newPort(t, 1)
		for index := range p.seats {
			p.seats[index].isSilent = true
		}
		p.relay.HandleDisconnect(p.now, 0)
		j := p.submit("a", 0)
		p.schedule(10*time.Millisecond, func() {
			open := p.relay.byDigest[j.RequestDigest]
			for _, answer := range []deviceprotocol.Answer{{Kind: deviceprotocol.AnswerGap}, {Kind: deviceprotocol.AnswerGap}, test.last} {
				answer.Tag = open.getTag()
				seat := slices.IndexFunc(open.seats[:], func(sent subscription) bool { return sent.sentAt != 0 })
				p.relay.HandleAnswer(p.now, record.Owner(seat), &answer)
			}
			require.Equal(t, test.expected, p.takeFinalAnswer())
		})
		p.runUntilIdle()
	}
}

func TestCarrierCannotHideTheEndOfAJobWithDifferentVotes(t *testing.T) {
	p := newPort(t, 1)
	p.getWorker = func(id record.WorkerID) workerModel { return workerModel{forgesOutputs: id.Owner != 0} }
	j := p.submit("a", 0)
	// The model's log ends any job with three votes, as the real one does after an extension.
	p.schedule(2*commitDelay, func() {
		require.NotNil(t, j.ack)
		p.seats[0].isSilent = true
	})
	latencies := p.runUntilIdle()
	require.Len(t, latencies, 1)
	require.Less(t, latencies[0], 300*time.Millisecond)
}

// Seat 1 reports a gap, as after a predecessor that it has lost. Seat 2 logs the request, and then drops the votes.
func TestDenialBeforeTheAckDoesNotKeepTheVotesFromThatSeat(t *testing.T) {
	p := newPort(t, 1)
	for _, seat := range []record.Owner{0, 3, 4, 5, 6} {
		p.relay.HandleDisconnect(p.now, seat)
	}
	p.seats[1].isSilent, p.seats[2].dropsVotes = true, true
	j := p.submit("a", 0)
	p.schedule(commitDelay/2, func() {
		p.relay.HandleAnswer(p.now, 1, &deviceprotocol.Answer{Kind: deviceprotocol.AnswerGap, Tag: p.relay.byDigest[j.RequestDigest].getTag()})
		p.seats[1].isSilent = false
	})
	require.Len(t, p.runUntilIdle(), 1)
}

// The device has lost its first connection during an upload, and no packet told the relay. Another relay has logged that job since.
func TestJobOfAHalfOpenConnectionDoesNotBlockItsDevice(t *testing.T) {
	p := newPort(t, 1)
	stale := p.submit("a", time.Hour)
	p.link, p.heads["a"] = 1, 1
	var next *modelJob
	p.schedule(time.Second, func() { next = p.submit("a", 0) })
	require.Len(t, p.runUntilIdle(), 1)
	require.Less(t, next.answeredAt-next.submittedAt, runDuration+maxTimelyLatency)
	require.Equal(t, refusedOnly, stale.answers)
}

// One honest worker misses its timeout, as in a first handshake.
func TestSilentOwnersCannotLengthenTheReplyTimeout(t *testing.T) {
	forEachSeed(t, func(p *port) {
		firstTimeout, hasMissed := p.relay.getReplyTimeout(), false
		p.getVerdict = func(id record.WorkerID, _ *relayprotocol.PeerMessage) relayprotocol.Verdict {
			require.LessOrEqual(t, p.relay.getReplyTimeout(), 2*firstTimeout)
			if id.Owner == 1 || id.Owner == 2 {
				return 0
			} else if id.Owner == 3 && !hasMissed {
				hasMissed = true
				return 0
			}
			return relayprotocol.Accepted
		}
		// The others come last.
		p.relay.Directory.view.Owners[0].Suspects = [record.OwnerCount]bool{4: true, 5: true, 6: true}
		p.submit("a", 0)
		latencies := p.runUntilIdle()
		require.Len(t, latencies, 1)
		require.Less(t, latencies[0], time.Second)
	})
}

// The seats sent their clocks while the relay's process was paused, and the next ones are almost due.
func TestClocksThatWaitedInAPauseExpireNoBatch(t *testing.T) {
	p, pause := newPort(t, 1), 3*time.Second-time.Millisecond
	p.now += pause
	for sentAt := time.Duration(0); sentAt < pause; sentAt += ClockInterval {
		for seat := range record.Owner(record.OwnerCount) {
			p.relay.HandleClock(p.now, seat, startTimeMs+uint64(sentAt.Milliseconds()))
		}
	}
	p.submit("a", 0)
	p.schedule(time.Second, func() { p.submit("b", 0) })
	require.Len(t, p.runUntilIdle(), 2)
}

// A silent carrier would otherwise keep the conflict from the device (seed 116 of TestAmendmentSeeds under rules 43).
func TestConflictAtTheWatchingOwnSeatEndsTheJob(t *testing.T) {
	p := newPort(t, 1)
	for index := range p.seats {
		p.seats[index].isSilent = true
	}
	carriers := &p.relay.carriers
	carriers.current, carriers.ownLag, carriers.probedAt = 1, maxLagSample, p.now-probeInterval
	j := p.submit("a", 0)
	p.schedule(10*time.Millisecond, func() {
		open := p.relay.byDigest[j.RequestDigest]
		require.True(t, open.probe.isAt(0))
		p.relay.HandleAnswer(p.now, 0, &deviceprotocol.Answer{Kind: deviceprotocol.AnswerConflict, Tag: open.getTag(), Ack: new(record.Ack)})
		require.Equal(t, deviceprotocol.AnswerConflict, p.takeFinalAnswer().Kind)
	})
	p.runUntilIdle()
}
