package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

// A denial, such as "not found", has no proof, so a read takes it only from record.Quorum seats. Any such
// set includes an honest signer of each final checkpoint, which denies none of its records.

const (
	// readTimeout bounds a call with a short response.
	readTimeout = time.Minute
	// minProgressBytes exceeds a handshake. It is what one of seven seats gets of the slowest link in 2 s.
	minProgressBytes = 4 << 10
	// A seat is asked again after its retry-after, or a delay that doubles, up to maxPollDelay.
	maxPollDelay = time.Second
	// The bytes from a poll's preferred seat postpone the calls to the others by their time at minDownloadRate, in bytes per second. That is
	// at most maxDownloadPause after they arrive, and maxDownloadTime in all, which covers the largest job on the slowest link.
	minDownloadRate  = minProgressBytes
	maxDownloadPause = time.Second
	maxDownloadTime  = 12 * time.Second
)

// How much longer a poll waits for further replies.
const (
	noGrace time.Duration = 0
	// quorumGrace follows a quorum's answer, which another seat's proof would only update.
	quorumGrace = 100 * time.Millisecond
	// minorityGrace follows an answer that a slower seat may well improve.
	minorityGrace = time.Second
	// partialGrace lets seats that cannot tell yet catch up, before a partial result is returned.
	partialGrace = 5 * time.Second
	// unlimitedGrace lasts until the context ends.
	unlimitedGrace time.Duration = math.MaxInt64
)

// reply is one seat's answer to a unary call.
type reply[T any] struct {
	seat  record.Owner
	value T
	err   error
	// isInterrupted is true if the call failed after the seat had begun a long response.
	isInterrupted bool
}

func listValues[T any](replies []reply[T]) (values []T) {
	for _, current := range replies {
		if current.err == nil {
			values = append(values, current.value)
		}
	}
	return values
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
	// ask makes the call and verifies its response. isRepeat is true if the seat has answered before.
	ask func(ctx context.Context, seat devicev1connect.DeviceServiceClient, isRepeat bool) (T, error)
	// isFinal, if set, reports a value after which its seat is not asked again.
	isFinal func(T) bool
	// prefersFirstSeat asks that seat alone, until it replies, or for one ack timeout and while its response arrives.
	prefersFirstSeat bool
	// extraHedgeDelay is added to that timeout.
	extraHedgeDelay time.Duration
	// screenReplies, if set, returns the replies as the caller may rely on them. It does not modify its argument.
	screenReplies func([]reply[T]) []reply[T]
	// hasLongResponses removes readTimeout, and lets partialGrace last while a seat may still deliver its response.
	hasLongResponses bool
}

