package deviceapi

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxWait bounds a long poll.
	maxWait = 30 * time.Second
	// unaryAckTimeout is a backstop: intake refuses a request sooner if the log does not take it.
	unaryAckTimeout = 5 * time.Second
)

// waitForAnswers runs query as a session. It returns the answers so far at the final one, after
// ackTimeout without any, or outcomeTimeout after the first.
func (s *Server) waitForAnswers(ctx context.Context, query deviceprotocol.Query, ackTimeout, outcomeTimeout time.Duration) []deviceprotocol.Answer {
	batches := make(chan []deviceprotocol.Answer)
	var current *session
	current = s.newSession(ctx, func(answers []deviceprotocol.Answer) error {
		select {
		case batches <- answers:
			return nil
		case <-current.ctx.Done():
			return current.ctx.Err()
		}
	})
	defer current.close()
	current.queueQueries(query)
	timer := time.NewTimer(ackTimeout)
	defer timer.Stop()
	var answers []deviceprotocol.Answer
	for len(answers) == 0 || !answers[len(answers)-1].Kind.IsFinal() {
		select {
		case batch := <-batches:
			if len(answers) == 0 {
				timer.Reset(outcomeTimeout)
			}
			answers = append(answers, batch...)
		case <-timer.C:
			return answers
		case <-ctx.Done():
			return answers
		}
	}
	return answers
}

func convertWait(waitMs uint32) time.Duration {
	return min(time.Duration(waitMs)*time.Millisecond, maxWait)
}

// Submit waits for the ack of one request.
func (s service) Submit(ctx context.Context, message *devicev1.SubmitRequest) (*devicev1.SubmitResponse, error) {
	query := deviceprotocol.Query{Kind: deviceprotocol.QuerySubmit, Request: new(record.Request)}
	if err := codec.Decode(message.GetRequest(), query.Request); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("request is not the body of a Request: %w", err))
	}
	if len(message.GetSignature()) != len(query.Signature) {
		return nil, newError(connect.CodeInvalidArgument, "signature has %d bytes, expected %d", len(message.GetSignature()), len(query.Signature))
	}
	query.Signature = record.Signature(message.GetSignature())
	answers := s.waitForAnswers(ctx, query, unaryAckTimeout, convertWait(message.GetWaitMs()))
	if len(answers) == 0 {
		return nil, newRefusal(staleRetryAfter, "the log did not confirm the request in time")
	}
	switch first := answers[0]; first.Kind {
	case deviceprotocol.AnswerAck, deviceprotocol.AnswerConflict:
		return &devicev1.SubmitResponse{Conflict: first.Kind == deviceprotocol.AnswerConflict, Job: s.describeSubmittedJob(ctx, &query, answers)}, nil
	case deviceprotocol.AnswerGap:
		if first.Sequence == 1 && query.Request.JobID.Sequence == 1 {
			return nil, newChainError(1, "the previous digest of sequence 1 must be zero")
		}
	}
	return nil, convertHintToError(answers[0])
}

// describeSubmittedJob describes the job that holds the ID of query. It omits the status if the seat cannot
// tell whether that job has ended.
func (s *Server) describeSubmittedJob(ctx context.Context, query *deviceprotocol.Query, answers []deviceprotocol.Answer) *devicev1.Job {
	job := assembleJob(answers)
	job.Incomplete = job.Certificate == nil && (answers[len(answers)-1].Kind.IsFinal() || !s.config.Backend.GetStatus().GetReady())
	if id := query.Request.JobID; answers[0].Kind == deviceprotocol.AnswerConflict {
		if current, err := s.findCurrentJob(ctx, id, s.limits.lookups[id.Device.Owner].selectResubmissionBudget(query.Signature, false)); err == nil {
			job = current
		}
	}
	described := s.describeJob(job)
	if job.Incomplete {
		described.Status = ""
	}
	return described
}

// assembleJob collects the proofs among answers, the first of which has an ack.
func assembleJob(answers []deviceprotocol.Answer) *ledger.Job {
	job := &ledger.Job{Ack: answers[0].Ack}
	for _, answer := range answers[1:] {
		switch answer.Kind {
		case deviceprotocol.AnswerExtension:
			job.Extensions = append(job.Extensions, *answer.Extension)
		case deviceprotocol.AnswerOutcome:
			job.Certificate = new(*answer.Certificate)
			job.Certificate.Request = job.Ack.Record.Request
		}
	}
	return job
}

// serveCertificate answers with the certificate file of a job.
func (s *Server) serveCertificate(writer http.ResponseWriter, request *http.Request) {
	file, err := s.buildCertificateFile(request)
	if err != nil {
		_ = connect.NewErrorWriter().Write(writer, request, err) // The client is gone if this fails.
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	getCall(request.Context()).writeFile(file)
}

func (s *Server) buildCertificateFile(request *http.Request) ([]byte, error) {
	var waitMs uint64
	if text := request.URL.Query().Get("wait_ms"); text != "" {
		var err error
		if waitMs, err = strconv.ParseUint(text, 10, 32); err != nil {
			return nil, newError(connect.CodeInvalidArgument, "wait_ms is %.40q, expected a number of milliseconds", text)
		}
	}
	job, err := s.readJob(request.Context(), request.PathValue("job"), convertWait(uint32(waitMs)))
	if err != nil {
		return nil, err
	}
	if job.Certificate == nil {
		return nil, newRefusal(time.Second, "the job has no outcome yet")
	}
	return s.encodeCertificate(request.Context(), job.Certificate)
}

// encodeCertificate waits until limits.encodedProofs admits the epoch proofs of outcome, and returns its file.
func (s *Server) encodeCertificate(ctx context.Context, outcome *record.Certificate) ([]byte, error) {
	proofCount := int64(outcome.GetEpoch())
	if outcome.Outcome.Record.HasWorkerVotes() {
		proofCount = int64(outcome.Outcome.Record.Committee.Epoch)
	}
	if err := s.limits.encodedProofs.Acquire(ctx, proofCount); err != nil {
		return nil, newRefusal(time.Second, "the seat is encoding other certificates")
	}
	defer s.limits.encodedProofs.Release(proofCount)
	return certificate.Marshal(s.config.Manifest, outcome)
}

// GetStatus returns the seat's view of the consortium.
func (s service) GetStatus(context.Context, *devicev1.GetStatusRequest) (*devicev1.GetStatusResponse, error) {
	return &devicev1.GetStatusResponse{Status: s.config.Backend.GetStatus()}, nil
}
