package client

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

// errJobNotShown is a seat's "not found" to a scoped reader, which stands for a pruned job and for one that the seat has yet to apply.
var errJobNotShown = errors.New("the owner's seat does not show the job")

// FetchInput returns the input of request, if the workers of reader's owner have kept it. It checks the
// size and the digest, so take request from a verified ack or certificate. Its errors include
// ErrInputNotKept, ErrUnauthorized, ErrInvalidProof, and a *RefusedError if ctx ends while the owner's
// seat, or a worker that may have the input, does not answer, or before that seat knows the job's outcome.
func (c *Client) FetchInput(ctx context.Context, reader Identity, request *record.Request) ([]byte, error) {
	if err := reader.validate(); err != nil {
		return nil, err
	}
	if reader.Principal.Owner != request.JobID.Device.Owner {
		return nil, fmt.Errorf("%w: a reader may fetch only the inputs of its own owner", ErrUnauthorized)
	}
	message := &devicev1.GetInputRequest{InputSha256: request.InputDigest.String(), InputBytes: request.InputBytes}
	if reader.Grant != nil {
		if !reader.Grant.IncludesInputs || !reader.Grant.CoversRequest(request) {
			return nil, fmt.Errorf("%w: the reader's grant does not include this input", ErrUnauthorized)
		}
		message.JobId = c.GetManifest().FormatJobID(request.JobID)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	var ackHeight uint64
	question := poll[[]byte]{identity: &reader, hasLongResponses: true, ask: func(ctx context.Context, seat devicev1connect.DeviceServiceClient, _ bool) ([]byte, error) {
		input, err := receiveInput(ctx, seat, message, request)
		if connect.CodeOf(err) != connect.CodeNotFound || codec.Validate(&request.JobID) != nil {
			return input, err
		}
		// A denial counts only if the seat had applied the job's outcome before it queried the workers.
		if err := c.checkJobEnded(ctx, seat, request.JobID, reader.Grant != nil, ackHeight); err != nil {
			return nil, err
		}
		return receiveInput(ctx, seat, message, request)
	}}
	refusal := &RefusedError{RetryAfter: unreachableRetryAfter, Reason: "the input did not arrive in time"}
	for {
		answer := question.askSeat(ctx, c, reader.Principal.Owner, false)
		if errors.Is(answer.err, errJobNotShown) {
			var state *JobState
			if state, answer.err = c.GetJob(ctx, reader, request.JobID, ReadOptions{}); answer.err == nil {
				ackHeight = state.getAckHeight()
				continue
			}
		}
		switch {
		case errors.Is(answer.err, ErrNotFound):
			return nil, fmt.Errorf("%w: %s", ErrInputNotKept, getSeatText(answer.err))
		case isAnswer(answer.err), errors.Is(answer.err, ErrInvalidProof):
			return answer.value, answer.err
		case ctx.Err() == nil && !errors.As(answer.err, &refusal):
			refusal = &RefusedError{RetryAfter: unreachableRetryAfter, Reason: answer.err.Error()}
		}
		if !precisetimer.SleepUnlessCanceled(ctx, addJitter(max(refusal.RetryAfter, minRetryDelay))) {
			if refusal.cause = ctx.Err(); c.ctx.Err() != nil {
				return nil, ErrClosed
			}
			return nil, refusal
		}
	}
}

// checkJobEnded returns nil if seat has the outcome of job id, or has archived it. Until then, the workers of
// that seat may not know that they are to keep the input. It verifies no proof, since the denial has none either.
// With isScoped, the seat reports an archived job as not found, which is the result once the seat has reached ackHeight.
// If ackHeight is 0, the result is errJobNotShown instead.
func (c *Client) checkJobEnded(ctx context.Context, seat devicev1connect.DeviceServiceClient, id record.JobID, isScoped bool, ackHeight uint64) error {
	lagRefusal := &RefusedError{RetryAfter: defaultRetryAfter, Reason: "the owner's seat does not have the job's outcome yet"}
	if ackHeight > 0 {
		if response, err := seat.GetStatus(ctx, new(devicev1.GetStatusRequest)); err != nil {
			return err
		} else if response.GetStatus().GetHeight() < ackHeight {
			return lagRefusal
		}
	}
	response, err := seat.GetJob(ctx, &devicev1.GetJobRequest{JobId: c.GetManifest().FormatJobID(id)})
	switch code := connect.CodeOf(err); {
	case code == connect.CodeOutOfRange:
		return nil
	case code == connect.CodeNotFound && !isScoped, err == nil && response.GetJob().GetStatus() == "open":
		return lagRefusal
	case code == connect.CodeNotFound && ackHeight == 0:
		return errJobNotShown
	}
	return err
}

func receiveInput(ctx context.Context, seat devicev1connect.DeviceServiceClient, message *devicev1.GetInputRequest, request *record.Request) ([]byte, error) {
	stream, err := seat.GetInput(ctx, message)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var input []byte
	for len(input) <= int(request.InputBytes) && stream.Receive() {
		input = append(input, stream.Msg().GetChunk()...)
	}
	if err := stream.Err(); err != nil {
		return nil, err
	}
	if err := certificate.VerifyInput(request, input); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return input, nil
}
