package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

const testLinkBytesPerMs = 50_000

// offerInput returns the reply to an offer of owner for inputBytes.
func (r *replicaTest) offerInput(owner record.Owner, inputBytes int) (*relayprotocol.PeerMessage, relayprotocol.PeerMessage) {
	offer := r.newOffer(owner, 50, false)
	offer.Request.InputBytes = uint32(inputBytes)
	r.HandleOffer(r.now, newEndpoint(record.WorkerID{Owner: owner}).TLSKey, offer, true)
	effects := r.takeEffects()
	return offer, effects[len(effects)-1].(SendToPeer).Message
}

// startInput accepts an input of owner, which then arrives at bytesPerMs.
func (r *replicaTest) startInput(owner record.Owner, inputBytes, bytesPerMs int) record.Digest {
	offer, reply := r.offerInput(owner, inputBytes)
	require.Equal(r.t, relayprotocol.Accepted, reply.Verdict)
	startedAt := r.now
	r.HandleReception(r.now, offer.Request, offer.RequestDigest, false, func() int { return min(int((r.now-startedAt).Milliseconds())*bytesPerMs, inputBytes) })
	return offer.RequestDigest
}

// newLinkTest returns a worker that has measured its link.
func newLinkTest(t *testing.T) *replicaTest {
	r := newReplicaTest(t, 1000)
	digest := r.startInput(1, 100*testLinkBytesPerMs, testLinkBytesPerMs)
	r.now += 100 * time.Millisecond
	r.HandleInput(r.now, digest)
	return r
}

func TestReplyHasTheTimeOfTheBytesThatAreStillToCome(t *testing.T) {
	r := newLinkTest(t)
	r.startInput(1, 100*testLinkBytesPerMs, testLinkBytesPerMs)
	r.now += 30 * time.Millisecond
	_, reply := r.offerInput(2, largeInputBytes)
	require.InDelta(t, 70_000, reply.LinkWaitUs, 1000)
}

func TestSlowAndAbsentSendersDoNotOccupyTheLink(t *testing.T) {
	r := newLinkTest(t)
	for range 5 {
		r.startInput(1, 5_000_000, 125)
		r.offerInput(2, 5_000_000)
		r.now += 30 * time.Millisecond
	}
	_, reply := r.offerInput(1, largeInputBytes)
	require.Equal(t, relayprotocol.Accepted, reply.Verdict)
	require.Less(t, reply.LinkWaitUs, uint32(10_000))
}

func TestLinkIsFullOnlyForTheOwnerBeyondItsShare(t *testing.T) {
	for rivalCount, expectedCount := range map[int]int{0: 7, 3: 2} {
		r := newLinkTest(t)
		r.startInput(1, 1_000_000, 1) // It outlasts quickSendDelay.
		r.now += 200 * time.Millisecond
		for rival := range rivalCount {
			r.startInput(record.Owner(2+rival), 100_000, testLinkBytesPerMs)
		}
		for range expectedCount {
			r.startInput(1, 40*testLinkBytesPerMs, testLinkBytesPerMs)
		}
		_, reply := r.offerInput(1, largeInputBytes)
		require.Equal(t, relayprotocol.LinkFull, reply.Verdict)
		_, reply = r.offerInput(2, largeInputBytes)
		require.Equal(t, relayprotocol.Accepted, reply.Verdict)
	}
}

func TestStreamedInputPassesWorkersThatArePausedOrHaveAQueue(t *testing.T) {
	for name, model := range map[string]workerModel{"paused": {replyDelay: 15 * time.Millisecond}, "queue": {linkWait: 30 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, func(p *port) {
				p.inputBytes, p.getWorker = largeInputBytes, func(id record.WorkerID) workerModel {
					if isLiar(id) {
						return model
					}
					return workerModel{}
				}
				p.submitSteadily(jobCount)
				require.Less(t, p.runUntilIdle()[jobCount-1], maxTimelyLatency)
				require.Zero(t, p.runCounts[2]+p.runCounts[5])
				for _, j := range p.jobs {
					require.Len(t, j.acceptedBy, record.VoteQuorum, "the other candidates are released")
				}
			})
		})
	}
}

