package seat

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Three seats serve the snapshot. The size limit doubles only once all of them have exceeded it, so no single attempt succeeds.
func TestLaterEpochsSnapshotAboveTheInitialSizeLimitIsFetched(t *testing.T) {
	requireLargeSnapshotFetch(t, record.VoteQuorum, false)
}

// One of the three honest seats that signed the epoch's last checkpoint was replaced, and the faulty seats are silent.
func TestLargeSnapshotOfALaterEpochIsFetchedFromTwoPeers(t *testing.T) {
	requireLargeSnapshotFetch(t, record.VoteQuorum-1, false)
}

func TestSeatAsksForLaterEpochsBeforeItStopsForARetiredKey(t *testing.T) {
	requireLargeSnapshotFetch(t, record.VoteQuorum, true)
}

// With lacksLastProof, the seat has only the keys of the newest epoch, and only the proof of the previous one.
func requireLargeSnapshotFetch(t *testing.T, serverCount int, lacksLastProof bool) {
	const snapshotBytes = 16 << 20
	var listeners [record.OwnerCount]net.Listener
	founding := testconsortium.New(func(definition *manifest.Definition) {
		for owner := range listeners {
			var err error
			listeners[owner], err = net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			definition.Owners[owner].SeatAddress = listeners[owner].Addr().String()
		}
	})
	m := founding.Manifest
	next, last := founding.Enact(nil, testconsortium.RotateSeatKeys(6, "rotated"))
	known, keys := m, founding
	if lacksLastProof {
		known = m.Fork()
		next, last = next.Enact(last, testconsortium.RotateSeatKeys(0, "own"))
		keys = next
	}
	snapshot := &statesync.Snapshot{Entry: next.NewEntry(last), Body: make([]byte, snapshotBytes)}
	snapshot.Entry.Checkpoint.StateDigest = m.ID().HashBody(record.TagSnapshot, snapshot.Body)
	snapshot.Entry.SignedCheckpoint = next.SignCheckpoint(snapshot.Entry.Checkpoint)
	store := &statesync.Store{FS: vfs.NewMem(), Directory: "/", Manifest: m}
	require.NoError(t, store.Save(snapshot))

	var servers sync.WaitGroup
	defer servers.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for owner, listener := range listeners {
		server := transport.NewServer(next.TLSKeys[owner])
		server.Handle(epochs.Protocol, func(ctx context.Context, conn *transport.Conn) {
			_, _ = epochs.ExchangeProofs(ctx, conn, m, epochs.Hello{})
		})
		if owner <= serverCount {
			server.Handle(statesync.Protocol, statesync.NewServer(store, nil).ServeConn)
		}
		servers.Go(func() { _ = server.Serve(ctx, listener) })
	}

	lagging := &seat{
		config:  &config.Seat{Manifest: known, OwnerName: m.Owners[0].Name, SigningKey: keys.SigningKeys[0], TLSKey: keys.TLSKeys[0]},
		proofs:  epochs.Client{Manifest: known, Network: transport.TCP{}},
		options: Options{Network: transport.TCP{}, Logger: slog.New(slog.DiscardHandler)},
	}
	fetched, err := lagging.fetchLaterSnapshot(ctx, known)
	require.NoError(t, err)
	require.Equal(t, snapshot.Entry.Checkpoint, fetched.Entry.Checkpoint)
}

func TestSeatsThatAllStopDoNotWaitForEachOther(t *testing.T) {
	listeners := listenerNetwork{listeners: map[string]net.Listener{}}
	next, _ := testconsortium.New(func(definition *manifest.Definition) {
		for owner := range definition.Owners {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			definition.Owners[owner].SeatAddress, listeners.listeners[listener.Addr().String()] = listener.Addr().String(), listener
		}
	}).Enact(nil)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var seats sync.WaitGroup
	for index, owner := range next.Manifest.Owners {
		s := &seat{
			config:    &config.Seat{Manifest: next.Manifest, Owner: record.Owner(index), OwnerName: owner.Name, SigningKey: next.SigningKeys[index], TLSKey: next.TLSKeys[index]},
			options:   Options{Network: listeners, Logger: slog.New(slog.DiscardHandler)},
			directory: &dataDirectory{fs: vfs.NewMem()}, proofs: epochs.Client{Manifest: next.Manifest, Network: listeners},
		}
		s.config.ListenAddress = owner.SeatAddress
		seats.Go(func() { _ = s.stopAfterHandover(ctx, errOtherRules) })
	}
	seats.Wait()
	require.NoError(t, ctx.Err())
}

// listenerNetwork returns listeners that are already open, by address.
type listenerNetwork struct {
	transport.TCP
	listeners map[string]net.Listener
}

func (n listenerNetwork) Listen(address string) (net.Listener, error) {
	return n.listeners[address], nil
}
