package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

func TestRequestThatIsAheadRunsAtOnceAndReachesNoSeatBeforeProceed(t *testing.T) {
	for _, wait := range []time.Duration{2 * runDuration, time.Minute} {
		p := newPort(t, 1)
		p.isAhead = true
		ahead := p.submit("a", 0)
		p.isAhead = false
		next := p.submit("a", 0)
		p.schedule(runDuration, func() { require.Len(t, ahead.holders, record.VoteQuorum) })
		p.schedule(wait, func() {
			require.Zero(t, p.countSubmissions())
			require.Equal(t, wait < maxBindingAge, len(ahead.acceptedBy) > 0, "only a short wait keeps the replicas")
			p.relay.Proceed(p.now, ahead.Subscriber)
		})
		require.Len(t, p.runUntilIdle(), 2)
		require.Less(t, next.answeredAt-next.submittedAt, wait+runDuration+maxTimelyLatency)
		require.Equal(t, 2, p.countSubmissions())
	}
}

func TestCanceledRequestDoesNotRefuseTheOneThatFollowsItsRepetitionElsewhere(t *testing.T) {
	p := newPort(t, 1)
	p.relay.Cancel(p.now, p.submit("a", time.Minute).Subscriber)
	p.heads["a"] = 1
	p.submit("a", 0)
	require.Len(t, p.runUntilIdle(), 1)
}

func TestLateDenialOfACanceledRequestRefusesNoLaterOne(t *testing.T) {
	p := newPort(t, 1)
	for seat := range p.seats {
		p.seats[seat].isSilent = true
	}
	canceled := p.submit("a", 0)
	p.schedule(runDuration, func() {
		require.NotZero(t, p.countSubmissions())
		p.relay.Cancel(p.now, canceled.Subscriber)
	})
	var later *modelJob
	p.schedule(batchLifetime+runDuration, func() {
		require.False(t, p.relay.HasJob(canceled.RequestDigest))
		for seat := range p.seats {
			p.seats[seat].isSilent = false
		}
		p.heads["a"] = 1 // Another relay has logged it.
		later = p.submit("a", 0)
	})
	p.runUntilIdle()
	require.Contains(t, later.answers, deviceprotocol.AnswerOutcome)
}
