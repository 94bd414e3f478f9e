package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func (s *Scheduler) applySubmissions(block *blockState) {
	entries := block.entries
	count := entries.CountSubmissions()
	if count+len(entries.RelayBatches) == 0 {
		return
	}
	if !s.GetBudget(block.Author).Requests {
		deferred := s.openDeferral(block)
		deferred.Submissions, deferred.RelayBatches = entries.Submissions, entries.RelayBatches
		return
	}
	requests := &s.authors[block.Author].budget.Requests
	requests.ChargeUnits(budget.SignatureUnits + count + len(entries.RelayBatches))
	if !block.Payload.VerifySubmissions() {
		s.chargeJunk(block.Author, requests, max(count, 1))
		return
	}
	digests := block.Payload.GetRequestDigests()
	for index := range entries.Submissions {
		submission := &entries.Submissions[index]
		s.reportSkip(block.Author, submission, digests[index], s.applySubmission(block.Author, submission, digests[index], nil))
	}
	digests = digests[len(entries.Submissions):]
	for index := range entries.RelayBatches {
		batch := &entries.RelayBatches[index]
		s.applyRelayBatch(block.Author, batch, digests)
		digests = digests[len(batch.Submissions):]
	}
}

// applyRelayBatch takes digests that start with those of batch.
func (s *Scheduler) applyRelayBatch(carrier record.Owner, batch *payload.RelayBatch, digests []record.Digest) {
	for index := range batch.Submissions {
		submission := &batch.Submissions[index]
		skip := s.applyRelayedSubmission(carrier, batch, submission, digests[index])
		if skip.Reason != SkipGap || !submission.IsAhead || !s.addWaitingRequest(carrier, batch, submission, digests[index]) {
			s.reportSkip(carrier, submission, digests[index], skip)
		}
	}
	for _, hedge := range batch.Hedges {
		if s.findRelay(batch) != nil && s.jobs.addHedge(batch.Relay.Owner, hedge) {
			s.authors[carrier].budget.Requests.ChargeUnits(1)
			s.output.CarriedEntries[carrier][batch.Relay.Owner]++
		} else {
			s.authors[carrier].budget.Requests.ChargeUnits(1 + budget.IgnoredEntryUnits)
		}
	}
}

// findRelay returns nil if batch is stale. A delegation shows that the key is valid, and that the worker has an address.
func (s *Scheduler) findRelay(batch *payload.RelayBatch) *fleet.Worker {
	relay := s.fleet.FindWorker(batch.Relay)
	if relay == nil || relay.Endpoint.TLSKey != batch.Key || relay.Delegations.Find(batch.Key) == nil || batch.ExpiryMs < uint64(s.clock.nowMs) {
		return nil
	}
	return relay
}

func (s *Scheduler) applyRelayedSubmission(carrier record.Owner, batch *payload.RelayBatch, submission *payload.Submission, digest record.Digest) Skip {
	if relay := s.findRelay(batch); relay != nil {
		return s.applySubmission(carrier, submission, digest, relay)
	}
	return Skip{Reason: SkipStaleBatch}
}

// reportSkip does nothing if skip has no Reason.
func (s *Scheduler) reportSkip(author record.Owner, submission *payload.Submission, digest record.Digest, skip Skip) {
	if skip.Reason != 0 {
		skip.Author, skip.JobID, skip.RequestDigest = author, submission.Request.JobID, digest
		s.output.Skips = append(s.output.Skips, skip)
		s.output.stats.Skips[skip.Reason]++
		s.authors[author].budget.ChargeSkip(&submission.Request)
	}
}

// applySubmission logs the request, or returns a Skip with a nonzero Reason. relay is nil unless it has sent the request.
func (s *Scheduler) applySubmission(author record.Owner, submission *payload.Submission, digest record.Digest, relay *fleet.Worker) Skip {
	request := &submission.Request
	deviceOwner := request.JobID.Device.Owner
	device := s.directories[deviceOwner].devices[request.JobID.Device.Name]
	switch {
	case device == nil && relay == nil:
		// Names are never removed, so an entry seat that checked its state cannot have proposed this.
		s.chargeJunk(author, &s.authors[author].budget.Requests, 1)
		return Skip{Reason: SkipUnauthorized}
	case device == nil || device.isReserved || device.Key != submission.DeviceKey || device.Key == record.PublicKey{}:
		return Skip{Reason: SkipUnauthorized}
	case request.JobID.Sequence <= device.Sequence:
		return Skip{Reason: SkipDuplicate, HeadSequence: device.Sequence}
	case request.JobID.Sequence > device.Sequence+1:
		return Skip{Reason: SkipGap, HeadSequence: device.Sequence}
	case request.PreviousDigest != device.Digest:
		return Skip{Reason: SkipWrongPrevious, HeadSequence: device.Sequence}
	}
	if work := MeasureWork(s.manifest, request); work.JobCount == 0 {
		s.failRequest(author, request, digest, record.StatusInvalidRequest)
	} else {
		demand := s.jobs.newDemand(request, s.findKernelDigest(request), work.CostMs, &submission.Proposal)
		plan, retryAfterMs := s.admitJob(request, &demand, &admission.Query{Owner: deviceOwner, Job: work, Device: device.openWork}, &submission.Proposal, relay != nil)
		switch {
		case retryAfterMs != 0:
			return Skip{Reason: SkipRefused, RetryAfterMs: retryAfterMs, HeadSequence: device.Sequence}
		case plan.count == 0:
			s.failRequest(author, request, digest, record.StatusKernelUnavailable)
		default:
			j := &job{Demand: demand, device: device, isRelayed: relay != nil, extraOutputBytes: s.getExtraOutputBytes(request)}
			s.jobs.assignJob(j, &plan, author, submission, digest, relay)
		}
	}
	s.output.stats.Assignments++
	device.advanceChain(request.JobID.Sequence, digest)
	return Skip{}
}

// failRequest logs a request that cannot run, together with its outcome.
func (s *Scheduler) failRequest(author record.Owner, request *record.Request, digest record.Digest, status record.Status) {
	s.authors[author].budget.ChargeSkip(request)
	s.output.emitRecord(&record.Assignment{Request: *request, EntrySeat: author})
	s.output.emitOutcome(&record.Outcome{JobID: request.JobID, RequestDigest: digest, Status: status})
}

// MeasureWork returns what request adds to the open work, which is nothing if it cannot run.
func MeasureWork(m *manifest.Manifest, request *record.Request) admission.Work {
	costMs, err := m.ComputeCostMs(request)
	// Workers cannot seal outputs, so the log must not vouch for those.
	if err != nil || request.IsSealed() {
		return admission.Work{}
	}
	return admission.NewWork(int64(costMs), int64(request.InputBytes))
}