// run asks each seat repeatedly, at its own pace, and returns the seats' latest replies. After each
// reply, assess gets those and returns the grace period. The error is ErrClosed or that of the identity.
func (p *poll[T]) run(ctx context.Context, c *Client, assess func([]reply[T]) time.Duration) ([]reply[T], error) {
	if p.identity != nil {
		if err := p.identity.validate(); err != nil {
			return nil, err
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	arrivals := make(chan reply[T])
	noteReply := p.startCalls(ctx, c, &calls, arrivals)
	var screened []reply[T]
	p.gatherReplies(ctx, arrivals, noteReply, func(replies []reply[T]) time.Duration {
		if screened = replies; p.screenReplies != nil {
			screened = p.screenReplies(replies)
		}
		return assess(screened)
	})
	if c.ctx.Err() != nil {
		return nil, ErrClosed
	}
	return screened, nil
}

// startCalls asks the seats, and returns the function that must get each of their replies. With prefersFirstSeat, the
// preference passes to the next seat after a failure or a timeout, until record.VoteQuorum seats, and so an honest one, have had it.
func (p *poll[T]) startCalls(ctx context.Context, c *Client, calls *sync.WaitGroup, arrivals chan<- reply[T]) (noteReply func(reply[T])) {
	unanswered, endAllPreferences := context.WithCancel(ctx)
	var preferences [record.OwnerCount]context.Context
	var endPreference [record.OwnerCount]context.CancelFunc
	for _, seat := range p.seats {
		preferences[seat], endPreference[seat] = context.WithCancel(unanswered)
	}
	calls.Go(func() {
		var timeout time.Duration // It is determined once, so that a second silent seat costs no more than the first.
		extraDelay, downloadBudget := p.extraHedgeDelay, maxDownloadTime
		for index, seat := range p.seats {
			if ctx.Err() != nil {
				return
			}
			initialBytes := c.receivedBytes[seat].Load()
			calls.Go(func() { p.repeatCalls(ctx, c, seat, arrivals) })
			if !p.prefersFirstSeat || index >= record.VoteQuorum {
				continue
			} else if timeout == 0 {
				// No answer is usable before the poll for the epoch, whose handshakes fill a slow link and measure the round trip.
				if _, err := c.waitForEpochPoll(preferences[seat]); err != nil {
					continue
				}
				timeout = c.getSeatTimeout()
			}
			downloadBudget -= c.waitForPreferredSeat(preferences[seat], seat, initialBytes, timeout+extraDelay, downloadBudget)
			extraDelay = 0
		}
	})
	return func(arrived reply[T]) {
		if endPreference[arrived.seat](); isAnswer(arrived.err) {
			endAllPreferences()
		}
	}
}

// waitForPreferredSeat returns once ctx ends or the next seat is due, whose copy of a long response would share the link.
// It returns the part of downloadBudget by which the bytes from seat have extended the timeout.
func (c *Client) waitForPreferredSeat(ctx context.Context, seat record.Owner, receivedBytes int64, timeout, downloadBudget time.Duration) (extension time.Duration) {
	for delay := timeout; delay > 0 && precisetimer.SleepUnlessCanceled(ctx, delay); extension += delay {
		previousBytes := receivedBytes
		receivedBytes = c.receivedBytes[seat].Load()
		delay = min(time.Duration(receivedBytes-previousBytes)*(time.Second/minDownloadRate), maxDownloadPause, downloadBudget-extension)
	}
	return extension
}

func (p *poll[T]) gatherReplies(ctx context.Context, arrivals <-chan reply[T], noteReply func(reply[T]), assess func([]reply[T]) time.Duration) {
	var replies []reply[T]
	var graceEnded <-chan time.Time
	for grace := unlimitedGrace; ; {
		var arrived reply[T]
		select {
		case arrived = <-arrivals:
			if index := slices.IndexFunc(replies, func(earlier reply[T]) bool { return earlier.seat == arrived.seat }); index < 0 {
				replies = append(replies, arrived)
			} else if isAnswer(arrived.err) || !isAnswer(replies[index].err) {
				replies[index] = arrived
			}
		case <-graceEnded:
			if !p.hasLongResponses || grace != partialGrace || !slices.ContainsFunc(replies, mayImprove) {
				return
			}
			grace = unlimitedGrace // The grace period starts again.
		case <-ctx.Done():
			return
		}
		previous := grace
		switch grace = assess(replies); {
		case grace == unlimitedGrace:
			graceEnded = nil
		case grace == noGrace, len(replies) == len(p.seats) && !slices.ContainsFunc(replies, p.isProvisional):
			return
		case grace != previous:
			graceEnded = time.After(grace)
		}
		noteReply(arrived)
	}
}

// mayImprove reports whether current is a refusal, or the failure of a download that a further call may complete.
func mayImprove[T any](current reply[T]) bool {
	return errors.As(current.err, new(*RefusedError)) || current.isInterrupted
}

// isProvisional reports whether the seat expects to have a better answer soon.
func (p *poll[T]) isProvisional(current reply[T]) bool {
	return mayImprove(current) || current.err == nil && p.isFinal != nil && !p.isFinal(current.value)
}

// repeatCalls sends the replies of seat to arrivals, until one is final or ctx ends.
func (p *poll[T]) repeatCalls(ctx context.Context, c *Client, seat record.Owner, arrivals chan<- reply[T]) {
	isRepeat, initialBytes := false, c.receivedBytes[seat].Load()
	for delay := minRetryDelay; ; delay = min(2*delay, maxPollDelay) {
		start := time.Now()
		current := p.askSeat(ctx, c, seat, isRepeat)
		current.isInterrupted = p.hasLongResponses && isFailedCall(current.err) && c.receivedBytes[seat].Load()-initialBytes >= minProgressBytes
		isRepeat = isRepeat || isAnswer(current.err)
		if ctx.Err() != nil {
			return
		}
		select {
		case arrivals <- current:
		case <-ctx.Done():
		}
		pause := delay - time.Since(start) // A long poll is repeated at once.
		if refusal, refused := errors.AsType[*RefusedError](current.err); refused {
			pause = min(refusal.RetryAfter, maxPollDelay)
		}
		if current.err == nil && p.isFinal != nil && p.isFinal(current.value) || !precisetimer.SleepUnlessCanceled(ctx, addJitter(max(pause, minRetryDelay))) {
			return
		}
	}
}

func (p *poll[T]) askSeat(ctx context.Context, c *Client, seat record.Owner, isRepeat bool) reply[T] {
	select {
	case c.readSlots[seat] <- struct{}{}:
		defer func() { <-c.readSlots[seat] }()
	case <-ctx.Done():
		return reply[T]{seat: seat, err: ctx.Err()}
	}
	if !p.hasLongResponses { // Otherwise only silence ends the call, by closing its connection.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, readTimeout)
		defer cancel()
	}
	callContext, call := connect.NewClientContext(ctx)
	if p.identity != nil {
		call.RequestHeader().Set("Authorization", "Bearer "+p.identity.FormatToken(c.manifest, seat))
	}
	value, err := p.askUnderNewestEpoch(callContext, c, seat, isRepeat)
	if err == nil && p.identity != nil {
		err = c.confirmEpoch(ctx)
	}
	if err != nil {
		err = convertCallError(c.GetManifest().Owners[seat].Name, err)
	}
	return reply[T]{seat: seat, value: value, err: err}
}

// askUnderNewestEpoch repeats a call that an amendment may have failed. A call without an identity returns no proof.
func (p *poll[T]) askUnderNewestEpoch(ctx context.Context, c *Client, seat record.Owner, isRepeat bool) (T, error) {
	if p.identity != nil {
		c.refreshEpoch()
	}
	for {
		known := c.GetManifest()
		updateTimer := time.AfterFunc(longPollTime+silenceTimeout, func() { c.startUpdate() }) // A silent address may be a former one.
		value, err := p.ask(ctx, c.readers[seat](), isRepeat)
		updateTimer.Stop()
		if isUnknownEpoch(err) {
			if exchangeError := c.exchangeEpochs(ctx, seat, known); exchangeError != nil {
				c.startUpdate()
				reason := fmt.Sprintf("seat %s answered from a later epoch, whose proof did not arrive: %s", known.Owners[seat].Name, sanitizeText(exchangeError.Error()))
				return value, &RefusedError{RetryAfter: defaultRetryAfter, Reason: reason}
			}
		} else if !isAnswer(err) && c.isUnreachable(seat) {
			c.startUpdate().waitUntilDone(ctx) // The seat may have moved.
		}
		if isAnswer(err) || c.GetManifest() == known {
			return value, err
		}
	}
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

// getQuorum returns the number of seats that a denial needs.
func (p *poll[T]) getQuorum() int { return min(record.Quorum, len(p.seats)) }

// findAgreedError returns the denial of a quorum, the failure of the only seat, or nil.
func (p *poll[T]) findAgreedError(replies []reply[T]) error {
	if len(p.seats) == 1 && len(replies) == 1 && !p.isProvisional(replies[0]) {
		return replies[0].err
	}
	for _, kind := range []error{ErrArchived, ErrNotFound, ErrUnauthorized} {
		// The most frequent text keeps two liars from choosing the details, such as the next sequence.
		var agreed error
		totalCount, textCounts := 0, map[string]int{}
		for _, current := range replies {
			if errors.Is(current.err, kind) {
				totalCount++
				if textCounts[getSeatText(current.err)]++; agreed == nil || textCounts[getSeatText(current.err)] > textCounts[getSeatText(agreed)] {
					agreed = current.err
				}
			}
		}
		if totalCount >= p.getQuorum() {
			return agreed
		}
	}
	return nil
}

// getSeatText returns what follows the kind and the seat's name in a denial from convertCallError.
func getSeatText(denial error) string { return strings.SplitN(denial.Error(), ": ", 3)[2] }

// assessErrors returns the grace period of a poll whose values do not settle it.
func (p *poll[T]) assessErrors(replies []reply[T], hasPartialResult bool) time.Duration {
	switch err := p.findAgreedError(replies); {
	case errors.Is(err, ErrArchived):
		return minorityGrace // The other seats may not have pruned the job.
	case err != nil:
		return quorumGrace
	case hasPartialResult && len(replies) == len(p.seats):
		return partialGrace
	}
	return unlimitedGrace
}

// explainReplies returns the denial of a quorum, or else a *RefusedError that wraps ErrInconclusive.
func (p *poll[T]) explainReplies(ctx context.Context, replies []reply[T]) error {
	if err := p.findAgreedError(replies); err != nil {
		return err
	}
	refusal := &RefusedError{RetryAfter: unreachableRetryAfter, cause: errors.Join(ErrInconclusive, ctx.Err())}
	answerCount, detail := 0, ""
	for _, current := range replies {
		if seatRefusal, ok := errors.AsType[*RefusedError](current.err); ok {
			refusal.RetryAfter, detail = seatRefusal.RetryAfter, "; "+seatRefusal.Reason
		} else if isAnswer(current.err) {
			answerCount++
		} else if detail == "" || errors.Is(current.err, errUnconfirmed) {
			detail = "; " + current.err.Error()
		}
	}
	refusal.Reason = fmt.Sprintf("%v: %d of %d seats gave a definite answer, and one without proof needs %d that agree%s", ErrInconclusive, answerCount, len(p.seats), p.getQuorum(), detail)
	return refusal
}
