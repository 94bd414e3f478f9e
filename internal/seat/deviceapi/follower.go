package deviceapi

import (
	"context"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
)

// maxSilentEvents bounds the events that wait while no writer runs.
const maxSilentEvents = 64

// Follower is the session of a relay. Its queries need no signature, since the caller has authenticated the relay
// and checked that the jobs are those of its owner.
type Follower struct{ session *session }

// OpenFollower returns a Follower that passes encoded answers to send, which must not retain them unless it fails.
// abort must make send fail. The caller must Close it.
func (s *Server) OpenFollower(ctx context.Context, send func([]byte) error, abort func()) *Follower {
	opened := s.newSession(ctx, func(answers []deviceprotocol.Answer) error { return s.writeAnswers(send, answers) })
	opened.abort, opened.isFollower = abort, true
	return &Follower{opened}
}

// Follow applies queries, and returns the number of open subscriptions. A submission only subscribes: the caller
// proposes it afterwards. A collection has its Request too.
func (f *Follower) Follow(queries []deviceprotocol.Query) (subscriptionCount int) {
	s, server := f.session, f.session.server
	var added []*subscription
	server.mutex.Lock()
	for index := 0; index < len(queries) && !s.closed; index++ {
		if s.removeSubscription(s.subscriptions[queries[index].Tag]); queries[index].Kind != deviceprotocol.QueryCancel {
			added = append(added, s.addSubscription(receivedQuery{Query: queries[index]}))
			s.maxQueryBytes = max(s.maxQueryBytes, measureQuery(&queries[index]))
		}
	}
	server.mutex.Unlock()
	verdicts := make([]intake.Verdict, len(added))
	for index, current := range added {
		switch query, isReserved := &current.query, server.config.IsDeviceReserved; {
		case isReserved != nil && isReserved(query.JobID.Device):
			verdicts[index] = verdictOtherOwner
		case query.AckHeight != 0 || server.isSequenceUsed(query.JobID):
			verdicts[index] = intake.Verdict{Code: intake.Logged, Height: query.AckHeight, IsOpen: server.config.IsJobOpen != nil && server.config.IsJobOpen(query.Request)}
		default:
			verdicts[index].Code = intake.Pending
		}
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	s.unansweredCount += len(added)
	for index, current := range added {
		next := event{subscription: current, verdict: &verdicts[index], first: true}
		if next.verdict.Code == intake.Pending && len(s.events) < maxSilentEvents && !s.closed {
			s.events = append(s.events, next) // It has no answer, so it waits for an event that starts the writer.
		} else {
			s.queueEvent(next)
		}
	}
	s.updateCharge()
	return max(len(s.subscriptions), s.unansweredCount)
}

// Close ends all subscriptions, and waits until send is no longer called.
func (f *Follower) Close() { f.session.close() }
