package deviceapi

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxUnansweredQueries is where a session stops reading until its client takes answers. Submissions that
	// wait for their owner's window do not count.
	maxUnansweredQueries = 4 * deviceprotocol.MaxBatchQueries
	// maxWaitingSubmissions bounds those for each owner. The seats order about as many in maxWindowWait.
	maxWaitingSubmissions = 8 * maxUnansweredQueries
	// maxLookupsPerWrite bounds memory: until it is written, the answer to a lookup retains the whole
	// entries that it was read from, which are megabytes each under heavy load.
	maxLookupsPerWrite = 8
	// maxWindowWait is how long a submission waits for room in the window before it is refused.
	maxWindowWait = 700 * time.Millisecond
	// maxReservation is a session's turn in a full window. A larger batch of signatures gains little.
	maxReservation = 256
	// maxRecordDelay bounds how long a published record waits for a slow client, since it retains its whole entry.
	maxRecordDelay = 30 * time.Second

	// The live memory of a subscription and of its request, without their texts, and of a queued event.
	subscriptionBytes, requestBytes, eventBytes = 512, 192, 96
	// tableSlotBytes is what a session's table keeps of a subscription that has ended.
	tableSlotBytes = 40
)

var verdictOverloaded = intake.Verdict{Code: intake.Refused, RetryAfter: staleRetryAfter, Reason: "the seats are overloaded"}

// receivedQuery is a query with the time at which its session read it.
type receivedQuery struct {
	deviceprotocol.Query
	receivedAt time.Time
}

// event is a verdict on a subscription or a record of its job, or a notice of skipped
// heights. An event with none of these only causes a check of the subscription's key.
type event struct {
	subscription *subscription
	verdict      *intake.Verdict
	// first marks the verdict on the query itself, as opposed to a later one.
	first       bool
	hasSkipped  bool
	entry       *record.LedgerEntry
	recordIndex int
}

// session holds the subscriptions of one stream or unary call. Its checker, its admitters and its writer are
// goroutines that run only while their queues are not empty.
type session struct {
	server *Server
	ctx    context.Context
	cancel context.CancelFunc
	lease  *transport.Lease
	send   func([]deviceprotocol.Answer) error
	// abort, unless nil, resets the stream.
	abort      func()
	goroutines sync.WaitGroup
	// isFollower is true if the connection, not a signature, authorizes the subscriptions.
	isFollower bool

	// Guarded by Server.mutex.
	subscriptions     map[uint32]*subscription
	queries           []receivedQuery
	events            []event
	unansweredCount   int
	checking, writing bool
	closed            bool
	progress          sync.Cond // signals a change of unansweredCount or closed
	// unadmitted holds each device owner's submissions until that owner's admitter takes them.
	unadmitted  [record.OwnerCount][]*subscription
	isAdmitting [record.OwnerCount]bool
	// reservingCounts has the submissions that each admitter holds while it is in Window.Reserve, and otherwise 0.
	reservingCounts [record.OwnerCount]int
	// firstRecordTime is when the first published record in events was queued, or zero.
	firstRecordTime time.Time
	// takenEventCount counts the events that the writer holds.
	takenEventCount, peakSubscriptionCount, maxQueryBytes, chargedBytes int
}

func (s *Server) newSession(ctx context.Context, send func([]deviceprotocol.Answer) error) *session {
	current := &session{server: s, lease: transport.GetLease(ctx), send: send, subscriptions: map[uint32]*subscription{}}
	current.ctx, current.cancel = context.WithCancel(ctx)
	current.progress.L = &s.mutex
	return current
}

// stop ends all subscriptions. The caller holds Server.mutex.
func (s *session) stop() {
	s.closed, s.queries, s.events = true, nil, nil
	clear(s.unadmitted[:])
	for _, current := range s.subscriptions {
		s.removeSubscription(current)
	}
	s.cancel()
	s.progress.Broadcast()
}

func measureQuery(query *deviceprotocol.Query) int {
	if request := query.Request; request != nil {
		return subscriptionBytes + requestBytes + len(request.JobID.Device.Name) + len(request.Kernel) + len(request.Parameters) + len(request.Reference)
	}
	return subscriptionBytes + len(query.JobID.Device.Name) + len(query.Principal.Name)
}

// updateCharge charges the connection for what the session holds. The caller holds Server.mutex.
func (s *session) updateCharge() {
	s.peakSubscriptionCount = max(s.peakSubscriptionCount, len(s.subscriptions))
	heldBytes := max(len(s.subscriptions)+len(s.queries), s.unansweredCount)*s.maxQueryBytes + (len(s.events)+s.takenEventCount)*eventBytes + s.peakSubscriptionCount*tableSlotBytes
	s.lease.AddHeldBytes(heldBytes - s.chargedBytes)
	s.chargedBytes = heldBytes
}

