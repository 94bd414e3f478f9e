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
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Three seats serve the snapshot. The size limit doubles only once all of them have exceeded it, so no single attempt succeeds.
func TestLaterEpochsSnapshotAboveTheInitialSizeLimitIsFetched(t *testing.T) {
	requireLargeSnapshotFetch(t, record.VoteQuorum)
}

// One of the three honest seats that signed the epoch's last checkpoint was replaced, and the faulty seats are silent.
func TestLargeSnapshotOfALaterEpochIsFetchedFromTwoPeers(t *testing.T) {
	requireLargeSnapshotFetch(t, record.VoteQuorum-1)
}

func requireLargeSnapshotFetch(t *testing.T, serverCount int) {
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
		if owner <= serverCount {
			server.Handle(statesync.Protocol, statesync.NewServer(store, nil).ServeConn)
		}
		servers.Go(func() { _ = server.Serve(ctx, listener) })
	}

	lagging := &seat{
		config:  &config.Seat{Manifest: m, OwnerName: m.Owners[0].Name, SigningKey: founding.SigningKeys[0], TLSKey: founding.TLSKeys[0]},
		options: Options{Network: transport.TCP{}, Logger: slog.New(slog.DiscardHandler)},
	}
	fetched, err := lagging.fetchLaterSnapshot(ctx, m)
	require.NoError(t, err)
	require.Equal(t, snapshot.Entry.Checkpoint, fetched.Entry.Checkpoint)
}
