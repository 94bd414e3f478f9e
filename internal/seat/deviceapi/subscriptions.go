package deviceapi

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxOwnerSubscriptions is where an owner's collections are refused. Its admitted requests count too.
	maxOwnerSubscriptions = 1 << 17
	// minPrincipalCollections are open to each device or reader, whatever the others of its owner hold.
	minPrincipalCollections = 1024
	// backfillTimeout is how long subscriptions wait for skipped heights before they end as unknown.
	backfillTimeout      = 10 * time.Second
	backfillPollInterval = 100 * time.Millisecond
)

var verdictTooManySubscriptions = intake.Verdict{Code: intake.Refused, RetryAfter: limitRetryAfter, Reason: "this owner has too many subscriptions"}

// subscription is one query that has not had its final answer.
type subscription struct {
	session    *session
	query      deviceprotocol.Query
	receivedAt time.Time
	// deviceKey is set only for a Follower.
	deviceKey record.PublicKey

	// Guarded by Server.mutex.
	previous, next *subscription
	// counter is the count that includes the subscription, once it is authorized.
	counter                      *int64
	registered, isKeyCheckQueued bool

	// Only the session's writer uses the rest, once the subscription is registered.
	authorized, acked, ended bool
	// needsKeyCheck is true until the first record, if the seat did not know the key of a Follower's device.
	needsKeyCheck bool
	// isAdmitted and isJobOpen describe the first verdict. isJobOpen ends when the seat skips heights.
	isAdmitted, isJobOpen bool
	enrollmentCount       uint64 // of the owner, from before the signature was checked
	skippedHeight         uint64 // Server.skippedHeight at the registration, or at the last addSkippedRecords
	// extensionHeight and extensionIndex locate the last extension that was sent.
	extensionHeight uint64
	extensionIndex  uint32
	// earlyEvents and earlyVerdict keep what arrived before the first verdict.
	earlyEvents  []event
	earlyVerdict *intake.Verdict
}

// addSubscription is called with Server.mutex held.
func (s *session) addSubscription(received receivedQuery) *subscription {
	server, query := s.server, received.Query
	if query.Kind.IsSubmit() {
		query.JobID = query.Request.JobID
	}
	added := &subscription{session: s, query: query, receivedAt: received.receivedAt, registered: true, acked: query.AckHeight != 0, next: server.subscriptions[query.JobID]}
	added.enrollmentCount = server.enrollmentCounts[query.JobID.Device.Owner].Load()
	added.skippedHeight = server.skippedHeight.Load()
	if added.next != nil {
		added.next.previous = added
	}
	server.subscriptions[query.JobID], s.subscriptions[query.Tag] = added, added
	return added
}

// removeSubscription is called with Server.mutex held.
func (s *session) removeSubscription(removed *subscription) {
	if removed == nil || !removed.registered {
		return
	}
	server, jobID := s.server, removed.query.JobID
	switch {
	case removed.previous != nil:
		removed.previous.next = removed.next
	case removed.next != nil:
		server.subscriptions[jobID] = removed.next
	default:
		delete(server.subscriptions, jobID)
	}
	if removed.next != nil {
		removed.next.previous = removed.previous
	}
	removed.releaseCount()
	if principal := removed.query.Principal; removed.query.Kind == deviceprotocol.QueryCollect {
		if delete(server.collections[principal], removed); len(server.collections[principal]) == 0 {
			delete(server.collections, principal)
		}
	}
	delete(server.deferredLookups, removed)
	delete(s.subscriptions, removed.query.Tag)
	removed.previous, removed.next, removed.registered = nil, nil, false
}

// countSubscription counts an authorized subscription, or returns false if it is above the limit. A submission
// never is, because its job fails without the ack. The caller holds mutex.
func (s *Server) countSubscription(current *subscription, isAdmitted bool) bool {
	counter, principal := &s.ownerCounts[current.getOwner()], current.query.Principal
	switch {
	case isAdmitted:
	case current.query.Kind.IsSubmit():
		counter = &s.resubmissionCount
	case *counter >= maxOwnerSubscriptions && len(s.collections[principal]) >= minPrincipalCollections:
		return false
	case s.collections[principal] == nil:
		s.collections[principal] = map[*subscription]struct{}{current: {}}
	default:
		s.collections[principal][current] = struct{}{}
	}
	current.counter = counter
	*counter++
	if current.enrollmentCount != s.enrollmentCounts[current.getOwner()].Load() {
		s.queueRecount(principal) // The key may have changed since the signature check.
	}
	return true
}

// queueKeyChecks makes the collections of principal check their signatures. A submission needs no such
// event, since its job always has a next record or verdict. The caller holds mutex.
func (s *Server) queueKeyChecks(principal record.Principal) {
	s.queueRecount(principal)
	for current := range s.collections[principal] {
		if !current.isKeyCheckQueued {
			current.isKeyCheckQueued = true
			current.session.queueEvent(event{subscription: current})
		}
	}
}

// advanceToCheckpoint handles the heights that the seat skipped before checkpoint, and a change of the epoch.
// The caller holds mutex.
func (s *Server) advanceToCheckpoint(checkpoint *record.Checkpoint) {
	hasSkipped := checkpoint.Height > s.publishedHeight+1
	if hasSkipped || checkpoint.Epoch != s.publishedEpoch {
		// The skipped heights may hold enrollments, and an amendment may have replaced an owner.
		for owner := range record.Owner(record.OwnerCount) {
			s.handleKeyChange(owner)
		}
		for principal := range s.collections {
			s.queueKeyChecks(principal)
		}
	}
	if hasSkipped {
		s.skippedHeight.Store(checkpoint.Height - 1)
	}
	if hasSkipped && len(s.subscriptions) > 0 {
		go s.notifyAfterBackfill(s.publishedHeight+1, time.Now().Add(backfillTimeout))
	}
	s.publishedHeight, s.publishedEpoch = checkpoint.Height, checkpoint.Epoch
}

// notifyAfterBackfill tells every subscription of the skipped heights, once the ledger has all from firstHeight on, or at deadline.
func (s *Server) notifyAfterBackfill(firstHeight uint64, deadline time.Time) {
	if time.Now().Before(deadline) && slices.ContainsFunc(s.config.Ledger.ListGaps(), func(gap ledger.Range) bool { return gap.Last >= firstHeight }) {
		time.AfterFunc(backfillPollInterval, func() { s.notifyAfterBackfill(firstHeight, deadline) })
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, first := range s.subscriptions {
		for current := first; current != nil; current = current.next {
			current.session.queueEvent(event{subscription: current, hasSkipped: true})
		}
	}
}

// deferLookup repeats the lookup of a subscription without an ack once loggedHeight is final.
func (s *Server) deferLookup(current *subscription, loggedHeight uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if loggedHeight <= s.publishedHeight {
		current.queueLookup(loggedHeight)
	} else if current.registered {
		s.deferredLookups[current] = loggedHeight
	}
}

// queueDeferredLookups is called with mutex held.
func (s *Server) queueDeferredLookups() {
	for current, loggedHeight := range s.deferredLookups {
		if loggedHeight <= s.publishedHeight {
			delete(s.deferredLookups, current)
			current.queueLookup(loggedHeight)
		}
	}
}

func (s *subscription) queueLookup(loggedHeight uint64) {
	s.session.queueEvent(event{subscription: s, verdict: &intake.Verdict{Code: intake.Logged, Height: loggedHeight}})
}
