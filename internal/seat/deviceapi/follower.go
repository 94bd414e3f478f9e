package deviceapi

import (
	"context"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

// maxSilentEvents bounds the events that wait while no writer runs.
const maxSilentEvents = 64

// Follower is the session of a relay. Its queries need no signature, since the caller has authenticated the relay
// and checked that the jobs are those of its owner. But the relay's copy of a device's key may be stale, so the session checks that.
type Follower struct{ session *session }

// OpenFollower returns a Follower that passes encoded answers to send, which must not retain them unless it fails.
// abort must make send fail. The caller must Close it.
func (s *Server) OpenFollower(ctx context.Context, send func([]byte) error, abort func()) *Follower {
	opened := s.newSession(ctx, func(answers []deviceprotocol.Answer) error { return s.writeAnswers(send, answers) })
	opened.abort, opened.isFollower = abort, true
	return &Follower{opened}
}

// Follow applies queries, and returns the number of open subscriptions. A submission only subscribes: the caller
// proposes it afterwards. A collection has its Request too. deviceKeys has an element for each query before the cancellations.
func (f *Follower) Follow(queries []deviceprotocol.Query, deviceKeys []record.PublicKey) (subscriptionCount int) {
	s, server := f.session, f.session.server
	var added []*subscription
	server.mutex.Lock()
	for index := 0; index < len(queries) && !s.closed; index++ {
		if s.removeSubscription(s.subscriptions[queries[index].Tag]); queries[index].Kind != deviceprotocol.QueryCancel {
			added = append(added, s.addSubscription(receivedQuery{Query: queries[index]}))
			added[len(added)-1].deviceKey = deviceKeys[index]
			s.maxQueryBytes = max(s.maxQueryBytes, measureQuery(&queries[index]))
		}
	}
	server.mutex.Unlock()
	verdicts := make([]intake.Verdict, len(added))
	for index, current := range added {
		key, isKnown := server.findCurrentKey(current.query.JobID.Device)
		switch query, isReserved := &current.query, server.config.IsDeviceReserved; {
		case isReserved != nil && isReserved(query.JobID.Device):
			verdicts[index] = verdictOtherOwner
		case !isKnown:
			verdicts[index].Code, current.needsKeyCheck = intake.Pending, true
		case key != current.deviceKey || key == record.PublicKey{}:
			verdicts[index] = verdictNotEnrolled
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

// findCurrentKey knows no key while the seat may have missed a revocation: that of the device, or that of the relay itself.
func (s *Server) findCurrentKey(device record.DeviceID) (key record.PublicKey, isKnown bool) {
	if s.config.IsStateCurrent != nil && !s.config.IsStateCurrent() {
		return key, false
	}
	return s.config.Backend.GetPrincipalKey(record.Principal{Owner: device.Owner, Role: record.RoleDevice, Name: device.Name})
}

// recheckDeviceKey is recheckSignature for a follower. If the seat cannot tell, the subscription ends without an answer, and
// the relay asks other seats after its timeout.
func (b *answerBuilder) recheckDeviceKey(to *subscription) bool {
	if count := b.server.enrollmentCounts[to.getOwner()].Load(); count != to.enrollmentCount || to.needsKeyCheck {
		to.enrollmentCount, to.needsKeyCheck = count, false
		if key, isKnown := b.server.findCurrentKey(to.query.JobID.Device); !isKnown {
			to.ended = true
		} else if key != to.deviceKey || key == (record.PublicKey{}) {
			b.addAnswer(to, convertVerdict(verdictNotEnrolled))
		}
	}
	return !to.ended
}

// Close ends all subscriptions, and waits until send is no longer called.
func (f *Follower) Close() { f.session.close() }
