package deviceapi

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

// Clients rely on a seat never denying a record of a checkpoint that it signed (docs/guarantees.md).
// A ready seat has applied every such record, but its ledger has only the final ones. So a denial reads
// the phase, then the state, and the ledger only once that has reached the state's height.

const (
	// finalityTimeout is how long a read waits for the applied records to become final.
	finalityTimeout      = time.Second
	finalityPollInterval = 2 * time.Millisecond

	reasonNotReady = "this seat cannot tell, because it may be behind the log; ask another seat"
)

// waitForFinality returns nil once the ledger has reached every height that this seat signed or applied
// before the call. Otherwise it returns a refusal.
func (s *Server) waitForFinality(ctx context.Context) error {
	status := s.config.Backend.GetStatus()
	if !status.GetReady() {
		return newRefusal(staleRetryAfter, reasonNotReady)
	}
	for deadline := time.Now().Add(finalityTimeout); s.config.Ledger.GetLastHeight() < status.GetAppliedHeight(); {
		if time.Now().After(deadline) || !precisetimer.SleepUnlessCanceled(ctx, finalityPollInterval) {
			return convertHintToError(answerNotFinal)
		}
	}
	return nil
}

// GetJob returns what the log holds about one job.
func (s service) GetJob(ctx context.Context, message *devicev1.GetJobRequest) (*devicev1.GetJobResponse, error) {
	job, err := s.readJob(ctx, message.GetJobId(), convertWait(message.GetWaitMs()))
	if err != nil {
		return nil, err
	}
	return &devicev1.GetJobResponse{Job: s.describeJob(job), MayHaveOutcome: job.Incomplete}, nil
}

// readJob authorizes the call, and returns the job once it has an outcome or wait has passed.
func (s *Server) readJob(ctx context.Context, jobID string, wait time.Duration) (*ledger.Job, error) {
	query, err := s.authorizeScopedDownload(getCall(ctx))
	if err != nil {
		return nil, err
	}
	if err := s.selectJob(&query, jobID); err != nil {
		return nil, err
	}
	if wait > 0 {
		waitContext, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		answers := s.waitForAnswers(waitContext, query, wait, wait)
		switch last := len(answers) - 1; {
		case query.Grant != nil && (last < 0 || answers[0].Ack == nil || !query.Grant.CoversRequest(&answers[0].Ack.Record.Request)):
			<-waitContext.Done() // An earlier response would show that the job exists.
		case query.Grant.IsExpired(time.Now()):
		case last >= 0 && answers[last].Kind == deviceprotocol.AnswerOutcome:
			return assembleJob(answers), nil
		case last >= 0 && answers[last].Kind.IsFinal():
			return nil, convertHintToError(answers[last])
		}
		if _, err := s.authorizeScopedCall(getCall(ctx).request); err != nil {
			return nil, err // The key changed or the grant expired during the wait.
		}
	}
	if err := s.checkScope(ctx, &query); err != nil {
		return nil, err
	}
	return s.findCurrentJob(ctx, query.JobID, budgetReads)
}

// selectJob sets query.JobID to jobID, which must be a job of the signer's owner.
func (s *Server) selectJob(query *deviceprotocol.Query, jobID string) (err error) {
	if query.JobID, err = s.config.Manifest.ParseJobIDInAnyEpoch(jobID); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if !s.MayRead(query.Principal, query.JobID.Device) {
		return newError(connect.CodePermissionDenied, "%s", verdictOtherOwner.Reason)
	}
	return nil
}

// findCurrentJob returns a job or the error of a unary call. A job without a certificate is Incomplete
// unless this seat has signed no outcome for it.
func (s *Server) findCurrentJob(ctx context.Context, id record.JobID, budget lookupBudget) (*ledger.Job, error) {
	job, err := s.findJob(id, budget)
	if err == nil && job.Certificate != nil {
		return job, nil
	}
	wasReady := s.config.Backend.GetStatus().GetReady()
	headSequence, _ := s.config.Backend.GetDeviceHead(id.Device)
	if err != nil && id.Sequence > headSequence {
		if !wasReady {
			return nil, newRefusal(staleRetryAfter, reasonNotReady)
		}
		return nil, newError(connect.CodeNotFound, "job %s is not in this seat's log; the device's next sequence is %d", s.config.Manifest.GetLatest().FormatJobID(id), headSequence+1)
	}
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		return nil, convertHintToError(s.explainLookupError(err))
	}
	refusal := s.waitForFinality(ctx)
	switch job, err = s.findJob(id, budget); {
	case err != nil && refusal != nil:
		return nil, refusal
	case err != nil:
		return nil, convertHintToError(s.explainLookupError(err))
	case job.Incomplete:
		return nil, convertHintToError(s.explainLookupError(ledger.ErrMissing))
	}
	job.Incomplete = job.Certificate == nil && refusal != nil
	return job, nil
}

// GetDeviceHead returns a device's newest request, with its proof if this seat has one.
func (s service) GetDeviceHead(ctx context.Context, message *devicev1.GetDeviceHeadRequest) (*devicev1.GetDeviceHeadResponse, error) {
	query, err := s.authorizeCall(getCall(ctx).request)
	if err != nil {
		return nil, err
	}
	id, err := s.config.Manifest.ParseJobIDInAnyEpoch(message.GetDevice() + "/1")
	if err != nil {
		return nil, newError(connect.CodeInvalidArgument, "device %.200q must have the form owner/device, with an owner of the manifest", message.GetDevice())
	}
	if !s.MayRead(query.Principal, id.Device) {
		return nil, newError(connect.CodePermissionDenied, "%s", verdictOtherOwner.Reason)
	}
	// A stalled seat has applied all that it signed, and a device may queue jobs on its head during an outage.
	if status := s.config.Backend.GetStatus(); !status.GetReady() && status.GetPhase() != "stalled" {
		return nil, newRefusal(staleRetryAfter, reasonNotReady)
	}
	sequence, digest := s.config.Backend.GetDeviceHead(id.Device)
	response := &devicev1.GetDeviceHeadResponse{Sequence: sequence, RequestDigest: digest.String()}
	if id.Sequence = sequence; sequence > 0 {
		if job, err := s.findCurrentJob(ctx, id, budgetReads); err == nil {
			response.Job = s.describeJob(job)
		}
	}
	response.MinPrunedAgeMs, response.LogClockMs = s.getMinPrunedAgeMs(), s.config.Backend.GetStatus().GetClockMs()
	return response, nil
}

// getMinPrunedAgeMs returns the age of the first entry after the pruned ones, at least 1, or 0 if none is pruned.
// A step of the wall clocks can overstate that age, and the log clock omits outages, so it takes the lower of the two.
func (s *Server) getMinPrunedAgeMs() uint64 {
	pruned := s.config.Ledger.ListPruned()
	if len(pruned) == 0 {
		return 0
	}
	height, first := pruned[len(pruned)-1].Last+1, s.firstUnpruned.Load()
	if first == nil || first.Height != height {
		checkpoints := s.config.Ledger.ReadCheckpoints(height, 1)
		if len(checkpoints) == 0 {
			return 1
		}
		first = &checkpoints[0].Checkpoint
		s.firstUnpruned.Store(first)
	}
	wallAgeMs := time.Now().UnixMilli() - int64(first.WallTimeMs)
	logAgeMs := int64(s.config.Backend.GetStatus().GetClockMs()) - int64(first.ClockMs)
	return uint64(max(min(wallAgeMs, logAgeMs), 1))
}
