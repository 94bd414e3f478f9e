package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/feed"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// LatestCursor is the WatchOptions.Cursor that skips the jobs that have already ended.
const LatestCursor = feed.LatestCursor

// maxUnreadPositionBytes keeps the seats that only confirm results from filling a slow link far ahead of the proofs.
const maxUnreadPositionBytes = 256 << 10

// ErrInvalidWatch reports a cursor or filter of WatchOptions that is malformed.
var ErrInvalidWatch = errors.New("invalid watch")

// WatchOptions selects the results of WatchResults.
type WatchOptions struct {
	// Cursor is that of a ResultBatch or WatchedResult, or LatestCursor. Empty selects the oldest result that the seats hold.
	Cursor string
	// Each of these that is not empty must equal that of the job. DeviceName omits the owner.
	Kernel, DeviceName, Reference string
	// ReportsIdle also yields a batch about each second while the log is idle, so that no batch means that the feed is waiting for seats.
	ReportsIdle bool
}

// WatchedResult is one result of the feed.
type WatchedResult struct {
	*Result
	// Cursor continues after this result.
	Cursor string
}

// ResultBatch holds consecutive results. One without results only advances the cursor, at most once a second.
type ResultBatch struct {
	Results []WatchedResult
	// Cursor continues after this batch.
	Cursor string
}

// PrunedError reports that results after the cursor exist only in archives, or may. It is an ErrArchived.
// If it comes with ErrInconclusive, other seats may still hold them: watch again from the same cursor.
type PrunedError struct {
	// ResumeCursor skips the pruned results.
	ResumeCursor string
}

// Error implements error.
func (e *PrunedError) Error() string {
	return "the seats have pruned the results that follow the cursor; the cursor " + e.ResumeCursor + " skips them"
}

// Is reports ErrArchived.
func (e *PrunedError) Is(target error) bool { return target == ErrArchived }

// WatchResults yields the verified outcomes that identity may see, in log order: a reader sees its owner's jobs within its grant, and a
// device its own. Three seats confirm that none is missing. It reconnects by itself, and waits while fewer are reachable.
//
// The last item is an error: ErrInvalidWatch, a *PrunedError, ErrUnauthorized, errors.ErrUnsupported for seats of a
// release without a feed, ErrClosed, or that of ctx. A denial by only three or four seats is also an ErrInconclusive.
func (c *Client) WatchResults(ctx context.Context, identity Identity, options WatchOptions) iter.Seq2[*ResultBatch, error] {
	return func(yield func(*ResultBatch, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })()
		config, err := c.newFeedConfig(ctx, identity, options)
		if err == nil {
			if options.Cursor == LatestCursor && !yield(c.convertBatch(feed.Batch{Next: config.Start}), nil) {
				return
			}
			err = feed.Follow(ctx, config, func(batch feed.Batch) bool { return yield(c.convertBatch(batch), nil) })
		}
		if err != nil {
			yield(nil, c.convertFeedError(err))
		}
	}
}

func (c *Client) newFeedConfig(ctx context.Context, identity Identity, options WatchOptions) (config feed.Config, err error) {
	config = feed.Config{
		Seats: feedSeats{c, identity}, Verifier: c.verifier, Logger: c.options.Logger, ReportsIdle: options.ReportsIdle,
		Filter: feed.Filter{Kernel: options.Kernel, DeviceName: options.DeviceName, Reference: options.Reference},
	}
	if err := identity.validate(); err != nil {
		return config, err
	} else if err := config.Filter.Validate(); err != nil {
		return config, fmt.Errorf("%w: %w", ErrInvalidWatch, err)
	} else if principal := identity.Principal; principal.Role == record.RoleDevice && options.DeviceName != "" && options.DeviceName != principal.Name {
		return config, fmt.Errorf("%w: device %s sees only its own results, and those of %s need a reader", ErrInvalidWatch, principal.Name, options.DeviceName)
	}
	c.refreshEpoch()
	switch options.Cursor {
	case "":
		config.Start, config.SkipsPruned = feed.Origin, true
	case LatestCursor:
		config.Start, err = c.findLogEnd(ctx)
	default:
		if config.Start, err = feed.ParseCursor(c.manifest.ID(), options.Cursor); err != nil {
			err = fmt.Errorf("%w: %w", ErrInvalidWatch, err)
		}
	}
	return config, err
}

// maxStatusDelay exceeds the time of a status call over a new connection on the slowest link: three round trips of 2 s, and seven handshakes at 128 kbit/s.
const maxStatusDelay = 10 * time.Second

