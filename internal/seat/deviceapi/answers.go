package deviceapi

import (
	"errors"
	"math"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

// errLookupLimit reports an owner that has used up its time for ledger lookups.
var errLookupLimit = errors.New("this owner's reads are above the rate limit")

var answerNotFinal = convertVerdict(intake.Verdict{Code: intake.Refused, RetryAfter: limitRetryAfter, Reason: "this seat cannot tell yet, because its newest records await the signatures of a quorum"})

// answerBuilder turns the events of one session into answers. It holds no lock.
type answerBuilder struct {
	server  *Server
	answers []deviceprotocol.Answer
	// lookupCount counts the calls of findJob.
	lookupCount int
}

func (b *answerBuilder) findJob(id record.JobID) (*ledger.Job, error) {
	b.lookupCount++
	return b.server.findJob(id)
}

func (b *answerBuilder) addAnswer(to *subscription, answer deviceprotocol.Answer) {
	if !to.ended {
		answer.Tag = to.query.Tag
		b.answers = append(b.answers, answer)
		to.ended = answer.Kind.IsFinal()
	}
}

func (b *answerBuilder) addEvent(current *event) {
	to := current.subscription
	switch {
	case to.ended:
	case current.first:
		b.addFirstVerdict(to, current.verdict)
	case current.relay != nil:
		if to.authorized && !to.acked {
			b.addAnswer(to, deviceprotocol.Answer{Kind: deviceprotocol.AnswerRelay, Relay: current.relay})
		}
	case !to.authorized && current.verdict != nil:
		to.earlyVerdict = current.verdict
	case !to.authorized:
		to.missedRecord = true
	case !b.recheckSignature(to):
	case current.verdict == nil:
		b.addRecord(to, current.entry, current.recordIndex)
	case !to.acked:
		b.addVerdict(to, current.verdict)
	}
}

// recheckSignature ends a subscription whose key was replaced or revoked, and otherwise returns true.
func (b *answerBuilder) recheckSignature(to *subscription) bool {
	if count := b.server.enrollmentCounts[to.query.JobID.Device.Owner].Load(); count != to.enrollmentCount {
		to.enrollmentCount = count
		if failure := b.server.verifyQueries(&to.query)[0]; failure != nil {
			b.addAnswer(to, convertVerdict(*failure))
		}
	}
	return !to.ended
}

func (b *answerBuilder) addFirstVerdict(to *subscription, verdict *intake.Verdict) {
	to.authorized = verdict.Code != intake.Refused && verdict.Code != intake.Unauthorized
	if to.authorized && !b.recheckSignature(to) {
		return
	}
	if verdict.Code == intake.Pending && to.missedRecord {
		b.addStoredJob(to, 0)
		return
	}
	b.addVerdict(to, verdict)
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
		b.addAnswer(to, b.proveHead(record.JobID{Device: to.query.JobID.Device, Sequence: verdict.Sequence}, verdict.Height))
	default:
		answer := convertVerdict(*verdict)
		if verdict.AreLinksFull && to.query.Kind == deviceprotocol.QuerySubmitFromHome {
			answer.Kind = deviceprotocol.AnswerLinksFull
		}
		b.addAnswer(to, answer)
	}
}

// proveHead answers a request that does not continue head, which was applied at or below appliedHeight.
func (b *answerBuilder) proveHead(head record.JobID, appliedHeight uint64) deviceprotocol.Answer {
	lastHeight := b.server.config.Ledger.GetLastHeight()
	switch job, err := b.findJob(head); {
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
	job, err := b.findJob(to.query.JobID)
	if err != nil {
		if publishedLater := errors.Is(err, ledger.ErrNotFound) && (loggedHeight == 0 || lastHeight < loggedHeight); !publishedLater {
			b.addAnswer(to, b.server.explainLookupError(err))
		}
		return
	}
	b.addAck(to, job.Ack)
	for index := range job.Extensions {
		b.addAnswer(to, deviceprotocol.Answer{Kind: deviceprotocol.AnswerExtension, Extension: &job.Extensions[index]})
	}
	if job.Certificate != nil {
		b.addAnswer(to, deviceprotocol.Answer{Kind: deviceprotocol.AnswerOutcome, Certificate: job.Certificate})
	} else if job.Incomplete {
		b.addAnswer(to, deviceprotocol.Answer{Kind: deviceprotocol.AnswerUnknown})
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
	if extension, ok := entry.Records[index].(*record.Extension); ok {
		proven := &record.Proven[*record.Extension]{Record: extension, Inclusion: entry.ProveRecord(id, index)}
		b.addAnswer(to, deviceprotocol.Answer{Kind: deviceprotocol.AnswerExtension, Extension: proven})
		return
	}
	certificate, err := b.server.config.Ledger.ProveOutcome(entry, index)
	if err != nil {
		b.addAnswer(to, b.server.explainLookupError(err))
		return
	}
	b.addAnswer(to, deviceprotocol.Answer{Kind: deviceprotocol.AnswerOutcome, Certificate: certificate})
}

// findJob looks up a job within its owner's rate limit. A job that it returns has an ack.
func (s *Server) findJob(id record.JobID) (job *ledger.Job, err error) {
	if !s.limits.runLookup(id.Device.Owner, func() { job, err = s.config.Ledger.FindJob(id) }) {
		return nil, errLookupLimit
	}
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
