package deviceapi

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"
)

// NewRefusalHandler returns a handler that refuses every request, in the protocol of that request.
func NewRefusalHandler(retryAfter time.Duration, reason string) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = errorWriter.Write(writer, request, newRefusal(retryAfter, reason)) // It fails only if the client has left.
	})
}

// shutdownInterceptor turns the cancellation of a call into a refusal. If its client still listens, the seat is stopping.
type shutdownInterceptor struct{}

func convertCancellation(err error) error {
	if errors.Is(err, context.Canceled) {
		return newRefusal(staleRetryAfter, "the seat is stopping")
	}
	return err
}

func (shutdownInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, convertCancellation(err)
	}
}

func (shutdownInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return convertCancellation(next(ctx, conn))
	}
}

func (shutdownInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
