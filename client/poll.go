package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// readTimeout bounds one round of unary calls.
	readTimeout = 5 * time.Second
	// Once enough seats have answered to include an honest one, the rest get minorityGrace; once a
	// quorum has, quorumGrace.
	minorityGrace = time.Second
	quorumGrace   = 100 * time.Millisecond
)

// reply is one seat's answer to a unary call.
type reply[T any] struct {
	seat  record.Owner
	value T
	err   error
}

// isAnswer reports whether err is a seat's statement about the question, rather than a failure.
func isAnswer(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrArchived) || errors.Is(err, ErrUnauthorized)
}

// poll is one question to several seats.
type poll[T any] struct {
	seats []record.Owner
	// identity authorizes the calls, unless it is nil.
	identity *Identity
	// ask makes the call and verifies its response.
	ask func(context.Context, devicev1connect.DeviceServiceClient) (T, error)
	// isProof, if set, reports a value that settles the question. The first seat is then asked alone
	// for one ack timeout, or until it gives anything else.
	isProof func(T) bool
}

// runRound asks each seat once. A seat that is much slower than the others has no reply.
func (p *poll[T]) runRound(ctx context.Context, c *Client) []reply[T] {
	select {
	case c.readSlots <- struct{}{}:
		defer func() { <-c.readSlots }()
	case <-ctx.Done():
		return nil
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	arrivals, askOthers := make(chan reply[T], len(p.seats)), make(chan struct{})
	for index, seat := range p.seats {
		calls.Go(func() {
			if index > 0 && p.isProof != nil {
				select {
				case <-askOthers:
				case <-time.After(c.health.getAckTimeout(p.seats[0], c.getTime())):
				case <-ctx.Done():
					return
				}
			}
			arrivals <- p.askSeat(ctx, c, seat)
		})
	}
	return p.gatherReplies(ctx, arrivals, askOthers)
}

func (p *poll[T]) gatherReplies(ctx context.Context, arrivals <-chan reply[T], askOthers chan struct{}) (replies []reply[T]) {
	var grace <-chan time.Time
	for answerCount := 0; len(replies) < len(p.seats); fireSignal(&askOthers) {
		select {
		case arrived := <-arrivals:
			if replies = append(replies, arrived); arrived.err == nil && p.isProof != nil && p.isProof(arrived.value) {
				return replies
			}
			if !isAnswer(arrived.err) {
				continue
			}
			if answerCount++; answerCount == record.VoteQuorum {
				grace = time.After(minorityGrace)
			} else if answerCount == record.Quorum {
				grace = time.After(quorumGrace)
			}
		case <-grace:
			return replies
		case <-ctx.Done():
			return replies
		}
	}
	return replies
}

func (p *poll[T]) askSeat(ctx context.Context, c *Client, seat record.Owner) reply[T] {
	if p.identity != nil {
		var call connect.CallInfo
		ctx, call = connect.NewClientContext(ctx)
		call.RequestHeader().Set("Authorization", "Bearer "+p.identity.FormatToken(c.manifest, seat))
	}
	value, err := p.ask(ctx, c.readers[seat])
	if err != nil {
		err = convertCallError(c.manifest.Owners[seat].Name, err)
	}
	return reply[T]{seat, value, err}
}

// convertCallError returns this package's error for a failed call to seat.
func convertCallError(seat string, err error) error {
	callError, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return fmt.Errorf("seat %s: %w", seat, err)
	}
	message := fmt.Sprintf("seat %s: %s", seat, sanitizeText(callError.Message()))
	switch callError.Code() {
	case connect.CodeNotFound:
		return fmt.Errorf("%w: %s", ErrNotFound, message)
	case connect.CodeOutOfRange:
		return fmt.Errorf("%w: %s", ErrArchived, message)
	case connect.CodeUnauthenticated, connect.CodePermissionDenied:
		return fmt.Errorf("%w: %s", ErrUnauthorized, message)
	}
	if retryAfterMs, err := strconv.ParseUint(callError.Meta().Get(deviceprotocol.RetryAfterMsHeader), 10, 32); err == nil {
		return &RefusedError{RetryAfter: min(time.Duration(retryAfterMs)*time.Millisecond, maxRetryAfter), Reason: message}
	}
	return errors.New(message)
}

// explainReplies returns the error that enough of the seats agree on, or else a *RefusedError.
func (p *poll[T]) explainReplies(replies []reply[T]) error {
	if len(p.seats) == 1 && len(replies) == 1 {
		return replies[0].err
	}
	for _, kind := range []error{ErrArchived, ErrNotFound, ErrUnauthorized} {
		var matching []error
		for _, current := range replies {
			if errors.Is(current.err, kind) {
				matching = append(matching, current.err)
			}
		}
		if len(matching) >= record.VoteQuorum {
			return matching[0]
		}
	}
	refusal := &RefusedError{RetryAfter: unreachableRetryAfter, Reason: "too few seats answered"}
	for _, current := range replies {
		if seatRefusal, ok := errors.AsType[*RefusedError](current.err); ok {
			return seatRefusal
		} else if current.err != nil {
			refusal.Reason = "too few seats answered; " + current.err.Error()
		}
	}
	return refusal
}

// repeatRounds runs rounds until decide returns anything but a *RefusedError, or ctx ends.
func (p *poll[T]) repeatRounds(ctx context.Context, c *Client, decide func([]reply[T]) error) error {
	if p.identity != nil {
		if err := p.identity.validate(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	for {
		err := decide(p.runRound(ctx, c))
		refusal, refused := errors.AsType[*RefusedError](err)
		if refused && precisetimer.SleepUnlessCanceled(ctx, addJitter(min(max(refusal.RetryAfter, minRetryDelay), time.Second))) {
			continue
		}
		if err != nil && c.ctx.Err() != nil {
			return ErrClosed
		} else if refused {
			refusal.cause = ctx.Err()
		}
		return err
	}
}

// listSeats returns the seats that a read by a principal of owner asks, the most trusted first.
func (c *Client) listSeats(owner record.Owner) []record.Owner {
	order := newRoute(owner % record.OwnerCount)
	var seats []record.Owner
	for listed := seatSet(0); listed != allSeats; {
		seat, _ := c.health.chooseSeat(&order, listed, false, c.getTime())
		seats, listed = append(seats, seat), listed.withSeat(seat)
	}
	return seats
}
