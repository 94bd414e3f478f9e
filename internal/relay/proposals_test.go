package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

var proposedWorkers = []record.WorkerID{{Owner: 4, Index: 3}, {Owner: 0, Index: 2}, {Owner: 6, Index: 1}, {Owner: 1, Index: 1}}

// setSeatPolicy makes the own seat propose replicas after delay, and returns the number of its queries.
func (p *port) setSeatPolicy(delay time.Duration, replicas ...record.WorkerID) (queryCount *int) {
	queryCount = new(int)
	p.answerQuery = func(query *relayprotocol.ProposalQuery) {
		*queryCount++
		p.schedule(delay, func() {
			p.relay.HandleProposals(p.now, relayprotocol.Proposals{{Tag: query.Tag, Proposal: placement.Proposal{Replicas: replicas}}})
		})
	}
	return queryCount
}

func newPortWithSeatPolicy(t *testing.T) *port {
	p := newPort(t, 1)
	p.relay.SetPlacement(&relayprotocol.PlacementSettings{TimeBudgetUs: 5000})
	return p
}

func TestRelayBindsTheProposedWorkersAndExtraReplicas(t *testing.T) {
	for _, expected := range [][]record.WorkerID{proposedWorkers[:3], proposedWorkers} {
		p := newPortWithSeatPolicy(t)
		p.setSeatPolicy(time.Millisecond, expected...)
		p.submitSteadily(jobCount)
		require.Len(t, p.runUntilIdle(), jobCount)
		for _, j := range p.jobs {
			require.Equal(t, expected, j.loggedWorkers)
		}
		require.Zero(t, p.relay.GetStats().Hedges)
	}
}

func TestRelayRepairsAProposal(t *testing.T) {
	good, bad := proposedWorkers[0], record.WorkerID{Owner: 2}
	for name, test := range map[string]struct {
		replicas []record.WorkerID
		edit     func(*port)
	}{
		"too short":      {replicas: []record.WorkerID{good}},
		"one owner":      {replicas: []record.WorkerID{good, {Owner: good.Owner}, good}},
		"unknown worker": {replicas: []record.WorkerID{{Owner: 1, Index: 60000}, good}},
		"suspect":        {[]record.WorkerID{bad, good}, func(p *port) { p.relay.Directory.view.Owners[0].Suspects[bad.Owner] = true }},
		"declined": {[]record.WorkerID{bad, good}, func(p *port) {
			p.getVerdict = func(id record.WorkerID, _ *relayprotocol.PeerMessage) relayprotocol.Verdict {
				if id == bad {
					return relayprotocol.Declined
				}
				return relayprotocol.Accepted
			}
		}},
	} {
		p := newPortWithSeatPolicy(t)
		if p.setSeatPolicy(time.Millisecond, test.replicas...); test.edit != nil {
			test.edit(p)
		}
		j := p.submit("a", 0)
		require.Len(t, p.runUntilIdle(), 1, name)
		require.Contains(t, j.loggedWorkers, good, name)
		require.False(t, test.edit != nil && slices.Contains(j.loggedWorkers, bad), name)
	}
}

func TestLateProposalsFailNoJobAndDelayFew(t *testing.T) {
	p := newPortWithSeatPolicy(t)
	queryCount, timeout := p.setSeatPolicy(time.Second, proposedWorkers[:3]...), p.relay.getProposalTimeout()
	p.submitSteadily(jobCount)
	latencies := p.runUntilIdle()
	require.Len(t, latencies, jobCount)
	require.Less(t, latencies[jobCount*95/100], maxTimelyLatency)
	require.Less(t, latencies[jobCount-1], maxTimelyLatency+timeout)
	require.Less(t, *queryCount, jobCount/20)

	p.setSeatPolicy(time.Millisecond, proposedWorkers[:3]...)
	p.now += maxProposalPause
	for range 2 {
		j := p.submit("a", 0)
		p.runUntilIdle()
		require.Equal(t, proposedWorkers[:3], j.loggedWorkers)
	}
}

func TestRelayAsksNoSeatThatIsDisconnected(t *testing.T) {
	p := newPortWithSeatPolicy(t)
	queryCount := p.setSeatPolicy(time.Millisecond)
	p.relay.HandleDisconnect(p.now, 0)
	p.submit("a", 0)
	require.Less(t, p.runUntilIdle()[0], maxTimelyLatency)
	require.Zero(t, *queryCount)
}
