// Package deviceapitest runs seven real device API servers and seven upload endpoints over a log in
// memory, for the tests of the API and the SDK. Its proofs are real; its consensus is a timer.
package deviceapitest

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Consortium is a running fake. Its exported fields do not change.
type Consortium struct {
	// JobReadCount counts the calls of GetJob at all seats.
	JobReadCount atomic.Uint64

	*testconsortium.Consortium
	Network *testnetwork.Network
	Log     *Log
	Seats   [record.OwnerCount]*Seat
	Workers [record.OwnerCount]*Worker

	t      testing.TB
	serve  func(server *transport.Server, address string)
	relays atomic.Pointer[[]*Relay]
}

// Start runs a consortium until the test ends.
func Start(t testing.TB, edits ...func(*manifest.Definition)) *Consortium {
	c := &Consortium{Consortium: testconsortium.New(edits...), Network: testnetwork.New(), t: t}
	c.Log = newLog(c)
	ctx, cancel := context.WithCancel(context.Background())
	var servers sync.WaitGroup
	c.serve = func(server *transport.Server, address string) {
		listener, _ := c.Network.Listen(address)
		servers.Go(func() {
			if err := server.Serve(ctx, listener); err != nil {
				t.Errorf("serving %s: %v", address, err)
			}
		})
	}
	for owner := range record.Owner(record.OwnerCount) {
		seat := &Seat{log: c.Log, owner: owner, Address: c.Manifest.Owners[owner].SeatAddress}
		seat.API = deviceapi.New(deviceapi.Config{
			Manifest: c.Manifest, Owner: owner, Backend: seat, Window: seat, Ledger: seatLedger{c.Log, seat}, WrapAnswerWriter: seat.wrapAnswerWriter, FetchInput: seat.fetchInput, ListRelays: seat.listRelays, ListKernels: seat.listKernels,
			FindDepartedKey: c.Log.findDepartedKey, IsDeviceReserved: func(id record.DeviceID) bool { return c.Log.findDepartedKey(id) != record.PublicKey{} },
		})
		seat.Server = transport.NewServer(c.TLSKeys[owner])
		seat.API.Register(seat.Server)
		seat.Server.HandleHTTP(http.HandlerFunc(seat.serveHTTP))
		seat.Server.Handle(epochs.Protocol, seat.serveProofs)
		c.serve(seat.Server, seat.Address)

		key := testconsortium.DeriveKey(fmt.Sprint("worker ", owner))
		worker := &Worker{log: c.Log, Endpoint: record.Endpoint{Worker: record.WorkerID{Owner: owner}, Address: fmt.Sprint("127.0.0.1:", 7100+int(owner)), TLSKey: record.GetPublicKey(key)}}
		c.serveNode(upload.NodeOptions{Key: key, Handler: worker, ReceivedBytes: &worker.ReceivedBytes}, worker.Endpoint.Address)
		c.Seats[owner], c.Workers[owner] = seat, worker
	}
	t.Cleanup(func() {
		c.Log.SetStalled(true)
		cancel()
		servers.Wait()
	})
	return c
}

// Enroll gives a principal its derived key.
func (c *Consortium) Enroll(owner record.Owner, role record.Role, name string) (record.Principal, ed25519.PrivateKey) {
	principal := record.Principal{Owner: owner, Role: role, Name: name}
	key := testconsortium.DeriveKey(fmt.Sprint(principal))
	c.Log.SetKey(principal, record.GetPublicKey(key))
	return principal, key
}

