package feed_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/feed/feedtest"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	principalKey = testconsortium.DeriveKey("principal")
	reader       = client.Identity{Principal: record.Principal{Owner: 1, Role: record.RoleReader, Name: "analyst"}, Key: principalKey}

	// getTestLog returns several chunks of entries, in which jobs stay open for up to 40 heights.
	getTestLog = sync.OnceValue(func() []*record.LedgerEntry {
		options := ledgertest.Options{JobCount: 2500, JobsPerEntry: 50, DeviceCount: 21, MaxCostMs: 80, ReferenceCount: 5}
		return slices.Collect(ledgertest.GenerateEntries(testconsortium.New(), options))
	})
)

// fixture runs the device APIs of seven seats, each over its own ledger, under the clock of testing/synctest.
type fixture struct {
	*testconsortium.Consortium
	t       *testing.T
	network *testnetwork.Network
	seats   [record.OwnerCount]*testSeat
	client  *client.Client
	log     lockedBuffer
	// The ledgers' files change outside the fake time, since Pebble shares channels between its instances.
	ledgerCalls   chan func() error
	ledgerResults chan error
}

// testSeat implements the part of deviceapi.Backend that reads use.
type testSeat struct {
	isStalled atomic.Bool
	deviceapi.Backend
	fs     vfs.FS
	ledger *ledger.Ledger
	api    *deviceapi.Server
	// handler, if set, replaces api at the seat's public address.
	handler   atomic.Pointer[http.Handler]
	isRevoked atomic.Bool
	// commitment, if set, is enrolled in place of principalKey.
	commitment atomic.Pointer[record.PublicKey]
}

func (s *testSeat) GetPrincipalKey(record.Principal) (record.PublicKey, bool) {
	if s.isRevoked.Load() {
		return record.PublicKey{}, true
	} else if commitment := s.commitment.Load(); commitment != nil {
		return *commitment, true
	}
	return record.GetPublicKey(principalKey), true
}

func (s *testSeat) GetStatus() *devicev1.Status {
	return &devicev1.Status{Ready: !s.isStalled.Load(), Height: s.ledger.GetLastHeight()}
}

func (s *testSeat) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if handler := s.handler.Load(); handler != nil {
		(*handler).ServeHTTP(writer, request)
	} else {
		s.api.ServeHTTP(writer, request)
	}
}

type lockedBuffer struct {
	mutex sync.Mutex
	text  bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Parallel()
	getTestLog()
	f := &fixture{Consortium: testconsortium.New(), ledgerCalls: make(chan func() error), ledgerResults: make(chan error)}
	for owner := range f.seats {
		fs := vfs.NewMem()
		opened, err := ledger.Open(fs, "ledger", f.Manifest, ledger.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, opened.Close()) })
		f.seats[owner] = &testSeat{fs: fs, ledger: opened}
	}
	defer close(f.ledgerCalls)
	go func() {
		for call := range f.ledgerCalls {
			f.ledgerResults <- call()
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		f.t, f.network = t, testnetwork.New()
		for owner := range record.Owner(record.OwnerCount) {
			f.startSeat(owner)
		}
		f.client = client.New(f.CopyFoundingManifest(), client.Options{Dialer: f.network, Logger: slog.New(slog.NewTextHandler(&f.log, nil))})
		t.Cleanup(f.client.Close)
		test(t, f)
	})
}

func getPrivateAddress(owner record.Owner) string { return fmt.Sprint("127.0.0.2:", 7000+int(owner)) }

func (f *fixture) startSeat(owner record.Owner) {
	seat := f.seats[owner]
	seat.api = deviceapi.New(deviceapi.Config{Manifest: f.Manifest, Owner: owner, Backend: seat, Ledger: seat.ledger, Outcomes: ledger.NewOutcomeReader(seat.ledger)})
	f.serveHTTP(owner, f.Manifest.Owners[owner].SeatAddress, seat)
	f.serveHTTP(owner, getPrivateAddress(owner), seat.api)
}

func (f *fixture) serveHTTP(owner record.Owner, address string, handler http.Handler) {
	server := transport.NewServer(f.TLSKeys[owner])
	server.HandleHTTP(handler)
	server.Handle(epochs.Protocol, func(ctx context.Context, conn *transport.Conn) {
		_, _ = epochs.ExchangeProofs(ctx, conn, f.Manifest.Fork(), epochs.Hello{})
	})
	listener, err := f.network.Listen(address)
	require.NoError(f.t, err)
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(f.t, server.Serve(f.t.Context(), listener)) })
	f.t.Cleanup(running.Wait)
}

