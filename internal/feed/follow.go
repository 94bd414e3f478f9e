// Package feed defines the feed of results, and follows it across seats that may lie. docs/feed.md is its manual.
//
// The witnesses, which are all seats except during a backlog, stream the positions of the matching outcomes. One seat,
// the source, streams their certificates. Invariants:
//   - The cursor passes a position only if ConfirmationCount seats say the same about it: that it is no match, or
//     that it is a match under one checkpoint. One of them is honest, and all positions are final.
//   - A result is passed on only with a valid certificate for a confirmed position, in the order of those positions.
//   - Confirmation waits for particular seats for at most maxConfirmationDelay, and a source that stays behind it is replaced.
//   - Every queue is bounded, so a slow consumer blocks only its own streams.
package feed

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// ConfirmationCount seats include an honest one.
	ConfirmationCount = record.MaxFaultyOwners + 1
	// HeartbeatInterval is the longest time between a seat's responses, and the shortest between batches without results.
	HeartbeatInterval = time.Second

	// maxQueuedPages bounds each queue of positions.
	maxQueuedPages = 4
	// A failed stream is opened again after a delay that doubles.
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// logInterval separates the warnings of one kind.
	logInterval = 30 * time.Second
)

// Stream yields the responses of one call, and then its error.
type Stream = iter.Seq2[*devicev1.WatchResultsResponse, error]

// Seats is how a follower reaches the consortium. Its methods are called concurrently.
type Seats interface {
	// OpenStream calls seat on a new connection, under its key in the newest known epoch. The call ends with ctx.
	OpenStream(ctx context.Context, seat record.Owner, request *devicev1.WatchResultsRequest) Stream
	// FetchEpochs asks seat for the proofs of the epochs after that of known.
	FetchEpochs(ctx context.Context, seat record.Owner, known *manifest.Manifest)
	// ConfirmEpoch returns nil once the newest known epoch is recent enough to rely on its keys.
	ConfirmEpoch(ctx context.Context) error
}

// Config holds the arguments of Follow.
type Config struct {
	Seats    Seats
	Verifier *certificate.Verifier
	Logger   *slog.Logger
	Filter   Filter
	Start    Position
	// SkipsPruned starts after the pruned positions that follow Start, instead of failing. It ends with the first confirmation.
	SkipsPruned bool
	// ReportsIdle repeats the cursor in a batch each HeartbeatInterval, while ConfirmationCount seats state no later match.
	ReportsIdle bool
}

// Batch holds every match from the previous batch's Next to its own.
type Batch struct {
	Certificates []*record.Certificate
	Next         Position
}

// errRestart ends a session that another should follow.
var errRestart = errors.New("the streams must be opened again")

// follower is the state that outlasts a session. Its Start and SkipsPruned advance with the batches.
type follower struct {
	Config
	sources      sourceSelector
	lieWarnings  [record.OwnerCount]rate.Sometimes
	waitWarnings rate.Sometimes
	// firstResumes has the position at which each seat first offered to resume, or zero. Only the confirmer's goroutine uses it.
	firstResumes [record.OwnerCount]Position
}

// Follow passes batches to consume until that returns false. Its error is a *DenialError, or that of ctx.
func Follow(ctx context.Context, config Config, consume func(Batch) bool) error {
	f := &follower{Config: config, sources: sourceSelector{timeout: minSourceTimeout}, waitWarnings: rate.Sometimes{Interval: logInterval}}
	for seat := range f.lieWarnings {
		f.lieWarnings[seat].Interval = logInterval
	}
	for {
		if err := f.runSession(ctx, consume); !errors.Is(err, errRestart) {
			return err
		} else if !precisetimer.SleepUnlessCanceled(ctx, minRetryDelay) {
			return context.Cause(ctx)
		}
	}
}

// session holds the streams of one epoch, since a former member's seat must not count as a confirmation.
type session struct {
	*follower
	manifest   *manifest.Manifest
	goroutines sync.WaitGroup
}

func (f *follower) runSession(ctx context.Context, consume func(Batch) bool) error {
	s := &session{follower: f, manifest: f.Verifier.GetManifest().GetLatest()}
	defer s.goroutines.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.goroutines.Go(func() {
		select {
		case <-s.manifest.Superseded():
			cancel(errRestart)
		case <-ctx.Done():
		}
	})
	ranges, witnesses := s.startConfirmation(ctx)
	proofs := proofReader{session: s}
	for {
		confirmed := witnesses.receiveRange(ctx, ranges)
		if confirmed.err != nil {
			return confirmed.err
		}
		certificates, err := proofs.readCertificates(ctx, confirmed)
		if err != nil {
			return err
		} else if f.Seats.ConfirmEpoch(ctx) != nil || ctx.Err() != nil {
			return context.Cause(ctx)
		} else if s.manifest.GetLatest() != s.manifest {
			return errRestart
		}
		if len(ranges) == 0 {
			f.sources.recordCatchUp()
		} else if len(ranges) == cap(ranges) && len(certificates) == MaxPageResults {
			witnesses.reduceWitnesses(proofs.source.seat)
		}
		// A consumer that fails at its first result needs a cursor too, or its next start would skip what is pruned by then.
		if f.SkipsPruned && f.Start == Origin && len(certificates) > 0 && !consume(Batch{Next: f.Start}) {
			return nil
		}
		f.Start, f.SkipsPruned = confirmed.next, confirmed.skipsPruned
		if !consume(Batch{certificates, confirmed.next}) {
			return nil
		}
	}
}

// readStream passes the responses of seat to handle, and returns the first error of either.
func (s *session) readStream(ctx context.Context, seat record.Owner, view devicev1.ResultView, start Position, handle func(*devicev1.WatchResultsResponse) error) error {
	request := &devicev1.WatchResultsRequest{
		Cursor: FormatCursor(s.manifest.ID(), start), View: view, Kernel: s.Filter.Kernel, Device: s.Filter.DeviceName, Reference: s.Filter.Reference,
	}
	for response, err := range s.Seats.OpenStream(ctx, seat, request) {
		if err == nil && response.GetEpoch() > s.manifest.Epoch {
			s.Seats.FetchEpochs(ctx, seat, s.manifest)
			err = fmt.Errorf("the seat states epoch %d, whose proof has not arrived", response.GetEpoch())
		} else if err == nil {
			err = handle(response)
		}
		if err != nil {
			return err
		}
	}
	return errors.New("the stream ended without an error")
}

// reportLie logs what seat did, and returns that as an error.
func (s *session) reportLie(seat record.Owner, format string, arguments ...any) error {
	err := fmt.Errorf(format, arguments...)
	s.lieWarnings[seat].Do(func() {
		s.Logger.Warn("a seat sent a false feed, which other seats have corrected", "seat", s.manifest.Owners[seat].Name, "error", err)
	})
	return err
}

// sendUnlessCanceled returns the error of ctx if that ends first.
func sendUnlessCanceled[T any](ctx context.Context, queue chan<- T, value T) error {
	select {
	case queue <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
