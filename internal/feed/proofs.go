package feed

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/record"
)

// maxConcurrentPages bounds the pages of proofs that are being verified, or wait for their confirmation.
const maxConcurrentPages = 16

// verifiedPage holds one response's certificates once isDone is closed, or the error that ends the stream.
type verifiedPage struct {
	isDone       chan struct{}
	certificates []*record.Certificate
	err          error
}

// source is the stream of certificates from one seat.
type source struct {
	seat   record.Owner
	cancel context.CancelFunc
	pages  chan *verifiedPage
	unread []*record.Certificate
}

// proofReader finds the certificates of consecutive confirmed locators.
type proofReader struct {
	*session
	source *source
	// failureCount counts the sources that have failed since the last certificate.
	failureCount int
}

var errSourceTimeout = errors.New("the source is behind the confirmed positions")

// readCertificates returns those of confirmed. Its error is errRestart, or the cause of ctx.
func (r *proofReader) readCertificates(ctx context.Context, confirmed confirmedRange) ([]*record.Certificate, error) {
	certificates, builder := make([]*record.Certificate, 0, len(confirmed.locators)), locatorBuilder{id: r.manifest.ID()}
	for len(certificates) < len(confirmed.locators) {
		expected := confirmed.locators[len(certificates)]
		if r.source == nil {
			r.source = r.openSource(ctx, r.sources.selectSeat(confirmed.isConfirmedBy), expected.Position)
		}
		seat := r.source.seat
		next, err := r.takeCertificate(ctx)
		if err == nil && builder.buildLocator(next) != expected {
			err = r.reportLie(seat, "it sends another result than that at height %d and index %d", expected.Height, expected.Index)
		}
		switch {
		case err == nil:
			certificates, r.failureCount = append(certificates, next), 0
			r.sources.recordResult(next.Outcome.Checkpoint.Checkpoint.ClockMs)
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case errors.Is(err, errSourceTimeout):
			if !r.sources.recordTimeout(seat) && r.sources.selectSeat(confirmed.isConfirmedBy) != seat {
				r.closeSource()
			}
		default:
			r.sources.recordFailure(seat)
			r.closeSource()
			// The seats may have revoked the key or pruned the position since they confirmed it.
			if r.failureCount++; r.failureCount == record.OwnerCount {
				return nil, errRestart
			}
		}
	}
	return certificates, nil
}

func (r *proofReader) closeSource() {
	r.source.cancel()
	r.source = nil
}

// takeCertificate returns the source's next certificate. Only the wait for the seat counts toward the timeout.
func (r *proofReader) takeCertificate(ctx context.Context) (*record.Certificate, error) {
	for len(r.source.unread) == 0 {
		var page *verifiedPage
		startTime := time.Now()
		select {
		case page = <-r.source.pages:
			r.sources.waitTime += time.Since(startTime)
		case <-time.After(r.sources.timeout - r.sources.waitTime):
			return nil, errSourceTimeout
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if <-page.isDone; page.err != nil {
			return nil, page.err
		}
		r.source.unread = page.certificates
	}
	next := r.source.unread[0]
	r.source.unread = r.source.unread[1:]
	return next, nil
}

// openSource starts a stream at seat, whose pages are verified concurrently.
func (s *session) openSource(ctx context.Context, seat record.Owner, start Position) *source {
	ctx, cancel := context.WithCancel(ctx)
	pages := make(chan *verifiedPage, min(2*runtime.GOMAXPROCS(0), maxConcurrentPages))
	s.goroutines.Go(func() {
		err := s.readStream(ctx, seat, devicev1.ResultView_RESULT_VIEW_PROOFS, start, func(response *devicev1.WatchResultsResponse) error {
			encoded, page := response.GetProofs(), &verifiedPage{isDone: make(chan struct{})}
			if len(encoded) == 0 {
				return nil
			}
			s.goroutines.Go(func() {
				defer close(page.isDone)
				page.certificates, page.err = s.verifyProofs(seat, encoded)
			})
			return sendUnlessCanceled(ctx, pages, page)
		})
		last := &verifiedPage{isDone: make(chan struct{}), err: err}
		close(last.isDone)
		_ = sendUnlessCanceled(ctx, pages, last) // Nobody reads a canceled source.
	})
	return &source{seat: seat, cancel: cancel, pages: pages}
}

func (s *session) verifyProofs(seat record.Owner, encoded []byte) ([]*record.Certificate, error) {
	certificates, err := DecodeProofs(s.manifest.ID(), encoded)
	if err == nil && len(certificates) == 0 {
		err = errors.New("the list is empty")
	}
	for index := 0; err == nil && index < len(certificates); index++ {
		err = s.Verifier.VerifyCertificate(certificates[index])
	}
	if err != nil {
		return nil, s.reportLie(seat, "invalid proof: %w", err)
	}
	return certificates, nil
}