// close stops the session and waits until send is no longer called.
func (s *session) close() {
	s.server.mutex.Lock()
	s.stop()
	s.server.mutex.Unlock()
	s.goroutines.Wait()
	s.lease.AddHeldBytes(-s.chargedBytes)
}

// authenticateConnection checks one signature for an anonymous connection. A verdict would come only after
// the wait for the window, and a refusal says nothing about the signature.
func (s *session) authenticateConnection(queries []deviceprotocol.Query) {
	if !s.lease.IsAnonymous() {
		return
	}
	index := slices.IndexFunc(queries, func(query deviceprotocol.Query) bool { return query.Kind != deviceprotocol.QueryCancel })
	if index >= 0 && s.server.verifyQueries(&queries[index])[0] == nil {
		s.lease.Authenticate(transport.AccountShared)
	}
}

// countWaiting returns how many submissions wait for the window of owner. The caller holds Server.mutex.
func (s *session) countWaiting(owner record.Owner) int {
	if s.reservingCounts[owner] == 0 {
		return 0
	}
	return s.reservingCounts[owner] + len(s.unadmitted[owner])
}

// isTooFarAhead is called with Server.mutex held.
func (s *session) isTooFarAhead() bool {
	count := s.unansweredCount
	for owner := range record.Owner(record.OwnerCount) {
		count -= s.countWaiting(owner)
	}
	return count >= maxUnansweredQueries
}

// queueQueries blocks while the client is too far ahead of its answers. It reports whether the
// session is still open.
func (s *session) queueQueries(queries ...deviceprotocol.Query) bool {
	s.authenticateConnection(queries)
	s.server.mutex.Lock()
	defer s.server.mutex.Unlock()
	for s.isTooFarAhead() && !s.closed {
		s.progress.Wait()
	}
	if s.closed {
		return false
	}
	now := time.Now()
	for _, query := range queries {
		s.queries = append(s.queries, receivedQuery{query, now})
		s.maxQueryBytes = max(s.maxQueryBytes, measureQuery(&query))
		if query.Kind == deviceprotocol.QueryCancel {
			s.removeSubscription(s.subscriptions[query.Tag]) // It may be waiting for the window.
		}
	}
	s.unansweredCount += len(queries)
	s.updateCharge()
	if !s.checking {
		s.checking = true
		s.goroutines.Go(s.runChecker)
	}
	return true
}

// queueEvent is called with Server.mutex held.
func (s *session) queueEvent(next event) {
	if s.closed {
		return
	}
	s.events = append(s.events, next)
	if next.entry != nil && s.firstRecordTime.IsZero() {
		s.firstRecordTime = time.Now()
	}
	if !s.writing {
		s.writing = true
		s.goroutines.Go(s.runWriter)
	}
}

// runChecker takes all queued queries at once, so that signature batches grow with the load.
func (s *session) runChecker() {
	s.server.mutex.Lock()
	defer s.server.mutex.Unlock()
	for len(s.queries) > 0 {
		var collections, excess []*subscription
		for _, query := range s.queries {
			s.removeSubscription(s.subscriptions[query.Tag])
			switch query.Kind {
			case deviceprotocol.QuerySubmit, deviceprotocol.QuerySubmitEarly, deviceprotocol.QuerySubmitFromHome:
				if submission := s.addSubscription(query); !s.queueSubmission(submission) {
					excess = append(excess, submission)
				}
			case deviceprotocol.QueryCollect:
				collections = append(collections, s.addSubscription(query))
			default:
				s.unansweredCount--
			}
		}
		s.queries = nil
		s.server.stats.Collections += uint64(len(collections))
		s.progress.Broadcast()
		s.server.mutex.Unlock()
		failureCount := s.queueVerdicts(collections, s.checkCollections(collections))
		if len(excess) > 0 {
			failureCount += s.refuseNewSubmissions(excess)
		}
		s.lease.DelayAfterFailures(s.ctx, failureCount)
		s.server.mutex.Lock()
	}
	s.checking = false
	s.updateCharge()
}

func (s *subscription) getOwner() record.Owner { return s.query.JobID.Device.Owner }