func TestStandingQueueRefusesJobsBeforeTheirUploads(t *testing.T) {
	p, queueEnd := newPort(t, 1), time.Duration(0)
	p.inputBytes, p.getLinkDelay = largeInputBytes, func() time.Duration {
		queueEnd = max(queueEnd, p.now) + 20*time.Millisecond // The link carries half of the jobs.
		return queueEnd - p.now
	}
	for index := range 2 * jobCount {
		p.schedule(time.Duration(index)*10*time.Millisecond, func() { p.submit(fmt.Sprint("d", index), time.Millisecond) })
	}
	latencies := p.runUntilIdle()
	require.Greater(t, len(latencies), jobCount*9/10)
	require.Less(t, slices.Max(latencies), 3*maxSendDelay)
	for _, j := range p.jobs {
		require.True(t, j.ack != nil || j.answeredAt == j.submittedAt)
	}
}

func TestJobOutwaitsFullLinksForASecond(t *testing.T) {
	for fullDuration, expected := range map[time.Duration]deviceprotocol.AnswerKind{time.Second: deviceprotocol.AnswerOutcome, time.Hour: deviceprotocol.AnswerRefused} {
		p := newPort(t, 1)
		fullUntil := p.now + fullDuration
		p.inputBytes, p.getVerdict = largeInputBytes, func(id record.WorkerID, _ *relayprotocol.PeerMessage) relayprotocol.Verdict {
			if id.Owner != 0 && p.now < fullUntil {
				return relayprotocol.LinkFull
			}
			return relayprotocol.Accepted
		}
		j := p.submit("a", 200*time.Millisecond)
		p.runUntilIdle()
		require.Equal(t, expected, j.answers[len(j.answers)-1])
		require.Less(t, j.answeredAt-j.submittedAt, 1400*time.Millisecond)
	}
}

func TestPausesOfTheMachineCountInItsReplies(t *testing.T) {
	r := newLinkTest(t)
	for _, step := range []struct{ lateTimerDelay, expected time.Duration }{{40 * time.Millisecond, 30 * time.Millisecond}, {0, 0}} {
		for range 50 {
			for _, delay := range []time.Duration{0, 0, step.lateTimerDelay, 0} {
				r.RecordTimerDelay(delay)
			}
		}
		offer, reply := r.offerInput(1, largeInputBytes)
		require.InDelta(t, step.expected.Microseconds(), reply.LinkWaitUs, 1000)
		r.HandleEnd(r.now, offer.RequestDigest)
	}
}

func TestNoDeadlineRunsWhileASaturatedLinkDelivers(t *testing.T) {
	const count, transferTime = 80, time.Second
	p, queueEnd := newPort(t, 1), time.Duration(0)
	p.inputBytes, p.getLinkDelay = largeInputBytes, func() time.Duration {
		queueEnd = max(queueEnd, p.now) + transferTime
		return queueEnd - p.now
	}
	for index := range count {
		p.submit(fmt.Sprint("d", index), 3*time.Second+time.Duration(index)*100*time.Millisecond)
	}
	var checkLoggedJobs func()
	loggedEarly := map[*modelJob]bool{}
	checkLoggedJobs = func() {
		for _, j := range p.jobs {
			if j.ack != nil && len(j.holders) < record.VoteQuorum {
				loggedEarly[j] = true
			}
		}
		if p.now < queueEnd || len(p.relay.byTag) > 0 {
			p.schedule(100*time.Millisecond, checkLoggedJobs)
		}
	}
	checkLoggedJobs()
	require.Len(t, p.runUntilIdle(), count)
	require.Less(t, len(loggedEarly), minStandingCount, "only the last few jobs are no queue")
	require.Less(t, p.sentInputCount-count, count*5/4, "beyond the feeds that began with the uploads")
}

func TestBurstDoesNotFillAnUnmeasuredLink(t *testing.T) {
	r := newReplicaTest(t, 1000)
	for range 20 {
		r.startInput(1, 5_000_000, testLinkBytesPerMs)
	}
}

// Any sender can stall its transfer, so those of two owners prove no queue.
func TestSlowTransfersOfTwoRivalsDoNotFillTheLink(t *testing.T) {
	for rivalCount, expected := range map[int]relayprotocol.Verdict{2: relayprotocol.Accepted, 3: relayprotocol.LinkFull} {
		r := newLinkTest(t)
		for rival := range rivalCount {
			r.startInput(record.Owner(2+rival), 1_000_000, 1)
		}
		r.now += 200 * time.Millisecond
		r.startInput(1, 100*testLinkBytesPerMs, testLinkBytesPerMs)
		_, reply := r.offerInput(1, largeInputBytes)
		require.Equal(t, expected, reply.Verdict)
	}
}
