package scheduler

import (
	"slices"
	"sort"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// This file restores the order of a device that sends through several relays. A request that has overtaken its predecessor
// waits until that is logged, or until its own batch expires.

const (
	// maxWaitingRequests bounds those of one device owner. Each costs a lookup in every commit.
	maxWaitingRequests = 1024
	// maxWaitingMs bounds the remaining lifetime of a waiting request's batch. An honest relay gives it 2 s.
	maxWaitingMs = 5000
)

type waitingRequest struct {
	carrier record.Owner
	digest  record.Digest
	// batch has only the request's submission.
	batch payload.RelayBatch
}

func (w *waitingRequest) getJobID() record.JobID { return w.batch.Submissions[0].Request.JobID }

func (w *waitingRequest) code(c *codec.Codec, version uint8) {
	w.carrier.Code(c)
	w.digest.Code(c)
	if codeBatch(&w.batch, c, version); len(w.batch.Submissions) != 1 {
		c.Failf("a waiting request has %d submissions, expected 1", len(w.batch.Submissions))
	}
}

// addWaitingRequest reports false if the owner's list is full or batch expires too late. It keeps the list sorted by sequence.
// A carrier has one entry for each request, with the latest expiry, so that it cannot fill the list with copies of a signed batch.
func (s *Scheduler) addWaitingRequest(carrier record.Owner, batch *payload.RelayBatch, submission *payload.Submission, digest record.Digest) bool {
	waiting := s.directories[batch.Relay.Owner].waiting
	if batch.ExpiryMs > uint64(s.clock.nowMs)+maxWaitingMs {
		return false
	}
	added := waitingRequest{carrier, digest, payload.RelayBatch{Relay: batch.Relay, Key: batch.Key, ExpiryMs: batch.ExpiryMs, Submissions: []payload.Submission{*submission}}}
	sequence := submission.Request.JobID.Sequence
	index := sort.Search(len(waiting), func(index int) bool { return waiting[index].getJobID().Sequence >= sequence })
	for ; index < len(waiting) && waiting[index].getJobID().Sequence == sequence; index++ {
		if earlier := &waiting[index]; earlier.carrier == carrier && earlier.digest == digest {
			if batch.ExpiryMs > earlier.batch.ExpiryMs {
				*earlier = added
			}
			s.authors[carrier].budget.Requests.ChargeUnits(budget.IgnoredEntryUnits)
			return true
		}
	}
	if len(waiting) >= maxWaitingRequests {
		return false
	}
	s.directories[batch.Relay.Owner].waiting = slices.Insert(waiting, index, added)
	return true
}

// applyWaitingRequests follows the submissions of a commit. One pass suffices, since each request precedes its successor.
func (s *Scheduler) applyWaitingRequests() {
	for owner := range s.directories {
		waiting := s.directories[owner].waiting
		kept := waiting[:0]
		for _, request := range waiting {
			submission := &request.batch.Submissions[0]
			if skip := s.applyRelayedSubmission(request.carrier, &request.batch, submission, request.digest); skip.Reason == SkipGap {
				kept = append(kept, request)
			} else {
				s.reportSkip(request.carrier, submission, request.digest, skip)
			}
		}
		clear(waiting[len(kept):])
		s.directories[owner].waiting = kept
	}
}

func (s *Scheduler) codeWaitingRequests(c *codec.Codec, version uint8) {
	for owner := range s.directories {
		codec.List(c, "waiting requests", &s.directories[owner].waiting, maxWaitingRequests, func(w *waitingRequest, c *codec.Codec) { w.code(c, version) })
	}
}