// queueSubmission reports whether the owner has room for submission. The caller holds Server.mutex.
func (s *session) queueSubmission(submission *subscription) bool {
	s.server.stats.Submissions++
	owner := submission.getOwner()
	if s.countWaiting(owner) >= maxWaitingSubmissions {
		return false
	}
	s.unadmitted[owner] = append(s.unadmitted[owner], submission)
	if !s.isAdmitting[owner] {
		s.isAdmitting[owner] = true
		s.goroutines.Go(func() { s.runAdmitter(owner) })
	}
	return true
}

// runAdmitter serves one device owner, so that the wait for its window delays no other query.
func (s *session) runAdmitter(owner record.Owner) {
	s.server.mutex.Lock()
	defer s.server.mutex.Unlock()
	for len(s.unadmitted[owner]) > 0 {
		submissions := s.unadmitted[owner]
		s.unadmitted[owner] = nil
		s.server.mutex.Unlock()
		s.lease.DelayAfterFailures(s.ctx, s.admitSubmissions(owner, submissions))
		s.server.mutex.Lock()
	}
	s.isAdmitting[owner] = false
	s.updateCharge()
}

// admitSubmissions checks submissions as owner's window makes room, and returns how many are unauthorized.
func (s *session) admitSubmissions(owner record.Owner, submissions []*subscription) (failureCount int) {
	for window := s.server.config.Window; len(submissions) > 0; {
		count := min(len(submissions), maxReservation)
		if grantedCount := s.reserveRoom(owner, count, submissions); grantedCount > 0 {
			count = grantedCount
			open := s.dropCanceled(submissions[:count])
			failureCount += s.queueVerdicts(open, s.checkSubmissions(open))
			window.Release(owner, count)
		} else {
			failureCount += s.refuseNewSubmissions(s.dropCanceled(submissions[:count]))
		}
		submissions = submissions[count:]
	}
	return failureCount
}

// reserveRoom waits for room for the first count of submissions. The session reads further queries meanwhile.
func (s *session) reserveRoom(owner record.Owner, count int, submissions []*subscription) (grantedCount int) {
	s.setReservingCount(owner, len(submissions))
	defer s.setReservingCount(owner, 0)
	return s.server.config.Window.Reserve(s.ctx, owner, count, submissions[0].receivedAt.Add(maxWindowWait))
}

func (s *session) setReservingCount(owner record.Owner, count int) {
	s.server.mutex.Lock()
	defer s.server.mutex.Unlock()
	s.reservingCounts[owner] = count
	s.progress.Broadcast()
}

// dropCanceled returns the subscriptions that are still registered. The others get no answer.
func (s *session) dropCanceled(subscriptions []*subscription) []*subscription {
	s.server.mutex.Lock()
	defer s.server.mutex.Unlock()
	open := slices.DeleteFunc(subscriptions, func(current *subscription) bool { return !current.registered })
	s.unansweredCount -= len(subscriptions) - len(open)
	s.progress.Broadcast()
	return open
}

// refuseNewSubmissions checks only the submissions whose sequence is used: such a job may be open, and
// fails unless its device gets the ack. It returns how many are unauthorized.
func (s *session) refuseNewSubmissions(submissions []*subscription) (failureCount int) {
	var logged, refused []*subscription
	for _, current := range submissions {
		if headSequence, _ := s.server.config.Backend.GetDeviceHead(current.query.JobID.Device); current.query.JobID.Sequence <= headSequence {
			logged = append(logged, current)
		} else {
			refused = append(refused, current)
		}
	}
	s.queueVerdicts(refused, slices.Repeat([]intake.Verdict{verdictOverloaded}, len(refused)))
	return s.queueVerdicts(logged, s.checkSubmissions(logged))
}

func (s *session) checkSubmissions(submissions []*subscription) []intake.Verdict {
	if len(submissions) == 0 {
		return nil
	}
	requests := make([]intake.Request, len(submissions))
	for index, current := range submissions {
		requests[index].SignedRequest = record.SignedRequest{Request: *current.query.Request, Signature: current.query.Signature}
	}
	verdicts := s.server.config.Backend.Submit(requests)
	for index, current := range submissions {
		// A device that has missed its ack, or has restarted, collects a job by submitting it again.
		if query := &current.query; verdicts[index].Code == intake.Unauthorized && s.server.findDepartedKey(query) != (record.PublicKey{}) &&
			s.server.isSequenceUsed(query.JobID) && s.server.verifyQueries(query)[0] == nil {
			verdicts[index] = intake.Verdict{Code: intake.Logged, Height: s.server.config.Backend.GetStatus().GetAppliedHeight()}
		}
	}
	return verdicts
}

