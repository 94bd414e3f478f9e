package deviceapi

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/feed"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

// A feed stream reads the ledger at its client's pace. Nothing is queued for it, and Publish only wakes it.

const (
	// A consumer with the SDK has one stream at each seat, and a second at one.
	maxPrincipalFeeds = 32
	maxOwnerFeeds     = 128
	// minFeedInterval bounds the writes of a stream that has caught up, whatever the rate of entries.
	minFeedInterval = 4 * time.Millisecond
	// maxPageTime bounds how long a result waits for others to fill its response.
	maxPageTime = 20 * time.Millisecond
)

// feedStreams counts and wakes the open streams.
type feedStreams struct {
	// published is nil unless a stream may be waiting for the next entry.
	published atomic.Pointer[chan struct{}]

	mutex           sync.Mutex
	principalCounts map[record.Principal]int // guarded by mutex
	ownerCounts     [record.OwnerCount]int   // guarded by mutex
}

// getPublicationSignal returns a channel that the next call of wakeStreams closes.
func (f *feedStreams) getPublicationSignal() <-chan struct{} {
	for {
		if signal := f.published.Load(); signal != nil {
			return *signal
		}
		f.published.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

func (f *feedStreams) wakeStreams() {
	if signal := f.published.Swap(nil); signal != nil {
		close(*signal)
	}
}

// changeCount adds delta to the streams of principal, and reports whether they are then within the limits.
func (f *feedStreams) changeCount(principal record.Principal, delta int) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.ownerCounts[principal.Owner] += delta
	if f.principalCounts[principal] += delta; f.principalCounts[principal] == 0 {
		delete(f.principalCounts, principal)
	}
	return f.principalCounts[principal] <= maxPrincipalFeeds && f.ownerCounts[principal.Owner] <= maxOwnerFeeds
}

// mayWatch alone decides which results the feed shows to the signer of query, as proofs, positions or text. Like a
// search, the feed does not let a device list the jobs of others.
func (s *Server) mayWatch(query *deviceprotocol.Query, request *record.Request) bool {
	principal, device := query.Principal, request.JobID.Device
	return (principal.Role == record.RoleReader || principal.Name == device.Name) && s.MayRead(principal, device) && query.Grant.CoversRequest(request)
}

// WatchResults implements devicev1connect.FeedServiceHandler.
func (s service) WatchResults(ctx context.Context, message *devicev1.WatchResultsRequest, stream *connect.ServerStream[devicev1.WatchResultsResponse]) error {
	return s.serveFeed(ctx, message, stream.Send)
}

// serveResults is WatchResults for a plain HTTP client, with one JSON response on each line.
func (s *Server) serveResults(writer http.ResponseWriter, request *http.Request) {
	var message devicev1.WatchResultsRequest
	hasStarted, err := false, parseFeedQuery(request, &message)
	if err == nil {
		err = convertCancellation(s.serveFeed(request.Context(), &message, func(response *devicev1.WatchResultsResponse) error {
			line, err := protojson.Marshal(response)
			if err == nil {
				hasStarted = true
				writer.Header().Set("Content-Type", "application/x-ndjson")
				_, err = writer.Write(append(line, '\n'))
				getCall(request.Context()).Flush()
			}
			return err
		}))
	}
	if hasStarted {
		panic(http.ErrAbortHandler) // The status is sent, so the client's next call gets the error.
	}
	_ = connect.NewErrorWriter().Write(writer, request, err) // The client is gone if this fails.
}

// parseFeedQuery rejects what it does not know, since a misspelled filter or cursor would select other results.
func parseFeedQuery(request *http.Request, message *devicev1.WatchResultsRequest) error {
	fields := map[string]*string{"cursor": &message.Cursor, "kernel": &message.Kernel, "device": &message.Device, "reference": &message.Reference}
	if err := request.ParseForm(); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	for name, values := range request.Form {
		if fields[name] == nil || len(values) > 1 {
			return newError(connect.CodeInvalidArgument, "parameter %.40q is unknown or repeated; expected cursor, kernel, device or reference", name)
		}
		*fields[name] = values[0]
	}
	return nil
}

// feedStream is one call of WatchResults.
type feedStream struct {
	*Server
	query deviceprotocol.Query
	view  devicev1.ResultView
	scan  *ledger.OutcomeScan
	// verifiedKey is the principal's key when the token was last verified.
	verifiedKey record.PublicKey
	// heldBytes is what the connection is charged for scan.
	heldBytes int
}

func (s *Server) serveFeed(ctx context.Context, message *devicev1.WatchResultsRequest, send func(*devicev1.WatchResultsResponse) error) (err error) {
	current, stream := getCall(ctx), &feedStream{Server: s, view: message.GetView()}
	if stream.query, err = s.authorizeScopedCall(current.request); err != nil {
		return err
	}
	principal := stream.query.Principal
	defer s.feeds.changeCount(principal, -1)
	if !s.feeds.changeCount(principal, 1) {
		return newRefusal(time.Second, "this reader or its owner has too many open feeds")
	}
	if err := stream.startScan(ctx, message); err != nil {
		return err
	}
	defer func() { current.lease.AddHeldBytes(-stream.heldBytes) }()
	current.isAuthorized = func() bool { return stream.checkKey() == nil }
	return stream.sendResponses(ctx, send)
}

func (f *feedStream) startScan(ctx context.Context, message *devicev1.WatchResultsRequest) error {
	filter, principal := feed.Filter{Kernel: message.GetKernel(), DeviceName: message.GetDevice(), Reference: message.GetReference()}, f.query.Principal
	if err := filter.Validate(); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	} else if _, isKnown := devicev1.ResultView_name[int32(f.view)]; !isKnown {
		return newError(connect.CodeInvalidArgument, "view %d is unknown", f.view)
	}
	from, err := f.findFeedStart(ctx, message.GetCursor())
	f.scan = f.config.Outcomes.StartScan(ledger.ScanOptions{
		From: from, Owner: principal.Owner, DeviceName: filter.DeviceName, WithVotes: f.view != devicev1.ResultView_RESULT_VIEW_POSITIONS,
		Match: func(request *record.Request) bool { return filter.Matches(request) && f.mayWatch(&f.query, request) },
	})
	return err
}

