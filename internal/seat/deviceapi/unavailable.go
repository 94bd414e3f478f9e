package deviceapi

import (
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
