package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"mime"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/descriptors"
)

const (
	sourceHTTP = "http"
	jobsPath   = "/v1/jobs"

	defaultPostWait = 30 * time.Second
	maxWait         = 5 * time.Minute

	// http2WindowBytes holds the largest input, so that an upload waits for no window update.
	http2WindowBytes = 16 << 20
	// maxHTTP2Streams lets one connection carry the waiting requests of many devices.
	maxHTTP2Streams = 10_000
	// maxHTTP2FrameBytes bounds the buffer that each connection keeps.
	maxHTTP2FrameBytes = 16 << 10

	// After a body above maxSmallBodyBytes, crypto/tls keeps a buffer of about 37 KB, which more than doubles the
	// connection's memory. Such a connection is closed if the gateway has more than this many, or half as many for
	// HTTP/2, which needs twice the memory.
	maxSmallBodyBytes   = 8 << 10
	maxLargeConnections = 6000
)

var postOptionNames = append(slices.Clone(jobOptionNames), "wait")

func (g *gateway) serveHTTP(ctx context.Context) (err error) {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+jobsPath, g.newHandler(g.handlePost))
	mux.HandleFunc("GET "+jobsPath+"/{key}", g.newHandler(g.handleGet))
	mux.HandleFunc("OPTIONS /", handlePreflight)
	mux.HandleFunc("/", func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && request.URL.Path == jobsPath+"//" { // A wildcard does not match %2F alone.
			request.SetPathValue("key", "/")
			g.newHandler(g.handleGet)(response, request)
			return
		}
		g.writeRefusal(newExchange(response, request), errUnknownRoute)
	})
	g.addHealthRoutes(mux)
	server := &http.Server{Addr: g.config.HTTP.ListenAddress, Handler: mux, HTTP2: &http.HTTP2Config{
		MaxConcurrentStreams: maxHTTP2Streams, MaxReadFrameSize: maxHTTP2FrameBytes, WriteByteTimeout: transferTimeout,
		MaxReceiveBufferPerConnection: http2WindowBytes, MaxReceiveBufferPerStream: http2WindowBytes,
	}}
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			g.metrics.connectionCount.Add(1)
		case http.StateClosed, http.StateHijacked:
			g.metrics.connectionCount.Add(-1)
		}
	}
	if g.config.HTTP.Plaintext {
		server.Protocols = new(http.Protocols)
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetUnencryptedHTTP2(true)
	} else if server.TLSConfig, err = g.newTLSConfig(); err != nil {
		return err
	}
	return g.runServer(ctx, server, descriptors.GetBudget().AcceptedCount)
}

// handlePreflight lets any web page call the gateway. That is safe because such a page must supply a token itself.
func handlePreflight(response http.ResponseWriter, _ *http.Request) {
	response.Header().Set("Access-Control-Allow-Origin", "*")
	response.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Idempotency-Key")
	response.Header().Set("Access-Control-Max-Age", "86400")
	response.WriteHeader(http.StatusNoContent)
}

// newHandler authenticates each request, and turns the error of handle into a refusal.
func (g *gateway) newHandler(handle func(*exchange, *Device) error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		x := newExchange(response, request)
		_, token, isBasic := request.BasicAuth()
		if scheme, text, _ := strings.Cut(request.Header.Get("Authorization"), " "); !isBasic && strings.EqualFold(scheme, "Bearer") {
			token = strings.TrimSpace(text)
		}
		device, err := g.devices.authenticateToken(token)
		if err == nil {
			err = handle(x, device)
		}
		if err != nil {
			g.writeRefusal(x, err)
		}
	}
}

func parseWait(options url.Values, defaultWait time.Duration) (time.Duration, error) {
	if !options.Has("wait") {
		return defaultWait, nil
	}
	wait, err := time.ParseDuration(options.Get("wait"))
	if err != nil || wait < 0 || wait > maxWait {
		return 0, newRequestError("wait is %.40q, expected a duration from 0s to %s, such as 30s", options.Get("wait"), maxWait)
	}
	return wait, nil
}

// parsePost returns a request that has a key.
func parsePost(request *http.Request) (parsed jobRequest, wait time.Duration, _ error) {
	options, err := parseOptions(request.URL.RawQuery, postOptionNames)
	if err != nil {
		return parsed, 0, err
	}
	for _, key := range request.Header.Values("Idempotency-Key") {
		if len(key) >= 2 && key[0] == '"' && key[len(key)-1] == '"' {
			key = key[1 : len(key)-1]
		}
		if options.Has("key") && options.Get("key") != key {
			return parsed, 0, newRequestError("the request has two idempotency keys")
		}
		options.Set("key", key)
	}
	if encoding := request.Header.Get("Content-Encoding"); encoding != "" && !strings.EqualFold(encoding, "identity") {
		return parsed, 0, fmt.Errorf("%w, but its Content-Encoding is %.40q", errUnsupportedBody, encoding)
	}
	if parsed, err = parseJobRequest(options); err != nil {
		return parsed, 0, err
	} else if parsed.key == "" {
		parsed.key, parsed.hasRandomKey = rand.Text(), true
	}
	if contentType := request.Header.Get("Content-Type"); strings.HasPrefix(strings.ToLower(contentType), "multipart/") {
		_, parameters, _ := mime.ParseMediaType(contentType) // An error leaves no boundary.
		if parsed.formBoundary = parameters["boundary"]; parsed.formBoundary == "" {
			return parsed, 0, errUnexpectedForm
		}
	}
	wait, err = parseWait(options, defaultPostWait)
	return parsed, wait, err
}

func (g *gateway) exceedsConnectionMemory(request *http.Request) bool {
	isLarge := request.TLS != nil && (request.ContentLength < 0 || request.ContentLength > maxSmallBodyBytes)
	return isLarge && g.metrics.connectionCount.Load()*int64(request.ProtoMajor) > maxLargeConnections
}

func (g *gateway) handlePost(x *exchange, device *Device) error {
	parsed, wait, err := parsePost(x.request)
	if err != nil {
		return err
	}
	x.key = parsed.key
	if g.exceedsConnectionMemory(x.request) {
		x.response.Header().Set("Connection", "close")
	}
	job, err := g.acceptJob(x.request.Context(), device, &parsed, x, x.request.ContentLength)
	if err != nil {
		return err
	}
	_, x.key = job.GetKey()
	g.unstoredJobs.remove(device.Name, x.key)
	if err := x.writeJob(job, wait); err != nil {
		if parsed.hasRandomKey {
			g.unstoredJobs.add(device.Name, x.key, parsed.computeDigest())
		}
		x.writeRefusal(g.reportUnstoredJob(x.key, parsed.hasRandomKey, err))
	}
	return nil
}

func (g *gateway) handleGet(x *exchange, device *Device) error {
	options, err := parseOptions(x.request.URL.RawQuery, []string{"wait"})
	wait, waitError := parseWait(options, 0)
	if err := cmp.Or(err, waitError, validateKey(x.request.PathValue("key"))); err != nil {
		return err
	}
	x.key = x.request.PathValue("key")
	job, err := g.outbox.Find(device.Name, x.key)
	if err != nil {
		return err
	}
	g.unstoredJobs.remove(device.Name, x.key)
	if err := x.writeJob(job, wait); err != nil {
		x.writeRefusal(g.reportUnstoredJob(x.key, false, err))
	}
	return nil
}

func (g *gateway) writeRefusal(x *exchange, err error) {
	x.writeRefusal(g.reportRefusal(sourceHTTP, x.key, err))
}
