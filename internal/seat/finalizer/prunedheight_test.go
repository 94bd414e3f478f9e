package finalizer_test

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/checkpoint"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/finalizer"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// stubPeers keeps the finalizer's handler, and what it sends.
type stubPeers struct {
	transport.Peers
	handler transport.PeerHandler
	sent    chan []byte
}

func (p *stubPeers) Handle(_ uint8, handler transport.PeerHandler) { p.handler = handler }
func (p *stubPeers) Send(_ record.Owner, _ uint8, body []byte)     { p.sent <- body }

// Two faulty peers report the height of a pending snapshot as pruned, and the only honest peer that stores this
// snapshot has pruned it too. The seat cannot fetch that snapshot, since its state has that height.
func TestPendingSnapshotAtAPrunedHeightIsReported(t *testing.T) {
	consortium := testconsortium.New()
	m := consortium.Manifest
	newSeat := func(reportSnapshot func([]byte) error) (*finalizer.Finalizer, *ledger.Ledger, *stubPeers) {
		fs, peers := vfs.NewMem(), &stubPeers{sent: make(chan []byte, 100)}
		stored, err := ledger.Open(fs, "ledger", m, ledger.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { _ = stored.Close() })
		return finalizer.New(finalizer.Config{
			Manifest: m, Peers: peers, Ledger: stored, Snapshots: &statesync.Store{FS: fs, Directory: "ledger", Manifest: m},
			Publish: func(executor.Step) {}, ReportSnapshot: reportSnapshot,
		}), stored, peers
	}
	computeStep := func() executor.Step {
		return executor.New(m).Apply(&consensus.Commit{Index: 1, Position: []byte("position")})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()

	saved := make(chan struct{})
	holder, holderLedger, holderPeers := newSeat(func([]byte) error {
		close(saved)
		return nil
	})
	group.Go(func() { _ = holder.Run(ctx) })
	step := computeStep()
	signed := consortium.SignCheckpoint(step.Entry.Checkpoint)
	require.NoError(t, holder.Add(step))
	require.NoError(t, holderPeers.handler(2, codec.Append(nil, &checkpoint.Message{Signed: []record.SignedCheckpoint{signed}})))
	<-saved
	require.NoError(t, holderLedger.Seal())
	archive := vfs.NewMem()
	_, err := holderLedger.Archive(ctx, archive, "archive")
	require.NoError(t, err)
	_, err = holderLedger.Prune(ctx, archive, "archive", 1)
	require.NoError(t, err)
	require.NotEmpty(t, holderLedger.ListPruned())
	require.NoError(t, holderPeers.handler(1, codec.Append(nil, &checkpoint.Message{RequestHeight: 1})))

	seat, _, peers := newSeat(func([]byte) error { return io.EOF })
	require.NoError(t, seat.Add(computeStep()))
	for _, faulty := range []record.Owner{5, 6} {
		require.NoError(t, peers.handler(faulty, codec.Append(nil, &checkpoint.Message{PrunedHeight: 1})))
	}
	require.NoError(t, peers.handler(1, <-holderPeers.sent))
	require.ErrorIs(t, seat.Run(ctx), io.EOF, "ReportSnapshot was not called")
}

// The seat crashed after the entry of a fetched snapshot reached its ledger, and its operator prunes before and after
// it catches up. No other honest seat has that snapshot's quorum, and none signs a later snapshot without it.
func TestPruningKeepsTheNewestSnapshotsQuorum(t *testing.T) {
	consortium, fs, archive := testconsortium.New(), vfs.NewMem(), vfs.NewMem()
	m, peers := consortium.Manifest, &stubPeers{sent: make(chan []byte, 100)}
	var restarted *finalizer.Finalizer
	stored, err := ledger.Open(fs, "ledger", m, ledger.Options{GetSnapshotHeight: func() uint64 { return restarted.GetSnapshotHeight() }})
	require.NoError(t, err)
	defer stored.Close()
	state := executor.New(m)
	skipped := state.Apply(&consensus.Commit{Index: 1, Position: []byte("first")})
	step := state.Apply(&consensus.Commit{Index: 2, Position: []byte("second")})
	signed := consortium.SignCheckpoint(step.Entry.Checkpoint)
	require.NoError(t, stored.Append(&record.LedgerEntry{SignedCheckpoint: signed}))
	saved := make(chan struct{})
	restarted = finalizer.New(finalizer.Config{
		Manifest: m, Peers: peers, Ledger: stored, Snapshots: &statesync.Store{FS: fs, Directory: "ledger", Manifest: m},
		ReportSnapshot: func([]byte) error {
			close(saved)
			return nil
		},
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { _ = restarted.Run(ctx) })

	require.NoError(t, stored.Seal())
	_, err = stored.Archive(ctx, archive, "archive")
	require.NoError(t, err)
	pruneAndRequireQuorum := func(peer record.Owner) {
		_, err := stored.Prune(ctx, archive, "archive", 0)
		require.NoError(t, err)
		require.NoError(t, peers.handler(peer, codec.Append(nil, &checkpoint.Message{RequestHeight: 1})))
		select {
		case body := <-peers.sent:
			require.Equal(t, codec.Append(nil, &checkpoint.Message{Signed: []record.SignedCheckpoint{signed}}), body)
		case <-ctx.Done():
			require.Fail(t, "no response", "request of peer %d", peer)
		}
	}
	pruneAndRequireQuorum(1)

	require.NoError(t, restarted.Add(skipped))
	require.NoError(t, restarted.Add(step))
	<-saved
	pruneAndRequireQuorum(2)
	require.NotEmpty(t, stored.ListPruned(), "pruned heights after the save")
}
