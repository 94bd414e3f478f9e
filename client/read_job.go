package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/record"
)

// longPollTime is how long a seat is asked to wait for an outcome.
const longPollTime = 2 * time.Second

// JobState is what the log provably holds about a job.
type JobState struct {
	Ack        *record.Ack
	Extensions []record.Proven[*record.Extension]
	// Result is nil if no seat showed an outcome.
	Result *Result
	// MayHaveOutcome is true if Result is nil, but fewer than five seats confirmed that the job is open.
	MayHaveOutcome bool
}

// isAheadOf reports whether s shows more of the job than other, which may be nil.
func (s *JobState) isAheadOf(other *JobState) bool {
	return other == nil || other.Result == nil && (s.Result != nil || len(s.Extensions) > len(other.Extensions))
}

// ReadOptions configures GetJob.
type ReadOptions struct {
	// Seat, if set, is the only seat asked. Otherwise the others are asked too, unless the identity's
	// own seat promptly shows an outcome.
	Seat *record.Owner
	// Wait makes the call wait for the outcome of an open job.
	Wait bool
}

// GetJob fetches and verifies a job of identity's owner. Its errors are ErrNotFound, ErrArchived and
// ErrUnauthorized, each from five seats, and a *RefusedError that wraps ErrInconclusive if ctx ends
// first. A job of an epoch with three or more retired keys needs three seats.
// With identity.Grant, ErrNotFound also stands for a job that is archived or outside the grant.
// With options.Seat, that seat's answer suffices, and ErrInvalidProof can occur. A failed call to that seat
// gives the *RefusedError at once, unless options.Wait is set.
func (c *Client) GetJob(ctx context.Context, identity Identity, id record.JobID, options ReadOptions) (*JobState, error) {
	return c.fetchJob(ctx, identity, id, options, false)
}

// fetchJob is GetJob. With isLogged, the caller knows that the job exists and needs only its ack.
func (c *Client) fetchJob(ctx context.Context, identity Identity, id record.JobID, options ReadOptions, isLogged bool) (*JobState, error) {
	question, err := c.newJobPoll(identity, id, options)
	if err != nil {
		return nil, err
	}
	var best *JobState
	replies, err := question.run(ctx, c, func(replies []reply[*JobState]) time.Duration {
		for _, state := range listValues(replies) {
			if state.isAheadOf(best) {
				best = state
			}
		}
		hasPartialResult := best != nil && !options.Wait
		switch {
		case best != nil && best.Result != nil:
			return noGrace
		case hasPartialResult && (isLogged || countOutcomeDenials(replies) >= question.getQuorum()):
			return quorumGrace
		case (best != nil || isLogged) && errors.Is(question.findAgreedError(replies), ErrNotFound):
			return unlimitedGrace // The job was acked during this read.
		case options.Wait && isFailedCall(question.findAgreedError(replies)):
			return unlimitedGrace
		}
		return question.assessErrors(replies, hasPartialResult)
	})
	if err != nil {
		return nil, err
	}
	switch err := question.explainReplies(ctx, replies); {
	case best != nil && best.Result != nil:
		return best, nil
	case isFailedCall(question.findAgreedError(replies)):
		return nil, &RefusedError{RetryAfter: unreachableRetryAfter, Reason: fmt.Sprintf("%v: %v", ErrInconclusive, err), cause: errors.Join(ErrInconclusive, err, ctx.Err())}
	case best == nil, errors.Is(err, ErrArchived), errors.Is(err, ErrUnauthorized):
		return nil, err
	case options.Wait:
		return nil, &RefusedError{RetryAfter: minRetryDelay, Reason: "the seats show no outcome of job " + identity.FindManifest(c.manifest).FormatJobID(id) + " yet", cause: ctx.Err()}
	}
	best.MayHaveOutcome = countOutcomeDenials(replies) < question.getQuorum()
	return best, nil
}

// isFailedCall reports whether err says nothing about the job or the seat's honesty.
func isFailedCall(err error) bool { return !isAnswer(err) && !errors.Is(err, ErrInvalidProof) }

func (c *Client) newJobPoll(identity Identity, id record.JobID, options ReadOptions) (*poll[*JobState], error) {
	if err := codec.Validate(&id); err != nil {
		return nil, fmt.Errorf("job ID: %w", err)
	}
	question := &poll[*JobState]{seats: c.listSeats(identity.Principal.Owner), identity: &identity, prefersFirstSeat: true, screenReplies: c.screenJobReplies}
	if options.Seat != nil {
		if err := codec.Validate(options.Seat); err != nil {
			return nil, fmt.Errorf("seat: %w", err)
		}
		question.seats, question.screenReplies = []record.Owner{*options.Seat}, nil
	}
	question.isFinal = func(state *JobState) bool { return !options.Wait && !state.MayHaveOutcome }
	question.ask = func(ctx context.Context, seat devicev1connect.DeviceServiceClient, isRepeat bool) (*JobState, error) {
		request := &devicev1.GetJobRequest{JobId: c.GetManifest().FormatJobID(id)}
		if isRepeat && options.Wait {
			request.WaitMs = uint32(longPollTime.Milliseconds())
		}
		response, err := seat.GetJob(ctx, request)
		if err != nil {
			return nil, err
		}
		state, err := c.verifyJobProof(response.GetJob().GetProof(), func(logged *record.Request) bool { return logged.JobID == id && identity.Grant.CoversRequest(logged) })
		if err == nil && state.Result == nil {
			state.MayHaveOutcome = response.GetMayHaveOutcome()
		}
		return state, err
	}
	return question, nil
}

// countOutcomeDenials counts the seats which state that they have signed no outcome of the job.
func countOutcomeDenials(replies []reply[*JobState]) (count int) {
	for _, current := range replies {
		if errors.Is(current.err, ErrNotFound) || current.err == nil && !current.value.MayHaveOutcome {
			count++
		}
	}
	return count
}
