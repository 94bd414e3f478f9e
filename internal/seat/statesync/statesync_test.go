package statesync

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var consortium = testconsortium.New()

func newSnapshot(height uint64, sizeBytes int) *Snapshot {
	body, entry := bytes.Repeat([]byte{byte(height)}, sizeBytes), consortium.NewEntry(nil)
	entry.Checkpoint.Height, entry.Checkpoint.StateDigest = height, consortium.Manifest.ID().HashBody(record.TagSnapshot, body)
	entry.SignedCheckpoint = consortium.SignCheckpoint(entry.Checkpoint)
	return &Snapshot{Entry: entry, Body: body}
}

func newStore(t *testing.T, snapshot *Snapshot) *Store {
	store := &Store{FS: vfs.NewCrashableMem(), Directory: "/", Manifest: consortium.Manifest}
	require.NoError(t, store.Save(snapshot))
	return store
}

func openLedger(t *testing.T, entries ...*record.LedgerEntry) *ledger.Ledger {
	opened, err := ledger.Open(vfs.NewMem(), "ledger", consortium.Manifest, ledger.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	for _, entry := range entries {
		require.NoError(t, opened.Append(entry))
	}
	return opened
}

// startPeers serves handlers[i] as seat i + 1, and returns the client of seat 0.
func startPeers(t *testing.T, handlers [record.OwnerCount - 1]transport.Handler) *Client {
	return startPeersOnNetwork(t, transport.TCP{}, handlers)
}

func startPeersOnNetwork(t *testing.T, network transport.Network, handlers [record.OwnerCount - 1]transport.Handler) *Client {
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	withAddresses := testconsortium.New(func(definition *manifest.Definition) {
		for index, handler := range handlers {
			listener, err := network.Listen("127.0.0.1:0")
			require.NoError(t, err)
			definition.Owners[index+1].SeatAddress = listener.Addr().String()
			server := transport.NewServer(consortium.TLSKeys[index+1])
			server.Handle(Protocol, handler)
			servers.Go(func() { _ = server.Serve(t.Context(), listener) })
		}
	})
	return &Client{Manifest: withAddresses.Manifest, TLSKey: consortium.TLSKeys[0], Network: network, Logger: slog.New(slog.DiscardHandler)}
}

func serveSilence(ctx context.Context, _ *transport.Conn) { <-ctx.Done() }

func TestSavedSnapshotSurvivesPowerLoss(t *testing.T) {
	store := newStore(t, newSnapshot(5, chunkBytes+1))
	store.FS = store.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	loaded, err := store.Load()
	require.NoError(t, err)
	require.Equal(t, newSnapshot(5, chunkBytes+1).Body, loaded.Body)
}

func TestGradualSaveSyncsEachPieceAndSurvivesPowerLoss(t *testing.T) {
	const pieceCount = 5
	snapshot, store := newSnapshot(9, pieceCount*pacedWriteBytes), newStore(t, newSnapshot(5, 100))
	disk, syncCount := store.FS.(*vfs.MemFS), 0
	store.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			syncCount++
		}
		return nil
	}))
	require.NoError(t, store.SaveGradually(snapshot))
	require.Greater(t, syncCount, pieceCount)

	store.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	loaded, err := store.Load()
	require.NoError(t, err)
	require.Equal(t, snapshot.Body, loaded.Body)
}

func TestEveryByteOfASnapshotIsVerified(t *testing.T) {
	encoded := codec.Append(nil, newSnapshot(5, 20))
	for index := range encoded {
		encoded[index] ^= 1
		_, err := decodeSnapshot(consortium.Manifest, encoded)
		require.ErrorIs(t, err, ErrInvalidSnapshot, "byte %d", index)
		encoded[index] ^= 1
	}
}

func TestFetchTakesTheNewestGenuineSnapshot(t *testing.T) {
	serve := func(snapshot *Snapshot) transport.Handler { return NewServer(newStore(t, snapshot), nil).ServeConn }
	forged := newSnapshot(90, 10)
	forged.Body[0]++
	newest := newSnapshot(20, 2*chunkBytes)
	client := startPeers(t, [...]transport.Handler{serve(newSnapshot(10, 10)), serve(newSnapshot(10, 10)), serve(forged), serveSilence, serve(newest), serve(newest)})

	fetched, err := client.FetchSnapshot(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, newest.Body, fetched.Body)

	client.TLSKey = testconsortium.DeriveKey("not a seat")
	_, err = client.downloadSnapshot(t.Context(), &download{peer: 1})
	require.Error(t, err)
}

func TestFetchReturnsWhenNoPeerHasANewerSnapshot(t *testing.T) {
	serve := NewServer(newStore(t, newSnapshot(10, 10)), nil).ServeConn
	client := startPeers(t, [...]transport.Handler{serve, serve, serve, serve, serve, serve})
	_, err := client.FetchSnapshot(t.Context(), 10)
	require.ErrorContains(t, err, "above height 10")
}