// Faults is how a seat departs from the protocol. The zero value is an honest seat.
type Faults struct {
	// Verdict, if its Code is set, answers every submission, and none is logged.
	Verdict intake.Verdict
	// VerdictDelay is the time between logging a submission and returning its verdict.
	VerdictDelay time.Duration
	// LookupDelay is the duration of each lookup of a job.
	LookupDelay time.Duration
	// RewriteAnswers replaces each batch before it is written to a stream.
	RewriteAnswers func([]deviceprotocol.Answer) []deviceprotocol.Answer
	// StatedHead, if not 0, is the sequence that the seat claims for every device.
	StatedHead uint64
	// StatedHeight, if set, is the height in the status of a ready seat.
	StatedHeight *uint64
	// ListsNoRelays closes each discovery, as a stalled seat with too few peers does.
	ListsNoRelays bool
	// StatedRelays, if set, is what the seat lists for every owner.
	StatedRelays []record.Endpoint
	// EpochProofs, if set, has the epoch proofs that the seat offers.
	EpochProofs *manifest.Manifest
	// Catalog is what the seat lists, after LookupDelay.
	Catalog manifest.Catalog
	// KeptInput is what the seat sends for any digest.
	KeptInput []byte
	// InputError is the result of every fetch of a kept input.
	InputError error
	// SkipsEntries keeps new entries from the seat's subscriptions, as the installation of a snapshot does.
	SkipsEntries bool
	// HasGap puts every height of the seat's ledger into a gap.
	HasGap bool
	// WindowFull makes every reservation fail at its deadline.
	WindowFull bool
	// FullWindows is WindowFull for single device owners.
	FullWindows [record.OwnerCount]bool
	// CatchingUp makes the seat report that phase, and know no key.
	CatchingUp bool
	// Stalled makes the seat report that phase.
	Stalled bool
	// LacksKeys, LacksJobs and LacksOutcomes make a ready seat answer reads as if the log had none of
	// those, like a liar or a seat that lags. ClaimsPruned makes its ledger seem pruned entirely.
	LacksKeys, LacksJobs, LacksOutcomes, ClaimsPruned bool
}

// Seat implements deviceapi.Backend.
type Seat struct {
	API     *deviceapi.Server
	Server  *transport.Server
	Address string
	log     *Log
	owner   record.Owner
	faults  atomic.Pointer[Faults]
}

func (s *Seat) serveHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == devicev1connect.DeviceServiceGetJobProcedure {
		s.log.consortium.JobReadCount.Add(1)
	}
	s.log.mutex.RLock()
	now := time.Now().Add(s.log.clockOffset)
	s.log.mutex.RUnlock()
	writer.Header().Set("Date", now.UTC().Format(http.TimeFormat))
	s.API.ServeHTTP(writer, request)
}

// SetFaults replaces the seat's faults.
func (s *Seat) SetFaults(faults Faults) { s.faults.Store(&faults) }

func (s *Seat) getFaults() Faults {
	if faults := s.faults.Load(); faults != nil {
		return *faults
	}
	return Faults{}
}

func (s *Seat) listRelays(owner record.Owner) ([]record.Endpoint, bool) {
	faults := s.getFaults()
	if faults.StatedRelays != nil {
		return faults.StatedRelays, true
	}
	return s.log.consortium.listRelayEndpoints(owner), !faults.CatchingUp && !faults.ListsNoRelays
}

// serveProofs discards the peer's proofs.
func (s *Seat) listKernels(bool) *devicev1.ListKernelsResponse {
	faults := s.getFaults()
	time.Sleep(faults.LookupDelay)
	return &devicev1.ListKernelsResponse{Catalog: codec.Append(nil, &faults.Catalog), Epoch: s.log.consortium.Manifest.GetLatest().Epoch}
}

func (s *Seat) serveProofs(ctx context.Context, conn *transport.Conn) {
	_, _ = epochs.ExchangeProofs(ctx, conn, cmp.Or(s.getFaults().EpochProofs, s.log.consortium.Manifest).Fork(), epochs.Hello{})
}

func (s *Seat) wrapAnswerWriter(write deviceapi.AnswerWriter) deviceapi.AnswerWriter {
	return func(send func([]byte) error, answers deviceprotocol.AnswerBatch) error {
		if rewrite := s.getFaults().RewriteAnswers; rewrite != nil {
			if answers = rewrite(answers); len(answers) == 0 {
				return nil
			}
		}
		return write(send, answers)
	}
}

// Reserve implements deviceapi.Window.
func (s *Seat) Reserve(_ context.Context, owner record.Owner, count int, deadline time.Time) int {
	if faults := s.getFaults(); faults.WindowFull || faults.FullWindows[owner] {
		time.Sleep(time.Until(deadline))
		return 0
	}
	return count
}

// Release implements deviceapi.Window.
func (*Seat) Release(record.Owner, int) {}

// Submit implements deviceapi.Backend.
func (s *Seat) Submit(requests []intake.Request) []intake.Verdict {
	faults := s.getFaults()
	if faults.Verdict.Code != 0 {
		return slices.Repeat([]intake.Verdict{faults.Verdict}, len(requests))
	}
	defer time.Sleep(faults.VerdictDelay)
	return s.log.submitRequests(s.owner, requests)
}

