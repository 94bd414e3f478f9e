package operator

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	statusPath      = "/v1/status"
	enrollmentsPath = "/v1/enrollments"
	principalsPath  = "/v1/principals"
	archivePath     = "/v1/ledger/archive"
	prunePath       = "/v1/ledger/prune"

	maxBodyBytes = 16 << 20
	// workerStartGrace is how long a started seat is ready without workers, which a script may start only afterwards.
	workerStartGrace = 5 * time.Second
)

// Config holds the dependencies of the endpoint.
type Config struct {
	Owner record.Owner
	// Address is the configured host:port. Its host name is an allowed value of the Host header.
	Address  string
	Token    string
	Backend  Backend
	Ledger   Ledger
	Gatherer prometheus.Gatherer
	// ListPrincipals is called only while the seat is ready or stalled.
	ListPrincipals func(record.Role) []Principal
	// CheckFormerKey returns the principal's current key, and whether the enrollment's may be one that it has lost.
	CheckFormerKey func(record.Enrollment) (currentKey record.PublicKey, mayBeFormer bool)
	// ProposeAmendment is called only while the seat is ready.
	ProposeAmendment func(context.Context, *record.SignedAmendment) error
	// ListKernels and ApproveKernel are called only while the seat is ready.
	ListKernels   func() []Kernel
	ApproveKernel func(context.Context, *payload.Approval) error
	// StatusPage serves every other GET request, and checks credentials itself. It may be nil.
	StatusPage http.Handler
	Logger     *slog.Logger
}

// statusError is an error with the HTTP status code that reports it.
type statusError struct {
	code int
	error
}

// NewHandler returns the endpoint's handler.
func NewHandler(config Config) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", config.serveReadiness)
	mux.Handle("GET /metrics", promhttp.HandlerFor(config.Gatherer, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET "+statusPath, func(writer http.ResponseWriter, _ *http.Request) {
		WriteJSON(writer, config.Backend.GetStatus())
	})
	mux.Handle("GET "+principalsPath, requireToken(config.Token, config.servePrincipals))
	mux.Handle("POST "+enrollmentsPath, newMutationHandler(config.Token, config.applyEnrollments))
	mux.Handle("POST "+archivePath, newMutationHandler(config.Token, config.archiveLedger))
	mux.Handle("POST "+prunePath, newMutationHandler(config.Token, config.pruneLedger))
	mux.Handle("POST "+amendmentsPath, newMutationHandler(config.Token, config.proposeAmendment))
	mux.Handle("GET "+kernelsPath, requireToken(config.Token, config.serveKernels))
	mux.Handle("POST "+kernelsPath, newMutationHandler(config.Token, config.approveKernel))
	if config.StatusPage != nil {
		mux.Handle("GET /", config.StatusPage)
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		if !config.isAllowedHost(request.Host) {
			http.Error(writer, "Host header must be an IP address, localhost or the host of operator_address", http.StatusForbidden)
			return
		}
		if HasToken(request, config.Token) {
			transport.GetLease(request.Context()).Authenticate(transport.AccountExempt)
		}
		mux.ServeHTTP(writer, request)
	})
}

// isAllowedHost prevents DNS rebinding, in which a browser sends another site's name as the host.
func (c *Config) isAllowedHost(header string) bool {
	host := (&url.URL{Host: header}).Hostname()
	_, err := netip.ParseAddr(host)
	return err == nil || strings.EqualFold(host, "localhost") || strings.EqualFold(host, (&url.URL{Host: c.Address}).Hostname())
}

func (c *Config) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	switch status := c.Backend.GetStatus(); {
	case status.Phase != PhaseReady:
		http.Error(writer, string(status.Phase), http.StatusServiceUnavailable)
	case status.OwnersWithWorkers < record.VoteQuorum && status.TimeSinceReady >= workerStartGrace:
		http.Error(writer, "too_few_workers", http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(writer, status.Phase)
	}
}

// HasToken reports whether request carries the bearer token. An empty token matches nothing.
func HasToken(request *http.Request, token string) bool {
	return token != "" && subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+token)) == 1
}

func requireToken(token string, serve http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !HasToken(request, token) {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(writer, "bearer token does not match the seat's operator_token_file", http.StatusUnauthorized)
			return
		}
		serve(writer, request)
	}
}

// newMutationHandler checks the bearer token, decodes the JSON body and encodes the result of apply.
func newMutationHandler[Request, Response any](token string, apply func(context.Context, *Request) (Response, error)) http.HandlerFunc {
	return requireToken(token, func(writer http.ResponseWriter, request *http.Request) {
		var body Request
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodyBytes))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&body); err != nil {
			http.Error(writer, "invalid request body: "+err.Error(), http.StatusBadRequest)
			return
		}
		response, err := apply(request.Context(), &body)
		if failure, ok := errors.AsType[statusError](err); ok {
			http.Error(writer, err.Error(), failure.code)
		} else if err != nil {
			http.Error(writer, err.Error(), http.StatusConflict)
		} else {
			WriteJSON(writer, response)
		}
	})
}

// WriteJSON answers a request with value.
func WriteJSON(writer http.ResponseWriter, value any) {
	writer.Header().Set("Content-Type", "application/json")
	// An error means that the client has disconnected.
	_ = json.NewEncoder(writer).Encode(value)
}
