// Package deviceapi serves devices and readers: submissions, proofs and status.
//
// Every call that waits for the log is a session with subscriptions. Invariants:
//   - A subscription is registered before its query is checked, and the seat appends an entry to the
//     ledger before it calls Publish. So each record is either published to it or found by its lookup,
//     which is repeated when the seat skips heights.
//   - A subscription receives no record until a signature has authorized it, and none after the key
//     of that signature was replaced or revoked.
//   - Publish and Notify only append to queues. A session's own goroutine builds and writes proofs.
//   - An idle stream has no goroutine beyond its handler's.
package deviceapi

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// maxRequestBytes leaves room for the envelope around a query batch.
const maxRequestBytes = deviceprotocol.MaxQueryBatchBytes + 64

// Backend is what the API needs from the seat. Its methods are called concurrently.
type Backend interface {
	// Submit returns one verdict for each request. A verdict other than Refused and Unauthorized
	// implies a valid signature.
	Submit(requests []intake.Request) []intake.Verdict
	// GetDeviceHead returns the sequence and digest of a device's newest applied request, or zeros.
	GetDeviceHead(device record.DeviceID) (sequence uint64, digest record.Digest)
	// GetPrincipalKey returns the current key of principal. The key is zero if it was revoked.
	GetPrincipalKey(principal record.Principal) (key record.PublicKey, known bool)
	// GetStatus returns a new message. It must not block.
	GetStatus() *devicev1.Status
}

// Window is the part of *intake.Window in which submissions wait before their check.
type Window interface {
	// Reserve returns for how many of count requests of owner it got room, or 0 at deadline or the end of ctx.
	Reserve(ctx context.Context, owner record.Owner, count int, deadline time.Time) int
	// Release ends a reservation, after Backend.Submit has taken its requests.
	Release(owner record.Owner, count int)
}

// Ledger is the part of *ledger.Ledger that the API reads.
type Ledger interface {
	GetLastHeight() uint64
	ListGaps() []ledger.Range
	ListPruned() []ledger.Range
	ReadCheckpoints(firstHeight uint64, maxCount int) []record.SignedCheckpoint
	FindJob(id record.JobID) (*ledger.Job, error)
	FindByReference(owner record.Owner, reference string, limit int, match func(*record.Request) bool) ([]*record.Ack, []ledger.Range, error)
	ProveOutcome(entry *record.LedgerEntry, recordIndex int) (*record.Certificate, error)
}

// Config holds a Server's dependencies.
type Config struct {
	Manifest *manifest.Manifest
	// Owner is the owner of this seat.
	Owner    record.Owner
	Backend  Backend
	Window   Window
	Ledger   Ledger
	Logger   *slog.Logger
	Recorder *jobtrace.Recorder
	// ListKernels returns nil while the seat cannot tell.
	ListKernels func(includesOffers bool) *devicev1.ListKernelsResponse
	// Outcomes reads the same ledger for the feed of results.
	Outcomes *ledger.OutcomeReader
	// FetchInput asks the workers of Owner. Its error wraps keptinput.ErrNotKept if none has the input.
	FetchInput func(ctx context.Context, digest record.Digest, inputBytes int) ([]byte, error)
	// ListRelays, unless nil, returns the workers of an owner that are up. isKnown is false while the seat catches up.
	ListRelays func(record.Owner) (relays []record.Endpoint, isKnown bool)
	// IsStateCurrent, unless nil, is false while the log may have gone on without this seat.
	IsStateCurrent func() bool
	// IsJobOpen, unless nil, reports whether the applied log has request, and no outcome of it.
	IsJobOpen func(request *record.Request) bool
	// IsDeviceReserved, unless nil, reports whether a device belonged to a former owner of its seat.
	IsDeviceReserved func(record.DeviceID) bool
	// FindDepartedKey, unless nil, returns the key with which such a device may still collect its own jobs, or zero.
	FindDepartedKey func(record.DeviceID) record.PublicKey
	// WrapAnswerWriter, if set, wraps the writer of all streams. Only tests and the lab set it.
	WrapAnswerWriter func(AnswerWriter) AnswerWriter
}

// Stats is a snapshot of the server's gauges and counters.
type Stats struct {
	OpenStreams, OpenSubscriptions int64
	// Submissions and Collections count queries, and Answers counts what was sent for them.
	Submissions, Collections, Answers uint64
	// Refusals and Unauthorized count the answers of those kinds.
	Refusals, Unauthorized uint64
	// SlowStreams counts the streams that were closed because the client did not read.
	SlowStreams uint64
}

