package gateway

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/kaldmark-port/tallyport/internal/gateway/outbox"
)

const (
	// transferTimeout ends a body that makes no progress, and a response that the client does not take.
	transferTimeout = 30 * time.Second
	// drainTimeout and maxDrainBytes bound the reading of a refused body.
	drainTimeout  = 10 * time.Second
	maxDrainBytes = 64 << 20
)

// exchange is one HTTP request with its response. It ignores the errors of writes and deadlines, which mean that the client
// is gone. A retry gets the same response.
type exchange struct {
	response   http.ResponseWriter
	request    *http.Request
	controller *http.ResponseController
	// key is empty until the request has shown a valid one.
	key string
	// extendedAt is when the read deadline was last set.
	extendedAt  time.Time
	hasReadBody bool
}

func newExchange(response http.ResponseWriter, request *http.Request) *exchange {
	return &exchange{response: response, request: request, controller: http.NewResponseController(response), hasReadBody: request.ContentLength == 0}
}

// Read reads the request's body.
func (x *exchange) Read(buffer []byte) (int, error) {
	if now := time.Now(); now.Sub(x.extendedAt) > time.Second {
		x.extendedAt = now
		_ = x.controller.SetReadDeadline(now.Add(transferTimeout))
	}
	byteCount, err := x.request.Body.Read(buffer)
	if err == io.EOF {
		x.hasReadBody = true
		_ = x.controller.SetReadDeadline(time.Time{}) // Its expiry would cancel the request's context.
	}
	return byteCount, err
}

// writeJob responds with the job's result, or stores the job once wait or the request has ended. After an error the job still runs.
func (x *exchange) writeJob(job *outbox.Job, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(x.request.Context(), wait)
	defer cancel()
	switch result := job.WaitForResult(ctx); {
	case result == nil:
		if err := job.Store(); err != nil {
			return err
		}
		x.response.Header().Set("Location", jobsPath+"/"+url.PathEscape(x.key))
		x.writeJSON(http.StatusAccepted, (&notice{Status: statusPending, Key: x.key, Reason: job.ExplainDelay()}).encode())
	case result.Failure == "":
		x.writeJSON(http.StatusOK, result.Certificate)
	default:
		x.writeJSON(http.StatusFailedDependency, encodeResult(x.key, result))
	}
	return nil
}

func (x *exchange) writeJSON(status int, content []byte) {
	header := x.response.Header()
	header.Set("Content-Type", "application/json")
	header.Set("Content-Length", strconv.Itoa(len(content)))
	header.Set("Cache-Control", "no-store")
	header.Set("Access-Control-Allow-Origin", "*")
	header.Set("Access-Control-Expose-Headers", "*")
	if x.key != "" {
		header.Set("Idempotency-Key", x.key)
	}
	_ = x.controller.SetWriteDeadline(time.Now().Add(transferTimeout))
	x.response.WriteHeader(status)
	_, _ = x.response.Write(content)
}

func (x *exchange) writeRefusal(refusal *notice) {
	header := x.response.Header()
	if refusal.RetryAfterSeconds > 0 {
		header.Set("Retry-After", strconv.Itoa(refusal.RetryAfterSeconds))
	}
	if refusal.httpStatus == http.StatusUnauthorized {
		header["Www-Authenticate"] = []string{`Basic realm="tallyport"`, `Bearer realm="tallyport"`}
	}
	// Many clients of HTTP/1.1 read only after they have sent the whole body, and would report a reset instead of the refusal.
	drains := x.request.ProtoMajor == 1 && !x.hasReadBody
	if drains {
		header.Set("Connection", "close")
		_ = x.controller.EnableFullDuplex()
	}
	x.writeJSON(refusal.httpStatus, refusal.encode())
	if drains && x.controller.Flush() == nil && x.controller.SetReadDeadline(time.Now().Add(drainTimeout)) == nil {
		_, _ = io.CopyN(io.Discard, x.request.Body, maxDrainBytes)
	}
}