// checkCollections gives an authorized QueryCollect the verdict Logged, which causes a lookup.
func (s *session) checkCollections(collections []*subscription) []intake.Verdict {
	if len(collections) == 0 {
		return nil
	}
	queries := make([]*deviceprotocol.Query, len(collections))
	for index, current := range collections {
		queries[index] = &current.query
	}
	verdicts := make([]intake.Verdict, len(queries))
	for index, failure := range s.server.verifyQueries(queries...) {
		switch query := queries[index]; {
		case failure != nil:
			verdicts[index] = *failure
		case s.server.isUnusedDepartedID(query):
			verdicts[index] = verdictNotEnrolled
		case !isOwnJob(query) && !s.server.MayRead(query.Principal, query.JobID.Device):
			verdicts[index] = verdictOtherOwner
		default:
			verdicts[index] = intake.Verdict{Code: intake.Logged, Height: query.AckHeight}
		}
	}
	return verdicts
}

// queueVerdicts hands the subscriptions to the writer, and returns how many are unauthorized.
func (s *session) queueVerdicts(subscriptions []*subscription, verdicts []intake.Verdict) (failureCount int) {
	server := s.server
	for index, current := range subscriptions {
		// Every seat can replay the submissions that it has seen in a block.
		if verdicts[index].IsNew && !verdicts[index].IsReadmitted || verdicts[index].Code == intake.Logged && !current.query.Kind.IsSubmit() {
			server.authenticateLease(s.lease, getSigner(&current.query))
			break
		}
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	for index, current := range subscriptions {
		verdict := &verdicts[index]
		switch {
		case verdict.Code == intake.Unauthorized:
			failureCount++
		case verdict.Code == intake.Refused || !current.registered:
		case !server.countSubscription(current, verdict.IsNew):
			*verdict = verdictTooManySubscriptions
		}
		s.queueEvent(event{subscription: current, verdict: verdict, first: true})
	}
	return failureCount
}

func (s *session) runWriter() {
	s.server.mutex.Lock()
	defer s.server.mutex.Unlock()
	for len(s.events) > 0 {
		events, firstRecordTime := s.events, s.firstRecordTime
		s.events, s.firstRecordTime, s.takenEventCount = nil, time.Time{}, len(events)
		for index := range events {
			events[index].subscription.isKeyCheckQueued = false
		}
		for len(events) > 0 && !s.closed {
			s.updateCharge()
			events = events[s.answerEvents(events):]
			s.stopIfSlow(cmp.Or(firstRecordTime, s.firstRecordTime))
		}
	}
	s.writing, s.takenEventCount = false, 0
	s.updateCharge()
}

// stopIfSlow resets a stream that has held a published record since recordTime for too long. The caller holds Server.mutex.
func (s *session) stopIfSlow(recordTime time.Time) {
	if s.abort != nil && !s.closed && !recordTime.IsZero() && time.Since(recordTime) > maxRecordDelay {
		s.server.stats.SlowStreams++
		s.stop()
		s.goroutines.Go(s.abort)
	}
}

// answerEvents writes the answers to the first events, and returns how many it took. It is called with
// Server.mutex held, and releases it meanwhile.
func (s *session) answerEvents(events []event) (count int) {
	s.server.mutex.Unlock()
	builder := answerBuilder{server: s.server, answers: make([]deviceprotocol.Answer, 0, min(len(events), deviceprotocol.MaxBatchAnswers))}
	for ; count < len(events) && builder.lookupCount < maxLookupsPerWrite && len(builder.answers) < deviceprotocol.MaxBatchAnswers; count++ {
		builder.addEvent(&events[count])
	}
	err := s.sendAnswers(builder.answers)
	s.server.mutex.Lock()
	s.retireEvents(events[:count], &builder)
	if err != nil {
		s.stop()
	}
	return count
}

func (s *session) sendAnswers(answers []deviceprotocol.Answer) error {
	for batch := range deviceprotocol.ChunkAnswers(answers, deviceprotocol.MaxResponseBytes/2) {
		if err := s.send(batch); err != nil {
			return err
		}
	}
	return nil
}

// retireEvents is called with Server.mutex held, after the events' answers were written.
func (s *session) retireEvents(events []event, builder *answerBuilder) {
	for _, current := range events {
		if current.first {
			s.unansweredCount--
		}
		if current.subscription.ended {
			s.removeSubscription(current.subscription)
		}
	}
	s.progress.Broadcast()
	stats := &s.server.stats
	stats.Answers += uint64(len(builder.answers))
	stats.Refusals += builder.refusalCount
	stats.Unauthorized += builder.unauthorizedCount
}