func (f *feedStream) findFeedStart(ctx context.Context, cursor string) (ledger.Position, error) {
	switch cursor {
	case "":
		oldest, err := f.config.Outcomes.FindResumePosition(ctx, f.query.Principal.Owner, ledger.Position(feed.Origin))
		return oldest, f.explainScanError(err)
	case feed.LatestCursor:
		err := f.waitForFinality(ctx)
		return ledger.Position{Height: f.config.Ledger.GetLastHeight() + 1}, err
	}
	position, err := feed.ParseCursor(f.config.Manifest.ID(), cursor)
	if err != nil {
		return ledger.Position{}, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return ledger.Position(position), nil
}

// checkKey returns an error if the token is no longer valid. It verifies that only when the key has changed or the grant has expired.
func (f *feedStream) checkKey() error {
	key, _ := f.config.Backend.GetPrincipalKey(f.query.Principal)
	if key != f.verifiedKey || key == (record.PublicKey{}) || f.query.Grant.IsExpired(time.Now()) {
		if failure := f.verifyQueries(&f.query)[0]; failure != nil {
			return convertHintToError(convertVerdict(*failure))
		}
		f.verifiedKey = key
	}
	return nil
}

func (f *feedStream) sendResponses(ctx context.Context, send func(*devicev1.WatchResultsResponse) error) error {
	var sendTime time.Time
	for {
		response, scanError := f.readResponse(ctx)
		// The key is checked after the read, so no result follows its revocation in the log.
		if err := f.checkKey(); err != nil {
			return err
		}
		if response != nil || scanError == nil && time.Since(sendTime) >= feed.HeartbeatInterval {
			if response == nil {
				response = new(devicev1.WatchResultsResponse)
			}
			response.Cursor, response.Epoch = f.formatCursor(feed.Position(f.scan.GetPosition())), f.config.Manifest.GetLatest().Epoch
			if err := send(response); err != nil {
				return err
			}
			sendTime = time.Now()
		}
		if errors.Is(scanError, ledger.ErrPruned) {
			return f.explainPrunedCursor(ctx)
		} else if scanError != nil {
			return f.explainScanError(scanError)
		}
		if published := f.feeds.getPublicationSignal(); f.scan.IsAtEnd() {
			precisetimer.SleepUnlessCanceled(ctx, minFeedInterval-time.Since(sendTime))
			select {
			case <-published:
			case <-time.After(feed.HeartbeatInterval - time.Since(sendTime)):
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// readResponse advances the scan by up to one page. The response is nil if that has no result.
func (f *feedStream) readResponse(ctx context.Context) (_ *devicev1.WatchResultsResponse, err error) {
	var certificates []*record.Certificate
	outputBytes, hasRoom := 0, true
	for start := time.Now(); err == nil && hasRoom; hasRoom = hasRoom && !f.scan.IsAtEnd() && time.Since(start) < maxPageTime {
		err = f.scan.Advance(ctx, func(next *record.Certificate) bool {
			certificates, outputBytes = append(certificates, next), outputBytes+len(next.Outcome.Record.Output)
			hasRoom = len(certificates) < feed.MaxPageResults && outputBytes < feed.MaxPageOutputBytes
			return hasRoom
		})
	}
	heldBytes := f.scan.EstimateMemoryBytes()
	getCall(ctx).lease.AddHeldBytes(heldBytes - f.heldBytes)
	switch f.heldBytes = heldBytes; {
	case len(certificates) == 0:
		return nil, err
	case f.view == devicev1.ResultView_RESULT_VIEW_POSITIONS:
		return &devicev1.WatchResultsResponse{Positions: feed.EncodePositions(f.config.Manifest.ID(), certificates)}, err
	case f.view == devicev1.ResultView_RESULT_VIEW_PROOFS:
		return &devicev1.WatchResultsResponse{Proofs: feed.EncodeProofs(certificates)}, err
	}
	return &devicev1.WatchResultsResponse{Proofs: feed.EncodeProofs(certificates), Results: f.describeResults(certificates)}, err
}

func (s *Server) describeResults(certificates []*record.Certificate) []*devicev1.Result {
	results := make([]*devicev1.Result, len(certificates))
	for index, proof := range certificates {
		outcome := proof.Outcome.Record
		results[index] = &devicev1.Result{
			JobId: s.config.Manifest.GetLatest().FormatJobID(outcome.JobID), Status: outcome.Status.String(), Output: strings.ToValidUTF8(string(outcome.Output), "\uFFFD"),
			Kernel: proof.Request.Kernel, Reference: proof.Request.Reference, Cursor: s.formatCursor(feed.GetPosition(proof).GetSuccessor()),
		}
	}
	return results
}

func (s *Server) formatCursor(position feed.Position) string {
	return feed.FormatCursor(s.config.Manifest.ID(), position)
}

func (f *feedStream) explainPrunedCursor(ctx context.Context) error {
	position := feed.Position(f.scan.GetPosition())
	resume, err := f.config.Outcomes.FindResumePosition(ctx, f.query.Principal.Owner, ledger.Position(position.GetSuccessor()))
	if err != nil {
		return f.explainScanError(err)
	}
	resumeCursor := f.formatCursor(feed.Position(resume))
	pruned := newError(connect.CodeOutOfRange, "this seat has pruned results after the cursor %s; it can resume at %s", f.formatCursor(position), resumeCursor)
	pruned.Meta().Set(feed.ResumeCursorHeader, resumeCursor)
	return pruned
}

// explainScanError returns a refusal, or err if that is nil or the end of the call.
func (s *Server) explainScanError(err error) error {
	if err == nil || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return convertHintToError(s.explainLookupError(err))
}