func (f *fixture) setLiars(lie feedtest.Lie, owners ...record.Owner) {
	for _, owner := range owners {
		f.seats[owner].handler.Store(new(feedtest.NewLiar(f.Manifest, owner, f.network, getPrivateAddress(owner), lie)))
	}
}

func (f *fixture) setLinks(link testnetwork.Link, owners ...record.Owner) {
	for _, owner := range owners {
		f.network.SetLink(f.Manifest.Owners[owner].SeatAddress, link)
	}
}

// appendEntries gives entries to all seats.
func (f *fixture) appendEntries(entries ...*record.LedgerEntry) {
	for _, entry := range entries {
		for _, seat := range f.seats {
			assert.NoError(f.t, seat.ledger.Append(entry))
			seat.api.Publish(entry)
		}
	}
}

// pruneLedgers makes the seats of owners prune all that they have, once laterEntries have ended the open jobs.
func (f *fixture) pruneLedgers(laterEntries []*record.LedgerEntry, owners ...record.Owner) {
	changeLedgers := func(change func(*testSeat) error) {
		for _, owner := range owners {
			f.ledgerCalls <- func() error { return change(f.seats[owner]) }
			require.NoError(f.t, <-f.ledgerResults)
		}
	}
	lastHeight := f.seats[0].ledger.GetLastHeight()
	changeLedgers(func(seat *testSeat) error { return seat.ledger.Seal() })
	f.appendEntries(laterEntries...)
	changeLedgers(func(seat *testSeat) error {
		sealError := seat.ledger.Seal()
		_, archiveError := seat.ledger.Archive(context.Background(), seat.fs, "archive")
		_, pruneError := seat.ledger.Prune(context.Background(), seat.fs, "archive", lastHeight)
		return errors.Join(sealError, archiveError, pruneError)
	})
	require.Equal(f.t, []ledger.Range{{First: 1, Last: lastHeight}}, f.seats[owners[0]].ledger.ListPruned())
}

// listExpected is the oracle: the jobs of the reader's owner that match options, in the order of their outcomes.
func listExpected(entries []*record.LedgerEntry, options client.WatchOptions) (ids []record.JobID) {
	isMatch := map[record.JobID]bool{}
	for _, entry := range entries {
		for _, item := range entry.Records {
			switch item := item.(type) {
			case *record.Assignment:
				request := &item.Request
				isMatch[request.JobID] = request.JobID.Device.Owner == reader.Principal.Owner && slices.Contains([]string{"", request.Kernel}, options.Kernel) &&
					slices.Contains([]string{"", request.JobID.Device.Name}, options.DeviceName) && slices.Contains([]string{"", request.Reference}, options.Reference)
			case *record.Outcome:
				if isMatch[item.JobID] {
					ids = append(ids, item.JobID)
				}
			}
		}
	}
	return ids
}

// watchResults returns the results up to the batch that reaches count, or else those before the error or timeout.
func (f *fixture) watchResults(identity client.Identity, options client.WatchOptions, count int, timeout time.Duration) (results []client.WatchedResult, _ error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	for batch, err := range f.client.WatchResults(ctx, identity, options) {
		if err != nil {
			return results, err
		}
		if results = append(results, batch.Results...); len(results) >= count {
			break
		}
	}
	return results, nil
}

// requireFeed requires that the feed has exactly expected, and nothing else, within timeout.
func (f *fixture) requireFeed(options client.WatchOptions, expected []record.JobID, timeout time.Duration) []client.WatchedResult {
	f.t.Helper()
	results, err := f.watchResults(reader, options, len(expected)+1, timeout)
	require.ErrorIs(f.t, err, context.DeadlineExceeded)
	require.Equal(f.t, expected, listIDs(results))
	verifier := certificate.NewVerifier(f.Manifest)
	for _, result := range results {
		require.NoError(f.t, verifier.VerifyCertificate(result.Certificate))
	}
	return results
}

func listIDs(results []client.WatchedResult) (ids []record.JobID) {
	for _, result := range results {
		ids = append(ids, result.JobID)
	}
	return ids
}
