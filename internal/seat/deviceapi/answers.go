package deviceapi

import (
	"errors"
	"math"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

var answerNotFinal = convertVerdict(intake.Verdict{Code: intake.Refused, RetryAfter: limitRetryAfter, Reason: "this seat cannot tell yet, because its newest records await the signatures of a quorum"})

// answerBuilder turns the events of one session into answers. It holds no lock.
type answerBuilder struct {
	server  *Server
	answers []deviceprotocol.Answer
	// lookupCount counts the calls of findJob.
	lookupCount                     int
	refusalCount, unauthorizedCount uint64
	// lastCheck and lastFailure cache recheckSignature, since a principal's collections repeat one signature.
	lastCheck   signatureCheck
	lastFailure *intake.Verdict
}

// signatureCheck is a credential at one value of its owner's enrollment count.
type signatureCheck struct {
	credential
	enrollmentCount uint64
}

// findJob charges the lookup according to who can have sent the query of to.
func (b *answerBuilder) findJob(to *subscription, id record.JobID) (*ledger.Job, error) {
	b.lookupCount++
	switch {
	case to.isAdmitted:
		return b.server.findAckedJob(id) // Admission has bounded these.
	case to.session.isFollower:
		return b.server.findJob(id, budgetOwnConnections)
	case to.query.Kind.IsSubmit():
		lookups, lease := b.server.limits.lookups[id.Device.Owner], to.session.lease
		job, err := b.server.findJob(id, lookups.selectResubmissionBudget(to.query.Signature, to.isJobOpen))
		switch {
		case !errors.Is(err, errLookupLimit):
		case lease.IsInAccount(transport.Account(id.Device.Owner)):
			return b.server.findJob(id, budgetOwnConnections)
		case lookups.countSourceUse(lease.GetSource()):
			return b.server.findJob(id, budgetNewSources)
		}
		return job, err
	default:
		return b.server.findJob(id, budgetReads)
	}
}

func (b *answerBuilder) addAnswer(to *subscription, answer deviceprotocol.Answer) {
	if !to.ended {
		answer.Tag = to.query.Tag
		b.answers = append(b.answers, answer)
		to.ended = answer.Kind.IsFinal()
		switch answer.Kind {
		case deviceprotocol.AnswerRefused:
			b.refusalCount++
		case deviceprotocol.AnswerUnauthorized:
			b.unauthorizedCount++
		case deviceprotocol.AnswerOutcome:
			if !to.session.isFollower { // A relay records its own delivery.
				b.server.config.Recorder.Record(answer.Certificate.Outcome.Record.RequestDigest, jobtrace.Delivered)
			}
		}
	}
}

func (b *answerBuilder) addEvent(current *event) {
	to := current.subscription
	switch {
	case to.ended:
	case current.first:
		b.addFirstVerdict(to, current.verdict)
	case !to.authorized && current.verdict != nil:
		to.earlyVerdict = current.verdict
	case !to.authorized:
		to.earlyEvents = append(to.earlyEvents, *current)
	case !b.recheckSignature(to):
	case current.hasSkipped:
		b.addSkippedRecords(to)
	case current.entry != nil:
		b.addRecord(to, current.entry, current.recordIndex)
	case current.verdict != nil && !to.acked:
		b.addVerdict(to, current.verdict)
	}
}

// recheckSignature ends a subscription whose key was replaced or revoked, and otherwise returns true.
func (b *answerBuilder) recheckSignature(to *subscription) bool {
	if to.session.isFollower {
		return b.recheckDeviceKey(to)
	}
	if count := b.server.enrollmentCounts[to.query.JobID.Device.Owner].Load(); count != to.enrollmentCount {
		to.enrollmentCount = count
		if check := (signatureCheck{getCredential(&to.query), count}); check != b.lastCheck {
			b.lastCheck, b.lastFailure = check, b.server.verifyQueries(&to.query)[0]
		}
		if b.lastFailure != nil {
			b.addAnswer(to, convertVerdict(*b.lastFailure))
		} else if b.server.isUnusedDepartedID(&to.query) {
			b.addAnswer(to, convertVerdict(verdictNotEnrolled))
		}
	}
	return !to.ended
}

func (b *answerBuilder) addFirstVerdict(to *subscription, verdict *intake.Verdict) {
	to.authorized = verdict.Code != intake.Refused && verdict.Code != intake.Unauthorized
	if to.authorized && !to.needsKeyCheck && !b.recheckSignature(to) {
		return
	}
	to.isAdmitted, to.isJobOpen = verdict.IsNew, verdict.IsOpen || verdict.Code == intake.Pending
	b.addVerdict(to, verdict)
	for index := range to.earlyEvents {
		b.addEvent(&to.earlyEvents[index])
	}
	to.earlyEvents = nil
	if to.earlyVerdict != nil && !to.acked {
		b.addVerdict(to, to.earlyVerdict)
	}
}

func (b *answerBuilder) addVerdict(to *subscription, verdict *intake.Verdict) {
	switch verdict.Code {
	case intake.Pending:
	case intake.Logged:
		b.addStoredJob(to, verdict.Height)
	case intake.WrongPrevious:
		b.addAnswer(to, b.proveHead(to, record.JobID{Device: to.query.JobID.Device, Sequence: verdict.Sequence}, verdict.Height))
	default:
		b.addAnswer(to, convertVerdict(*verdict))
	}
}

// proveHead answers a request that does not continue head, which was applied at or below appliedHeight.
func (b *answerBuilder) proveHead(to *subscription, head record.JobID, appliedHeight uint64) deviceprotocol.Answer {
	lastHeight := b.server.config.Ledger.GetLastHeight()
	switch job, err := b.findJob(to, head); {
	case err == nil:
		return deviceprotocol.Answer{Kind: deviceprotocol.AnswerWrongPrevious, Ack: job.Ack}
	case lastHeight < appliedHeight:
		return answerNotFinal
	default:
		return b.server.explainLookupError(err)
	}
}

// addStoredJob answers from the ledger. loggedHeight is a height at or below which the job's
// sequence is used, or 0 if it may be unused.
func (b *answerBuilder) addStoredJob(to *subscription, loggedHeight uint64) {
	lastHeight := b.server.config.Ledger.GetLastHeight()
	job, err := b.findJob(to, to.query.JobID)
	if errors.Is(err, ledger.ErrNotFound) && (loggedHeight == 0 || lastHeight < loggedHeight) {
		// A used sequence awaits finality, or else it is pruned or in a gap.
		if !to.acked && b.server.isSequenceUsed(to.query.JobID) {
			b.server.deferLookup(to, max(b.server.config.Backend.GetStatus().GetAppliedHeight(), 1))
		}
		return
	} else if errors.Is(err, errLookupLimit) && to.session.isFollower && to.acked && to.isJobOpen {
		return // The relay misses only earlier extensions. A refusal would send the job's device to the seats.
	} else if err != nil {
		b.addAnswer(to, b.server.explainLookupError(err))
		return
	}
	b.addAck(to, job.Ack)
	for index := range job.Extensions {
		b.addExtension(to, &job.Extensions[index])
	}
	if job.Certificate != nil {
		b.addAnswer(to, deviceprotocol.Answer{Kind: deviceprotocol.AnswerOutcome, Certificate: job.Certificate})
	} else if job.Incomplete {
		b.addAnswer(to, deviceprotocol.Answer{Kind: deviceprotocol.AnswerUnknown})
	}
}

// addSkippedRecords answers from the ledger, if the seat has skipped heights since the subscription last looked.
func (b *answerBuilder) addSkippedRecords(to *subscription) {
	skippedHeight := b.server.skippedHeight.Load()
	if skippedHeight == to.skippedHeight {
		return
	}
	if to.skippedHeight, to.isJobOpen = skippedHeight, false; to.acked {
		b.addStoredJob(to, max(to.query.AckHeight, skippedHeight))
	} else if b.server.isSequenceUsed(to.query.JobID) {
		b.addStoredJob(to, 0)
	}
}

// addExtension omits an extension that both a lookup and Publish have delivered.
func (b *answerBuilder) addExtension(to *subscription, extension *record.Proven[*record.Extension]) {
	if height := extension.Checkpoint.Checkpoint.Height; height > to.extensionHeight || height == to.extensionHeight && extension.Index > to.extensionIndex {
		to.extensionHeight, to.extensionIndex = height, extension.Index
		b.addAnswer(to, deviceprotocol.Answer{Kind: deviceprotocol.AnswerExtension, Extension: extension})
	}
}

func (b *answerBuilder) addAck(to *subscription, ack *record.Ack) {
	if to.acked {
		return
	}
	to.acked = true
	kind := deviceprotocol.AnswerAck
	if to.query.Request == nil {
		kind = deviceprotocol.AnswerFullAck
	} else if *to.query.Request != ack.Record.Request {
		kind = deviceprotocol.AnswerConflict
	}
	b.addAnswer(to, deviceprotocol.Answer{Kind: kind, Ack: ack})
}

func (b *answerBuilder) addRecord(to *subscription, entry *record.LedgerEntry, index int) {
	id := b.server.config.Manifest.ID()
	if assignment, ok := entry.Records[index].(*record.Assignment); ok {
		b.addAck(to, &record.Ack{Record: assignment, Inclusion: entry.ProveRecord(id, index)})
		return
	}
	if !to.acked {
		// The assignment is at a height that this seat skipped.
		b.addStoredJob(to, entry.Checkpoint.Height)
		return
	}
	b.addSkippedRecords(to)
	if extension, ok := entry.Records[index].(*record.Extension); ok {
		b.addExtension(to, &record.Proven[*record.Extension]{Record: extension, Inclusion: entry.ProveRecord(id, index)})
		return
	}
	certificate, err := b.server.config.Ledger.ProveOutcome(entry, index)
	if err != nil {
		b.addAnswer(to, b.server.explainLookupError(err))
		return
	}
	b.addAnswer(to, deviceprotocol.Answer{Kind: deviceprotocol.AnswerOutcome, Certificate: certificate})
}

func (s *Server) isSequenceUsed(id record.JobID) bool {
	headSequence, _ := s.config.Backend.GetDeviceHead(id.Device)
	return id.Sequence != 0 && id.Sequence <= headSequence
}

// findJob is findAckedJob within a budget of the job's owner.
func (s *Server) findJob(id record.JobID, budget lookupBudget) (job *ledger.Job, err error) {
	err = s.limits.lookups[id.Device.Owner].runLookup(budget, func() error {
		job, err = s.findAckedJob(id)
		return err
	})
	return job, err
}

// findAckedJob returns a stored job, which has an ack.
func (s *Server) findAckedJob(id record.JobID) (*ledger.Job, error) {
	job, err := s.config.Ledger.FindJob(id)
	if err == nil && job.Ack == nil {
		return nil, ledger.ErrMissing
	}
	return job, err
}

// explainLookupError returns the hint for a failed lookup of a record that the log has. The ledger must
// have reached that record's height before the lookup, or a record that awaits finality would seem pruned.
func (s *Server) explainLookupError(err error) deviceprotocol.Answer {
	switch {
	case errors.Is(err, errLookupLimit), errors.Is(err, ledger.ErrIndexing):
		return convertVerdict(intake.Verdict{Code: intake.Refused, RetryAfter: limitRetryAfter, Reason: err.Error()})
	case !errors.Is(err, ledger.ErrNotFound):
		s.config.Logger.Warn("ledger lookup for a device failed", "error", err)
	case !errors.Is(err, ledger.ErrMissing) && len(s.config.Ledger.ListPruned()) > 0:
		return deviceprotocol.Answer{Kind: deviceprotocol.AnswerArchived}
	}
	return deviceprotocol.Answer{Kind: deviceprotocol.AnswerUnknown}
}

// convertVerdict returns the hint for a verdict whose code is Refused, Gap or Unauthorized.
func convertVerdict(verdict intake.Verdict) deviceprotocol.Answer {
	reason := strings.ToValidUTF8(verdict.Reason[:min(len(verdict.Reason), deviceprotocol.MaxReasonBytes)], "")
	switch verdict.Code {
	case intake.Gap:
		return deviceprotocol.Answer{Kind: deviceprotocol.AnswerGap, Sequence: verdict.Sequence}
	case intake.Unauthorized:
		return deviceprotocol.Answer{Kind: deviceprotocol.AnswerUnauthorized, Reason: reason}
	default:
		retryAfterMs := uint32(min(max(verdict.RetryAfter.Milliseconds(), 1), math.MaxUint32))
		return deviceprotocol.Answer{Kind: deviceprotocol.AnswerRefused, RetryAfterMs: retryAfterMs, Reason: reason}
	}
}
