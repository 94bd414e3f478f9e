// Package feedtest makes a real seat lie about its feed.
package feedtest

import (
	"context"
	"net"
	"net/http"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/feed"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Page is the content of one response, in any view.
type Page struct {
	Certificates []*record.Certificate
	Next         feed.Position
}

// Lie sends any pages instead of a true one. Its error ends the stream.
type Lie func(ctx context.Context, view devicev1.ResultView, truth Page, send func(Page) error) error

type liar struct {
	id     record.ConsortiumID
	honest devicev1connect.FeedServiceClient
	lie    Lie
}

// NewLiar returns a handler that passes the feed of the real seat at address through lie.
func NewLiar(m *manifest.Manifest, seat record.Owner, network transport.Network, address string, lie Lie) http.Handler {
	connection := &http.Transport{
		ForceAttemptHTTP2: true, DisableKeepAlives: true, TLSClientConfig: transport.NewClientTLSConfig(nil, m.Owners[seat].SeatTLSKey),
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return network.Dial(ctx, address) },
	}
	_, handler := devicev1connect.NewFeedServiceHandler(liar{m.ID(), devicev1connect.NewFeedServiceClient(&http.Client{Transport: connection}, "https://"+address), lie})
	return handler
}

func (l liar) WatchResults(ctx context.Context, request *devicev1.WatchResultsRequest, stream *connect.ServerStream[devicev1.WatchResultsResponse]) error {
	incoming, _ := connect.CallInfoForHandlerContext(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ctx, outgoing := connect.NewClientContext(ctx)
	outgoing.RequestHeader().Set("Authorization", incoming.RequestHeader().Get("Authorization"))
	view := request.GetView()
	request.View = devicev1.ResultView_RESULT_VIEW_PROOFS
	truths, err := l.honest.WatchResults(ctx, request)
	if err != nil {
		return err
	}
	for truths.Receive() {
		var truth Page
		if truth.Next, err = feed.ParseCursor(l.id, truths.Msg().GetCursor()); err == nil && len(truths.Msg().GetProofs()) > 0 {
			truth.Certificates, err = feed.DecodeProofs(l.id, truths.Msg().GetProofs())
		}
		if err == nil {
			err = l.lie(ctx, view, truth, func(page Page) error { return stream.Send(l.encodePage(view, page)) })
		}
		if err != nil {
			return err
		}
	}
	return truths.Err()
}

func (l liar) encodePage(view devicev1.ResultView, page Page) *devicev1.WatchResultsResponse {
	response := &devicev1.WatchResultsResponse{Cursor: feed.FormatCursor(l.id, page.Next)}
	if view == devicev1.ResultView_RESULT_VIEW_POSITIONS {
		response.Positions = feed.EncodePositions(l.id, page.Certificates)
	} else if len(page.Certificates) > 0 {
		response.Proofs = feed.EncodeProofs(page.Certificates)
	}
	return response
}

// DropResults omits the jobs whose sequence is divisible by divisor, in both views, so that such liars agree.
func DropResults(divisor uint64) Lie {
	return func(_ context.Context, _ devicev1.ResultView, truth Page, send func(Page) error) error {
		page := Page{Next: truth.Next}
		for _, next := range truth.Certificates {
			if next.Request.JobID.Sequence%divisor != 0 {
				page.Certificates = append(page.Certificates, next)
			}
		}
		return send(page)
	}
}