// GetDeviceHead implements deviceapi.Backend.
func (s *Seat) GetDeviceHead(device record.DeviceID) (uint64, record.Digest) {
	if sequence := s.getFaults().StatedHead; sequence != 0 {
		return sequence, record.Digest{1}
	}
	if s.getFaults().LacksJobs {
		return 0, record.Digest{}
	}
	return s.log.GetDeviceHead(device)
}

// GetPrincipalKey implements deviceapi.Backend.
func (s *Seat) GetPrincipalKey(principal record.Principal) (record.PublicKey, bool) {
	if faults := s.getFaults(); faults.CatchingUp || faults.LacksKeys {
		return record.PublicKey{}, false
	}
	return s.log.getKey(principal)
}

// GetStatus implements deviceapi.Backend.
func (s *Seat) GetStatus() *devicev1.Status {
	if s.getFaults().CatchingUp {
		return &devicev1.Status{Phase: "catching_up", WaitingFor: []string{"owner1", "\x1b[2J"}}
	}
	s.log.mutex.RLock()
	defer s.log.mutex.RUnlock()
	clockMs, height := uint64(time.Now().UnixMilli()), *cmp.Or(s.getFaults().StatedHeight, &s.log.height)
	if s.getFaults().Stalled {
		return &devicev1.Status{Phase: "stalled", ClockMs: clockMs, AppliedHeight: s.log.getAppliedHeightLocked()}
	}
	return &devicev1.Status{Ready: true, Phase: "ready", ClockMs: clockMs, Height: height, AppliedHeight: s.log.getAppliedHeightLocked(), Owners: []*devicev1.OwnerStatus{{WorkersUp: 1}}}
}

// Worker implements upload.Handler.
type Worker struct {
	Endpoint      record.Endpoint
	ReceivedBytes atomic.Uint64
	// Withholding makes the worker confirm inputs, and neither run nor forward them.
	Withholding atomic.Bool
	log         *Log
	// partialInputs maps a request digest to the *upload.Buffer of its newest unfinished transfer to a relay.
	partialInputs sync.Map
	// relayOffers maps it to the *upload.Offer of that transfer.
	relayOffers sync.Map
}

// HandleOffer implements upload.Handler.
func (w *Worker) HandleOffer(offer *upload.Offer) {
	offer.Lease.Authenticate(transport.AccountShared)
	if offer.Inline != nil {
		w.HandleInput(offer, nil)
	} else {
		offer.Accept(w.createBuffer(offer))
	}
}

// createBuffer supersedes and resumes an earlier transfer as a real relay does.
func (w *Worker) createBuffer(offer *upload.Offer) *upload.Buffer {
	buffer := upload.NewBuffer(offer.InputBytes)
	if offer.NoForward {
		return buffer
	}
	earlier, _ := w.partialInputs.Swap(offer.RequestDigest, buffer)
	if partial, found := earlier.(*upload.Buffer); found && offer.Mode == upload.StartAtOffset {
		prefix := partial.GetBytes()
		buffer.Append(prefix[:min(len(prefix), offer.InputBytes-1)])
	}
	if superseded, found := w.relayOffers.Swap(offer.RequestDigest, offer); found {
		superseded.(*upload.Offer).Finish(upload.ErrSuperseded)
	}
	return buffer
}

// HandleInput implements upload.Handler.
func (w *Worker) HandleInput(offer *upload.Offer, err error) {
	if err == nil {
		w.partialInputs.Delete(offer.RequestDigest)
		w.relayOffers.Delete(offer.RequestDigest)
	}
	if err == nil && !w.Withholding.Load() {
		w.storeInput(offer, time.Now().Add(500*time.Millisecond))
	} else {
		offer.Finish(err)
	}
}

// storeInput waits until deadline for the job, as a real worker waits for its task.
func (w *Worker) storeInput(offer *upload.Offer, deadline time.Time) {
	if err := w.log.storeInput(w.Endpoint.Worker.Owner, offer); errors.Is(err, upload.ErrUnknownJob) && time.Now().Before(deadline) {
		time.AfterFunc(time.Millisecond, func() { w.storeInput(offer, deadline) })
	} else {
		offer.Finish(err)
	}
}

// HandlePull implements upload.Handler.
func (w *Worker) HandlePull(record.Digest, record.PublicKey) error { return upload.ErrNoInput }

// HandleReceipt implements upload.Handler.

func (s *Seat) fetchInput(context.Context, record.Digest, int) ([]byte, error) {
	return s.getFaults().KeptInput, s.getFaults().InputError
}

// Link is the argument of Consortium.Network.SetLink.
type Link = testnetwork.Link
