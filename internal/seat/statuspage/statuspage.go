// Package statuspage serves a seat's status page and the JSON behind it.
//
// Invariants:
//   - Without a credential, no answer holds a job's ID, request or output.
//   - A device or reader token opens the jobs of its own owner. The operator token opens all jobs,
//     as the seat's ledger files do.
//   - The page loads nothing from another origin, and inserts data only as text nodes.
//   - Memory is bounded, and at most one request at a time reads jobs from the ledger.
package statuspage

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed assets
var embeddedFiles embed.FS

// Config holds the page's dependencies. Its functions are called concurrently.
type Config struct {
	Manifest      *manifest.Manifest
	Owner         record.Owner
	Ledger        *ledger.Ledger
	OperatorToken string
	GetStatus     func() *devicev1.Status
	GetCounters   func() Counters
	ListWorkers   func(record.Owner) []scheduler.Worker
	// Recorder has this seat's own steps in recent jobs.
	Recorder *jobtrace.Recorder
	// FetchEvents asks a worker of Owner for its steps in the job with a request digest.
	FetchEvents func(context.Context, record.Endpoint, record.Digest) []jobtrace.Event
	// AuthorizeReader returns the device or reader whose bearer token the request carries. It must refuse a scoped reader.
	AuthorizeReader func(*http.Request) (record.Principal, error)
}

// Page is an http.Handler. Call Run to fill its charts.
type Page struct {
	config     Config
	mux        *http.ServeMux
	histories  map[string]*history
	evidence   evidenceCache
	recent     recentJobs
	slowest    slowJobs
	finalTimes finalTimes
	delays     seatDelays
	outages    workerOutages
	jobReads   *semaphore.Weighted
}

// New returns a page with an empty history.
func New(config Config) *Page {
	p := &Page{config: config, mux: http.NewServeMux(), histories: newHistories(), jobReads: semaphore.NewWeighted(1)}
	assets, _ := fs.Sub(embeddedFiles, "assets") // Fails only for a malformed path.
	p.mux.Handle("GET /", http.FileServerFS(assets))
	p.mux.HandleFunc("GET /page/overview", p.serveOverview)
	p.mux.HandleFunc("GET /page/jobs", p.requireCredential(p.serveRecentJobs))
	p.mux.HandleFunc("GET /page/timeline", p.requireCredential(p.serveTimeline))
	return p
}

func (p *Page) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("Cache-Control", "no-store")
	p.mux.ServeHTTP(writer, request)
}

// overview is everything that the page shows without a credential.
type overview struct {
	Consortium string          `json:"consortium"`
	Status     json.RawMessage `json:"status"`
	History    []point         `json:"history"`
	Evidence   []evidenceRow   `json:"evidence"`
	// Delays is indexed like the owners of Status.
	Delays [record.OwnerCount]delaySummary `json:"delays"`
	// EvidenceError says why Evidence is absent, as it is during a rebuild of the ledger's index.
	EvidenceError string `json:"evidence_error,omitempty"`
}

func (p *Page) serveOverview(writer http.ResponseWriter, request *http.Request) {
	selected := p.histories[request.FormValue("range")]
	if selected == nil {
		http.Error(writer, "range must be 5m or 24h", http.StatusBadRequest)
		return
	}
	status, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(p.config.GetStatus())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	answer := overview{Consortium: p.config.Manifest.Name, Status: status, History: selected.listPoints(), Delays: p.delays.summarize()}
	if answer.Evidence, err = p.listEvidence(); err != nil {
		answer.EvidenceError = err.Error()
	}
	operator.WriteJSON(writer, answer)
}

// readPermission reports whether a credential opens the jobs that a device owner had in an epoch.
type readPermission func(owner record.Owner, epoch uint32) bool

// jobRead returns the value to send as JSON, or an error with its HTTP status.
type jobRead func(*http.Request, readPermission) (answer any, status int, err error)

// requireCredential serves read, one request at a time, if the bearer token is valid. The next one need not wait for a slow client.
func (p *Page) requireCredential(read jobRead) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		mayRead := func(record.Owner, uint32) bool { return true }
		if !operator.HasToken(request, p.config.OperatorToken) {
			principal, err := p.config.AuthorizeReader(request)
			if err != nil {
				writer.Header().Set("WWW-Authenticate", "Bearer")
				http.Error(writer, "the token is neither this seat's operator token nor a valid reader token for this seat, without a grant", http.StatusUnauthorized)
				return
			}
			joinEpoch := p.config.Manifest.GetLatest().GetJoinEpoch(principal.Owner)
			mayRead = func(owner record.Owner, epoch uint32) bool { return owner == principal.Owner && epoch >= joinEpoch }
		}
		if answer, status, err := p.readInTurn(read, request, mayRead); err != nil {
			http.Error(writer, err.Error(), status)
		} else {
			operator.WriteJSON(writer, answer)
		}
	}
}

func (p *Page) readInTurn(read jobRead, request *http.Request, mayRead readPermission) (any, int, error) {
	if err := p.jobReads.Acquire(request.Context(), 1); err != nil {
		return nil, http.StatusServiceUnavailable, err
	}
	defer p.jobReads.Release(1)
	return read(request, mayRead)
}
