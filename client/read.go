package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/record"
)

// longPollTime is how long a seat is asked to wait for an outcome. It is below readTimeout.
const longPollTime = 2 * time.Second

// JobState is what the log provably holds about a job.
type JobState struct {
	Ack        *record.Ack
	Extensions []record.Proven[*record.Extension]
	// Result is nil if no seat showed an outcome.
	Result *Result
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
// ErrUnauthorized, each on the word of three seats, and a *RefusedError if ctx ends before enough
// seats answer. With options.Seat, that seat's word suffices, and ErrInvalidProof can occur.
func (c *Client) GetJob(ctx context.Context, identity Identity, id record.JobID, options ReadOptions) (*JobState, error) {
	return c.fetchJob(ctx, identity, id, options, false)
}

// fetchJob is GetJob. With isLogged, the job is known to exist, so ErrNotFound is only seats' lag.
func (c *Client) fetchJob(ctx context.Context, identity Identity, id record.JobID, options ReadOptions, isLogged bool) (*JobState, error) {
	if err := codec.Validate(&id); err != nil {
		return nil, fmt.Errorf("job ID: %w", err)
	}
	request := &devicev1.GetJobRequest{JobId: c.manifest.FormatJobID(id)}
	question := poll[*JobState]{seats: c.listSeats(identity.Principal.Owner), identity: &identity, isProof: func(state *JobState) bool { return state.Result != nil }}
	if options.Seat != nil {
		if err := codec.Validate(options.Seat); err != nil {
			return nil, fmt.Errorf("seat: %w", err)
		}
		question.seats = []record.Owner{*options.Seat}
	}
	question.ask = func(ctx context.Context, seat devicev1connect.DeviceServiceClient) (*JobState, error) {
		response, err := seat.GetJob(ctx, request)
		if err != nil {
			return nil, err
		}
		return c.verifyJobProof(response.GetJob().GetProof(), func(logged *record.Request) bool { return logged.JobID == id })
	}
	var best *JobState
	err := question.repeatRounds(ctx, c, func(replies []reply[*JobState]) error {
		for _, current := range replies {
			if current.err == nil && current.value.isAheadOf(best) {
				best = current.value
			}
		}
		if best != nil && (best.Result != nil || !options.Wait) {
			return nil
		}
		err := question.explainReplies(replies)
		if best != nil && !errors.Is(err, ErrUnauthorized) || isLogged && errors.Is(err, ErrNotFound) {
			request = &devicev1.GetJobRequest{JobId: request.GetJobId(), WaitMs: uint32(longPollTime.Milliseconds())}
			return &RefusedError{RetryAfter: minRetryDelay, Reason: "the seats show no outcome of job " + request.GetJobId() + " yet"}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return best, nil
}

// FindJobs returns the newest jobs of a reader's owner that have reference, newest first. limit is
// at most 1000, and 0 selects 100. Each job is verified. No proof shows that a list is complete, so it
// is the union of the lists of at least three seats.
func (c *Client) FindJobs(ctx context.Context, identity Identity, reference string, limit int) ([]*JobState, error) {
	if reference == "" || len(reference) > record.MaxReferenceBytes || !utf8.ValidString(reference) {
		return nil, fmt.Errorf("reference %.200q must be 1 to %d bytes of UTF-8", reference, record.MaxReferenceBytes)
	}
	if limit = cmp.Or(limit, deviceprotocol.DefaultFindLimit); limit < 0 || limit > deviceprotocol.MaxFindLimit {
		return nil, fmt.Errorf("limit is %d, expected 1 to %d", limit, deviceprotocol.MaxFindLimit)
	}
	question := poll[[]*JobState]{seats: c.listSeats(identity.Principal.Owner), identity: &identity}
	question.ask = func(ctx context.Context, seat devicev1connect.DeviceServiceClient) ([]*JobState, error) {
		response, err := seat.FindJobs(ctx, &devicev1.FindJobsRequest{Reference: reference, Limit: uint32(limit)})
		states := make([]*JobState, min(len(response.GetJobs()), limit))
		for index := 0; index < len(states) && err == nil; index++ {
			states[index], err = c.verifyJobProof(response.GetJobs()[index].GetProof(), func(logged *record.Request) bool {
				return logged.Reference == reference && logged.JobID.Device.Owner == identity.Principal.Owner
			})
		}
		return states, err
	}
	found := map[record.JobID]*JobState{}
	err := question.repeatRounds(ctx, c, func(replies []reply[[]*JobState]) error {
		lists := listValues(replies)
		for _, state := range slices.Concat(lists...) {
			if id := state.Ack.Record.Request.JobID; state.isAheadOf(found[id]) {
				found[id] = state
			}
		}
		if len(lists) < record.VoteQuorum {
			return question.explainReplies(replies)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	states := slices.SortedFunc(maps.Values(found), func(first, second *JobState) int {
		return cmp.Or(cmp.Compare(second.Ack.Checkpoint.Checkpoint.Height, first.Ack.Checkpoint.Checkpoint.Height), cmp.Compare(second.Ack.Index, first.Ack.Index))
	})
	return states[:min(len(states), limit)], nil
}

func listValues[T any](replies []reply[T]) (values []T) {
	for _, current := range replies {
		if current.err == nil {
			values = append(values, current.value)
		}
	}
	return values
}

// statedHead is one seat's answer about a device's head.
type statedHead struct {
	head   head
	proven bool
}

// fetchHead returns the highest head that is proven, or that record.VoteQuorum seats state
// identically, which covers a head whose proof was archived. While that many seats state higher heads,
// an honest one has applied a later request, so fetchHead asks again.
func (c *Client) fetchHead(ctx context.Context, identity Identity, device record.DeviceID) (newest head, err error) {
	request := &devicev1.GetDeviceHeadRequest{Device: c.manifest.Owners[device.Owner].Name + "/" + device.Name}
	question := poll[statedHead]{seats: c.listSeats(device.Owner), identity: &identity}
	question.ask = func(ctx context.Context, seat devicev1connect.DeviceServiceClient) (stated statedHead, err error) {
		response, err := seat.GetDeviceHead(ctx, request)
		if err != nil {
			return stated, err
		}
		if response.GetJob() == nil {
			stated.head.sequence = response.GetSequence()
			return stated, stated.head.digest.UnmarshalText([]byte(response.GetRequestDigest()))
		}
		state, err := c.verifyJobProof(response.GetJob().GetProof(), func(logged *record.Request) bool { return logged.JobID.Device == device })
		if err != nil {
			return stated, err
		}
		logged := &state.Ack.Record.Request
		return statedHead{head{logged.JobID.Sequence, c.manifest.ID().Hash(logged)}, true}, nil
	}
	err = question.repeatRounds(ctx, c, func(replies []reply[statedHead]) error {
		counts, heads, accepted := map[head]int{}, listValues(replies), false
		for _, stated := range heads {
			if counts[stated.head]++; stated.proven || counts[stated.head] >= record.VoteQuorum {
				newest.raiseTo(stated.head)
				accepted = true
			}
		}
		aheadCount := 0
		for _, stated := range heads {
			if stated.head.sequence > newest.sequence {
				aheadCount++
			}
		}
		if !accepted || len(heads) < record.VoteQuorum || aheadCount >= record.VoteQuorum {
			return question.explainReplies(replies)
		}
		return nil
	})
	return newest, err
}
