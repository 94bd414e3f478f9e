package gateway

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/gateway/outbox"
)

// The values of notice.Status.
const (
	statusPending = "pending"
	statusFailed  = "failed"
	statusRefused = "refused"
	// statusUnstored is that of a job that runs, but would not survive a crash.
	statusUnstored = "unstored"
)

// notice is the JSON that a device gets instead of a certificate.
type notice struct {
	Status string `json:"status"`
	Key    string `json:"key,omitempty"`
	// Code names the kind of a refusal.
	Code   string `json:"code,omitempty"`
	Reason string `json:"reason,omitempty"`
	// RetryAfterSeconds is 0 for a refusal that the same request would get again.
	RetryAfterSeconds int `json:"retry_after_s,omitempty"`
	// Topic and InputSHA256 identify a refused MQTT message.
	Topic       string `json:"topic,omitempty"`
	InputSHA256 string `json:"input_sha256,omitempty"`

	httpStatus int
}

func (n *notice) encode() []byte {
	content, _ := json.Marshal(n) // Strings and integers always encode.
	return append(content, '\n')
}

var (
	errUnsupportedBody = errors.New("the body must be the input's bytes alone")
	errUnknownRoute    = errors.New("the gateway serves POST /v1/jobs and GET /v1/jobs/KEY")
)

const codeInternal = "internal"

// refusalKinds gives each error its notice. The last matches any error.
var refusalKinds = []struct {
	err               error
	code              string
	httpStatus        int
	retryAfterSeconds int
}{
	{errInvalidRequest, "invalid_request", http.StatusBadRequest, 0},
	{outbox.ErrIncompleteInput, "incomplete_input", http.StatusRequestTimeout, 1},
	{errInvalidToken, "unauthenticated", http.StatusUnauthorized, 0},
	{ErrUnknownDevice, "unauthenticated", http.StatusUnauthorized, 0},
	{client.ErrUnauthorized, "not_enrolled", http.StatusForbidden, 0},
	{outbox.ErrNotFound, "not_found", http.StatusNotFound, 0},
	{errUnknownRoute, "unknown_route", http.StatusNotFound, 0},
	{outbox.ErrConflict, "conflict", http.StatusConflict, 0},
	{outbox.ErrInputTooLarge, "input_too_large", http.StatusRequestEntityTooLarge, 0},
	{errUnsupportedBody, "unsupported_body", http.StatusUnsupportedMediaType, 0},
	{outbox.ErrTooManyJobs, "too_many_jobs", http.StatusTooManyRequests, 1},
	{outbox.ErrDiskFull, "disk_full", http.StatusInsufficientStorage, 10},
	{nil, codeInternal, http.StatusInternalServerError, 10},
}

func newRefusal(key string, err error) *notice {
	refusal := &notice{Status: statusRefused, Key: key, Reason: err.Error()}
	for _, kind := range refusalKinds {
		if kind.err == nil || errors.Is(err, kind.err) {
			refusal.Code, refusal.httpStatus, refusal.RetryAfterSeconds = kind.code, kind.httpStatus, kind.retryAfterSeconds
			break
		}
	}
	return refusal
}

// reportRefusal counts err, and returns the notice for its device.
func (g *gateway) reportRefusal(source, key string, err error) *notice {
	refusal := newRefusal(key, err)
	if g.metrics.refusals.WithLabelValues(source, refusal.Code).Inc(); refusal.Code == codeInternal {
		g.logger.Error("cannot take a job", "source", source, "error", err)
		refusal.Reason = "the gateway met an error, which its log has" // The error may name files, and the caller may be anonymous.
	}
	return refusal
}

// reportUnstoredJob is reportRefusal for an error of outbox.Job.Store. Clients and proxies repeat a request after a 503 by
// themselves, which is safe across a restart of the gateway only with the device's own key.
func (g *gateway) reportUnstoredJob(key string, hasRandomKey bool, err error) *notice {
	reply := g.reportRefusal(sourceHTTP, key, err)
	reply.Status, reply.Reason = statusUnstored, "the job may run, but is not stored; keep its input, and repeat the request with this key: "+reply.Reason
	if !hasRandomKey {
		reply.httpStatus = http.StatusServiceUnavailable
	}
	return reply
}

// encodeResult returns the certificate, which may prove a failure, or else a notice.
func encodeResult(key string, result *outbox.Result) []byte {
	if result.Certificate != nil {
		return result.Certificate
	}
	return (&notice{Status: statusFailed, Key: key, Reason: result.Failure}).encode()
}