// Server is the http.Handler of the device API. It is safe for concurrent use.
type Server struct {
	writeAnswers AnswerWriter
	config       Config
	mux          *http.ServeMux
	limits       *limits
	// enrollmentCounts advances whenever a key of that owner may have changed.
	enrollmentCounts [record.OwnerCount]atomic.Uint64
	openStreams      atomic.Int64
	connections      connectionChecker
	feeds            feedStreams
	// skippedHeight is the newest height that was never published.
	skippedHeight atomic.Uint64
	// firstUnpruned caches the checkpoint that follows the pruned heights.
	firstUnpruned atomic.Pointer[record.Checkpoint]

	// mutex also guards the queues and tables of every session.
	mutex sync.Mutex
	// subscriptions holds the first of each job's linked subscriptions. Guarded by mutex.
	subscriptions map[record.JobID]*subscription
	// ownerCounts counts the authorized collections and the admitted requests. resubmissionCount counts the
	// other submissions, which anybody may have sent. Guarded by mutex.
	ownerCounts       [record.OwnerCount]int64
	resubmissionCount int64
	// collections holds the authorized collections by their signer. Guarded by mutex.
	collections map[record.Principal]map[*subscription]struct{}
	// pendingRecounts holds the principals that runRecounts has yet to check. Guarded by mutex, like isRecounting.
	pendingRecounts map[record.Principal]struct{}
	isRecounting    bool
	// deferredLookups holds the applied heights whose finality subscriptions await. Guarded by mutex.
	deferredLookups map[*subscription]uint64
	publishedHeight uint64 // guarded by mutex
	publishedEpoch  uint32 // guarded by mutex
	stats           Stats  // guarded by mutex
}

// New returns a Server. It starts no goroutine.
func New(config Config) *Server {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Server{config: config, mux: http.NewServeMux(), limits: newLimits(), subscriptions: map[record.JobID]*subscription{}}
	s.collections, s.deferredLookups = map[record.Principal]map[*subscription]struct{}{}, map[*subscription]uint64{}
	s.pendingRecounts, s.feeds.principalCounts = map[record.Principal]struct{}{}, map[record.Principal]int{}
	if s.writeAnswers = writeAnswers; config.WrapAnswerWriter != nil {
		s.writeAnswers = config.WrapAnswerWriter(writeAnswers)
	}
	// Proofs are hashes and signatures, which do not compress.
	options := connect.WithHandlerOptions(newCodecOption(), connect.WithInterceptors(shutdownInterceptor{}),
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompression("gzip", nil, nil))
	s.mux.Handle(devicev1connect.NewDeviceServiceHandler(service{s}, options))
	s.mux.Handle(devicev1connect.NewFeedServiceHandler(service{s}, options))
	s.mux.HandleFunc("GET /v1/results", s.serveResults)
	s.mux.HandleFunc("GET /v1/certificates/{job...}", s.serveCertificate)
	return s
}

// Publish queues the records of a final entry for their subscribers. The entry must already be in
// the ledger, and may be that of an installed snapshot. It never waits for a client.
func (s *Server) Publish(entry *record.LedgerEntry) {
	defer s.feeds.wakeStreams()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry.Checkpoint.Height <= s.publishedHeight {
		return
	}
	s.advanceToCheckpoint(&entry.Checkpoint)
	for index, item := range entry.Records {
		var first *subscription
		switch item := item.(type) {
		case *record.Assignment:
			first = s.subscriptions[item.Request.JobID]
		case *record.Extension:
			first = s.subscriptions[item.JobID]
		case *record.Outcome:
			first = s.subscriptions[item.JobID]
		case *record.Enrollment:
			s.handleKeyChange(item.Principal.Owner)
			s.queueKeyChecks(item.Principal)
		}
		for current := first; current != nil; current = current.next {
			current.session.queueEvent(event{subscription: current, entry: entry, recordIndex: index})
		}
	}
	s.queueDeferredLookups()
}

// Notify passes a later verdict to those who submitted jobID and have no ack yet.
func (s *Server) Notify(jobID record.JobID, verdict intake.Verdict) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for current := s.subscriptions[jobID]; current != nil; current = current.next {
		if current.query.Kind.IsSubmit() {
			current.session.queueEvent(event{subscription: current, verdict: &verdict})
		}
	}
}

// GetStats returns the gauges and counters.
func (s *Server) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := s.stats
	stats.OpenStreams, stats.OpenSubscriptions = s.openStreams.Load(), s.resubmissionCount
	for _, count := range s.ownerCounts {
		stats.OpenSubscriptions += count
	}
	return stats
}