// Two liars and one seat that lags answer first.
func TestThreeOutdatedSnapshotsDoNotHideANewerOne(t *testing.T) {
	var outdatedAnswers sync.WaitGroup
	outdatedAnswers.Add(record.VoteQuorum)
	outdatedStore, newerStore := newStore(t, newSnapshot(10, 10)), newStore(t, newSnapshot(20, 10))
	serveOutdated := func(ctx context.Context, conn *transport.Conn) {
		defer outdatedAnswers.Done()
		NewServer(outdatedStore, nil).ServeConn(ctx, conn)
		_, _, _ = receiveFrame(conn, 0) // It returns when the client closes the connection.
	}
	serveNewer := func(ctx context.Context, conn *transport.Conn) {
		outdatedAnswers.Wait()
		time.Sleep(100 * time.Millisecond)
		NewServer(newerStore, nil).ServeConn(ctx, conn)
	}
	client := startPeers(t, [...]transport.Handler{serveOutdated, serveOutdated, serveOutdated, serveNewer, serveNewer, serveNewer})
	fetched, err := client.FetchSnapshot(t.Context(), 10)
	require.NoError(t, err)
	require.EqualValues(t, 20, fetched.Entry.Checkpoint.Height)
}

func TestSizeLimitGrowsOnlyForThreePeers(t *testing.T) {
	large := newSnapshot(10, initialLimitBytes)
	serveEndlessData := func(ctx context.Context, conn *transport.Conn) {
		for chunk := codec.Append(nil, large)[:chunkBytes]; sendFrame(ctx, conn, kindChunk, chunk) == nil; {
			continue
		}
	}
	// Each peer has its own server, which admits one request of this client at a time.
	store := newStore(t, large)
	serve := func() transport.Handler { return NewServer(store, nil).ServeConn }
	client := startPeers(t, [...]transport.Handler{serveEndlessData, serveEndlessData, serve(), serve(), serve(), serve()})
	for _, peer := range []record.Owner{1, 2, 1, 2, 3} {
		_, err := client.downloadSnapshot(t.Context(), &download{peer: peer})
		require.ErrorContains(t, err, fmt.Sprintf("limit of %d bytes", initialLimitBytes))
	}
	fetched, err := client.downloadSnapshot(t.Context(), &download{peer: 4})
	require.NoError(t, err)
	require.True(t, bytes.Equal(large.Body, fetched.Body))
}

func TestBackfillCombinesPeersAndIgnoresForgeries(t *testing.T) {
	chain := newChain(30)
	forged := &record.LedgerEntry{SignedCheckpoint: chain[0].SignedCheckpoint, Records: []record.Record{consortium.NewVoteBatch(1)}}
	forge := func(ctx context.Context, conn *transport.Conn) {
		_ = sendFrame(ctx, conn, kindChunk, codec.Append(nil, forged))
		serveSilence(ctx, conn)
	}
	client := startPeers(t, [...]transport.Handler{forge, forge, serveEntries(t), serveEntries(t), serveEntries(t, chain[:12]...), serveEntries(t, chain[10:]...)})
	requireBackfill(t, client, openLedger(t, chain[29]), chain)
}

func FuzzDecodePeerData(f *testing.F) {
	f.Add(codec.Append(nil, newSnapshot(5, 20)))
	f.Add(codec.Append(codec.Append(nil, consortium.NewEntry(nil)), consortium.NewEntry(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if snapshot, err := decodeSnapshot(consortium.Manifest, data); err == nil {
			require.Equal(t, data, codec.Append(nil, snapshot))
		}
		if entries, err := decodeEntries(data); err == nil {
			encoded := []byte{}
			for _, entry := range entries {
				encoded = codec.Append(encoded, entry)
			}
			require.Equal(t, data, encoded)
		}
	})
}

// The seat reaches only two peers, and has raised the size limit on their word.
func TestUnprovenSnapshotIsNotBuffered(t *testing.T) {
	genuine := codec.Append(nil, newSnapshot(10, maxUnprovenBytes))
	serveFile := func(isForged bool) transport.Handler {
		return func(ctx context.Context, conn *transport.Conn) {
			_, _, _ = receiveFrame(conn, maxRequestBytes)
			for chunk := range slices.Chunk(genuine, chunkBytes) {
				if isForged && len(chunk) < chunkBytes {
					chunk = make([]byte, len(chunk))
				}
				_ = sendFrame(ctx, conn, kindChunk, chunk)
			}
			_ = sendFrame(ctx, conn, kindEnd, nil)
		}
	}
	client := startPeers(t, [...]transport.Handler{serveFile(true), serveFile(false), serveSilence, serveSilence, serveSilence, serveSilence})
	for client.snapshotLimit.getBytes() < len(genuine) {
		_, err := client.downloadSnapshot(t.Context(), &download{peer: 1})
		require.ErrorContains(t, err, "above the current limit")
		client.RaiseSnapshotLimit()
	}
	_, err := client.downloadSnapshot(t.Context(), &download{peer: 1})
	require.ErrorIs(t, err, ErrInvalidSnapshot)
	file := partialFile{maxBufferBytes: client.snapshotLimit.getBufferBytes()}
	for chunk := range slices.Chunk(genuine, chunkBytes) {
		require.NoError(t, file.addChunk(chunk))
		require.Zero(t, len(file.data), "buffered bytes")
	}

	_, err = client.downloadSnapshot(t.Context(), &download{peer: 2})
	require.ErrorContains(t, err, "is proven")
	fetched, err := client.downloadSnapshot(t.Context(), &download{peer: 2})
	require.NoError(t, err)
	require.Len(t, fetched.Body, maxUnprovenBytes)
}
