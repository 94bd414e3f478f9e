package deviceapi

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// describeJob returns the proofs of job, with their readable summary.
func (s *Server) describeJob(job *ledger.Job) *devicev1.Job {
	m, assignment := s.config.Manifest.FindEpoch(job.Ack.Checkpoint.Checkpoint.Epoch), job.Ack.Record
	described := &devicev1.Job{
		JobId:         m.FormatJobID(assignment.Request.JobID),
		Status:        "open",
		RequestDigest: m.ID().Hash(&assignment.Request).String(),
		Kernel:        assignment.Request.Kernel,
		Reference:     assignment.Request.Reference,
		Replicas:      describeWorkers(m, assignment.Replicas...),
	}
	if assignment.Relay != nil {
		described.Relay = describeWorkers(m, *assignment.Relay)[0]
	}
	proof := deviceprotocol.AnswerBatch{{Kind: deviceprotocol.AnswerFullAck, Ack: job.Ack}}
	for index := range min(len(job.Extensions), deviceprotocol.MaxBatchAnswers-2) {
		extension := &job.Extensions[index]
		described.Replicas = append(described.Replicas, describeWorkers(m, extension.Record.Replicas...)...)
		proof = append(proof, deviceprotocol.Answer{Kind: deviceprotocol.AnswerExtension, Extension: extension})
	}
	if job.Certificate != nil {
		outcome := job.Certificate.Outcome.Record
		described.Status, described.Output = outcome.Status.String(), strings.ToValidUTF8(string(outcome.Output), "\uFFFD")
		proof = append(proof, deviceprotocol.Answer{Kind: deviceprotocol.AnswerOutcome, Certificate: job.Certificate})
	}
	described.Proof = codec.Append(nil, &proof)
	return described
}

func describeWorkers(m *manifest.Manifest, endpoints ...record.Endpoint) []*devicev1.Worker {
	workers := make([]*devicev1.Worker, len(endpoints))
	for index, endpoint := range endpoints {
		owner := m.Owners[endpoint.Worker.Owner].Name
		workers[index] = &devicev1.Worker{Owner: owner, Index: uint32(endpoint.Worker.Index), Address: endpoint.Address, TlsKey: endpoint.TLSKey.String()}
	}
	return workers
}

func newError(code connect.Code, format string, arguments ...any) *connect.Error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

// newRefusal returns the error `unavailable`, with retryAfter in whole seconds and in milliseconds.
func newRefusal(retryAfter time.Duration, reason string) error {
	err := newError(connect.CodeUnavailable, "%s", reason)
	err.Meta().Set("Retry-After", strconv.FormatInt(int64((retryAfter+time.Second-1)/time.Second), 10))
	err.Meta().Set(deviceprotocol.RetryAfterMsHeader, strconv.FormatInt(retryAfter.Milliseconds(), 10))
	return err
}

// convertHintToError returns the unary form of an answer that does not acknowledge the query.
func convertHintToError(hint deviceprotocol.Answer) error {
	switch hint.Kind {
	case deviceprotocol.AnswerRefused:
		return newRefusal(time.Duration(hint.RetryAfterMs)*time.Millisecond, hint.Reason)
	case deviceprotocol.AnswerUnauthorized:
		return newError(connect.CodeUnauthenticated, "%s", hint.Reason)
	case deviceprotocol.AnswerGap:
		return newChainError(hint.Sequence, "earlier requests are missing: the expected sequence is %d", hint.Sequence)
	case deviceprotocol.AnswerWrongPrevious:
		headSequence := hint.Ack.Record.Request.JobID.Sequence
		return newChainError(headSequence+1, "the previous digest is not that of sequence %d; GetDeviceHead returns that request with its proof", headSequence)
	case deviceprotocol.AnswerArchived:
		return newError(connect.CodeOutOfRange, "the job ID is used, and this seat has archived its records")
	default:
		return newRefusal(staleRetryAfter, "this seat does not have the records yet; ask another seat")
	}
}

// expectedSequenceHeader lets a client tell a gap from a wrong previous digest.
const expectedSequenceHeader = "Tallyport-Expected-Sequence"

func newChainError(expectedSequence uint64, format string, arguments ...any) error {
	err := connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(format, arguments...))
	err.Meta().Set(expectedSequenceHeader, strconv.FormatUint(expectedSequence, 10))
	return err
}