// findLogEnd returns a position that an honest seat had reached when the seats that were reachable first answered. It waits for
// feed.ConfirmationCount seats. Their third highest height is one that two liars cannot raise, nor lower if five answer.
func (c *Client) findLogEnd(ctx context.Context) (feed.Position, error) {
	question := poll[uint64]{seats: c.listSeats(0), isFinal: func(uint64) bool { return true }}
	var ready firstReadyHeights
	question.ask = func(ctx context.Context, seat devicev1connect.DeviceServiceClient, _ bool) (uint64, error) {
		response, err := seat.GetStatus(ctx, new(devicev1.GetStatusRequest))
		if response.GetStatus().GetReady() {
			ready.addHeight(response.GetStatus().GetHeight())
		}
		return response.GetStatus().GetHeight(), err
	}
	warning := time.AfterFunc(partialGrace, func() {
		c.options.Logger.Warn("the feed waits for seats to state the end of the log", "needed", feed.ConfirmationCount)
	})
	defer warning.Stop()
	var firstAnswerTime time.Time
	var firstHeights []uint64 // The answer that follows an outage may cover results that ended during it.
	var lateSeats seatSet
	replies, err := question.run(ctx, c, func(replies []reply[uint64]) time.Duration {
		heights := listValues(replies)
		if len(firstHeights) == 0 {
			firstAnswerTime = time.Now()
		}
		switch elapsed := time.Since(firstAnswerTime); {
		case elapsed <= minorityGrace:
			firstHeights, lateSeats = heights, 0
		case elapsed <= maxStatusDelay:
			firstHeights = listValues(slices.DeleteFunc(slices.Clone(replies), func(current reply[uint64]) bool { return lateSeats.contains(current.seat) }))
		}
		for _, current := range replies {
			if current.err != nil {
				lateSeats = lateSeats.withSeat(current.seat)
			}
		}
		if len(heights) >= feed.ConfirmationCount {
			warning.Stop()
		}
		switch {
		case len(heights) >= record.Quorum:
			return noGrace
		case len(heights) >= feed.ConfirmationCount:
			return maxStatusDelay // The poll also ends once the calls to the other seats have failed.
		}
		return unlimitedGrace
	})
	if err != nil || ctx.Err() != nil {
		return feed.Position{}, cmp.Or(err, context.Cause(ctx))
	}
	return feed.Position{Height: min(findConfirmedHeight(firstHeights), findConfirmedHeight(listValues(replies)), ready.getLimit()) + 1}, nil
}

// firstReadyHeights collects the heights that ready seats state within minorityGrace of the first such answer.
// A later answer may follow a silence, which looks like a slow link, and cover results that ended during it.
type firstReadyHeights struct {
	mutex     sync.Mutex
	firstTime time.Time
	heights   []uint64
}

func (r *firstReadyHeights) addHeight(height uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.heights) == 0 {
		r.firstTime = time.Now()
	}
	if time.Since(r.firstTime) <= minorityGrace {
		r.heights = append(r.heights, height)
	}
}

// getLimit returns the highest height after which the feed may start.
func (r *firstReadyHeights) getLimit() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.heights) == 0 {
		return math.MaxUint64
	}
	return findConfirmedHeight(r.heights)
}

// findConfirmedHeight returns the height that feed.ConfirmationCount of heights reach, or the lowest of fewer.
func findConfirmedHeight(heights []uint64) uint64 {
	return slices.Sorted(slices.Values(heights))[max(len(heights)-feed.ConfirmationCount, 0)]
}

func (c *Client) convertBatch(batch feed.Batch) *ResultBatch {
	id := c.manifest.ID()
	converted := &ResultBatch{make([]WatchedResult, len(batch.Certificates)), feed.FormatCursor(id, batch.Next)}
	for index, proof := range batch.Certificates {
		converted.Results[index] = WatchedResult{newResult(proof), feed.FormatCursor(id, feed.GetPosition(proof).GetSuccessor())}
	}
	return converted
}

func (c *Client) convertFeedError(err error) error {
	denial, isDenial := errors.AsType[*feed.DenialError](err)
	if !isDenial {
		return err
	}
	switch denial.Code {
	case connect.CodeOutOfRange:
		err = &PrunedError{feed.FormatCursor(c.manifest.ID(), denial.Resume)}
	case connect.CodeUnimplemented:
		err = fmt.Errorf("%w: the seats run a release without a feed of results", errors.ErrUnsupported)
	default:
		err = fmt.Errorf("%w: the device or reader is not enrolled with this key, is revoked, or has an expired grant", ErrUnauthorized)
	}
	if denial.SeatCount < record.Quorum {
		return fmt.Errorf("%w for certain, since only %d seats say this and the others confirm nothing: %w", ErrInconclusive, denial.SeatCount, err)
	}
	return err
}

// feedSeats implements feed.Seats.
type feedSeats struct {
	client   *Client
	identity Identity
}

func (s feedSeats) OpenStream(ctx context.Context, seat record.Owner, request *devicev1.WatchResultsRequest) feed.Stream {
	return func(yield func(*devicev1.WatchResultsResponse, error) bool) {
		connection := s.client.newTransport(seat)
		connection.DisableKeepAlives = true // The connection ends with its stream.
		if request.GetView() == devicev1.ResultView_RESULT_VIEW_POSITIONS {
			connection.HTTP2.MaxReceiveBufferPerStream = maxUnreadPositionBytes
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set("Authorization", "Bearer "+s.identity.FormatToken(s.client.manifest, seat))
		service := devicev1connect.NewFeedServiceClient(roundTripClient{connection}, "https://"+s.client.GetManifest().Owners[seat].SeatAddress,
			connect.WithReadMaxBytes(feed.MaxPageBytes), connect.WithCodec(boundedCodec{}), connect.WithAcceptCompression("gzip", nil, nil))
		stream, err := service.WatchResults(ctx, request)
		if err == nil {
			defer stream.Close()
			defer cancel() // Close would otherwise wait for the seat.
			for stream.Receive() {
				if !yield(stream.Msg(), nil) {
					return
				}
			}
			err = stream.Err()
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

func (s feedSeats) FetchEpochs(ctx context.Context, seat record.Owner, known *manifest.Manifest) {
	s.client.fetchEpochs(ctx, seat, known)
}

func (s feedSeats) ConfirmEpoch(ctx context.Context) error { return s.client.confirmEpoch(ctx) }
